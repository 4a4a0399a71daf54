package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;

/** Peers whose databases take writes, but who cannot make the stamp that a vote needs. */
class MuteKeepersTest {
  @Test
  void theyTakeNoSeatInANewJob() {
    Bench bench = new Bench(1, 10).start();
    List<Station> mute = bench.stations.subList(0, 2);
    mute(mute, true);
    assertThat(bench.keepersOf(bench.save())).doesNotContainAnyElementsOf(mute);
    mute(bench.stations.subList(2, 3), true);
    assertThat(bench.submit(bench.client(), bench.draft()).reply)
        .isInstanceOf(Submitted.Busy.class);
  }

  @Test
  void theyArePassedOverAsHeirs() {
    Bench bench = new Bench(1, 16).start();
    Chain job = bench.save();
    bench.world.runFor(10_000);
    List<Station> mute = bench.strangersTo(job).subList(0, 6);
    mute(mute, true);
    bench.keepersOf(job).subList(0, 2).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    bench.awaitWholeCommittee(job.id(), 30_000);
    assertThat(bench.keepersOf(bench.seated(job.id()))).doesNotContainAnyElementsOf(mute);
  }

  @Test
  void aJobThatTheyHoldUpSaysSoAndEndsOnceTheyCanVote() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    List<Station> mute = bench.stations.subList(0, 4);
    mute(mute, true);
    bench.finish(job.id());
    bench.world.runFor(60_000);
    assertThat(bench.status(job.id()).progress().getWaitReason())
        .contains("4 of its keepers cannot store their votes");
    mute(mute, false);
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest(name = "from {0} s")
  @ValueSource(ints = {10, 20, 30})
  void thoseWhoseDisksHangLoseTheirSeatsAndHoldUpNoHandOver(int seconds) {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save();
    bench.world.runFor(seconds * 1_000L);
    List<Station> keepers = bench.keepersOf(job);
    keepers.subList(0, 2).forEach(it -> it.machine.disk().setHung(true));
    for (Station lost : keepers.subList(2, 4)) {
      lost.machine.powerOff();
      bench.world.runFor(35_000);
    }
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aJobEndsOnceAllItsKeepersDisksGoOnAgain() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.stations.forEach(it -> it.machine.disk().setHung(true));
    bench.finish(job.id());
    bench.world.runFor(300_000);
    bench.stations.forEach(it -> it.machine.disk().setHung(false));
    bench.assertAnswer(job.id());
  }

  private static void mute(List<Station> stations, boolean mute) {
    stations.forEach(it -> it.machine.disk().setStampless(mute));
  }
}
