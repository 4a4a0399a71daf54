package quarry.core.keepers.storage;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.core.identity.PeerId;
import quarry.wire.KeepersMessage.Holding;

/**
 * Where one record belongs. An ended job belongs with the closest peers that can hold it. A running
 * one belongs with its keepers, and with the closest few too, so that a stranger can find them.
 *
 * @param confirmed the other peers where it belongs that have as much of it as this one
 * @param unconfirmed those to offer it to
 */
public record RecordPlacement(
    boolean belongsHere, List<PeerId> confirmed, List<PeerId> unconfirmed) {
  /** Also drops the words of peers that may have dropped their copies since. */
  public static RecordPlacement of(KeeperContext keeperContext, Entry entry, Holding own) {
    return of(keeperContext, entry, own, List.of());
  }

  /** Where it will belong once this peer has gone. */
  public static RecordPlacement afterLeaving(
      KeeperContext keeperContext, Entry entry, Holding own) {
    return of(keeperContext, entry, own, List.of(keeperContext.self()));
  }

  private static RecordPlacement of(
      KeeperContext keeperContext, Entry entry, Holding own, List<PeerId> going) {
    Confirmations words = entry.holders;
    words.dropStale(keeperContext.members());
    Predicate<Holding> counts =
        said -> said == Holding.WHOLE || (said == Holding.NO_BLOBS && own != Holding.WHOLE);
    List<PeerId> unable =
        Stream.concat(words.saying(counts.negate()).stream(), going.stream()).toList();
    int wanted = entry.hasEnded() ? entry.copies : keeperContext.survivors();
    int reach = Math.max(wanted, Math.min(wanted + unable.size(), KeeperContext.REACH));
    List<PeerId> near = KeeperContext.peers(keeperContext.closest(entry.id.a(), reach));
    Set<PeerId> holders = new LinkedHashSet<>();
    if (!entry.hasEnded() && entry.chain != null) {
      entry.chain.committee().peers().stream()
          .filter(keeperContext.members()::isAlive)
          .forEach(holders::add);
    }
    List<PeerId> able = near.stream().filter(peer -> !unable.contains(peer)).limit(wanted).toList();
    // With too few that are able, the rest are asked again and again.
    holders.addAll(able.size() < wanted ? near : able);
    words.retain(peer ->
        holders.contains(peer)
            || (unable.contains(peer) && near.contains(peer))
            || own != Holding.WHOLE);
    boolean belongsHere = holders.remove(keeperContext.self());
    List<PeerId> confirmed = new ArrayList<>();
    List<PeerId> unconfirmed = new ArrayList<>();
    holders.forEach(peer -> (counts.test(words.of(peer)) ? confirmed : unconfirmed).add(peer));
    return new RecordPlacement(belongsHere, confirmed, unconfirmed);
  }

  /** The unconfirmed that have not refused. */
  public List<PeerId> awaited(Entry entry) {
    return unconfirmed.stream().filter(peer -> entry.holders.of(peer) != Holding.NONE).toList();
  }

  /** Whether any of the unconfirmed has yet to say that it cannot take all of it. */
  public boolean mayBeCopying(Entry entry) {
    return unconfirmed.stream().anyMatch(peer -> entry.holders.of(peer) == Holding.SAVING);
  }

  public RecordPlacement without(List<PeerId> peers) {
    Predicate<PeerId> others = peer -> !peers.contains(peer);
    return new RecordPlacement(
        belongsHere,
        confirmed.stream().filter(others).toList(),
        unconfirmed.stream().filter(others).toList());
  }
}
