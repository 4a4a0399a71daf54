package quarry.peer.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.FinishedParts;
import quarry.core.client.JobStatus;
import quarry.core.client.NotFinal;
import quarry.core.client.ProfileMemory;
import quarry.core.client.Submitted;
import quarry.core.facts.Conviction;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.job.AwaitedJobs;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadReader;
import quarry.model.Rope;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.wire.Blob;
import quarry.wire.ClientReply;
import quarry.wire.GridUsage;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.PeerListing;
import quarry.wire.Submission;

/**
 * The Java client library: blocking calls, for any number of threads. Receipts and results are
 * verified here, so no gateway is trusted. A call that comes to nothing throws a {@link
 * GridException}, within about ten seconds.
 */
public final class GridClient implements AutoCloseable {
  /** Off only for those who judge the grid itself: see journal/profile-memory.md. */
  private static final boolean REMEMBERS = !"off".equals(System.getProperty("quarry.seen"));

  private static final long FOLLOW_POLL_MS = 10_000;
  private static final int MAX_MISSES = 3;

  private final ClientLoop loop = new ClientLoop();
  private final Transport connections;
  private final Client client;
  private final Profile profile;
  private final Identity self;
  private final RecentInputs recentInputs;

  /**
   * Uses the gateways in order, moving on from any that fail. It learns other peers from them, uses
   * those too, and remembers them in the profile.
   */
  public GridClient(Profile profile, List<Contact> gateways) {
    this(profile, loop -> new Connections(profile, gateways, loop), REMEMBERS);
    loop.execute(new KnownPeers(profile, client, loop, connections::learn)::start);
  }

  /** Uses these gateways and no others, and reports what they say whatever the profile has seen. */
  public static GridClient only(Profile profile, List<Contact> gateways) {
    return new GridClient(profile, loop -> new Connections(profile, gateways, loop), false);
  }

  /** Uses a peer in this process as its only gateway, which saves every handshake. */
  public static GridClient inside(Profile profile, LocalPeer daemon) {
    return new GridClient(
        profile, loop -> new OwnPeer(profile.identity(), daemon, loop), REMEMBERS);
  }

  GridClient(Profile profile, Function<Executor, Transport> transport, boolean remembers) {
    this.profile = profile;
    self = profile.identity();
    recentInputs = new RecentInputs(profile.folder());
    connections = transport.apply(loop);
    ProfileMemory profileMemory =
        remembers ? new FolderMemory(profile.folder(), loop) : ProfileMemory.NONE;
    client =
        new Client(
            profile.signer(),
            profile.trust(),
            connections,
            profileMemory,
            loop,
            new SecureRandom());
  }

  /** Dials the two gateways that a submission needs, while the caller compiles the job. */
  public void warm() {
    connections.warm(2);
  }

  /** Takes the time that the user has already waited out of later submissions' ten seconds. */
  public void deduct(Duration waited) {
    long waitedMs = TimeUnit.MILLISECONDS.convert(waited);
    loop.execute(() -> client.deduct(waitedMs));
  }

  /**
   * Saves a new job, and returns its ID.
   *
   * @param signed gets the ticket on this thread, before any peer does. If it throws, nothing is
   *     sent. If there is no answer after that, {@link #retry} settles it; if there is none before,
   *     nothing was saved
   */
  public Hash submit(Draft draft, Consumer<Ticket> signed) throws IOException {
    return submit(draft, signed, InputPacker.Progress.NONE);
  }

  /**
   * The same, and tells on this thread how much of the inputs the keepers have. If {@code progress}
   * throws, so does this, and the job may or may not be saved.
   */
  public Hash submit(Draft draft, Consumer<Ticket> signed, InputPacker.Progress progress)
      throws IOException {
    long beganMs = loop.nowMs();
    Ticket ticket = sign(draft);
    signed.accept(ticket);
    TicketData data = dataOf(ticket, progress);
    return saved(data, done -> client.send(ticket.record(), data, beganMs, done));
  }

