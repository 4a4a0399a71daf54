package quarry.sim.payloads;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.payloads.Payloads;
import quarry.core.payloads.Payloads.Fetched;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.SimPayloads;
import quarry.sim.world.SimPayloads.Content;
import quarry.sim.world.World;
import quarry.wire.Message;
import quarry.wire.Payload;
import quarry.wire.Stock;
import quarry.wire.Submission;

/** Whole peers on three campuses, with uplinks of 6 MB/s. All times are simulated. */
class PayloadStoreTest {
  private static final int KB = 1 << 10;
  private static final int MB = 1 << 20;
  private static final long MINUTE_MS = 60_000;

  private final Grid grid = new Grid(1, new Fleet(33, 3, 1, 1, 1));
  private final World world = grid.world();

  /** Stands between a host and the network, for its answers with bytes. */
  private final Map<Host, BiConsumer<Message.Builder, Runnable>> faults = new HashMap<>();

  private final Host asker = host(0);
  private final Host near = host(3);
  private final Host far = host(1);
  private final Job job;
  private long seed;

  PayloadStoreTest() {
    grid.forEveryHost(this::letFaultsIn);
    grid.start();
    job =
        Job.verify(
            Job.sign(Submission.Body.newBuilder(), asker.machine().env().signer()),
            world.cooperative().signatures());
  }

  private void letFaultsIn(Host host) {
    host.machine()
        .wrap(env ->
            env.withNetwork((to, message) -> {
              if (faults.containsKey(host) && message.getPayloads().hasAnswer()) {
                Message.Builder changed = message.toBuilder();
                faults.get(host).accept(changed, () -> env.network().send(to, changed.build()));
              } else {
                env.network().send(to, message);
              }
            }));
  }

  private Host host(int index) {
    return grid.hosts().get(index);
  }

  private static Payloads store(Host host) {
    return host.peer().payloads();
  }

  private static SimPayloads disk(Host host) {
    return host.machine().disk().payloads();
  }

  private static long served(Host host) {
    return host.machine().monitor().value("payloads_bytes_served");
  }

  private Payload made(long size, Host... at) {
    Content content = Content.synthetic(++seed, size);
    Arrays.stream(at).forEach(host -> disk(host).make(content));
    return content.payload();
  }

  /** The holders are tried in the order given, all else being equal. */
  private List<Fetched> begin(Host by, List<Payload> payloads, Host... holders) {
    List.of(holders).reversed().forEach(h -> store(by).heldBy(job, payloads, h.machine().id()));
    List<Fetched> ends = new ArrayList<>();
    store(by).fetch(job, payloads, ends::add);
    assertThat(ends).isEmpty();
    return ends;
  }

  private Fetched fetch(List<Payload> payloads, long limitMs, Host... holders) {
    List<Fetched> ends = begin(asker, payloads, holders);
    assertThat(world.runUntil(() -> !ends.isEmpty(), limitMs)).isTrue();
    return ends.getFirst();
  }

  private void assertComes(Payload payload, long limitMs, Host... holders) {
    assertThat(fetch(List.of(payload), limitMs, holders))
        .isEqualTo(new Fetched(List.of(), payload.getSize()));
    assertThat(disk(asker).has(payload)).isTrue();
  }

  @Test
  void smallOnesComeInOneRoundTripFromTheOwnCampus() {
    List<Payload> payloads = IntStream.range(0, 8).mapToObj(_ -> made(32 * KB, far, near)).toList();
    int[] asked = {0};
    world
        .network()
        .filter((_, _, message) -> {
          asked[0] += message.getPayloads().hasWant() ? 1 : 0;
          return true;
        });
    List<Fetched> ends = begin(asker, payloads, far, near);
    assertThat(asked[0]).isEqualTo(8);
    world.runFor(70);
    assertThat(ends).containsExactly(new Fetched(List.of(), 8 * 32 * KB));
    assertThat(List.of(asked[0], (int) served(far))).containsExactly(8, 0);
    assertThat(fetch(payloads, 1)).isEqualTo(new Fetched(List.of(), 0));
  }

