package quarry.core.loans;

import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;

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
}
