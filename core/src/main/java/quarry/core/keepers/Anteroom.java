package quarry.core.keepers;

import java.util.BitSet;
import java.util.List;
import quarry.core.identity.PeerId;
import quarry.wire.Payload;
import quarry.wire.Proposal;

/**
 * Holds an outcome back from the committee's business until its value is on this keeper's disk, so
 * that the first quorum to vote for it can serve it. A keeper that cannot get the value may still
 * follow such a quorum, or its lock would stop the committee for good.
 */
final class Anteroom {
  private static final long RETRY_MS = 2_000;

  /** Takes a valid motion, and whether all that it names is on this keeper's disk. */
  interface Admission {
    void admit(int seat, Proposal proposal, boolean stored);
  }

  private final Context context;
  private final Vault vault;
  private final Chain chain;
  private final Admission admission;

  /** Each seat may keep one fetch going. */
  private final BitSet fetchingFor = new BitSet();

  private long unstoredBytes;
  private boolean closed;

  Anteroom(Context context, Vault vault, Chain chain, Admission admission) {
    this.context = context;
    this.vault = vault;
    this.chain = chain;
    this.admission = admission;
  }

  void close() {
    closed = true;
  }

  /** The size of the job's value, if the last try found no room for it; else 0. */
  long unstoredBytes() {
    return unstoredBytes;
  }

  /**
   * Admits it at once if it can. Throws {@link quarry.model.Malformed} if it is no valid motion.
   */
  void receive(int seat, Proposal proposal) {
    List<Payload> payloads = Vault.payloadsOf(proposal.getMotion());
    if (vault.has(chain.id(), payloads)) {
      admission.admit(seat, proposal, true);
    } else if (!fetchingFor.get(seat)) {
      Motions.requireEnding(chain, proposal);
      fetchingFor.set(seat);
      fetch(seat, proposal);
    }
  }

  private void fetch(int seat, Proposal proposal) {
    if (closed) {
      return;
    }
    List<PeerId> keepers = chain.committee().peers();
    List<Payload> payloads = Vault.payloadsOf(proposal.getMotion()).stream().distinct().toList();
    vault.put(
        chain.job(),
        payloads,
        Vault.Purpose.ENDING,
        context.sources(keepers.get(seat), keepers),
        stored -> {
          long bytes = Vault.bytesOf(payloads);
          unstoredBytes = stored || vault.hasRoom(chain.job(), bytes) ? 0 : bytes;
          if (stored) {
            fetchingFor.clear(seat);
          } else {
            context.env().clock().after(RETRY_MS, () -> fetch(seat, proposal));
          }
          if (!closed) {
            admission.admit(seat, proposal, stored);
          }
        });
  }
}