  /** Signs a new job and sends it to nobody, for a caller that first stores the ticket. */
  public Ticket sign(Draft draft) throws IOException {
    return sign(draft, Long.MAX_VALUE);
  }

  /** The same, for a caller that has only so much of the ten seconds left. */
  public Ticket sign(Draft draft, long leftMs) throws IOException {
    Object outcome =
        loop.<Object>await(done -> client.sign(draft.body(), leftMs, done::accept, done::accept));
    if (outcome instanceof JobRecord record) {
      return new Ticket(record, draft.chunks(), draft.inputs());
    }
    throw failure((Submitted) outcome);
  }

  /** Sends a signed job, for the first time or again. It stays one job. */
  public Hash retry(Ticket ticket) throws IOException {
    return retry(ticket, InputPacker.Progress.NONE);
  }

  /** The same, and tells how much of the inputs the keepers have. It sends only what they lack. */
  public Hash retry(Ticket ticket, InputPacker.Progress progress) throws IOException {
    return retry(ticket, progress, Long.MAX_VALUE);
  }

  /** The same, for a caller that has only so much of the ten seconds left. */
  public Hash retry(Ticket ticket, InputPacker.Progress progress, long leftMs) throws IOException {
    TicketData data = dataOf(ticket, progress);
    return saved(data, done -> client.retry(ticket.record(), data, leftMs, done));
  }

  /** As {@link #retry(Ticket)} with the ticket gone: it is made again from what the grid holds. */
  public Hash retry(Hash id) throws IOException {
    long startMs = loop.nowMs();
    String late = "too few of the job's keepers have confirmed it in time";
    Consumer<Consumer<Answer<JobStatus>>> find = done -> client.status(id, done);
    long foundByMs = startMs + loop.<Long>await(done -> done.accept(client.saveLimitMs()));
    Deadline forFinding = new Deadline(loop, connections, foundByMs);
    Chain chain = answer(forFinding.limit(new Answer.Unknown<>(late), find)).chain();
    if (chain.hasEnded()) {
      return id;
    }
    long extraMs = Client.roundTripMs(chain.job());
    Deadline deadline = forFinding.later(extraMs);
    Map<Hash, ByteString> chunks =
        chunks(chain.job(), fetch -> deadline.limit(new Answer.Unknown<>(late), fetch));
    TicketData data =
        dataOf(
            new Ticket(chain.record(), chunks, inputsToSend(chain.job())),
            InputPacker.Progress.NONE);
    Consumer<Consumer<Submitted>> send = done -> client.retry(chain.record(), data, done);
    // The upload of a large job has a limit of its own, which follows the link's speed.
    return saved(data, extraMs > 0 ? send : deadline.limit(new Submitted.Unknown(id, late), send));
  }

  /**
   * A new job that starts from the certified work of a cancelled, failed or stranded one.
   *
   * @param same the same code, inputs and arguments; if null, they are fetched from its keepers
   */
  public Draft resumption(Hash ancestor, @Nullable Draft same) throws IOException {
    return resumption(ancestor.hex(), same);
  }

  /** A {@linkplain #resumption resumption} of a job that may still run, for its owner to cancel. */
  public Draft successor(JobStatus ancestor, Draft same) throws IOException {
    Submission.Body body = Resumption.successorOf(ancestor, self);
    requireAwaited(body, deadlineToSave());
    Resumption.requireSame(body, same.body());
    return new Draft(body, same.chunks(), same.inputs());
  }

