package quarry.core.loans;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Trust;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.LoanMessage;

/** What a sponsor signs. */
public final class Warrants {
  private Warrants() {}

  /** The sponsor has lent the top task, whose holder says that it has lent the other on. */
  public static Hash digest(Job job, Hash topId, Hash taskId, PeerId holder, long nonce) {
    return Hasher.of("warrant 1")
        .add(job.id())
        .add(topId)
        .add(taskId)
        .add(holder.key())
        .add(nonce)
        .hash();
  }

  /** Null unless a member in good standing has signed the digest. */
  public static @Nullable Identity signerOf(Hash digest, LoanMessage.Warrant warrant, Trust trust) {
    try {
      Identity signer = trust.signatures().signer(digest, warrant.getSignature());
      return trust.reliesOn(signer) ? signer : null;
    } catch (Malformed e) {
      return null;
    }
  }
}
