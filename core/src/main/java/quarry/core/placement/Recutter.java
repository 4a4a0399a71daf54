package quarry.core.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.QueuedStep;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.payloads.Payloads;
import quarry.model.Cuts;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Takes back the lower part of a cut, once a recursive job's values turn out to be large. A peer's
 * first cut lies in its first leaf, before any size is known, and would have both halves of every
 * level stored. The step runs again only as deep as its tasks have been taken, so the rest pass
 * their values on in memory. It costs that leaf, once for each job and peer: later steps know the
 * size. See journal/shallower-cuts.md.
 */
final class Recutter implements QueuedStep.Errand {
  /** Fewer would save no more than the leaf's own value, which is stored already. */
  private static final int MIN_MERGED = 2;

  private final Placement placement;
  private final JobContext jobContext;
  private final Node fork;
  private final Node leaf;
  private @Nullable QueuedStep queuedStep;
  private int calls;

  private Recutter(Placement placement, Node fork, Node leaf) {
    this.placement = placement;
    this.fork = fork;
    this.leaf = leaf;
    jobContext = placement.jobContext;
  }

  /** For the job's first outcome here. Null unless storing it costs more than making it. */
  static @Nullable Recutter after(Placement placement, Node leaf, StepReport report) {
    Node fork = leaf.parent();
    long bytes = report.getOutcome().getPayloadsList().stream().mapToLong(Payload::getSize).sum();
    if (fork == null
        || !fork.isWanted()
        || fork.root().isOneStep()
        || !isDescent(fork, leaf)
        || Cuts.spillNanos(bytes) <= 1000 * Math.max(report.getCpuMicros(), 1000 * Cuts.EAGER_MS)) {
      return null;
    }
    Recutter recutter = new Recutter(placement, fork, leaf);
    recutter.queue();
    return recutter;
  }

  /** Whether each call of the fork's step went one level down, so that it finished no work. */
  private static boolean isDescent(Node fork, Node leaf) {
    return fork.cut() != null
        && Cuts.callsBefore(fork.cut()) == leaf.task().getDepth() - fork.task().getDepth();
  }

  /** The node has other evidence, or is no longer needed. */
  @SuppressWarnings("ReferenceEquality")
  void withdraw(Node node) {
    if (node == fork && queuedStep != null) {
      jobContext.services().scheduler().cancel(queuedStep);
      queuedStep = null;
    }
  }

  private void queue() {
    calls = callsToKeep();
    if (calls > 0) {
      List<Payload> payloads = fork.task().getPayloadsList();
      queuedStep =
          new QueuedStep(
              jobContext.jobQueue(), QueuedStep.Kind.URGENT, -1, Long.MAX_VALUE, payloads, this);
      jobContext.services().scheduler().queue(queuedStep);
    }
  }

  /** Down to the deepest task that has begun anywhere, or 0 if that would gain too little. */
  @SuppressWarnings("ReferenceEquality")
  private int callsToKeep() {
    List<Node> others = fork.subtree(node -> node == fork);
    others.removeIf(node -> node == fork || node == leaf);
    int top = fork.task().getDepth();
    int kept =
        others.stream()
            .filter(node -> !placement.isUnstarted(node))
            .mapToInt(node -> node.task().getDepth())
            .reduce(top + 1, Math::max);
    long merged = others.stream().filter(node -> node.task().getDepth() > kept).count();
    // A wide join stores its values wherever it is cut.
    boolean isNarrow = merged < (Cuts.FAN_OUT - 1L) * (leaf.task().getDepth() - kept) / 2;
    return merged >= MIN_MERGED && isNarrow ? kept - top : 0;
  }

  @Override
  public void fetched(Payloads.Fetched fetched) {}

  @Override
  public StepOrder start() {
    return StepOrder.newBuilder().setTask(fork.task()).setCut(Cuts.after(calls)).build();
  }

  @Override
  public void done(StepReport report) {
    queuedStep = null;
    if (!report.hasGraph() || !fork.isOpen() || fork.outcome() != null || leaf.isDropped()) {
      return;
    }
    int wanted = callsToKeep();
    if (wanted == calls) {
      jobContext.env().monitor().count("work_steps_recut", 1);
      placement.graph.accept(
          fork, OwnEvidence.ofStep(jobContext.job(), fork.id(), fork.task(), report));
    } else if (wanted > calls) {
      // A thief has come meanwhile. Each try is deeper than the last, so they end.
      queue();
    }
  }
}
