package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Protocols;
import quarry.core.members.Member;
import quarry.peer.TestCooperative;
import quarry.peer.keys.Profile;

/** Nodes on loopback, in one cooperative, with one member list. */
abstract class NodeFixture {
  static final long NEVER_MS = 3_600_000;

  @TempDir Path folder;
  final Map<PeerId, Member> directory = new ConcurrentHashMap<>();
  TestCooperative cooperative;
  Limits limits = new Limits(64, 1024, 256, 1000, 1_000_000, 192 << 20, NEVER_MS);
  Protocols spoken = Protocols.OF_THIS_RELEASE;
  private final List<Node> nodes = new ArrayList<>();

  @BeforeEach
  void found() throws IOException {
    cooperative = TestCooperative.in(folder);
  }

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
    assertThat(nodes)
        .flatMap(node -> node.metrics.events())
        .noneMatch(event -> event.name().equals("peer_bugs"));
  }

  /** A node that the member list names, with its address. */
  Node listed(String owner) throws IOException {
    Node node = unlisted(owner);
    node.announce(node.address.toString());
    return node;
  }

  Node unlisted(String owner) throws IOException {
    return start(cooperative.join(owner), 0);
  }

  Node start(Profile profile, int port) throws IOException {
    nodes.add(new Node(profile, directory, limits, spoken, port));
    return nodes.getLast();
  }
}
