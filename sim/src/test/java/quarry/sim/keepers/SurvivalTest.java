package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.liars.Cast;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;
import quarry.wire.JobListing;

/** A saved job gets its one result, whatever happens to its keepers. */
class SurvivalTest {
  private enum Moment {
    AT_THE_ACKNOWLEDGEMENT,
    MID_RUN,
    DURING_THE_DECISION
  }

  @Test
  void anyTwoMachinesMayVanishAtAnyMoment() {
    int peers = 9;
    for (Moment moment : Moment.values()) {
      for (int a = 0; a < peers; a++) {
        for (int b = 0; b < a; b++) {
          Bench bench = new Bench(a * peers + b, peers).start();
          Chain job = bench.save(bench.stations.get(a));
          bench.world.runFor(moment == Moment.AT_THE_ACKNOWLEDGEMENT ? 0 : 2_000);
          if (moment == Moment.DURING_THE_DECISION) {
            bench.finish(job.id());
            bench.world.runFor((a * peers + b) % 70);
          }
          bench.stations.get(a).machine.powerOff();
          bench.stations.get(b).machine.crash();
          bench.finish(job.id());
          bench.assertAnswer(job.id(), bench.up().get((a + b) % (peers - 2)));
        }
      }
    }
  }

  @Test
  void pairAfterPairVanishesUntilNoFirstKeeperIsLeft() {
    for (int seed = 0; seed < 6; seed++) {
      Bench bench = new Bench(seed, 16).start();
      Chain job = bench.save();
      List<Station> first = bench.keepersOf(job);
      for (int i = 0; i < first.size(); i += 2) {
        first.get(i).machine.powerOff();
        first.get(i + 1).machine.powerOff();
        bench.awaitWholeCommittee(job.id(), 10_000);
        assertThat(bench.isRunning(job.id())).isTrue();
      }
      bench.finish(job.id());
      bench.up().forEach(station -> bench.assertAnswer(job.id(), station));
    }
  }

