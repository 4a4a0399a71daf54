package quarry.core.homes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.facts.FactStore;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;

/** The looks that this peer has under way, or that may still get late news. */
public final class Readings {
  private final Env env;
  private final Members members;
  private final Map<Hash, Reading> readings = new LinkedHashMap<>();

  public Readings(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  /** Asks the homes, and shows each earlier holder its ticket, which makes it hand over. */
  public void start(Reading reading, List<LoanMessage.Ticket> earlier) {
    readings.put(reading.taskId, reading);
    reading.start(members, earlier);
    env.clock().after(Timings.LATE_FACTS_MS, () -> readings.remove(reading.taskId, reading));
  }

  /** Shows more tickets as a part of a look that is still open, and says whether there was one. */
  public boolean extend(Hash taskId, FactStore store, List<LoanMessage.Ticket> earlier) {
    Reading reading = readings.get(taskId);
    if (reading == null || !reading.isOpenFor(store)) {
      return false;
    }
    reading.takeOver(earlier);
    return true;
  }

  public void found(Identity from, HomeMessage.Found found) {
    Reading reading = readings.get(Hash.from(found.getTaskId()));
    if (reading != null) {
      reading.found(from.peer(), found);
    }
  }

  public void unreachable(PeerId peer) {
    List.copyOf(readings.values()).forEach(reading -> reading.unreachable(peer));
  }
}
