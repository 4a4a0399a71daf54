package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.FaultTolerance;
import quarry.model.Hash;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;

/** A {@link StormTest} on grids with few or no heirs, which lose as many disks as they may. */
class SmallStormTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8})
  void disksAreEmptiedAndRestoredAgainAndAgain(int members) {
    StormTest.seeds(4).forEach(seed -> play(new ForgetfulStorm(seed, members)));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 7, 8})
  void machinesAreLostForGoodAgainAndAgain(int members) {
    StormTest.seeds(4).forEach(seed -> play(new LosingStorm(seed, members)));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 8})
  void aMemberLeavesForGoodWithNoHeir(int members) {
    StormTest.seeds(4).forEach(seed -> play(new DwindlingStorm(seed, members)));
  }

  private static void play(StormTest.Storm storm) {
    assertThatCode(storm::play).as("seed %d", storm.seed).doesNotThrowAnyException();
  }

  /**
   * The storm pauses now and then. No job may lag by the end of a pause, and it ends with the loss
   * of c machines at once, often in a blackout. Newcomers follow.
   */
  private static final class LosingStorm extends StormTest.Storm {
    private static final int FAULTS_BETWEEN_PAUSES = 20;
    private static final long PAUSE_MS = 60_000;

    private final int most;
    private int faults;

    LosingStorm(int seed, int members) {
      super(seed, _ -> new Bench(seed, members));
      most = FaultTolerance.forOwners(members).crashed();
    }

    @Override
    void lose(Machine machine) {}

    @Override
    void trouble(Station station) {
      if (++faults % FAULTS_BETWEEN_PAUSES != FAULTS_BETWEEN_PAUSES / 2) {
        super.trouble(station);
        return;
      }
      bench.world.runFor(PAUSE_MS / 2);
      // A job that was never acknowledged is not promised to outlive its first keepers.
      attempts.stream()
          .filter(it -> it.reply instanceof Submitted.Unknown)
          .forEach(it -> it.reply = bench.retry(bench.client(), it.ticket));
      Set<Hash> finished = Set.copyOf(bench.outcomes.keySet());
      bench.world.runFor(PAUSE_MS / 2);
      assertThat(finished).noneMatch(bench::isRunning);
      attempts.add(bench.submit(bench.client(), bench.draft()));
      Hash id = bench.ticketOf(attempts.getLast()).id();
      bench.world.after(random.nextInt(20_000), () -> bench.finish(id));
      List<Station> up = new ArrayList<>(bench.up());
      Collections.shuffle(up, random);
      for (Station lost : up.subList(0, most)) {
        lost.machine.powerOff();
        later(bench::join);
      }
      if (random.nextBoolean()) {
        bench.up().forEach(it -> stop(it.machine, it.machine::powerOff));
      }
    }
  }

  /** One member leaves in a lull, which ends about when its seat is vacated. An heir comes last. */
  private static final class DwindlingStorm extends StormTest.Storm {
    private static final int FAULTS_BEFORE = 30;

    private int faults;

    DwindlingStorm(int seed, int members) {
      super(seed, _ -> new Bench(seed, members));
    }

    @Override
    void lose(Machine machine) {}

    @Override
    void rage() {
      super.rage();
      bench.join();
    }

    @Override
    void trouble(Station station) {
      if (++faults != FAULTS_BEFORE) {
        super.trouble(station);
        return;
      }
      bench.world.runFor(60_000);
      Hash id = bench.save().id();
      bench.world.after(random.nextInt(15_000, 60_000), () -> bench.finish(id));
      bench.world.runFor(2_000);
      assertThat(bench.<Integer>await(done -> station.keepers.bequeath(done::accept), 60_000))
          .isZero();
      station.machine.powerOff();
      bench.world.runFor(random.nextInt(15_000, 25_000));
    }
  }

  /** Up to c machines forget, whenever the draw falls on them. */
  private static final class ForgetfulStorm extends StormTest.Storm {
    private final Set<Machine> victims = new HashSet<>();
    private final int most;

    ForgetfulStorm(int seed, int members) {
      super(seed, _ -> new Bench(seed, members));
      most = FaultTolerance.forOwners(members).crashed();
    }

    @Override
    void lose(Machine machine) {
      if (victims.size() < most) {
        victims.add(machine);
      }
      if (victims.contains(machine)) {
        SimDisk.Snapshot backup = machine.disk().snapshot();
        boolean empty = random.nextBoolean();
        later(() -> {
          machine.crash();
          if (empty) {
            machine.disk().restore(SimDisk.Snapshot.EMPTY);
          } else {
            machine.disk().restoreFiles(backup);
          }
          machine.restart();
        });
      }
    }
  }
}
