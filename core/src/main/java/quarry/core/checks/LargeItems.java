package quarry.core.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.Specimen;
import quarry.wire.SpecimenMessage;

/**
 * Passes the items that are too large for a bulletin from peer to peer. A holder serves a few at a
 * time, and sends the rest to those whom it has served, so its load does not grow with the crowd.
 */
final class LargeItems {

  private static final int MAX_HELD = 4;
  private static final int SERVED_PER_ROUND = 3;
  private static final long ROUND_MS = 2 * Timings.TICK_MS;
  private static final int MAX_SERVED = 64;
  private static final int MAX_ROUNDS = 60;

  /** In one round, which is more than the depth of any tree of honest holders. */
  private static final int MAX_REFERRALS = 16;

  private static final class Held {
    final CheckItem item;
    final List<PeerId> served = new ArrayList<>();
    long busyUntilMs = Long.MIN_VALUE;

    Held(CheckItem item) {
      this.item = item;
    }
  }

  private record Fetch(
      Specimens.Case given, Set<PeerId> asked, Consumer<CheckItem> done, Runnable failed) {}

  private final Env env;

  // Both by the item's basis.
  private final Lru<Hash, Held> held = new Lru<>(MAX_HELD);
  private final Map<Hash, Fetch> fetches = new HashMap<>();

  LargeItems(Env env) {
    this.env = env;
  }

  /** The specimen as it fits in a bulletin. If the item does not, it stays here. */
  Specimen fitted(Specimen whole) {
    return whole.getSerializedSize() <= Bulletins.MAX_NEWS_BYTES ? whole : withoutItem(whole);
  }

  /** The same for a message that goes to many, and for the disk. */
  Specimen shortened(Specimen whole) {
    return whole.getItem().getSerializedSize() <= DissentingVotes.MAX_ITEM_BYTES
        ? whole
        : withoutItem(whole);
  }

  private Specimen withoutItem(Specimen whole) {
    CheckItem item = whole.getItem();
    keep(Facts.hash(whole.getProof().getBasis()), item);
    return whole.toBuilder()
        .setItem(CheckItem.newBuilder().setCpuMicros(item.getCpuMicros()))
        .setItemHolder(env.self().peer().bytes())
        .setItemBytes(item.getSerializedSize())
        .build();
  }

  /** Runs one of the two callbacks, once. */
  void fetch(Specimens.Case given, Consumer<CheckItem> done, Runnable failed) {
    Fetch fetch = new Fetch(given, new HashSet<>(), done, failed);
    if (fetches.putIfAbsent(given.basis(), fetch) == null) {
      askHolder(fetch, 0);
    } else {
      failed.run();
    }
  }

  /** The specimen's own holder may be the convict, and serve whom it likes. */
  void askAlso(Specimens.Case given, PeerId holder) {
    Fetch fetch = fetches.get(given.basis());
    if (fetch != null) {
      // The convict's referrals may have used up the round.
      fetch.asked().clear();
      ask(fetch, holder);
    }
  }

  void receive(Identity from, SpecimenMessage message) {
    Hash basis = Hash.from(message.getBasis());
    Fetch fetch = fetches.get(basis);
    Held here = held.get(basis);
    if (message.hasWantItem() && here != null) {
      serve(from.peer(), basis, here);
    } else if (message.hasItem() && fetch != null) {
      Items.verifyAgainst(fetch.given().job(), fetch.given().proof(), message.getItem(), env);
      fetches.remove(basis);
      keep(basis, message.getItem());
      fetch.done().accept(message.getItem());
    } else if (message.hasAskInstead() && fetch != null && fetch.asked().contains(from.peer())) {
      ask(fetch, PeerId.from(message.getAskInstead()));
    }
  }

  private void keep(Hash basis, CheckItem item) {
    if (held.putIfAbsent(basis, new Held(item)) == null) {
      env.clock().after(Timings.SPECIMEN_MS, () -> held.remove(basis));
    }
  }

  private void askHolder(Fetch fetch, int round) {
    Hash basis = fetch.given().basis();
    if (!fetch.equals(fetches.get(basis))) {
      return;
    } else if (round == MAX_ROUNDS) {
      fetches.remove(basis);
      fetch.failed().run();
      return;
    }
    fetch.asked().clear();
    PeerId holder = PeerId.from(fetch.given().specimen().getItemHolder());
    ask(fetch, held.containsKey(basis) ? env.self().peer() : holder);
    env.clock().after(ROUND_MS, () -> askHolder(fetch, round + 1));
  }

  private void ask(Fetch fetch, PeerId peer) {
    if (fetch.asked().size() < MAX_REFERRALS && fetch.asked().add(peer)) {
      WorkMessages.send(env, peer, about(fetch.given().basis()).setWantItem(true));
    }
  }

  /** Nobody is served twice, since its first copy may still be on its way. */
  private void serve(PeerId asker, Hash basis, Held here) {
    long nowMs = env.clock().nowMs();
    List<PeerId> served = here.served;
    if (asker.equals(env.self().peer())) {
      WorkMessages.send(env, asker, about(basis).setItem(here.item));
    } else if (nowMs >= here.busyUntilMs && served.size() < MAX_SERVED && !served.contains(asker)) {
      served.add(asker);
      here.busyUntilMs = nowMs + (served.size() % SERVED_PER_ROUND == 0 ? ROUND_MS : 0);
      WorkMessages.send(env, asker, about(basis).setItem(here.item));
    } else {
      PeerId other = served.get(env.random().nextInt(served.size()));
      WorkMessages.send(env, asker, about(basis).setAskInstead(other.bytes()));
    }
  }

  private static SpecimenMessage.Builder about(Hash basis) {
    return SpecimenMessage.newBuilder().setBasis(basis.bytes());
  }
}
