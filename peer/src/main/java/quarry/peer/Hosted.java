package quarry.peer;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.Peer;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.PayloadDisk;
import quarry.core.kernel.Workers;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.members.Membership;
import quarry.core.members.Rosters;
import quarry.peer.keys.Address;
import quarry.peer.keys.Profile;
import quarry.peer.net.FirstContacts;
import quarry.peer.net.Host;
import quarry.peer.net.JvmHeap;
import quarry.peer.net.Reachability;
import quarry.peer.net.Receiver;
import quarry.peer.net.TlsNetwork;
import quarry.peer.volunteer.Suspends;
import quarry.peer.volunteer.Volunteer;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.MemberCertificate;
import quarry.wire.Message;
import quarry.wire.VolunteerStatus;

/** The protocols joined to the real network. All of it runs on the peer's thread. */
final class Hosted implements Receiver, Suspends.Sleeper {
  private final Host host;
  private final Hooks hooks;

  /** Checkers are drawn with this, so what it has drawn must not betray what it will. */
  private final SecureRandom random = new SecureRandom();

  private final TlsNetwork network;
  private final Peer peer;
  private final Members members;
  private final FirstContacts contacts;
  private final Workers stepRunner;
  private volatile Address address;
  private Reachability reachability;
  private Volunteer.Offer offer;
  private Member.Presence presence;
  private List<String> runtimes;
  private boolean leaving;
  private boolean dozing;
  private volatile VolunteerStatus.Connection connection =
      VolunteerStatus.Connection.getDefaultInstance();
  private volatile Charter charter;

  /** Takes the port, but accepts nothing before {@link #start}. Not for the peer's thread. */
  Hosted(
      Host host,
      Profile profile,
      DaemonOptions options,
      Disk disk,
      PayloadDisk payloadDisk,
      Workers workers,
      Volunteer.Offer offer)
      throws IOException {
    this.host = host;
    this.offer = offer;
    hooks = options.hooks();
    charter = host.trust().charter();
    network = new TlsNetwork(host, profile.tlsKey(), this);
    network.placeIn(hooks.localNetwork());
    network.trafficCap().setCeilingBytes(offer.trafficCeilingBytes());
    if (hooks.countsOwnMachine()) {
      network.trafficCap().countOwnMachine();
    }
    Env env =
        new Env(
            host.signer(),
            host.trust(),
            host.loop(),
            network,
            disk,
            payloadDisk,
            workers,
            JvmHeap.OWN,
            random,
            host.monitor());
    Env wrapped = host.loop().call(() -> options.hooks().wrap(env));
    stepRunner = wrapped.workers();
    runtimes = stepRunner.runtimes();
    peer =
        host.loop().call(() -> new Peer(wrapped, new Rosters(), network.trafficCap()::spareBytes));
    members = peer.membership().members();
    contacts = new FirstContacts(host, network, profile, peer.membership()::introduce);
    address = bind(network, options);
    reachability = reachableAt(address, options.advertise());
    presence = currentPresence();
  }

  /** Nobody relies on a volunteer's port, which another user's peer may have taken. */
  private static Address bind(TlsNetwork network, DaemonOptions options) throws IOException {
    try {
      return network.bind(options.listen());
    } catch (IOException e) {
      if (options.alwaysWilling()
          || options.advertise() != null
          || !options.listen().equals(DaemonOptions.defaults().listen())) {
        throw e;
      }
      return network.bind(new Address(options.listen().host(), 0));
    }
  }

  private Member.Presence currentPresence() {
    return reachability.presence(offer.mostlyAwake() && hooks.mayBeSteady());
  }

  private Reachability reachableAt(Address bound, @Nullable Address advertised) {
    boolean useBound =
        advertised == null
            && !hooks.findsOwnAddress()
            && !bound.resolve().getAddress().isAnyLocalAddress();
    return new Reachability(
        network, members::sampleListed, bound.port(), useBound ? bound : advertised);
  }

  /** Not for the peer's thread. */
  void moveTo(Address listen) throws IOException {
    Address bound = network.bind(listen);
    Reachability next = reachableAt(bound, null);
    address = bound;
    host.loop()
        .execute(() -> {
          reachability = next;
          network.moved();
          tick();
        });
  }

