package quarry.peer.workers;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Tenants;

/**
 * The researchers in all the pools and in the annex, which ends its idle worker by itself.
 *
 * @param stopBegun stops the task that a researcher's worker has begun unasked, if there is one
 */
record PooledTenants(List<WorkerPool> pools, Annex annex, Consumer<OwnerId> stopBegun)
    implements Tenants {
  /** See journal/few-starts.md. */
  private static final long START_MS = 600;

  @Override
  public long startMs() {
    return START_MS;
  }

  @Override
  public List<OwnerId> all() {
    Set<OwnerId> all = new LinkedHashSet<>();
    pools.forEach(pool -> all.addAll(pool.researchers()));
    annex.researcher().ifPresent(all::add);
    return List.copyOf(all);
  }

  @Override
  public boolean has(OwnerId researcher) {
    for (WorkerPool pool : pools) {
      if (pool.researchers().contains(researcher)) {
        return true;
      }
    }
    return annex.researcher().equals(Optional.of(researcher));
  }

  @Override
  public boolean isStarting(OwnerId researcher) {
    return pools.stream().anyMatch(pool -> pool.isStarting(researcher));
  }

  @Override
  public void dismiss(OwnerId researcher) {
    stopBegun.accept(researcher);
    pools.forEach(pool -> pool.dismiss(researcher));
  }

  @Override
  public void startSpare() {
    pools.forEach(WorkerPool::startSpare);
  }
}
