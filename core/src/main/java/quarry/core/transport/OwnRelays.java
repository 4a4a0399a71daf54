package quarry.core.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;

/** The relays that a peer announces, and keeps links to. */
public final class OwnRelays {
  private final RouteTable<?, ?> routes;
  private final Predicate<PeerId> isOpen;
  private final List<PeerId> relays;

  /** Peers that will be announced as relays once they have answered. */
  private final List<PeerId> courted = new ArrayList<>();

  /** {@code isOpen} says whether others are likely to be able to dial a peer. */
  public OwnRelays(RouteTable<?, ?> routes, Predicate<PeerId> isOpen, List<PeerId> first) {
    this.routes = routes;
    this.isOpen = isOpen;
    relays = new ArrayList<>(first);
  }

  public List<PeerId> announced() {
    return List.copyOf(relays);
  }

  /**
   * A relay whose link broke stays announced while it is dialled again: others still know it.
   *
   * @param registrars are preferred, since whoever has looked this peer up has a link to one
   */
  public void tick(List<PeerId> registrars, Sampler listed) {
    relays.removeIf(relay -> !routes.keepLinked(relay));
    for (PeerId registrar : registrars) {
      if (isFit(registrar)) {
        courted.add(registrar);
      }
    }
    int missing =
        LinkRules.DRAWN_RELAYS - courted.size() - (int) relays.stream().filter(isOpen).count();
    if (missing > 0) {
      courted.addAll(draw(listed, missing));
    }
    courted.removeIf(relay -> !routes.keepLinked(relay));
    for (PeerId relay : List.copyOf(courted)) {
      if (routes.linkTo(relay) != null) {
        courted.remove(relay);
        relays.add(relay);
      }
    }
    while (relays.size() > LinkRules.DRAWN_RELAYS) {
      relays.remove(
          Collections.min(
              relays, Comparator.comparing(isOpen::test).thenComparing(registrars::contains)));
    }
  }

  private boolean isFit(PeerId peer) {
    return !relays.contains(peer) && !courted.contains(peer) && isOpen.test(peer);
  }

  private List<PeerId> draw(Sampler listed, int count) {
    Predicate<Member> fit = member -> isFit(member.peer());
    List<Member> steady = listed.apply(count, fit.and(member -> member.presence().steady()));
    return (steady.isEmpty() ? listed.apply(count, fit) : steady)
        .stream().map(Member::peer).toList();
  }
}
