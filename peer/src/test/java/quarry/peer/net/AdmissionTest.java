package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.peer.Eventually.eventually;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.kernel.Protocols;
import quarry.peer.TestCooperative;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.keys.TlsKey;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Frame.Refusal.Code;

class AdmissionTest extends NodeFixture {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static void assertRefused(Throwable failure, Code code, String advice) {
    assertThat(failure).isInstanceOf(Refused.class).hasMessageContaining(advice);
    assertThat(((Refused) failure).code()).isEqualTo(code);
  }

  @Test
  void anOutsiderGetsOnlyTheReason() throws Exception {
    Node member = listed("member");
    Node outsider = start(TestCooperative.in(folder).join("outsider"), 0);
    assertRefused(outsider.meet(member), Code.OUTSIDER, "not of the same cooperative");
    assertRefused(member.meet(outsider), Code.OUTSIDER, "not of the same cooperative");
    assertThatThrownBy(() -> ClientConnection.open(outsider.profile, member.contact(), PATIENCE))
        .isInstanceOf(Refused.class);
    assertThat(member.links()).isZero();
    assertThat(outsider.metrics.counter("net_bytes_received")).isLessThan(500);
  }

  @Test
  void aCopiedCredentialIsWorthlessWithAnotherTlsKey() throws Exception {
    Node member = listed("member");
    Profile victim = cooperative.join("victim");
    Node thief = unlisted("thief");
    TlsKey own = thief.profile.tlsKey();
    TlsKey forged = new TlsKey(own.key(), own.certificate(), victim.tlsKey().binding());
    Host host = new Host(victim.signer(), thief.trust, thief.loop, thief.metrics, limits);
    TlsNetwork network = new TlsNetwork(host, forged, thief);
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    thief.run(() -> network.meet(member.contact(), _ -> failure.complete(null), failure::complete));
    assertRefused(failure.join(), Code.OUTSIDER, "cooperative");
  }

  @Test
  void aRevocationThatAClientBringsEndsTheMembersLinks() throws Exception {
    Node peer = listed("peer");
    Node rogue = listed("rogue");
    Profile operator = cooperative.join("operator");
    Profile bystander = cooperative.join("bystander");
    assertThat(rogue.meet(peer)).isNull();
    operator.adopt(cooperative.operator().revoke("rogue"));
    try (var _ = ClientConnection.open(operator, peer.contact(), PATIENCE)) {
      eventually(
          "the charter arrives",
          () -> peer.loop.call(() -> peer.trust.isRevoked(rogue.profile.identity())));
    }
    rogue.send(peer, "too late");
    eventually("the link ends", () -> rogue.links() == 0);
    assertThat(peer.inbox).isEmpty();
    assertRefused(rogue.meet(peer), Code.REVOKED, "has been revoked");
    try (var _ = ClientConnection.open(bystander, peer.contact(), PATIENCE)) {
      eventually("others learn it", () -> bystander.charter().equals(operator.charter()));
    }
  }

  @Test
  void anExpiredMemberIsToldHowToRenew() throws Exception {
    Node peer = listed("peer");
    peer.wallShiftMs.set(Duration.ofDays(400).toMillis());
    assertRefused(unlisted("late").meet(peer), Code.EXPIRED, "new invitation");
  }

  @Test
  void aReleaseThatIsTooOldIsToldWhatToDo() throws Exception {
    spoken = new Protocols(1, 1);
    Node old = listed("old");
    spoken = Protocols.OF_THIS_RELEASE;
    Node current = listed("current");
    assertRefused(old.meet(current), Code.VERSION, "Install the latest release");
    assertRefused(current.meet(old), Code.VERSION, "Its owner should install");
  }

