package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.core.members.Member;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.Message;
import quarry.wire.Stand;

/** Jobs that only some of their first keepers hold: which are completed, and which must not be. */
class HalfSavedTest {
  private static final long TWO_HOURS_MS = 2 * 3_600_000;

  @Test
  void fourHoldItThreeHaveRestartedWithoutItAndOneIsGone() {
    Bench bench = new Bench(1, 12).start();
    Chain job = sign(bench);
    List<Station> keepers = bench.keepersOf(job);
    keepers.subList(4, 8).forEach(keeper -> keeper.machine.powerOff());
    assertThat(retry(bench, job)).isInstanceOf(Submitted.Unknown.class);
    keepers.subList(4, 7).forEach(keeper -> keeper.machine.restart());
    assertSavedAndAnswered(bench, job);
  }

  @Test
  @ExpectedToFail(
      value = "its keepers cannot tell it from an acknowledged job whose other keepers are cut off",
      withExceptions = AssertionError.class)
  void aJobThatCanNeverBeSavedHoldsNoKeeperBack() {
    Bench bench = new Bench(1, 13).start();
    Chain job = sign(bench);
    List<Station> keepers = bench.keepersOf(job);
    keepers.subList(4, 8).forEach(keeper -> keeper.machine.powerOff());
    retry(bench, job);
    bench.world.runFor(60_000);
    assertThat(bequeath(bench, keepers.getFirst())).isZero();
  }

  /** The first four keepers hear just what they do if the others never got the job. */
  @Test
  void aSavedJobHoldsBackKeepersThatHaveNeverHeardFromAQuorum() {
    Bench bench = new Bench(1, 13).start();
    Chain job = sign(bench);
    List<Station> keepers = bench.keepersOf(job);
    SimNetwork.Undo cut =
        bench.world.network().filter((_, _, message) -> !message.getKeepers().hasStand());
    assertThat(retry(bench, job)).isEqualTo(new Submitted.Saved(job.id()));
    keepers.subList(4, 8).forEach(keeper -> keeper.machine.powerOff());
    cut.undo();
    bench.world.runFor(60_000);
    assertThat(bench.ran).isEmpty();
    assertThat(bequeath(bench, keepers.getFirst())).isOne();
  }

  @Test
  void keepersMayLeaveAHalfSavedJobOnceFourOthersHaveLeftInGoodOrder() {
    Bench bench = new Bench(1, 13).start();
    Chain job = sign(bench);
    List<Station> keepers = bench.keepersOf(job);
    keepers.subList(4, 8).forEach(it -> it.membership.leaveForGood(it.machine::powerOff));
    bench.world.runFor(5_000);
    assertThat(retry(bench, job)).isInstanceOf(Submitted.Unknown.class);
    assertThat(keepers.subList(0, 4))
        .allMatch(it -> it.sitsIn(job))
        .allMatch(it -> bequeath(bench, it) == 0);
  }

  @Test
  void orOnceItsOwnerHasCancelledIt() {
    Bench bench = new Bench(1, 13).start();
    Chain job = cancelHalfSaved(bench);
    assertThat(bench.keepersOf(job).subList(0, 4))
        .allMatch(it -> it.sitsIn(job))
        .allMatch(it -> bequeath(bench, it) == 0);
  }

  @Test
  void aCancelledJobWithNoQuorumExpiresAndNeverGetsAnotherEnd() {
    Bench bench = new Bench(1, 13);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(120_000));
    Chain job = bench.start().save();
    bench.world.runFor(5_000);
    List<Station> away = bench.keepersOf(job).subList(4, 8);
    away.forEach(it -> it.machine.powerOff());
    bench.<Answer<JobStatus>>await(done -> bench.client().cancel(job.id(), done), 10_000);
    bench.world.runFor(150_000);
    assertThat(bench.up()).noneMatch(it -> it.sitsIn(job));

