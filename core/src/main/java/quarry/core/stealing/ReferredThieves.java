package quarry.core.stealing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Introduction;
import quarry.wire.StealingMessage.Offer;

/**
 * The idle peers that boards have named to a victim, and its offers to them.
 *
 * <p>Names may be stale or false. So each tree pays for the offers to its names, and earns by those
 * that bring a request. One that lies is soon heard last, and can waste few dials.
 */
final class ReferredThieves {
  static final long NAME_LIFE_MS = 600;

  private static final double MAX_CREDIT = 48;
  private static final double CREDIT_PER_S = 10;

  /** A tree keeps its credit if one name in so many is good. */
  private static final double REWARD = 4;

  /** The last second's requests, and the offers that may yet bring one, stay below this. */
  private static final int MAX_REQUESTS = 88;

  /** An answer may take this long, with the dial. No stranger gets two offers within it. */
  private static final long ANSWER_MS = 500;

  private record Named(Idle name, PeerId board, long expiresMs) {}

  private static final class Tree {
    /** The newest, and so the likeliest to be idle still, comes last. */
    final ArrayDeque<Named> names = new ArrayDeque<>(0);

    double credit = MAX_CREDIT;

    /** Its offers that are young and unanswered. */
    int open;
  }

  private static final class Invitation {
    final Tree tree;
    final long sentMs;
    boolean answered;
    boolean taken;

    Invitation(Tree tree, long sentMs) {
      this.tree = tree;
      this.sentMs = sentMs;
    }
  }

  private final Env env;
  private final List<Tree> trees = new ArrayList<>(BoardPosition.TREES);
  private final Map<PeerId, Invitation> invited = new LinkedHashMap<>(2);
  private final ArrayDeque<Long> requestsMs = new ArrayDeque<>(0);
  private long namedMs = Long.MIN_VALUE;
  private long creditedMs;
  private int unanswered;

  ReferredThieves(Env env) {
    this.env = env;
    creditedMs = env.clock().nowMs();
    for (int tree = 0; tree < BoardPosition.TREES; tree++) {
      trees.add(new Tree());
    }
  }

  /** When a board last named anyone. */
  long namedMs() {
    return namedMs;
  }

  boolean hasInvited(PeerId thief) {
    return invited.containsKey(thief);
  }

  boolean hasNames() {
    for (Tree tree : trees) {
      if (!tree.names.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  void named(int tree, PeerId board, List<Idle> thieves) {
    ArrayDeque<Named> names = trees.get(tree).names;
    for (Idle name : thieves.reversed()) {
      namedMs = env.clock().nowMs();
      names.addLast(new Named(name, board, namedMs + NAME_LIFE_MS));
      if (names.size() > Board.MAX_NAMES) {
        names.removeFirst();
      }
    }
  }

  /** A request has come, invited or not. */
  void requested(PeerId thief) {
    requestsMs.addLast(env.clock().nowMs());
    if (requestsMs.size() > MAX_REQUESTS) {
      requestsMs.removeFirst();
    }
    Invitation invitation = invited.get(thief);
    if (invitation != null && !invitation.taken) {
      invitation.answered = true;
      invitation.taken = true;
      invitation.tree.credit = Math.min(MAX_CREDIT, invitation.tree.credit + REWARD);
    }
  }

  void passed(PeerId thief) {
    Invitation invitation = invited.get(thief);
    if (invitation != null) {
      invitation.answered = true;
    }
  }

  /** Keeps so many offers open: in all, or for each tree, so that none holds another back. */
  void invite(Offer offer, int wanted, boolean inEachTree) {
    catchUp();
    while (requestsMs.size() + unanswered < MAX_REQUESTS) {
      Tree tree = best(wanted, inEachTree);
      if (tree == null) {
        return;
      }
      Named named = tree.names.removeLast();
      PeerId thief = PeerId.from(named.name().getPeer());
      if (!thief.equals(env.self().peer())
          && invited.putIfAbsent(thief, new Invitation(tree, env.clock().nowMs())) == null) {
        tree.credit--;
        tree.open++;
        unanswered++;
        send(named, offer);
      }
    }
  }

  /** Forgets what is old, adds the credit that is due, and counts the open offers. */
  private void catchUp() {
    long nowMs = env.clock().nowMs();
    while (!requestsMs.isEmpty() && requestsMs.getFirst() <= nowMs - 1000) {
      requestsMs.removeFirst();
    }
    for (Tree tree : trees) {
      tree.names.removeIf(name -> name.expiresMs() <= nowMs);
      tree.credit =
          Math.min(MAX_CREDIT, tree.credit + CREDIT_PER_S * (double) (nowMs - creditedMs) / 1000);
      tree.open = 0;
    }
    creditedMs = nowMs;
    invited.values().removeIf(invitation -> invitation.sentMs <= nowMs - ANSWER_MS);
    unanswered = 0;
    for (Invitation invitation : invited.values()) {
      if (!invitation.answered) {
        unanswered++;
        invitation.tree.open += invitation.sentMs > nowMs - Victim.OFFER_MS ? 1 : 0;
      }
    }
  }

  private @Nullable Tree best(int wanted, boolean inEachTree) {
    int open = trees.stream().mapToInt(tree -> tree.open).sum();
    Tree best = null;
    for (Tree tree : trees) {
      if (!tree.names.isEmpty()
          && (inEachTree ? tree.open : open) < wanted
          && tree.credit >= (best == null ? 1 : best.credit)) {
        best = tree;
      }
    }
    return best;
  }

  private void send(Named named, Offer offer) {
    Idle name = named.name();
    if (name.getVia().isEmpty()) {
      PeerId thief = PeerId.from(name.getPeer());
      if (name.getIsLinked()) {
        env.network().suggestRelay(thief, named.board());
      }
      StealingMessages.send(env, thief, StealingMessage.newBuilder().setOffer(offer));
    } else {
      Introduction.Builder via = Introduction.newBuilder().setThief(name.getPeer()).setOffer(offer);
      StealingMessages.send(
          env, PeerId.from(name.getVia()), StealingMessage.newBuilder().setIntroduction(via));
    }
  }
}
