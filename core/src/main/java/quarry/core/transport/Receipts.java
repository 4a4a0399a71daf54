package quarry.core.transport;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Monitor;

/**
 * Finds out that a relay drops envelopes though it answers pings. A sender that goes on writing
 * through one asks the addressee now and then how many have come. A relay that drops under a
 * quarter amid large messages, or repeats old envelopes to make up the count, is not found.
 */
final class Receipts {
  private static final int PAIRS_REMEMBERED = 4096;

  /** It asks after so many envelopes, over so long, with none coming back the same way. */
  private static final int UNANSWERED = 3;

  private static final long UNANSWERED_MS = 1500;

  /** A relay may pass some and drop others, so after so many it asks in any case. */
  private static final int MANY = 32;

  private static final long QUERY_GAP_MS = 60_000;
  private static final long ANSWER_MS = 3000;
  private static final long DOUBT_MS = 300_000;

  private static final class Pair {
    /** Since the last query, as is {@link #received} since the other's. */
    int sent;

    int received;
    long queryFromMs = Long.MIN_VALUE;
    @Nullable PeerId relay;
    int unanswered;
    long unansweredSinceMs;

    /** How many a receipt has yet to confirm. */
    int unconfirmed;

    int queriesSinceLarge = 1;

    /** Whether the last receipt lacked some that nothing could have overtaken. */
    boolean fellShort;

    @Nullable PeerId doubted;
    long doubtedUntilMs;
  }

  private final Clock clock;
  private final Monitor monitor;
  private final BiConsumer<PeerId, PeerId> queryThrough;
  private final Lru<PeerId, Pair> pairs = new Lru<>(PAIRS_REMEMBERED);

  /** {@code queryThrough} is given the relay, and then the addressee. */
  Receipts(Clock clock, Monitor monitor, BiConsumer<PeerId, PeerId> queryThrough) {
    this.clock = clock;
    this.monitor = monitor;
    this.queryThrough = queryThrough;
  }

  /** At most one relay is doubted for each addressee, since the addressee may be the silent one. */
  boolean doubts(PeerId relay, PeerId to) {
    Pair pair = pairs.get(to);
    return pair != null && relay.equals(pair.doubted) && clock.nowMs() < pair.doubtedUntilMs;
  }

  void sent(PeerId relay, PeerId to, boolean isLarge) {
    long nowMs = clock.nowMs();
    Pair pair = pairs.computeIfAbsent(to, _ -> new Pair());
    pair.relay = relay;
    pair.sent++;
    pair.queriesSinceLarge = isLarge ? 0 : pair.queriesSinceLarge;
    if (pair.unanswered++ == 0) {
      pair.unansweredSinceMs = nowMs;
    }
    boolean isSilent =
        pair.unanswered >= UNANSWERED && nowMs - pair.unansweredSinceMs >= UNANSWERED_MS;
    if ((isSilent || pair.sent >= MANY) && nowMs >= pair.queryFromMs) {
      pair.queryFromMs = nowMs + QUERY_GAP_MS;
      pair.unconfirmed = pair.sent + 1;
      pair.queriesSinceLarge++;
      pair.sent = 0;
      queryThrough.accept(relay, to);
      clock.after(ANSWER_MS, () -> judge(pair, relay));
    }
  }

  void received(PeerId from, PeerId relay) {
    Pair pair = pairs.computeIfAbsent(from, _ -> new Pair());
    pair.received++;
    pair.unanswered = relay.equals(pair.relay) ? 0 : pair.unanswered;
  }

  /** How many have come from the peer since it last asked, its question included. */
  int answer(PeerId from) {
    Pair pair = pairs.computeIfAbsent(from, _ -> new Pair());
    int received = pair.received;
    pair.received = 0;
    return received;
  }

  /** The question overtakes bulk, so some may be missing. A link that breaks loses some once. */
  void confirmed(PeerId by, int received) {
    Pair pair = pairs.get(by);
    if (pair == null) {
      return;
    }
    boolean fallsShort = received < pair.unconfirmed && pair.queriesSinceLarge > 1;
    if (received >= pair.unconfirmed * 3 / 4 && !(fallsShort && pair.fellShort)) {
      pair.unconfirmed = 0;
    }
    pair.fellShort = fallsShort && !pair.fellShort;
  }

  private void judge(Pair pair, PeerId relay) {
    if (pair.unconfirmed > 0) {
      monitor.count("net_relays_doubted", 1);
      pair.doubted = relay;
      pair.doubtedUntilMs = clock.nowMs() + DOUBT_MS;
      pair.queryFromMs = clock.nowMs();
      pair.unanswered = 0;
      pair.sent = 0;
    }
  }
}
