package quarry.sim.faults;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import quarry.core.Peer;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.world.Machine;
import quarry.sim.world.Machine.SleepClock;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.SimPayloads;
import quarry.sim.world.World;

/**
 * Injects faults into a grid and counts them. Each ends when its time is up, or at {@link #heal}.
 */
public final class Faults {
  private static final double HOUR_MS = 3_600_000;

  private static final long SUSPEND_DELAY_MS = 5000;

  private final Grid grid;
  private final World world;
  private final RandomGenerator random;
  private final Set<Runnable> repairs = new LinkedHashSet<>();
  private int healings;

  public Faults(Grid grid) {
    this.grid = grid;
    world = grid.world();
    random = world.newRandom();
  }

  /** Ends every fault that can end, and stops those that recur. */
  public void heal() {
    healings++;
    List.copyOf(repairs).forEach(this::repair);
  }

  /** The process dies and starts again. Silently means a loss of power, with no reset of links. */
  public void crash(Host host, boolean silently, long downMs) {
    note(host, (silently ? "loses power for " : "crashes for ") + downMs + " ms");
    if (silently) {
      host.machine().powerOff();
    } else {
      host.machine().crash();
    }
    repairAfter(downMs, host::start);
  }

  /** Every machine loses power at once, and each comes back at its own time within the limit. */
  public void blackout(long maxDownMs) {
    note(_ -> true, "and all others lose power for up to " + maxDownMs + " ms");
    for (Host host : grid.hosts()) {
      if (host.machine().isUp()) {
        host.machine().powerOff();
        repairAfter(1 + random.nextLong(maxDownMs), host::start);
      }
    }
  }

  /** The machine goes for good, disk and all. */
  public void destroy(Host host, boolean silently) {
    note(host, silently ? "vanishes" : "crashes for good");
    host.destroy(silently);
  }

  /** The machine goes for good, and one of a new owner joins on its campus. */
  public Host replace(Host host, boolean silently) {
    destroy(host, silently);
    Host newcomer = grid.addHost(host.machine().campus());
    newcomer.start();
    return newcomer;
  }

  /** An orderly shutdown with hand-over, and a later start. */
  public void shutDown(Host host, long downMs) {
    note(host, "shuts down for " + downMs + " ms");
    int era = healings;
    host.peer()
        .leave(() -> world.after(100, () -> crash(host, false, era == healings ? downMs : 0)));
  }

  /** The machine restarts with its key, but with a disk as it was earlier, or an empty one. */
  public void swapDisk(Host host, SimDisk.Snapshot contents, long downMs) {
    note(host, "gets an old or empty disk");
    host.machine().crash();
    host.machine().disk().restore(contents);
    repairAfter(downMs, host::start);
  }

  public void fillDisk(Host host, long forMs) {
    note(host, "has a full disk for " + forMs + " ms");
    host.machine().disk().setFull(true);
    repairAfter(forMs, () -> host.machine().disk().setFull(false));
  }

  /** With {@link Long#MAX_VALUE}, not even {@link #heal} ends it. */
  public void spoilDisk(Host host, DiskFault fault, long forMs) {
    note(host, "has a disk that is " + fault + " for " + forMs + " ms");
    SimDisk disk = host.machine().disk();
    fault.set(disk, true);
    if (forMs != Long.MAX_VALUE) {
      repairAfter(forMs, () -> fault.set(disk, false));
    }
  }

  /** Its volunteer leaves it so many cores for a time. */
  public void withdrawCores(Host host, int left, long forMs) {
    note(host, "has " + left + " cores for " + forMs + " ms");
    Peer peer = host.peer();
    peer.work().setSlots(left);
    repairAfter(
        forMs,
        () -> {
          if (host.machine().isUp() && peer.equals(host.peer())) {
            peer.work().setSlots(host.slots());
          }
        });
  }

  /** Every step that takes time kills its worker. */
  public void killWorkers(Host host, long forMs) {
    note(host, "has workers that die for " + forMs + " ms");
    host.machine().heap().setAppetite(_ -> Integer.MAX_VALUE);
    repairAfter(forMs, () -> host.machine().heap().setAppetite(_ -> 0));
  }

  /** It has no room for more payloads, though it can still vote. */
  public void cramp(Host host, long forMs) {
    note(host, "has no room for payloads for " + forMs + " ms");
    SimPayloads payloads = host.machine().disk().payloads();
    payloads.setRoomBytes(0);
    repairAfter(forMs, () -> payloads.setRoomBytes(SimPayloads.ROOM_BYTES));
  }