  /** Takes any text that {@link #resolve} does. All its questions share a submission's limit. */
  Draft resumption(String ancestor, @Nullable Draft same) throws IOException {
    Deadline forFinding = deadlineToSave();
    String late = "the keepers of the job to resume have not answered in time";
    Consumer<Consumer<Answer<Hash>>> resolve = done -> client.resolve(ancestor, done);
    Hash id = answer(forFinding.limit(new Answer.Unknown<>(late), resolve));
    Consumer<Consumer<Answer<JobStatus>>> find = done -> client.status(id, done);
    JobStatus status = answer(forFinding.limit(new Answer.Unknown<>(late), find));
    Submission.Body body = Resumption.of(status, self);
    requireAwaited(body, forFinding);
    if (same != null) {
      Resumption.requireSame(body, same.body());
      return new Draft(body, same.chunks(), same.inputs());
    }
    requireFiles(status.chain());
    Job job = status.chain().job();
    Deadline deadline = forFinding.later(Client.roundTripMs(job));
    return new Draft(
        body,
        chunks(job, fetch -> deadline.limit(new Answer.Unknown<>(late), fetch)),
        inputsToSend(job));
  }

  private Deadline deadlineToSave() throws IOException {
    long limitMs = loop.<Long>await(done -> done.accept(client.saveLimitMs()));
    return new Deadline(loop, connections, loop.nowMs() + limitMs);
  }

  /** A stage is not signed again unless the grid still has each job that it reads. */
  private void requireAwaited(Submission.Body body, Deadline deadline) throws IOException {
    Set<Hash> unfound = new LinkedHashSet<>(AwaitedJobs.of(body));
    if (unfound.isEmpty()) {
      return;
    }
    Consumer<Consumer<List<Hash>>> findAll =
        done ->
            List.copyOf(unfound)
                .forEach(id ->
                    client.status(
                        id,
                        answer -> {
                          if (answer instanceof Answer.Got
                              && unfound.remove(id)
                              && unfound.isEmpty()) {
                            done.accept(List.of());
                          }
                        }));
    Consumer<Consumer<List<Hash>>> inTime =
        done ->
            deadline.limit(List.<Hash>of(), findAll).accept(_ -> done.accept(List.copyOf(unfound)));
    List<Hash> missing = loop.await(inTime);
    if (!missing.isEmpty()) {
      throw new GridException.Refused(
          "that job reads the result of job %s, which no peer in reach holds. If its retention is over, submit both again"
              .formatted(missing.getFirst()));
    }
  }

  /**
   * Makes a job's value an input of a new one. Its large parts stay on the grid. If that job has
   * not ended, the new one waits for it there.
   */
  public void addResult(InputPacker inputs, String name, Hash id) throws IOException {
    addResult(inputs, name, id, List.of());
  }

  /**
   * The same for a job that may repeat or resume an earlier one, and so needs the same inputs.
   *
   * @param awaited the jobs that the earlier one waited for, though they may have ended since
   */
  public void addResult(InputPacker inputs, String name, Hash id, List<Hash> awaited)
      throws IOException {
    JobStatus status = awaited.contains(id) ? null : status(id);
    try {
      if (status == null || !status.chain().hasEnded()) {
        inputs.addAwaited(name, id, () -> endOf(id));
      } else {
        inputs.addResult(name, id, valueOnGrid(status));
      }
    } catch (Malformed pastLimit) {
      throw new GridException.Refused(String.valueOf(pastLimit.getMessage()));
    }
  }

  /** The jobs whose results a job has waited for. The reference is as for {@link #resolve}. */
  public List<Hash> awaitedBy(String reference) throws IOException {
    return AwaitedJobs.of(status(resolve(reference)).chain().job().body());
  }

  private Rope valueOnGrid(JobStatus status) throws GridException.Refused {
    Chain chain = status.chain();
    if (status.isWithheld()) {
      throw new GridException.Refused(JobJson.doubtAbout(status) + "; submit that job again");
    }
    Resumption.require(
        chain.state() == JobListing.State.DONE,
        "job %s has no result: its state is %s"
            .formatted(chain.id(), JobJson.state(chain.state())));
    ValueDownload.Source parts =
        (part, index, patienceMs) ->
            answer(done -> client.part(chain.id(), part, index, patienceMs, done));
    return Rope.parse(chain.asInput().getValue(), readerOf(parts));
  }

