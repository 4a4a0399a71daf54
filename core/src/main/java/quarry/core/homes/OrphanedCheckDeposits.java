package quarry.core.homes;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import quarry.core.facts.Certified;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Ledger;

/**
 * A checker's deposits for a host that has gone while it was being checked. In a full grid a long
 * step waits longer for its check than it ran, so this is most of what a closed lid would lose.
 */
public final class OrphanedCheckDeposits {
  private final Env env;
  private final Members members;

  public OrphanedCheckDeposits(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  /** {@code fact} has the host's vote and this peer's. */
  public void offer(Job job, PeerId host, CheckItem item, Fact fact) {
    // The sources of an item's facts stay with its host, and a certificate must not lose them.
    if (item.getUnder().size() != Hash.BYTES || item.getFactsCount() > 0) {
      return;
    }
    ByteString under = item.getUnder();
    if (members.isAlive(host)) {
      env.clock().after(Timings.NOTICED_MS, () -> deposit(job, host, under, fact));
    } else {
      deposit(job, host, under, fact);
    }
  }

  private void deposit(Job job, PeerId host, ByteString under, Fact fact) {
    if (members.isAlive(host)) {
      return;
    }
    Hash taskId;
    try {
      taskId = Certified.verify(job, fact, env.trust().signatures()).taskId();
    } catch (Malformed e) {
      // The job needs more votes than these two.
      return;
    }
    env.monitor().count("homes_salvaged", 1);
    List<Ledger.Entry> entry =
        List.of(Ledger.Entry.newBuilder().setTask(taskId.a()).setFact(fact).build());
    // After a hand-over, the host held the task by itself.
    Stream.of(Hash.from(under), taskId)
        .distinct()
        .forEach(id -> new LedgerWriter(env, members, job, id).note(entry, List.of()));
  }
}
