package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.job.JobFlags;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.sandbox.support.StepThread;
import quarry.wire.Outcome;
import tools.jackson.databind.json.JsonMapper;

/** Builds and runs the tests' modules. A test is skipped if its compiler is missing. */
final class Tools {
  static final Path ROOT = Path.of(System.getProperty("quarry.root"));
  static final Path JOBS = ROOT.resolve("wasm/src/test/jobs");
  static final PrintStream SILENT = new PrintStream(OutputStream.nullOutputStream());
  static final JobFlags UNCHECKED = new JobFlags(List.of(), false, true);

  private Tools() {}

  static JobPackage prepare(Path job, List<String> args, Path... inputs) throws Exception {
    return prepare(job, args, JobFlags.NONE, inputs);
  }

  static JobPackage prepare(Path job, List<String> args, JobFlags flags, Path... inputs)
      throws Exception {
    try {
      return JobPackage.prepare(
          job, args, List.of(inputs), flags, ROOT.resolve("wasm/target/cache"));
    } catch (RefusedJob e) {
      if (e.getMessage().contains("with its WebAssembly")) {
        abort(e.getMessage());
      }
      throw e;
    }
  }

  static String run(Path job, String... args) throws Exception {
    return text(SequentialRun.run(prepare(job, List.of(args)), SILENT).outcome());
  }

  /** Also gives a refusal. {@code assertThatThrownBy} would catch the skipping of a test too. */
  static String endOf(Path job) throws Exception {
    return endOf(job, JobFlags.NONE);
  }

  static String endOf(Path job, JobFlags flags) throws Exception {
    try {
      return text(SequentialRun.run(prepare(job, List.of(), flags), SILENT).outcome());
    } catch (RefusedJob e) {
      return String.valueOf(e.getMessage());
    }
  }

  static String text(Outcome outcome) {
    return outcome.hasFailure()
        ? outcome.getFailure().getKind() + ": " + outcome.getFailure().getMessage()
        : JsonMapper.shared().writeValueAsString(PlainValues.decode(outcome.getValue()));
  }

  /** From the text format. It validates nothing. */
  static Path assemble(Path folder, String text) throws Exception {
    Path source = Files.writeString(folder.resolve("module.wat"), text);
    Path module = folder.resolve("module.wasm");
    ProcessBuilder command =
        new ProcessBuilder(
            "wat2wasm",
            "--enable-all",
            "--no-check",
            "--debug-names",
            source + "",
            "-o",
            module + "");
    try {
      assertThat(command.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor()).isZero();
    } catch (IOException e) {
      abort("wat2wasm, of the package wabt, is missing");
    }
    return module;
  }

  static <T> T onStepThread(Callable<T> action) throws Exception {
    FutureTask<T> task = new FutureTask<>(action);
    new StepThread(task, "test").start();
    return task.get();
  }
}
