package quarry.sim.world;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens and breaks the links between machines, and tells each end when it would find out. */
final class Connections {
  private static final long DIAL_TIMEOUT_US = 5_000_000;

  /** How long an open link's messages go unanswered before it counts as broken. */
  private static final long LINK_TIMEOUT_US = 15_000_000;

  /** TCP, TLS and the hellos. */
  private static final int HANDSHAKE_ROUND_TRIPS = 3;

  private static final long HANDSHAKE_CPU_US = 2000;
  private static final int HANDSHAKE_BYTES = 2500;

  private final World world;
  private final SimNetwork network;

  Connections(World world, SimNetwork network) {
    this.world = world;
    this.network = network;
  }

  /** Ends all of a machine's links, with a reset to each other end or in silence. */
  void drop(Machine machine, boolean reset) {
    List<Machine> others = List.copyOf(machine.port.links.keySet());
    machine.port.links.clear();
    for (Machine other : others) {
      Link theirs = other.port.link(machine, world.nowUs());
      if (theirs != null) {
        theirs.stale = true;
        if (reset && !network.isCut(machine, other)) {
          fail(other, machine, theirs, 2 * network.delayUs(machine, other));
        }
      }
    }
  }

  /** The link that will carry a message now, or null if the message is lost. */
  @Nullable Link connect(Machine from, Machine to) {
    long nowUs = from.lane.nowUs;
    long roundTripUs = 2 * network.delayUs(from, to);
    boolean silent =
        !to.isPowered()
            || network.isCut(from, to)
            || to.clocks.pausedForUs(world.nowUs()) > LINK_TIMEOUT_US;
    Link link = from.port.link(to, nowUs);
    if (link == null) {
      long openingUs = HANDSHAKE_ROUND_TRIPS * roundTripUs + network.geography.handshakeUs();
      link = from.port.open(to, nowUs, nowUs + openingUs);
      from.port.dials++;
      silent |= to.isPaused() || network.isCut(to, from);
      if (!from.process().program.canDial(to)) {
        link.stale = true;
        fail(from, to, link, roundTripUs);
      } else if (silent || !to.isUp()) {
        link.stale = true;
        fail(from, to, link, silent ? DIAL_TIMEOUT_US : roundTripUs);
      } else {
        shakeHands(from);
        SimProcess caller = from.process();
        long readyUs = link.readyUs;
        from.lane.tell(to.lane, () -> accept(to, caller, readyUs));
      }
    }
    link.lastUsedUs = nowUs;
    if (!silent && !link.stale) {
      return link;
    }
    fail(from, to, link, silent ? LINK_TIMEOUT_US : roundTripUs);
    return null;
  }

  private static void accept(Machine machine, SimProcess caller, long readyUs) {
    shakeHands(machine);
    Link known = machine.port.link(caller.machine, machine.lane.nowUs);
    if (machine.isUp() && (known == null || known.stale)) {
      machine.port.open(caller.machine, machine.lane.nowUs, readyUs).stale = !caller.alive;
    }
  }

  private static void shakeHands(Machine machine) {
    machine.process().spend(HANDSHAKE_CPU_US);
    machine.port.bytes += HANDSHAKE_BYTES;
  }

  /** After the delay, this end closes the link and tells its program. */
  private static void fail(Machine end, Machine other, Link link, long delayUs) {
    long atUs = end.lane.nowUs + delayUs;
    if (link.failsUs <= atUs) {
      return;
    }
    link.failsUs = atUs;
    SimProcess process = end.process();
    process.afterUs(
        delayUs,
        () -> {
          if (end.port.links.remove(other, link)) {
            process.program.unreachable(other.id());
          }
        });
  }
}
