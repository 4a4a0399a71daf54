package quarry.lab.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import quarry.core.kernel.Timings;
import quarry.lab.peer.LabPeer;
import quarry.lab.script.Conduct;
import quarry.lab.script.Fault;
import quarry.lab.script.Fault.Kind;

/** Injects this machine's share of the faults. */
public final class Saboteur {
  private static final Duration JOIN_PATIENCE = Duration.ofMinutes(2);

  /** A peer that is warned of a sleep has handed over by then. */
  private static final long WARNING_MS = Timings.LEAVE_MS + 500;

  private final Fleet fleet;
  private final Consumer<String> log;
  private final AtomicInteger injected = new AtomicInteger();

  public Saboteur(Fleet fleet, Consumer<String> log) {
    this.fleet = fleet;
    this.log = log;
  }

  public int injected() {
    return injected.get();
  }

  public boolean isHere(Fault fault) {
    return fault.kind() == Kind.CUT
        || fault.kind() == Kind.BEHEAD
        || fleet.layout.isHere(fault.target());
  }

  /** Returns when the fault is over. */
  public void inject(Fault fault) throws IOException, InterruptedException {
    if (fault.kind() == Kind.CUT) {
      injected.addAndGet(fleet.layout.share() == 0 ? 1 : 0);
      log.accept("CUT of the campuses before number " + fault.target());
      fleet.cut(fault.target());
      Thread.sleep(fault.forMs());
      fleet.cut(0);
      return;
    }
    List<Machine> victims =
        fault.kind() == Kind.BEHEAD
            ? shallowest(fault.target())
            : List.of(fleet.machine(fault.target()));
    victims.forEach(victim -> victim.fault.lock());
    try {
      injected.addAndGet(victims.size());
      victims.forEach(victim -> log.accept(fault.kind() + " peer " + victim.index));
      List<Repair> repairs = new ArrayList<>();
      for (Machine victim : victims) {
        repairs.add(strike(fault.kind(), victim));
      }
      Thread.sleep(fault.forMs());
      for (Repair repair : repairs) {
        repair.run();
      }
    } finally {
      victims.forEach(victim -> victim.fault.unlock());
    }
  }

  /**
   * The peers go without a word, as machines do that lose power: unlike a kill, this closes no
   * socket. Only {@link #replace} fills their places.
   */
  public void vanish(List<Integer> peers) throws IOException, InterruptedException {
    Machine.pauseAll(peers.stream().map(fleet::machine).toList());
    injected.addAndGet(peers.size());
  }

  public void behave(List<Integer> peers, Conduct conduct) throws IOException {
    for (int peer : peers) {
      fleet.machine(peer).behave(conduct);
    }
    injected.addAndGet(conduct.equals(Conduct.HONEST) ? 0 : peers.size());
  }

  /** The peer will hang once it has sent so many messages with a keeper's vote. */
  public void hangWhileVoting(int peer, int votes) throws IOException {
    fleet.machine(peer).cue(LabPeer.Cue.HANG_WHILE_VOTING, "" + votes);
  }

  public boolean hangs(int peer) throws IOException {
    return fleet.machine(peer).hangs();
  }

  /**
   * Deletes the peers' disks, and returns when new owners' machines have joined in their places.
   */
  public void replace(List<Integer> peers) throws IOException, InterruptedException {
    List<Repair> repairs = new ArrayList<>();
    for (int peer : peers) {
      repairs.add(strike(Kind.REPLACE, fleet.machine(peer)));
    }
    for (Repair repair : repairs) {
      repair.run();
    }
    for (int peer : peers) {
      fleet.await(fleet.machine(peer), fleet.setup.peers(), Instant.now().plus(JOIN_PATIENCE));
    }
  }

  private static Repair strike(Kind kind, Machine victim) throws IOException, InterruptedException {
    return switch (kind) {
      case CRASH, BEHEAD -> {
        victim.kill();
        yield victim::start;
      }
      case REPLACE -> {
        victim.kill();
        victim.wipe();
        yield victim::start;
      }
      case EMPTY_DISK -> {
        victim.kill();
        victim.keepOnlyKeys();
        yield victim::start;
      }
      case OLD_DISK -> {
        Path copy = victim.copyDisk();
        yield () -> {
          victim.kill();
          victim.restoreDisk(copy);
          victim.start();
        };
      }
      case PAUSE -> {
        victim.pause(true);
        yield () -> victim.pause(false);
      }
      case SLEEP -> {
        victim.pause(true);
        yield () -> {
          victim.roam();
          victim.pause(false);
        };
      }
      case SUSPEND -> {
        victim.cue(LabPeer.Cue.DOZE, "true");
        Thread.sleep(WARNING_MS);
        Repair wake = strike(Kind.SLEEP, victim);
        yield () -> {
          wake.run();
          victim.cue(LabPeer.Cue.DOZE, "false");
        };
      }
      case BETRAY -> {
        victim.betray();
        yield () -> {};
      }
      case ROAM -> {
        victim.roam();
        yield () -> {};
      }
      case DELAY -> {
        victim.cue(LabPeer.Cue.DELAY, "" + Fault.DELAY_MS);
        yield () -> victim.cue(LabPeer.Cue.DELAY, "0");
      }
      case CUT -> throw new IllegalArgumentException("a cut strikes a campus");
    };
  }

  private List<Machine> shallowest(int count) throws IOException {
    Map<Machine, Integer> depths = new HashMap<>();
    for (Machine machine : fleet.machines) {
      depths.put(machine, machine.shallowestTask());
    }
    return fleet.machines.stream()
        .sorted(Comparator.comparing(depths::get))
        .limit(count)
        .sorted(Comparator.comparingInt(machine -> machine.index))
        .toList();
  }

  private interface Repair {
    void run() throws IOException, InterruptedException;
  }
}
