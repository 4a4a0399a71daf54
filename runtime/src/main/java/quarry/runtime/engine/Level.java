package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.runtime.codec.Codec;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.Vertex;

/**
 * The shared tasks that lie so many levels below a job's root, each once, in the order in which the
 * recursion first comes to them. So neighbours have much below them in common. It follows from the
 * root alone, and no continuation runs for it.
 */
final class Level {
  static final Level NONE = new Level(List.of(), new Prints(), 0, 0, ByteString.EMPTY);

  // Every worker finds the level for itself, and one adds up all above it.
  static final long MAX_FUEL = 200 * Meter.FUEL_PER_MILLI;
  private static final int MAX_TASKS = 400_000;
  private static final int MAX_BYTES = 32 << 20;
  private static final int MAX_LEVELS = 64;

  /** A narrower level lies above a table that every run would fill. */
  private static final int MIN_TASKS = 4096;

  /** Of nodes and plain tasks between two shared tasks. */
  private static final int MAX_NESTING = 64;

  private static final long FUEL_PER_INPUT = 100;
  private static final long BYTES_PER_PRINT = 24;

  /** Its size, and a digest of its tasks' encodings in their order. */
  static final int NAME_BYTES = Integer.BYTES + Hash.BYTES;

  final List<Object> tasks;

  /** Values are matched with tasks by their places, so all that has a place has this name too. */
  final ByteString name;

  /** The encoded size of these tasks and those above, and a little for each print. */
  final long bytes;

  private final Prints prints;
  private final int first;

  private Level(List<Object> tasks, Prints prints, int first, long bytes, ByteString name) {
    this.name = name;
    this.tasks = tasks;
    this.prints = prints;
    this.first = first;
    this.bytes = bytes;
  }

  /** The size of the level with that name, or 0 if no level can have it. */
  static int sizeOf(ByteString name) {
    int size = name.size() == NAME_BYTES ? name.asReadOnlyByteBuffer().getInt() : 0;
    return size >= MIN_TASKS && size <= MAX_TASKS ? size : 0;
  }

  private Level named(Codec codec) {
    Hasher digest = Hasher.of("level");
    tasks.forEach(task -> digest.add(Body.rope(task, Body.RUN, codec).wire()));
    ByteBuffer named = ByteBuffer.allocate(NAME_BYTES).putInt(tasks.size());
    named.put(digest.hash().toArray());
    return new Level(tasks, prints, first, bytes, ByteString.copyFrom(named.flip()));
  }

  /** The place of that task, or {@link Prints#ABSENT}. */
  int indexOf(long high, long low) {
    int index = prints.numberOf(high, low) - first;
    return index >= 0 && index < tasks.size() ? index : Prints.ABSENT;
  }

  /** Goes down to the deepest level that is within the limits. */
  static final class Finder {
    long fuel;

    private final Caller caller;
    private final SharedTable table;
    private final Prints prints = new Prints();
    private List<Object> below = new ArrayList<>();
    private long bytes;
    private boolean isSpent;

    Finder(Caller caller, SharedTable table) {
      this.caller = caller;
      this.table = table;
    }

    Level find(Body root, Codec codec) {
      Level level = NONE;
      boolean isWhole = open(root, 0, 0);
      for (int depth = 0; isWhole && depth < MAX_LEVELS && !below.isEmpty(); depth++) {
        long growth = below.size() / Math.max(1, level.tasks.size());
        long kept = bytes + BYTES_PER_PRINT * prints.size();
        level = new Level(below, prints, prints.size() - below.size(), kept, NONE.name);
        below = new ArrayList<>();
        isWhole = growth * level.tasks.size() <= MAX_TASKS;
        for (int i = 0; isWhole && i < level.tasks.size(); i++) {
          isWhole = open(level.tasks.get(i), Limits.SHARED_DEPTH, 0);
        }
      }
      // A recursion that ends within the limits is too small for a grid.
      return level.tasks.size() < MIN_TASKS || (isWhole && below.isEmpty())
          ? NONE
          : level.named(codec);
    }

    /** From the meter's hook. */
    void stopIfSpent(long usedFuel) {
      isSpent = fuel + usedFuel - Caller.POLL_FUEL > MAX_FUEL;
      if (isSpent) {
        throw new StepStopped(StepStopped.Reason.CANCELLED, "the call is long");
      }
    }

    /** Makes the call and lists what it spawns. Says whether the level can still be had. */
    private boolean open(Object call, int depth, int nesting) {
      @Nullable Object result;
      try {
        caller.base = 0;
        result = caller.call(call, Body.RUN, depth, null);
      } catch (StepStopped stop) {
        if (isSpent) {
          return false;
        }
        throw stop;
      }
      // A cancelled call's fuel means nothing, and the level outlasts the step.
      Meter.current().stopIfCancelled();
      fuel += caller.fuel;
      bytes += caller.bytes;
      return fuel <= MAX_FUEL
          && bytes <= MAX_BYTES
          && (result instanceof Node node ? list(node, nesting) : !(result instanceof Held.Failed));
    }

    private boolean list(Node node, int nesting) {
      // An any or a first may need few of its inputs, and readers wait for a top join's parts.
      if (node.kind == Vertex.Kind.ANY
          || node.kind == Vertex.Kind.FIRST
          || !node.topParts.isEmpty()
          || nesting > MAX_NESTING) {
        return false;
      }
      int count = node.kind == Vertex.Kind.THEN ? 1 : node.inputs.length;
      for (int i = 0; i < count; i++) {
        fuel += FUEL_PER_INPUT;
        if (fuel > MAX_FUEL || !take(node.inputs[i], node.depth, nesting + 1)) {
          return false;
        }
      }
      return true;
    }

    private boolean take(Object input, int depth, int nesting) {
      if (input instanceof Node node) {
        return list(node, nesting);
      } else if (!table.names(input, Body.RUN)) {
        return !Body.isBetterApart(input) && open(input, depth, nesting);
      } else if (prints.add(table.print.high, table.print.low)) {
        below.add(input);
      }
      return prints.size() <= MAX_TASKS;
    }
  }
}