  /** The workers that the protocols were given. */
  Workers workers() {
    return stepRunner;
  }

  Peer start() {
    peer.work().obstacles().setShortOfTraffic(offer.shortOfTraffic());
    peer.start(presence, List.of(), offer.slots());
    network.start();
    tick();
    host.loop().every(host.limits().tickMs(), this::tick);
    return peer;
  }

  Address address() {
    return address;
  }

  /** For any thread. */
  VolunteerStatus.Connection connection() {
    return connection;
  }

  /** For any thread. */
  Charter charter() {
    return charter;
  }

  /** For any thread. */
  long trafficBytes() {
    return network.trafficCap().usedBytes();
  }

  void apply(Volunteer.Offer next) {
    if (next.slots() != offer.slots() && !leaving && !dozing) {
      peer.work().setSlots(next.slots());
    }
    peer.work().obstacles().setShortOfTraffic(next.shortOfTraffic());
    network.trafficCap().setCeilingBytes(next.trafficCeilingBytes());
    offer = next;
  }

  void leave(Runnable done) {
    leaving = true;
    peer.leave(done);
  }

  /** For any thread. */
  @Override
  public void doze(Runnable handedOver) {
    host.loop()
        .execute(() -> {
          dozing = true;
          host.monitor().event("peer_suspends", "the machine is about to sleep");
          peer.doze(handedOver);
        });
  }

  /** For any thread. */
  @Override
  public void wake() {
    host.loop()
        .execute(() -> {
          dozing = false;
          if (!leaving) {
            peer.wake(offer.slots());
          }
        });
  }

  private void tick() {
    if (leaving) {
      return;
    }
    boolean alone = members.size() <= 1;
    contacts.forgetGone(members);
    contacts.tick(alone);
    reachability.prefer(peer.membership().registrars());
    reachability.tick();
    Member.Presence next = currentPresence();
    network.balance(
        offer.trafficBytesPerDay(),
        next.address(),
        hooks.localNetwork().campusAddress(address, reachability.campusAddress()),
        members::sample,
        random);
    List<String> lasting = stepRunner.runtimes();
    if (!next.equals(presence) || !lasting.equals(runtimes)) {
      presence = next;
      runtimes = lasting;
      peer.membership().announce(next);
    }
    charter = host.trust().charter();
    connection = describe(alone);
  }

  private VolunteerStatus.Connection describe(boolean alone) {
    VolunteerStatus.Connection.Builder described =
        VolunteerStatus.Connection.newBuilder()
            .setPeersAlive(members.size())
            .setAddress(presence.address())
            .setRelays(presence.relays().size())
            .setSteady(presence.steady());
    if (alone && contacts.trouble() != null && !network.trafficCap().isReached()) {
      described.addWarnings("It has found no other peer. " + contacts.trouble());
    }
    if (host.trust().isRevoked(host.signer().identity())) {
      described.addWarnings("This machine or its member has been revoked. Ask the operator why.");
    }
    if (network.clonedAt() != null) {
      described.addWarnings(
          "A copy of this data folder runs at %s. On one of the two machines, run `quarry leave` and then `quarry join FILE`."
              .formatted(network.clonedAt()));
    }
    return described.build();
  }

  @Override
  public void receive(Identity from, Message message) {
    peer.receive(from, message);
  }

  @Override
  public void unreachable(PeerId other) {
    peer.unreachable(other);
  }

  @Override
  public void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    hooks.serve(request, reply, answer -> peer.serve(client, request, answer));
  }

  @Override
  public @Nullable Member find(PeerId other) {
    return members.find(other);
  }

  @Override
  public void findRenewal(Identity member, Consumer<MemberCertificate> done) {
    peer.publications()
        .findRenewal(
            member, it -> done.accept(it == null ? MemberCertificate.getDefaultInstance() : it));
  }

  @Override
  public void offer(Charter offered) {
    peer.membership().bulletins().publish(Membership.CHARTER_TOPIC, offered.toByteString());
  }
}
