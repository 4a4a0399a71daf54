package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.Submitted;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Outcome;

/** The next in line for a large job's seat cannot copy it soon, and others can. */
class SlowHeirsTest {
  private static final int MB = 1_000_000;

  private final Bench bench = new Bench(1, 16).start();

  @ParameterizedTest(name = "{0} are {1}")
  @CsvSource({"2, slow", "3, slow", "3, full"})
  void aJobOutlivesTwoPairsOfLossesTwentySecondsApart(int unfit, String trouble) {
    Chain job = save(60 * MB);
    for (Station heir : line(job).subList(0, unfit)) {
      if (trouble.equals("slow")) {
        bench.slowLink.narrow(heir.machine, 2_000);
      } else {
        heir.machine.disk().setFull(true);
      }
    }
    for (int i = 0; i < 4; i += 2) {
      bench.keepersOf(job).subList(i, i + 2).forEach(it -> it.machine.powerOff());
      bench.world.runFor(20_000);
    }
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aSlowHeirTakesTheSeatIfThereIsNoOther() {
    Chain job = save(12 * MB);
    line(job).stream().skip(1).forEach(it -> it.machine.powerOff());
    bench.slowLink.narrow(line(job).getFirst().machine, 2_000);
    Station leaver = bench.keepersOf(job).getFirst();
    bench.world.runFor(20_000);
    leaver.machine.powerOff();
    bench.awaitWholeCommittee(job.id(), 70_000);
  }

  /** The first in line is slow, and then gone. The second has stopped copying, being slow too. */
  @Test
  void alsoOneThatWasFirstAskedOnlyIfFast() {
    Chain job = save(12 * MB);
    List<Station> line = line(job);
    line.stream().skip(2).forEach(it -> it.machine.powerOff());
    line.subList(0, 2).forEach(it -> bench.slowLink.narrow(it.machine, 2_000));
    bench.world.runFor(20_000);
    bench.keepersOf(job).getFirst().machine.powerOff();
    bench.world.runFor(16_000);
    line.getFirst().machine.powerOff();
    bench.awaitWholeCommittee(job.id(), 120_000);
  }

  /** It copies 60 MiB of ended jobs' values meanwhile, which alone takes 25 s. */
  @Test
  void aNewcomerTakesASeatWhileItIsFilled() {
    Bench small = new Bench(1, 8).start();
    for (int i = 0; i < 60; i++) {
      Chain ended = small.save();
      Content value = Content.real(noise(i, 1 << 20));
      small.stations.getFirst().machine.disk().payloads().make(value);
      small.finish(
          ended.id(),
          Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build());
      small.end(ended.id());
    }
    Chain job = small.save(small.draft().setInputTree(small.inputs(noise(-1, 3 << 20))));
    Station newcomer = small.join();
    small.slowLink.narrow(newcomer.machine, 20_000);
    assertThat(small.world.runUntil(() -> newcomer.records().size() >= 2, 60_000)).isTrue();
    small.keepersOf(job).getLast().machine.powerOff();
    assertThat(small.world.runUntil(() -> newcomer.sitsIn(small.seated(job.id())), 9_000)).isTrue();
  }

  private static ByteString noise(long seed, int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private Chain save(int inputBytes) {
    Bench.Attempt attempt =
        bench.begin(bench.client(), bench.draft().setInputTree(bench.inputs(noise(1, inputBytes))));
    bench.world.runFor(90_000);
    assertThat(attempt.reply).isInstanceOf(Submitted.Saved.class);
    // The gateway would need no copy.
    bench.stations.forEach(it -> it.blobs.dropUploads());
    return bench.seated(bench.ticketOf(attempt).id());
  }

  /** The heirs, the first first. */
  private List<Station> line(Chain job) {
    List<Station> strangers = bench.strangersTo(job);
    return strangers
        .getFirst()
        .membership
        .members()
        .surest(Job.keepersKey(job.id().a()), 16)
        .stream()
        .flatMap(member -> strangers.stream().filter(it -> it.machine.id().equals(member.peer())))
        .toList();
  }
}
