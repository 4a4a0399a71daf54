package quarry.core.members;

import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.model.Hash;

/** Whom this peer can count on for a job's work today. */
public final class Eligibility {
  /** A job that has had a witness waits so long for the next. */
  private static final long WITNESS_WAIT_MS = 15 * 60_000;

  private final Env env;
  private final Members members;
  private final Lru<OwnerId, Long> distrustedUntilMs = new Lru<>(1024);
  private final Lru<Hash, Long> witnessDueMs = new Lru<>(1024);

  public Eligibility(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  public boolean reliesOn(Job job, Identity who) {
    return job.reliesOn(who, env.trust()) && !distrusts(who.owner());
  }

  public boolean distrusts(OwnerId owner) {
    return distrustedUntilMs.getOrDefault(owner, Long.MIN_VALUE) >= env.clock().nowMs();
  }

  /** A peer that gossip has not listed yet is given the benefit of the doubt. */
  public boolean isGone(Job job, PeerId peer) {
    Member member = members.find(peer);
    return member != null
        && !peer.equals(env.self().peer())
        && !(members.isAlive(peer)
            && members.sharesWork(member)
            && reliesOn(job, member.identity()));
  }

  /** For a lie that this peer is sure of, but cannot prove to others. */
  public void distrust(OwnerId owner) {
    distrustedUntilMs.put(owner, env.clock().nowMs() + Timings.DISTRUST_MS);
  }

  /** The first eight bytes of the key of the peer's owner, or of its own if it is not listed. */
  public long ownerOf(PeerId peer) {
    Member member = members.find(peer);
    return (member == null ? peer.key() : member.owner().key()).a();
  }

  /** Whether the grid seems to have no other person, who could be a witness. */
  public boolean isAlone() {
    return members.settled() && !members.hasOtherThan(env.self().person());
  }

  public void hadWitness(Job job) {
    if (job.collusion() == 0) {
      witnessDueMs.put(job.id(), env.clock().nowMs() + WITNESS_WAIT_MS);
    }
  }

  /**
   * All that is built on such a fact is void once another member is back, with its earlier parts.
   */
  public boolean mayDoWithoutWitness(Job job) {
    return witnessDueMs.getOrDefault(job.id(), Long.MIN_VALUE) < env.clock().nowMs() && isAlone();
  }

  public Members members() {
    return members;
  }
}
