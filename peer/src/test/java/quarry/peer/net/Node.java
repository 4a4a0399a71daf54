package quarry.peer.net;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Trust;
import quarry.core.kernel.Protocols;
import quarry.core.members.Member;
import quarry.peer.Metrics;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Message;

/** A real network with no protocols above it. Tests fill in the member list by hand. */
final class Node implements Receiver, AutoCloseable {
  record Received(PeerId from, ByteString payload) {}

  record Asked(ClientRequest request, Consumer<ClientReply> reply) {}

  final Profile profile;
  final Metrics metrics = new Metrics(_ -> {});
  final Loop loop = new Loop(metrics);
  final AtomicLong wallShiftMs = new AtomicLong();
  final Trust trust;
  final TlsNetwork network;
  final Address address;
  final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
  final BlockingQueue<Asked> asked = new LinkedBlockingQueue<>();
  final List<PeerId> unreachable = new CopyOnWriteArrayList<>();

  /** The peers that this one cannot dial, though others can. */
  final List<PeerId> walledOff = new CopyOnWriteArrayList<>();

  volatile BiConsumer<Identity, Message> handler =
      (from, message) -> inbox.add(new Received(from.peer(), payload(message)));
  private final Map<PeerId, Member> directory;

  Node(Profile profile, Map<PeerId, Member> directory, Limits limits, Protocols spoken, int port)
      throws IOException {
    this.profile = profile;
    this.directory = directory;
    trust =
        new Trust(
            profile.trust().signatures(),
            profile.charter(),
            () -> System.currentTimeMillis() + wallShiftMs.get());
    Host host = new Host(profile.signer(), trust, loop, metrics, limits);
    network = new TlsNetwork(host, profile.tlsKey(), this, spoken);
    address = network.bind(new Address("127.0.0.1", port));
    run(network::start);
  }

  static ByteString payload(Message message) {
    return message.getPayloads().getAnswer().getData();
  }

  static Message message(ByteString payload) {
    Message.Builder message = Message.newBuilder();
    message.getPayloadsBuilder().getAnswerBuilder().setData(payload);
    return message.build();
  }

  static Received text(Node from, String text) {
    return new Received(from.id(), ByteString.copyFromUtf8(text));
  }

  PeerId id() {
    return profile.identity().peer();
  }

  Contact contact() {
    return new Contact(address, null);
  }

  void announce(String address, Node... relays) {
    List<PeerId> keys = List.of(relays).stream().map(Node::id).toList();
    directory.put(id(), new Member(profile.identity(), new Member.Presence(address, keys, true)));
  }

  void run(Runnable action) {
    loop.call(() -> {
      action.run();
      return true;
    });
  }

  void send(Node to, String text) {
    run(() -> network.send(to.id(), message(ByteString.copyFromUtf8(text))));
  }

  Received next() throws InterruptedException {
    return inbox.poll(60, TimeUnit.SECONDS);
  }

  /** Null if a link was made. */
  IOException meet(Node other) {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    run(() -> network.meet(other.contact(), _ -> failure.complete(null), failure::complete));
    return failure.join();
  }

  int links() {
    return loop.call(() -> network.links().all().size());
  }

  /** Tests count the ticks themselves, so no result rests on how fast the machine is. */
  void tick(int ticks) {
    for (int i = 0; i < ticks; i++) {
      run(network.links()::tick);
    }
  }

  @Override
  public void receive(Identity from, Message message) {
    handler.accept(from, message);
  }

  @Override
  public void unreachable(PeerId peer) {
    unreachable.add(peer);
  }

  @Override
  public void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    asked.add(new Asked(request, reply));
  }

  @Override
  public Member find(PeerId peer) {
    Member member = directory.get(peer);
    if (member == null || !walledOff.contains(peer) || member.presence().address().isEmpty()) {
      return member;
    }
    // Its own port answers with the wrong key, so the dial fails.
    return new Member(
        member.identity(),
        new Member.Presence(
            address.toString(), member.presence().relays(), member.presence().steady()));
  }

  @Override
  public void offer(Charter charter) {
    trust.update(charter);
  }

  @Override
  public void close() {
    loop.close();
  }
}
