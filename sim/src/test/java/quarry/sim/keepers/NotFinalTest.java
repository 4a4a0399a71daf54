package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.faults.DiskFault;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.ClientReply;
import quarry.wire.Fact;
import quarry.wire.Failure;
import quarry.wire.JobListing;
import quarry.wire.Message;
import quarry.wire.Outcome;

/** A job whose keepers cannot decide still runs, and its outcome is shown as not final. */
class NotFinalTest {
  private static final String TABLE = "keeper_undecided_1";
  private static final Outcome VALUE = Outcome.newBuilder().setValue(Bench.ANSWER).build();
  private static final Outcome LIE =
      Outcome.newBuilder().setValue(ByteString.copyFromUtf8("43")).build();

  @ParameterizedTest(name = "{0} of eight are left, restarted: {1}")
  @CsvSource({"4, false", "4, true", "1, false", "1, true"})
  void theWorkGoesOnUnaskedAndEndsAsUsualOnceKeepersReturn(int left, boolean restarted) {
    Bench bench = new Bench(1, 12).start();
    Chain job = strand(bench, left);
    if (restarted) {
      restartAll(bench);
    }
    bench.world.runFor(20_000);
    assertThat(bench.isRunning(job.id())).isTrue();

    bench.finish(job.id());
    bench.assertAnswerIsNotFinal(job.id());

    bringBack(bench);
    bench.assertAnswer(job.id());
    bench.world.runFor(30_000);
    assertThat(bench.stations).allMatch(it -> it.machine.disk().keys(TABLE).isEmpty());
  }

  @Test
  void theOutcomeOutlastsAPowerCutAndIsDecidedWithoutBeingMadeAgain() {
    Bench bench = new Bench(1, 12).start();
    Chain job = strand(bench, 2);
    bench.finish(job.id());
    bench.world.runFor(10_000);
    bench.outcomes.clear();

    restartAll(bench);
    bench.assertAnswerIsNotFinal(job.id());
    assertThat(bench.isRunning(job.id())).isFalse();

    bringBack(bench);
    bench.assertAnswer(job.id());
    assertThat(bench.status(job.id()).progress().getTasksDone()).isEqualTo(7);
  }

  @Test
  void aKeeperThatReturnsGetsTheOutcomeFromTheOthers() {
    Bench bench = new Bench(1, 12).start();
    Chain job = strand(bench, 1);
    bench.finish(job.id());
    bench.world.runFor(10_000);
    bench.outcomes.clear();

    bench.keepersOf(job).getLast().machine.restart();
    bench.world.runFor(30_000);
    bench.keepersOf(job).getFirst().machine.powerOff();

    bench.assertAnswerIsNotFinal(job.id());
  }

  @Test
  void aFailureIsShownInTheSameWay() {
    Bench bench = new Bench(1, 8).start();
    Chain job = strand(bench, 3);
    Outcome failure = Outcome.newBuilder().setFailure(Failure.newBuilder().setKind("Oops")).build();
    bench.finish(job.id(), failure);

    assertThat(bench.notFinal(job.id()).outcome()).isEqualTo(failure);
  }

  @Test
  void peersThatJoinLaterFindIt() {
    Bench bench = new Bench(1, 8).start();
    Chain job = strand(bench, 1);
    restartAll(bench);
    for (int i = 0; i < 40; i++) {
      bench.join();
    }
    bench.finish(job.id());
    bench.assertAnswerIsNotFinal(job.id());
  }

  /** Its keepers cannot tell it from a half-saved job, so they wait to be asked. */
  @Test
  void aJobThatIsStrandedAsItIsSavedRunsForAClientThatAsks() {
    Bench bench = new Bench(1, 12).start();
    SimNetwork.Undo cut =
        bench.world.network().filter((_, _, message) -> !message.getKeepers().hasStand());
    Chain job = strand(bench, 1);
    cut.undo();
    restartAll(bench);
    bench.finish(job.id());
    bench.world.runFor(60_000);
    assertThat(bench.ran).isEmpty();

    bench.assertAnswerIsNotFinal(job.id());
  }

  @Test
  void anHeirThatWasNeverSeatedStandsInForAllTheKeepers() {
    Bench bench = new Bench(1, 12).start();
    Chain job = leaveOnlyAnHeir(bench);

    bench.finish(job.id());
    bench.assertAnswerIsNotFinal(job.id());

    bringBack(bench);
    bench.assertAnswer(job.id());
    bench.world.runFor(90_000);
    assertThat(bench.isRunning(job.id())).isFalse();
    assertThat(bench.stations).noneMatch(it -> it.blobs.isKept(job.id()));
  }

