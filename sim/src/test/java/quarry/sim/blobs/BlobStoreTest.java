package quarry.sim.blobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.core.blobs.Blobs.Result.DISK_FULL;
import static quarry.core.blobs.Blobs.Result.STORED;
import static quarry.core.blobs.Blobs.Result.UNAVAILABLE;
import static quarry.core.blobs.Blobs.Use.KEEPING;
import static quarry.core.blobs.Blobs.Use.WORKING;
import static quarry.core.blobs.Chunks.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import quarry.core.blobs.BlobStore;
import quarry.core.blobs.Blobs;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.members.Membership;
import quarry.core.payloads.PayloadStore;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.sim.world.Machine;
import quarry.sim.world.Program;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.World;
import quarry.wire.Blob;
import quarry.wire.Message;
import quarry.wire.Submission;
import quarry.wire.TransferMessage;

/** Storing and fetching blobs. All times are simulated. */
class BlobStoreTest {
  private final World world = new World(1);
  private final Map<Machine, BlobStore> stores = new HashMap<>();
  private final Map<Hash, ByteString> contents = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Machine gateway = newPeer();
  private final Machine fetcher = newPeer();

  /** Machines whose messages pass through a fault on their way out. */
  private final Map<Machine, Network> faults = new HashMap<>();

  private record Host(PayloadStore store) implements Program {
    @Override
    public void receive(Identity from, Message message) {
      store.receive(from, message.getPayloads());
    }

    @Override
    public void unreachable(PeerId peer) {
      store.unreachable(peer);
    }
  }

  private Machine newPeer() {
    Machine machine = world.addMachine(0);
    machine.boot(env -> {
      Network network =
          (to, message) -> faults.getOrDefault(machine, env.network()).send(to, message);
      Env faulty = env.withNetwork(network);
      var payloads = new PayloadStore(faulty, new Membership(env, world.rosters()).members());
      var store = new BlobStore(faulty, payloads);
      payloads.start();
      stores.put(machine, store);
      return new Host(payloads);
    });
    return machine;
  }

  private Blob blob(String name, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return blob(name, bytes);
  }

  private Blob blob(String name, byte[] bytes) {
    Chunks.Split split = Chunks.split(name, ByteString.copyFrom(bytes));
    split.chunks().forEach(chunk -> contents.put(Chunks.hash(chunk), chunk));
    return split.blob();
  }

  private Job job(Blob code, Blob... inputs) {
    var body = Submission.Body.newBuilder().setCode(code).addAllInputs(Arrays.asList(inputs));
    body.setCreatedMs(random.nextInt(Integer.MAX_VALUE));
    return Job.verify(Job.sign(body, gateway.env().signer()), world.cooperative().signatures());
  }

  private Job uploaded(int inputChunks, Machine... to) {
    Job job = job(blob("jar", 3000), blob("data", inputChunks * CHUNK_BYTES));
    Arrays.stream(to).forEach(machine -> upload(job, machine));
    return job;
  }

  private void upload(Job job, Machine to) {
    BlobStore store = stores.get(to);
    store.missing(job).forEach(hash -> store.accept(job, contents.get(hash), _ -> {}));
    assertThat(world.runUntil(() -> store.missing(job).isEmpty(), 5000)).isTrue();
  }

  private List<Blobs.Result> begin(Machine peer, Job job, Blobs.Use use, Machine... sources) {
    List<Blobs.Result> results = new ArrayList<>();
    stores
        .get(peer)
        .fetch(job, use, Arrays.stream(sources).map(Machine::id).toList(), results::add);
    assertThat(results).isEmpty();
    return results;
  }

