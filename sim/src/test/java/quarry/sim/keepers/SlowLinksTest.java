package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.model.PayloadHash.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.blobs.Blobs;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Parts;
import quarry.model.Hash;
import quarry.sim.world.Machine;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.ClientReply;
import quarry.wire.Outcome;
import quarry.wire.Part;
import quarry.wire.Submission;

/**
 * Bytes cross a slow link about once, and arrive. Speeds are in kbit/s; all times are simulated.
 */
class SlowLinksTest {
  private static final int MB = 1_000_000;

  private final Bench bench = new Bench(1, 12).start();

  private static ByteString bytes(int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private Submission.Body.Builder draft(int inputBytes) {
    return bench.draft().setInputTree(bench.inputs(bytes(inputBytes)));
  }

  private Bench.Attempt submit(Client client, int inputBytes, long limitMs) {
    Bench.Attempt attempt = bench.begin(client, draft(inputBytes));
    assertThat(bench.world.runUntil(() -> attempt.reply != null, limitMs)).isTrue();
    return attempt;
  }

  private static long twiceTheTimeMs(long bytes, int speed) {
    return 10_000 + 2 * 8 * bytes / speed;
  }

  private List<PeerId> keepers(Chain job) {
    return job.committee().peers();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 600, 1000, 4000})
  void aLargeInputIsSavedAtTheFirstTry(int speed) {
    bench.slowLink.narrow(bench.laptop.machine, speed);
    assertThat(submit(bench.client(), 6 * MB, twiceTheTimeMs(6 * MB, speed)).reply)
        .isInstanceOf(Submitted.Saved.class);
    assertThat(bench.slowLink.offeredBytes).isLessThan(7 * MB);
  }

  @Test
  void aSmallInputIsAnsweredInTenSecondsAndEachRetryGoesOnFromTheLast() {
    bench.slowLink.narrow(bench.laptop.machine, 400);
    Bench.Attempt attempt = submit(bench.client(), MB, 10_000);
    assertThat(attempt.reply).isInstanceOf(Submitted.Unknown.class);
    Submitted reply = attempt.reply;
    // The bytes take 20 seconds, and each command knows the gateways in another order.
    for (Station first : bench.stations.subList(0, 3)) {
      bench.world.runFor(60_000);
      reply = bench.retry(bench.client(first), attempt.ticket);
    }
    assertThat(reply).isInstanceOf(Submitted.Saved.class);
    assertThat(bench.slowLink.offeredBytes).isLessThan(MB * 5 / 4);
  }

