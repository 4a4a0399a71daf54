package quarry.core.work;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Monitor;
import quarry.core.kernel.PacedTicks;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Progress;

/** The roots of the jobs of which this peer is a keeper. */
final class KeptRoots implements Roots {
  /** With so many, the dozen keepers of a large grid would each hold two. */
  private static final int MANY = 20;

  /** A job that has had less may be small, and starts soonest on its keeper. */
  private static final long BEGUN_MICROS = 2_000_000;

  /** Many jobs may begin at once, and each then calls its first hosts. */
  private static final int MOST_HELD = 2;

  private final PacedTicks<KeptRoot> rounds;
  private final Map<Hash, KeptRoot> roots = new LinkedHashMap<>();
  private final RootTurns turns;
  private final BiFunction<Job, JobGate, KeptRoot> newRoot;
  private final OutcomeGate gate;
  private final Runnable wake;

  /** Keepers call from inside their own events, so {@code wake} ends this one later. */
  KeptRoots(
      Monitor monitor,
      BiFunction<Job, JobGate, KeptRoot> newRoot,
      OutcomeGate gate,
      Runnable wake) {
    this.gate = gate;
    this.newRoot = newRoot;
    this.wake = wake;
    rounds = new PacedTicks<>(monitor);
    turns = new RootTurns();
  }

  Collection<KeptRoot> all() {
    return roots.values();
  }

  @Nullable KeptRoot of(Hash jobId) {
    return roots.get(jobId);
  }

  /** Those that may have something to lend. They are few, however many wait. */
  Collection<KeptRoot> offering() {
    return turns.offering();
  }

  /** Whether the job may begin only on a core that would otherwise be idle. */
  boolean isHeldBack(Job job) {
    KeptRoot root = roots.get(job.id());
    return root != null && turns.isHeldBack(root);
  }

  /**
   * Whether this keeper should not hold the job's root, if the grid has many others who could. A
   * holder answers all the job's keepers and its largest loans, which costs more than keeping it.
   */
  boolean leavesToThieves(Job job, Collection<Holding> holdings) {
    KeptRoot root = roots.get(job.id());
    return roots.size() >= MANY
        && root != null
        && !root.isPassedOver()
        && (root.jobQueue().attainedMicros() >= BEGUN_MICROS
            || holdings.stream().filter(Holding::isJobRoot).count() >= MOST_HELD);
  }

  void tick(int messages) {
    rounds.beat(turns.tick(), messages, this::tick);
  }

  private int tick(KeptRoot root) {
    changed(root);
    return turns.isTicking(root) ? root.tick() : 0;
  }

  private void changed(KeptRoot root) {
    if (root.equals(roots.get(root.job().id()))) {
      turns.changed(root);
    }
  }

  @Override
  public void keep(Job job, List<PeerId> committee, boolean resumed, Consumer<Fact> certified) {
    boolean isNew = !roots.containsKey(job.id());
    JobGate jobGate = gate.open(job, committee, resumed);
    KeptRoot root = roots.computeIfAbsent(job.id(), _ -> newRoot.apply(job, jobGate));
    root.setKeepers(committee, certified);
    changed(root);
    if (isNew) {
      root.start(resumed, () -> changed(root));
      wake.run();
    }
  }

  @Override
  public void drop(Hash jobId) {
    KeptRoot root = roots.remove(jobId);
    if (root != null) {
      turns.remove(root);
      root.close();
      wake.run();
    }
  }

  @Override
  public void bequeath(Hash jobId, List<PeerId> committee) {
    KeptRoot root = roots.get(jobId);
    if (root != null) {
      root.bequeath(committee);
    }
  }

  @Override
  public Progress progress(Hash jobId) {
    KeptRoot root = roots.get(jobId);
    return root == null ? Progress.getDefaultInstance() : root.progress();
  }
}