  @Test
  void aLinkUsesTheHighestProtocolInCommon() throws Exception {
    Node four = speaking("four", 4, 4);
    Node five = speaking("five", 4, 5);
    Node six = speaking("six", 5, 6);
    Node otherSix = speaking("otherSix", 5, 6);
    assertLinkUses(4, four, five);
    assertLinkUses(5, six, five);
    assertLinkUses(6, six, otherSix);
    assertRefused(four.meet(six), Code.VERSION, "needs 5 or newer. Install the latest release");
    assertThat(protocolOf(six, four)).isZero();
  }

  @Test
  void aCharterThatRaisesTheOldestProtocolEndsOlderLinksAndNoOthers() throws Exception {
    int now = Protocols.OF_THIS_RELEASE.newest();
    Node present = speaking("present", now, now);
    Node next = speaking("next", now, now + 1);
    Node otherNext = speaking("otherNext", now, now + 1);
    assertLinkUses(now, present, next);
    assertLinkUses(now + 1, otherNext, next);
    Charter raised = cooperative.operator().amend(body -> body.setOldestProtocol(now + 1));
    next.run(() -> next.offer(raised));
    present.send(next, "too late");
    eventually("the link ends", () -> present.links() == 0);
    assertThat(next.inbox).isEmpty();
    IOException refusal = present.meet(next);
    assertRefused(
        refusal, Code.VERSION, "needs " + (now + 1) + " or newer. Install the latest release");
    assertThat(((Refused) refusal).isAboutThisSide()).isTrue();
    assertThat(protocolOf(next, otherNext)).isEqualTo(now + 1);
  }

  private Node speaking(String name, int oldest, int newest) throws Exception {
    spoken = new Protocols(oldest, newest);
    return listed(name);
  }

  private void assertLinkUses(int protocol, Node dialler, Node other) throws Exception {
    assertThat(dialler.meet(other)).isNull();
    eventually(
        "both ends agree",
        () -> protocolOf(dialler, other) == protocol && protocolOf(other, dialler) == protocol);
  }

  private static int protocolOf(Node node, Node other) {
    return node.loop.call(() -> node.network.protocolWith(other.id()));
  }

  @Test
  void oneMemberCannotTakeAllTheSockets() throws Exception {
    limits = new Limits(64, 1024, 2, 1000, 1000, 8 << 20, NEVER_MS);
    Node peer = listed("peer");
    assertThat(unlisted("greedy").meet(peer)).isNull();
    assertThat(unlisted("greedy").meet(peer)).isNull();
    assertRefused(unlisted("greedy").meet(peer), Code.BUSY, "too many connections");
    assertThat(unlisted("modest").meet(peer)).isNull();
  }

  @Test
  void bothCopiesOfADataFolderAndTheirWitnessAreTold() throws Exception {
    Node witness = listed("witness");
    Node original = unlisted("cloned");
    Node copy = start(original.profile, 0);
    assertThat(original.meet(witness)).isNull();
    assertThat(copy.meet(witness)).isNull();
    eventually(
        "all three know",
        () ->
            witness.metrics.counter("net_clones") == 1
                && original.loop.call(original.network::clonedAt) != null
                && copy.loop.call(copy.network::clonedAt) != null);
    assertThat(witness.loop.call(() -> witness.network.routes().inUse())).hasSize(1);
  }

  @Test
  void aPeerThatIsItsOwnFirstContactIsNoClone() throws Exception {
    Node first = listed("first");
    assertThat(first.meet(first)).isNull();
    eventually("the link goes", () -> first.links() == 0);
    assertThat(first.metrics.counter("net_clones")).isZero();
  }

  /** The one byte is the start of a TLS record. */
  @ParameterizedTest
  @CsvSource({"127.0.0.1, 0", "127.0.0.2, 1"})
  @EnabledOnOs(OS.LINUX)
  void stalledHandshakesKeepNoMemberOut(String from, int bytes) throws Exception {
    Node peer = listed("peer");
    Node member = unlisted("member");
    List<Socket> mute = new ArrayList<>();
    try {
      while (mute.size() < 300) {
        mute.add(
            new Socket(peer.address.host(), peer.address.port(), InetAddress.ofLiteral(from), 0));
        mute.getLast().getOutputStream().write(new byte[] {22}, 0, bytes);
      }
      assertThat(member.meet(peer)).isNull();
    } finally {
      for (Socket socket : mute) {
        socket.close();
      }
    }
  }