  /** A closed lid, with either kind of clock. */
  public void pause(Host host, long forMs) {
    SleepClock clock = random.nextBoolean() ? SleepClock.LEAPS : SleepClock.STANDS_STILL;
    note(host, "pauses for " + forMs + " ms with a clock that " + clock);
    host.machine().pause(clock);
    repairAfter(forMs, host.machine()::resume);
  }

  /** A closed lid, of which the peer is warned. The system waits for it, but not for long. */
  public void suspend(Host host, long forMs) {
    note(host, "is warned of a suspend");
    Machine machine = host.machine();
    Peer peer = host.peer();
    boolean[] slept = {false};
    Runnable sleep =
        () -> {
          if (!slept[0] && machine.isAwake() && peer.equals(host.peer())) {
            machine.pause(SleepClock.STANDS_STILL);
          }
          slept[0] = true;
        };
    peer.doze(() -> machine.alone(() -> world.after(100, sleep)));
    world.after(SUSPEND_DELAY_MS, sleep);
    repairAfter(
        SUSPEND_DELAY_MS + forMs,
        () -> {
          slept[0] = true;
          machine.resume();
          if (machine.isUp() && peer.equals(host.peer())) {
            peer.wake(host.slots());
          }
        });
  }

  public void roam(Host host) {
    note(host, "changes its address");
    host.roam();
  }

  public void leapClock(Host host, long byMs) {
    note(host, "has its monotonic clock leap " + byMs + " ms");
    host.machine().leapClock(byMs);
  }

  public void shiftWallClock(Host host, long byMs, long forMs) {
    note(host, "has its wall clock off by " + byMs + " ms for " + forMs + " ms");
    host.machine().shiftWallClock(byMs);
    repairAfter(forMs, () -> host.machine().shiftWallClock(-byMs));
  }

  public void slowDown(Host host, double times, long forMs) {
    note(host, "is " + times + " times slower for " + forMs + " ms");
    Machine machine = host.machine();
    machine.setSpeed(machine.speed() / times);
    repairAfter(forMs, () -> machine.setSpeed(machine.speed() * times));
  }

  /** Cuts the machines that pass the test, researchers' included, off from all others. */
  public void split(Predicate<Machine> inside, long forMs) {
    note(inside, "and its side are cut off for " + forMs + " ms");
    repairAfter(forMs, world.network().cut((a, b) -> inside.test(a) != inside.test(b))::undo);
  }

  /** The machines that pass the test still hear the others, but are not heard. */
  public void mute(Predicate<Machine> inside, long forMs) {
    note(inside, "and its side are not heard for " + forMs + " ms");
    repairAfter(forMs, world.network().cut((a, b) -> inside.test(a) && !inside.test(b))::undo);
  }

  /** A split that comes and goes, each for {@code periodMs}. */
  public void flap(Predicate<Machine> inside, long periodMs, int times) {
    split(inside, periodMs);
    if (times > 1) {
      later(2 * periodMs, () -> flap(inside, periodMs, times - 1));
    }
  }

  public void spoilWeather(SimNetwork.Weather weather, long forMs) {
    note(_ -> true, "and all others have " + weather + " for " + forMs + " ms");
    world.network().setWeather(weather);
    repairAfter(forMs, () -> world.network().setWeather(SimNetwork.Weather.CLEAR));
  }

  /** That share of the hosts vanishes each hour, half of them silently, and newcomers join. */
  public void churn(double sharePerHour) {
    recur(sharePerHour, host -> replace(host, random.nextBoolean()));
  }

  /** Applies the fault to random awake hosts at random times, to each at that rate on average. */
  public void recur(double timesPerHour, Consumer<Host> fault) {
    double meanGapMs = HOUR_MS / (timesPerHour * grid.fleet().peers());
    later(
        Math.round(random.nextExponential() * meanGapMs),
        () -> {
          grid.pick(1, host -> host.machine().isAwake()).forEach(fault);
          recur(timesPerHour, fault);
        });
  }

  /** Runs the action after the delay, unless the grid has been healed by then. */
  public void later(long delayMs, Runnable action) {
    int era = healings;
    world.after(
        delayMs,
        () -> {
          if (era == healings) {
            action.run();
          }
        });
  }

  private void repairAfter(long delayMs, Runnable repair) {
    repairs.add(repair);
    world.after(delayMs, () -> repair(repair));
  }

  private void repair(Runnable repair) {
    if (repairs.remove(repair)) {
      repair.run();
    }
  }

  private void note(Predicate<Machine> affected, String what) {
    world.machines().stream()
        .filter(affected)
        .findFirst()
        .ifPresent(machine -> world.log().event(machine, "faults_injected", what));
  }

  private void note(Host host, String what) {
    world.log().event(host.machine(), "faults_injected", what);
  }
}
