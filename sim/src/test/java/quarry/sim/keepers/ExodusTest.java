package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.Machine;

/** Many keepers go at about the same time, each after a warning. */
class ExodusTest {
  @ParameterizedTest(name = "{2} of {0} leave within {3} ms, and {1} have joined")
  @CsvSource({"14, 7, 9, 8000", "14, 7, 9, 1000", "14, 7, 14, 1", "12, 0, 6, 1"})
  void noJobIsStranded(int peers, int newcomers, int leavers, int withinMs) {
    StormTest.seeds(2)
        .forEach(seed -> {
          Bench bench = new Bench(seed, peers).start();
          List<Chain> jobs = Stream.generate(() -> bench.save()).limit(10).toList();
          List<Station> first = new ArrayList<>(bench.stations);
          for (int i = 0; i < newcomers; i++) {
            bench.join();
          }
          bench.world.runFor(10_000);
          Random random = new Random(seed);
          Collections.shuffle(first, random);
          for (Station leaver : first.subList(0, leavers)) {
            bench.world.after(
                random.nextInt(withinMs),
                () -> leaver.leave(() -> bench.world.after(100, leaver.machine::powerOff)));
          }
          bench.world.runFor(withinMs + 5000);
          assertThat(bench.up()).hasSize(peers + newcomers - leavers);
          for (Chain job : jobs) {
            bench.finish(job.id());
            bench.assertAnswer(job.id());
          }
        });
  }

  @Test
  void aKeeperThatWakesKeepsTheSeatThatNobodyTookAndTakesNewOnes() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    Station sleeper = bench.keepersOf(job).getFirst();
    bench.<Boolean>await(done -> sleeper.keepers.leave(() -> done.accept(true)), 4000);
    sleeper.machine.pause(Machine.SleepClock.STANDS_STILL);
    bench.world.runFor(60_000);
    sleeper.machine.resume();
    sleeper.keepers.stay();
    bench.world.runFor(20_000);
    bench.join();
    bench.world.runFor(20_000);
    assertThat(sleeper.sitsIn(job)).isTrue();
    bench.stations.getLast().machine.crash();
    bench.world.runFor(10_000);
    assertThat(bench.keepersOf(bench.save())).contains(sleeper);
  }
}
