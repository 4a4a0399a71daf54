package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.model.Hasher;
import quarry.model.Join;
import quarry.model.Named;
import quarry.model.ReadyTasks;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Round;
import quarry.wire.Round.Known;
import quarry.wire.Task;

/**
 * One round: it walks from a goal as far as short calls and known results go, and lists the long
 * calls that it comes to. Equal tasks are one cell. Shared ones all come with one depth, from which
 * those below count. No clock or table of this worker's has a say.
 */
public final class Tabling {
  /** Makes one call of the job's code. */
  public interface Caller {
    /** Null if the call is long. */
    Known.@Nullable Builder callIfShort(Task task);

    /** Of all calls so far. */
    long fuel();
  }

  private static final int NAME_BYTES = 16;
  private static final int MAX_CELLS = 100_000;
  private static final long MAX_FUEL = 10_000_000_000L;
  private static final int MAX_LONG_CALLS = 1024;

  /** A round asks for so many more calls than all before it, since a failure may waste them. */
  private static final int FEW_LONG_CALLS = 16;

  /** A call that takes less is made again in each round, which is cheaper than carrying it. */
  private static final long KEPT_FUEL = 100_000;

  /** The room for results that no task waits for now. A payload counts as a share of its size. */
  private static final long SPARE_BYTES = 1 << 20;

  private static final int PAYLOAD_BYTES_PER_BYTE = 64;

  private record Wait(Cell cell, int vertex) {}

  private static final class Cell {
    final ByteString name;
    final ReadyTasks ready = new ReadyTasks();
    final List<Wait> waits = new ArrayList<>(1);
    final List<Cell> parts = new ArrayList<>(0);
    @Nullable Join join;
    @Nullable Outcome outcome;
    int height;
    boolean isContinuation;

    /** Whether it has taken a call that is not worth making again. */
    boolean isCostly;

    Cell(ByteString name) {
      this.name = name;
    }
  }

  /** The long calls that the next round needs. */
  public final List<Task> wanted = new ArrayList<>();

  private final Round round;
  private final Caller caller;
  private final LinkedHashMap<ByteString, Known> known = new LinkedHashMap<>();
  private final Map<ByteString, Cell> cells = new LinkedHashMap<>();
  private final ArrayDeque<Cell> agenda = new ArrayDeque<>();
  private final Cell goal;
  private boolean isBeyondRounds;

  public Tabling(Round round, Caller caller) {
    this.round = round;
    this.caller = caller;
    round.getKnownList().forEach(each -> known.put(each.getName(), each));
    goal = cellOf(round.getGoal());
    while (!agenda.isEmpty() && goal.outcome == null && !isBeyondRounds && !isFull()) {
      advance(agenda.getFirst());
    }
  }

  public static ByteString nameOf(Task task) {
    Hasher hasher = Hasher.of("shared").add(task.getBody()).add(task.getInput());
    return hasher.add(task.getDepth()).hash().bytes().substring(0, NAME_BYTES);
  }

  /** The goal's, if it has one. */
  public @Nullable Outcome outcome() {
    return goal.outcome;
  }

  /** How many levels of tasks that took. */
  public int height() {
    return goal.height;
  }

  /** Whether another round would get further. */
  public boolean goesOn() {
    return goal.outcome == null && !isBeyondRounds && !wanted.isEmpty();
  }

  /** How many tasks it has come to. */
  public int size() {
    return cells.size();
  }

  /** What the next round starts from, but for the results of the wanted calls. */
  public Iterable<Known> kept() {
    Map<ByteString, Known> needed = new LinkedHashMap<>();
    for (Cell cell : cells.values()) {
      if (cell.outcome == null) {
        needed.compute(cell.name, (name, _) -> known.get(name));
        cell.parts.stream()
            .filter(part -> part.outcome != null)
            .forEach(part -> needed.put(part.name, resultOf(part)));
      }
    }
    known.keySet().removeAll(needed.keySet());
    ArrayDeque<Known> kept = new ArrayDeque<>(needed.values());
    long bytes = 0;
    for (Known each : known.sequencedValues().reversed()) {
      bytes += weightOf(each);
      if (bytes <= SPARE_BYTES) {
        kept.addFirst(each);
      }
    }
    return kept;
  }

  private boolean isFull() {
    return wanted.size() >= Math.min(MAX_LONG_CALLS, FEW_LONG_CALLS + round.getMade())
        || cells.size() > MAX_CELLS
        || caller.fuel() > MAX_FUEL;
  }

  private void advance(Cell cell) {
    Outcome result = Objects.requireNonNull(cell.join).result();
    if (result != null || cell.ready.isEmpty()) {
      agenda.pop();
      if (result != null && cell.outcome == null) {
        finish(cell, result);
      }
      return;
    }
    Map.Entry<Integer, Task> next = cell.ready.takeFirst();
    Cell part = cellOf(next.getValue());
    Wait wait = new Wait(cell, next.getKey());
    cell.parts.add(part);
    if (part.outcome == null) {
      part.waits.add(wait);
    } else {
      deliver(part, wait);
    }
  }

  private Cell cellOf(Task task) {
    ByteString name = nameOf(task);
    Cell cell = cells.get(name);
    if (cell == null) {
      cell = new Cell(name);
      cell.isContinuation = !task.getInput().isEmpty();
      cells.put(name, cell);
      open(cell, task);
    }
    return cell;
  }

  private void open(Cell cell, Task task) {
    Known result = known.get(cell.name);
    cell.isCostly = result != null;
    if (result == null) {
      long fuelBefore = caller.fuel();
      Known.Builder called = caller.callIfShort(task);
      if (called == null) {
        wanted.add(task);
        return;
      }
      result = called.setName(cell.name).build();
      cell.isCostly = caller.fuel() - fuelBefore > KEPT_FUEL;
    }
    if (cell.isCostly) {
      known.putLast(cell.name, result);
    }
    cell.height = result.getHeight();
    if (result.hasOutcome()) {
      cell.outcome = result.getOutcome();
    } else if (result.hasGraph()) {
      cell.join = new Join(result.getGraph(), cell.ready);
      agenda.push(cell);
    } else {
      isBeyondRounds = true;
    }
  }

  private void finish(Cell cell, Outcome result) {
    cell.outcome = result;
    cell.parts.stream().filter(part -> part.isContinuation).forEach(it -> known.remove(it.name));
    if (cell.isCostly) {
      known.putLast(cell.name, resultOf(cell));
    }
    for (Wait wait : cell.waits) {
      if (wait.cell.outcome == null) {
        deliver(cell, wait);
        agenda.push(wait.cell);
      }
    }
  }

  private static void deliver(Cell part, Wait wait) {
    Cell cell = wait.cell;
    cell.isCostly |= part.isCostly;
    cell.height = Math.max(cell.height, part.height + 1);
    Objects.requireNonNull(cell.join).resolve(wait.vertex, Objects.requireNonNull(part.outcome));
  }

  private static Known resultOf(Cell cell) {
    Known.Builder result = Known.newBuilder().setName(cell.name).setHeight(cell.height);
    return result.setOutcome(Objects.requireNonNull(cell.outcome)).build();
  }

  private static long weightOf(Known each) {
    return each.getSerializedSize()
        + Named.by(each.getOutcome(), each.getGraph()).stream().mapToLong(Payload::getSize).sum()
            / PAYLOAD_BYTES_PER_BYTE;
  }
}
