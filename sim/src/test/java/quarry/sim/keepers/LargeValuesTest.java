package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Parts;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Outcome;
import quarry.wire.Part;

/** A value that a record only names is as safe as the record. */
class LargeValuesTest {
  private static final Content VALUE = Content.synthetic(1, 3 << 20);

  /** Only this keeper has the value, and the certificate. */
  private static void finishAt(Station keeper, Chain job, Content value, Bench bench) {
    keeper.machine.disk().payloads().make(value);
    bench.outcomes.put(job.id(), outcome(value));
    keeper.deliver(job.id());
    bench.outcomes.remove(job.id());
  }

  private static Outcome outcome(Content value) {
    return Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build();
  }

  /** As the work protocols do: each keeper hears of the outcome, which one peer has made. */
  private static void finish(Bench bench, Chain job, Content value) {
    bench.keepersOf(job).getFirst().machine.disk().payloads().make(value);
    bench.finish(job.id(), outcome(value));
  }

  private static List<Station> holders(Bench bench, Content value) {
    return bench.up().stream()
        .filter(it -> it.machine.disk().payloads().has(value.payload()))
        .toList();
  }

  private static void assertDelivered(Bench bench, Chain job, Content value, Station... via) {
    assertThat(bench.end(job.id(), via).outcome()).isEqualTo(outcome(value));
    Client client = bench.client(via);
    List<ByteString> parts = new ArrayList<>();
    for (Part part : Parts.of(value.payload())) {
      ByteString index = parts.isEmpty() ? ByteString.EMPTY : parts.getFirst();
      parts.add(
          Bench.got(
              bench.<Answer<ByteString>>await(
                  done -> client.part(job.id(), part, index, done), 60_000)));
    }
    assertThat(parts).endsWith(value.chunks().toArray(ByteString[]::new));
  }

  @Test
  void onceAClientSeesTheEndAllPowerAndAnyTwoDisksMayGo() {
    for (int seed = 0; seed < 8; seed++) {
      Bench bench = new Bench(seed, 10).start();
      Chain job = bench.save();
      bench.world.runFor(1000);
      finishAt(bench.keepersOf(job).get(seed), job, VALUE, bench);
      bench.end(job.id());
      List<Station> lost = holders(bench, VALUE).subList(0, 2);
      bench.stations.forEach(station -> station.machine.powerOff());
      bench.stations.stream().filter(it -> !lost.contains(it)).forEach(it -> it.machine.restart());
      assertThat(holders(bench, VALUE)).hasSizeGreaterThanOrEqualTo(3);
      bench.world.runFor(10_000);
      assertDelivered(bench, job, VALUE);
    }
  }

  @Test
  void theWholeGridMayLosePowerWhileTheValueIsBeingDecided() {
    for (int delayMs = 0; delayMs < 1500; delayMs += 75) {
      Bench bench = new Bench(delayMs, 8).start();
      Chain job = bench.save();
      bench.world.runFor(1000);
      finish(bench, job, VALUE);
      bench.world.runFor(delayMs);
      bench.stations.forEach(station -> station.machine.powerOff());
      bench.stations.forEach(station -> station.machine.restart());
      finish(bench, job, VALUE);
      assertDelivered(bench, job, VALUE);
    }
  }

  @Test
  void anOutcomeWhoseBytesNobodyServesIsNotDecidedAndStopsNoCancellation() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    Station withholder = bench.keepersOf(job).getFirst();
    withholder.machine.wrap(env ->
        env.withNetwork((to, message) -> {
          if (!message.hasPayloads()) {
            env.network().send(to, message);
          }
        }));
    withholder.machine.crash();
    withholder.machine.restart();
    bench.world.runFor(10_000);
    finish(bench, job, VALUE);
    bench.world.runFor(30_000);
    assertThat(bench.status(job.id()).chain().hasEnded()).isFalse();
    bench.client().cancel(job.id(), _ -> {});
    assertThat(bench.end(job.id()).outcome()).isNull();
    bench.world.runFor(5_000);
    assertThat(withholder.machine.disk().keys("keeper_values_1")).isEmpty();
  }

  @Test
  void theLargestValueOutlivesAllItsKeepersAndAGatewayThatFalsifiesIt() {
    Content largest = Content.synthetic(2, 256 << 20);
    Bench bench = new Bench(1, 9).start();
    Chain job = bench.save();
    finish(bench, job, largest);
    assertThat(bench.world.runUntil(() -> !bench.isRunning(job.id()), 600_000)).isTrue();
    for (Station old : bench.up()) {
      old.machine.powerOff();
      bench.join();
      bench.world.runFor(60_000);
    }
    assertThat(holders(bench, largest)).hasSizeGreaterThanOrEqualTo(8);
    Station liar = bench.up().getFirst();
    liar.gatewayLie =
        (_, reply) -> reply.hasChunk() ? reply.toBuilder().setChunk(Bench.ANSWER).build() : reply;
    assertDelivered(bench, job, largest, liar);
  }

  @Test
  void aKeptValueIsNeverEvictedIsFetchedAgainIfLostAndGoesWithItsRecord() {
    Bench bench = new Bench(1, 8);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(120_000));
    Chain job = bench.start().save();
    finish(bench, job, VALUE);
    bench.world.runFor(10_000);
    Station squeezed = bench.stations.get(0);
    Station robbed = bench.stations.get(1);
    squeezed.machine.powerOff();
    robbed.machine.powerOff();
    squeezed.machine.disk().payloads().setRoomBytes(0);
    robbed.machine.disk().payloads().delete(VALUE.payload());
    squeezed.machine.restart();
    robbed.machine.restart();
    bench.world.runFor(30_000);
    assertThat(holders(bench, VALUE)).hasSize(8);
    // Past the retention it is only cached, as any payload is for ten minutes.
    bench.world.runFor(900_000);
    assertThat(holders(bench, VALUE)).isEmpty();
    assertThat(bench.stations).allMatch(it -> it.machine.disk().keys("keeper_values_1").isEmpty());
  }

  @Test
  void keepersSayBusyWhenAResearchersValuesFillHalfTheirRoom() {
    Bench bench = new Bench(1, 8).start();
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(5 << 20));
    finish(bench, bench.save(), VALUE);
    bench.world.runFor(10_000);
    assertThat(bench.submit(bench.client(), bench.draft()).reply)
        .isInstanceOfSatisfying(
            Submitted.Busy.class, busy -> assertThat(busy.reason()).contains("your share"));
  }
}
