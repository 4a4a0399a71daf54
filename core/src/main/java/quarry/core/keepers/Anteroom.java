package quarry.core.keepers;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import quarry.core.identity.PeerId;
import quarry.wire.Payload;
import quarry.wire.Proposal;

/**
 * Holds an outcome back from the committee's business until its value is on this keeper's disk. So
 * every vote for it, and every lock, is by a keeper that can serve it.
 */
final class Anteroom {
  private static final long RETRY_MS = 2_000;

  private final Context context;
  private final Vault vault;
  private final Chain chain;
  private final BiConsumer<Integer, Proposal> admit;

  /** Each seat may keep one fetch going. */
  private final BitSet fetchingFor = new BitSet();

  private boolean closed;

  Anteroom(Context context, Vault vault, Chain chain, BiConsumer<Integer, Proposal> admit) {
    this.context = context;
    this.vault = vault;
    this.chain = chain;
    this.admit = admit;
  }

  void close() {
    closed = true;
  }

  /**
   * Admits it at once if it can. Throws {@link quarry.model.Malformed} if it is no valid motion.
   */
  void receive(int seat, Proposal proposal) {
    List<Payload> payloads = Vault.payloadsOf(proposal.getMotion());
    if (vault.has(chain.id(), payloads)) {
      admit.accept(seat, proposal);
    } else if (!fetchingFor.get(seat)) {
      Motions.requireEnding(chain, proposal);
      fetch(seat, proposal);
    }
  }

  private void fetch(int seat, Proposal proposal) {
    List<PeerId> keepers = chain.committee().peers();
    PeerId sender = keepers.get(seat);
    fetchingFor.set(seat);
    vault.put(
        chain.job(),
        Vault.payloadsOf(proposal.getMotion()),
        context.sources(sender, keepers),
        stored -> {
          fetchingFor.clear(seat);
          if (stored && !closed) {
            admit.accept(seat, proposal);
          } else if (!closed && sender.equals(context.self())) {
            // Another keeper's motion is asked for again, but this peer's own comes only once.
            context.env().clock().after(RETRY_MS, () -> retry(seat, proposal));
          }
        });
  }

  private void retry(int seat, Proposal proposal) {
    if (!closed) {
      receive(seat, proposal);
    }
  }
}
