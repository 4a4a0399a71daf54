package quarry.core.cores;

import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.JobPace;
import quarry.core.kernel.Timings;

/** One job's place in this peer's run queue. */
public final class JobQueue {
  /** What a peer says of a job's size is believed up to this, so that no sum overflows. */
  private static final long MAX_ATTAINED_MICROS = 1L << 56;

  /** Up to this much, what a researcher's latest job has had counts for only a part. */
  private static final long LATEST_MICROS = 2_000_000;

  private static final int LATEST_FACTOR = 64;

  final Job job;
  final long serial;
  final TreeSet<QueuedStep> queue = new TreeSet<>(QueuedStep.IN_ORDER);
  private final SearchBounds leads = new SearchBounds();

  /** Whether no later job of its researcher's has come here. */
  boolean isLatest = true;

  boolean hasRunHere;
  int users;
  int fetching;
  long longestStepMs;

  /** The fuel that its latest steps and checks burnt here in a millisecond, or 0. */
  long speed;

  /** How many more loans must end in one step here, before the next is expected to be brief. */
  int briefLoansOwed;

  Consumer<Boolean> shelving = _ -> {};
  Runnable changing = () -> {};
  LongSupplier graphBytes = () -> 0;
  LongSupplier heapBytes = () -> 0;
  long crampedUntilMs = Long.MIN_VALUE;

  /** When its graphs were last refused memory. */
  long refusedMs = Long.MIN_VALUE;

  private final Clock clock;
  private long attainedMicros;

  JobQueue(Job job, long serial, Clock clock) {
    this.serial = serial;
    this.job = job;
    this.clock = clock;
  }

  /** A short step's time is mostly the trip to its worker. */
  void burnt(long fuel, long tookMs) {
    if (1000 * tookMs > Timings.EXPRESS_MICROS) {
      speed = speed == 0 ? fuel / tookMs : (speed + fuel / tookMs) / 2;
    }
  }

  public JobPace pace() {
    return JobPace.of(job, attainedMicros, clock.wallMs());
  }

  /** Its place in the order in which the jobs came. */
  public long serial() {
    return serial;
  }

  public Job job() {
    return job;
  }

  /** Says what the job's open graphs take of this peer's own heap: alone, and with their values. */
  public void weighBy(LongSupplier graphBytes, LongSupplier heapBytes) {
    this.heapBytes = heapBytes;
    this.graphBytes = graphBytes;
  }

  /** Has one of its users cost events nothing for a while. End that before the user closes it. */
  public void setShelved(boolean isShelved) {
    shelving.accept(isShelved);
  }

  /** The job has other things to run, to lend or to have checked than it had. */
  public void changed() {
    changing.run();
  }

  public SearchBounds leads() {
    return leads;
  }

  /** The least CPU time that the job is known to have had in the whole grid. */
  public long attainedMicros() {
    return attainedMicros;
  }

  /**
   * What it counts as having had, beside its researcher's other jobs. By service alone, a small job
   * that follows a hundred large ones would wait until each had had as much as it needs.
   */
  long servedMicros() {
    return isFresh() ? attainedMicros / LATEST_FACTOR : attainedMicros;
  }

  /** Whether it is its researcher's latest, and has had little. */
  public boolean isFresh() {
    return isLatest && attainedMicros < LATEST_MICROS;
  }

  public void attained(long micros) {
    attainedMicros = Math.clamp(micros, attainedMicros, MAX_ATTAINED_MICROS);
  }

  /** Whether it has any turn queued that is not a check. */
  public boolean hasOwnTurns() {
    return !queue.isEmpty()
        && (queue.first().kind != QueuedStep.Kind.CHECK
            || queue.last().kind != QueuedStep.Kind.CHECK);
  }

  int priority() {
    return job.body().getPriority();
  }
}
