package quarry.runtime.job;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.stream.Stream;
import quarry.model.Malformed;
import quarry.model.inputs.InputData;
import quarry.runtime.codec.LambdaSite;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.codec.Translation;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.MendedTasks;
import quarry.runtime.engine.Program;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** Runs a failure's task, and all that it spawns, in this process and with edited code. */
public final class MendedRun {
  private static final String DOES_NOT_FIT = "the failed task does not fit the mended code: ";

  /** A task in Python is only bytes here, and fails with this kind if it does not fit. */
  private static final String OF_OTHER_CODE = "other code";

  private MendedRun() {}

  /**
   * The jar of a job that is named as for {@link JobPackage#prepare}. It keeps the failed jar's
   * flags.
   */
  public static byte[] compile(Path job, JobFlags flags, byte[] failedJar, Path cacheDir)
      throws RefusedJob, IOException {
    byte[] jar = JobJar.build(job, new JarCache(cacheDir));
    JobJar.Contents mended = JobJar.read(jar);
    JobJar.Contents failed = JobJar.read(failedJar);
    Stream<String> kept = failed.perTask().stream().filter(name -> mended.find(name) != null);
    return PerTaskClasses.mark(
        jar,
        new JobFlags(
            Stream.concat(kept, flags.perTask().stream()).toList(),
            failed.stillClock() || flags.stillClock(),
            flags.unchecked()));
  }

  /** The task keeps what it held: its components, its captures and the values that it joined. */
  public static Outcome run(
      byte[] failedJar, byte[] mendedJar, InputData inputs, Task task, PrintStream printed)
      throws RefusedJob {
    return OnStepThread.call(() -> {
      Translation.Version from = version(JobPackage.load(failedJar, inputs), failedJar);
      Program mended = JobPackage.load(mendedJar, inputs);
      Translation translation = new Translation(from, version(mended, mendedJar));
      Task translated;
      try {
        translated = mended.setUp(() -> MendedTasks.translate(task, translation));
      } catch (Malformed | TaskFailure e) {
        throw new RefusedJob(DOES_NOT_FIT + e.getMessage());
      }
      Outcome outcome = SequentialRun.run(mended, translated, Limits.STANDARD, printed).outcome();
      if (outcome.getFailure().getKind().equals(OF_OTHER_CODE)) {
        throw new RefusedJob(DOES_NOT_FIT + outcome.getFailure().getMessage());
      }
      return outcome;
    });
  }

  private static Translation.Version version(Program program, byte[] jar) {
    return new Translation.Version(
        program.codec(), LambdaSite.in(JobJar.read(jar).classes().values()));
  }
}
