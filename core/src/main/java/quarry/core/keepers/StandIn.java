package quarry.core.keepers;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.core.blobs.Blobs;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Motion;
import quarry.wire.Proposal;

/**
 * Runs a job that a client asks for when all of its keepers are gone. A peer that has only the
 * record may still find the code and inputs with an heir that was never seated, or in a cache.
 */
final class StandIn {
  private static final long REVIEW_MS = 2_000;

  /** Between two searches for one job's code and inputs. */
  private static final long REST_MS = 30_000;

  private static final int MAX_JOBS = 256;

  private final Context context;
  private final Store store;
  private final Vault vault;
  private final Undecided undecided;
  private final Runs runs;
  private final Consumer<Job> releaseBlobs;

  /** Those that it runs, searches for, or has searched for lately. */
  private final Set<Hash> jobs = new HashSet<>();

  StandIn(
      Context context,
      Store store,
      Vault vault,
      Undecided undecided,
      Runs runs,
      Consumer<Job> releaseBlobs) {
    this.context = context;
    this.store = store;
    this.vault = vault;
    this.undecided = undecided;
    this.runs = runs;
    this.releaseBlobs = releaseBlobs;
  }

  boolean has(Hash id) {
    return jobs.contains(id);
  }

  /** For a running job in which this peer has no seat. */
  void consider(Entry entry, Chain chain) {
    // Dropping a job ends its fetch without a callback.
    jobs.removeIf(id -> store.find(id) == null);
    if (!has(entry.id)) {
      undecided.dropDiscredited(chain.job());
    }
    if (isWanted(entry, chain)
        && undecided.outcome(entry.id) == null
        && jobs.size() < MAX_JOBS
        && jobs.add(entry.id)) {
      List<PeerId> near = Context.peers(context.closest(entry.id.a(), Context.REACH));
      context
          .blobs()
          .fetch(
              chain.job(),
              Blobs.Use.KEEPING,
              context.sources(context.self(), near),
              result -> fetched(entry, chain, result));
    }
  }

  /** With no committee's anteroom, it stores an outcome's value itself. */
  void receive(Chain chain, Motion ending) {
    Motions.requireEnding(chain, Proposal.newBuilder().setMotion(ending).build());
    undecided.note(chain.job(), ending);
    vault.put(chain.job(), Vault.payloadsOf(ending), Vault.Purpose.ENDING, List.of(), _ -> {});
  }

  private void fetched(Entry entry, Chain chain, Blobs.Result result) {
    if (result == Blobs.Result.STORED && isWanted(entry, chain)) {
      context.env().monitor().event("keepers_stand_ins", entry.id.toString());
      List<PeerId> near = Context.peers(context.closest(entry.id.a(), context.survivors()));
      runs.start(
          chain, Stream.concat(near.stream(), Stream.of(context.self())).distinct().toList(), true);
      review(entry, chain);
    } else {
      context.env().clock().after(REST_MS, () -> resign(chain));
    }
  }

  private void review(Entry entry, Chain chain) {
    if (isWanted(entry, chain) && undecided.dropDiscredited(chain.job()) == null) {
      context.env().clock().after(REVIEW_MS, () -> review(entry, chain));
      return;
    }
    if (store.isLatest(entry)) {
      runs.stop(entry.id);
    }
    resign(chain);
  }

  private void resign(Chain chain) {
    jobs.remove(chain.id());
    releaseBlobs.accept(chain.job());
  }

  /** It goes by its own list of members, so no gateway can make it run a healthy job again. */
  private boolean isWanted(Entry entry, Chain chain) {
    return store.isLatest(entry)
        && entry.durable
        && !undecided.isCancelling(entry.id)
        && chain.committee().seatedPeers().stream().noneMatch(context.members()::isAlive);
  }
}
