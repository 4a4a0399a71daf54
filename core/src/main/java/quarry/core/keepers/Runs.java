package quarry.core.keepers;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.wire.Fact;

/**
 * Which jobs this peer has run. Work needs no quorum, since a certified fact is true whoever lent
 * its task. So a keeper that finds none runs a saved job all the same.
 */
final class Runs {
  private final Context context;
  private final Store store;
  private final Undecided undecided;
  private final BiConsumer<Hash, Fact> certified;
  private final Consumer<Hash> changed;
  private final Set<Hash> running = new HashSet<>();

  /** What the roots that have finished came to. */
  private final Map<Hash, Fact> outcomes = new HashMap<>();

  Runs(
      Context context,
      Store store,
      Undecided undecided,
      BiConsumer<Hash, Fact> certified,
      Consumer<Hash> changed) {
    this.context = context;
    this.store = store;
    this.undecided = undecided;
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
      context.roots().keep(chain.job(), lenders, resumed, fact -> finished(id, fact));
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
      context.roots().drop(id);
    }
  }

  /** Starts or stops the root of a job whose committee is slow to meet or to decide. */
  void review(Entry entry, Tenure tenure) {
    Chain chain = tenure.chain();
    Undecided.Waiting discredited = undecided.dropDiscredited(chain.job());
    if (discredited != null) {
      tenure.withdraw(discredited.hash());
      stop(entry.id);
    }
    Fact own = outcomes.get(entry.id);
    if (own != null && context.roots().isDiscredited(chain.job(), own)) {
      stop(entry.id);
    }
    if (!entry.goesOnAlone && tenure.findsNoQuorum() && mayGoOnAlone(entry, tenure)) {
      entry.goesOnAlone = true;
      context.env().monitor().event("keepers_without_quorum", entry.id.toString());
      changed.accept(entry.id);
    }
    if (undecided.isCancelling(entry.id) || (tenure.findsNoQuorum() && tenure.isSaidToBeOver())) {
      stop(entry.id);
    } else if (!has(entry.id)
        && tenure.unstoredBytes() == 0
        && (tenure.hasStarted() || (entry.goesOnAlone && undecided.outcome(entry.id) == null))) {
      start(chain, chain.committee().seatedPeers(), true);
    }
  }

  /**
   * A copy that has never seen a quorum may be of a half-saved job, and one that is older than the
   * retention may be of a job whose end is forgotten. Those run only for a client that asks.
   */
  private boolean mayGoOnAlone(Entry entry, Tenure tenure) {
    return !entry.onTrial
        && !tenure.isSaidToBeOver()
        && (entry.isAskedFor || (tenure.hasSeenQuorum() && !store.hasOutlivedRetention(entry)));
  }
}
