package quarry.core.keepers.depots;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import quarry.core.cores.InputFetcher;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.gateway.EndProbes;
import quarry.core.keepers.gateway.KeeperSearch;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.wire.DepotMessage;
import quarry.wire.InputRange;
import quarry.wire.Payload;

/**
 * Gets this peer's steps their inputs, and is a depot for others. A small grid asks the keepers.
 */
public final class Depots {
  /** The counter of the reads for which this peer went to the keepers, past a job's depots. */
  public static final String PASSED_BY = "depots_passed_by";

  /** The counter of the fetches that this peer's ration did not allow. */
  public static final String REFUSED = "depots_refused";

  private final Errands errands;
  private final RangeReads rangeReads;
  private final ChunkReads chunkReads;
  private final FillRation ration;
  private final Depot depot;
  private final Ends ends;
  private ToIntFunction<OwnerId> cores = _ -> 0;

  public Depots(KeeperContext context, KeeperSearch keepers, EndProbes probes) {
    errands = new Errands(context, keepers, new Rows(context));
    rangeReads = new RangeReads(errands);
    chunkReads = new ChunkReads(errands);
    ration = new FillRation(context::nowMs);
    depot = new Depot(errands, rangeReads, chunkReads, ration);
    ends = new Ends(errands, probes, ration);
  }

  public void readSpareTrafficFrom(LongSupplier bytes) {
    ration.readSpareTrafficFrom(bytes);
  }

  public void readCoresFrom(ToIntFunction<OwnerId> census) {
    cores = census;
  }

  public InputFetcher fetcherFor(Job job) {
    return new Fetcher(job.owner());
  }

  /** Asks one peer. The action runs later, if the job has ended and that peer says so. */
  public void ifEnded(Job job, Consumer<Chain> action) {
    ends.ifEnded(route(job.id(), job.owner()), action);
  }

  public void receive(Identity from, DepotMessage message) {
    if (message.getAsk().hasEnd()) {
      ends.serve(from, message.getCall(), message.getAsk());
    } else if (message.hasAsk()) {
      depot.serve(from, message.getCall(), message.getAsk());
    } else {
      errands.receive(from.peer(), message);
      if (message.hasEnd()) {
        ends.receive(from.peer(), message.getCall(), message.getEnd());
      }
    }
  }

  private Route route(Hash job, OwnerId reader) {
    return errands.rows.routeFor(job, cores.applyAsInt(reader));
  }

  /** For one researcher's steps, which may also read the results of others' jobs. */
  private final class Fetcher implements InputFetcher {
    private final OwnerId researcher;

    Fetcher(OwnerId researcher) {
      this.researcher = researcher;
    }

    @Override
    public Payloads.Hold fetch(
        Hash job, List<Payload> chunks, List<PeerId> readers, Consumer<Payloads.Fetched> done) {
      return chunkReads.fetch(route(job, researcher), chunks, readers, done);
    }

    @Override
    public Payloads.Hold fetchRange(
        Hash job, InputRange range, List<PeerId> readers, Consumer<ByteString> done) {
      return rangeReads.fetch(route(job, researcher), range, readers, done);
    }

    @Override
    public Payloads.Hold fetchResult(Hash job, Consumer<ByteString> done) {
      ResultFetch fetch = new ResultFetch(this, done);
      ends.find(route(job, researcher), fetch::found);
      return fetch;
    }
  }
}
