package quarry.core.client;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.storage.SeatTokens;
import quarry.core.kernel.Clock;
import quarry.wire.Charter;

/**
 * Dates new jobs. A name means the job with the latest date, so this machine's clock is overruled
 * if a job's first keepers outvote it: by saying that it is ahead, or that it is behind.
 */
final class Dates {
  /** More than it takes to find keepers. */
  static final long TOLERANCE_MS = 15_000;

  /** Past the tolerance, so many more seconds of error take one second off what is kept of it. */
  private static final long FADE = 3;

  private final Clock clock;

  /** The keepers' date less the steady clock's time, if they overruled the last job's date. */
  private @Nullable Long originMs;

  Dates(Clock clock) {
    this.clock = clock;
  }

  /** The date of a committee that has just been reserved, if it is not this machine's. */
  OptionalLong overruling(Committee committee, Charter.Body charter) {
    LongStream theirs =
        committee.peers().stream()
            .mapToInt(committee::seatOf)
            .filter(seat -> seat >= 0)
            .mapToLong(seat -> SeatTokens.issuedMs(committee.token(seat), charter));
    long ownMs = clock.wallMs();
    long[] all = LongStream.concat(theirs, LongStream.of(ownMs)).sorted().toArray();
    long agreedMs = Math.clamp(ownMs, all[(all.length - 1) / 2], all[all.length / 2]);
    long errorMs = Math.abs(ownMs - agreedMs);
    if (errorMs < TOLERANCE_MS) {
      originMs = null;
      return OptionalLong.empty();
    }
    // With a jump, a clock near the tolerance would put its own jobs out of order.
    long keptMs = Math.max(0, TOLERANCE_MS - (errorMs - TOLERANCE_MS) / FADE);
    originMs = agreedMs - clock.nowMs();
    return OptionalLong.of(agreedMs + Long.signum(ownMs - agreedMs) * keptMs);
  }

  long nowMs() {
    return originMs == null ? clock.wallMs() : originMs + clock.nowMs();
  }
}
