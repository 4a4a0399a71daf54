package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.core.transport.Bundles;
import quarry.sim.world.Costs;
import quarry.sim.world.SimDisk;
import quarry.wire.Message;

/** Keepers with many jobs that wait. */
class BacklogTest {
  private static final KeeperLimits.Load FULL = KeeperLimits.DEFAULT.perKeeper();

  /** Twice what a real peer spends while its messages come in bulk: see journal/backlogs.md. */
  private static final Costs HALF_A_CORE = new Costs(180, 120, 220, 0, 0, 0);

  private final Bench bench = new Bench(1, 10, new KeeperLimits(FULL, FULL)).start();

  @Test
  void twoThousandJobsOutliveTwoPairsOfLossesOnHalfACore() {
    loseTwoPairs(2_000, HALF_A_CORE);
  }

  @Test
  @ExpectedToFail(
      value = "a keeper admits as many jobs however slow it is",
      withExceptions = AssertionError.class)
  void soDoFewerOnAFifthOfThat() {
    loseTwoPairs(800, new Costs(900, 600, 1_100, 0, 0, 0));
  }

  private void loseTwoPairs(int count, Costs costs) {
    List<Chain> jobs = save(count);
    bench.world.setCosts(costs);
    for (int first = 8; first >= 6; first -= 2) {
      bench.stations.subList(first, first + 2).forEach(station -> station.machine.powerOff());
      bench.world.runFor(20_000);
    }
    for (Chain job : jobs) {
      bench.finish(job.id());
      bench.world.runFor(20);
    }
    bench.world.runFor(60_000);
    assertThat(bench.up()).allMatch(station -> station.keepers.seats().isEmpty());
  }

  @Test
  void theJobsThatLostTwoKeepersAreSafeBeforeMostOthersAreSeenTo() {
    save(900);
    bench.world.setCosts(new Costs(360, 240, 440, 0, 0, 0));
    List<Station> lost = bench.stations.subList(8, 10);
    long singly = jobsThatLack(1, lost);
    lost.forEach(station -> station.machine.powerOff());
    for (int s = 0; s < 30 && jobsThatLack(2, lost) > 32; s++) {
      bench.world.runFor(1_000);
    }
    assertThat(jobsThatLack(1, lost)).isGreaterThan(singly / 2);
  }

  private long jobsThatLack(int keepers, List<Station> lost) {
    return bench.stations.subList(0, 8).stream()
        .flatMap(station -> station.keepers.seats().stream())
        .filter(job ->
            keepers
                == lost.stream().filter(it -> job.committee().seatOf(it.machine.id()) >= 0).count())
        .map(Chain::id)
        .distinct()
        .count();
  }

  @Test
  void seatsThatWaitCauseAlmostNoTraffic() {
    save(600);
    AtomicInteger sent = new AtomicInteger();
    bench
        .world
        .network()
        .filter((_, _, message) -> {
          sent.addAndGet((int) Bundles.open(message).stream().filter(Message::hasKeepers).count());
          return true;
        });
    bench.world.runFor(120_000);
    assertThat(sent.get() / 120 / bench.stations.size()).as("a peer's in a second").isLessThan(10);
  }

  @Test
  void aKeeperThatLostItsDiskIsGivenItsRestingSeatsBack() {
    save(300);
    Station emptied = bench.stations.getLast();
    int seats = emptied.keepers.seats().size();
    emptied.machine.crash();
    emptied.machine.disk().restore(SimDisk.Snapshot.EMPTY);
    emptied.boot();
    bench.world.runFor(20_000);
    assertThat(emptied.keepers.seats()).hasSizeGreaterThanOrEqualTo(seats);
  }

  @Test
  void keepersAreBusyUntilTheyHaveCaughtUpWithTheirHandOvers() {
    save(600);
    bench.world.setCosts(Costs.MEASURED);
    bench.stations.subList(8, 10).forEach(station -> station.machine.powerOff());
    assertThat(bench.world.runUntil(() -> bench.count("keepers_handovers") > 800, 20_000)).isTrue();
    assertThat(bench.submit(bench.client(), bench.draft()).reply)
        .isInstanceOfSatisfying(
            Submitted.Busy.class, busy -> assertThat(busy.reason()).contains("being replaced"));

    bench.world.runFor(30_000);
    assertThat(bench.submit(bench.client(), bench.draft()).reply)
        .isInstanceOf(Submitted.Saved.class);
  }

  private List<Chain> save(int count) {
    List<Chain> jobs = Stream.generate(bench::save).limit(count).toList();
    bench.world.runFor(15_000);
    return jobs;
  }
}
