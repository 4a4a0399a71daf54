package quarry.core.cores;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import quarry.core.facts.MemoryFailures;
import quarry.core.facts.OwnEvidence;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Reasons;
import quarry.core.kernel.Workers;
import quarry.model.Cuts;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Gives a task that kills its worker a failure, if the step's cut says that this is its last try.
 * The task runs without its subtree. A checker that survives it gives no vote, so a larger machine
 * convicts nobody.
 */
public final class LastTries extends ForwardingWorkers {
  /** What a task may count on if its job declares less. */
  private static final int USUAL_HEAP_MIB = 2048;

  private static final ByteString MARK = ByteString.copyFromUtf8("\u007flast try\u007f");

  private final Workers workers;
  private final Clock clock;

  public LastTries(Workers workers, Clock clock) {
    super(workers);
    this.workers = workers;
    this.clock = clock;
  }

  /** If not, only a full stack is the task's own fault: that is as large on every machine. */
  public static boolean hasAllTheHeapFor(Workers workers, Job job) {
    return workers.heapMib() >= allowedMib(job);
  }

  /** It carries the host's words for the death, since each machine would find others. */
  public static ByteString cutAfter(String trouble) {
    return MARK.concat(ByteString.copyFromUtf8(Reasons.clipped(trouble)));
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    if (!order.getCut().startsWith(MARK)) {
      return workers.run(job, order, done);
    }
    StepOrder alone = order.toBuilder().setCut(Cuts.SPLIT_ONLY).clearAdvice().clearLeads().build();
    long startMs = clock.nowMs();
    return workers.run(job, alone, report -> done.accept(judge(job, order, report, startMs)));
  }

  private StepReport judge(Job job, StepOrder order, StepReport report, long startMs) {
    long micros = Math.max(report.getCpuMicros(), 1000 * (clock.nowMs() - startMs));
    StepReport.Builder verdict = StepReport.newBuilder().setCpuMicros(micros);
    if (report.getFatal()) {
      String why =
          "a task fills the stack, or brings down workers that have %d MiB or more. One of their peers says: %s"
              .formatted(
                  allowedMib(job),
                  Reasons.clipped(order.getCut().substring(MARK.size()).toStringUtf8()));
      // A dead worker tells no fuel, so a checker is allowed all that fits in the host's time.
      long fuel = order.hasMaxFuel() ? 0 : micros * OwnEvidence.MAX_FUEL_PER_MICRO;
      return verdict
          .setOutcome(MemoryFailures.of(job, why))
          .setCut(order.getCut())
          .setFuel(fuel)
          .build();
    }
    return order.hasMaxFuel() && (report.hasOutcome() || report.hasGraph())
        ? verdict.setTrouble("it fits here, though it brought its host's worker down").build()
        : report;
  }

  private static long allowedMib(Job job) {
    return Math.max(USUAL_HEAP_MIB, Integer.toUnsignedLong(job.body().getMemoryMib()));
  }
}