  @Test
  void aLargeOneCostsItsSizeAndComesFromAllItsHolders() {
    Host[] holders = {near, host(6), host(9), far};
    Payload payload = made(64 * MB + 5, holders);
    long startUs = world.nowUs();
    assertComes(payload, 3500, holders);
    assertThat(world.nowUs() - startUs).isGreaterThan(2_500_000);
    assertThat(holders).allMatch(holder -> served(holder) > 8 * MB);
    assertThat(Arrays.stream(holders).mapToLong(PayloadStoreTest::served).sum())
        .isLessThan(65 * MB);
  }

  @Test
  void aSmallOneDoesNotWaitForALargeOne() {
    begin(asker, List.of(made(200 * MB, near)), near);
    world.runFor(2000);
    assertComes(made(32 * KB, near), 60, near);
  }

  @Test
  void thousandsAtOnceAllCome() {
    List<Payload> payloads = IntStream.range(0, 5000).mapToObj(_ -> made(8 * KB, near)).toList();
    assertThat(fetch(payloads, 9000, near).missing()).isEmpty();
    assertThat(served(near)).isEqualTo(5000L * 8 * KB);
  }

  @Test
  void aCrowdThatKnowsOneHolderFormsATree() {
    Payload capture = made(3 * MB, asker);
    List<List<Fetched>> ends =
        grid.hosts().stream().skip(1).map(host -> begin(host, List.of(capture), asker)).toList();
    // One uplink would take 16 s.
    assertThat(world.runUntil(() -> ends.stream().noneMatch(List::isEmpty), 5000)).isTrue();
    assertThat(ends).containsOnly(List.of(new Fetched(List.of(), 3 * MB)));
    assertThat(served(asker)).isLessThan(8 * 3 * MB);
  }

  @Test
  void aTellerThatLacksItNamesTheHolder() {
    List<Payload> payloads = List.of(made(MB, far));
    store(near).heard(job, payloads, far.machine().id(), store(far).stock(payloads));
    assertThat(store(near).stock(payloads))
        .extracting(Stock::getPeer)
        .containsExactly(far.machine().id().bytes());
    store(asker).heard(job, payloads, near.machine().id(), List.of());
    assertComes(payloads.getFirst(), 1000);
  }

  @Test
  void aStockOfLiesDoesNotPushOutTheTrueHolder() {
    List<Payload> payloads = List.of(made(32 * KB, near));
    store(asker).heard(job, payloads, near.machine().id(), store(near).stock(payloads));
    long prefix = Hash.from(payloads.getFirst().getHash()).a();
    for (int i = 0; i < 100; i++) {
      ByteString peer = i % 2 == 0 ? new Hash(i, 0, 0, 0).bytes() : ByteString.copyFromUtf8("?");
      Stock lie = Stock.newBuilder().setPeer(peer).addPayloads(prefix).build();
      store(asker).heard(job, payloads, far.machine().id(), List.of(lie));
    }
    assertComes(payloads.getFirst(), 30);
  }

  @Test
  void holdersThatFalsifyWithholdOrDripCostTimeOnly() {
    Host liar = near;
    Host silent = host(6);
    Host dripping = host(9);
    Host busy = host(12);
    faults.put(
        liar,
        (message, send) -> {
          message.getPayloadsBuilder().getAnswerBuilder().setData(ByteString.copyFromUtf8("lie"));
          send.run();
        });
    faults.put(silent, (_, _) -> {});
    faults.put(dripping, (_, send) -> world.after(380, send));
    faults.put(
        busy,
        (message, send) -> {
          message.getPayloadsBuilder().getAnswerBuilder().clearData().setBusy(true);
          send.run();
        });
    Host[] holders = {liar, silent, busy, dripping, far};
    assertComes(made(20 * MB, holders), 5000, holders);
    assertThat(world.log().count("payloads_false_chunks")).isEqualTo(1);
    assertComes(made(32 * KB, holders), 600, holders);
    for (Host only : List.of(liar, silent, busy)) {
      Payload payload = made(MB, only);
      assertThat(fetch(List.of(payload), 6000, only).missing()).containsExactly(payload);
    }
    assertThat(disk(asker).fileCount()).isEqualTo(2);
  }

  @Test
  void aHolderThatStopsHalfWayLeavesNothingBehind() {
    Payload payload = made(30 * MB, near);
    List<Fetched> ends = begin(asker, List.of(payload), near);
    world.runFor(1000);
    near.machine().powerOff();
    world.runFor(8000);
    assertThat(ends).containsExactly(new Fetched(List.of(payload), 0));
    assertThat(disk(asker).fileCount()).isZero();
  }

