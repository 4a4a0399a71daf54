package quarry.python;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.StepStopped;

/** Maven's classes lack the interpreter. Its own tests are in interpreter/tests. */
class PythonTest {
  @TempDir Path folder;

  private Path write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.writeString(folder.resolve(name), text);
  }

  @Test
  void withoutTheInterpreterAJobIsToldTheCommandAndNoRuntimeIsOffered() throws IOException {
    Path job = write("job.py", "");
    assertThatThrownBy(() -> JobPackage.prepare(job, List.of(), List.of(), folder))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining("scripts/build-python");
    assertThat(JobPackage.runtimes()).hasSize(2).noneMatch(it -> it.startsWith("python"));
  }

  @Test
  void codeForAnotherInterpreterIsTroubleAndNoOutcome() throws Exception {
    byte[] code = SourceFinder.read(write("job.py", ""), "python-other-25.6").toBytes();
    assertThatThrownBy(() -> new Python().load(code, () -> {}))
        .isInstanceOfSatisfying(
            StepStopped.class,
            it -> assertThat(it.reason()).isEqualTo(StepStopped.Reason.CANCELLED));
    assertThatThrownBy(() -> new Python().load(Arrays.copyOf(code, 20), () -> {}))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void aFileTakesAlongOnlyWhatItImports() throws Exception {
    Path job = write("job.py", "import os, a as b\ndef f():\n  if f: from pack.x import y\n");
    write("a.py", "import deep  # TODO: import keys");
    for (String name :
        List.of("deep.py", "keys.py", "pack/__init__.py", "pack/table.csv", "pack/.env")) {
      write(name, "");
    }
    write("pack/__pycache__/x.pyc", "");
    assertThat(Sources.parse(SourceFinder.read(job, "").toBytes()).files())
        .containsOnlyKeys("job.py", "a.py", "deep.py", "pack/__init__.py", "pack/table.csv");
  }

  @Test
  void aScriptBesideJavaSourcesDoesNotMakeTheirFolderAJobInPython() throws IOException {
    write("main.py", "");
    assertThat(SourceFinder.isJob(folder)).isTrue();
    write("Job.java", "");
    assertThat(SourceFinder.isJob(folder)).isFalse();
  }
}