  @Test
  void twoMoreMayVanishAtAnyPointOfAHandOver() {
    for (int delayMs = 0; delayMs < 2_500; delayMs += 50) {
      Bench bench = new Bench(delayMs, 14).start();
      Chain job = bench.save();
      bench.world.runFor(1_000);
      bench.keepersOf(job).getLast().machine.crash();
      bench.world.runFor(delayMs);
      // The proposer, and whoever has the seat by now or would get it.
      bench.keepersOf(job).getFirst().machine.powerOff();
      bench.strangersTo(job).get(delayMs / 50 % 6).machine.powerOff();
      bench.awaitWholeCommittee(job.id(), 30_000);
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @Test
  void aStrangerFindsJobsFromTheirIdsAloneAfterEndlessChurn() {
    Bench bench = new Bench(1, 14).start();
    Chain running = bench.save();
    Chain ended = bench.save();
    bench.finish(ended.id());
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 60; i++) {
      Machine victim = bench.up().getFirst().machine;
      if (random.nextBoolean()) {
        victim.crash();
      } else {
        victim.powerOff();
      }
      bench.join();
      bench.world.runFor(random.nextInt(4_000, 12_000));
    }
    assertThat(bench.status(running.id()).chain().epoch()).isGreaterThan(20);
    bench.finish(running.id());
    bench.assertAnswer(running.id());
    bench.assertAnswer(ended.id());
    List<JobListing> listed = Bench.got(bench.await(bench.client()::list, 10_000));
    assertThat(listed).hasSize(2);
  }

  @Test
  void aJobIsFoundAfterNewcomersHaveCrowdedOutItsKeepers() {
    Bench bench = new Bench(1, 8).start();
    List<Chain> jobs = List.of(bench.save(), bench.save(), bench.save());
    for (int i = 0; i < 120; i++) {
      bench.join();
      bench.world.runFor(100);
    }
    bench.world.runFor(10_000);
    for (Chain job : jobs) {
      assertThat(bench.status(job.id()).keepersAnswering()).isGreaterThanOrEqualTo(5);
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @Test
  void aKeeperThatLeavesHandsOverFirst() {
    Bench bench = new Bench(1, 18).start();
    Chain job = bench.save();
    for (Station keeper : bench.keepersOf(job)) {
      bench.<Boolean>await(done -> keeper.keepers.leave(() -> done.accept(true)), 3_000);
      keeper.machine.crash();
      assertThat(bench.keepersOf(bench.seated(job.id()))).doesNotContain(keeper);
      bench.awaitWholeCommittee(job.id(), 500);
    }
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aShunnedKeeperAndOneWithAFullDiskAreReplaced() {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save();
    Station shunned = bench.keepersOf(job).get(0);
    Station full = bench.keepersOf(job).get(1);
    full.machine.disk().setFull(true);
    for (Station station : bench.stations) {
      Cast.shun(station.machine, shunned.machine.identity().owner());
    }
    bench.world.runFor(20_000);
    assertThat(bench.keepersOf(bench.seated(job.id()))).doesNotContain(shunned, full);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void theWholeGridMayLosePowerAtAnyMoment() {
    for (int delayMs = 0; delayMs < 120; delayMs += 4) {
      Bench bench = new Bench(delayMs, 10).start();
      Chain ending = bench.save();
      Chain running = bench.save();
      Set<JobListing.State> seen = EnumSet.noneOf(JobListing.State.class);
      bench.finish(ending.id());
      bench.client().cancel(ending.id(), answer -> note(answer, seen));
      bench.world.runFor(delayMs);
      blackOut(bench, new SplittableRandom(delayMs));
      seen.add(bench.end(ending.id()).state());
      assertThat(seen).hasSize(1);
      bench.finish(running.id());
      bench.assertAnswer(running.id());
    }
  }

  @Test
  void theWholeGridMayLosePowerDuringAHandOver() {
    for (int delayMs = 400; delayMs < 1_800; delayMs += 35) {
      Bench bench = new Bench(delayMs, 11).start();
      Chain job = bench.save();
      bench.keepersOf(job).getLast().machine.crash();
      bench.world.runFor(delayMs);
      blackOut(bench, new SplittableRandom(delayMs));
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @Test
  void theFirstPeersBackFromABlackoutDoNotDenyAJob() {
    Bench bench = new Bench(1, 24).start();
    Chain job = bench.save();
    List<Station> early = bench.strangersTo(job);
    bench.stations.forEach(station -> station.machine.powerOff());
    early.forEach(station -> station.machine.restart());
    bench.world.runFor(60_000);
    assertThat(bench.<Answer<JobStatus>>await(d -> bench.client().status(job.id(), d), 10_000))
        .isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void aKeeperThatCouldNotSaveHelpsTheLastFiveThroughARestart() {
    Bench bench = new Bench(1, 8).start();
    Bench.Attempt attempt = bench.begin(bench.client(), bench.draft());
    Chain job = bench.ticketOf(attempt);
    Station full = bench.stations.getFirst();
    full.machine.disk().setFull(true);
    bench.world.runUntil(() -> attempt.reply != null, 9_000);
    assertThat(attempt.reply).isEqualTo(new Submitted.Saved(job.id()));
    bench.stations.subList(1, 3).forEach(station -> station.machine.powerOff());
    bench.stations.get(3).machine.crash();
    bench.stations.get(3).machine.restart();
    full.machine.disk().setFull(false);
    bench.finish(job.id());
    bench.world.runFor(60_000);
    bench.assertAnswer(job.id());
  }

  @Test
  void oldAndEmptyDisksCatchUpAndVoteAgain() {
    Bench bench = new Bench(1, 8).start();
    SimDisk.Snapshot beforeTheJobs = bench.stations.get(0).machine.disk().snapshot();
    Chain ended = bench.save();
    Chain running = bench.save();
    SimDisk.Snapshot beforeTheEnd = bench.stations.get(1).machine.disk().snapshot();
    bench.finish(ended.id());
    bench.world.runFor(5_000);
    swapDisk(bench.stations.get(0), beforeTheJobs);
    swapDisk(bench.stations.get(1), beforeTheEnd);
    for (Station restored : bench.stations.subList(0, 2)) {
      Client only = bench.laptop.client(List.of(restored));
      JobStatus status = Bench.got(bench.await(done -> only.status(ended.id(), done), 10_000));
      assertThat(status.chain().hasEnded()).isTrue();
    }
    bench.world.runFor(15_000);
    // The five that remain are a quorum only with both.
    bench.stations.subList(5, 8).forEach(station -> station.machine.crash());
    bench.finish(running.id());
    bench.assertAnswer(running.id());
  }

  @Test
  void withoutAQuorumTheWorkGoesOnTheEndWaitsAndStatusSaysWhy() {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save();
    bench.world.runFor(1_000);
    List<Station> asleep = bench.keepersOf(job).subList(0, 4);
    asleep.forEach(keeper -> keeper.machine.pause(Machine.SleepClock.LEAPS));
    bench.world.runFor(60_000);
    assertThat(bench.isRunning(job.id())).isTrue();
    bench.finish(job.id());
    bench.world.runFor(60_000);
    JobStatus status = bench.status(job.id(), bench.keepersOf(job).getLast());
    assertThat(status.chain().hasEnded()).isFalse();
    assertThat(status.progress().getWaitReason())
        .contains("only 4 of the job's 8 keepers", "stranded", "submit --resume");
    asleep.forEach(keeper -> keeper.machine.resume());
    bench.assertAnswer(job.id());
  }

  @Test
  void cancellationRacesWithCompletionToOneEnd() {
    Set<JobListing.State> winners = EnumSet.noneOf(JobListing.State.class);
    for (int delayMs = 0; delayMs < 160; delayMs += 4) {
      Bench bench = new Bench(delayMs, 10).start();
      Chain job = bench.save();
      bench.world.network().setWeather(new SimNetwork.Weather(0.1, 0.1, 40));
      Set<JobListing.State> seen = EnumSet.noneOf(JobListing.State.class);
      bench.client().cancel(job.id(), answer -> note(answer, seen));
      bench.world.runFor(delayMs);
      bench.finish(job.id());
      bench.stations.forEach(station -> seen.add(bench.end(job.id(), station).state()));
      assertThat(seen).hasSize(1);
      assertThat(bench.world.runUntil(() -> !bench.isRunning(job.id()), 10_000)).isTrue();
      winners.addAll(seen);
    }
    assertThat(winners).containsExactly(JobListing.State.DONE, JobListing.State.CANCELLED);
  }

  @Test
  void aResultLastsForItsRetentionAndAReplayThenSavesNothing() {
    Bench bench = new Bench(1, 10);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(120_000));
    bench.start();

    Chain job = bench.save();
    bench.finish(job.id());
    bench.world.runFor(110_000);
    bench.assertAnswer(job.id());
    bench.world.runFor(30_000);
    assertThat(bench.<Answer<JobStatus>>await(d -> bench.client().status(job.id(), d), 10_000))
        .isInstanceOfSatisfying(
            Answer.Unknown.class, unknown -> assertThat(unknown.reason()).contains("retention"));
    assertThat(recordsKept(bench)).isZero();

    bench.ran.clear();
    assertThat(bench.retry(bench.client(), job.record())).isInstanceOf(Submitted.Refused.class);
    bench.world.runFor(10_000);
    assertThat(bench.ran).isEmpty();
  }

  @Test
  void aClientThatWaitsForAResultGetsPastSilentGateways() {
    Bench bench = new Bench(1, 12).start();
    Hash id = bench.save().id();
    bench.finish(id);
    Station[] gateways = bench.stations.toArray(Station[]::new);
    bench.stations.subList(0, 2).forEach(station -> station.machine.powerOff());
    assertThat(awaitResult(bench, bench.client(gateways), id)).isInstanceOf(Answer.Got.class);

    // Too many for one call, but the next goes on where that one stopped.
    bench.stations.subList(2, 4).forEach(station -> station.machine.powerOff());
    Client client = bench.client(gateways);
    awaitResult(bench, client, id);
    assertThat(awaitResult(bench, client, id)).isInstanceOf(Answer.Got.class);
  }

  private static Answer<JobStatus> awaitResult(Bench bench, Client client, Hash id) {
    return bench.await(done -> client.result(id, 60_000, done), 10_000);
  }

  @Test
  void newcomersDoNotKeepAnExpiredRecordGoingRound() {
    Bench bench = new Bench(1, 10);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(60_000));
    Hash id = bench.start().save().id();
    bench.finish(id);
    for (int i = 0; i < 15; i++) {
      bench.up().getFirst().machine.powerOff();
      bench.join();
      bench.world.runFor(10_000);
    }
    assertThat(bench.up()).noneMatch(station -> station.holds(id));
  }

  @Test
  void hundredsOfResultsCostNoTrafficAndAreCopiedAgainWhenHoldersGo() {
    Bench bench = new Bench(1, 12).start();
    List<Hash> ids = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      ids.add(bench.save().id());
      bench.finish(ids.getLast());
    }
    bench.world.runFor(20_000);
    long[] bytes = {0};
    bench
        .world
        .network()
        .filter((_, _, message) -> {
          bytes[0] += message.hasKeepers() ? message.getSerializedSize() : 0;
          return true;
        });
    bench.world.runFor(120_000);
    assertThat(bytes[0]).isZero();

    bench.stations.subList(0, 2).forEach(station -> station.machine.powerOff());
    swapDisk(bench.stations.get(2), SimDisk.Snapshot.EMPTY);
    bench.world.runFor(30_000);
    for (Hash id : ids) {
      assertThat(bench.up().stream().filter(station -> station.holds(id)))
          .hasSizeGreaterThanOrEqualTo(8);
    }
  }

  private static long recordsKept(Bench bench) {
    return bench.stations.stream()
        .mapToLong(s -> s.machine.monitor().value("keepers_records"))
        .sum();
  }

  private static void note(Answer<JobStatus> answer, Set<JobListing.State> seen) {
    if (answer instanceof Answer.Got<JobStatus>(JobStatus status) && status.chain().hasEnded()) {
      seen.add(status.chain().state());
    }
  }

  private static void blackOut(Bench bench, SplittableRandom random) {
    for (Station station : bench.up()) {
      station.machine.powerOff();
      bench.world.after(random.nextInt(1, 3_000), station.machine::restart);
    }
    bench.world.runFor(3_000);
  }

  private static void swapDisk(Station station, SimDisk.Snapshot contents) {
    station.machine.crash();
    station.machine.disk().restore(contents);
    station.machine.restart();
  }
}
