package quarry.sim.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.transport.LinkRules;

/** The relays that a peer draws for itself, and keeps links to. */
final class OwnRelays {
  private final Routes routes;
  private final List<PeerId> relays;

  /** Peers that will be announced as relays once they have answered. */
  private final List<PeerId> courted = new ArrayList<>();

  OwnRelays(Routes routes, List<PeerId> first) {
    this.routes = routes;
    relays = new ArrayList<>(first);
  }

  List<PeerId> announced() {
    return List.copyOf(relays);
  }

  /** A relay whose link broke stays announced while it is dialled again. */
  void tick(Members members) {
    relays.removeIf(relay -> !routes.keepLinked(relay));
    int open = (int) relays.stream().filter(routes::looksDiallable).count();
    int missing = LinkRules.DRAWN_RELAYS - courted.size() - open;
    if (missing > 0) {
      courted.addAll(draw(members, missing));
    }
    courted.removeIf(relay -> !routes.keepLinked(relay));
    for (PeerId relay : List.copyOf(courted)) {
      if (routes.linkTo(relay) != null) {
        courted.remove(relay);
        relays.add(relay);
      }
    }
    while (relays.size() > LinkRules.DRAWN_RELAYS) {
      relays.remove(Collections.min(relays, Comparator.comparing(routes::looksDiallable)));
    }
  }

  private List<PeerId> draw(Members members, int count) {
    Predicate<Member> fit =
        member ->
            !relays.contains(member.peer())
                && !courted.contains(member.peer())
                && routes.looksDiallable(member.peer());
    List<Member> steady =
        members.sampleListed(count, fit.and(member -> member.presence().steady()));
    return (steady.isEmpty() ? members.sampleListed(count, fit) : steady)
        .stream().map(Member::peer).toList();
  }
}
