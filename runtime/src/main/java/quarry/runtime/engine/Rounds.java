package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.model.Named;
import quarry.model.Packing;
import quarry.model.Rope;
import quarry.model.Values;
import quarry.runtime.codec.Parcel;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Tabling;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Round;
import quarry.wire.Round.Known;
import quarry.wire.RoundOrBuilder;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Lets long shared tasks meet across peers. Each round is a task that walks from the goal with
 * {@link Tabling}, spawns the long calls that it needs, and hands what is known to the next. These
 * are pure tasks like any other, so no peer takes another's word.
 *
 * <p>Rounds give the outcome of the plain recursion. They hand the goal back to it, once and for
 * all, where they cannot tell that outcome or cost more than the calls that they make.
 */
final class Rounds implements Tabling.Caller {
  /** The cut of a step that leaves its whole task to rounds, or gives a call up. It is no path. */
  static final ByteString CUT = ByteString.copyFrom(new byte[] {0});

  /** A few tenths of a millisecond. A call that takes more is worth a step of its own. */
  private static final long SHORT_FUEL = 1_000_000;

  private static final long LONG_NANOS = 15_000_000;

  /** What a cell costs beside its call. */
  private static final long CELL_FUEL = 20_000;

  /**
   * Only a round's first call is sure to be needed, since it may fail. So the others are given up
   * after this much, or after a few times the fuel of the average call.
   */
  private static final long LEAST_FUEL_EACH = 1_000_000_000;

  private static final int AVERAGES_EACH = 4;

  // What a round costs a grid, and each of its cells and long calls. So much may never be repaid.
  private static final long ROUND_COST = 200_000_000;
  private static final long CELL_COST = 200_000;
  private static final long CALL_COST = 20_000_000;
  private static final long MAX_DEBT = 10_000_000_000L;

  // A round's results must fit in a join, and what it knows in a message and a worker.
  private static final int MAX_RESULT_BYTES = 256 << 10;
  private static final int MAX_ROUND_BYTES = 16 << 20;
  private static final long MAX_PAYLOAD_BYTES = 256 << 20;

  /** A round could not cancel the calls that these make needless. */
  private static final Set<Vertex.Kind> NOT_CARRIED =
      Set.of(Vertex.Kind.ANY, Vertex.Kind.FIRST, Vertex.Kind.CHECK);

  private final Caller caller;
  private final WireTasks wire;
  private final SharedTable table;
  private final Task running;
  private final Set<Payload> atHand;
  private final Graph.Builder graph = Graph.newBuilder();
  private final StepReport.Builder report = StepReport.newBuilder();
  private long fuelOfTry = Long.MAX_VALUE;
  private boolean wasLong;

  Rounds(Caller caller, WireTasks wire, SharedTable table, Task running) {
    this.table = table;
    this.caller = caller;
    this.wire = wire;
    this.running = running;
    atHand = Set.copyOf(running.getPayloadsList());
  }

  static boolean canCarry(Body body) {
    return !Body.isBetterApart(body) && body.kind() != Body.CHECK && body.kind() != Body.ROUND;
  }

  /** Whether calls like one that has taken so much are worth making only once in the grid. */
  static boolean paysFor(long fuel, long nanos) {
    return fuel > 10 * SHORT_FUEL && nanos > LONG_NANOS;
  }

  /** Leaves the running task to rounds. */
  StepReport.Builder begin() {
    Round first = Round.newBuilder().setGoal(running).build();
    add(Vertex.Kind.SPAWN, List.of(), task(first));
    return report.setGraph(graph).setCut(CUT);
  }