  @Test
  void whatNobodyHasOrCouldHaveIsMissingAtOnce() {
    Payload real = made(MB, near);
    List<Payload> names =
        List.of(
            made(MB),
            real.toBuilder().setSize(-1).build(),
            real.toBuilder().setSize(1L << 40).build(),
            real.toBuilder().setSize(5000).build(),
            real.toBuilder().clearHash().build());
    assertThat(fetch(names, 1000, near).missing()).isEqualTo(names);
  }

  @Test
  void aBadNetworkIsSurvived() {
    world.network().setWeather(new SimNetwork.Weather(0.05, 0.1, 100));
    assertComes(made(10 * MB, near, far), 20_000, near, far);
  }

  @Test
  void aReleaseEndsOnlyItsOwnFetch() {
    List<Payload> payloads = List.of(made(4 * MB, near));
    List<Fetched> ends = new ArrayList<>();
    store(asker).heldBy(job, payloads, near.machine().id());
    Payloads.Hold first = store(asker).fetch(job, payloads, ends::add);
    world.runFor(200);
    first.release();
    world.runFor(1000);
    assertThat(disk(asker).fileCount()).isZero();
    Payloads.Hold second = store(asker).fetch(job, payloads, ends::add);
    List<Fetched> third = begin(asker, payloads);
    second.release();
    world.runFor(1500);
    assertThat(ends).isEmpty();
    assertThat(third).containsExactly(new Fetched(List.of(), 4 * MB));
  }

  @Test
  void aWorkerThatMakesItDuringAFetchEndsTheFetch() {
    Content content = Content.synthetic(0, 100 * MB);
    disk(near).make(content);
    List<Fetched> ends = begin(asker, List.of(content.payload()), near);
    world.runFor(500);
    disk(asker).make(content);
    world.runFor(500);
    assertThat(ends).singleElement().extracting(Fetched::missing).isEqualTo(List.of());
    assertThat(disk(asker).fileCount()).isEqualTo(1);
  }

  @Test
  void theLeastRecentlyUsedGoFirstAndHeldOnesStay() {
    disk(near).setRoomBytes(3 * MB);
    Payload held = made(MB, near);
    Payloads.Hold hold = store(near).hold(job, List.of(held));
    Payload asked = made(MB, near);
    Payload idle = made(MB, near);
    assertComes(asked, 1000, near);
    Payload newest = made(MB, near);
    assertThat(List.of(held, asked, newest)).allMatch(disk(near)::has);
    assertThat(store(near).missingBytes(List.of(held, idle, idle))).isEqualTo(MB);
    List<Payload> tooLarge = List.of(made(2 * MB + 1, far));
    List<Fetched> ends = begin(near, tooLarge, far);
    world.runFor(1);
    assertThat(ends).containsExactly(new Fetched(tooLarge, 0));
    disk(near).setRoomBytes(0);
    assertThat(disk(near).fileCount()).isEqualTo(1);
    hold.release();
    assertThat(disk(near).fileCount()).isZero();
  }

  @Test
  void onlyWhatHasLivedSomeSecondsOutlivesAPowerCut() {
    Payload old = made(2 * MB, near);
    world.runFor(6500);
    Payload young = made(2 * MB, near);
    world.runFor(1000);
    near.machine().powerOff();
    near.start();
    world.runFor(3000);
    assertThat(fetch(List.of(old, young), 6000, near).missing()).containsExactly(young);
  }

  @Test
  void aQuietJobsPayloadsShrinkToAShareOfTheRoomAndGoWithTheRetention() {
    world.cooperative().amend(charter -> charter.setRetentionMs(40 * MINUTE_MS));
    near.machine().crash();
    near.start();
    disk(near).setRoomBytes(8 * MB);
    List<Payload> payloads = IntStream.range(0, 6).mapToObj(_ -> made(MB, near)).toList();
    store(near).hold(job, payloads).release();
    Payloads.Hold hold = store(near).hold(job, List.of(made(MB)));
    world.runFor(12 * MINUTE_MS);
    assertThat(disk(near).fileCount()).isEqualTo(6);
    hold.release();
    world.runFor(12 * MINUTE_MS);
    assertThat(payloads.stream().filter(disk(near)::has)).isEqualTo(payloads.subList(4, 6));
    world.runFor(18 * MINUTE_MS);
    assertThat(disk(near).fileCount()).isZero();
  }
}
