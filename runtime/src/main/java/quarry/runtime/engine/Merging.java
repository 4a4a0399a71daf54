package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Cuts;
import quarry.model.Packing;
import quarry.model.Rope;
import quarry.model.Values;
import quarry.runtime.codec.Fingerprint;
import quarry.runtime.codec.Parcel;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.search.Results;
import quarry.wire.Failure;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * Spreads a recursion of short shared tasks. Its equal tasks at one {@link Level} are merged, and
 * dealt out in <i>runs</i> of neighbours, so that a worker's table holds most of what it needs.
 * Then the root runs as the plain recursion, and is given those values.
 *
 * <p>A run may be given up. The root then gets no values, and has the same outcome. So it is where
 * a worker finds another level than the one that the cut, the runs and the root all name.
 */
final class Merging {
  /** The cut of a run that is given up. A merged root's adds its level's name. It is no path. */
  static final ByteString CUT = ByteString.copyFrom(new byte[] {1});

  /** A task that takes more may be one that an earlier failure has made needless. */
  static final long MAX_FUEL_EACH = 2000 * Meter.FUEL_PER_MILLI;

  /** A cut loses the values, so the root is left whole for this long. */
  static final long ROOT_FUEL = 8 * Level.MAX_FUEL;

  /** The root gets all values at once. */
  static final int MAX_VALUE_BYTES = 64;

  /** The levels that a run's task may take. Its value holds wherever so many are left. */
  static final int HEIGHT = Limits.MAX_TASK_DEPTH / 2;

  /** Stands for the value of a task that has failed or is too long. */
  static final Object GIVEN_UP = new Object();

  private static final int FIRST_RUNS = 16;

  /** A checker starts each step with a cold table, so longer ones repeat less. */
  private static final long STEP_NANOS = 2_000_000_000;

  private static final long EAGER_NANOS = Cuts.GRAIN_MS * 1_000_000L;
  private static final int BOUNDS_BYTES = 2 * Integer.BYTES;

  /** The step that it is part of. */
  interface Step {
    /** The held value of a shared task, or {@link #GIVEN_UP}. */
    @Nullable Object solve(Object task);

    void count(long fuel);

    StepReport.Builder report();
  }

  private final Step step;
  private final Program program;
  private final Caller caller;
  private final WireTasks wire;
  private final SharedTable table;
  private final Graph.Builder graph = Graph.newBuilder();
  private Level.@Nullable Finder finder;

  Merging(Step step, Program program, Caller caller, WireTasks wire, SharedTable table) {
    this.step = step;
    this.program = program;
    this.caller = caller;
    this.wire = wire;
    this.table = table;
  }

  /** The graph of a merged root. Null if it has no level that is worth it. */
  StepReport.@Nullable Builder begin(Rope root) {
    return follow(root, CUT.concat(levelOf(root).name));
  }

  /** The same for the level that the cut names. If that is made up, its runs are given up. */
  StepReport.@Nullable Builder follow(Rope root, ByteString cut) {
    ByteString level = cut.substring(CUT.size());
    int size = Level.sizeOf(level);
    if (size == 0) {
      return null;
    }
    Rope named = new Rope.Builder().add(level).add(root).build();
    add(Vertex.Kind.CONCAT, spawnRuns(named, 0, size, FIRST_RUNS, 1));
    Rope merged = new Body(Body.MERGED, Parcel.of(named)).rope();
    // The runs may fail, even for lack of memory, in a task to which the root never comes.
    add(Vertex.Kind.THEN, List.of(last()))
        .setTask(wire.lifted(merged, 0, 0, 1))
        .setTakesEndless(true)
        .setTakesFailures(true);
    return step.report().setGraph(graph).setCut(cut);
  }

  /** The root in what a run or a merged root holds, which begins with the level's name. */
  static Rope rootIn(Rope named) {
    return named.head().size() < Level.NAME_BYTES ? Rope.EMPTY : named.from(Level.NAME_BYTES);
  }

  /** A step of a run. Its cut is the number of tasks that it has solved. */
  StepReport.Builder run(Body body, int depth, StepOrder order, Host host) {
    Rope rope = body.parcel().rope();
    if (rope.head().size() < BOUNDS_BYTES) {
      return givenUp();
    }
    ByteBuffer bounds = rope.head().asReadOnlyByteBuffer();
    int from = bounds.getInt();
    int to = bounds.getInt();
    Rope named = rope.from(BOUNDS_BYTES);
    if (order.getCut().equals(CUT) || order.getWary()) {
      return givenUp();
    }
    List<Object> tasks = levelNamedIn(named).tasks;
    if (from < 0 || from >= to || to > tasks.size()) {
      return cannotGoOn(order);
    }
    long ordered = Cuts.callsBefore(order.getCut());
    boolean isTimed = !order.hasMaxFuel() && ordered == Long.MAX_VALUE;
    long startNanos = host.nanos();
    ByteString.Output values = ByteString.newOutput();
    int next = from;
    do {
      Object held = step.solve(tasks.get(next++));
      if (!write(held, values)) {
        return cannotGoOn(order);
      }
    } while (next < to && (isTimed ? !isDue(order, host, startNanos) : next - from < ordered));

    Outcome solved = outcomeOf(values.toByteString());
    if (next == to) {
      return step.report().setOutcome(solved);
    }
    add(Vertex.Kind.DONE, List.of()).setOutcome(solved);
    List<Integer> parts = new ArrayList<>(List.of(last()));
    parts.addAll(spawnRuns(named, next, to, to - next > next - from ? 2 : 1, depth + 1));
    add(Vertex.Kind.CONCAT, parts);
    Rope joining = new Body(Body.MERGED_PARTS, Parcel.of(Rope.EMPTY)).rope();
    add(Vertex.Kind.THEN, List.of(last())).setTask(wire.task(joining, depth + 1));
    return step.report().setGraph(graph).setCut(Cuts.after(next - from));
  }