  private Blobs.Result fetch(Job job, Blobs.Use use, long limitMs, Machine... sources) {
    List<Blobs.Result> results = begin(fetcher, job, use, sources);
    world.runUntil(() -> !results.isEmpty(), limitMs);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private ByteString read(Job job, Hash chunk) {
    List<ByteString> read = new ArrayList<>();
    stores.get(fetcher).read(job, chunk, read::add);
    world.runFor(10);
    return read.getFirst();
  }

  /** Leaves no room for what is only cached. */
  private int chunksHeldOn(Machine machine) {
    machine.disk().payloads().setRoomBytes(0);
    return chunksOn(machine);
  }

  private int chunksOn(Machine machine) {
    world.runFor(100);
    return machine.disk().payloads().fileCount();
  }

  private static long served(Machine machine) {
    return machine.monitor().value("payloads_bytes_served");
  }

  @Test
  void splitsAtChunkBoundaries() {
    for (int size : List.of(0, 1, CHUNK_BYTES, CHUNK_BYTES + 1)) {
      ByteString bytes = ByteString.copyFrom(new byte[size]);
      Chunks.Split split = Chunks.split("x", bytes);
      assertThat(split.chunks()).hasSize(Math.ceilDiv(size, CHUNK_BYTES));
      assertThat(ByteString.copyFrom(split.chunks()).equals(bytes)).isTrue();
      Chunks.check(Submission.Body.newBuilder().setCode(split.blob()).build());
    }
  }

  private static Blob manifest(String name, long size) {
    int chunks = (int) Math.ceilDiv(size, CHUNK_BYTES);
    var hashes = Collections.nCopies(chunks, Chunks.hash(ByteString.EMPTY).bytes());
    return Blob.newBuilder().setName(name).setSize(size).addAllChunkHashes(hashes).build();
  }

  @Test
  void limitsAreCheckedOnTheManifest() {
    Blob jar = manifest("jar", 64 << 20);
    Blob half = manifest("a", 128 << 20);
    Chunks.check(job(jar, half, manifest("b", 128 << 20)).body());
    Map<String, Job> refused =
        Map.of(
            "64 MiB", job(manifest("jar", (64 << 20) + 1)),
            "256 MiB", job(jar, half, manifest("b", (128 << 20) + 1)),
            "same name", job(jar, half, half),
            "does not match", job(jar.toBuilder().setSize(1).build()));
    refused.forEach((reason, job) -> {
      assertThatThrownBy(() -> stores.get(gateway).missing(job))
          .isInstanceOf(Malformed.class)
          .hasMessageContaining(reason);
      assertThat(fetch(job, WORKING, 10, gateway)).isEqualTo(UNAVAILABLE);
    });
  }

  @Test
  void aClientsChunkMustBelongToItsJob() {
    Job job = job(blob("jar", 10));
    assertThatThrownBy(
            () -> stores.get(gateway).accept(job, ByteString.copyFromUtf8("0123456789"), _ -> {}))
        .isInstanceOf(Malformed.class);
    assertThat(chunksOn(gateway)).isZero();
  }

  @Test
  void aSmallJarCostsOneRoundTripAndThenNothing() {
    Job job = uploaded(0, gateway);
    assertThat(fetch(job, WORKING, 50, gateway, newPeer())).isEqualTo(STORED);
    assertThat(fetch(job, WORKING, 10)).isEqualTo(STORED);
    assertThat(world.network().traffic(fetcher).messages()).isEqualTo(2);
    Hash jar = Hash.from(job.body().getCode().getChunkHashes(0));
    assertThat(read(job, jar)).isEqualTo(contents.get(jar));
  }

  /** Two chunks with two bits in each byte, at the gateway. */
  private Job uploadedText() {
    byte[] text = new byte[2 * CHUNK_BYTES];
    for (int i = 0; i < text.length; i++) {
      text[i] = (byte) random.nextInt(4);
    }
    Job job = job(blob("jar", text));
    upload(job, gateway);
    return job;
  }

  private List<TransferMessage.Answer> answersOf(Machine source) {
    List<TransferMessage.Answer> answers = new ArrayList<>();
    faults.put(
        source,
        (to, message) -> {
          answers.add(message.getPayloads().getAnswer());
          source.env().network().send(to, message);
        });
    return answers;
  }

  private void rewrite(Machine sender, Consumer<TransferMessage.Builder> change) {
    faults.put(
        sender,
        (to, message) -> {
          Message.Builder changed = message.toBuilder();
          change.accept(changed.getPayloadsBuilder());
          sender.env().network().send(to, changed.build());
        });
  }

  @Test
  void codeTravelsDeflatedAndIsStoredAsItWas() {
    Job job = uploadedText();
    List<TransferMessage.Answer> answers = answersOf(gateway);
    assertThat(fetch(job, WORKING, 5000, gateway)).isEqualTo(STORED);
    assertThat(answers.stream().mapToInt(it -> it.getData().size()).sum()).isLessThan(CHUNK_BYTES);
    contents.forEach((hash, chunk) -> assertThat(read(job, hash).equals(chunk)).isTrue());
  }

  @Test
  void aPeerOfTheLastReleaseGetsPlainBytes() {
    Job job = uploadedText();
    List<TransferMessage.Answer> answers = answersOf(gateway);
    rewrite(fetcher, it -> it.getWantBuilder().clearTakesDeflated());
    assertThat(fetch(job, WORKING, 5000, gateway)).isEqualTo(STORED);
    assertThat(answers).isNotEmpty().noneMatch(TransferMessage.Answer::getIsDeflated);
  }

  @Test
  void aStreamThatIsBrokenOrEndlessIsAFalseChunk() throws IOException {
    ByteString.Output bomb = ByteString.newOutput();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
        var out = new DeflaterOutputStream(bomb, deflater)) {
      out.write(new byte[100 * CHUNK_BYTES]);
    }
    for (ByteString stream : List.of(bomb.toByteString(), ByteString.copyFromUtf8("\7 junk"))) {
      Job job = uploadedText();
      long before = fetcher.monitor().value("payloads_false_chunks");
      rewrite(gateway, it -> it.getAnswerBuilder().setData(stream));
      assertThat(fetch(job, WORKING, 60_000, gateway)).isEqualTo(UNAVAILABLE);
      assertThat(fetcher.monitor().value("payloads_false_chunks")).isEqualTo(before + 1);
    }
  }