  @Test
  void aStandInThatHasRestartedMakesADiscreditedOutcomeAgain() {
    Bench bench = new Bench(1, 12).start();
    Chain job = leaveOnlyAnHeir(bench);
    bench.finish(job.id(), LIE);
    assertThat(bench.notFinal(job.id()).outcome()).isEqualTo(LIE);
    restartAll(bench);

    bench.outcomes.put(job.id(), VALUE);
    bench.discredited.add(LIE);
    bench.world.runFor(60_000);
    bench.assertAnswerIsNotFinal(job.id());
  }

  private static Chain leaveOnlyAnHeir(Bench bench) {
    Chain job = bench.save();
    bench.world.runFor(2_000);
    bench.world.network().filter((_, _, message) -> !message.getKeepers().hasAcceptance());
    bench.keepersOf(job).getLast().machine.powerOff();
    bench.world.runFor(12_000);
    assertThat(bench.seated(job.id()).epoch()).isZero();
    assertThat(bench.strangersTo(job)).anyMatch(it -> it.blobs.isKept(job.id()));
    bench.keepersOf(job).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    return job;
  }

  @Test
  void keepersThatAnswerGatewaysButCannotHearEachOtherShowItLater() {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    bench.world.network().filter((_, _, message) -> !message.getKeepers().hasStand());
    bench.finish(job.id());
    bench.world.runFor(90_000);
    assertThat(bench.status(job.id()).notFinal()).isNull();

    bench.assertAnswerIsNotFinal(job.id());
  }

  @ParameterizedTest(name = "{0} disks, hung: {1}")
  @CsvSource({"4, false", "8, false", "4, true", "8, true"})
  void keepersThatCannotWriteStillGiveIt(int bad, boolean hung) {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<SimDisk> disks = bench.stations.stream().limit(bad).map(it -> it.machine.disk()).toList();
    BiConsumer<SimDisk, Boolean> spoil = hung ? SimDisk::setHung : SimDisk::setFull;
    disks.forEach(disk -> spoil.accept(disk, true));
    bench.finish(job.id());
    bench.world.runFor(70_000);
    bench.assertAnswerIsNotFinal(job.id());

    disks.forEach(disk -> spoil.accept(disk, false));
    bench.assertAnswer(job.id());
  }

  @Test
  void aShortLossOfTheQuorumShowsOnlyTheEnd() {
    Bench bench = new Bench(1, 8).start();
    Chain job = strand(bench, 4);
    bench.finish(job.id());
    bench.world.runFor(25_000);
    assertThat(bench.status(job.id()).notFinal()).isNull();

    bringBack(bench);
    bench.assertAnswer(job.id());
  }

  @Test
  void aHealthyJobWritesNothingMore() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
    bench.world.runFor(30_000);

