package quarry.core.transport;

import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.wire.MembersMessage.Routing;

/**
 * A further relay, which a peer takes while those that pass it messages are loaded. Any peer with
 * an address may be one. It is not announced, only named to those who write much. Peers move one at
 * a time, each to a random peer with far less load, so no machine inherits another's burden.
 */
final class OverflowRelay {
  private static final int LOADED_PERCENT = 30;
  private static final double MOVES_BELOW = 0.6;
  private static final int MEAN_TICKS_TO_FIRST_TRY = 3;
  private static final int MEAN_TICKS_BETWEEN_TRIES = 20;
  private static final int NEWS_LASTS_TICKS = 15;

  /** A liar who claims to have no load would else keep all who ever try it. */
  private static final int MEAN_TERM_TICKS = 900;

  private final RouteTable<?, ?> routes;
  private final BiConsumer<PeerId, Routing.Builder> tell;
  private @Nullable Member relay;
  private @Nullable Member candidate;
  private int loadPercent;
  private int newsTicks;

  OverflowRelay(RouteTable<?, ?> routes, BiConsumer<PeerId, Routing.Builder> tell) {
    this.routes = routes;
    this.tell = tell;
  }

  static boolean isLoaded(int percent) {
    return percent > LOADED_PERCENT;
  }

  @Nullable Member current() {
    return relay;
  }

  void drop() {
    relay = null;
    newsTicks = 0;
  }

  void tick(Sampler anyone, RandomGenerator random) {
    if (relay != null
        && !(routes.isLinked(relay.peer())
            && routes.keepLinked(relay.peer())
            && random.nextInt(MEAN_TERM_TICKS) > 0)) {
      drop();
    }
    newsTicks = Math.max(0, newsTicks - 1);
    if (newsTicks > 0
        && isLoaded(loadPercent)
        && random.nextInt(relay == null ? MEAN_TICKS_TO_FIRST_TRY : MEAN_TICKS_BETWEEN_TRIES)
            == 0) {
      for (Member drawn :
          anyone.apply(1, it -> !it.presence().address().isEmpty() && !is(relay, it.peer()))) {
        candidate = drawn;
        tell.accept(drawn.peer(), Routing.newBuilder().setLoadQuery(true));
      }
    }
  }

  /** A peer that was asked, or that passes this one messages, has said what its load is. */
  void heard(PeerId from, int percent) {
    if (is(candidate, from)) {
      if (percent < MOVES_BELOW * loadPercent && routes.isLinked(from)) {
        routes.monitor.count("net_overflow_relays", 1);
        relay = candidate;
        loadPercent = percent;
      }
      candidate = null;
    } else if (relay == null || is(relay, from)) {
      loadPercent = percent;
      newsTicks = NEWS_LASTS_TICKS;
    }
  }

  private static boolean is(@Nullable Member member, PeerId peer) {
    return member != null && member.peer().equals(peer);
  }
}
