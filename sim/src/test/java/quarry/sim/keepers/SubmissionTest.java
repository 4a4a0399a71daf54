package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.World;
import quarry.wire.Busy;
import quarry.wire.Failure;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.Outcome;
import quarry.wire.PeerListing;
import quarry.wire.Submission;

/** What a researcher is told, and that it is true. */
class SubmissionTest {
  @Test
  void aWaitingClientCostsEachKeeperOneQuestionForEachPollAndHearsOfTheEndAtOnce() {
    Bench bench = new Bench(1, 16).start();
    Chain job = bench.save();
    Station gateway = bench.strangersTo(job).getFirst();
    bench.status(job.id(), gateway);
    long asksBefore = bench.count("asks_received");
    long finishMs = bench.world.nowMs() + 7_000;
    bench.world.after(7_000, () -> bench.finish(job.id()));
    bench.assertAnswer(job.id(), gateway);
    assertThat(bench.world.nowMs() - finishMs).isLessThan(500);
    // Three polls. A gateway that is new to the job asks two peers beside its eight keepers.
    assertThat(bench.count("asks_received") - asksBefore).isLessThanOrEqualTo(3 * 10);
  }

  @Test
  void aJobIsSavedThroughTheOneGatewayOfFourThatIsAwake() {
    Bench bench = new Bench(1, 16).start();
    List<Station> gateways = bench.stations.subList(0, 4);
    gateways.subList(0, 3).forEach(station -> station.machine.powerOff());
    bench.world.runFor(60_000);
    assertThat(bench.submit(bench.laptop.client(gateways), bench.draft()).reply)
        .isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void aJobIsSavedRunsAndEndsWithAResultThatVerifiesOffline() {
    Bench bench = new Bench(1, 16).start();
    Chain job = bench.save();
    JobStatus running = bench.status(job.id(), bench.strangersTo(job).getFirst());
    assertThat(running.chain().state()).isEqualTo(JobListing.State.RUNNING);
    assertThat(running.progress().getTasksDone()).isEqualTo(7);
    assertThat(running.progress().getWaitReason()).isEmpty();

    bench.finish(job.id());
    bench.stations.forEach(station -> bench.assertAnswer(job.id(), station));
    assertThat(bench.isRunning(job.id())).isFalse();
    assertThat(bench.count("peer_messages_malformed")).isZero();

    JobRecord result = bench.end(job.id()).record();
    assertThat(Chain.verify(result, bench.signatures()).id()).isEqualTo(job.id());
    assertThatThrownBy(() -> Chain.verify(result, new World(2).cooperative().signatures()))
        .isInstanceOf(Malformed.class);
    List<Consumer<JobRecord.Builder>> edits =
        List.of(
            r -> r.getEndBuilder().removeCommits(0),
            r -> r.getEndBuilder().setCommits(1, r.getEnd().getCommits(0)),
            r -> r.getEndBuilder().setView(1),
            r -> r.getEndBuilder().getMotionBuilder().getOutcomeBuilder().removeVotes(0),
            r -> r.getEndBuilder().getMotionBuilder().getOutcomeBuilder().setOutcome(failure()),
            r -> r.getSubmissionBuilder().getBodyBuilder().setCollusion(0),
            r -> r.getCardBuilder().getBodyBuilder().setName("another"),
            r -> r.getFirstBuilder().getSeatsBuilder(0).clearToken(),
            r -> r.addHandovers(r.getEnd()),
            r -> r.setVersion(2));
    for (Consumer<JobRecord.Builder> edit : edits) {
      JobRecord.Builder edited = result.toBuilder();
      edit.accept(edited);
      assertThatThrownBy(() -> Chain.verify(edited.build(), bench.signatures()))
          .isInstanceOf(Malformed.class);
    }
  }

  @Test
  void committeesGrowWithCollusionAndAGridThatIsTooSmallSaysSo() {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save(bench.draft().setCollusion(2));
    assertThat(job.committee().keepers()).hasSize(11);
    bench.finish(job.id());
    bench.assertAnswer(job.id());

    assertThat(busy(bench.submit(bench.client(), bench.draft().setCollusion(3))).reason())
        .contains("14 different members at collusion 3", "only 12", "too small");
  }

  @Test
  void aSmallLabSavesNoJobThatItCouldNeverCertify() {
    Bench bench = new Bench(1, 4).start();
    bench.save(bench.draft().setCollusion(3));
    assertThat(busy(bench.submit(bench.client(), bench.draft().setCollusion(4))).reason())
        .contains("needs 5 different members");
  }

  @Test
  void aCommandThatWasSlowToStartStillAnswersInTenSeconds() {
    Bench bench = new Bench(1, 8).start();
    Client client = bench.client();
    client.deduct(6_000);
    Bench.Attempt attempt = bench.begin(client, bench.draft());
    bench.ticketOf(attempt);
    bench.stations.forEach(station -> station.machine.powerOff());
    bench.world.runFor(3_600);
    assertThat(attempt.reply).isInstanceOf(Submitted.Unknown.class);
  }

  @Test
  void smallLabsWorkAndRestart() {
    for (int peers = 2; peers < 8; peers++) {
      Bench bench = new Bench(peers, peers).start();
      Chain job = bench.save();
      bench.stations.forEach(station -> station.machine.powerOff());
      bench.stations.forEach(station -> station.machine.restart());
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @Test
  void whatKeepersWouldRefuseIsRefusedBeforeAnyPeerIsAsked() {
    Bench bench = new Bench(1, 8);
    for (Submission.Body.Builder draft :
        List.of(bench.draft().setCollusion(9), bench.draft().setName("x".repeat(201)))) {
      assertThat(bench.submit(bench.client(), draft).reply).isInstanceOf(Submitted.Refused.class);
    }
    Bench.Attempt attempt = bench.submit(bench.laptop.client(bench.stations), bench.draft());
    assertThat(attempt.reply).isInstanceOf(Submitted.Unreachable.class);
    assertThat(attempt.ticket).isNull();
  }

  @Test
  void aRetryAfterALostAcknowledgementIsTheSameJobEvenAfterHandOversAndTheEnd() {
    Bench bench = new Bench(1, 16).start();
    for (Station station : bench.stations) {
      station.gatewayLie = (request, reply) -> request.hasSave() ? null : reply;
    }
    Bench.Attempt attempt = bench.submit(bench.client(), bench.draft());
    Chain job = Chain.verify(attempt.ticket, bench.signatures());
    assertThat(attempt.reply).isInstanceOf(Submitted.Unknown.class);
    bench.stations.forEach(station -> station.gatewayLie = (_, reply) -> reply);
    Submitted saved = new Submitted.Saved(job.id());
    assertThat(bench.retry(bench.client(), attempt.ticket)).isEqualTo(saved);

    bench.keepersOf(job).subList(0, 2).forEach(keeper -> keeper.machine.crash());
    bench.awaitWholeCommittee(job.id(), 10_000);
    assertThat(bench.retry(bench.client(), attempt.ticket)).isEqualTo(saved);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
    assertThat(bench.retry(bench.client(), attempt.ticket)).isEqualTo(saved);
    assertThat(bench.ran).containsExactly(job.id());
    assertThat(list(bench, bench.client())).hasSize(1);
  }

  @Test
  void keepersThatDieBeforeTheyHaveSavedAreReplacedWithinTheAttempt() {
    Bench bench = new Bench(1, 16).start();
    Bench.Attempt attempt = bench.begin(bench.client(), bench.draft());
    Chain job = bench.ticketOf(attempt);
    bench.keepersOf(job).subList(0, 2).forEach(keeper -> keeper.machine.crash());
    bench.world.runUntil(() -> attempt.reply != null, 9_000);
    assertThat(attempt.reply).isEqualTo(new Submitted.Saved(job.id()));
  }

  @Test
  void overloadIsBusyForOneResearcherThenForAllAndPassesWhenJobsEnd() {
    KeeperLimits.Load few = new KeeperLimits.Load(2, 1000, 1 << 30);
    Bench bench =
        new Bench(1, 8, new KeeperLimits(few, new KeeperLimits.Load(3, 1000, 1 << 30))).start();
    Chain first = bench.save();
    bench.save();
    Submitted.Busy mine = busy(bench.submit(bench.client(), bench.draft()));
    assertThat(mine.cause()).isEqualTo(Busy.Cause.OVERLOAD);
    assertThat(mine.reason()).contains("you have too many");

    Client other = new Laptop(bench).client(bench.stations);
    assertThat(bench.submit(other, bench.draft()).reply).isInstanceOf(Submitted.Saved.class);
    assertThat(busy(bench.submit(other, bench.draft())).reason()).contains("the grid has too many");
    assertThat(bench.ran).hasSize(3);

    bench.finish(first.id());
    bench.world.runFor(mine.retryAfterMs());
    bench.save();
  }

  @Test
  void aBurstThroughManyGatewaysIsHeldToTheLimitsFromTheStart() {
    KeeperLimits.Load few = new KeeperLimits.Load(5, 1000, 1 << 30);
    Bench bench = new Bench(1, 12, new KeeperLimits(few, few)).start();
    List<Bench.Attempt> attempts = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      attempts.add(bench.begin(bench.client(bench.stations.get(i % 12)), bench.draft()));
    }
    bench.world.runFor(10_000);
    assertThat(attempts)
        .allMatch(it ->
            it.ticket == null
                ? it.reply instanceof Submitted.Busy
                : it.reply instanceof Submitted.Saved);
    assertThat(bench.stations).allMatch(station -> station.keepers.seats().size() <= 10);
    attempts.removeIf(attempt -> attempt.ticket == null);
    assertThat(attempts).isNotEmpty();
    for (Bench.Attempt attempt : attempts) {
      bench.finish(bench.ticketOf(attempt).id());
      bench.assertAnswer(bench.ticketOf(attempt).id());
    }
    bench.save();
  }

  @Test
  void aBurstPastTheLimitsIsHeldToThemAndSavedAsJobsEnd() {
    KeeperLimits.Load few = new KeeperLimits.Load(5, 1000, 1 << 30);
    Bench bench = new Bench(1, 12, new KeeperLimits(few, few)).start();
    List<Bench.Attempt> attempts = bench.burstOfSigned(60);
    bench.world.runFor(10_000);
    assertThat(attempts).allMatch(attempt -> attempt.reply != null);
    assertThat(attempts).noneMatch(attempt -> attempt.reply instanceof Submitted.Refused);
    assertThat(attempts)
        .as("a signed job may yet run, so it is never told busy")
        .noneMatch(attempt -> attempt.ticket != null && attempt.reply instanceof Submitted.Busy);
    assertThat(attempts)
        .anyMatch(attempt ->
            attempt.reply instanceof Submitted.Unknown(Hash _, String why)
                && why.contains("too many unfinished jobs"));
    assertThat(bench.stations).allMatch(station -> station.keepers.seats().size() <= 10);
    busy(bench.submit(bench.client(), bench.draft()));

    attempts.removeIf(attempt -> attempt.ticket == null);
    attempts.forEach(attempt -> bench.finish(bench.ticketOf(attempt).id()));
    bench.world.runFor(60_000);
    for (Bench.Attempt attempt : attempts) {
      Hash id = bench.ticketOf(attempt).id();
      assertThat(bench.retry(bench.client(), attempt.ticket)).isEqualTo(new Submitted.Saved(id));
      bench.assertAnswer(id);
    }
  }

  @Test
  void fullDisksArePassedOverUntilTooFewRemain() {
    Bench bench = new Bench(1, 12).start();
    List<Station> full = bench.stations.subList(0, 4);
    full.forEach(station -> station.machine.disk().setFull(true));
    assertThat(bench.keepersOf(bench.save(full.getFirst()))).doesNotContainAnyElementsOf(full);

    bench.stations.get(4).machine.disk().setFull(true);
    assertThat(busy(bench.submit(bench.client(), bench.draft())).cause())
        .isEqualTo(Busy.Cause.DISK_FULL);
  }

  @Test
  void oneFullDiskOfEightIsNamed() {
    Bench bench = new Bench(1, 8).start();
    Station full = bench.stations.getLast();
    full.machine.disk().setFull(true);
    assertThat(busy(bench.submit(bench.client(), bench.draft())).reason())
        .contains("only 7 have room", "machine of " + full.machine.identity().ownerName());
  }

  @Test
  void disksThatFillAfterTheJobIsSignedPutItOffUntilThereIsRoom() {
    for (int filled : new int[] {4, 7}) {
      Bench bench = new Bench(1, 16).start();
      Station gateway = bench.stations.getFirst();
      Bench.Attempt attempt = bench.begin(bench.client(gateway), bench.draft());
      Chain job = bench.ticketOf(attempt);
      bench.keepersOf(job).stream()
          .filter(keeper -> !keeper.equals(gateway))
          .limit(filled)
          .forEach(keeper -> keeper.machine.disk().setFull(true));
      bench.world.runUntil(() -> attempt.reply != null, 9_000);
      assertThat(attempt.reply)
          .isInstanceOfSatisfying(
              Submitted.Unknown.class,
              unknown -> assertThat(unknown.reason()).contains("keepers' disks are full"));
      bench.world.runFor(600_000);
      assertThat(bench.ran).isEmpty();
      assertThat(list(bench, bench.client())).isEmpty();

      bench.stations.forEach(station -> station.machine.disk().setFull(false));
      assertThat(bench.retry(bench.client(), attempt.ticket))
          .isEqualTo(new Submitted.Saved(job.id()));
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @Test
  void theSmallSideOfASplitIsBusyAndDeniesNoJob() {
    Bench bench = new Bench(1, 16).start();
    List<Station> small = bench.stations.subList(0, 4);
    SimNetwork.Undo split = split(bench, small);
    Client cutOff = bench.laptop.client(small);
    for (int i = 0; i < 2; i++) {
      assertThat(busy(bench.submit(cutOff, bench.draft())).reason()).contains("cut off");
      bench.world.runFor(20_000);
    }
    Chain job = bench.save();
    assertThat(bench.<Answer<JobStatus>>await(done -> cutOff.status(job.id(), done), 10_000))
        .isInstanceOf(Answer.Unknown.class);
    split.undo();
    bench.finish(job.id());
    bench.world.runFor(30_000);
    bench.assertAnswer(job.id(), small.getFirst());
    assertThat(bench.ran).containsExactly(job.id());
  }

  @Test
  void aLargeSideOfASplitDoesNotDenyTheOtherSidesJob() {
    Bench bench = new Bench(1, 24).start();
    List<Station> west = bench.stations.subList(0, 12);
    split(bench, west);
    bench.world.runFor(40_000);
    assertNotDenied(bench, bench.save(), west);
  }

  @Test
  void aSplitOfHoursDeniesNoJob() {
    Bench bench = new Bench(1, 24).start();
    List<Station> west = bench.stations.subList(0, 12);
    split(bench, west);
    bench.world.runFor(62 * 60_000);
    assertNotDenied(bench, bench.save(), west);
  }

  @Test
  void peersThatJoinOneSideOfASplitDenyNoJob() {
    Bench bench = new Bench(1, 24).start();
    List<Station> east = List.copyOf(bench.stations.subList(12, 24));
    split(bench, east);
    bench.world.runFor(40_000);
    Chain job = bench.save();
    east.forEach(station -> station.machine.powerOff());
    List<Station> newcomers = List.of(bench.join(), bench.join());
    bench.world.runFor(40_000);
    assertNotDenied(bench, job, newcomers);
  }

  private static void assertNotDenied(Bench bench, Chain job, List<Station> gateways) {
    Client client = bench.laptop.client(gateways);
    assertThat(bench.<Answer<JobStatus>>await(done -> client.status(job.id(), done), 10_000))
        .isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void jobsAreListedThroughAnyPeerAndFoundByNameOrPrefix() {
    Bench bench = new Bench(1, 16).start();
    Chain done = bench.save(bench.draft().setName("tides"));
    Chain newer = bench.save(bench.draft().setName("tides"));
    bench.submit(new Laptop(bench).client(bench.stations), bench.draft());
    bench.finish(done.id());
    bench.world.runFor(1_000);
    for (Station station : bench.stations) {
      assertThat(list(bench, bench.client(station)))
          .extracting(JobListing::getState)
          .containsExactly(JobListing.State.RUNNING, JobListing.State.DONE);
    }
    assertThat(resolve(bench, "tides")).isEqualTo(new Answer.Got<>(newer.id()));
    assertThat(resolve(bench, done.id().toString().toUpperCase(Locale.ROOT)))
        .isEqualTo(new Answer.Got<>(done.id()));
    assertThat(resolve(bench, "")).isInstanceOf(Answer.Refused.class);
    assertThat(resolve(bench, "waves")).isInstanceOf(Answer.Refused.class);
    Hash nobodys = new Hash(1, 2, 3, 4);
    assertThat(bench.<Answer<JobStatus>>await(d -> bench.client().status(nobodys, d), 1_000))
        .isInstanceOf(Answer.Refused.class);
    List<PeerListing> peers = Bench.got(bench.await(bench.client()::peers, 1_000));
    assertThat(peers).hasSize(16);
  }

  @Test
  void aNameMayLookLikeAnId() {
    Bench bench = new Bench(1, 8).start();
    String name = "ab".repeat(32);
    Chain job = bench.save(bench.draft().setName(name));
    assertThat(resolve(bench, name)).isEqualTo(new Answer.Got<>(job.id()));
  }

  @Test
  void aNameFindsItsJobAsSoonAsThatIsAcknowledged() {
    Bench bench = new Bench(1, 24).start();
    // The keepers' own offers to the holders of the list are lost.
    bench
        .world
        .network()
        .filter((_, _, message) ->
            !message.getKeepers().hasInventory()
                || message.getKeepers().getInventory().getIsReply());
    for (int i = 0; i < 5; i++) {
      Chain job = bench.save(bench.draft().setName("tides"));
      assertThat(resolve(bench, "tides")).isEqualTo(new Answer.Got<>(job.id()));
    }
  }

  @Test
  void aFailedJobsInputsCanBeFetchedForAReplayAfterItsKeepersAreGone() {
    Bench bench = new Bench(1, 16).start();
    byte[] bytes = new byte[9 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    ByteString input = ByteString.copyFrom(bytes);
    Bench.Attempt attempt =
        bench.begin(bench.client(), bench.draft().setInputTree(bench.inputs(input)));
    bench.world.runUntil(() -> attempt.reply != null, 60_000);
    assertThat(attempt.reply).isInstanceOf(Submitted.Saved.class);
    Chain job = Chain.verify(attempt.ticket, bench.signatures());
    bench.finish(job.id(), failure());
    assertThat(bench.end(job.id()).state()).isEqualTo(JobListing.State.FAILED);
    for (Station keeper : bench.keepersOf(job)) {
      keeper.machine.crash();
      bench.join();
      bench.world.runFor(10_000);
    }
    assertThat(bench.fetchInput(job, Bench.lastChunk(input), 60_000))
        .isEqualTo(input.substring(input.size() - PayloadHash.CHUNK_BYTES));
  }

  @Test
  void aResultOfSixteenMegabytesIsDecidedAndDelivered() {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save();
    Outcome large = Outcome.newBuilder().setValue(ByteString.copyFrom(new byte[16 << 20])).build();
    bench.finish(job.id(), large);
    assertThat(large.equals(bench.end(job.id(), bench.strangersTo(job).getFirst()).outcome()))
        .isTrue();
  }

  /** The researcher still reaches both sides. */
  private static SimNetwork.Undo split(Bench bench, List<Station> side) {
    List<Object> inside = side.stream().<Object>map(station -> station.machine).toList();
    Object laptop = bench.laptop.machine;
    return bench
        .world
        .network()
        .cut((a, b) ->
            !a.equals(laptop) && !b.equals(laptop) && inside.contains(a) != inside.contains(b));
  }

  private static Submitted.Busy busy(Bench.Attempt attempt) {
    assertThat(attempt.reply).isInstanceOf(Submitted.Busy.class);
    assertThat(attempt.ticket).as("nothing is signed").isNull();
    return (Submitted.Busy) attempt.reply;
  }

  private static List<JobListing> list(Bench bench, Client client) {
    return Bench.got(bench.await(client::list, 10_000));
  }

  private static Answer<Hash> resolve(Bench bench, String text) {
    return bench.await(done -> bench.client().resolve(text, done), 10_000);
  }

  private static Outcome failure() {
    return Outcome.newBuilder().setFailure(Failure.newBuilder().setKind("Oops")).build();
  }
}