  @Test
  void anUploadLeavesAGatewayWhoseOwnLinkIsSlow() {
    Station slow = bench.stations.getFirst();
    bench.slowLink.narrow(slow.machine, 1000);
    assertThat(submit(bench.client(slow), 6 * MB, 20_000).reply)
        .isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void butNotForOnesThatAreSilent() {
    List<Station> known = bench.stations.subList(0, 3);
    known.subList(1, 3).forEach(it -> it.machine.pause(Machine.SleepClock.LEAPS));
    bench.world.runFor(20_000);
    bench.slowLink.narrow(bench.laptop.machine, 1000);
    assertThat(submit(bench.laptop.client(known), 3 * MB, twiceTheTimeMs(3 * MB, 1000)).reply)
        .isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void aGatewayThatForgetsPiecesIsSentWholeChunks() {
    Station gateway = bench.stations.getFirst();
    gateway.gatewayLie =
        (_, reply) -> {
          ClientReply.Builder told = reply.toBuilder();
          if (reply.hasMissing()) {
            told.getMissingBuilder().clearHeldBytes();
          }
          return told.build();
        };
    assertThat(submit(bench.laptop.client(List.of(gateway)), 3 * MB, 10_000).reply)
        .isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void keepersGetAnInputFromAGatewayOnASlowLink() {
    Station gateway = bench.stations.getFirst();
    Bench.Attempt attempt = bench.begin(bench.laptop.client(List.of(gateway)), draft(3 * MB));
    bench.laptop.ownPeer = gateway;
    bench.slowLink.narrow(gateway.machine, 1000);
    bench.world.runFor(twiceTheTimeMs(4 * 3 * MB, 1000));
    assertThat(bench.retry(bench.laptop.client(List.of(gateway)), attempt.ticket))
        .isInstanceOf(Submitted.Saved.class);
    assertThat(bench.slowLink.offeredBytes).isLessThan(8 * 3 * MB);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 1000, 4000})
  void aWorkerFetchesAnInput(int speed) {
    Chain job = bench.save(draft(6 * MB));
    Station worker = bench.join();
    bench.world.runFor(10_000);
    bench.slowLink.narrow(worker.machine, speed);
    Blobs.Result result =
        bench.await(
            done -> worker.blobs.fetch(job.job(), Blobs.Use.KEEPING, keepers(job), done),
            twiceTheTimeMs(6 * MB, speed));
    assertThat(result).isEqualTo(Blobs.Result.STORED);
    assertThat(bench.slowLink.offeredBytes).isLessThan(2 * 6 * MB);
  }

  @Test
  void aSourceOnASlowLinkDoesNotHoldUpAFetchThatOthersCanServe() {
    Chain job = bench.save(draft(6 * MB));
    Station worker = bench.join();
    bench.world.runFor(10_000);
    bench.slowLink.narrow(bench.keepersOf(job).getFirst().machine, 600);
    Blobs.Result result =
        bench.await(
            done -> worker.blobs.fetch(job.job(), Blobs.Use.KEEPING, keepers(job), done), 4_000);
    assertThat(result).isEqualTo(Blobs.Result.STORED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void norDoSeveral(int firstSlow) {
    Content value = Content.real(bytes(5 * MB));
    Chain job = endWith(value);
    Station peer = peerWithout(value);
    bench.keepersOf(job).stream()
        .skip(firstSlow)
        .limit(3)
        .forEach(holder -> bench.slowLink.narrow(holder.machine, 600));
    long startMs = bench.world.nowMs();
    read(job, value, peer);
    assertThat(bench.world.nowMs() - startMs).isLessThan(6_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 600, 1000})
  void aPeerWithNoCopyRelaysAValue(int speed) {
    Content value = Content.real(bytes(5 * MB));
    Chain job = endWith(value);
    Station peer = peerWithout(value);
    bench.slowLink.narrow(peer.machine, speed);
    long startMs = bench.world.nowMs();
    read(job, value, peer);
    assertThat(bench.world.nowMs() - startMs).isLessThan(twiceTheTimeMs(5 * MB, speed));
    assertThat(bench.slowLink.offeredBytes).isBetween(5L * MB, 2L * 5 * MB);
  }

  private Chain endWith(Content value) {
    Chain job = bench.save();
    bench.keepersOf(job).getFirst().machine.disk().payloads().make(value);
    bench.finish(
        job.id(), Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build());
    bench.end(job.id());
    bench.world.runFor(10_000);
    return job;
  }

  private Station peerWithout(Content value) {
    return bench.stations.stream()
        .filter(it -> !it.machine.disk().payloads().has(value.payload()))
        .findFirst()
        .orElseThrow();
  }

  private void read(Chain job, Content value, Station peer) {
    Client client = bench.laptop.client(List.of(peer));
    bench.laptop.ownPeer = peer;
    ByteString index = ByteString.EMPTY;
    for (Part part : Parts.of(value.payload())) {
      ByteString known = index;
      ByteString got =
          Bench.got(
              bench.<Answer<ByteString>>await(
                  done -> client.part(job.id(), part, known, done), 61_000));
      index = index.isEmpty() ? got : index;
    }
  }

  @Test
  void aPeerWhoseHeartbeatsWaitBehindItsDataIsNotTakenForDead() {
    Machine busy = bench.stations.getFirst().machine;
    bench.slowLink.narrow(busy, 1000);
    bench.stations.forEach(to -> bench.slowLink.carry(busy.id(), to.machine.id(), MB, () -> {}));
    bench.world.network().filter((from, _, _) -> !from.equals(busy));
    bench.world.runFor(20_000);
    assertThat(verdictsOfAllBut(busy)).isZero();
    // With the last of its data, the last sign of life is gone.
    bench.world.runFor(120_000);
    assertThat(verdictsOfAllBut(busy)).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "patience with a full link kept dead keepers in their seats",
      withExceptions = AssertionError.class)
  void aPeerWhoseLinkIsFullOfWhatItReceivesIsNotTakenForDeadAndAccusesNobody() {
    Machine busy = crowdedAndCutOff();
    bench.world.runFor(15_000);
    assertThat(verdictsOfAllBut(busy)).isZero();
    assertThat(busy.monitor().value("members_verdicts")).isZero();
  }

  @Test
  void suchAPeerAccusesNobodyItself() {
    Machine busy = crowdedAndCutOff();
    bench.world.runFor(15_000);
    assertThat(busy.monitor().value("members_verdicts")).isZero();
  }

  @Test
  void deadKeepersAreReplacedInSecondsThoughTheOthersServeASlowReader() {
    Chain job = bench.save();
    Machine reader = bench.strangersTo(job).getFirst().machine;
    bench.slowLink.narrow(reader, 1000);
    List<Station> dead = bench.keepersOf(job).subList(0, 2);
    bench.stations.stream()
        .filter(it -> !it.machine.equals(reader))
        .forEach(it -> bench.slowLink.carry(it.machine.id(), reader.id(), 20 * MB, () -> {}));
    dead.forEach(it -> it.machine.powerOff());
    bench.world.runFor(12_000);
    assertThat(verdictsOfAllBut(reader)).isPositive();
    assertThat(dead).allMatch(it -> bench.seated(job.id()).committee().seatOf(it.machine.id()) < 0);
  }

  @Test
  void aPeerWithAFullLinkIsTakenForDeadIfItStaysSilent() {
    Machine busy = crowdedAndCutOff();
    bench.world.runFor(90_000);
    assertThat(bench.slowLink.slowSendersTo(busy.id())).isNotEmpty();
    assertThat(verdictsOfAllBut(busy)).isPositive();
  }

  /** For over two minutes, a peer gets one long message and no other. */
  private Machine crowdedAndCutOff() {
    Machine busy = bench.stations.getFirst().machine;
    bench.slowLink.narrow(busy, 1000);
    bench.slowLink.carry(bench.stations.getLast().machine.id(), busy.id(), 20 * MB, () -> {});
    bench.world.network().filter((from, to, _) -> !from.equals(busy) && !to.equals(busy));
    return busy;
  }

  @Test
  void aJobWhoseKeepersAreSendingDataIsNotCalledStranded() {
    Chain job = bench.save();
    Station gateway = bench.strangersTo(job).getFirst();
    List<Machine> busy = bench.keepersOf(job).stream().limit(4).map(it -> it.machine).toList();
    bench.slowLink.narrow(gateway.machine, 1000);
    busy.forEach(from -> bench.slowLink.carry(from.id(), gateway.machine.id(), MB, () -> {}));
    bench
        .world
        .network()
        .filter((from, to, _) -> !busy.contains(from) || !to.equals(gateway.machine));
    Client client = bench.laptop.client(List.of(gateway));
    JobStatus status = Bench.got(bench.await(done -> client.status(job.id(), done), 10_000));
    assertThat(status.isStranded()).isFalse();
    assertThat(status.progress().getWaitReason()).contains("slow links").doesNotContain("stranded");
  }

  @Test
  void oneWhoseKeepersHaveGoneIsThoughTheGatewaysLinkIsFull() {
    Chain job = bench.save();
    List<Station> strangers = bench.strangersTo(job);
    Machine gateway = strangers.getFirst().machine;
    bench.slowLink.narrow(gateway, 1000);
    bench.slowLink.carry(strangers.getLast().machine.id(), gateway.id(), 20 * MB, () -> {});
    bench.keepersOf(job).subList(0, 4).forEach(it -> it.machine.pause(Machine.SleepClock.LEAPS));
    bench.world.runFor(90_000);
    JobStatus status = bench.status(job.id(), strangers.getFirst());
    assertThat(status.isStranded()).isTrue();
    assertThat(status.progress().getWaitReason()).contains("stranded");
  }

  private long verdictsOfAllBut(Machine machine) {
    return bench.stations.stream()
        .filter(station -> !station.machine.equals(machine))
        .mapToLong(station -> station.machine.monitor().value("members_verdicts"))
        .sum();
  }

  @Test
  void aClientFetchesAnInputOnce() {
    ByteString input = bytes(1 << 20);
    Chain job = bench.save(draft(input.size()));
    bench.slowLink.narrow(bench.laptop.machine, 600);
    for (int end = CHUNK_BYTES; end <= input.size(); end += CHUNK_BYTES) {
      assertThat(bench.fetchInput(job, Bench.lastChunk(input.substring(0, end)), 15_000))
          .isEqualTo(input.substring(end - CHUNK_BYTES, end));
    }
    assertThat(bench.slowLink.offeredBytes).isLessThan(2 * MB);
  }

  @Test
  void aClientFetchesTheCodeOnce() {
    Chain job = bench.save(bench.draft().setCode(bench.blob("code", bytes(MB))));
    bench.slowLink.narrow(bench.laptop.machine, 600);
    Hash hash = Hash.from(job.job().body().getCode().getChunkHashes(0));
    ByteString chunk =
        Bench.got(bench.await(done -> bench.client().chunk(job.job(), hash, done), 61_000));
    assertThat(chunk).isEqualTo(bytes(MB));
    assertThat(bench.slowLink.offeredBytes).isLessThan(2 * MB);
  }
}
