package quarry.core.work;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Progress;

/** The roots of the jobs of which this peer is a keeper. */
final class KeptRoots implements Roots {
  private final Map<Hash, KeptRoot> roots = new LinkedHashMap<>();
  private final Function<Job, KeptRoot> newRoot;
  private final BiPredicate<Job, Fact> believes;
  private final Runnable wake;

  /** Keepers call from inside their own events, so {@code wake} ends this one later. */
  KeptRoots(Function<Job, KeptRoot> newRoot, BiPredicate<Job, Fact> believes, Runnable wake) {
    this.believes = believes;
    this.newRoot = newRoot;
    this.wake = wake;
  }

  Collection<KeptRoot> all() {
    return roots.values();
  }

  @Nullable KeptRoot of(Hash jobId) {
    return roots.get(jobId);
  }

  @Override
  public void keep(Job job, List<PeerId> committee, boolean resumed, Consumer<Fact> certified) {
    boolean isNew = !roots.containsKey(job.id());
    KeptRoot root = roots.computeIfAbsent(job.id(), _ -> newRoot.apply(job));
    root.setKeepers(committee, certified);
    if (isNew) {
      root.start(resumed);
      wake.run();
    }
  }

  @Override
  public void drop(Hash jobId) {
    KeptRoot root = roots.remove(jobId);
    if (root != null) {
      root.close();
      wake.run();
    }
  }

  @Override
  public boolean believes(Job job, Fact outcome) {
    return believes.test(job, outcome);
  }

  @Override
  public Progress progress(Hash jobId) {
    KeptRoot root = roots.get(jobId);
    return root == null ? Progress.getDefaultInstance() : root.progress();
  }
}
