package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.job.AwaitedJobs;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.LostInput;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.JobListing;
import quarry.wire.KeepersMessage;
import quarry.wire.Outcome;

/** Jobs that read the results of others. In a grid of 40, two jobs share few keepers. */
class StagesTest {
  private static final long RETENTION_MS = Duration.ofMinutes(10).toMillis();
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private Bench bench;

  @ParameterizedTest
  @ValueSource(ints = {8, 40})
  void itStartsOnceBothInputsHaveEnded(int peers) {
    bench = new Bench(1, peers).start();
    Chain first = bench.save();
    Chain second = bench.save();
    Chain stage = reading(first.id(), second.id());
    assertWaitsFor(stage, first.id());
    bench.finish(first.id());
    assertWaitsFor(stage, second.id());

    bench.finish(second.id());
    assertAllLendWithin(stage, 1_000);
  }

  @Test
  void aCancelledStageNeverStarts() {
    bench = new Bench(1, 8).start();
    Chain input = bench.save();
    Chain stage = reading(input.id());
    bench.client().cancel(stage.id(), _ -> {});
    bench.end(stage.id());
    bench.finish(input.id());
    bench.world.runFor(40_000);

    assertThat(bench.ran).containsExactly(input.id());
  }

  @Test
  void aCrowdOfWaitingStagesCostsWhatOneDoesAndDelaysNoOther() {
    bench = new Bench(1, 12).start();
    Chain slow = bench.save();
    reading(slow.id());
    long asksForOne = asksInAQuietMinute();
    Stream.generate(() -> reading(slow.id())).limit(100).forEach(_ -> {});
    assertThat(asksInAQuietMinute()).isLessThanOrEqualTo(asksForOne + 4 * 2 * 3);

    List<Hash> inputs = Stream.generate(() -> bench.save().id()).limit(20).toList();
    Chain stage = reading(inputs.toArray(Hash[]::new));
    bench.world.runFor(60_000);
    inputs.forEach(bench::finish);
    assertAllLendWithin(stage, 1_000);
  }

  @Test
  void itHearsOfAnEndAtOnceAfterAllTheInputsKeepersHaveChanged() {
    bench = new Bench(1, 40).start();
    Chain input = bench.save();
    Chain stage = reading(input.id());
    bench.world.runFor(120_000);
    replace(bench.keepersOf(input));
    bench.world.runFor(5_000);

    bench.finish(input.id());
    assertAllLendWithin(bench.seated(stage.id()), 1_000);
  }

  @Test
  void itStartsThoughEveryWordOfTheEndIsLost() {
    bench = new Bench(1, 40).start();
    bench.world.network().filter((_, _, it) -> !it.getKeepers().hasMovedOn());
    Chain input = bench.save();
    Chain stage = reading(input.id());
    bench.world.runFor(120_000);

    bench.finish(input.id());
    assertAllLendWithin(stage, 32_000);
  }

  @Test
  void aRestartedKeeperKnowsThatTheInputHasEnded() {
    bench = new Bench(1, 40).start();
    Chain input = bench.save();
    Chain stage = reading(input.id());
    bench.finish(input.id());
    bench.world.runFor(30_000);
    bench.stations.forEach(it -> it.machine.powerOff());

    bench.world.network().filter((_, _, it) -> !it.getKeepers().hasAsk());
    bench.keepersOf(stage).forEach(it -> it.machine.restart());
    assertAllLendWithin(stage, 10_000);
  }

  @Test
  void itsInputOutlivesTheRetentionAndAllItsKeepersAndGoesAfterIt() {
    bench = new Bench(1, 24);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(RETENTION_MS));
    bench.start();
    Chain quick = bench.save();
    Chain slow = bench.save();
    Chain stage = reading(quick.id(), slow.id());
    Content value = Content.synthetic(1, 600_000);
    bench.keepersOf(quick).getFirst().machine.disk().payloads().make(value);
    bench.finish(
        quick.id(),
        Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build());
    bench.world.runFor(3 * RETENTION_MS);
    replace(bench.keepersOf(stage));
    bench.world.runFor(2 * RETENTION_MS);

