package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.net.Node.text;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.transport.Sampler;
import quarry.peer.keys.Address;

/** A campus firewall admits its own campus, so a relay that works from inside may be of no use. */
class CampusFirewallsTest extends NodeFixture {
  private final Map<Node, Reachability> running = new LinkedHashMap<>();

  @Test
  void aPeerThatDrewItsRelaysBeforeTheOpenMachineStartedIsReached() throws Exception {
    List<Node> inside = List.of(listed("first"), listed("second"));
    Node peer = unlisted("peer");
    run(peer, peer.address.port(), null);
    tickUntilItHasDrawn(peer);
    Node open = listed("open");
    Node outsider = outsider(peer, inside);
    run(open);

    assertComesToReach(outsider, peer);

    Node late = unlisted("late");
    late.walledOff.addAll(outsider.walledOff);
    late.send(peer, "at the first try");
    eventually("it comes", () -> peer.inbox.contains(text(late, "at the first try")));
  }

  @Test
  void soIsOneThatNotEvenItsOwnCampusCanDial() throws Exception {
    List<Node> inside = List.of(listed("first"), listed("second"));
    Node peer = unlisted("peer");
    run(peer, inside.getFirst().address.port(), null);
    tickUntilItHasDrawn(peer);
    run(listed("open"));

    assertComesToReach(outsider(peer, inside), peer);
  }

  @Test
  void soIsOneThatAdvertisesAnAddressBehindTheFirewall() throws Exception {
    Node peer = listed("peer");
    run(peer);
    run(listed("open"));

    assertComesToReach(outsider(peer, List.of()), peer);
  }

  @Test
  void soIsOneWhoseCampusHasNoOpenMachine() throws Exception {
    List<Node> inside = List.of(listed("first"), listed("second"));
    Node peer = unlisted("peer");
    run(peer, peer.address.port(), null);
    tickUntilItHasDrawn(peer);
    Node outsider = outsider(peer, inside);
    Node elsewhere = listed("elsewhere");
    elsewhere.walledOff.addAll(outsider.walledOff);
    run(elsewhere);
    assertThat(inside.getFirst().meet(elsewhere)).isNull();

    assertComesToReach(outsider, peer);
  }

  private Node outsider(Node peer, List<Node> inside) throws IOException {
    Node outsider = unlisted("outsider");
    outsider.walledOff.add(peer.id());
    inside.forEach(node -> outsider.walledOff.add(node.id()));
    run(outsider, peer.address.port(), null);
    return outsider;
  }

  private void assertComesToReach(Node from, Node to) {
    eventually(
        "a message gets through",
        () -> {
          tick();
          from.send(to, "hello");
          return to.inbox.contains(text(from, "hello"));
        });
  }

  private void tickUntilItHasDrawn(Node peer) {
    eventually(
        "it has two relays",
        () -> {
          tick();
          return relaysOf(peer).size() == 2;
        });
  }

  private List<PeerId> relaysOf(Node peer) {
    return directory.get(peer.id()).presence().relays();
  }

  private void run(Node advertised) {
    run(advertised, advertised.address.port(), advertised.address);
  }

  private void run(Node node, int port, Address given) {
    Sampler sampler =
        (count, wanted) -> {
          List<Member> members = new ArrayList<>(directory.values());
          members.removeIf(member -> member.peer().equals(node.id()));
          Collections.shuffle(members);
          return members.stream().filter(wanted).limit(count).toList();
        };
    running.put(node, new Reachability(node.network, sampler, port, given));
  }

  private void tick() {
    running.forEach((node, reachability) -> {
      node.run(reachability::tick);
      Member.Presence presence = node.loop.call(() -> reachability.presence(true));
      directory.put(node.id(), new Member(node.profile.identity(), presence));
    });
  }
}
