package quarry.sim.grid;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.history.History;
import quarry.sim.history.History.Reply;
import quarry.sim.history.History.State;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Oracle;
import quarry.sim.world.World;
import quarry.wire.JobRecord;
import quarry.wire.Outcome;
import quarry.wire.Submission;

/** One job as its researcher sees it, from the first attempt to submit it to its end. */
public final class Order {
  /** Longer than any one call of the client may take. */
  static final long ANSWER_MS = 11_000;

  /** About the jar of a one-file job. Each job's differs, so each must be fetched. */
  private static final int CODE_BYTES = 4096;

  private static final long RETRY_MS = 2000;
  private static final long FOLLOW_MS = 30_000;

  private final Grid grid;
  private final World world;
  private final History history;
  private final Researcher researcher;
  private final JobSpec spec;
  private final Oracle.Answer answer;
  private final String name;
  private final Submission.Body draft;
  private final List<Hash> signedIds = new ArrayList<>();
  private final long startMs;
  private Runnable whenSaved = () -> {};
  private Runnable whenClosed = () -> {};
  private @Nullable JobRecord ticket;
  private @Nullable Chain latest;
  private long openAttemptMs = -1;
  private long endMs = -1;
  private boolean saved;
  private boolean hasNotFinalOutcome;
  private boolean insists = true;

  /** A job to start from, with its code or with other bytes that do the same. */
  record Ancestor(Order order, boolean sameCode) {}

  Order(
      Grid grid, Researcher researcher, JobSpec spec, int collusion, @Nullable Ancestor ancestor) {
    this.grid = grid;
    this.researcher = researcher;
    this.spec = spec;
    world = grid.world();
    history = grid.history();
    startMs = world.nowMs();
    answer = spec.answer();
    name = spec.shape() + "-" + history.plans().size();
    Submission.Body.Builder body =
        Submission.Body.newBuilder()
            .setName(name)
            .setRuntime(researcher.runtime())
            .setRuntimeVersion(researcher.runtime().isEmpty() ? 1 : 0)
            .setRoot(spec.root())
            .setMemoryMib(researcher.memoryMib())
            .setCollusion(collusion);
    if (ancestor != null && ancestor.sameCode()) {
      Submission.Body earlier = ancestor.order().draft;
      body.setCode(earlier.getCode());
      if (earlier.hasInputTree()) {
        body.setInputTree(earlier.getInputTree());
      }
    } else {
      addFiles(body, researcher.files());
    }
    if (ancestor != null) {
      Job resumed = ancestor.order().chain().job();
      body.setResumes(resumed.id().bytes()).setLineage(resumed.body().getLineage());
    }
    draft = body.build();
    history
        .plans()
        .add(
            new History.Plan(
                name,
                researcher.machine().identity().ownerName(),
                stateOf(answer.outcome()),
                textOf(answer.outcome()),
                collusion,
                answer.cpuUs() / 1000,
                answer.criticalPathUs() / 1000,
                0));
  }

  private void addFiles(Submission.Body.Builder body, @Nullable JobFiles files) {
    Noise noise = grid.noise();
    if (files == null) {
      ByteString code = ByteString.copyFromUtf8(name.repeat(CODE_BYTES / name.length()));
      body.setCode(noise.blobOf("job.jar", code));
      return;
    }
    body.setCode(noise.newBlob("job.jar", files.codeBytes()));
    if (files.inputBytes() > 0) {
      body.setInputTree(noise.newInputs(files.inputBytes()));
    }
  }

  public JobSpec spec() {
    return spec;
  }

  /** What a sequential run gives and costs. */
  public Oracle.Answer answer() {
    return answer;
  }

  /** The job as last signed. */
  public JobRecord ticket() {
    return Objects.requireNonNull(ticket, "nothing is signed yet");
  }

  public Hash id() {
    return Job.idOf(ticket().getSubmission().getBody());
  }

  /** The job's record as the researcher last saw it, with its committee. */
  public Chain chain() {
    return latest != null ? latest : Chain.verify(ticket(), world.cooperative().signatures());
  }

  public Books books() {
    return grid.engine().books(id());
  }

  /** All core time spent on it, over that of the sequential run. */
  public double workOverSequential() {
    return (double) books().totals().allUs() / answer.cpuUs();
  }

  public boolean isSaved() {
    return saved;
  }

  /** Whether the researcher has ever been given an outcome that was not final. */
  public boolean hasNotFinalOutcome() {
    return hasNotFinalOutcome;
  }

  /** Whether the researcher has seen its end, or has taken no for an answer. */
  public boolean isClosed() {
    return endMs >= 0;
  }

  /** From the first attempt to the close, or to now. */
  public long tookMs() {
    return (isClosed() ? endMs : world.nowMs()) - startMs;
  }

  /** Gives up at a busy reply, instead of submitting afresh when that says. */
  public Order takingNoForAnAnswer() {
    insists = false;
    return this;
  }