    assertThat(bench.count("keepers_ends_overdue")).isZero();
  }

  @Test
  void aCancellationStopsTheWorkThroughRestartsAndIsDecidedLater() {
    Bench bench = new Bench(1, 12).start();
    Chain job = strand(bench, 3);
    assertThat(cancel(bench, job.id()).chain().hasEnded()).isFalse();
    bench.world.runFor(5_000);
    assertThat(bench.isRunning(job.id())).isFalse();

    restartAll(bench);
    bench.keepersOf(job).getLast().machine.restart();
    bench.world.runFor(60_000);
    assertThat(bench.status(job.id()).progress().getWaitReason()).contains("not cancelled yet");
    assertThat(bench.isRunning(job.id())).isFalse();

    bringBack(bench);
    assertThat(bench.end(job.id()).state()).isEqualTo(JobListing.State.CANCELLED);
  }

  @Test
  void aCancellationThatWasDecidedBeyondASplitIsTheOneEnd() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> few = bench.stations.subList(0, 2);
    few.forEach(it -> it.machine.powerOff());
    assertThat(cancel(bench, job.id()).chain().hasEnded()).isTrue();
    bench.up().forEach(it -> it.machine.powerOff());
    few.forEach(it -> it.machine.restart());
    bench.finish(job.id());
    bench.assertAnswerIsNotFinal(job.id());

    bringBack(bench);
    bench.world.runFor(30_000);
    for (Station via : bench.stations) {
      assertThat(bench.end(job.id(), via).state()).isEqualTo(JobListing.State.CANCELLED);
    }
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(longs = {0, 180_000})
  void anOldCopyDoesNotRunAJobThatHasEndedOrExpired(long afterMs) {
    Bench bench = new Bench(1, 8);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(60_000));
    Chain job = bench.start().save();
    bench.world.runFor(2_000);
    Station keeper = bench.stations.getFirst();
    SimDisk.Snapshot old = keeper.machine.disk().snapshot();
    cancel(bench, job.id());
    bench.world.runFor(afterMs);
    bench.ran.clear();

    keeper.machine.powerOff();
    keeper.machine.disk().restore(old);
    keeper.machine.restart();
    bench.finish(job.id());
    bench.<Answer<JobStatus>>await(done -> bench.client(keeper).status(job.id(), done), 10_000);
    bench.world.runFor(60_000);

    assertThat(bench.ran).isEmpty();
  }

  @Test
  void norOneThatNobodyRemembersUnlessAClientAsks() {
    Bench bench = new Bench(1, 8);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(60_000));
    strand(bench.start(), 0);
    bench.world.runFor(120_000);
    bench.ran.clear();

    bench.stations.getFirst().machine.restart();
    bench.world.runFor(60_000);

    assertThat(bench.ran).isEmpty();
  }

  @Test
  void anOutcomeWhoseVotersAreConvictedIsWithdrawnAndMadeAgain() {
    Bench bench = new Bench(1, 8).start();
    Chain job = strand(bench, 3);
    bench.finish(job.id(), LIE);
    assertThat(bench.notFinal(job.id()).outcome()).isEqualTo(LIE);

    bench.outcomes.put(job.id(), VALUE);
    bench.discredited.add(LIE);
    assertThat(bench.status(job.id()).notFinal()).isNull();
    bench.assertAnswerIsNotFinal(job.id());

    bringBack(bench);
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest(name = "with payloads: {0}")
  @ValueSource(booleans = {false, true})
  void aKeeperThatSleptThroughTheConvictionCannotMakeThatOutcomeTheEnd(boolean isLarge) {
    Bench bench = new Bench(1, 8).start();
    Chain job = strand(bench, 3);
    Outcome lie = isLarge ? withPayload(LIE, bench.up()) : LIE;
    bench.finish(job.id(), lie);
    bench.world.runFor(40_000);
    Station sleeper = bench.keepersOf(job).getFirst();
    sleeper.machine.powerOff();
    bench.outcomes.clear();
    bench.discredited.add(lie);
    bench.keepersOf(job).stream().skip(3).forEach(it -> it.machine.restart());
    bench.world.runFor(20_000);
    sleeper.machine.restart();
    bench.world.runFor(30_000);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aQuorumThatSleptThroughTheConvictionWaitsForTheNews() {
    Bench bench = new Bench(1, 8).start();
    Chain job = strand(bench, 3);
    bench.finish(job.id(), LIE);
    bench.world.runFor(40_000);
    bench.outcomes.clear();
    bench.up().forEach(it -> it.machine.powerOff());
    bench.stations.forEach(it -> it.machine.restart());
    bench.world.runFor(4_000);
    bench.discredited.add(LIE);
    bench.world.runFor(30_000);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  /** Nobody votes for it, so the keepers would wait for ever on roots that have finished. */
  @Test
  void anOutcomeThatIsDiscreditedOnItsWayToTheKeepersIsMadeAgain() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    bench.discredited.add(LIE);
    bench.finish(job.id(), LIE);
    bench.world.runFor(5_000);
    bench.outcomes.put(job.id(), VALUE);
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "HUNG", "PAYLOADS_FULL", "PAYLOADS_HUNG"})
  void theOneKeeperThatCanStoreALargeValueGivesIt(DiskFault fault) {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    Outcome large = withPayload(VALUE, bench.stations.subList(7, 8));
    List<Station> bad = bench.stations.subList(0, 7);
    bad.forEach(it -> fault.set(it.machine.disk(), true));
    bench.finish(job.id(), large);
    assertThat(bench.notFinal(job.id()).outcome()).isEqualTo(large);
    assertThat(bench.status(job.id()).progress().getWaitReason()).contains("7 of its keepers");
    bad.forEach(it -> fault.set(it.machine.disk(), false));
    bench.world.runFor(60_000);
    assertThat(bench.end(job.id()).outcome()).isEqualTo(large);
  }

  @Test
  void aGatewayCannotForgeOne() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    Station liar = bench.stations.getFirst();
    offer(liar, job, Station.certify(job.job(), LIE, List.of(liar.signer())));

    assertThat(bench.status(job.id(), liar).notFinal()).isNull();
    assertThat(
            bench.<Answer<JobStatus>>await(
                done -> bench.laptop.client(List.of(liar)).status(job.id(), done), 10_000))
        .isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void norAtCollusionZeroWhileAnotherGatewayAnswers() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save(bench.draft().setCollusion(0));
    Station liar = bench.stations.getFirst();
    offer(liar, job, Station.certify(job.job(), LIE, List.of(liar.signer())));
    var client = bench.laptop.client(bench.stations.subList(0, 2));

    JobStatus status = Bench.got(bench.await(done -> client.status(job.id(), done), 10_000));

    assertThat(status.notFinal()).isNull();
  }

  @Test
  void aGatewayCannotPassAnEndedJobOffAsUndecided() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.finish(job.id());
    Station liar = bench.stations.getFirst();
    offer(liar, job, bench.end(job.id()).record().getEnd().getMotion().getOutcome());

    assertThat(bench.status(job.id(), liar).chain().hasEnded()).isTrue();
  }

  @Test
  void aGatewayCannotHideItForLong() {
    Bench bench = new Bench(1, 12).start();
    Chain job = strand(bench, 2);
    List<Station> known = bench.strangersTo(job);
    known.get(1).gatewayLie =
        (_, reply) ->
            reply.hasFound()
                ? reply.toBuilder().setFound(reply.getFound().toBuilder().clearUndecided()).build()
                : reply;
    bench.finish(job.id());
    bench.world.runFor(40_000);
    var client = bench.laptop.client(known);

    JobStatus status = Bench.got(bench.await(done -> client.status(job.id(), done), 10_000));

    assertThat(status.notFinal()).isNotNull();
  }

  @Test
  void oneKeeperCannotMakeAHealthyJobLookUndecidable() {
    Bench bench = new Bench(1, 8);
    Fact[] known = {Fact.getDefaultInstance()};
    bench
        .stations
        .getFirst()
        .machine
        .wrap(env ->
            env.withNetwork((to, message) -> {
              Message.Builder told = message.toBuilder();
              if (message.getKeepers().hasTell() && known[0].hasOutcome()) {
                told.getKeepersBuilder()
                    .getTellBuilder()
                    .setUndecidedMs(86_400_000)
                    .setUndecided(known[0])
                    .setMute(true);
              }
              env.network().send(to, told.build());
            }));
    Chain job = bench.start().save();
    known[0] =
        Station.certify(
            job.job(), VALUE, bench.stations.stream().limit(2).map(Station::signer).toList());

    for (Station via : bench.stations) {
      assertThat(bench.status(job.id(), via).notFinal()).isNull();
    }
  }

  @Test
  void aRetryDoesNotRunAHalfSavedJob() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.ticketOf(bench.begin(bench.client(bench.stations.getFirst()), bench.draft()));
    bench.stations.subList(4, 8).forEach(it -> it.machine.powerOff());
    bench.world.runFor(30_000);

    assertThat(bench.retry(bench.client(), job.record())).isInstanceOf(Submitted.Unknown.class);
    bench.world.runFor(60_000);
    assertThat(bench.ran).isEmpty();
  }

  private static Outcome withPayload(Outcome outcome, List<Station> holders) {
    Content value = Content.synthetic(1, 3 << 20);
    holders.forEach(it -> it.machine.disk().payloads().make(value));
    return outcome.toBuilder().addPayloads(value.payload()).build();
  }

  private static void offer(Station gateway, Chain job, Fact outcome) {
    var found = ClientReply.Found.newBuilder().setRecord(job.record()).setUndecided(outcome);
    gateway.gatewayLie = (_, _) -> ClientReply.newBuilder().setFound(found).build();
  }

  /** Saves a job, and then loses all but its first few keepers at once. */
  private static Chain strand(Bench bench, int left) {
    Chain job = bench.save();
    bench.world.runFor(2_000);
    bench.keepersOf(job).stream().skip(left).forEach(it -> it.machine.powerOff());
    return job;
  }

  private static void restartAll(Bench bench) {
    List<Station> up = bench.up();
    up.forEach(it -> it.machine.powerOff());
    up.forEach(it -> it.machine.restart());
  }

  private static void bringBack(Bench bench) {
    bench.stations.stream().filter(it -> !it.machine.isUp()).forEach(it -> it.machine.restart());
  }

  private static JobStatus cancel(Bench bench, Hash id) {
    return Bench.got(bench.await(done -> bench.client().cancel(id, done), 15_000));
  }
}
