package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.sim.grid.SetUp;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Charter;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Submission;

/** Open bugs that leave a researcher with no answer, or a late one. All times are simulated. */
class KnownSilencesTest {
  private static final KeeperLimits.Load TWO_JOBS = new KeeperLimits.Load(2, 1000, 1L << 30);

  private final Bench bench =
      new Bench(SetUp.SEED, 8, new KeeperLimits(TWO_JOBS, TWO_JOBS)).start();

  @Test
  void aRushOfFarMoreJobsThanFitIsToldSavedOrBusy() {
    List<Bench.Attempt> rush =
        Stream.generate(() -> bench.begin(bench.client(), bench.draft())).limit(24).toList();
    bench.world.runFor(10_000);

    assertThat(rush.stream().map(it -> it.reply))
        .allMatch(it -> it instanceof Submitted.Saved || it instanceof Submitted.Busy);
  }

  @Test
  @ExpectedToFail(
      value = "the client waits 15 s for a link that stalls in an upload",
      withExceptions = AssertionError.class)
  void anUploadThatIsCutIsAnsweredInTenSecondsAndTheTimeToCarryIt() {
    long beganMs = bench.world.nowMs();
    SetUp.get(() -> bench.save(upload(1)));
    long carryMs = bench.world.nowMs() - beganMs;
    int[] megabytes = {0};
    for (Station gateway : bench.stations) {
      gateway.gatewayLie =
          (request, reply) -> {
            megabytes[0] += Bench.megabytesIn(request);
            return reply;
          };
    }

    Bench.Attempt attempt = bench.begin(bench.client(), upload(2));
    SetUp.require(bench.world.runUntil(() -> megabytes[0] > 0, 10_000), "the upload begins");
    bench.laptop.stall(3_600_000);
    long cutMs = bench.world.nowMs();
    SetUp.require(bench.world.runUntil(() -> attempt.reply != null, 60_000), "an answer comes");

    assertThat(bench.world.nowMs() - cutMs).isLessThanOrEqualTo(10_000 + carryMs);
  }

  @Test
  void aJobEndsThoughNoKeeperButOneHasRoomForItsValue() {
    Chain job = SetUp.get(bench::save);
    bench.stations.stream()
        .skip(1)
        .forEach(it -> it.machine.disk().payloads().setRoomBytes(1 << 20));
    Payload value =
        bench.stations.getFirst().machine.disk().payloads().make(Content.synthetic(1, 3 << 20));

    bench.finish(job.id(), Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value).build());
    bench.world.runFor(3_600_000);

    JobStatus status = SetUp.get(() -> bench.status(job.id()));
    assertThat(status.chain().hasEnded()).as(status.progress().getWaitReason()).isTrue();
    assertThat(status.chain().outcome().getFailure().getKind()).isEqualTo("no room");
  }

  @Test
  void butNotWhileItOnlyWaitsForTwoThatSleep() {
    Chain job = finishWithRoomLackingAt(2);
    bench.stations.subList(3, 5).forEach(it -> it.machine.powerOff());
    bench.world.runFor(3_600_000);
    bench.stations.subList(3, 5).forEach(it -> it.machine.restart());
    bench.world.runFor(60_000);
    assertThat(bench.end(job.id()).hasRunToItsEnd()).isTrue();
  }

  @Test
  void unlessTheyStayAwayForARetention() {
    Charter charter = bench.world.cooperative().amend(it -> it.setRetentionMs(3_300_000));
    bench.stations.forEach(it -> it.machine.env().trust().update(charter));
    Chain job = finishWithRoomLackingAt(2);
    bench.stations.subList(3, 5).forEach(it -> it.machine.powerOff());
    bench.world.runFor(3_600_000);
    assertThat(bench.end(job.id()).outcome().getFailure().getKind()).isEqualTo("no room");
  }

  @Test
  void butItGetsItsValueIfRoomComesInTime() {
    Chain job = finishWithRoomLackingAt(7);
    bench.world.runFor(2_700_000);
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(1 << 30));
    assertThat(bench.end(job.id()).hasRunToItsEnd()).isTrue();
  }

  private Chain finishWithRoomLackingAt(int keepers) {
    Chain job = bench.save();
    bench
        .stations
        .subList(1, 1 + keepers)
        .forEach(it -> it.machine.disk().payloads().setRoomBytes(1 << 20));
    Payload value =
        bench.stations.getFirst().machine.disk().payloads().make(Content.synthetic(1, 3 << 20));
    bench.finish(job.id(), Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value).build());
    return job;
  }

  private Submission.Body.Builder upload(long salt) {
    byte[] input = new byte[4 << 20];
    new SplittableRandom(salt).nextBytes(input);
    return bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input)));
  }
}
