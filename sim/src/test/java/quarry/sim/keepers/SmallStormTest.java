package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.keepers.Shape;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;

/** A {@link StormTest} on grids with few or no heirs, which lose as many disks as they may. */
class SmallStormTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8})
  void disksAreEmptiedAndRestoredAgainAndAgain(int members) {
    StormTest.seeds(4).forEach(seed -> play(new ForgetfulStorm(seed, members)));
  }

  private static void play(StormTest.Storm storm) {
    assertThatCode(storm::play).as("seed %d", storm.seed).doesNotThrowAnyException();
  }

  /** Up to c machines forget, whenever the draw falls on them. */
  private static final class ForgetfulStorm extends StormTest.Storm {
    private final Set<Machine> victims = new HashSet<>();
    private final int most;

    ForgetfulStorm(int seed, int members) {
      super(seed, _ -> new Bench(seed, members));
      most = Shape.forOwners(members).crashed();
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
