package quarry.core.keepers;

import java.util.HashMap;
import java.util.Map;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.model.Hash;

/**
 * The uploads that share this keeper's line. It offers seats to a few at a time, since more would
 * only make all of them late. Long uploads and short ones are counted apart, so that neither kind
 * keeps the other out. See journal/admitting-uploads.md.
 *
 * <p>Invariant: probes alone, which anyone can send, make a keeper busy for at most a quarter of
 * the time. Beyond that, bytes must really arrive.
 */
final class UploadLoad {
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
    final PeerId gateway;
    final long bytes;
    long untilMs = clock.nowMs() + LAPSE_MS;
    long missingCodeBytes;

    Upload(OwnerId researcher, PeerId gateway, long bytes) {
      this.researcher = researcher;
      this.gateway = gateway;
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
  boolean admit(long place, OwnerId researcher, PeerId gateway, long bytes) {
    if (!counts(bytes)) {
      return true;
    }
    uploads.values().removeIf(upload -> upload.untilMs <= clock.nowMs());
    if (!uploads.containsKey(place)
        && weightOfOthers(researcher, bytes > LONG_BYTES) >= LIMIT_BYTES
        && believesLoad()) {
      return false;
    }
    renew(place, researcher, gateway, bytes);
    return true;
  }

  /** For an upload that is waiting for this line. One with a slow sender is left to lapse. */
  void renew(long place, OwnerId researcher, PeerId gateway, long bytes) {
    uploads.put(place, new Upload(researcher, gateway, bytes));
  }

  /** The gateway has no use for the seat that it was offered. */
  void withdraw(long place, PeerId gateway) {
    uploads.computeIfPresent(place, (_, it) -> it.gateway.equals(gateway) ? null : it);
  }

  /** An upload goes on counting while its code arrives. */
  void lacksCode(Hash job, long missingBytes) {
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
    lacksCode(job, 0);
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

  private long weightOfOthers(OwnerId researcher, boolean isLong) {
    Map<OwnerId, Long> weights = new HashMap<>();
    for (Upload upload : uploads.values()) {
      if ((upload.bytes > LONG_BYTES) == isLong && !upload.researcher.equals(researcher)) {
        weights.merge(upload.researcher, Math.min(upload.bytes, MAX_WEIGHT_BYTES), Long::sum);
      }
    }
    return weights.values().stream().mapToLong(it -> Math.min(it, MAX_WEIGHT_BYTES)).sum();
  }
}
