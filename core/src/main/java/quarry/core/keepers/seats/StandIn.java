package quarry.core.keepers.seats;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.core.blobs.Blobs;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.consensus.Motions;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.Undecided;
import quarry.core.keepers.storage.ValuePins;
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

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final Undecided undecided;
  private final RunningJobs runningJobs;
  private final Consumer<Job> releaseBlobs;

  /** Those that it runs, searches for, or has searched for lately. */
  private final Set<Hash> jobs = new HashSet<>();

  StandIn(
      KeeperContext keeperContext,
      RecordStore recordStore,
      ValuePins valuePins,
      Undecided undecided,
      RunningJobs runningJobs,
      Consumer<Job> releaseBlobs) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.valuePins = valuePins;
    this.undecided = undecided;
    this.runningJobs = runningJobs;
    this.releaseBlobs = releaseBlobs;
  }

  boolean has(Hash id) {
    return jobs.contains(id);
  }

  /** For a running job in which this peer has no seat. */
  void consider(Entry entry, Chain chain) {
    // Dropping a job ends its fetch without a callback.
    jobs.removeIf(id -> recordStore.find(id) == null);
    voidDiscredited(chain);
    if (isWanted(entry, chain)
        && undecided.outcome(entry.id) == null
        && jobs.size() < MAX_JOBS
        && jobs.add(entry.id)) {
      List<PeerId> near =
          KeeperContext.peers(keeperContext.closest(entry.id.a(), KeeperContext.REACH));
      keeperContext
          .blobs()
          .fetch(
              chain.job(),
              Blobs.Use.KEEPING,
              keeperContext.sources(keeperContext.self(), near),
              result -> fetched(entry, chain, result));
    }
  }

  /** For a job that it runs, the review does this, and also stops the root. */
  void voidDiscredited(Chain chain) {
    if (!has(chain.id())) {
      undecided.voidDiscredited(chain.job());
    }
  }

  /** With no committee's anteroom, it stores an outcome's value itself. */
  void receive(Chain chain, Motion ending, List<PeerId> sources) {
    Motions.requireEnding(chain, Proposal.newBuilder().setMotion(ending).build());
    undecided.note(chain.job(), ending);
    valuePins.put(
        chain.job(), Chain.payloadsOf(ending), ValuePins.Purpose.ENDING, sources, _ -> {});
  }

  private void fetched(Entry entry, Chain chain, Blobs.Result result) {
    if (result == Blobs.Result.STORED && isWanted(entry, chain)) {
      keeperContext.env().monitor().event("keepers_stand_ins", entry.id.toString());
      List<PeerId> near =
          KeeperContext.peers(keeperContext.closest(entry.id.a(), keeperContext.survivors()));
      runningJobs.start(
          chain,
          Stream.concat(near.stream(), Stream.of(keeperContext.self())).distinct().toList(),
          true);
      review(entry, chain);
    } else {
      keeperContext.env().clock().after(REST_MS, () -> resign(chain));
    }
  }

  private void review(Entry entry, Chain chain) {
    if (isWanted(entry, chain) && undecided.voidDiscredited(chain.job()) == null) {
      keeperContext.env().clock().after(REVIEW_MS, () -> review(entry, chain));
      return;
    }
    if (recordStore.isLatest(entry)) {
      runningJobs.stop(entry.id);
    }
    resign(chain);
  }

  private void resign(Chain chain) {
    jobs.remove(chain.id());
    releaseBlobs.accept(chain.job());
  }

  /** It goes by its own list of members, so no gateway can make it run a healthy job again. */
  private boolean isWanted(Entry entry, Chain chain) {
    return recordStore.isLatest(entry)
        && entry.durable
        && !undecided.isCancelling(entry.id)
        && chain.committee().seatedPeers().stream().noneMatch(keeperContext.members()::isAlive);
  }
}
