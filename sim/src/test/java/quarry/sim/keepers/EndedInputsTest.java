package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.job.KeptFiles;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.core.keepers.storage.KeeperLimits.Load;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Failure;
import quarry.wire.Message;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/** What becomes of a job's inputs when it ends. */
class EndedInputsTest {
  private static final int MB = 1 << 20;

  @ParameterizedTest(name = "a share of {0} MB, room for {1} MB, equal inputs: {2}")
  @CsvSource({"10, 1000, true", "1000, 24, true", "10, 1000, false", "1000, 24, false"})
  void whatFailedJobsHaveInCommonCountsOnce(long shareMb, long roomMb, boolean areEqual) {
    Load share = new Load(256, 50_000, shareMb * MB);
    Bench bench =
        new Bench(1, 8, new KeeperLimits(share, KeeperLimits.DEFAULT.perKeeper())).start();
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(roomMb * MB));
    for (int i = 0; i < 16; i++) {
      fail(bench, save(bench, bytes(2 * MB).concat(bytes(areEqual ? 0 : i))));
      if (i == 8) {
        restartAll(bench);
      }
    }
    bench.save();
  }

  @Test
  void failedJobsThatFillAShareKeepOnlyLargeJobsOut() {
    Load share = new Load(256, 50_000, 10 * MB);
    Bench bench =
        new Bench(1, 8, new KeeperLimits(share, KeeperLimits.DEFAULT.perKeeper())).start();
    for (int i = 0; i < 5; i++) {
      fail(bench, save(bench, bytes(2 * MB + i)));
    }
    var large = bench.draft().setInputTree(bench.inputs(bytes(3 * MB)));
    assertThat(bench.submit(bench.client(), large).reply).isInstanceOf(Submitted.Busy.class);
    Chain small = bench.save();
    bench.finish(small.id());
    bench.assertAnswer(small.id());
  }

  @Test
  void untilTheirOwnerDropsTheirFiles() {
    Load share = new Load(256, 50_000, 4 * MB);
    Bench bench =
        new Bench(1, 9, new KeeperLimits(share, KeeperLimits.DEFAULT.perKeeper())).start();
    Chain job = save(bench, bytes(5 * MB));
    fail(bench, job);
    Chain failed = bench.end(job.id());
    Station stranger = bench.stations.getFirst();
    Message.Builder forged = Message.newBuilder();
    forged
        .getKeepersBuilder()
        .getDropFilesBuilder()
        .setJobId(job.id().bytes())
        .setWord(stranger.signer().sign(Statements.dropFiles(job.id())));
    bench.stations.forEach(
        it -> stranger.machine.env().network().send(it.machine.id(), forged.build()));
    var large = bench.draft().setInputTree(bench.inputs(bytes(3 * MB)));
    assertThat(bench.submit(bench.client(), large).reply)
        .isInstanceOf(Submitted.Busy.class)
        .asString()
        .contains("--drop-files");

    JobStatus dropped =
        Bench.got(bench.await(done -> bench.client().dropFiles(failed, done), 10_000));
    assertThat(dropped.chain().keepsBlobs()).isFalse();
    bench.world.runFor(2_000);
    restartAll(bench);
    assertThat(bench.stations).noneMatch(EndedInputsTest::pinsInputs);
    assertThat(bench.end(job.id()).endsAs(failed)).isTrue();
    bench.save(large);
  }

  @Test
  void aHolderThatWasAwayDropsThemWhenItIsBack() {
    Bench bench = new Bench(1, 8).start();
    Chain job = save(bench, bytes(MB));
    fail(bench, job);
    Chain failed = bench.end(job.id());
    Station away = bench.stations.getFirst();
    away.machine.powerOff();
    Bench.got(
        bench.<Answer<JobStatus>>await(done -> bench.client().dropFiles(failed, done), 10_000));
    bench.world.runFor(60_000);
    assertThat(bench.stations).filteredOn(EndedInputsTest::pinsInputs).containsExactly(away);

    away.machine.restart();
    bench.world.runFor(20_000);
    assertThat(bench.stations).noneMatch(EndedInputsTest::pinsInputs);
  }

  @Test
  void aJobMayAskThatItsFilesOutlastItsValue() {
    Bench bench = new Bench(1, 8).start();
    ByteString rows = bytes(MB);
    Chain job =
        bench.save(bench.draft().setInputTree(bench.inputs(rows)).setAdditions(KeptFiles.WISH));
    bench.finish(job.id());
    bench.assertAnswer(job.id());
    bench.world.runFor(10_000);
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(0));
    restartAll(bench);

    assertThat(copies(bench, rows)).isEqualTo(8);
  }

  @Test
  void inputsThatTwoJobsShareStayUntilTheLaterExpires() {
    Bench bench = new Bench(1, 8);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(600_000));
    bench.start();
    Chain first = save(bench, bytes(MB));
    fail(bench, first);
    bench.world.runFor(300_000);
    fail(bench, save(bench, bytes(MB)));
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(0));
    bench.world.runFor(400_000);
    assertThat(bench.stations).noneMatch(it -> it.holds(first.id()));
    assertThat(copies(bench, bytes(MB))).isEqualTo(8);
    restartAll(bench);
    assertThat(copies(bench, bytes(MB))).isEqualTo(8);
    bench.world.runFor(700_000);
    assertThat(bench.stations).allMatch(it -> !pinsInputs(it));
  }

  @Test
  void aFailedJobsLargeInputsOutliveAllItsKeepers() {
    ByteString input = bytes(260 * MB);
    Bench bench = new Bench(1, 8).start();
    Bench.Attempt attempt =
        bench.begin(bench.client(), bench.draft().setInputTree(bench.inputs(input)));
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 600_000)).isTrue();
    fail(bench, bench.ticketOf(attempt));
    for (Station old : bench.up()) {
      old.machine.powerOff();
      bench.join();
      bench.world.runFor(300_000);
    }
    assertThat(copies(bench, input)).isEqualTo(8);
  }

  @Test
  void keepersOfLargeInputsLeaveOnceOneHeirHasThemAndAreToldSoonIfNoneCan() {
    Bench bench = new Bench(1, 8).start();
    ByteString input = bytes(260 * MB);
    Bench.Attempt attempt =
        bench.begin(bench.client(), bench.draft().setInputTree(bench.inputs(input)));
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 600_000)).isTrue();
    fail(bench, bench.ticketOf(attempt));
    List<Station> keepers = bench.up();
    bench.join().machine.disk().payloads().setRoomBytes(100 * MB);
    bench.world.runFor(30_000);
    keepers.subList(0, 4).forEach(it -> assertThat(jobsLeftBy(bench, it)).isZero());
    assertThat(jobsLeftBy(bench, keepers.get(4))).as("it may have a segment's last copy").isOne();
    bench.join();
    bench.world.runFor(300_000);
    keepers.subList(4, 8).forEach(it -> assertThat(jobsLeftBy(bench, it)).isZero());
    assertThat(copies(bench, input)).isOne();
  }

  private static int jobsLeftBy(Bench bench, Station leaver) {
    int left = bench.<Integer>await(done -> leaver.bequeath(done::accept), 30_000);
    bench.world.runFor(30_000);
    return left;
  }

  @Test
  void aKeeperKeepsTheInputsUntilTheEndIsOnItsDisk() {
    Bench bench = new Bench(1, 8).start();
    Chain job = save(bench, bytes(MB));
    Content value = Content.synthetic(1, 3 * MB);
    bench.stations.getFirst().machine.disk().payloads().make(value);
    Station slow = bench.stations.getLast();
    slow.machine.disk().payloads().setHung(true);
    bench.finish(
        job.id(),
        Outcome.newBuilder()
            .setValue(Bench.ANSWER)
            .addAllPayloads(List.of(value.payload()))
            .build());
    bench.end(job.id());
    bench.world.runFor(12_000);
    assertThat(pinsInputs(slow)).isTrue();
    slow.machine.disk().payloads().setHung(false);
    assertThat(bench.world.runUntil(() -> !pinsInputs(slow), 60_000)).isTrue();
  }

  private static boolean pinsInputs(Station station) {
    return !station.machine.disk().keys("keeper_inputs_1").isEmpty();
  }

  private static long copies(Bench bench, ByteString input) {
    Payload chunk = Bench.lastChunk(input);
    return bench.up().stream().filter(it -> it.machine.disk().payloads().has(chunk)).count();
  }

  private static void restartAll(Bench bench) {
    bench.stations.forEach(it -> it.machine.crash());
    bench.stations.forEach(it -> it.machine.restart());
    bench.world.runFor(20_000);
  }

  private static Chain save(Bench bench, ByteString input) {
    return bench.save(bench.draft().setInputTree(bench.inputs(input)));
  }

  private static void fail(Bench bench, Chain job) {
    bench.finish(
        job.id(), Outcome.newBuilder().setFailure(Failure.newBuilder().setKind("oops")).build());
    bench.end(job.id());
    bench.world.runFor(2_000);
  }

  private static ByteString bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
