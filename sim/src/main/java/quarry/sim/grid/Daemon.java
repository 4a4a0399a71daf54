package quarry.sim.grid;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.core.Peer;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.transport.DefaultCaps;
import quarry.core.transport.LinkRules;
import quarry.core.transport.TrafficUse;
import quarry.sim.transport.SimTransport;
import quarry.sim.world.Line;
import quarry.sim.world.Machine;

/**
 * Does for a host what a real peer's daemon does each second: it keeps links and relays, holds the
 * peer to its caps, and announces what changes.
 */
public final class Daemon {
  /**
   * How a machine is connected, and what its owner allows.
   *
   * @param givenAddress whether it was told its address, and so keeps no relays
   */
  public record Terms(
      double mbitPerS,
      boolean behindNat,
      boolean givenAddress,
      long trafficBytesPerDay,
      long diskBytes) {

    /** With the default caps. */
    public static Terms volunteer(double mbitPerS, boolean behindNat) {
      long trafficBytes = (long) DefaultCaps.TRAFFIC_MB_PER_DAY << 20;
      return new Terms(mbitPerS, behindNat, false, trafficBytes, (long) DefaultCaps.DISK_MB << 20);
    }

    public static Terms dedicated(double mbitPerS) {
      long diskBytes = (long) DefaultCaps.DEDICATED_DISK_MB << 20;
      return new Terms(mbitPerS, false, true, Long.MAX_VALUE / 2, diskBytes);
    }

    public Terms withCaps(long trafficBytesPerDay, long diskBytes) {
      return new Terms(mbitPerS, behindNat, givenAddress, trafficBytesPerDay, diskBytes);
    }
  }

  private final Grid grid;
  private final Host host;
  private final Machine machine;
  private final Terms terms;
  private List<PeerId> relays = List.of();
  private @Nullable SimTransport transport;
  private Member.@Nullable Presence announced;
  private BooleanSupplier dropsEnvelope = () -> false;
  private long bytesBeforeToday;
  private boolean shortOfTraffic;

  Daemon(Grid grid, Host host, Terms terms) {
    this.grid = grid;
    this.host = host;
    this.terms = terms;
    machine = host.machine();
    machine.setLine(new Line(terms.mbitPerS(), terms.behindNat()));
    machine.disk().setQuotaBytes(terms.diskBytes());
    machine.wrap(this::connect);
    beginDay();
  }

  public Terms terms() {
    return terms;
  }

  /** It starts with these, as a peer of a grid that has been running for a while has. */
  public void setFirstRelays(List<PeerId> first) {
    relays = first;
  }

  /** As {@link SimTransport#dropEnvelopesWhile}, from its next boot on. */
  public void dropEnvelopesWhile(BooleanSupplier test) {
    dropsEnvelope = test;
  }

  /** Midnight: the count of its traffic starts again. */
  public void beginDay() {
    bytesBeforeToday = machine.line().usedBytes();
    machine.line().setCeilingBytes(bytesBeforeToday + terms.trafficBytesPerDay());
  }

  /** If so, it offers no cores and is not steady. */
  public boolean isShortOfTraffic() {
    return shortOfTraffic;
  }

  public SimTransport transport() {
    return Objects.requireNonNull(transport, "the host has not been started");
  }

  Member.Presence presence() {
    boolean steady = machine.member().presence().steady() && !terms.behindNat() && !shortOfTraffic;
    return new Member.Presence(terms.behindNat() ? "" : machine.address(), relays, steady);
  }

  /** Call it at each boot, before the peer starts. */
  void start(Peer peer, Clock clock) {
    announced = presence();
    transport().serve(peer);
    peer.work().obstacles().setShortOfTraffic(shortOfTraffic);
    machine.disk().payloads().setRoomBytes(machine.disk().spareBytes());
    clock.after(Math.floorMod(machine.id().key().a(), LinkRules.TICK_MS), () -> tick(peer, clock));
  }

  private Env connect(Env env) {
    transport =
        new SimTransport(machine, env.clock(), relays, it -> grid.hostOf(it).daemon().transport());
    transport.dropEnvelopesWhile(dropsEnvelope);
    return env.withNetwork(transport);
  }

  private void tick(Peer peer, Clock clock) {
    clock.atTick(() -> tick(peer, clock));
    long perDay = terms.trafficBytesPerDay();
    transport()
        .tick(
            !terms.givenAddress(),
            new TrafficUse(machine.line().usedBytes(), bytesBeforeToday + perDay, perDay));
    relays = transport().relays();
    long bytesToday = machine.line().usedBytes() - bytesBeforeToday;
    boolean wasShort = shortOfTraffic;
    shortOfTraffic = DefaultCaps.isNearTrafficCap(terms.trafficBytesPerDay(), bytesToday);
    // Each second, since waking gives it its cores back.
    if (shortOfTraffic || wasShort) {
      peer.work().setSlots(host.offeredSlots());
      peer.work().obstacles().setShortOfTraffic(shortOfTraffic);
    }
    long roomBytes = Math.max(0, machine.disk().spareBytes());
    if (roomBytes != machine.disk().payloads().roomBytes()) {
      machine.disk().payloads().setRoomBytes(roomBytes);
    }
    if (!presence().equals(announced)) {
      announced = presence();
      peer.membership().announce(announced);
    }
  }
}