  StepReport.Builder run(Body body, StepOrder order) {
    Round round = parse(body.parcel().rope());
    boolean givesUp = !round.getLeads() && (order.getWary() || order.getCut().equals(CUT));
    if (round.getCallsCount() == 1 && givesUp) {
      // With no result, it has the next round hand the goal back.
      Known.Builder named = Known.newBuilder().setName(Tabling.nameOf(round.getCalls(0)));
      return report.setOutcome(listOf(named)).setCut(CUT);
    } else if (round.getCallsCount() == 1) {
      return report.setOutcome(resultOf(round));
    } else if (round.getCallsCount() > 1) {
      spawn(round);
      return report.setGraph(graph);
    }
    Task goal = round.getGoal();
    if (round.getSpentFuel() > 0 && running.getInput().isEmpty()) {
      // One of its calls has run out of memory, and the goal may not need that one.
      return handBack(goal);
    }
    Round.Builder state = withResults(round);
    Tabling walk;
    try {
      walk = new Tabling(state.build(), this);
    } catch (Malformed fromAFalseHint) {
      return handBack(goal);
    }
    Outcome outcome = walk.outcome();
    if (outcome != null) {
      return walk.height() <= Limits.maxDepth(wire.codec)
          ? report.setOutcome(outcome)
          : handBack(goal);
    }
    long cost = ROUND_COST + fuel() + CELL_COST * walk.size() + CALL_COST * walk.wanted.size();
    state.setSpentFuel(state.getSpentFuel() + cost);
    if (!walk.goesOn() || state.getSpentFuel() - state.getMadeFuel() > MAX_DEBT) {
      return handBack(goal);
    }
    Round next = state.clearKnown().addAllKnown(walk.kept()).build();
    if (next.getSerializedSize() > MAX_ROUND_BYTES
        || namedBy(next).stream().mapToLong(Payload::getSize).sum() > MAX_PAYLOAD_BYTES) {
      return handBack(goal);
    }
    Round.Builder calls = Round.newBuilder().addAllCalls(walk.wanted).setLeads(true);
    calls.setFuelEach(fuelEach(state));
    int then = add(Vertex.Kind.THEN, List.of(spawn(calls.build())), task(next));
    graph.getVerticesBuilder(then).setTakesEndless(true).setTakesFailures(true);
    return report.setGraph(graph);
  }

  /** From the meter's hook: ends a call that is only being tried, once it is surely too long. */
  void stopIfLong(long usedFuel) {
    if (usedFuel - Caller.POLL_FUEL > fuelOfTry) {
      wasLong = true;
      throw new StepStopped(StepStopped.Reason.CANCELLED, "the call is long");
    }
  }

  @Override
  public Known.@Nullable Builder callIfShort(Task task) {
    long tasksBefore = report.getTasks();
    Known.Builder result = callWithin(SHORT_FUEL, task);
    // A payload that is new in this step cannot be read in it.
    if (result != null && atHand.containsAll(Named.by(result.getOutcome(), result.getGraph()))) {
      return result;
    }
    report.setTasks(tasksBefore);
    return null;
  }

  /** Null if it takes more. */
  private Known.@Nullable Builder callWithin(long maxFuel, Task task) {
    long fuelBefore = fuel();
    long tasksBefore = report.getTasks();
    fuelOfTry = maxFuel;
    wasLong = false;
    try {
      Known.Builder result = call(task);
      if (fuel() - fuelBefore <= maxFuel) {
        return result;
      }
    } catch (StepStopped stop) {
      if (!wasLong) {
        throw stop;
      }
    } finally {
      fuelOfTry = Long.MAX_VALUE;
    }
    report.setFuel(fuelBefore + maxFuel + Caller.POLL_FUEL).setTasks(tasksBefore);
    return null;
  }

  @Override
  public long fuel() {
    return report.getFuel();
  }

  private Known.Builder call(Task task) {
    Known.Builder result = Known.newBuilder();
    Body body = Body.parse(wire.unload(task.getBody()));
    if (!canCarry(body)) {
      return result;
    }
    Object held =
        caller.call(body, Body.RUN, task.getDepth(), Parcel.of(wire.unload(task.getInput())));
    report.setFuel(fuel() + CELL_FUEL + caller.fuel);
    report.setTasks(report.getTasks() + (caller.ranJobTask ? 1 : 0));
    if (held instanceof Node node) {
      result.setGraph(new Frontier(node, wire).graph());
      for (Vertex.Builder vertex : result.getGraphBuilder().getVerticesBuilderList()) {
        if (vertex.getKind() == Vertex.Kind.SPAWN && isShared(vertex.getTask())) {
          vertex.getTaskBuilder().setDepth(Limits.SHARED_DEPTH);
        }
      }
    } else {
      result.setOutcome(wire.outcome(held));
    }
    boolean isPlain =
        result.getGraph().getVerticesList().stream()
            .noneMatch(vertex -> NOT_CARRIED.contains(vertex.getKind()));
    return isPlain && result.build().getSerializedSize() <= MAX_RESULT_BYTES
        ? result
        : result.clear();
  }

  private boolean isShared(Task task) {
    return table.names(Body.parse(wire.unload(task.getBody())), Body.RUN);
  }

