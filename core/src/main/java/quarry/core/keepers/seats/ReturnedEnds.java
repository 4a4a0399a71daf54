package quarry.core.keepers.seats;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.ValuePins;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;

/**
 * Takes ends back from clients that have seen them, after the keepers' disks went back in time.
 * Repair then passes each on to where it belongs, as it would any other record.
 */
public final class ReturnedEnds {
  private static final int MAX_FETCHES = 64;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final SeatManager seatManager;
  private final Set<Hash> fetching = new HashSet<>();

  public ReturnedEnds(
      KeeperContext keeperContext,
      RecordStore recordStore,
      ValuePins valuePins,
      SeatManager seatManager) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.valuePins = valuePins;
    this.seatManager = seatManager;
  }

  /**
   * An end counts only with its value's bytes. Keepers that have lost those would stop the job for
   * nothing, when they can compute the same value again.
   */
  public void take(JobRecord record) {
    Chain chain = Chain.verify(record, keeperContext.signatures());
    Malformed.unless(chain.hasEnded(), "the job has not ended");
    Hash id = chain.id();
    if (record.hasFilesDropped()) {
      tellHolders(chain);
    }
    Entry entry = recordStore.find(id);
    if (entry != null && entry.hasEnded()) {
      if (!Chain.verify(recordStore.record(entry), keeperContext.signatures()).endsAs(chain)) {
        keeperContext.env().monitor().event("keepers_second_ends", id.toString());
      }
    } else if (chain.payloads().isEmpty()) {
      learn(chain);
    } else if (fetching.size() < MAX_FETCHES && fetching.add(id)) {
      List<PeerId> likely = new ArrayList<>(chain.committee().peers());
      likely.addAll(KeeperContext.peers(keeperContext.closest(id.a(), KeeperContext.REACH)));
      valuePins.put(
          chain.job(),
          chain.payloads(),
          ValuePins.Purpose.COPY,
          keeperContext.sources(keeperContext.self(), likely),
          stored -> {
            fetching.remove(id);
            if (stored) {
              learn(chain);
            }
            valuePins.tidy(id);
          });
    }
  }

  /** Repair would spread the owner's word only when the holders next compare their copies. */
  private void tellHolders(Chain chain) {
    Set<PeerId> holders = new LinkedHashSet<>(chain.committee().peers());
    holders.addAll(KeeperContext.peers(keeperContext.closest(chain.id().a(), KeeperContext.REACH)));
    holders.add(keeperContext.self());
    KeepersMessage.Builder message = KeepersMessage.newBuilder();
    message
        .getDropFilesBuilder()
        .setJobId(chain.id().bytes())
        .setWord(chain.record().getFilesDropped());
    holders.forEach(holder -> keeperContext.send(holder, message));
  }

  private void learn(Chain chain) {
    seatManager.learn(chain.record(), keeperContext.self(), chain.account().getEndedMs());
  }
}
