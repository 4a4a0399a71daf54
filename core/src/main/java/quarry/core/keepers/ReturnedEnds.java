package quarry.core.keepers;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.JobRecord;

/**
 * Takes ends back from clients that have seen them, after the keepers' disks went back in time.
 * Repair then passes each on to where it belongs, as it would any other record.
 */
final class ReturnedEnds {
  private static final int MAX_FETCHES = 64;

  private final Context context;
  private final Store store;
  private final Vault vault;
  private final Custody custody;
  private final Set<Hash> fetching = new HashSet<>();

  ReturnedEnds(Context context, Store store, Vault vault, Custody custody) {
    this.context = context;
    this.store = store;
    this.vault = vault;
    this.custody = custody;
  }

  /**
   * An end counts only with its value's bytes. Keepers that have lost those would stop the job for
   * nothing, when they can compute the same value again.
   */
  void take(JobRecord record) {
    Chain chain = Chain.verify(record, context.signatures());
    Malformed.unless(chain.hasEnded(), "the job has not ended");
    Hash id = chain.id();
    Entry entry = store.find(id);
    if (entry != null && entry.hasEnded()) {
      if (!Chain.verify(store.record(entry), context.signatures()).endsAs(chain)) {
        context.env().monitor().event("keepers_second_ends", id.toString());
      }
    } else if (chain.payloads().isEmpty()) {
      learn(chain);
    } else if (fetching.size() < MAX_FETCHES && fetching.add(id)) {
      List<PeerId> likely = new ArrayList<>(chain.committee().peers());
      likely.addAll(Context.peers(context.closest(id.a(), Context.REACH)));
      vault.put(
          chain.job(),
          chain.payloads(),
          Vault.Purpose.COPY,
          context.sources(context.self(), likely),
          stored -> {
            fetching.remove(id);
            if (stored) {
              learn(chain);
            }
            vault.tidy(id);
          });
    }
  }

  private void learn(Chain chain) {
    custody.learn(chain.record(), context.self(), chain.account().getEndedMs());
  }
}