  private Outcome resultOf(Round round) {
    Task call = round.getCalls(0);
    long maxFuel = round.getLeads() ? Long.MAX_VALUE : Math.max(0, round.getFuelEach());
    Known.Builder known = callWithin(maxFuel, call);
    report.setWorkDone(known == null ? 0 : caller.workDone);
    return listOf(known == null ? Known.newBuilder() : known.setName(Tabling.nameOf(call)));
  }

  /** A list of one result, so that a round's results are joined as ranges are. */
  private Outcome listOf(Known.Builder known) {
    Round result = Round.newBuilder().addKnown(known.setFuel(fuel())).build();
    Rope list = Values.listOf(List.of(Packing.of(Rope.of(result.toByteString()))));
    Outcome stored = wire.outcome(Parcel.of(list));
    return stored.toBuilder()
        .clearPayloads()
        .addAllPayloads(union(stored.getPayloadsList(), result))
        .build();
  }

  private Round.Builder withResults(Round round) {
    Round.Builder state = round.toBuilder();
    long givenUpFuel = 0;
    for (Known result : results()) {
      if (result.getName().isEmpty()) {
        givenUpFuel += result.getFuel();
      } else {
        state.setMade(state.getMade() + 1).setMadeFuel(state.getMadeFuel() + result.getFuel());
        state.addKnown(result.toBuilder().clearFuel());
      }
    }
    // All the tries under limits that have since doubled cost less than one under the last.
    boolean hasDoubled = fuelEach(state) >= 2 * fuelEach(round);
    return state.setSpentFuel(state.getSpentFuel() + (hasDoubled ? 0 : givenUpFuel));
  }

  private static long fuelEach(RoundOrBuilder round) {
    long usualFuel = round.getMadeFuel() / Math.max(1, round.getMade());
    return Math.max(LEAST_FUEL_EACH, AVERAGES_EACH * usualFuel);
  }

  /** Messages in a row read as one. */
  private List<Known> results() {
    Rope list = wire.unload(running.getInput());
    return Values.isList(list) ? parse(Values.elementsOf(list)).getKnownList() : List.of();
  }

  private int spawn(Round round) {
    List<Task> calls = round.getCallsList();
    List<Integer> parts = new ArrayList<>();
    int size = Math.ceilDiv(calls.size(), Limits.FAN_OUT);
    for (int from = 0; from < calls.size(); from += size) {
      Round.Builder part = Round.newBuilder().setFuelEach(round.getFuelEach());
      part.setLeads(round.getLeads() && from == 0);
      part.addAllCalls(calls.subList(from, Math.min(calls.size(), from + size)));
      parts.add(add(Vertex.Kind.SPAWN, List.of(), task(part.build())));
    }
    graph.addVerticesBuilder().setKind(Vertex.Kind.CONCAT).addAllInputs(parts);
    return graph.getVerticesCount() - 1;
  }

  /** The goal as a task that is deeper than this round, and yet counts from its own depth. */
  private StepReport.Builder handBack(Task goal) {
    Task plain = wire.lifted(wire.unload(goal.getBody()), 0, 0, running.getDepth() + 1);
    add(Vertex.Kind.SPAWN, List.of(), plain);
    return report.setGraph(graph);
  }

  private int add(Vertex.Kind kind, List<Integer> inputs, Task task) {
    graph.addVerticesBuilder().setKind(kind).addAllInputs(inputs).setTask(task);
    return graph.getVerticesCount() - 1;
  }

  private Task task(Round round) {
    Rope packed = Packing.of(Rope.of(round.toByteString()));
    Task task = wire.task(new Body(Body.ROUND, Parcel.of(packed)).rope(), running.getDepth() + 1);
    return task.toBuilder()
        .clearPayloads()
        .addAllPayloads(union(task.getPayloadsList(), round))
        .build();
  }

  private static Set<Payload> union(List<Payload> own, Round round) {
    Set<Payload> all = new LinkedHashSet<>(own);
    all.addAll(namedBy(round));
    return all;
  }

  private static Set<Payload> namedBy(Round round) {
    Set<Payload> named = new LinkedHashSet<>(round.getGoal().getPayloadsList());
    round.getCallsList().forEach(call -> named.addAll(call.getPayloadsList()));
    round.getKnownList().forEach(it -> named.addAll(Named.by(it.getOutcome(), it.getGraph())));
    return named;
  }

  private static Round parse(Rope rope) {
    try {
      return Round.parseFrom(rope.bytes());
    } catch (InvalidProtocolBufferException fromALiar) {
      return Round.getDefaultInstance();
    }
  }
}