  /** Gives the bytes of an uncut run, or a backup that cut elsewhere would overturn a true hint. */
  StepReport.Builder join(Rope parts) {
    return Values.isList(parts)
        ? step.report().setOutcome(outcomeOf(Values.elementsOf(parts).bytes()))
        : givenUp();
  }

  /** A list of one, so that runs are joined as ranges are. Each value follows its length. */
  private Outcome outcomeOf(ByteString values) {
    return wire.outcome(Parcel.of(Values.listOf(List.of(Packing.of(Rope.of(values))))));
  }

  /** Gives the table the values of all runs, if the input has them. */
  void supply(Rope named, Rope list) {
    Level level = Values.isList(list) ? levelNamedIn(named) : Level.NONE;
    if (level.tasks.isEmpty()) {
      return;
    }
    ByteString bytes = Values.elementsOf(list).bytes();
    ByteString[] values = new ByteString[level.tasks.size()];
    int at = 0;
    for (int i = 0; i < values.length; i++) {
      int size = at < bytes.size() ? bytes.byteAt(at++) : 0;
      if (size <= 0 || at + size > bytes.size()) {
        return;
      }
      values[i] = bytes.substring(at, at + size);
      at += size;
    }
    table.assume(level, values, HEIGHT);
  }

  /** From the meter's hook. Says whether the call is one that finds the level. */
  boolean watches(long usedFuel) {
    if (finder != null) {
      finder.stopIfSpent(usedFuel);
    }
    return finder != null;
  }

  /** {@link Level#NONE} if this worker finds another. */
  private Level levelNamedIn(Rope named) {
    Rope root = rootIn(named);
    Level own = root.size() == 0 ? Level.NONE : levelOf(root);
    return named.head().startsWith(own.name) ? own : Level.NONE;
  }

  private Level levelOf(Rope root) {
    Results results = program.memory().tables().results();
    table.print.take(root.wire(), table.print.scope(Fingerprint.Use.LEVEL));
    long high = table.print.high;
    long low = table.print.low;
    Results.Result kept = results.get(high, low);
    if (kept != null && kept.held() instanceof Level level) {
      return level;
    }
    Body body = Body.parse(root);
    Level.Finder search = new Level.Finder(caller, table);
    finder = search;
    Level level = body.kind() == Body.RUN ? search.find(body, wire.codec) : Level.NONE;
    finder = null;
    step.count(search.fuel);
    results.put(high, low, new Results.Result(level, level.bytes, 0));
    return level;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean write(@Nullable Object held, ByteString.Output values) {
    if (held == GIVEN_UP || held instanceof Held.Failed) {
      return false;
    }
    Rope value = Held.rope(held, wire.codec);
    if (value.size() > MAX_VALUE_BYTES) {
      return false;
    }
    values.write(value.size());
    values.write(value.bytes().toByteArray(), 0, value.size());
    return true;
  }

  private static boolean isDue(StepOrder order, Host host, long startNanos) {
    boolean isWanted = order.getEager() || host.isHurried();
    return host.nanos() - startNanos >= (isWanted ? EAGER_NANOS : STEP_NANOS);
  }

  /** A checker gives no vote, since its host may have been able to. */
  private StepReport.Builder cannotGoOn(StepOrder order) {
    return order.hasMaxFuel() ? step.report().setOutOfFuel(true) : givenUp();
  }

  private StepReport.Builder givenUp() {
    Failure failure = Failure.newBuilder().setKind("limit").setMessage("a run is given up").build();
    return step.report().setOutcome(Outcome.newBuilder().setFailure(failure)).setCut(CUT);
  }

  private List<Integer> spawnRuns(Rope named, int from, int to, int count, int depth) {
    List<Integer> runs = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ByteBuffer head = ByteBuffer.allocate(1 + BOUNDS_BYTES).put(Body.MERGED_RUN);
      head.putInt(from + (to - from) * i / count).putInt(from + (to - from) * (i + 1) / count);
      Rope body = new Rope.Builder().add(ByteString.copyFrom(head.flip())).add(named).build();
      add(Vertex.Kind.SPAWN, List.of()).setTask(wire.task(body, depth));
      runs.add(last());
    }
    return runs;
  }

  private Vertex.Builder add(Vertex.Kind kind, List<Integer> inputs) {
    return graph.addVerticesBuilder().setKind(kind).addAllInputs(inputs);
  }

  private int last() {
    return graph.getVerticesCount() - 1;
  }
}
