package quarry.core.keepers.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.inputs.InputPacker;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Payload;

/** Finds a job's keepers for a peer that knows only its ID and wants its inputs. */
public final class KeeperSearch {
  private static final int MAX_JOBS = 256;

  private final KeeperContext keeperContext;
  private final Gateway gateway;
  public final InputRanges ranges;
  private final Lru<Hash, List<PeerId>> found = new Lru<>(MAX_JOBS);
  private final Lru<Hash, Chain> ended = new Lru<>(InputPacker.MAX_SOURCE_JOBS);
  private final Map<Hash, List<Consumer<List<PeerId>>>> searches = new HashMap<>();

  KeeperSearch(KeeperContext keeperContext, Gateway gateway) {
    this.keeperContext = keeperContext;
    this.gateway = gateway;
    ranges = new InputRanges(keeperContext);
  }

  /** As {@link Payloads#fetchFiles}, from the readers and the keepers. */
  public Payloads.Hold fetch(
      Hash job, List<Payload> chunks, List<PeerId> readers, Consumer<Payloads.Fetched> done) {
    return fetch(job, job, chunks, readers, done);
  }

  /** The same, in a crowd of another name than the job's. */
  public Payloads.Hold fetch(
      Hash job,
      Hash crowd,
      List<Payload> chunks,
      List<PeerId> readers,
      Consumer<Payloads.Fetched> done) {
    return new InputFetch(keeperContext.payloads(), this, job, crowd, chunks, readers, done);
  }

  /** Gives the job's record later, or null unless it is found to have ended. */
  public void findEnd(Hash job, Consumer<@Nullable Chain> done) {
    Runnable found = () -> keeperContext.env().clock().after(0, () -> done.accept(ended.get(job)));
    if (ended.get(job) == null) {
      search(job, _ -> found.run());
    } else {
      found.run();
    }
  }

  /** From the member list alone. */
  public List<PeerId> likely(Hash job) {
    int seats = FaultTolerance.of(keeperContext.charter(), 0).fullSize();
    return inOrder(job, seats, seats + FirstCommitteeSearch.SPARES);
  }

  /** Asks the grid, as a client would. The callback runs once. */
  void search(Hash job, Consumer<List<PeerId>> done) {
    List<Consumer<List<PeerId>>> waiting = searches.computeIfAbsent(job, _ -> new ArrayList<>());
    waiting.add(done);
    if (waiting.size() == 1) {
      var find = ClientRequest.Find.newBuilder().setJobId(job.bytes());
      gateway.serve(
          keeperContext.env().self(),
          ClientRequest.newBuilder().setFind(find).build(),
          reply -> searched(job, reply));
    }
  }

  private void searched(Hash job, ClientReply reply) {
    if (reply.hasFound()) {
      Chain chain = Chain.verify(reply.getFound().getRecord(), keeperContext.signatures());
      found.put(job, chain.committee().seatedPeers());
      if (chain.hasEnded()) {
        ended.put(job, chain);
      }
    }
    List<PeerId> sources = inOrder(job, 0, KeeperContext.REACH);
    requireNonNull(searches.remove(job)).forEach(waiter -> waiter.accept(sources));
  }

  /** Each peer prefers the same few keepers in every job, so it needs few links, and all differ. */
  static Comparator<PeerId> likingOf(PeerId self) {
    return Comparator.comparingInt(peer -> (peer.hashCode() ^ self.hashCode()) * 0x9E3779B1);
  }

  private List<PeerId> inOrder(Hash job, int seats, int reach) {
    List<PeerId> near = KeeperContext.peers(keeperContext.closest(job.a(), reach));
    List<PeerId> keepers = found.getOrDefault(job, near.subList(0, Math.min(seats, near.size())));
    Comparator<PeerId> liking = likingOf(keeperContext.self());
    return Stream.concat(keepers.stream().sorted(liking), near.stream()).distinct().toList();
  }
}
