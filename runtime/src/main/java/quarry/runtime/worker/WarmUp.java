package quarry.runtime.worker;

import quarry.model.inputs.InputData;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.warmup.Practice;
import quarry.wire.Task;

/** Rewrites, loads and runs a tiny job, to show that this JVM can or to list what that takes. */
public final class WarmUp {
  /** Has a worker do so as it starts. */
  public static final String PROPERTY = "quarry.warmUp";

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
