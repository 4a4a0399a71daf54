package quarry.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import quarry.core.facts.Cost;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.graph.Tally;
import quarry.core.kernel.Timings;
import quarry.core.loans.Loan;
import quarry.model.Hash;
import quarry.wire.Lead;
import quarry.wire.Progress;
import quarry.wire.Task;

/** Adds up the progress under a root: its own figures, and the latest from each of its holders. */
public final class Reports {
  private static final int MAX_PARTS = 6;

  private Reports() {}

  public static Progress.Builder of(Placement placement, Root root) {
    long nowMs = placement.jobContext.nowMs();
    Progress.Builder sum = root.finished().setMsSinceProgress(nowMs - root.progressedMs());
    boolean isStill = sum.getMsSinceProgress() >= Timings.TICK_MS;
    List<Map.Entry<Node, Loan>> loans = new ArrayList<>();
    for (Node node : root.nodes()) {
      Place place = node.root() == root ? placement.placeOf(node) : null;
      if (place == null) {
        sum.setReady(sum.getReady() + (node.root() == root ? node.deferred() : 0));
        sum.setWaiting(sum.getWaiting() + (node.outcome() == null ? 1 : 0));
        if (node.lacksMemory()) {
          sum.setWaitReason(WaitReasons.forMemory(node));
        }
        continue;
      } else if (place.state == Place.State.LENT && !place.loans.isEmpty()) {
        loans.add(Map.entry(node, leading(place)));
      }
      if (place.state == Place.State.READY
          || (place.queuedStep != null && place.queuedStep.isDisplaced())) {
        sum.setReady(sum.getReady() + 1);
      } else if (place.state == Place.State.RUNNING) {
        sum.setRunning(sum.getRunning() + 1);
      }
      if (sum.getWaitReason().isEmpty()) {
        sum.setWaitReason(WaitReasons.trouble(place, placement.jobContext));
      }
      if (isStill && sum.getStall().isEmpty()) {
        sum.setStall(WaitReasons.of(place, placement.jobContext));
      }
    }
    // Between two steps, or while it is being checked, a peer is still at work.
    boolean isAtWork = sum.getRunning() > 0 || nowMs - root.progressedMs() < Timings.TICK_MS;
    sum.setPeersAtWork(placement.presence.countsUnder(root, isAtWork, nowMs) ? 1 : 0);
    loans.sort(Comparator.comparingLong(loan -> -loan.getValue().progress().getCpuMicros()));
    for (Map.Entry<Node, Loan> loan : loans) {
      Node node = loan.getKey();
      Progress below = loan.getValue().progress();
      if (node.outcome() == null) {
        sum.setSpanMicros(Math.max(sum.getSpanMicros(), node.spanBefore() + below.getSpanMicros()));
        // Only keepers use a second level. Any other lender would cut it off.
        int levels = root.node().id().equals(placement.jobContext.job().rootId()) ? 1 : 0;
        add(sum, node.id(), node.task(), loan.getValue(), levels);
      } else {
        addWork(sum, below);
        if (node.isWanted()) {
          addReasons(sum, below);
        }
      }
    }
    Lead own = placement.jobContext.jobQueue().leads().latest();
    return own == null ? sum : sum.setBest(Tally.better(own, sum.getBest()));
  }

  /** Adds what a holder has reported, and names it as a part with so many levels of its own. */
  public static void add(Progress.Builder sum, Hash taskId, Task task, Loan loan, int levels) {
    Progress below = loan.progress();
    addWork(sum, below);
    sum.setRunning(Cost.sum(sum.getRunning(), loan.isSilent() ? 0 : below.getRunning()))
        .setReady(Cost.sum(sum.getReady(), below.getReady()))
        .setWaiting(Cost.sum(sum.getWaiting(), below.getWaiting()))
        .setPeersAtWork(Cost.sum(sum.getPeersAtWork(), below.getPeersAtWork()));
    addReasons(sum, below);
    if (sum.getPartsCount() < MAX_PARTS) {
      sum.addPartsBuilder()
          .setTaskId(taskId.bytes())
          .setHolder(loan.holder().bytes())
          .setDepth(task.getDepth())
          .setProgress(trimmed(below, levels));
    }
  }

  /** The newest loan, unless an older one has given the outcome. */
  private static Loan leading(Place place) {
    return place.loans.all().reversed().stream()
        .filter(loan -> place.node.outcome() != null && loan.isChecking())
        .findFirst()
        .orElse(place.loans.all().getLast());
  }

  private static void addWork(Progress.Builder sum, Progress below) {
    Tally.add(sum, below);
    if (below.getTasksDone() > 0) {
      sum.setMsSinceProgress(Math.min(sum.getMsSinceProgress(), below.getMsSinceProgress()));
    }
  }

  private static void addReasons(Progress.Builder sum, Progress below) {
    if (sum.getWaitReason().isEmpty()) {
      sum.setWaitReason(below.getWaitReason());
    }
    if (sum.getStall().isEmpty()) {
      sum.setStall(below.getStall());
    }
  }

  private static Progress trimmed(Progress progress, int levels) {
    Progress.Builder trimmed =
        progress.toBuilder().clearParts().clearWaits().clearBest().clearStall().clearRivals();
    for (int i = 0; levels > 0 && i < Math.min(MAX_PARTS, progress.getPartsCount()); i++) {
      Progress.Part part = progress.getParts(i);
      trimmed.addParts(part.toBuilder().setProgress(trimmed(part.getProgress(), levels - 1)));
    }
    return trimmed.build();
  }
}
