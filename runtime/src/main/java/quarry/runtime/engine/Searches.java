package quarry.runtime.engine;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.api.Form;
import quarry.model.Rope;
import quarry.runtime.codec.Loan;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
import quarry.runtime.search.Engine;
import quarry.runtime.search.Incumbents;
import quarry.runtime.search.SearchStep;
import quarry.wire.Note;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Carries a search's tasks. Such a body holds a {@link SearchTask}, and then the problem. */
final class Searches implements Engine {
  /** What a search's step goes by in ending itself. */
  interface Pacer {
    /** Hears of the work since it was last asked, and gives the time. It may block. */
    long nanosAfter(long fuel, long visits);

    boolean isHurried();

    default boolean isInlined() {
      return false;
    }

    default void post(Note note) {}

    static Pacer of(Host host) {
      return new Pacer() {
        @Override
        public long nanosAfter(long fuel, long visits) {
          return host.nanos();
        }

        @Override
        public boolean isHurried() {
          return host.isHurried();
        }

        @Override
        public void post(Note note) {
          host.post(note);
        }
      };
    }
  }

  /** What such a body holds. */
  record Parts(SearchTask task, Rope problem) {
    /** A task that cannot be read has no kind. */
    static Parts of(Body body) {
      Rope rope = body.parcel().rope();
      try {
        CodedInputStream in = rope.head().newCodedInput();
        SearchTask task = SearchTask.parseFrom(in.readBytes());
        return new Parts(task, rope.from(in.getTotalBytesRead()));
      } catch (IOException e) {
        return new Parts(SearchTask.getDefaultInstance(), Rope.EMPTY);
      }
    }
  }

  private final Program program;
  private final Incumbents incumbents;
  private final Pacer pacer;
  private final Caller caller;
  private final WireTasks wire;
  private final Task running;
  private Rope problem = Rope.EMPTY;
  private @Nullable SearchStep step;
  private long toldFuel;
  private long toldVisits;

  Searches(
      Program program,
      Incumbents incumbents,
      Pacer pacer,
      Caller caller,
      WireTasks wire,
      Task running) {
    this.program = program;
    this.incumbents = incumbents;
    this.pacer = pacer;
    this.caller = caller;
    this.wire = wire;
    this.running = running;
  }

  /** The task that does the whole of a search that a run returned. */
  static Body first(
      Form.Goal goal, Object problem, @Nullable Object start, double limit, Loan loan) {
    Rope packed = loan.packProblem(problem).rope();
    return body(SearchStep.first(goal, loan.pack(start), limit), packed);
  }

  StepReport.Builder run(Body body, StepOrder order) {
    Parts parts = Parts.of(body);
    problem = parts.problem;
    step = new SearchStep(this, program.codec(), program.memory(), parts.task, problem.wire());
    return step.run(order);
  }

  @Override
  public Parcel problem() {
    return Parcel.of(problem);
  }

  @Override
  public int depth() {
    return running.getDepth();
  }

  @Override
  public boolean hasInput() {
    return !running.getInput().isEmpty();
  }

  @Override
  public @Nullable Object input() {
    return new TaskCodec(program.codec()).value(Parcel.of(wire.unload(running.getInput())), 0);
  }

  @Override
  public Task task(SearchTask task, int deeper) {
    Rope needed = SearchStep.needsProblem(task) ? problem : Rope.EMPTY;
    return wire.task(body(task, needed).rope(), running.getDepth() + deeper);
  }

  @Override
  public Outcome outcome(@Nullable Object value) {
    return packedOutcome(program.codec().pack(value, Style.VALUE));
  }

  @Override
  public Outcome packedOutcome(Parcel value) {
    return wire.outcome(value);
  }

  @Override
  public Outcome failure(Throwable thrown, @Nullable Object node, SearchTask shows) {
    caller.thrown = thrown;
    boolean waits =
        shows.hasNarrow()
            ? shows.getNarrow().getProbed()
            : !shows.hasProbe() && !shows.hasTrace() && !shows.hasExplore();
    Rope input = waits ? wire.unload(running.getInput()) : Rope.EMPTY;
    // Whether a team has tried the search, or a probe was given up, is no part of its failure.
    SearchTask.Builder plain = shows.toBuilder().clearAlone().clearOrigin();
    if (plain.hasNarrow()) {
      plain.getNarrowBuilder().clearBias().clearLight();
    }
    Rope task = body(plain.build(), problem).rope();
    return wire.outcome(Failures.carrying(Failures.of(thrown, node), task, 0, input));
  }

  @Override
  public long nanos() {
    long fuel = Objects.requireNonNull(step).fuel() - toldFuel;
    long visits = step.visits() - toldVisits;
    toldFuel += fuel;
    toldVisits += visits;
    return pacer.nanosAfter(fuel, visits);
  }

  @Override
  public boolean isHurried() {
    return pacer.isHurried();
  }

  @Override
  public boolean isInlined() {
    return pacer.isInlined();
  }

  @Override
  public void post(Note note) {
    pacer.post(note);
  }

  @Override
  public Incumbents incumbents() {
    return incumbents;
  }

  static Body body(SearchTask task, Rope problem) {
    Rope.Builder rope = new Rope.Builder().add(Range.varints(task.getSerializedSize()));
    return new Body(Body.SEARCH, Parcel.of(rope.add(task.toByteString()).add(problem).build()));
  }
}
