package quarry.runtime.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Codec;
import quarry.runtime.search.Fixpoint;
import quarry.runtime.search.Fixpoint.Verdict;
import quarry.runtime.search.Goal;
import quarry.wire.Vertex;

/**
 * Solves a shared task that leads into a cycle or past the limit on depth, with {@link Fixpoint}.
 * Its calls and nodes are those of any step. All that it finds goes into the table.
 */
final class CycleSolver {
  /** The step that it is part of. */
  interface Step {
    /** Makes a call with no regard to the limit on depth. Null if it was given up. */
    @Nullable Result call(Object call, byte use, int depth, @Nullable Object input);

    /** Finishes a resolved node. */
    void close(Node node);

    long fuel();

    boolean givesUp();
  }

  /** A node or a held outcome, and the size of the latter. */
  record Result(@Nullable Object held, long bytes) {}

  private record Key(long high, long low) {}

  private final Step step;
  private final SharedTable table;
  private final Codec codec;
  private final OpenSharedTasks.Open task;
  private final Map<Key, Call> shared = new HashMap<>();
  private @Nullable Part root;
  private boolean usesTable;

  /** It has come to something that cannot be done inline. */
  private boolean isStuck;

  CycleSolver(Step step, SharedTable table, Codec codec, OpenSharedTasks.Open task) {
    this.step = step;
    this.table = table;
    this.codec = codec;
    this.task = task;
  }

  /** Unless it is {@code exact}, it may give {@link Verdict#UNSURE}. */
  Verdict solve(boolean exact) {
    int levels = Limits.maxDepth(codec) - task.depth;
    return exact
        ? Fixpoint.solve(this::begin, levels, this::stops)
        : Fixpoint.attempt(begin(true), levels, this::stops);
  }

  /** Once it is resolved. */
  Result outcome() {
    return Objects.requireNonNull(root).result;
  }

  int height() {
    return Objects.requireNonNull(root).levels();
  }

  private boolean stops() {
    return isStuck || step.givesUp();
  }

  private Goal begin(boolean mayUseTable) {
    usesTable = mayUseTable;
    shared.clear();
    root = callOf(task.call, Body.RUN, Limits.SHARED_DEPTH, null);
    return root;
  }

  private Call callOf(Object call, byte use, int depth, @Nullable Object input) {
    return table.names(call, use)
        ? shared.computeIfAbsent(
            new Key(table.print.high, table.print.low),
            key -> new Call(key, call, use, Limits.SHARED_DEPTH, null))
        : new Call(null, call, use, depth, input);
  }

  private Goal gateOf(Node node) {
    if (node.goal == null) {
      node.goal = new Gate(node);
    }
    return node.goal;
  }

  private abstract static class Part extends Goal {
    private static final Result NONE = new Result(null, 0);

    Result result = NONE;

    int levels() {
      return height;
    }
  }

  private final class Call extends Part {
    private final @Nullable Key key;
    private final Object call;
    private final byte use;
    private final int ownDepth;
    private final @Nullable Object input;
    private long fuelBefore;

    Call(@Nullable Key key, Object call, byte use, int ownDepth, @Nullable Object input) {
      this.key = key;
      this.call = call;
      this.use = use;
      this.ownDepth = ownDepth;
      this.input = input;
    }

    /** A search takes no level, and a checked task only those of its solver and its check. */
    @Override
    protected boolean isCall() {
      return !Body.isBetterApart(call);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    protected boolean open() {
      fuelBefore = step.fuel();
      if (key != null && usesTable && table.find(key.high, key.low)) {
        result = new Result(table.held, table.bytes);
        height = table.height;
        return table.held != Held.Failed.ENDLESS;
      }
      Result given = step.call(call, use, ownDepth, input);
      if (given == null) {
        isStuck = true;
        return false;
      }
      result = given;
      height = isCall() ? 0 : -1;
      width = result.held instanceof Node ? 1 : 0;
      return width == 0;
    }

    @Override
    protected Goal input(int index) {
      return gateOf((Node) Objects.requireNonNull(result.held));
    }

    @Override
    protected boolean isAny() {
      return false;
    }

    @Override
    protected boolean isDecidedBy(Goal gate) {
      return true;
    }

    @Override
    protected boolean take(Goal gate) {
      result = ((Part) gate).result;
      return true;
    }

    @Override
    protected void keep() {
      if (key != null) {
        table.put(key.high, key.low, result.held, result.bytes, height, step.fuel() - fuelBefore);
        if (usesTable) {
          shared.remove(key);
        }
      }
    }

    @Override
    protected void keepEndless() {
      if (key != null) {
        table.put(key.high, key.low, Held.Failed.ENDLESS, 0, 0, step.fuel() - fuelBefore);
      }
    }
  }

  private final class Gate extends Part {
    private final Node node;

    Gate(Node node) {
      this.node = node;
    }

    @Override
    protected boolean isCall() {
      return false;
    }

    /** It takes no level until it has made a call. */
    @Override
    protected boolean open() {
      height = -1;
      width = node.resolved ? 0 : node.inputs.length;
      result = new Result(node.value, node.bytes);
      return node.resolved;
    }

    @Override
    protected Goal input(int index) {
      return node.inputs[index] instanceof Node inner
          ? gateOf(inner)
          : callOf(node.inputs[index], node.use, node.depth, node.value);
    }

    @Override
    protected boolean isAny() {
      return node.kind == Vertex.Kind.ANY;
    }

    @Override
    protected boolean isDecidedBy(Goal input) {
      return ((Part) input).result.held instanceof Boolean truth && truth;
    }

    @Override
    protected boolean take(Goal input) {
      Result given = ((Part) input).result;
      if (node.accept(given.held, given.bytes, codec)) {
        step.close(node);
        result = new Result(node.value, node.bytes);
      } else {
        isStuck |= node.next == node.inputs.length;
      }
      return node.resolved;
    }

    @Override
    protected void keep() {}

    @Override
    protected void keepEndless() {}
  }
}