    bench.finish(slow.id());
    Chain heirs = bench.seated(stage.id());
    assertAllLendWithin(heirs, 1_000);
    assertThat(bench.keepersOf(heirs))
        .allMatch(it -> it.holds(quick.id()) && it.machine.disk().payloads().has(value.payload()));
    assertThat(bench.end(quick.id()).payloads()).containsExactly(value.payload());

    bench.finish(stage.id());
    bench.assertAnswer(stage.id());
    bench.world.runFor(2 * RETENTION_MS);
    assertThat(bench.up()).noneMatch(it -> it.holds(quick.id()));
  }

  @Test
  void itFailsIfTheGridNoLongerHasItsInput() {
    bench = new Bench(1, 8).start();
    Hash gone = Hasher.of("long expired").hash();
    Chain stage = reading(gone);
    bench.world.runFor(HOUR_MS * 3 / 4);
    assertThat(bench.status(stage.id()).progress().getWaitReason())
        .contains(gone.toString(), "no peer in reach");
    bench.world.runFor(HOUR_MS / 4);

    Chain end = bench.end(stage.id());
    assertThat(end.state()).isEqualTo(JobListing.State.FAILED);
    assertThat(end.outcome().getFailure().getMessage()).contains(gone.hex(), "no longer has");
    assertThat(bench.ran).isEmpty();
  }

  @Test
  void butNotWhileItsHoldersMayOnlyBeAway() {
    bench = new Bench(1, 16).start();
    List<Station> asleep = bench.stations.subList(8, 16);
    List<Station> others = bench.stations.subList(0, 8);
    others.forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    Chain input = bench.save();
    bench.finish(input.id());
    bench.end(input.id());
    bench.world.network().filter((_, _, it) -> !it.getKeepers().hasCopy());
    others.forEach(it -> it.machine.restart());
    bench.world.runFor(20_000);
    asleep.forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    Chain stage = reading(input.id());
    bench.world.runFor(2 * HOUR_MS);
    assertThat(bench.status(stage.id()).chain().hasEnded()).isFalse();

    asleep.forEach(it -> it.machine.restart());
    assertAllLendWithin(stage, 60_000);
  }

  @Test
  void oneKeeperCannotFailItSo() {
    bench = new Bench(1, 8).start();
    Chain input = bench.save();
    Chain stage = reading(input.id());
    bench.world.runFor(5_000);
    Station liar = bench.keepersOf(stage).getFirst();
    var lie = KeepersMessage.newBuilder();
    lie.getProposalBuilder().setJobId(stage.id().bytes()).setMotion(LostInput.motion(input.id()));
    for (Station keeper : bench.keepersOf(stage).subList(1, 8)) {
      keeper.keepers.receive(liar.machine.identity(), lie.build());
    }
    bench.world.runFor(60_000);

    assertWaitsFor(stage, input.id());
  }

  private Chain reading(Hash... inputs) {
    return bench.save(
        bench
            .draft()
            .setAdditions(AwaitedJobs.encode(Stream.of(inputs).map(Hash::bytes).toList())));
  }

  private void assertWaitsFor(Chain stage, Hash input) {
    bench.world.runFor(5_000);
    assertThat(bench.ran).doesNotContain(stage.id());
    assertThat(bench.status(stage.id()).progress().getWaitReason())
        .isEqualTo("it reads the result of job " + input);
  }

  private void assertAllLendWithin(Chain stage, long limitMs) {
    List<Station> keepers = bench.keepersOf(stage);
    bench.world.runUntil(
        () -> keepers.stream().allMatch(it -> it.roots.containsKey(stage.id())), limitMs);
    assertThat(keepers).allMatch(it -> it.roots.containsKey(stage.id()));
  }

  private long asksInAQuietMinute() {
    bench.world.runFor(120_000);
    long before = bench.count("asks_received");
    bench.world.runFor(60_000);
    return bench.count("asks_received") - before;
  }

  private void replace(List<Station> keepers) {
    for (Station keeper : keepers) {
      keeper.machine.powerOff();
      bench.world.runFor(30_000);
    }
  }
}