  private Outcome endOf(Hash id) {
    try {
      // A job that is run again here must get the input that it had on the grid.
      Chain chain = withValue(status(id).accepting()).chain();
      return chain.hasEnded() ? chain.asInput() : InputData.notAtHand(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The inputs of a job that runs or has failed. Each part is fetched when it is read. */
  public InputData inputs(Job job) {
    ValueDownload.Source parts =
        (part, index, patienceMs) ->
            answer(done -> client.inputPart(job.id(), part, index, patienceMs, done));
    return InputData.remote(job.body().getInputTree(), readerOf(parts)).withResults(this::endOf);
  }

  /** As much of them as it takes to submit them again. */
  public InputData inputsToSend(Job job) throws IOException {
    try {
      return job.inputBytes() == 0 ? InputData.NONE : inputs(job).withIndexAtHand();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The chunks of a job's code, from its keepers. */
  public Map<Hash, ByteString> files(Chain chain) throws IOException {
    requireFiles(chain);
    return chunks(chain.job(), fetch -> fetch);
  }

  /** Files that nobody has to keep may still be cached, but are not worth a long wait. */
  public void requireCode(Chain chain) throws IOException {
    if (chain.keepsBlobs()) {
      return;
    }
    var gone =
        new Answer.Refused<ByteString>(
            "the grid no longer has that job's files; run it again with its code and inputs");
    Deadline deadline = deadlineToSave().later(Client.roundTripMs(chain.job()));
    chunks(chain.job(), fetch -> deadline.limit(gone, fetch));
  }

  private static void requireFiles(Chain chain) throws IOException {
    Resumption.require(
        chain.keepsBlobs(),
        "the keepers no longer have that job's files; give its code, inputs and arguments again");
  }

  /** What a running or ended job has cost. */
  public JobProfile profile(Hash id) throws IOException {
    return JobProfile.of(statusForProfile(id));
  }

  /** As {@link #status}, with figures that are the same through every peer once it has ended. */
  public JobStatus statusForProfile(Hash id) throws IOException {
    return answer(done -> client.profile(id, done));
  }

  /**
   * Returns when the job ends, or after the wait with where it stands. A value comes whole.
   *
   * @throws GridException.Convicted if it may rest on convicted members. {@code
   *     withValue(status(id).accepting())} gives it even then
   */
  public JobStatus result(Hash id, Duration wait) throws IOException {
    return withValue(GridException.Convicted.requireNone(status(id, wait)));
  }

  /**
   * As {@link #result}, but also returns as soon as there is an outcome that is {@linkplain
   * JobStatus#notFinal not final}.
   */
  public JobStatus follow(Hash id, Duration wait) throws IOException {
    long waitMs = TimeUnit.MILLISECONDS.convert(wait);
    long startMs = loop.nowMs();
    while (true) {
      long leftMs = waitMs - (loop.nowMs() - startMs);
      JobStatus status = status(id, Duration.ofMillis(Math.clamp(leftMs, 0, FOLLOW_POLL_MS)));
      if (status.chain().hasEnded() || status.notFinal() != null || leftMs <= FOLLOW_POLL_MS) {
        return withValue(GridException.Convicted.requireNone(status));
      }
    }
  }

  /** As {@link #result}, but leaves a large value on the grid, and only names convicted members. */
  public JobStatus status(Hash id, Duration wait) throws IOException {
    long waitMs = TimeUnit.MILLISECONDS.convert(wait);
    return answer(done -> client.result(id, waitMs, done));
  }

  public JobStatus status(Hash id) throws IOException {
    return status(id, Duration.ZERO);
  }

  /** As {@link #status}, but an outcome that is not final may be void, and so may be false. */
  public JobStatus statusOrVoided(Hash id) throws IOException {
    return answer(done -> client.statusOrVoided(id, done));
  }

  /** Fetches the job's value, final or not, if it has one that is not at hand or withheld. */
  public JobStatus withValue(JobStatus status) throws IOException {
    if (status.isWithheld()) {
      return status;
    }
    NotFinal notFinal = status.notFinal();
    if (notFinal != null && status.hasValue() && !notFinal.isWhole()) {
      return status.withNotFinal(
          notFinal.withContents(contents(status.chain().id(), notFinal.payloads())));
    }
    return status.chain().state() == JobListing.State.DONE
        ? status.withChain(whole(status.chain()))
        : status;
  }

  /** The certified values of the finished parts of a job's top join, whatever the job's state. */
  public PartialResult partial(Hash id) throws IOException {
    return partial(status(id), 0, Integer.MAX_VALUE);
  }

  /** The same, with only the parts from index {@code from} up to {@code to}. */
  public PartialResult partial(JobStatus status, int from, int to) throws IOException {
    GridException.Convicted.requireNone(status);
    FinishedParts parts = answer(done -> client.finishedParts(status, from, to, done));
    Hash id = status.chain().id();
    Set<Payload> kept = Set.copyOf(status.payloads());
    PayloadReader keepers =
        readerOf((part, index, patienceMs) ->
            answer(done -> client.part(id, part, index, patienceMs, done)));
    AtomicInteger misses = new AtomicInteger();
    return new PartialResult(
        status,
        parts.total(),
        parts.between(from, to),
        payload ->
            kept.contains(payload)
                ? keepers.read(payload)
                : readHeld(id, payload, parts.holdersOf(payload), misses));
  }

  /** Empty if nobody serves it. Each miss takes seconds, so after a few no more are tried. */
  private ByteString readHeld(
      Hash id, Payload payload, List<ByteString> holders, AtomicInteger misses) {
    try {
      return misses.get() >= MAX_MISSES
          ? ByteString.EMPTY
          : readerOf((part, index, patienceMs) ->
                  answer(done -> client.heldPart(id, holders, part, index, patienceMs, done)))
              .read(payload);
    } catch (UncheckedIOException e) {
      misses.incrementAndGet();
      return ByteString.EMPTY;
    }
  }

  /** Fetches all that the job's end names, be it a value or a failure's task. */
  public Chain whole(Chain chain) throws IOException {
    return chain.isWhole() ? chain : chain.withContents(contents(chain.id(), chain.payloads()));
  }

  private Map<Payload, ByteString> contents(Hash id, List<Payload> payloads) throws IOException {
    Map<Payload, ByteString> contents = new HashMap<>();
    copyPayloads(
        id, payloads, (payload, chunk) -> contents.merge(payload, chunk, ByteString::concat));
    return contents;
  }

  /** Payloads' bytes in order, for a caller that will not hold them all. */
  public void copyPayloads(Hash id, List<Payload> payloads, ValueDownload.Sink sink)
      throws IOException {
    ValueDownload.copy(
        payloads,
        (part, index, patienceMs) -> answer(done -> client.part(id, part, index, patienceMs, done)),
        System::nanoTime,
        sink);
  }

  /** Returns the job's end, which is its value if that came first. */
  public JobStatus cancel(Hash id) throws IOException {
    return answer(done -> client.cancel(id, done));
  }

  /** The same for the operator, who can sign for any job's owner. */
  public JobStatus cancel(Hash id, Signer forOwner) throws IOException {
    return answer(done -> client.cancel(id, forOwner, done));
  }

  /**
   * Frees the room of an ended job's code and inputs. Its chain says whether they are still kept.
   */
  public JobStatus dropFiles(Chain ended) throws IOException {
    return answer(done -> client.dropFiles(ended, done));
  }

  /** Finds a job by its ID, or one of this member's by its name or the start of its ID. */
  public Hash resolve(String text) throws IOException {
    return answer(done -> client.resolve(text, done));
  }

  /** This member's jobs, the newest first. An end that was not verified in time is marked so. */
  public List<JobListing> list() throws IOException {
    return answer(client::list);
  }

  /** The same, with each end that this profile has not seen left to {@link #verifyEnds}. */
  public List<JobListing> listAsReported() throws IOException {
    return answer(client::listAsReported);
  }

  public List<JobListing> verifyEnds(List<JobListing> jobs) throws IOException {
    return answer(done -> client.verifyEnds(jobs, done));
  }

  public List<Conviction> lies() throws IOException {
    return answer(client::lies);
  }

  public List<PeerListing> peers() throws IOException {
    return answer(client::peers);
  }

  public GridUsage usage() throws IOException {
    return answer(client::usage);
  }

  /** Every researcher's running jobs, and the machines' cores and alarms. */
  public Overview overview() throws IOException {
    return new Overview(usage(), profile.trust());
  }

  /** What that peer has yet to make up for after a revocation. */
  public ClientReply.Arrears arrears(PeerId peer) throws IOException {
    return answer(done -> client.arrears(peer, done));
  }

  /** The code of a job that runs or has failed. */
  public byte[] download(Job job, Blob blob) throws IOException {
    List<ByteString> chunks = new ArrayList<>();
    for (ByteString hash : blob.getChunkHashesList()) {
      chunks.add(answer(done -> client.chunk(job, Hash.from(hash), done)));
    }
    return ByteString.copyFrom(chunks).toByteArray();
  }

  @Override
  public void close() {
    loop.close();
    connections.close();
  }

  private Map<Hash, ByteString> chunks(
      Job job, UnaryOperator<Consumer<Consumer<Answer<ByteString>>>> limited) throws IOException {
    Map<Hash, ByteString> chunks = new LinkedHashMap<>();
    for (Blob blob : job.blobs()) {
      for (Hash hash : blob.getChunkHashesList().stream().map(Hash::from).toList()) {
        chunks.put(hash, answer(limited.apply(done -> client.chunk(job, hash, done))));
      }
    }
    return chunks;
  }

  private static PayloadReader readerOf(ValueDownload.Source parts) {
    return payload -> {
      List<ByteString> chunks = new ArrayList<>();
      try {
        ValueDownload.copy(
            List.of(payload), parts, System::nanoTime, (_, chunk) -> chunks.add(chunk));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return ByteString.copyFrom(chunks);
    };
  }

  private TicketData dataOf(Ticket ticket, InputPacker.Progress progress) {
    List<ByteString> related = new ArrayList<>(ticket.inputs().local().getSourceJobsList());
    related.addAll(recentInputs.before(ticket));
    return new TicketData(ticket, related, progress);
  }

  private Hash saved(TicketData data, Consumer<Consumer<Submitted>> operation) throws IOException {
    try {
      Submitted outcome = loop.await(operation, data.reports);
      if (outcome instanceof Submitted.Saved saved) {
        return saved.id();
      }
      throw failure(outcome);
    } finally {
      loop.execute(data::abandon);
    }
  }

  private GridException failure(Submitted outcome) {
    return switch (outcome) {
      case Submitted.Saved _ -> throw new IllegalArgumentException("the job is saved");
      case Submitted.Busy busy ->
          new GridException.Busy(busy.reason(), Duration.ofMillis(busy.retryAfterMs()));
      case Submitted.Refused refused -> new GridException.Refused(refused.reason());
      case Submitted.Unknown unknown -> new GridException.NoAnswer(unknown.reason());
      case Submitted.Unreachable unreachable -> silence(unreachable.reason());
    };
  }

  private <T> T answer(Consumer<Consumer<Answer<T>>> operation) throws IOException {
    return switch (loop.await(operation)) {
      case Answer.Got<T> got -> got.value();
      case Answer.Refused<T> refused -> throw new GridException.Refused(refused.reason());
      case Answer.Unknown<T> unknown -> throw silence(unknown.reason());
    };
  }

  private GridException silence(String reason) {
    String detail = connections.trouble().map(trouble -> " (" + trouble + ")").orElse("");
    return connections
        .refusal()
        .<GridException>map(GridException.Refused::new)
        .orElseGet(() -> new GridException.NoAnswer("no answer: " + reason + detail));
  }
}
