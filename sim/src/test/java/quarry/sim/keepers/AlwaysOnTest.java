package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.keepers.Keepers;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.Machine;

/** Twenty peers that only say that they are steady, beside some that the operator vouches for. */
class AlwaysOnTest {
  private final Bench bench = new Bench(1, 20);

  private List<Station> vouchFor(int count) {
    List<Station> added =
        IntStream.range(0, count)
            .mapToObj(
                i -> bench.world.addMachine(i % 3, bench.world.cooperative().newOwner(i % 3, true)))
            .map(machine -> new Station(bench, machine))
            .toList();
    bench.stations.addAll(added);
    return added;
  }

  @Test
  void aClaimGetsNoSeatWhileAnAlwaysOnPeerIsLeft() {
    List<Station> alwaysOn = vouchFor(9);
    bench.start();
    List<Chain> jobs = Stream.generate(() -> bench.save()).limit(10).toList();
    assertThat(jobs).allMatch(job -> alwaysOn.containsAll(bench.keepersOf(job)));
    alwaysOn.getFirst().machine.crash();
    bench.world.runFor(10_000);
    for (Chain job : jobs) {
      assertThat(bench.keepersOf(bench.seated(job.id())))
          .containsExactlyInAnyOrderElementsOf(alwaysOn.subList(1, 9));
    }
  }

  @Test
  void tooFewAreJoinedByOthersAndAJobOutlastsTheirSleep() {
    List<Station> alwaysOn = vouchFor(5);
    bench.start();
    Chain job = bench.save();
    assertThat(bench.keepersOf(job)).containsAll(alwaysOn);
    bench.stations.subList(0, 20).forEach(s -> s.machine.pause(Machine.SleepClock.LEAPS));
    bench.finish(job.id());
    bench.assertAnswer(job.id(), alwaysOn.toArray(Station[]::new));
  }

  @Test
  void copiesMoveToPeersThatAreVouchedForLater() {
    List<Station> steady = List.copyOf(bench.stations);
    bench.start();
    Chain job = bench.save();
    bench.finish(job.id());
    // A first keeper owes its copy for days.
    for (Station keeper : bench.keepersOf(job)) {
      bench.world.runFor(20_000);
      keeper.machine.crash();
    }
    bench.world.runFor(20_000);
    vouchFor(8).forEach(Station::boot);
    bench.world.runFor(3_600_000);

    assertThat(steady)
        .filteredOn(it -> it.machine.isUp())
        .filteredOn(it -> !it.machine.env().disk().keys(Keepers.KEPT_TABLE).isEmpty())
        .isEmpty();
  }

  @Test
  void aLaptopOfAMemberWhoIsVouchedForGetsNoSeatAndStrangersStillFindOldJobs() {
    bench.start();
    Chain old = bench.save();
    bench.finish(old.id());
    bench.assertAnswer(old.id());
    List<Station> added = vouchFor(14);
    added.getFirst().machine.setSteady(false);
    added.forEach(Station::boot);
    bench.world.runFor(20_000);
    bench.assertAnswer(old.id(), added.getLast());
    for (int i = 0; i < 10; i++) {
      assertThat(bench.keepersOf(bench.save())).isSubsetOf(added.subList(1, 14));
    }
  }
}
