package quarry.core.members;

import quarry.core.identity.OwnerId;
import quarry.core.kernel.Env;

/**
 * Limits how often each owner may cause something, in fixed memory. Owners share 256 buckets by a
 * hash that differs from peer to peer, so a flooder crowds out different owners at each.
 */
final class MemberRateLimit {
  private static final int BUCKET_BITS = 8;

  private final Env env;
  private final int burst;
  private final long refillMs;
  private byte[] spent = new byte[0];
  private long salt;
  private long refilledMs;

  MemberRateLimit(Env env, byte burst, long refillMs) {
    this.env = env;
    this.burst = burst;
    this.refillMs = refillMs;
  }

  boolean take(OwnerId owner) {
    long nowMs = env.clock().nowMs();
    if (spent.length == 0) {
      spent = new byte[1 << BUCKET_BITS];
      salt = env.random().nextLong() | 1;
      refilledMs = nowMs;
    }
    int bucket = (int) ((owner.key().a() * salt) >>> (Long.SIZE - BUCKET_BITS));
    if (spent[bucket] == burst) {
      long refills = (nowMs - refilledMs) / refillMs;
      refilledMs += refills * refillMs;
      for (int i = 0; refills > 0 && i < spent.length; i++) {
        spent[i] = (byte) Math.max(0, spent[i] - refills);
      }
    }
    if (spent[bucket] == burst) {
      env.monitor().count("members_rationed", 1);
      return false;
    }
    spent[bucket]++;
    return true;
  }
}
