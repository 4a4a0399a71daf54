package quarry.runtime.job;

import java.io.PrintStream;
import java.util.List;
import quarry.model.Named;
import quarry.model.inputs.InputData;
import quarry.runtime.engine.Host;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.engine.StepRunner;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * A failure's task, run again in this process, where a debugger can stop in it. The task and the
 * outcome have their payloads {@linkplain Named#readInto read in}.
 *
 * @param thrown what the task threw and its causes, which a certified failure leaves out
 */
public record Replay(Outcome outcome, List<Trace> thrown) {
  public static Replay run(byte[] jar, InputData inputs, Task task, PrintStream printed)
      throws RefusedJob {
    return OnStepThread.call(() -> run(Program.load(jar, inputs), task, printed));
  }

  private static Replay run(Program program, Task task, PrintStream printed) throws RefusedJob {
    MemoryDepot depot = new MemoryDepot();
    StepRunner runner =
        new StepRunner(program, Limits.NO_INLINING, Host.TIMELESS, depot, printed::print);
    StepReport report = runner.run(StepOrder.newBuilder().setTask(task).build());
    if (!report.hasOutcome()) {
      throw new RefusedJob("this task does not fail by itself: it spawns other tasks");
    }
    return new Replay(
        Named.readInto(report.getOutcome(), depot),
        program.setUp(() -> Trace.chain(runner.thrown())));
  }
}
