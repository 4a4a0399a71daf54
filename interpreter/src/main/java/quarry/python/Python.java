package quarry.python;

import java.io.IOException;
import java.nio.file.Path;
import quarry.python.bridge.Call;
import quarry.runtime.engine.Language;
import quarry.runtime.job.JobFlags;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.worker.ClassPath;

/** Python as one of the runtime's languages. */
public final class Python implements Language {
  @Override
  public boolean isInstalled() {
    return Image.installed().isPresent();
  }

  @Override
  public String runtime() {
    return Image.installed().orElseThrow().runtime();
  }

  @Override
  public boolean runs(byte[] code) {
    return Sources.hasMagic(code);
  }

  @Override
  public boolean builds(Path job) throws IOException {
    return SourceFinder.isJob(job);
  }

  @Override
  public byte[] build(Path job) throws Refusal, IOException {
    if (!isInstalled()) {
      throw new Refusal(
          "this build of Quarry has no Python. In a checkout, scripts/build-python adds it");
    }
    return SourceFinder.read(job, runtime()).toBytes();
  }

  @Override
  public byte[] mark(byte[] code, JobFlags flags) throws Refusal, IOException {
    return flags.isEmpty() ? code : Sources.parse(code).with(flags).toBytes();
  }

  @Override
  public JobCode load(byte[] code, Runnable checkpoint) throws Refusal {
    Sources sources = Sources.parse(code);
    // A refusal would be an outcome, and peers that have the job's interpreter would give another.
    Image image =
        Image.installed()
            .filter(it -> it.runtime().equals(sources.runtime()))
            .orElseThrow(() ->
                new StepStopped(StepStopped.Reason.CANCELLED, "the job needs another Python"));
    JobCode bridge = JobCode.load(ClassPath.jarOf(Call.class), checkpoint);
    return bridge.bridgeTo(LoadedJob.load(image, sources, bridge, checkpoint));
  }
}
