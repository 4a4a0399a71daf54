package quarry.sim.grid;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.Peer;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.sim.history.Waits;
import quarry.sim.liars.FalseGateway;
import quarry.sim.world.Machine;
import quarry.sim.world.Program;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Message;

/** A machine that runs a whole {@link Peer}. It does for the peer what the daemon does. */
public final class Host {
  private static final long REJOIN_CHECK_MS = 5000;
  private static final long NOTICES_MOVE_MS = 1000;

  private final Grid grid;
  private final Machine machine;
  private final int slots;
  private @Nullable Peer peer;
  private @Nullable FalseGateway falseGateway;
  private @Nullable Daemon daemon;
  private Waits.View view = Waits.View.AWAY;
  private BiConsumer<Identity, Message> listener = (_, _) -> {};
  private boolean honest = true;
  private boolean gone;
  private double offered;
  private double busyAsLiar;

  Host(Grid grid, Machine machine, int slots) {
    this.grid = grid;
    this.machine = machine;
    this.slots = slots;
    machine.setCores(slots);
    machine.afterEachEvent(this::observe);
  }

  public Machine machine() {
    return machine;
  }

  /** The listener gets each message before the peer does. */
  public void overhear(BiConsumer<Identity, Message> listener) {
    this.listener = listener;
  }

  public int slots() {
    return slots;
  }

  /** None while it is near its cap on traffic. */
  int offeredSlots() {
    return daemon != null && daemon.isShortOfTraffic() ? 0 : slots;
  }

  /**
   * Gives it a line, a real peer's transport and caps. Call it for every host of the grid, before
   * anything else wraps the machine.
   */
  public Daemon connect(Daemon.Terms terms) {
    daemon = new Daemon(grid, this, terms);
    return daemon;
  }

  public Daemon daemon() {
    return Objects.requireNonNull(daemon, "the host has no line");
  }

  Member.Presence presence() {
    return daemon == null ? machine.member().presence() : daemon.presence();
  }

  /** The peer of the latest boot. */
  public Peer peer() {
    return Objects.requireNonNull(peer, "the host has not been started");
  }

  public boolean isHonest() {
    return honest;
  }

  /** Takes its idle cores out of what the grid is offered, and allows others to shun it. */
  public void markDishonest() {
    honest = false;
    machine.monitor().excuseFromInvariants();
    observe();
  }

  /** Makes it a lying gateway. */
  public void serveThrough(FalseGateway liar) {
    falseGateway = liar;
  }

  void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    if (falseGateway == null) {
      peer().serve(client, request, reply);
    } else {
      falseGateway.serve(request, reply, truth -> peer().serve(client, request, truth));
    }
  }

  public boolean isGone() {
    return gone;
  }

  /** The machine goes for good, with its disk and key. */
  public void destroy(boolean silently) {
    gone = true;
    if (silently) {
      machine.powerOff();
    } else {
      machine.crash();
    }
  }

  /** Moves to another address, tells the grid, and soon makes its links anew. */
  public void roam() {
    if (daemon != null) {
      // It sees to the rest at its next tick.
      machine.changeAddress();
      return;
    }
    Runnable redial = machine.world().network().redial(machine);
    machine.changeAddress();
    machine.env().clock().after(NOTICES_MOVE_MS, redial);
    peer().membership().announce(machine.member().presence());
  }

  /** Boots the machine, unless it is running or gone. */
  public void start() {
    if (!gone && !machine.isUp()) {
      machine.boot(this::launch);
    }
  }

  private long spareTrafficBytes() {
    return machine.hasLine() ? machine.line().spareBytes() : Long.MAX_VALUE;
  }

  private Program launch(Env env) {
    Peer started =
        new Peer(env, machine.rosters(), this::spareTrafficBytes, grid.defences(), grid.limits());
    peer = started;
    if (daemon != null) {
      daemon.start(started, env.clock());
    }
    started.start(presence(), grid.contactsFor(this), offeredSlots());
    env.clock().after(REJOIN_CHECK_MS, this::rejoinIfAlone);
    return new Program() {
      @Override
      public void receive(Identity from, Message message) {
        listener.accept(from, message);
        started.receive(from, message);
      }

      @Override
      public void unreachable(PeerId other) {
        started.unreachable(other);
      }

      @Override
      public boolean canDial(Machine other) {
        return other.isFoundIn(started.membership().members());
      }
    };
  }

  private void rejoinIfAlone() {
    if (peer().membership().members().size() <= 1) {
      machine.alone(() -> grid.contactsFor(this).forEach(peer().membership()::introduce));
    }
    machine.env().clock().after(REJOIN_CHECK_MS, this::rejoinIfAlone);
  }

  private void observe() {
    double now = honest && machine.isAwake() ? slots * machine.speed() : 0;
    if (now != offered) {
      grid.offered().change(now - offered);
      offered = now;
    }
    double busy =
        !honest && machine.isAwake()
            ? Math.min(slots, machine.runningSteps()) * machine.speed()
            : 0;
    if (busy != busyAsLiar) {
      double change = busy - busyAsLiar;
      machine.alone(() -> grid.offered().changeCounted(change));
      busyAsLiar = busy;
    }
    if (grid.measuresWaits()) {
      observeWaits();
    }
  }

  /** In a parallel world only a change is worth passing on. It is timed to the millisecond. */
  void observeWaits() {
    Waits.View now =
        honest && machine.isAwake()
            ? Waits.View.of(peer().work().workload(), machine.startedSteps())
            : Waits.View.AWAY;
    if (!machine.world().isParallel() || !now.equals(view)) {
      view = now;
      grid.observe(machine, now);
    }
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
