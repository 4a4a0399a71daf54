package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.Client;
import quarry.core.client.JobData;
import quarry.core.client.Submitted;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.wire.InputTree;
import quarry.wire.LocalInputs;
import quarry.wire.Message;
import quarry.wire.Payload;

/** Saving a job's inputs: what a receipt stands for, and what an upload costs. */
class InputSharesTest {
  private static final int MB = 1 << 20;
  private static final int NOBODY = -1;
  private static final long LIMIT_MS = 600_000;
  private static final InputData DATA = pack(100 * MB);

  private long sentBytes;

  private static InputData pack(int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(1).nextBytes(bytes);
    try {
      return new InputPacker()
          .add("data", UnsafeByteOperations.unsafeWrap(bytes))
          .pack(InputPacker.Progress.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JobData counting(InputData data) {
    return hash -> {
      ByteString chunk = Objects.requireNonNullElse(data.readLocal(hash.bytes()), Bench.ANSWER);
      sentBytes += chunk.size();
      return chunk;
    };
  }

  private Bench.Attempt begin(Bench bench, Client client, InputTree tree, JobData data) {
    Bench.Attempt attempt = new Bench.Attempt();
    var draft = bench.draft().setCode(bench.blob("code", Bench.ANSWER)).setInputTree(tree);
    client.submit(draft.build(), data, it -> attempt.ticket = it, it -> attempt.reply = it);
    return attempt;
  }

  private Bench.Attempt begin(Bench bench, Client client) {
    return begin(bench, client, DATA.tree(), counting(DATA));
  }

  private static Submitted answer(Bench bench, Bench.Attempt attempt) {
    bench.world.runUntil(() -> attempt.reply != null, LIMIT_MS);
    return attempt.reply;
  }

  private static Chain saved(Bench bench, Bench.Attempt attempt) {
    assertThat(answer(bench, attempt)).isInstanceOf(Submitted.Saved.class);
    return bench.ticketOf(attempt);
  }

  private static Stream<Payload> payloads() {
    return DATA.local().getRecipesList().stream().map(LocalInputs.Recipe::getPayload);
  }

  private static boolean has(Station station, Payload payload) {
    return station.machine.disk().payloads().has(payload);
  }

  private static long fewestCopies(List<Station> stations) {
    return payloads()
        .mapToLong(one -> stations.stream().filter(it -> has(it, one)).count())
        .min()
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"1, 12, 4", "2, 8, 4", "3, 6, 3", "4, 5, 3"})
  void atTheAcknowledgementEveryChunkOutlivesAPowerCutTwoLossesAndALiar(
      long seed, int peers, int copies) {
    Bench bench = new Bench(seed, peers).start();
    List<Station> keepers = bench.keepersOf(saved(bench, begin(bench, bench.client())));
    bench.stations.forEach(station -> station.machine.powerOff());
    assertThat(fewestCopies(keepers)).isGreaterThanOrEqualTo(copies);
    assertThat(keepers)
        .filteredOn(keeper -> payloads().allMatch(one -> has(keeper, one)))
        .hasSizeLessThan(2);
    assertThat(sentBytes).isLessThan(103 * MB);
  }

  @Test
  void inputsThatTheGridHasAreNotSentAgain() {
    Bench bench = new Bench(5, 12).start();
    Chain first = saved(bench, begin(bench, bench.client()));
    bench.finish(first.id());
    bench.assertAnswer(first.id());
    sentBytes = 0;
    Chain second = saved(bench, begin(bench, bench.client(bench.strangersTo(first).getFirst())));
    assertThat(sentBytes).isLessThan(MB / 10);
    assertThat(fewestCopies(bench.keepersOf(second))).isGreaterThanOrEqualTo(4);
  }

  @Test
  void inputsThatHaveRottedAtMostKeepersAreSavedAtTheFirstTry() {
    Bench bench = new Bench(5, 8).start();
    InputData data = pack(20_000);
    Client client = bench.client(bench.stations.getFirst());
    saved(bench, begin(bench, client, data.tree(), counting(data)));
    bench.world.runFor(5_000);
    Payload chunk =
        data.local().getRecipesList().stream()
            .map(LocalInputs.Recipe::getPayload)
            .filter(payload -> payload.getSize() == 20_000)
            .findFirst()
            .orElseThrow();
    bench.stations.stream().skip(1).forEach(it -> it.machine.disk().payloads().damage(chunk));
    saved(bench, begin(bench, client, data.tree(), counting(data)));
    assertThat(bench.count("keepers_failed_saves")).isZero();
  }

  @Test
  void anUploadGoesOnThroughAnotherGatewayThatHasRoomForAThirdOfIt() {
    Bench bench = new Bench(6, 14).start();
    List<Station> gateways = bench.stations.subList(0, 2);
    gateways.forEach(it -> it.machine.disk().payloads().setRoomBytes(32 * MB));
    Bench.Attempt attempt = begin(bench, bench.laptop.client(gateways));
    bench.world.runUntil(() -> sentBytes > 60 * MB, LIMIT_MS);
    gateways.getFirst().machine.powerOff();
    saved(bench, attempt);
    assertThat(sentBytes).isLessThan(115 * MB);
  }

  @Test
  void aKeeperThatDiesAndOneThatClaimsEverythingAndServesNothingOnlyDelayAnUpload() {
    Bench bench = new Bench(7, 9);
    Set<PeerId> liars = new HashSet<>();
    bench.stations.forEach(station ->
        station.machine.wrap(env ->
            env.withNetwork((to, message) -> {
              Message.Builder told = message.toBuilder();
              if (liars.contains(env.self().peer())
                  && message.getKeepers().getSegment().hasHave()) {
                told.getKeepersBuilder()
                    .getSegmentBuilder()
                    .getHaveBuilder()
                    .setRank(9)
                    .setChunks(ByteString.fromHex("ff".repeat(32)));
              }
              if (!liars.contains(env.self().peer()) || message.getSerializedSize() < MB / 8) {
                env.network().send(to, told.build());
              }
            })));
    bench.start();
    Bench.Attempt attempt = begin(bench, bench.client());
    List<Station> keepers = new ArrayList<>(bench.keepersOf(bench.ticketOf(attempt)));
    keepers.remove(bench.stations.getLast());
    liars.add(keepers.get(0).machine.id());
    bench.world.runUntil(() -> sentBytes > 30 * MB, LIMIT_MS);
    keepers.get(1).machine.powerOff();
    saved(bench, attempt);
    assertThat(fewestCopies(bench.up())).isGreaterThanOrEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"21", "22", "23"})
  void aKeeperThatPassesNothingOnCostsAnUploadOnlySeconds(long seed) {
    assertThat(uploadMs(seed, 2) - uploadMs(seed, NOBODY)).isLessThan(10_000);
  }

  @Test
  void aGatewayThatPassesNothingOnCostsAnUploadOnlySeconds() {
    assertThat(uploadMs(24, 0) - uploadMs(24, NOBODY)).isLessThan(10_000);
    assertThat(sentBytes).as("of both uploads").isLessThan(240 * MB);
  }

  @Test
  void itDoesOnOtherSeedsToo() {
    for (long seed : List.of(25, 26)) {
      assertThat(uploadMs(seed, 0) - uploadMs(seed, NOBODY)).isLessThan(10_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"3", "9"})
  void norDoesItHoldUpASmallUpload(int megabytes) {
    InputData data = pack(megabytes * MB);
    assertThat(uploadMs(27, 0, data) - uploadMs(27, NOBODY, data)).isLessThan(10_000);
  }

  private long uploadMs(long seed, int withholder) {
    return uploadMs(seed, withholder, DATA);
  }

  /** Station 0 is the first gateway, and the one of the given number serves no payloads. */
  private long uploadMs(long seed, int withholder, InputData data) {
    Bench bench = new Bench(seed, 8);
    if (withholder != NOBODY) {
      bench
          .stations
          .get(withholder)
          .machine
          .wrap(env ->
              env.withNetwork((to, message) -> {
                if (message.getPayloads().getAnswer().getData().isEmpty()) {
                  env.network().send(to, message);
                }
              }));
    }
    bench.start();
    long beganMs = bench.world.nowMs();
    saved(
        bench,
        begin(
            bench, bench.laptop.client(bench.stations.subList(0, 2)), data.tree(), counting(data)));
    return bench.world.nowMs() - beganMs;
  }

  @Test
  void heirsRestoreEveryCopyThoughAllFirstKeepersGoTwoAtATime() {
    Bench bench = new Bench(8, 20).start();
    Chain job = saved(bench, begin(bench, bench.client()));
    List<Station> keepers = bench.keepersOf(job);
    for (int seat = 0; seat < keepers.size(); seat += 2) {
      keepers.subList(seat, seat + 2).forEach(keeper -> keeper.machine.powerOff());
      bench.awaitWholeCommittee(job.id(), LIMIT_MS);
      assertThat(fewestCopies(bench.keepersOf(bench.seated(job.id())))).isGreaterThanOrEqualTo(5);
    }
  }

  @ParameterizedTest
  @CsvSource({"300, 5", "2000, 6"})
  void withNoHeirsTheOtherKeepersMakeUpForTwoLossesAndForDamage(long roomMb, int copies) {
    Bench bench = new Bench(9, 8).start();
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(roomMb * MB));
    List<Station> keepers = bench.keepersOf(saved(bench, begin(bench, bench.client())));
    keepers.subList(0, 2).forEach(keeper -> keeper.machine.powerOff());
    bench.world.runFor(150_000);
    assertThat(fewestCopies(bench.up())).isEqualTo(copies);

    Station rotten = bench.up().getFirst();
    payloads()
        .filter(one -> has(rotten, one))
        .toList()
        .forEach(rotten.machine.disk().payloads()::damage);
    rotten.machine.crash();
    rotten.boot();
    bench.world.runFor(150_000);
    assertThat(fewestCopies(bench.up())).isEqualTo(copies);
  }

  @Test
  void keepersWithoutRoomOrTrafficSayBusyBeforeAnythingIsSent() {
    Bench bench = new Bench(10, 9).start();
    bench.stations.forEach(it -> it.keepers.readSpareTrafficFrom(() -> 300 * MB));
    assertBusy(bench, "of the peer that was asked");
    bench.stations.forEach(it -> it.keepers.readSpareTrafficFrom(() -> 450 * MB));
    assertBusy(bench, "traffic for today");
    bench.stations.forEach(it -> it.keepers.readSpareTrafficFrom(() -> Long.MAX_VALUE));
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(90 * MB));
    assertBusy(bench, "room for their share");
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(300 * MB));
    Chain first = saved(bench, begin(bench, bench.client()));
    assertBusy(bench, "your share of the disks");
    bench.finish(first.id());
    bench.world.runFor(10_000);
    saved(bench, begin(bench, bench.client()));
  }

  private void assertBusy(Bench bench, String reason) {
    long beganMs = bench.world.nowMs();
    Bench.Attempt attempt = begin(bench, bench.client());
    assertThat(answer(bench, attempt))
        .isInstanceOf(Submitted.Busy.class)
        .asString()
        .contains(reason);
    assertThat(attempt.ticket).isNull();
    assertThat(bench.world.nowMs() - beganMs).isLessThan(10_000);
  }

  @Test
  void anUploadThatIsGivenUpFreesItsRoomAndARetrySendsOnlyTheRest() {
    Bench bench = new Bench(11, 8).start();
    JobData vanishing = hash -> sentBytes > 50 * MB ? null : counting(DATA).chunk(hash);
    Bench.Attempt attempt = begin(bench, bench.client(), DATA.tree(), vanishing);
    assertThat(answer(bench, attempt))
        .isInstanceOf(Submitted.Unknown.class)
        .asString()
        .contains("neither on this machine");
    bench.world.runFor(200_000);
    assertThat(bench.stations)
        .allMatch(it -> it.machine.monitor().value("keepers_input_bytes") == 0);
    assertThat(bench.ran).isEmpty();
    Submitted again =
        bench.await(done -> bench.client().retry(attempt.ticket, counting(DATA), done), LIMIT_MS);
    assertThat(again).isInstanceOf(Submitted.Saved.class);
    assertThat(sentBytes).isLessThan(112 * MB);
  }

  @Test
  void aTreeThatUnderstatesItsSizeIsNeverSaved() {
    Bench bench = new Bench(12, 8).start();
    InputTree tree = DATA.tree().toBuilder().setBytes(2 * MB).build();
    assertThat(answer(bench, begin(bench, bench.client(), tree, counting(DATA))))
        .asString()
        .contains("not a sound tree");
    assertThat(bench.ran).isEmpty();
  }
}