  @Test
  void aClientDialsAgainIfItsSocketIsTakenForAMuteOne() throws Exception {
    Node peer = listed("peer");
    Profile user = cooperative.join("user");
    try (ServerSocket door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ExecutorService threads = Executors.newCachedThreadPool()) {
      door.setSoTimeout(5_000);
      var _ =
          threads.submit(() -> {
            door.accept().close();
            try (Socket near = door.accept();
                Socket far = new Socket(peer.address.host(), peer.address.port())) {
              var _ = threads.submit(() -> far.getInputStream().transferTo(near.getOutputStream()));
              return near.getInputStream().transferTo(far.getOutputStream());
            }
          });
      Address address = new Address(door.getInetAddress().getHostAddress(), door.getLocalPort());
      try (var client = ClientConnection.open(user, new Contact(address, peer.id()), PATIENCE)) {
        assertThat(client.server().peer()).isEqualTo(peer.id());
      }
    }
  }

  @Test
  void aHandshakeDoesNotNeedThePeersThread() throws Exception {
    Node member = listed("member");
    CompletableFuture<Void> released = new CompletableFuture<>();
    member.loop.execute(released::join);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, new TrustManager[] {new AnyCertificate()}, null);
    try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket()) {
      socket.connect(member.address.resolve());
      socket.setSoTimeout(20_000);
      socket.startHandshake();
      assertThat(socket.getSession().getPeerCertificates())
          .containsExactly(member.profile.tlsKey().certificate());
    } finally {
      released.complete(null);
    }
  }

  @Test
  void aBrowserOnThePortIsTurnedAway() throws Exception {
    Node peer = listed("peer");
    try (Socket socket = new Socket(peer.address.host(), peer.address.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(20);
    }
    assertThat(unlisted("member").meet(peer)).isNull();
  }

  @Test
  void aClientsRepliesFindTheirRequestsInAnyOrderUntilThePeerDies() throws Exception {
    Node peer = listed("peer");
    Profile user = cooperative.join("user");
    Contact wrongKey = new Contact(peer.address, user.identity().peer());
    assertThatThrownBy(() -> ClientConnection.open(user, wrongKey, PATIENCE))
        .hasMessageContaining("another machine");
    try (ClientConnection client = ClientConnection.open(user, peer.contact(), PATIENCE)) {
      assertThat(client.server().peer()).isEqualTo(peer.id());
      CompletableFuture<ClientReply> large = client.send(request(3 << 20));
      CompletableFuture<ClientReply> small = client.send(request(5));
      CompletableFuture<ClientReply> unanswered = client.send(request(1));
      Node.Asked first = peer.asked.take();
      Node.Asked second = peer.asked.take();
      peer.run(() -> echo(second));
      assertThat(small.join().getChunk().size()).isEqualTo(5);
      peer.run(() -> echo(first));
      assertThat(large.join().getChunk().size()).isEqualTo(3 << 20);
      peer.close();
      assertThatThrownBy(unanswered::join).hasCauseInstanceOf(IOException.class);
      assertThatThrownBy(() -> client.call(request(1), PATIENCE)).isInstanceOf(IOException.class);
    }
  }

  private static ClientRequest request(int bytes) {
    return ClientRequest.newBuilder()
        .setSave(ClientRequest.Save.newBuilder().addChunks(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  private static void echo(Node.Asked asked) {
    asked
        .reply()
        .accept(ClientReply.newBuilder().setChunk(asked.request().getSave().getChunks(0)).build());
  }
}
