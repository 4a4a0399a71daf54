package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.api.BranchAndBound;
import quarry.api.Form;
import quarry.api.Minimax;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.Problem;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.Meter;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Runs one task of a search, on a step thread that has a meter. */
public final class SearchStep {
  /** With less, the time went on loading classes or on waiting for a core. */
  private static final long TRIFLING_FUEL = 100_000;

  final Engine engine;
  final Memory memory;
  final Calls calls;
  final SearchTask task;

  /** How long the problem took to unpack, if that was more than a trifle. */
  long setupNanos;

  private long setupFuel;

  /** Knows the labels of the problem and the start, which stay with them into the answer. */
  private final TaskCodec taskCodec;

  private final ByteString problemName;

  /** Equal problems have one {@code problemName}, and no others do. */
  public SearchStep(
      Engine engine, Codec codec, Memory memory, SearchTask task, ByteString problemName) {
    this.engine = engine;
    taskCodec = new TaskCodec(codec);
    this.memory = memory;
    this.task = task;
    this.problemName = problemName;
    calls = new Calls(codec, memory);
  }

  /** The task that does a whole search. Throws {@link TaskFailure}. */
  public static SearchTask first(Form.Goal goal, Parcel start, double limit) {
    SearchTask.Builder task = SearchTask.newBuilder().setStart(Calls.bytesOfNode(start));
    switch (goal) {
      case MINIMUM -> task.getExploreBuilder().setLimit(limit + 0.0);
      case MAXIMUM -> task.getExploreBuilder().setMaximise(true).setLimit(0.0 - limit);
      case SCORE, BEST_MOVE -> task.getNarrowBuilder().setWantsMove(goal == Form.Goal.BEST_MOVE);
    }
    return task.build();
  }

  public static boolean needsProblem(SearchTask task) {
    return !task.hasLeast() && !task.hasNegate();
  }

  public StepReport.Builder run(StepOrder order) {
    StepReport.Builder report = evaluate(order);
    return report.setFuel(report.getFuel() + setupFuel);
  }

  /** So far. */
  public long fuel() {
    return setupFuel + calls.fuel;
  }

  public long visits() {
    return calls.visits;
  }

  @SuppressWarnings("unchecked")
  private StepReport.Builder evaluate(StepOrder order) {
    calls.begin();
    try {
      return switch (task.getKindCase()) {
        case EXPLORE ->
            new Bounding(this, problem(BranchAndBound.class), task.getExplore()).explore(order);
        case LEAST -> Bounding.least(engine);
        case FINISH -> new Bounding(this, problem(BranchAndBound.class), task.getFinish()).finish();
        case NARROW -> new Narrowing(this, problem(Minimax.class), order).run();
        case PROBE -> new Probing(this, problem(Minimax.class), order).run();
        case TRACE -> Trace.run(this, problem(Minimax.class));
        case CONFER -> new Conference(this, problem(Minimax.class), order).run();
        case SEAT -> new Seat(this, problem(Minimax.class), order).run();
        case PROOF -> new Proof(this, problem(Minimax.class), order).run();
        case NEGATE -> Probing.negate(engine);
        case KIND_NOT_SET -> throw new Malformed("a search's task has no kind");
      };
    } catch (Throwable e) {
      // Unpacking the problem, or packing the answer, may run the job's code too.
      return StepReport.newBuilder()
          .setOutcome(engine.failure(calls.failed(e), null, task))
          .setFuel(calls.fuel);
    } finally {
      Meter.current().freeze(List.of());
    }
  }

  /** The start of a hash that names the search. */
  Hasher named() {
    return Hasher.of(task.getCapped() ? "capped search" : "search").add(problemName);
  }

  /** The start of a task of this search, from another held position. */
  SearchTask.Builder from(Object position) {
    return SearchTask.newBuilder().setStart(calls.bytesOf(position)).setCapped(task.getCapped());
  }

  Hash name() {
    return named().hash();
  }

  /** This worker's part in the team that searches from the start. */
  Team team() {
    return memory.teams.of(
        named().add(task.getStart()).add(task.getOrigin()).hash(), memory.tables());
  }

  /** Does a host's work that hearsay has a say in, which one thread may never have come to. */
  <T> @Nullable T ahead(Supplier<@Nullable T> work) {
    return unsigned(() -> calls.allowing(Calls.LIGHT_FUEL, work));
  }

  /** Does what hearsay has a say in. Null if that throws, which must not become the outcome. */
  <T> @Nullable T unsigned(Supplier<@Nullable T> work) {
    try {
      return work.get();
    } catch (Throwable e) {
      calls.failed(e);
      return null;
    }
  }

  /** The held node that the task starts from. */
  Object start() {
    return calls.hold(calls.open(task.getStart()));
  }

  /**
   * The nodes on a path from the start, for the answer. Between calls each was a copy, so they are
   * made again from one another, to share their objects as in plain Java. If a call changes a node,
   * which no other call saw, they stay copies. It ends with a visit begun.
   *
   * @param rules what a visit asks about a node, given as held and as itself, for those below it
   */
  List<Object> path(List<Object> held, int[] choices, BiFunction<Object, Object, List<?>> rules) {
    List<Object> nodes = new ArrayList<>();
    boolean isAlike = false;
    calls.begin();
    try {
      if (!held.stream().allMatch(calls::hasNothingToShare)) {
        nodes.add(taskCodec.node(task.getStart()));
        for (int choice : choices) {
          calls.begin();
          nodes.add(rules.apply(held.get(nodes.size() - 1), nodes.getLast()).get(choice));
          calls.end();
        }
        calls.begin();
        isAlike =
            IntStream.range(0, held.size())
                .allMatch(i -> calls.isHeldAs(nodes.get(i), held.get(i)));
      }
    } catch (Throwable e) {
      calls.failed(e);
    }
    return isAlike ? nodes : new ArrayList<>(held.stream().map(calls::open).toList());
  }

  /** The search's value, which may hold the nodes of a {@link #path}. */
  Outcome answer(Object value) {
    return engine.packedOutcome(taskCodec.pack(value, Style.VALUE));
  }

  private <T> T problem(Class<T> type) {
    long startNanos = engine.nanos();
    Problem problem = taskCodec.beginSearch(engine.problem(), type);
    calls.serve(problem);
    Meter.current().freeze(problem.arrays);
    setupFuel = Meter.current().used();
    boolean isTrifle = setupFuel + engine.problem().size() < TRIFLING_FUEL;
    setupNanos = isTrifle ? 0 : engine.nanos() - startNanos;
    return type.cast(problem.value);
  }
}
