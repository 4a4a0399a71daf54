package quarry.runtime.sandbox.support;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.StepStopped.Reason;

/**
 * Meters one thread's {@link JdkRecursion}. Short calls are free: how often the JDK makes them may
 * depend on addresses, and it makes some for itself. Long ones pay as they go, and a deep one stops
 * its step long before any machine's stack is full.
 */
final class Nesting {
  static final int BEGINS = 0;

  /** The call has read all of its receiver. */
  static final int ENDS = 1;

  static final int ENDS_EARLY = 2;

  /** Above these, an event has the stack that its call takes. */
  static final int EVENT_BITS = 2;

  // In units of about 500 bytes.
  static final int FUNCTION_STACK = 1;
  static final int REPEAT_STACK = 2;
  static final int COLLECTION_STACK = 5;
  private static final int MAX_STACK = 500_000;

  /** The JDK's own data is never nested this deep. */
  private static final int JOBS_DEPTH = 8;

  private static final int CALL_FUEL = 20;
  private static final long BATCH_FUEL = 1 << 17;
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** The calls within one another that have no method of the job's between them. */
  private static final class Run {
    int jobsDepthLeft;
    int depth;
    long unpaid;
    @Nullable Boolean isForTheJob;
  }

  /** Those past {@code open} wait to be used again. */
  private final List<Run> runs = new ArrayList<>(List.of(new Run()));

  private int open;
  private int stack;

  /** Its own calls to the JDK come back here. */
  private boolean isBusy;

  void note(@Nullable Object receiver, int report, Meter meter) {
    int event = report & ((1 << EVENT_BITS) - 1);
    if (isBusy) {
      return;
    } else if (event == BEGINS) {
      begin(meter);
      stack += report >> EVENT_BITS;
      return;
    }
    Run run = runs.get(open - 1);
    stack -= report >> EVENT_BITS;
    open -= --run.depth == 0 ? 1 : 0;
    if (event == ENDS) {
      pay(run, receiver, meter);
    }
  }

  private void begin(Meter meter) {
    Run run = open == 0 ? null : runs.get(open - 1);
    if (run == null || run.jobsDepthLeft != meter.depthLeft()) {
      if (open == runs.size()) {
        runs.add(new Run());
      }
      run = runs.get(open++);
      run.jobsDepthLeft = meter.depthLeft();
      run.unpaid = 0;
      run.isForTheJob = null;
    } else if (stack >= MAX_STACK && run.depth >= JOBS_DEPTH) {
      throw tooDeep(meter);
    }
    run.depth++;
  }

  private StepStopped tooDeep(Meter meter) {
    isBusy = true;
    try {
      return meter.stop(
          Reason.CALL_DEPTH,
          Places.here()
              + " nested more than 100,000 calls inside the JDK: "
              + MachineErrors.OVERFLOW_ADVICE);
    } finally {
      isBusy = false;
    }
  }

  private void pay(Run run, @Nullable Object receiver, Meter meter) {
    isBusy = true;
    try {
      run.unpaid += CALL_FUEL + Costs.bytes(receiver) / 2;
      if (run.unpaid >= BATCH_FUEL) {
        run.isForTheJob = run.isForTheJob == null ? isCalledByTheJob() : run.isForTheJob;
        long due = run.unpaid - run.unpaid % BATCH_FUEL;
        run.unpaid -= due;
        if (run.isForTheJob) {
          meter.charge(due);
        }
      }
    } finally {
      isBusy = false;
    }
  }

  private static boolean isCalledByTheJob() {
    return STACK
        .walk(frames ->
            frames
                .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .filter(it -> it.getClassLoader() != null && !Platform.isApi(it))
                .filter(it -> !it.getPackageName().equals(Nesting.class.getPackageName()))
                .findFirst())
        .filter(JobClassLoader::defined)
        .isPresent();
  }
}
