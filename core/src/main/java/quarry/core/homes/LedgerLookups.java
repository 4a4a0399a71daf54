package quarry.core.homes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.facts.FactStore;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Weight;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.LoanMessage;

/** The looks that this peer has under way, or that may still get late news. */
public final class LedgerLookups {
  /** What is read goes into the stores of jobs. */
  private static final long MAX_BYTES_PER_OWNER = 48 << 20;

  private final Env env;
  private final ByteQuota byteQuota;
  private final Members members;
  private final Map<Hash, LedgerLookup> readings = new LinkedHashMap<>();

  /**
   * A reading keeps its job's whole graph and store alive, and a liar can start one each second.
   */
  private final Repeater sweeps;

  public LedgerLookups(Env env, Members members) {
    this.env = env;
    byteQuota = new ByteQuota(env.clock(), MAX_BYTES_PER_OWNER, Timings.LATE_FACTS_MS);
    this.members = members;
    sweeps =
        new Repeater(
            env.clock(),
            () -> Timings.LATE_NEWS_MS,
            () -> !readings.isEmpty(),
            () -> readings.values().removeIf(LedgerLookup::isSpent));
  }

  /** Asks the homes, and shows each earlier holder its ticket, which makes it hand over. */
  public void start(LedgerLookup ledgerLookup, List<LoanMessage.Ticket> earlier) {
    readings.put(ledgerLookup.taskId, ledgerLookup);
    sweeps.keepGoing();
    ledgerLookup.start(members, earlier);
  }

  /** Shows more tickets as a part of a look that is still open, and says whether there was one. */
  public boolean extend(Hash taskId, FactStore store, List<LoanMessage.Ticket> earlier) {
    LedgerLookup ledgerLookup = readings.get(taskId);
    if (ledgerLookup == null || !ledgerLookup.isOpenFor(store)) {
      return false;
    }
    ledgerLookup.takeOver(earlier);
    return true;
  }

  /** Whether this peer's look at the task has named that peer as an earlier holder. */
  public boolean hasAsked(Hash taskId, PeerId holder) {
    LedgerLookup ledgerLookup = readings.get(taskId);
    return ledgerLookup != null && ledgerLookup.hasAsked(holder);
  }

  /**
   * Whether this peer has lately read the entry's fact from a ledger that this home should have.
   */
  public boolean expectsAt(Hash taskId, PeerId home, Ledger.Entry entry) {
    LedgerLookup ledgerLookup = readings.get(taskId);
    return ledgerLookup != null && ledgerLookup.expectsAt(home, entry);
  }

  public void found(Identity from, HomeMessage.Found found) {
    LedgerLookup ledgerLookup = readings.get(Hash.from(found.getTaskId()));
    if (ledgerLookup != null && byteQuota.isSpent(from.owner())) {
      env.monitor().count("homes_answers_dropped", 1);
      ledgerLookup.found(from.peer(), found.toBuilder().clearLedgers().build());
    } else if (ledgerLookup != null) {
      byteQuota.charge(from.owner(), Weight.of(found));
      ledgerLookup.found(from.peer(), found);
    }
  }

  public void unreachable(PeerId peer) {
    List.copyOf(readings.values()).forEach(ledgerLookup -> ledgerLookup.unreachable(peer));
  }
}
