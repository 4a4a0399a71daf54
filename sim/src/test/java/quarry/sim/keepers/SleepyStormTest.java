package quarry.sim.keepers;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.sim.world.Machine;

/**
 * A {@link StormTest} in which groups of keepers also warn, sleep and wake, or change their minds.
 */
class SleepyStormTest {
  @Test
  void everyAnswerIsTrueAndEachCommitteeDecidesOnce() {
    StormTest.seeds(8).forEach(seed -> new SleepyStorm(seed).play());
  }

  private static final class SleepyStorm extends StormTest.Storm {
    SleepyStorm(int seed) {
      super(seed);
    }

    @Override
    void trouble(Station station) {
      if (random.nextInt(6) > 0) {
        super.trouble(station);
        return;
      }
      double share = random.nextDouble();
      for (Station other : List.copyOf(bench.stations)) {
        if (other.machine.isAwake() && random.nextDouble() < share) {
          doze(other);
        }
      }
    }

    private void doze(Station station) {
      boolean[] over = {random.nextInt(4) == 0};
      station.membership.setGoing(true);
      station.keepers.leave(() ->
          bench.world.after(
              0,
              () -> {
                if (!over[0]) {
                  station.machine.pause(Machine.SleepClock.STANDS_STILL);
                }
              }));
      later(() -> {
        over[0] = true;
        station.machine.resume();
        if (station.machine.isUp()) {
          station.membership.setGoing(false);
          station.keepers.stay();
        }
      });
    }
  }
}