    away.forEach(it -> it.machine.restart());
    bench.finish(job.id());
    bench.world.runFor(60_000);
    assertThat(bench.count("keepers_ends")).isZero();
  }

  @Test
  void jobsThatNobodyCanEndDoNotLockTheirResearcherOut() {
    KeeperLimits.Load one = new KeeperLimits.Load(1, 1000, 1 << 30);
    Bench bench = new Bench(1, 12, new KeeperLimits(one, one)).start();
    cancelHalfSaved(bench);
    bench.save();
  }

  private static Chain cancelHalfSaved(Bench bench) {
    Chain job = sign(bench);
    bench.keepersOf(job).subList(4, 8).forEach(keeper -> keeper.machine.powerOff());
    assertThat(retry(bench, job)).isInstanceOf(Submitted.Unknown.class);
    bench.<Answer<JobStatus>>await(done -> bench.client().cancel(job.id(), done), 10_000);
    bench.world.runFor(10_000);
    return job;
  }

  private static int bequeath(Bench bench, Station keeper) {
    return bench.<Integer>await(done -> keeper.keepers.bequeath(done::accept), 90_000);
  }

  @Test
  void theSameWhenAllHaveRestartedAndTheOwnerNeverRetries() {
    Bench bench = new Bench(2, 8).start();
    Chain job = sign(bench);
    List<Station> keepers = bench.keepersOf(job);
    keepers.subList(4, 8).forEach(keeper -> keeper.machine.powerOff());
    assertThat(retry(bench, job)).isInstanceOf(Submitted.Unknown.class);
    keepers.subList(0, 4).forEach(keeper -> keeper.machine.powerOff());
    keepers.subList(0, 7).forEach(keeper -> keeper.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aJobThatRanUnacknowledgedAndThenLostTwoDisksIsNotRefused() {
    Bench bench = new Bench(1, 8).start();
    Chain job = sign(bench);
    List<Station> keepers = bench.keepersOf(job);
    keepers.subList(5, 8).forEach(keeper -> keeper.machine.powerOff());
    assertThat(retry(bench, job)).isInstanceOf(Submitted.Unknown.class);
    assertThat(bench.ran).contains(job.id());
    for (Station keeper : keepers.subList(0, 2)) {
      keeper.machine.crash();
      keeper.machine.disk().restore(SimDisk.Snapshot.EMPTY);
    }
    keepers.stream().filter(k -> !k.machine.isUp()).forEach(k -> k.machine.restart());
    assertSavedAndAnswered(bench, job);
  }

  @Test
  void aJobThatReachedNobodyIsSavedHoursLaterByKeepersThatHaveAllRestarted() {
    Bench bench = new Bench(1, 8).start();
    Chain job = sign(bench);
    bench.stations.forEach(station -> station.machine.powerOff());
    bench.world.runFor(TWO_HOURS_MS);
    bench.stations.forEach(station -> station.machine.restart());
    bench.world.runFor(4_000);
    assertSavedAndAnswered(bench, job);
  }

  @Test
  void aSavedJobOutlivesTwoLossesALiarAndAKeeperThatNeverGotIt() {
    Bench bench = new Bench(1, 8);
    Station liar = bench.stations.get(1);
    boolean[] silent = {false};
    liar.machine.wrap(env ->
        env.withNetwork((to, message) -> {
          if (!silent[0] || !message.hasKeepers()) {
            env.network().send(to, message);
          }
        }));
    bench.start();
    Chain job = sign(bench);
    Station missed = bench.stations.getFirst();
    SimNetwork.Undo cut = bench.world.network().cut((_, to) -> to.equals(missed.machine));
    assertThat(retry(bench, job)).isEqualTo(new Submitted.Saved(job.id()));
    silent[0] = true;
    bench.stations.subList(2, 4).forEach(station -> station.machine.powerOff());
    cut.undo();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aSavedJobIsNotGivenUpOnTheWordOfTwoEmptyDisksAKeeperThatNeverGotItAndALiar() {
    Bench bench = new Bench(1, 8);
    Station liar = bench.stations.get(1);
    boolean[] denies = {false};
    liar.machine.wrap(env ->
        env.withNetwork((to, message) -> {
          Message.Builder told = message.toBuilder();
          if (denies[0] && message.getKeepers().hasStand()) {
            told.getKeepersBuilder().getStandBuilder().setStatus(Stand.Status.BLANK);
          }
          env.network().send(to, told.build());
        }));
    bench.start();
    Chain job = sign(bench);
    Station missed = bench.stations.getFirst();
    missed.machine.powerOff();
    assertThat(retry(bench, job)).isEqualTo(new Submitted.Saved(job.id()));
    denies[0] = true;
    for (Station station : bench.stations.subList(2, 4)) {
      station.machine.crash();
      station.machine.disk().restore(SimDisk.Snapshot.EMPTY);
      station.machine.restart();
    }
    missed.machine.restart();
    bench.world.runFor(90_000);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void firstKeepersThatWereCrowdedOutStillKnowTheEndSoAReplayDecidesNothing() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    List<Station> first = List.copyOf(bench.stations);
    bench.<Answer<JobStatus>>await(done -> bench.client().cancel(job.id(), done), 10_000);
    do {
      for (int i = 0; i < 40; i++) {
        bench.join();
      }
      bench.world.runFor(10_000);
    } while (crowdedOut(first, job).size() <= 5);
    first.forEach(station -> station.machine.leapClock(TWO_HOURS_MS));
    bench.world.runFor(30_000);
    List<Station> crowdedOut = crowdedOut(first, job);
    bench.stations.forEach(station -> station.machine.powerOff());
    crowdedOut.forEach(station -> station.machine.restart());
    assertThat(bench.up()).as("enough to catch up from each other").hasSizeGreaterThan(5);

    bench.ran.clear();
    bench.finish(job.id());
    assertThat(retry(bench, job)).isEqualTo(new Submitted.Saved(job.id()));
    assertThat(bench.end(job.id()).state()).isEqualTo(JobListing.State.CANCELLED);
    assertThat(bench.ran).isEmpty();
  }

  @Test
  void aHalfSavedJobIsGivenUpOnceItIsTooOldToBeSaved() {
    Bench bench = new Bench(1, 8);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(60_000));
    bench.start();
    Chain job = sign(bench);
    List<Station> away = bench.stations.subList(0, 4);
    away.forEach(keeper -> keeper.machine.powerOff());
    assertThat(retry(bench, job)).isInstanceOf(Submitted.Unknown.class);
    bench.world.runFor(60_000);
    away.forEach(keeper -> keeper.machine.restart());
    bench.world.runFor(10_000);
    assertThat(retry(bench, job)).isInstanceOf(Submitted.Refused.class);
    assertThat(bench.stations).allMatch(station -> station.keepers.seats().isEmpty());
    assertThat(bench.ran).isEmpty();
  }

  @Test
  void halfSavedJobsOfABurstDoNotKeepEachOtherOut() {
    KeeperLimits.Load few = new KeeperLimits.Load(5, 1000, 1 << 30);
    Bench bench = new Bench(0, 8, new KeeperLimits(few, few)).start();
    bench.world.network().setWeather(new SimNetwork.Weather(0, 0, 300));
    List<Bench.Attempt> attempts = bench.burstOfSigned(200);
    attempts.forEach(attempt -> bench.finish(bench.ticketOf(attempt).id()));
    bench.world.runFor(400_000);
    assertThat(bench.stations).allMatch(station -> station.keepers.seats().isEmpty());
    assertSavedAndAnswered(bench, bench.ticketOf(attempts.getLast()));
  }

  private static List<Station> crowdedOut(List<Station> keepers, Chain job) {
    List<PeerId> closest =
        keepers
            .getFirst()
            .membership
            .members()
            .closestAcrossCampuses(Job.keepersKey(job.id().a()), 8, _ -> true)
            .stream()
            .map(Member::peer)
            .toList();
    return keepers.stream().filter(station -> !closest.contains(station.machine.id())).toList();
  }

  private static Chain sign(Bench bench) {
    JobRecord ticket =
        bench.await(done -> bench.client().sign(bench.draft().build(), done, _ -> {}), 10_000);
    return Chain.verify(ticket, bench.signatures());
  }

  private static Submitted retry(Bench bench, Chain job) {
    return bench.retry(bench.client(), job.record());
  }

  private static void assertSavedAndAnswered(Bench bench, Chain job) {
    assertThat(retry(bench, job)).isEqualTo(new Submitted.Saved(job.id()));
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }
}