  @Test
  void aLargeFetchIsSpreadOverItsSourcesWithinAWindow() {
    Machine[] sources = {gateway, newPeer(), newPeer(), newPeer()};
    Job job = uploaded(24, sources);
    long[] wanted = {0};
    world
        .network()
        .filter((_, _, message) -> {
          wanted[0] += message.getPayloads().getWant().getPart().getSize();
          assertThat(wanted[0] - fetcher.monitor().value("payloads_bytes_fetched"))
              .isLessThanOrEqualTo(8L * CHUNK_BYTES + job.body().getCode().getSize());
          return true;
        });
    assertThat(fetch(job, WORKING, 3000, sources)).isEqualTo(STORED);
    assertThat(sources).allMatch(source -> served(source) >= 3 * CHUNK_BYTES);
  }

  @Test
  void aCrowdThatKnowsOneSourceServesItself() {
    Job job = uploaded(16, gateway);
    List<List<Blobs.Result>> results = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      results.add(begin(newPeer(), job, WORKING, gateway));
    }
    world.runUntil(() -> results.stream().noneMatch(List::isEmpty), 120_000);
    assertThat(results).containsOnly(List.of(STORED));
    assertThat(served(gateway)).isLessThan(30L * 16 * CHUNK_BYTES / 4);
  }

  @Test
  void survivesSourcesThatLieCrawlOrAreDead() {
    Machine liar = newPeer();
    Machine slow = newPeer();
    Machine silent = newPeer();
    Machine crashed = newPeer();
    Job job = uploaded(8, gateway, liar, slow);
    silent.powerOff();
    crashed.crash();
    faults.put(
        slow, (to, message) -> world.after(60_000, () -> slow.env().network().send(to, message)));
    faults.put(
        liar,
        (to, message) -> {
          Message.Builder lie = message.toBuilder();
          var answer = lie.getPayloadsBuilder().getAnswerBuilder();
          answer.setData(ByteString.copyFrom(new byte[answer.getData().size()]));
          liar.env().network().send(to, lie.build());
        });
    assertThat(fetch(job, WORKING, 5000, liar, slow, silent, crashed, gateway)).isEqualTo(STORED);
    assertThat(world.log().count("payloads_false_chunks")).isEqualTo(1);
    contents.forEach((hash, data) -> assertThat(data.equals(read(job, hash))).isTrue());
  }

  @Test
  void oneSlowSourceOnABadNetworkIsEnough() {
    Job job = uploaded(6, gateway);
    faults.put(
        gateway,
        (to, message) -> world.after(8000, () -> gateway.env().network().send(to, message)));
    world.network().setWeather(new SimNetwork.Weather(0.1, 0.1, 300));
    assertThat(fetch(job, WORKING, 200_000, gateway)).isEqualTo(STORED);
  }

  @Test
  void givesUpWhenNobodyHasItUnlessASecondCallNamesSomeone() {
    Job job = uploaded(1, gateway);
    Machine empty = newPeer();
    Machine silent = newPeer();
    silent.powerOff();
    assertThat(fetch(job, WORKING, 10)).isEqualTo(UNAVAILABLE);
    assertThat(fetch(job, WORKING, 40_000, empty, silent)).isEqualTo(UNAVAILABLE);
    List<Blobs.Result> first = begin(fetcher, job, WORKING, silent);
    assertThat(fetch(job, KEEPING, 3000, gateway)).isEqualTo(STORED);
    assertThat(first).containsExactly(STORED);
  }

  @Test
  void aKeepersHoldOutlivesAPowerCutAndNoOtherHoldDoes() {
    Job kept = uploaded(2, gateway);
    assertThat(fetch(uploaded(2, gateway), WORKING, 2000, gateway)).isEqualTo(STORED);
    begin(fetcher, uploaded(8, gateway), KEEPING, gateway);
    stores.get(fetcher).fetch(kept, KEEPING, List.of(gateway.id()), _ -> fetcher.powerOff());
    assertThat(world.runUntil(() -> !fetcher.isUp(), 5000)).isTrue();
    fetcher.restart();
    assertThat(stores.get(fetcher).isKept(kept.id())).isTrue();
    assertThat(chunksHeldOn(fetcher)).isEqualTo(3);
    stores.get(fetcher).keepOnly(_ -> false);
    world.runFor(100);
    fetcher.crash();
    fetcher.restart();
    assertThat(chunksOn(fetcher)).isZero();
  }

  @Test
  void sharedChunksAreStoredOnceAndOnlyUnheldOnesLeaveAFullCache() {
    Blob jar = blob("jar", 100);
    Job held = job(jar, blob("a", 100));
    Job released = job(jar, blob("b", 100));
    for (Job job : List.of(held, released)) {
      upload(job, gateway);
      assertThat(fetch(job, WORKING, 100, gateway)).isEqualTo(STORED);
    }
    assertThat(served(gateway)).isEqualTo(300);
    stores.get(fetcher).release(released, WORKING);
    assertThat(chunksOn(fetcher)).isEqualTo(3);
    assertThat(chunksHeldOn(fetcher)).isEqualTo(2);
    assertThat(stores.get(fetcher).missing(held)).isEmpty();
  }

  @Test
  void codeThatWasWorkedOnIsStillCachedAfterARestart() {
    Job job = uploaded(2, gateway);
    assertThat(fetch(job, WORKING, 2000, gateway)).isEqualTo(STORED);
    stores.get(fetcher).release(job, WORKING);
    world.runFor(3_600_000);
    fetcher.powerOff();
    fetcher.restart();
    assertThat(stores.get(fetcher).has(job)).isTrue();
    assertThat(fetch(job, WORKING, 10)).isEqualTo(STORED);
  }

  @Test
  void aFullDiskIsReportedAndEmptiesTheCache() {
    uploaded(1, fetcher);
    Job job = uploaded(1, gateway);
    fetcher.disk().setFull(true);
    assertThat(fetch(job, KEEPING, 1000, gateway)).isEqualTo(DISK_FULL);
    assertThat(chunksOn(fetcher)).isZero();
    fetcher.disk().setFull(false);
    assertThat(fetch(job, KEEPING, 1000, gateway)).isEqualTo(STORED);
  }

  @Test
  void aDamagedCopyInTheCacheIsFetchedAgainAndIsNoFullDisk() {
    Job other = uploaded(1, fetcher);
    Job job = uploaded(1, gateway, fetcher);
    fetcher.disk().payloads().damage(Chunks.payloads(job.blobs()).getFirst());
    assertThat(fetch(job, KEEPING, 1000, gateway)).isEqualTo(STORED);
    assertThat(stores.get(fetcher).has(other)).isTrue();
  }

  @Test
  void aReleaseEndsAFetchOrAHoldThatIsUnderWay() {
    Job job = uploaded(0, gateway);
    List<Blobs.Result> fetching = begin(fetcher, job, KEEPING, gateway);
    stores.get(fetcher).release(job, KEEPING);
    List<Blobs.Result> holding = begin(gateway, job, KEEPING);
    stores.get(gateway).release(job, KEEPING);
    world.runFor(5000);
    assertThat(List.of(fetching, holding)).containsOnly(List.of(UNAVAILABLE));
    assertThat(gateway.disk().keys(BlobStore.TABLE)).isEmpty();
  }
}
