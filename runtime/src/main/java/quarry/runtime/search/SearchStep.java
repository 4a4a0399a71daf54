package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.api.BranchAndBound;
import quarry.api.Form;
import quarry.api.Minimax;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.ReadOnly;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.Meter;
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
  private final Codec codec;
  private final ByteString problemName;

  /** Equal problems have one {@code problemName}, and no others do. */
  public SearchStep(
      Engine engine, Codec codec, Memory memory, SearchTask task, ByteString problemName) {
    this.engine = engine;
    this.codec = codec;
    this.memory = memory;
    this.task = task;
    this.problemName = problemName;
    calls = new Calls(codec, memory);
  }

  /** The task that does a whole search. Throws {@link TaskFailure}. */
  public static SearchTask first(Form.Search<?> search, Codec codec) {
    if (Double.isNaN(search.limit)) {
      throw TaskFailure.mistake("a search's limit is not a number");
    }
    SearchTask.Builder task = SearchTask.newBuilder().setStart(Calls.encode(search.start, codec));
    switch (search.goal) {
      case MINIMUM -> task.getExploreBuilder().setLimit(search.limit + 0.0);
      case MAXIMUM -> task.getExploreBuilder().setMaximise(true).setLimit(0.0 - search.limit);
      case SCORE, BEST_MOVE ->
          task.getNarrowBuilder().setWantsMove(search.goal == Form.Goal.BEST_MOVE);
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
    return Hasher.of("search").add(problemName);
  }

  Hash name() {
    return named().hash();
  }

  /** The held node that the task starts from. */
  Object start() {
    return calls.hold(calls.open(task.getStart()));
  }

  private <T> T problem(Class<T> type) {
    long startNanos = engine.nanos();
    Object problem = engine.problem();
    if (!type.isInstance(problem)) {
      throw new Malformed("a search has no problem");
    }
    Meter.current().freeze(ReadOnly.arraysOf(problem, codec));
    setupFuel = Meter.current().used();
    boolean isTrifle = setupFuel + engine.problemBytes() < TRIFLING_FUEL;
    setupNanos = isTrifle ? 0 : engine.nanos() - startNanos;
    return type.cast(problem);
  }
}
