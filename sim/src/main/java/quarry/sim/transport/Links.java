package quarry.sim.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.RateLimit;
import quarry.core.transport.LinkRules;
import quarry.sim.world.Machine;
import quarry.sim.world.Socket;

/** Every connection of a peer: it opens and admits them, and keeps them within the limits. */
final class Links {
  /** Each way: TLS with its certificate, and the hello with its credential. */
  private static final int HANDSHAKE_BYTES = 1250;

  /** At each end, on the thread of the handshakes. See journal/handshakes.md for both figures. */
  private static final long HANDSHAKE_MS = 2;

  /** At each end, for the peer's own thread to take the link over. */
  private static final long ADMISSION_US = 400;

  /** Those of TCP and TLS. The hellos take a third. */
  private static final int OPENING_ROUND_TRIPS = 2;

  private final SimTransport owner;
  private final Machine machine;
  private final Clock clock;
  private final RateLimit dials = RateLimit.perSecond(LinkRules.DIALS_PER_SECOND);
  private final List<Link> open = new ArrayList<>();

  /** Holds every open link that is slow, so that a relay need not look through hundreds. */
  private final Set<Link> latelySlow = new LinkedHashSet<>();

  private long dialsDueUntilMs = Long.MIN_VALUE;
  private long shakingUntilMs = Long.MIN_VALUE;

  Links(SimTransport owner) {
    this.owner = owner;
    machine = owner.machine;
    clock = owner.clock;
  }

  List<Link> all() {
    return List.copyOf(open);
  }

  int size() {
    return open.size();
  }

  void forget(Link link) {
    open.remove(link);
    latelySlow.remove(link);
  }

  void noteSlow(Link link) {
    if (open.contains(link)) {
      latelySlow.add(link);
    }
  }

  void addSlowSendersTo(Set<PeerId> senders) {
    for (Link link : latelySlow) {
      if (link.sendsSlowly()) {
        senders.add(link.peer());
      }
    }
  }

  /** Whether this machine's own line may be full. */
  boolean isCrowded() {
    latelySlow.removeIf(link -> !link.isSlow());
    return !latelySlow.isEmpty();
  }

  /** Later, a link is added to the routes, or else the action runs. */
  void dial(Machine to, String address, Runnable failed) {
    if (dialsDueUntilMs > clock.nowMs() + LinkRules.MAX_DIAL_DELAY_MS || machine.line().isShut()) {
      clock.after(0, failed);
      return;
    }
    long delayMs = dials.book(clock.nowMs(), 1);
    dialsDueUntilMs = clock.nowMs() + delayMs;
    clock.after(delayMs, () -> connect(to, address, failed));
  }

  private void connect(Machine to, String address, Runnable failed) {
    machine.monitor().count("net_dials", 1);
    Socket socket = new Socket(machine, to);
    var network = machine.world().network();
    if (!answersAt(to, address)
        || !to.isPowered()
        || to.isPaused()
        || network.isCut(machine, to)
        || network.isCut(to, machine)) {
      clock.after(LinkRules.CONNECT_TIMEOUT_MS, failed);
    } else if (!to.isUp()) {
      clock.after(socket.roundTripUs() / 1000, failed);
    } else {
      Link mine = new Link(owner, socket, true);
      Links theirs = owner.transportOf(to).links;
      Clock.Timer timeout = clock.after(LinkRules.HANDSHAKE_TIMEOUT_MS, failed);
      Answer answer =
          new Answer() {
            @Override
            public void welcome(Link end) {
              timeout.cancel();
              mine.joinTo(end);
              if (hasRoom()) {
                admit(mine);
              } else {
                mine.breakOff();
                failed.run();
              }
            }

            @Override
            public void busy() {
              timeout.cancel();
              failed.run();
            }
          };
      clock.after(
          OPENING_ROUND_TRIPS * socket.roundTripUs() / 1000,
          () -> shakeHands(() -> sayHello(socket, () -> theirs.accept(machine, mine, answer))));
    }
  }

  /** Each campus is one network, inside which NAT stops nobody. */
  private boolean answersAt(Machine to, String address) {
    return to.address().equals(address)
        ? !to.line().isBehindNat()
        : to.campus() == machine.campus() && campusAddressOf(to).equals(address);
  }

  static String campusAddressOf(Machine machine) {
    return "inside-" + machine.address();
  }

  /** Runs on the dialler's thread. */
  private interface Answer {
    void welcome(Link end);

    void busy();
  }

  private void accept(Machine dialler, Link theirs, Answer answer) {
    Socket socket = new Socket(machine, dialler);
    if (shakingUntilMs >= clock.nowMs() + LinkRules.MAX_HANDSHAKES * HANDSHAKE_MS) {
      machine.monitor().count("net_strangers_turned_away", 1);
      socket.send(TrafficKinds.HANDSHAKES, TrafficKinds.HANDSHAKES, 0, answer::busy);
      return;
    }
    shakeHands(() -> {
      if (hasRoom()) {
        Link mine = new Link(owner, socket, false);
        mine.joinTo(theirs);
        sayHello(socket, () -> answer.welcome(mine));
        admit(mine);
      } else {
        sayHello(socket, answer::busy);
      }
    });
  }

  private void shakeHands(Runnable done) {
    shakingUntilMs = Math.max(shakingUntilMs, clock.nowMs()) + HANDSHAKE_MS;
    clock.after(shakingUntilMs - clock.nowMs(), done);
  }

  private void sayHello(Socket socket, Runnable arrived) {
    machine.thread().as(TrafficKinds.HANDSHAKES, () -> machine.spend(ADMISSION_US));
    socket.send(TrafficKinds.HANDSHAKES, TrafficKinds.HANDSHAKES, HANDSHAKE_BYTES, arrived);
  }

  private boolean hasRoom() {
    return open.size() < LinkRules.MAX_LINKS;
  }

  private void admit(Link link) {
    open.add(link);
    if (link.isSlow()) {
      noteSlow(link);
    }
    owner.relaying.opened(link);
    if (open.size() > LinkRules.makesRoomAbove(LinkRules.MAX_LINKS)) {
      machine.monitor().count(SimTransport.LINKS_EVICTED, 1);
      open.stream()
          .filter(Link::isOpen)
          .max(Comparator.comparingDouble(Link::dispensability))
          .ifPresent(Link::retire);
    }
  }

  void tick() {
    boolean crowded = isCrowded();
    List<Link> quiet = new ArrayList<>();
    int kept = 0;
    for (Link link : all()) {
      if (crowded) {
        link.tellCrowded(open.size() <= LinkRules.LINKS_TOLD_AT_ONCE);
      }
      link.tick();
      if (link.isOpen()) {
        kept++;
        if (link.idleTicks() >= LinkRules.SPARE_AFTER_TICKS) {
          quiet.add(link);
        }
      }
    }
    int most = LinkRules.keeps(LinkRules.IDLE_LINKS, kept - quiet.size());
    quiet.sort(Comparator.comparingInt(Link::idleTicks).reversed());
    for (Link link : quiet) {
      if (kept-- > most || link.idleTicks() >= LinkRules.IDLE_AFTER_TICKS) {
        link.retire();
      }
    }
  }
}
