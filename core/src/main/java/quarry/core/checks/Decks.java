package quarry.core.checks;

import quarry.core.cache.Lru;
import quarry.core.kernel.Env;
import quarry.core.members.Members;

/**
 * A deck for each runtime. In a shared one, the cards of members without the runtime in use would
 * pile up, and those put back for a rare runtime would be drawn first for all others.
 */
final class Decks {
  /** As many as a peer may announce. */
  private static final int MAX_RUNTIMES = 8;

  private final Env env;
  private final Members members;
  private final Lru<String, Deck> byRuntime = new Lru<>(MAX_RUNTIMES);

  Decks(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  Deck of(String runtime) {
    return byRuntime.computeIfAbsent(runtime, _ -> new Deck(env, members, runtime));
  }
}
