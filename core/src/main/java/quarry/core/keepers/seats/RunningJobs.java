package quarry.core.keepers.seats;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Retirement;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.Undecided;
import quarry.model.Hash;
import quarry.wire.Fact;

/**
 * Which jobs this peer has run. Work needs no quorum, since a certified fact is true whoever lent
 * its task. So a keeper that finds none runs a saved job all the same.
 */
final class RunningJobs {
  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final Undecided undecided;
  private final AwaitedEnds awaitedEnds;
  private final BiConsumer<Hash, Fact> certified;
  private final Consumer<Hash> changed;
  private final Set<Hash> running = new HashSet<>();

  /** What the roots that have finished came to. */
  private final Map<Hash, Fact> outcomes = new HashMap<>();

  RunningJobs(
      KeeperContext keeperContext,
      RecordStore recordStore,
      Undecided undecided,
      AwaitedEnds awaitedEnds,
      BiConsumer<Hash, Fact> certified,
      Consumer<Hash> changed) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.undecided = undecided;
    this.awaitedEnds = awaitedEnds;
    this.certified = certified;
    this.changed = changed;
  }

  boolean has(Hash id) {
    return running.contains(id);
  }

  /** The lenders share one loan of the root. */
  void start(Chain chain, List<PeerId> lenders, boolean resumed) {
    Hash id = chain.id();
    if (!Retirement.appliesTo(chain.job()) && !undecided.isCancelling(id)) {
      running.add(id);
      awaitedEnds.whenEnded(
          chain.job(),
          () ->
              keeperContext
                  .roots()
                  .keep(chain.job(), lenders, resumed, fact -> finished(id, fact)));
      changed.accept(id);
    }
  }

  private void finished(Hash id, Fact outcome) {
    outcomes.put(id, outcome);
    certified.accept(id, outcome);
  }

  void stop(Hash id) {
    outcomes.remove(id);
    if (running.remove(id)) {
      awaitedEnds.cancel(id);
      keeperContext.roots().drop(id);
    }
  }

  /** Starts or stops the root of a job whose committee is slow to meet or to decide. */
  void review(Entry entry, CommitteeSeat committeeSeat) {
    Chain chain = committeeSeat.chain();
    Undecided.Waiting discredited = undecided.voidDiscredited(chain.job());
    if (discredited != null) {
      committeeSeat.withdraw(discredited.hash());
      stop(entry.id);
    }
    Fact own = outcomes.get(entry.id);
    if (own != null && keeperContext.gate().isVoid(chain.job(), own)) {
      stop(entry.id);
    }
    if (!entry.goesOnAlone && committeeSeat.findsNoQuorum() && mayGoOnAlone(entry, committeeSeat)) {
      entry.goesOnAlone = true;
      keeperContext.env().monitor().event("keepers_without_quorum", entry.id.toString());
      changed.accept(entry.id);
    }
    if (undecided.isCancelling(entry.id)
        || (committeeSeat.findsNoQuorum() && committeeSeat.isSaidToBeOver())) {
      stop(entry.id);
    } else if (!has(entry.id)
        && committeeSeat.unstoredBytes() == 0
        && (committeeSeat.hasStarted()
            || (entry.goesOnAlone && undecided.outcome(entry.id) == null))) {
      start(chain, chain.committee().seatedPeers(), true);
    }
  }

  /**
   * A copy that has never seen a quorum may be of a half-saved job, and one that is older than the
   * retention may be of a job whose end is forgotten. Those run only for a client that asks.
   */
  private boolean mayGoOnAlone(Entry entry, CommitteeSeat committeeSeat) {
    return !entry.onTrial
        && !committeeSeat.isSaidToBeOver()
        && (entry.isAskedFor || (committeeSeat.hasSeenQuorum() && recordStore.leftMs(entry) >= 0));
  }
}