  /** Runs the action at the very moment of the acknowledgement. */
  public Order whenSaved(Runnable action) {
    whenSaved = action;
    return this;
  }

  public Order whenClosed(Runnable action) {
    whenClosed = action;
    return this;
  }

  /** Asks once for a saved job to be cancelled. */
  public void cancel() {
    history.cancels().add(new History.Cancel(id().hex(), world.nowMs()));
    anyClient().cancel(id(), noting(id(), () -> {}));
  }

  void submit(Client client) {
    ticket = null;
    openAttemptMs = world.nowMs();
    Consumer<JobRecord> signed =
        record -> {
          ticket = record;
          signedIds.add(id());
        };
    client.submit(draft, grid.noise()::chunk, signed, this::answered);
  }

  /**
   * Asks about every ID that was ever signed, those that were turned away included. An end that the
   * researcher has seen must be read again.
   */
  List<LastReading> askAgain() {
    List<LastReading> readings = new ArrayList<>();
    for (Hash id : signedIds) {
      Client client = anyClient();
      Consumer<Answer<JobStatus>> told = noting(id, () -> {});
      if (latest != null && latest.hasEnded() && latest.id().equals(id)) {
        readings.add(new LastReading(client, id));
        told = told.andThen(readings.getLast());
      }
      client.status(id, told);
    }
    return readings;
  }

  /** Adds to the history what only the simulator knows, and an attempt that is still open. */
  void closeRecord() {
    signedIds.stream()
        .filter(id -> grid.engine().books(id).totals().allUs() > 0)
        .forEach(id -> history.ran().add(id.hex()));
    if (openAttemptMs >= 0) {
      noteAttempt(Reply.NONE);
    }
  }

  private void answered(Submitted reply) {
    switch (reply) {
      case Submitted.Saved _ -> {
        noteAttempt(Reply.SAVED);
        saved = true;
        whenSaved.run();
        follow();
      }
      case Submitted.Unknown _ -> {
        noteAttempt(Reply.UNKNOWN);
        world.after(RETRY_MS, this::retry);
      }
      case Submitted.Busy busy -> turnedAway(Reply.BUSY, busy.retryAfterMs());
      case Submitted.Refused _ -> turnedAway(Reply.REFUSED, FOLLOW_MS);
      case Submitted.Unreachable _ -> turnedAway(Reply.UNREACHABLE, RETRY_MS);
    }
  }

  private void turnedAway(Reply reply, long retryAfterMs) {
    noteAttempt(reply);
    if (insists) {
      world.after(retryAfterMs, () -> submit(anyClient()));
    } else {
      close();
    }
  }

  private void retry() {
    openAttemptMs = world.nowMs();
    anyClient().retry(ticket(), grid.noise()::chunk, this::answered);
  }

  private void follow() {
    if (!isClosed()) {
      anyClient().result(id(), FOLLOW_MS, noting(id(), () -> world.after(100, this::follow)));
    }
  }

  private void noteAttempt(Reply reply) {
    String id = ticket == null ? null : id().hex();
    long bytes = draft.getCode().getSize() + draft.getInputTree().getBytes();
    history
        .attempts()
        .add(new History.Attempt(name, openAttemptMs, world.nowMs(), reply, id, bytes));
    openAttemptMs = -1;
  }

  private Consumer<Answer<JobStatus>> noting(Hash id, Runnable next) {
    long askedMs = world.nowMs();
    return told -> {
      if (told instanceof Answer.Got<JobStatus>(JobStatus status)) {
        Chain chain = status.accepting().chain();
        Outcome outcome = chain.outcome();
        State open = chain.hasEnded() ? State.CANCELLED : State.RUNNING;
        see(id, askedMs, outcome == null ? open : stateOf(outcome), textOf(outcome));
        if (status.notFinal() != null) {
          see(id, askedMs, State.NOT_FINAL, textOf(status.notFinal().outcome()));
          hasNotFinalOutcome = true;
        }
        if (saved && id.equals(id())) {
          latest = chain;
          if (chain.hasEnded()) {
            close();
          }
        }
      } else if (told instanceof Answer.Refused) {
        see(id, askedMs, State.NO_SUCH_JOB, "");
      }
      next.run();
    };
  }

  private void see(Hash id, long askedMs, State state, String result) {
    history.sightings().add(new History.Sighting(id.hex(), askedMs, world.nowMs(), state, result));
  }

  private void close() {
    if (!isClosed()) {
      endMs = world.nowMs();
      whenClosed.run();
    }
  }

  private Client anyClient() {
    return researcher.client(List.of());
  }

  private static State stateOf(Outcome outcome) {
    return outcome.hasFailure() ? State.FAILED : State.DONE;
  }

  private static String textOf(@Nullable Outcome outcome) {
    if (outcome == null) {
      return "";
    }
    return outcome.hasFailure()
        ? outcome.getFailure().getMessage() + " at " + outcome.getFailure().getPathList()
        : HexFormat.of().formatHex(outcome.getValue().toByteArray());
  }

  @Override
  public String toString() {
    return name;
  }
}
