package quarry.runtime.worker;

import quarry.model.inputs.InputData;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.warmup.Practice;
import quarry.wire.Task;

/** Loads and runs a tiny job, since the first that a JVM loads takes a third of a second more. */
public final class WarmUp {
  private WarmUp() {}

  /** Call it on a step thread. */
  public static void run() {
    try {
      Program program = Program.load(ClassPath.jarOf(Practice.class), InputData.NONE);
      Class<?> main = program.code().mainClass();
      Task root = program.setUp(() -> program.root(main.getConstructor().newInstance()));
      SequentialRun.run(program, root, Limits.NO_INLINING, System.err);
    } catch (Refusal | ReflectiveOperationException e) {
      throw new IllegalStateException("the worker cannot run its own job", e);
    }
  }
}
