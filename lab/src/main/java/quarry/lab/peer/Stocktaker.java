package quarry.lab.peer;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.core.blobs.BlobStore;
import quarry.core.job.Job;
import quarry.core.kernel.Disk;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.lab.records.Stock;
import quarry.model.Hash;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Finds which jobs a peer holds, from its disk's tables and its calls to its workers. A peer has
 * them forget a job once it holds no loan or check of it.
 */
final class Stocktaker extends ForwardingWorkers {
  private final Workers workers;
  private final Disk disk;
  private final Set<Hash> loaded = new HashSet<>();

  Stocktaker(Workers workers, Disk disk) {
    super(workers);
    this.workers = workers;
    this.disk = disk;
  }

  Stock take() {
    return new Stock(
        jobsIn("keeper_records_1"),
        jobsIn("keeper_votes_1", BlobStore.TABLE),
        loaded.stream().map(Hash::hex).collect(Collectors.toSet()));
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    loaded.add(job.id());
    return workers.run(job, order, done);
  }

  @Override
  public void prepare(Job job) {
    loaded.add(job.id());
    workers.prepare(job);
  }

  @Override
  public void forget(Job job) {
    loaded.remove(job.id());
    workers.forget(job);
  }

  private Set<String> jobsIn(String... tables) {
    return Stream.of(tables)
        .flatMap(table -> disk.keys(table).stream())
        .map(key -> Hash.from(key.substring(0, Hash.BYTES)).hex())
        .collect(Collectors.toSet());
  }
}
