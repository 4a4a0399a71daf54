package quarry.core.checks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.wire.CheckMessage;

/**
 * Finds the checkers for one batch. It takes the next cards of the deck or, if something waits for
 * the check, asks a few more how soon they could start and takes the soonest.
 */
final class CheckerSearch {
  private static final int MAX_STILL_WELCOME = 128;

  /**
   * A checker, and how long it expects the check to wait there.
   *
   * @param isOffer whether it said so, or was only next in the deck
   */
  record Bid(CheckerDraw.Card card, long waitMs, boolean isOffer) {}

  private final Env env;
  private final VoterRounds voterRounds;

  private final Map<PeerId, CheckerDraw.Card> asked = new LinkedHashMap<>();

  /** Those who were asked widely and were late. One of them may be the only peer with cores. */
  private final Map<PeerId, CheckerDraw.Card> stillWelcome = new Lru<>(MAX_STILL_WELCOME);

  private final List<Bid> bids = new ArrayList<>();
  private CheckerDraw checkerDraw;
  private long dueMs;
  private boolean isWide;

  CheckerSearch(Env env, CheckerDraw checkerDraw, VoterRounds voterRounds) {
    this.voterRounds = voterRounds;
    this.env = env;
    this.checkerDraw = checkerDraw;
  }

  /** Gives back the cards in hand, if later ones are to come from another deck. */
  void drawFrom(CheckerDraw next) {
    if (next != checkerDraw) {
      end();
      isWide = false;
      stillWelcome.clear();
      checkerDraw = next;
    }
  }

  boolean isUnderWay() {
    return !asked.isEmpty() || !bids.isEmpty();
  }

  long dueMs() {
    return dueMs;
  }

  /**
   * Draws cards, and says whether there were any. With no {@code ask}, they are taken as they come.
   */
  boolean start(
      int needed, int spare, Predicate<Identity> wanted, CheckMessage.@Nullable Builder ask) {
    List<CheckerDraw.Card> cards = checkerDraw.draw(needed + (ask == null ? 0 : spare), wanted);
    return canvass(cards, needed, ask);
  }

  /** Asks so many more at once, where nearly all refuse. */
  boolean startWidely(int needed, int spare, Predicate<Identity> wanted, CheckMessage.Builder ask) {
    isWide = true;
    return canvass(checkerDraw.drawMany(needed + spare, wanted), needed, ask);
  }

  private boolean canvass(
      List<CheckerDraw.Card> cards, int needed, CheckMessage.@Nullable Builder ask) {
    for (CheckerDraw.Card card : cards) {
      stillWelcome.remove(card.member().peer());
      if (ask == null || card.isOverdue() || cards.size() <= needed) {
        bids.add(new Bid(card, 0, false));
      } else {
        asked.put(card.member().peer(), card);
      }
    }
    if (ask != null && bids.size() < needed) {
      asked.keySet().forEach(voterRounds::contacted);
      asked.keySet().forEach(peer -> WorkMessages.send(env, peer, ask));
    }
    dueMs = env.clock().nowMs() + Timings.BID_MS;
    return !cards.isEmpty();
  }

  /** A witness signs most batches at once, however busy it is. Says whether there was one. */
  boolean startWithWitness(Predicate<Identity> wanted) {
    checkerDraw.drawWitness(wanted).forEach(card -> bids.add(new Bid(card, 0, false)));
    return !bids.isEmpty();
  }

  /** Says whether the peer had been asked. */
  boolean bid(PeerId from, long waitMs) {
    CheckerDraw.Card late = stillWelcome.remove(from);
    CheckerDraw.Card card = asked.containsKey(from) ? asked.remove(from) : late;
    if (card != null) {
      bids.add(new Bid(card, waitMs, true));
    }
    return card != null;
  }

  /** The person of a peer that was asked and has refused, or null if it was not asked. */
  @Nullable Person drop(PeerId peer) {
    CheckerDraw.Card card = asked.remove(peer);
    return card == null ? null : card.member().person();
  }

  /** The soonest bid, if no better one can come. */
  @Nullable Bid take() {
    bids.sort(Comparator.comparingLong(Bid::waitMs));
    boolean closed = asked.isEmpty() || env.clock().nowMs() >= dueMs;
    return !bids.isEmpty() && (closed || bids.getFirst().waitMs() == 0) ? bids.removeFirst() : null;
  }

  /** Returns the unused cards, and names those who never answered in time. */
  List<Member> end() {
    boolean late = env.clock().nowMs() >= dueMs;
    List<Member> silent =
        late ? asked.values().stream().map(CheckerDraw.Card::member).toList() : List.of();
    if (!late && !isWide) {
      asked.values().forEach(checkerDraw::putBack);
    } else if (late && isWide) {
      stillWelcome.putAll(asked);
    }
    bids.forEach(bid -> checkerDraw.putBack(bid.card()));
    asked.clear();
    bids.clear();
    return silent;
  }
}
