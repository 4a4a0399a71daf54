package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.blobs.Chunks;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.NotFinal;
import quarry.core.client.Submitted;
import quarry.core.identity.Signatures;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.core.kernel.Parts;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.Blob;
import quarry.wire.ClientRequest;
import quarry.wire.InputTree;
import quarry.wire.JobRecord;
import quarry.wire.LocalInputs;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Submission;

/** Real keepers, members and blobs. No task runs: a job ends when the test says so. */
final class Bench {
  static final ByteString ANSWER = ByteString.copyFromUtf8("42");

  final World world;
  final KeeperLimits limits;
  final List<Station> stations = new ArrayList<>();
  final Laptop laptop;
  final SlowLink slowLink;

  /** What the root of each job comes to, once the test has let it finish. */
  final Map<Hash, Outcome> outcomes = new HashMap<>();

  /** Outcomes whose voters have all been convicted. */
  final Set<Outcome> discredited = new HashSet<>();

  /** Every job that any keeper has ever had run. */
  final Set<Hash> ran = new HashSet<>();

  final Map<Hash, ByteString> chunks = new HashMap<>();
  private int drafts;

  Bench(long seed, int peers) {
    this(seed, peers, KeeperLimits.DEFAULT);
  }

  Bench(long seed, int peers, KeeperLimits limits) {
    this.limits = limits;
    world = new World(seed);
    slowLink = new SlowLink(world);
    FaultTolerance shape = FaultTolerance.forOwners(peers);
    world
        .cooperative()
        .amend(body -> body.setLyingKeepers(shape.lying()).setCrashedKeepers(shape.crashed()));
    for (int i = 0; i < peers; i++) {
      stations.add(new Station(this, world.addMachine(i % 3)));
    }
    laptop = new Laptop(this);
  }

  Bench start() {
    for (Station station : stations) {
      Machine machine = station.machine;
      world.rosters().enrol(machine.env().signer(), machine.member().presence());
    }
    stations.forEach(Station::boot);
    world.runFor(4_000);
    return this;
  }

  Station join() {
    Station station = new Station(this, world.addMachine(stations.size() % 3));
    station.boot();
    stations.add(station);
    return station;
  }

  Signatures signatures() {
    return world.cooperative().signatures();
  }

  List<Station> up() {
    return stations.stream().filter(station -> station.machine.isUp()).toList();
  }

  /** A client that knows the given peers first, and then the newest few that are up. */
  Client client(Station... via) {
    Set<Station> known = new LinkedHashSet<>(List.of(via));
    up().reversed().stream().limit(6).forEach(known::add);
    return laptop.client(List.copyOf(known));
  }

  Submission.Body.Builder draft() {
    return Submission.Body.newBuilder()
        .setName("job" + drafts)
        .setCollusion(1)
        .setCode(blob("code", ByteString.copyFromUtf8("code " + drafts++)));
  }

  Blob blob(String name, ByteString bytes) {
    Chunks.Split split = Chunks.split(name, bytes);
    split.chunks().forEach(chunk -> chunks.put(Chunks.hash(chunk), chunk));
    return split.blob();
  }

