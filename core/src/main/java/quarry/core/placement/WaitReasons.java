package quarry.core.placement;

import java.util.List;
import quarry.core.graph.Node;
import quarry.core.loans.Loan;
import quarry.wire.Payload;

/** Puts into words what holds a task up. */
public final class WaitReasons {
  static final String NO_ROOM_FOR_GRAPH =
      "a peer had no memory for the tasks that it spawns, until others that wait there end";

  private WaitReasons() {}

  /** A fault, which is worth telling even while the rest of the job gets on. */
  static String trouble(Place place, JobContext jobContext) {
    String trouble = trouble(place);
    return !trouble.isEmpty() && jobContext.services().payloads().isOverfullWith(jobContext.job())
        ? trouble + "; a peer had no room on its disk for all the values that tasks wait for"
        : trouble;
  }

  static String forMemory(Node node) {
    return "task %s at depth %d is held: a peer has no memory for the values that its tasks wait for"
        .formatted(node.id(), node.task().getDepth());
  }

  private static String trouble(Place place) {
    if (place.state == Place.State.RUNNING || place.state == Place.State.LENT) {
      return place.retries.any()
          ? place.retries.describeTry(place.node.id(), place.node.task())
          : "";
    }
    return place.retries.reason().isEmpty()
        ? ""
        : place.retries.describe(place.node.id(), place.node.task());
  }

  /** An ordinary wait. Empty if the task runs, is not needed yet, or its holder knows better. */
  static String of(Place place, JobContext jobContext) {
    Node node = place.node;
    long waitedMs = jobContext.nowMs() - place.sinceMs;
    return switch (place.state) {
      case NOWHERE, ASIDE -> "";
      case RUNNING ->
          place.queuedStep != null && place.queuedStep.isDisplaced() ? paused(jobContext) : "";
      case READY -> place.queuedStep == null ? "" : forCore(jobContext);
      case FETCHING ->
          "task %s has waited %d s for %d MB of data"
              .formatted(node.id(), waitedMs / 1000, megabytes(node.task().getPayloadsList()));
      case READING ->
          "task %s has changed hands, and what was done of it is being gathered"
              .formatted(node.id());
      case LENT -> place.loans.isEmpty() ? "" : of(place.loans.all().getLast());
    };
  }

  /** Empty while its holder answers. */
  public static String of(Loan loan) {
    return loan.isSilent() ? "a peer that holds part of it has stopped answering" : "";
  }

  public static long megabytes(List<Payload> payloads) {
    long bytes = payloads.stream().mapToLong(Payload::getSize).sum();
    return Math.ceilDiv(bytes, 1_000_000);
  }

  private static String paused(JobContext jobContext) {
    String obstacle = jobContext.services().scheduler().obstacles().of(jobContext.jobQueue());
    return "a peer has paused one of its tasks"
        + (obstacle.isEmpty() ? " for a check, or for another of them" : ", and " + obstacle);
  }

  private static String forCore(JobContext jobContext) {
    String obstacle = jobContext.services().scheduler().obstacles().of(jobContext.jobQueue());
    return obstacle.isEmpty() ? "" : "a peer that holds ready tasks " + obstacle;
  }
}
