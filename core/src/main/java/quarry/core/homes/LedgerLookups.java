package quarry.core.homes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.facts.FactStore;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Weight;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;

/** The looks that this peer has under way, or that may still get late news. */
public final class LedgerLookups {
  /** A reading keeps all that it is told while it is open. */
  private static final long MAX_BYTES_PER_OWNER = 48 << 20;

  private final Env env;
  private final ByteQuota byteQuota;
  private final Members members;
  private final Map<Hash, LedgerLookup> readings = new LinkedHashMap<>();

  public LedgerLookups(Env env, Members members) {
    this.env = env;
    byteQuota = new ByteQuota(env.clock(), MAX_BYTES_PER_OWNER, Timings.LATE_FACTS_MS);
    this.members = members;
  }

  /** Asks the homes, and shows each earlier holder its ticket, which makes it hand over. */
  public void start(LedgerLookup ledgerLookup, List<LoanMessage.Ticket> earlier) {
    readings.put(ledgerLookup.taskId, ledgerLookup);
    ledgerLookup.start(members, earlier);
    env.clock()
        .after(Timings.LATE_FACTS_MS, () -> readings.remove(ledgerLookup.taskId, ledgerLookup));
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