  InputTree inputs(ByteString bytes) {
    try {
      InputData data = new InputPacker().add("data", bytes).pack(InputPacker.Progress.NONE);
      for (LocalInputs.Recipe recipe : data.local().getRecipesList()) {
        chunks.put(Hash.from(recipe.getPayload().getHash()), data.read(recipe.getPayload()));
      }
      return data.tree();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The last chunk of inputs that have a whole number of them. */
  static Payload lastChunk(ByteString input) {
    return PayloadHash.of(
        input.substring(input.size() - PayloadHash.CHUNK_BYTES).asReadOnlyByteBuffer());
  }

  ByteString fetchInput(Chain job, Payload chunk, long limitMs) {
    return got(
        await(
            done -> client().inputPart(job.id(), Parts.of(chunk, 0), ByteString.EMPTY, 6_000, done),
            limitMs));
  }

  /** A small job's code counts as one. */
  static int megabytesIn(ClientRequest request) {
    return Math.max(request.getSave().getChunksCount(), request.getSerializedSize() >> 20);
  }

  /** An attempt that is under way, or over. */
  static final class Attempt {
    JobRecord ticket;
    Submitted reply;
  }

  Attempt begin(Client client, Submission.Body.Builder draft) {
    Attempt attempt = new Attempt();
    client.submit(draft.build(), chunks::get, t -> attempt.ticket = t, r -> attempt.reply = r);
    return attempt;
  }

  /** Signs them so slowly that keepers expect none of them any more, and then sends all at once. */
  List<Attempt> burstOfSigned(int jobs) {
    List<Attempt> attempts = new ArrayList<>();
    for (int i = 0; i < jobs; i++) {
      Attempt attempt = new Attempt();
      attempt.ticket = await(done -> client().sign(draft().build(), done, _ -> {}), 10_000);
      attempts.add(attempt);
      world.runFor(3_000);
    }
    for (int i = 0; i < jobs; i++) {
      Attempt attempt = attempts.get(i);
      client(stations.get(i % stations.size()))
          .send(
              attempt.ticket,
              chunks::get,
              laptop.machine.env().clock().nowMs(),
              r -> attempt.reply = r);
    }
    return attempts;
  }

  Attempt submit(Client client, Submission.Body.Builder draft) {
    Attempt attempt = begin(client, draft);
    assertThat(world.runUntil(() -> attempt.reply != null, 10_000)).as("a reply in 10 s").isTrue();
    return attempt;
  }

  /** Stops the world just as the job is signed. */
  Chain ticketOf(Attempt attempt) {
    while (attempt.ticket == null && attempt.reply == null) {
      world.runFor(1);
    }
    return Chain.verify(attempt.ticket, signatures());
  }

  Submitted retry(Client client, JobRecord ticket) {
    return await(done -> client.retry(ticket, chunks::get, done), 10_000);
  }

  /** Submits a job that must be saved. */
  Chain save(Station... via) {
    return save(draft(), via);
  }

  Chain save(Submission.Body.Builder draft, Station... via) {
    Attempt attempt = submit(client(via), draft);
    assertThat(attempt.reply).isInstanceOf(Submitted.Saved.class);
    return Chain.verify(attempt.ticket, signatures());
  }

  void finish(Hash id) {
    finish(id, Outcome.newBuilder().setValue(ANSWER).build());
  }

  void finish(Hash id, Outcome outcome) {
    outcomes.put(id, outcome);
    up().forEach(station -> station.deliver(id));
  }

  JobStatus status(Hash id, Station... via) {
    return got(await(done -> client(via).status(id, done), 10_000));
  }

  /** Waits for an end, which must come. */
  Chain end(Hash id, Station... via) {
    JobStatus status = got(await(done -> client(via).result(id, 30_000, done), 45_000));
    assertThat(status.chain().hasEnded()).as("%s has ended", id).isTrue();
    return status.chain();
  }

  void assertAnswer(Hash id, Station... via) {
    assertThat(end(id, via).outcome()).isEqualTo(Outcome.newBuilder().setValue(ANSWER).build());
  }

  /** Waits for an outcome that is not final, which must come in place of an end. */
  NotFinal notFinal(Hash id, Station... via) {
    JobStatus status = got(await(done -> client(via).result(id, 60_000, done), 75_000));
    assertThat(status.chain().hasEnded()).as("%s has ended", id).isFalse();
    assertThat(status.notFinal()).as(status.progress().getWaitReason()).isNotNull();
    return status.notFinal();
  }

  /** The answer is given through every peer that is up, and marked as not final. */
  void assertAnswerIsNotFinal(Hash id) {
    assertThat(notFinal(id).outcome().getValue()).isEqualTo(ANSWER);
    for (Station via : up()) {
      JobStatus status = got(await(done -> laptop.client(List.of(via)).status(id, done), 10_000));
      assertThat(status.notFinal()).as("through %s", via).isNotNull();
      assertThat(status.chain().outcome()).isNull();
    }
  }

  List<Station> keepersOf(Chain chain) {
    return chain.committee().peers().stream()
        .map(peer -> stations.stream().filter(s -> s.machine.id().equals(peer)).findFirst())
        .map(found -> found.orElseThrow())
        .toList();
  }

  List<Station> strangersTo(Chain chain) {
    return up().stream().filter(station -> !keepersOf(chain).contains(station)).toList();
  }

  /** Whether any peer is having the job's root run. */
  boolean isRunning(Hash id) {
    return up().stream().anyMatch(station -> station.roots.containsKey(id));
  }

  /** The latest committee that any peer sits in, with no client's help. */
  Chain seated(Hash id) {
    return up().stream()
        .flatMap(station -> station.keepers.seats().stream())
        .filter(chain -> chain.id().equals(id))
        .max((a, b) -> a.epoch() - b.epoch())
        .orElseThrow();
  }

  /** Waits until every seat of the job's latest committee is taken by a peer that is up. */
  void awaitWholeCommittee(Hash id, long limitMs) {
    assertThat(
            world.runUntil(
                () -> keepersOf(seated(id)).stream().allMatch(s -> s.sitsIn(seated(id))), limitMs))
        .as("the committee is whole within %d ms", limitMs)
        .isTrue();
  }

  long count(String name) {
    return world.log().count(name);
  }

  <T> T await(Consumer<Consumer<T>> call, long limitMs) {
    List<T> answers = new ArrayList<>();
    call.accept(answers::add);
    world.runUntil(() -> !answers.isEmpty(), limitMs);
    assertThat(answers).as("one answer within %d ms", limitMs).hasSize(1);
    return answers.getFirst();
  }

  static <T> T got(Answer<T> answer) {
    assertThat(answer).isInstanceOf(Answer.Got.class);
    return ((Answer.Got<T>) answer).value();
  }
}
