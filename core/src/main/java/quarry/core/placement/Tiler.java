package quarry.core.placement;

import java.util.LinkedHashMap;
import java.util.Map;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.kernel.Timings;
import quarry.core.loans.Loan;
import quarry.core.tiles.CostModel;
import quarry.core.tiles.Tiling;
import quarry.model.Join;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepReport;

/**
 * Decides when a graph is tiled. A step is cut before anyone knows how long its tasks are, so a
 * large graph starts plain, and starts again in tiles if its first tasks turn out to be short.
 */
final class Tiler {
  /** A tile's holder lends none of its tasks for this long, by when most tiles have ended. */
  static final long WHOLE_TILE_MS = 250;

  /** A stuck tile is given up once it has taken so many times as long as all before it. */
  private static final int PATIENCE = 2;

  /** The least patience with a tile that is stuck for another reason, such as a dying worker. */
  private static final long BACKSTOP_MS = 600_000;

  private static final int MIN_TASKS = 100;

  /** With more thieves than this, none gets a task until the first has ended, or for so long. */
  private static final int COSTLY_LOANS = 64;

  private static final long FIRST_SAMPLE_MS = 60;

  /** Past one task for so many vertices, starting again would lose too much. */
  private static final int VERTICES_PER_SAMPLE = 16;

  /** The first tasks run in cold code, so it looks again each time there are so many times more. */
  private static final int SAMPLE_GROWTH = 4;

  /** More tiles side by side would only queue at their lender. Their holders lend the tasks on. */
  private static final int MAX_LANES = 128;

  /** A payload counts for this much less than a value's own bytes, which limits a tile to 48 MB. */
  private static final int PAYLOAD_DISCOUNT = 1024;

  /**
   * A plain graph that may yet be tiled, and the tasks of it that have ended since the last look.
   */
  private static final class Candidate {
    final StepReport report;
    int wanted = 1;
    int samples;
    long micros;
    long bytes;

    Candidate(StepReport report) {
      this.report = report;
    }
  }

  private final Placement placement;
  private final JobContext jobContext;
  private final Map<Node, Candidate> candidates = new LinkedHashMap<>(0);
  private boolean hasGivenUp;

  Tiler(Placement placement) {
    this.placement = placement;
    jobContext = placement.jobContext;
  }

  /** The node's step has run here, and this peer chose its cut. */
  void stepped(Node node, StepReport report) {
    candidates.remove(node);
    if (!node.task().getTile() && !hasGivenUp && isOfLikeTasks(report.getGraph())) {
      candidates.put(node, new Candidate(report));
      if (jobContext.services().thievesWaiting().getAsInt() > COSTLY_LOANS) {
        placement.shelf.setClosed(true);
        jobContext.env().clock().after(FIRST_SAMPLE_MS, () -> placement.shelf.setClosed(false));
      }
    }
  }

  /** In what is left of a tree, the first tasks to end say nothing of the shallower ones. */
  private static boolean isOfLikeTasks(Graph graph) {
    if (graph.getVerticesCount() < MIN_TASKS) {
      return false;
    }
    int[] depths =
        graph.getVerticesList().stream()
            .filter(Join::hasTask)
            .mapToInt(it -> it.getTask().getDepth())
            .sorted()
            .toArray();
    return depths.length >= MIN_TASKS
        && depths[depths.length / 16] == depths[depths.length * 15 / 16];
  }

  /** The time may be a holder's word, which can cost one wrong choice. */
  void ended(Node task, Outcome outcome, long micros) {
    Node parent = task.parent();
    Candidate candidate = candidates.get(parent);
    if (parent == null || candidate == null) {
      return;
    }
    candidate.micros += micros;
    candidate.bytes += task.task().getInput().size() + outcome.getSerializedSize();
    for (Payload payload : outcome.getPayloadsList()) {
      candidate.bytes += Math.clamp(payload.getSize(), 0, Integer.MAX_VALUE) / PAYLOAD_DISCOUNT;
    }
    if (outcome.hasFailure()) {
      candidates.remove(parent);
    } else if (++candidate.samples == candidate.wanted) {
      // In an event of its own, since this one is not done with the task.
      jobContext.env().clock().after(0, () -> review(parent, candidate));
    }
  }

  boolean hasGivenUp() {
    return hasGivenUp;
  }

  void tick() {
    candidates.keySet().removeIf(node -> !node.isOpen());
  }

  /**
   * Starts a tile's graph again, plain. A tile runs all of its tasks, even those that a failure
   * elsewhere has made needless, so one that cannot end must not keep its job from ending.
   */
  void untile(Node tile) {
    Node parent = tile.parent();
    if (parent != null) {
      hasGivenUp = true;
      jobContext.env().monitor().event("work_graphs_untiled", "task " + parent.id());
      placement.graph.redo(parent);
    }
  }

  /**
   * Whether it is a tile with an overlong step, and has taken so long that starting again costs
   * less. Both times outlast hand-overs, which come far more often than that.
   *
   * @param inheritedMs how long earlier holders had the root
   */
  boolean isStuck(Node node, long inheritedMs) {
    Node parent = node.parent();
    if (parent == null || !node.task().getTile() || node.outcome() != null) {
      return false;
    }
    long tookMs = node.subtree(_ -> true).stream().mapToLong(this::stuckMs).max().orElse(0);
    long beforeMs = jobContext.nowMs() - parent.bornMs() + inheritedMs - tookMs;
    return tookMs > Timings.OVERLONG_MS + PATIENCE * Math.max(0, beforeMs)
        || jobContext.nowMs() - node.bornMs()
            > BACKSTOP_MS + PATIENCE * (node.bornMs() - parent.bornMs());
  }

  /** How long a task has run here, or been lent if its holder's steps have long been running. */
  private long stuckMs(Node node) {
    Place place = placement.placeOf(node);
    if (place == null) {
      return 0;
    } else if (place.queuedStep != null) {
      return place.queuedStep.ranMs(jobContext.nowMs());
    }
    boolean isOverlong =
        place.loans.all().stream()
            .map(Loan::progress)
            .anyMatch(it -> it.getRunning() > 0 && it.getMsSinceProgress() > Timings.OVERLONG_MS);
    return isOverlong ? jobContext.nowMs() - place.loans.lending().sinceMs() : 0;
  }

  private void review(Node node, Candidate candidate) {
    if (!candidates.remove(node, candidate)
        || !node.isOpen()
        || node.outcome() != null
        || node.root().isOneStep()) {
      return;
    }
    placement.shelf.setClosed(false);
    StepReport report = candidate.report;
    CostModel costs =
        new CostModel(
            Math.clamp(jobContext.services().standing().members().size(), 1, MAX_LANES),
            Math.max(1, jobContext.services().scheduler().slots().count()),
            jobContext.job().collusion() + 1,
            candidate.micros / candidate.samples,
            candidate.bytes / candidate.samples);
    Tiling tiling = costs.choose(report.getGraph());
    if (tiling != null) {
      jobContext.env().monitor().count("work_graphs_tiled", 1);
      placement.graph.accept(
          node,
          OwnEvidence.ofStep(jobContext.job(), node.id(), node.task(), tiling.applyTo(report)));
    } else if (candidate.samples * SAMPLE_GROWTH * VERTICES_PER_SAMPLE
        <= report.getGraph().getVerticesCount()) {
      Candidate again = new Candidate(report);
      again.wanted = candidate.samples * SAMPLE_GROWTH;
      candidates.put(node, again);
    }
  }
}
