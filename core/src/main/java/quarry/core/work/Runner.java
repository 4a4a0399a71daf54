package quarry.core.work;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Cores;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Workers;
import quarry.core.work.Node.State;
import quarry.wire.Progress;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** Chooses which ready task a free core runs: joins, then new loans, then the deepest. */
final class Runner {
  /** A run of begun steps yields the core after this long, so that checks and others get a turn. */
  private static final long MAX_STREAK_MICROS = 100_000;

  private static final int MAX_REASON_CHARS = 200;
  private static final int QUICK_RETRIES = 3;
  private static final long SLOW_RETRY_MS = 10_000;
  private static final long MAX_RETRY_MS = 600_000;

  private final Host host;

  /** Continuations, which are mostly tiny and hold up their parents. They are not lent. */
  private final LinkedHashSet<Node> joins = new LinkedHashSet<>();

  /** The roots of new loans, and other tasks that must run here. */
  private final LinkedHashSet<Node> pinned = new LinkedHashSet<>();

  private ToLongFunction<OwnerId> rank = _ -> 0;

  Runner(Host host) {
    this.host = host;
  }

  void rankBy(ToLongFunction<OwnerId> rank) {
    this.rank = rank;
  }

  void add(Node node) {
    Share share = node.holding.share;
    node.become(State.READY);
    if (node.holding.kept) {
      share.ready.add(node);
    } else if (node.kind != Vertex.Kind.SPAWN && !share.heavyJoins && node.troubles == 0) {
      joins.add(node);
    } else if (node.parent == null || node.pinned || node.kind == Vertex.Kind.CHECK) {
      pinned.add(node);
    } else if (!node.holding.adrift) {
      (node.speculative ? share.speculative : share.ready).add(node);
    }
  }

  /** Decides again which of these siblings wait for their elders. */
  void sortOut(Share share, Branches siblings) {
    share.leftToRight |= siblings.hasFirst();
    BitSet promising = siblings.promising();
    for (Node child : siblings.children()) {
      boolean speculative = !promising.get(child.vertex) && !share.isExhaustive();
      if (child.speculative != speculative) {
        child.speculative = speculative;
        if (child.is(State.READY)) {
          remove(child);
          add(child);
        }
      }
    }
  }

  private void retry(Node node) {
    if (node.holding.kept) {
      // Every keeper hears of the trouble, and only the first must lend the root again.
      node.become(State.NEW);
      host.roots.placeAgain(node);
    } else {
      host.tree.replace(node);
    }
  }

  /** Frees the speculative tasks of a job that has turned out to need nearly all of them. */
  private void releaseIfExhaustive(Share share) {
    while (!share.speculative.isEmpty() && share.isExhaustive()) {
      Node node = share.speculative.removeFirst();
      node.speculative = false;
      share.ready.add(node);
    }
  }

  void remove(Node node) {
    if (node.is(State.READY)) {
      Share share = node.holding.share;
      if (!share.ready.remove(node) && !share.speculative.remove(node) && !joins.remove(node)) {
        pinned.remove(node);
      }
      node.become(State.NEW);
    }
    if (node.step != null) {
      node.step.cancel();
      node.step = null;
      node.holding.share.running--;
    }
  }

  boolean hasReady(Share share) {
    return !share.ready.isEmpty() || firstUrgent(share) != null;
  }

  private @Nullable Node firstUrgent(Share share) {
    for (LinkedHashSet<Node> nodes : List.of(joins, pinned)) {
      for (Node node : nodes) {
        if (node.holding.share.equals(share)) {
          return node;
        }
      }
    }
    return null;
  }

  /** Starts the smallest job that may jump the queue. */
  boolean startSmall() {
    Node best = null;
    for (Share share : host.shares()) {
      if ((best == null || share.attainedMicros < best.holding.share.attainedMicros)
          && host.jumpsQueue(share)) {
        Node next = next(share);
        best = next == null ? best : next;
      }
    }
    if (best != null) {
      run(best, 0);
    }
    return best != null;
  }

  private @Nullable Node next(Share share) {
    Node urgent = firstUrgent(share);
    return urgent != null || host.batcher.isFarAhead(share) ? urgent : deepest(share);
  }

  /** Before checks. */
  boolean startUrgent(boolean expressOnly) {
    LinkedHashSet<Node> from = !joins.isEmpty() || expressOnly ? joins : pinned;
    if (from.isEmpty()) {
      return false;
    }
    Node node = from.getFirst();
    if (expressOnly && node.holding.share.heavyJoins) {
      remove(node);
      add(node);
    } else {
      run(node, 0);
    }
    return true;
  }

