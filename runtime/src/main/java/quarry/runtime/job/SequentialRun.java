package quarry.runtime.job;

import java.io.PrintStream;
import java.util.Objects;
import quarry.model.Named;
import quarry.runtime.engine.Host;
import quarry.runtime.engine.LargeRoot;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.engine.StepRunner;
import quarry.runtime.engine.Walk;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** The reference that a grid's result must equal: the same engine and joins, on one thread. */
public final class SequentialRun {
  /**
   * {@code tasks} counts the job's own tasks and continuations, which {@code steps} group. The
   * outcome has its payloads read in.
   */
  public record Result(Outcome outcome, long tasks, long steps, long fuel) {}

  private static final String PASSED_OVER =
      "quarry: a task broke a rule, but its outcome was not needed, as when another task of an"
          + " `any` is true. It counts as never run: ";

  private final Walk walk = new Walk();
  private final MemoryDepot depot = new MemoryDepot();
  private final StepRunner runner;
  private long tasks;
  private long steps;
  private long fuel;

  private SequentialRun(Program program, Limits limits, PrintStream printed) {
    runner = new StepRunner(program, limits, Host.TIMELESS, depot, printed::print);
  }

  /** Runs the job. What its tasks print goes to {@code printed}. */
  public static Result run(JobPackage job, PrintStream printed) throws RefusedJob {
    return run(job, Limits.STANDARD, printed);
  }

  public static Result run(JobPackage job, Limits limits, PrintStream printed) throws RefusedJob {
    return OnStepThread.call(
        () -> run(Program.load(job.jar(), job.inputs()), job.root(), limits, printed));
  }

  /** Call it on a step thread. */
  public static Result run(Program program, Task root, Limits limits, PrintStream printed) {
    SequentialRun run = new SequentialRun(program, limits, printed);
    for (Task task = LargeRoot.resolve(root, program.inputs());
        task != null;
        task = run.walk.next()) {
      run.step(task);
    }
    Outcome outcome = Named.readInto(Objects.requireNonNull(run.walk.outcome()), run.depot);
    if (outcome.hasValue()) {
      run.runner.mistake().ifPresent(it -> printed.println(PASSED_OVER + it.getMessage()));
    }
    return new Result(outcome, run.tasks, run.steps, run.fuel);
  }

  private void step(Task task) {
    depot.tidy(() -> walk.payloadsFrom(task));
    StepReport report = runner.run(StepOrder.newBuilder().setTask(task).build());
    tasks += report.getTasks();
    fuel += report.getFuel();
    steps++;
    walk.take(report);
  }
}
