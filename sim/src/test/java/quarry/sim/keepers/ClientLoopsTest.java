package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quarry.core.client.JobData;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.world.Machine;

/** A client's tries must neither go on for ever nor multiply. */
class ClientLoopsTest {
  @Test
  void anUploadWhoseFileHasChangedEndsSoonAndSaysWhy() {
    Bench bench = new Bench(1, 8).start();
    byte[] bytes = new byte[60 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    ByteString input = ByteString.copyFrom(bytes);
    Hash changed = Hash.from(Bench.lastChunk(input).getHash());
    boolean[] missed = {false};
    JobData data =
        new JobData() {
          @Override
          public ByteString chunk(Hash hash) {
            missed[0] |= hash.equals(changed);
            return hash.equals(changed) ? null : bench.chunks.get(hash);
          }

          @Override
          public String loss() {
            return missed[0] ? "the file has changed" : null;
          }
        };
    List<Submitted> replies = new ArrayList<>();
    var draft = bench.draft().setInputTree(bench.inputs(input));
    bench.client().submit(draft.build(), data, _ -> {}, replies::add);
    assertThat(bench.world.runUntil(() -> missed[0], 60_000)).isTrue();
    assertThat(bench.world.runUntil(() -> !replies.isEmpty(), 20_000)).isTrue();
    assertThat(replies.getFirst())
        .isInstanceOfSatisfying(
            Submitted.Unknown.class, it -> assertThat(it.reason()).contains("has changed"));
  }

  @Test
  void aSubmissionIsAnsweredWhenNoGatewayHasRoomForItsInput() {
    Bench bench = new Bench(1, 8).start();
    ByteString input = ByteString.copyFrom(new byte[2 << 20]);
    Bench.Attempt attempt =
        bench.begin(bench.client(), bench.draft().setInputTree(bench.inputs(input)));
    bench.ticketOf(attempt);
    bench.stations.forEach(station -> station.machine.disk().setFull(true));
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 9_800))
        .as("a reply in ten seconds")
        .isTrue();
  }

  @Test
  void keepersThatNeverFinishCopyingAnInputOfAMegabyteDelayNoAnswer() {
    Bench bench = new Bench(1, 8).start();
    List<Machine> slow = bench.stations.subList(0, 4).stream().map(it -> it.machine).toList();
    bench.world.network().filter((_, to, message) -> !slow.contains(to) || !message.hasPayloads());
    ByteString input = ByteString.copyFrom(new byte[1_200_000]);
    Bench.Attempt attempt =
        bench.submit(bench.client(), bench.draft().setInputTree(bench.inputs(input)));
    assertThat(attempt.reply).isInstanceOf(Submitted.Unknown.class);
  }

  @Test
  void aLargeSubmissionIsAnsweredInTenSecondsWhenItsKeepersAreCutOffAfterTheSigning() {
    Bench bench = new Bench(1, 8).start();
    ByteString input = ByteString.copyFrom(new byte[2 << 20]);
    Bench.Attempt attempt =
        bench.begin(bench.client(), bench.draft().setInputTree(bench.inputs(input)));
    bench.ticketOf(attempt);
    List<Machine> far = bench.stations.subList(0, 4).stream().map(it -> it.machine).toList();
    Machine laptop = bench.laptop.machine;
    bench
        .world
        .network()
        .cut(
            (a, b) -> !a.equals(laptop) && !b.equals(laptop) && far.contains(a) != far.contains(b));

    assertThat(bench.world.runUntil(() -> attempt.reply != null, 9_800)).isTrue();
    assertThat(attempt.reply).isInstanceOf(Submitted.Unknown.class);
  }

  @Test
  void aLateReplyDoesNotStartASecondRoundOfPolls() {
    Bench bench = new Bench(1, 10).start();
    Chain job = bench.save();
    List<Station> gateways = bench.strangersTo(job);
    int[] polls = {0};
    for (Station gateway : gateways) {
      gateway.gatewayLie =
          (_, reply) -> {
            polls[0]++;
            return reply;
          };
    }
    bench.laptop.client(gateways).result(job.id(), 86_400_000, _ -> {});
    for (int i = 0; i < 7; i++) {
      Machine stalled = gateways.get(i % 2).machine;
      stalled.pause(Machine.SleepClock.LEAPS);
      bench.world.runFor(6_000);
      stalled.resume();
      bench.world.runFor(54_000);
    }
    polls[0] = 0;
    bench.world.runFor(30_000);
    assertThat(polls[0]).as("polls in 30 s, after seven stalls of 6 s").isLessThan(20);
  }
}