  /** After checks. */
  boolean startOrdinary(boolean expressOnly) {
    if (expressOnly || host.batcher.isFarAhead()) {
      return false;
    }
    Node best = null;
    long bestRank = 0;
    for (Share share : host.shares()) {
      Node deepest = deepest(share);
      if (deepest != null) {
        long shareRank = rank.applyAsLong(share.job.owner());
        // Among one researcher's jobs the least served goes first, so a small one is not starved.
        if (best == null
            || shareRank < bestRank
            || (shareRank == bestRank
                && share.attainedMicros < best.holding.share.attainedMicros)) {
          best = deepest;
          bestRank = shareRank;
        }
      }
    }
    if (best != null) {
      run(best, 0);
    }
    return best != null;
  }

  /** Holds a task that this machine could not finish. That is never the task's outcome. */
  void trouble(Node node, String reason) {
    if (node.is(State.DROPPED)) {
      return;
    }
    host.env.monitor().event("work_troubles", "task " + node.id + ": " + shortened(reason));
    if (node.parent == null && !node.holding.kept) {
      node.holding.destination.failed(node.holding, reason);
      return;
    }
    if (node.plan != null) {
      node.plan.entries().forEach(node.holding.knowledge::add);
    }
    host.tree.reset(node, true);
    node.vouched = false;
    hold(node, reason, 0);
  }

  /**
   * Carries on an earlier host's hold, from its first slow retry, since that host may lie. The time
   * already waited counts, because hand-overs can come more often than retries.
   */
  void holdAgain(Node node, String reason, long waitedMs) {
    node.troubles = QUICK_RETRIES;
    hold(node, reason, Math.clamp(waitedMs, 0, SLOW_RETRY_MS));
  }

  private void hold(Node node, String reason, long waitedMs) {
    node.heldSinceMs = host.nowMs() - waitedMs;
    node.trouble = shortened(reason);
    node.become(State.HELD);
    int slowRetries = ++node.troubles - QUICK_RETRIES;
    node.holding.trouble =
        "task %s at depth %d is held after %d tries: %s"
            .formatted(node.id, node.task.getDepth(), node.troubles, node.trouble);

    long delayMs =
        slowRetries <= 0
            ? 0
            : Math.min(MAX_RETRY_MS, SLOW_RETRY_MS << Math.min(slowRetries - 1, 10));
    host.cores.after(
        delayMs - waitedMs,
        () -> {
          if (node.is(State.HELD)) {
            retry(node);
          }
        });
  }

  private static String shortened(String reason) {
    return reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS));
  }

  private @Nullable Node deepest(Share share) {
    for (Node node : share.ready.descendingSet()) {
      if (!node.holding.kept && !(node.unread && host.recovery.isBusy())) {
        return node;
      }
    }
    return null;
  }

  private void run(Node node, long streakMicros) {
    remove(node);
    if (node.unread) {
      node.unread = false;
      host.recovery.resume(node, List.of());
      return;
    }
    node.become(State.RUNNING);
    node.holding.share.running++;
    node.stepStartedMs = host.nowMs();
    node.step =
        host.cores.run(
            node.holding.job(),
            node.holding.share.attainedMicros,
            node.task,
            Workers.ANY_FUEL,
            report -> stepped(node, report, streakMicros + report.getCpuMicros()));
  }

  private void stepped(Node node, StepReport report, long streakMicros) {
    Share share = node.holding.share;
    node.step = null;
    share.running--;
    if (!report.hasOutcome() && !report.hasGraph()) {
      host.tree.together(() -> trouble(node, report.getTrouble()));
      return;
    }
    long micros = report.getCpuMicros();
    share.attainedMicros += micros;
    share.longestStepMs = Math.max(share.longestStepMs, micros / 1000);
    share.heavyJoins |= node.kind != Vertex.Kind.SPAWN && micros > 2 * Cores.EXPRESS_MICROS;
    host.env.monitor().count("work_cpu_micros", micros);
    node.holding.addFinished(
        Progress.newBuilder()
            .setTasksDone(report.getTasks())
            .setCpuMicros(micros)
            .setWorkDone(report.getWorkDone())
            .build(),
        host.nowMs());
    host.tree.stepped(node, report);
    releaseIfExhaustive(share);
    Node next =
        report.hasBegun() ? begun(node, report) : report.hasTrouble() ? following(node) : null;
    if (next != null && next.is(State.READY) && (report.hasTrouble() || mayGoOn(streakMicros))) {
      run(next, streakMicros);
    }
  }

  private boolean mayGoOn(long streakMicros) {
    return host.cores.free() > 0 && streakMicros < MAX_STREAK_MICROS && !host.batcher.isFarAhead();
  }

  private static @Nullable Node begun(Node node, StepReport report) {
    return node.branches != null && node.branches.graph().equals(report.getGraph())
        ? node.branches.child(report.getBegun())
        : null;
  }

  /** What a worker goes on with: the leftmost ready task of the deepest open graph. */
  private static @Nullable Node following(Node node) {
    Node open = node;
    while (!open.is(State.OPEN) && open.parent != null) {
      open = open.parent;
    }
    for (Node child : open.children()) {
      if (child.is(State.READY)) {
        return child;
      }
    }
    return null;
  }
}
