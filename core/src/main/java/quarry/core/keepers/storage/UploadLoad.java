package quarry.core.keepers.storage;

import java.util.HashMap;
import java.util.Map;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.model.Hash;

/**
 * The uploads that share this keeper's line. It offers seats to a few at a time, since more would
 * only make all of them late. Long uploads and short ones are counted apart, so that neither kind
 * keeps the other out. See journal/admitting-uploads.md.
 *
 * <p>Invariants: one member's word fills at most half of the limit for others. Probes alone make a
 * keeper busy for at most a quarter of the time. Beyond that, bytes must really arrive.
 */
public final class UploadLoad {
  /** A job up to this size is always admitted. */
  private static final long FREE_BYTES = 1 << 20;

  private static final long LONG_BYTES = 32 << 20;

  /** A larger upload takes longer, and no more of the line. It is also a researcher's most. */
  private static final long MAX_WEIGHT_BYTES = 16 << 20;

  /** For each kind. With four, a job too seldom found eight keepers free, and lines idled. */
  private static final long LIMIT_BYTES = 6 * MAX_WEIGHT_BYTES;

  /** An upload stops counting this long after its seat was offered, or it last had to queue. */
  private static final long LAPSE_MS = 15_000;

  private static final int MAX_UPLOADS = 1024;

  private final class Upload {
    final OwnerId researcher;

    /** On whose word it counts: a gateway's owner, until a signed job names the researcher. */
    final OwnerId sponsor;

    final long bytes;
    long untilMs = clock.nowMs() + LAPSE_MS;
    long missingCodeBytes;

    Upload(OwnerId researcher, OwnerId sponsor, long bytes) {
      this.researcher = researcher;
      this.sponsor = sponsor;
      this.bytes = bytes;
    }
  }

  private final Clock clock;

  /** By the job's place, which is known before its ID. */
  private final Lru<Long, Upload> uploads = new Lru<>(MAX_UPLOADS);

  private long arrivedBytes;
  private long believedUntilMs = Long.MIN_VALUE;
  private long nextTrustMs = Long.MIN_VALUE;

  UploadLoad(Clock clock) {
    this.clock = clock;
  }

  /** Counts an upload that would bring this keeper so many bytes, unless the line is full. */
  boolean admit(long place, OwnerId researcher, OwnerId sponsor, long bytes) {
    if (!counts(bytes)) {
      return true;
    }
    uploads.values().removeIf(upload -> upload.untilMs <= clock.nowMs());
    if (!uploads.containsKey(place)
        && weightOfOthers(researcher, sponsor, bytes > LONG_BYTES) >= LIMIT_BYTES
        && believesLoad()) {
      return false;
    }
    renew(place, researcher, sponsor, bytes);
    return true;
  }

  /** For an upload that is waiting for this line. One with a slow sender is left to lapse. */
  void renew(long place, OwnerId researcher, OwnerId sponsor, long bytes) {
    uploads.put(place, new Upload(researcher, sponsor, bytes));
  }

  /** The gateway has no use for the seat that it was offered. */
  void withdraw(long place, OwnerId sponsor) {
    uploads.computeIfPresent(place, (_, it) -> it.sponsor.equals(sponsor) ? null : it);
  }

  /** An upload goes on counting while its code arrives. */
  public void lacksCode(Hash job, long missingBytes) {
    // A fetch that was given up lacks nothing either.
    if (missingBytes > 0) {
      countCode(job, missingBytes);
    }
  }

  private void countCode(Hash job, long missingBytes) {
    Upload upload = uploads.get(job.a());
    if (upload != null) {
      if (missingBytes < upload.missingCodeBytes) {
        arrived(upload.missingCodeBytes - missingBytes);
        upload.untilMs = clock.nowMs() + LAPSE_MS;
      }
      upload.missingCodeBytes = missingBytes;
    }
  }

  /** A keeper gets the code last, so that ends the upload. */
  void codeArrived(Hash job) {
    countCode(job, 0);
    uploads.remove(job.a());
  }

  void arrived(long bytes) {
    arrivedBytes += bytes;
    if (arrivedBytes >= MAX_WEIGHT_BYTES) {
      arrivedBytes = 0;
      believedUntilMs = clock.nowMs() + LAPSE_MS;
    }
  }

  static boolean counts(long bytes) {
    return bytes > FREE_BYTES;
  }

  private boolean believesLoad() {
    if (clock.nowMs() >= Math.max(believedUntilMs, nextTrustMs)) {
      believedUntilMs = clock.nowMs() + LAPSE_MS;
      nextTrustMs = clock.nowMs() + 4 * LAPSE_MS;
    }
    return clock.nowMs() < believedUntilMs;
  }

  private long weightOfOthers(OwnerId researcher, OwnerId sponsor, boolean isLong) {
    Map<OwnerId, Long> byResearcher = new HashMap<>();
    Map<OwnerId, Long> bySponsor = new HashMap<>();
    for (Upload upload : uploads.values()) {
      if ((upload.bytes > LONG_BYTES) == isLong && !upload.researcher.equals(researcher)) {
        long leftBytes = MAX_WEIGHT_BYTES - byResearcher.getOrDefault(upload.researcher, 0L);
        long weightBytes = Math.min(upload.bytes, leftBytes);
        byResearcher.merge(upload.researcher, weightBytes, Long::sum);
        bySponsor.merge(upload.sponsor, weightBytes, Long::sum);
      }
    }
    long ownBytes = bySponsor.getOrDefault(sponsor, 0L);
    bySponsor.remove(sponsor);
    return ownBytes
        + bySponsor.values().stream().mapToLong(it -> Math.min(it, LIMIT_BYTES / 2)).sum();
  }
}
