package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Callees;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.Flow;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.classes.Triggers;

/**
 * Where one method pays fuel. Each tick pays in advance for the longest way to the next tick, and
 * every loop has one. A short method without loops has none: its callers pay for it.
 */
final class FuelPlan {
  private static final int MAX_UNMETERED_FUEL = 300;
  private static final int MAX_UNTAKEN_FUEL = 40;
  private static final int MAX_UNCOUNTED_DEPTH = 16;
  private static final int CALL_FUEL = 6;

  /** What a caller pays for a method that may not settle its tab. */
  private static final int FLAT_FUEL = 128;

  /**
   * The JDK calls these a bounded number of times for what its own call costs, so a short one that
   * calls nothing back needs no tick.
   */
  private static final String KEY_METHODS = "hashCode|equals|compare|compareTo";

  /** Makes and remembers the plans of one job's methods. */
  static final class Planner {
    private final Reach reach;
    private final Callees callees;
    private final Map<JobClass.Method, FuelPlan> plans = new HashMap<>();
    private final Set<JobClass.Method> planning = new HashSet<>();

    Planner(Reach reach, Callees callees) {
      this.reach = reach;
      this.callees = callees;
    }

    FuelPlan of(JobClass.Method method) {
      FuelPlan plan = plans.get(method);
      if (plan == null) {
        planning.add(method);
        plan = new FuelPlan(method, this, false, null);
        if (plan.suitsTwin(method)) {
          plan = new FuelPlan(method, this, false, new FuelPlan(method, this, true, null));
        }
        planning.remove(method);
        plans.put(method, plan);
      }
      return plan;
    }

    /** Null if the callee may lead back to its caller. */
    private @Nullable FuelPlan ofCallee(JobClass.Method callee) {
      return planning.contains(callee) || planning.size() > MAX_UNCOUNTED_DEPTH ? null : of(callee);
    }
  }

  private final List<CodeElement> code;
  private final Flow flow;
  private final BitSet ticks;

  /** The ticks that must limit the tab, since one call may pass them again and again. */
  private final BitSet repeating;

  /** For each element, the fuel of the longest way from it to the next tick. */
  private final int[] ahead;

  private boolean countsDepth;
  private boolean mayCallBack;
  private boolean recurses;
  private boolean paysFlatPrices;

  /** It may be charged as it runs, which in an {@code equals} the meter must give back. */
  private boolean paysBySize;

  /** The longest chain of calls below it. */
  private int height;

  private final boolean metered;
  private final boolean waivesSmallTab;
  private final int totalFuel;
  private final @Nullable BaseCase baseCase;

  private final @Nullable FuelPlan twin;

  /** The direct calls to its own method. */
  private final BitSet selfCalls = new BitSet();

  private FuelPlan(
      JobClass.Method method, Planner planner, boolean isTwin, @Nullable FuelPlan twin) {
    this.twin = twin;
    code = method.code();
    flow = new Flow(code);
    ticks = flow.heads();
    ahead = new int[code.size() + 1];
    boolean fromOutside = !isTwin && planner.reach.isCalledFromOutside(method);
    int total = 0;
    for (int at = 0; at < code.size(); at++) {
      if (code.get(at) instanceof Instruction instruction) {
        ahead[at] = fuelOf(instruction, method, planner);
        if (callsItself(at, method, planner)
            && ((InvokeInstruction) instruction).owner().name().equalsString(method.owner.name)) {
          selfCalls.set(at);
          ahead[at] = twin == null ? ahead[at] : Math.min(twin.priceForCallers(), FLAT_FUEL);
        }
        total += ahead[at];
      }
    }
    totalFuel = total;
    // Recursion through the JDK always passes a method that the JDK can call.
    countsDepth |= (fromOutside && mayCallBack) || height > MAX_UNCOUNTED_DEPTH;
    countsDepth &= !isTwin;
    BitSet loopConditions = loopConditions();
    boolean lostTicks =
        countsDepth
            && twin == null
            && total <= MAX_UNMETERED_FUEL
            && unmarkRecursiveLoops(method, planner);
    // The JDK pays for no call, and nor does a loop that has just lost its tick.
    baseCase = countsDepth && !fromOutside && !lostTicks ? BaseCase.match(opening()) : null;
    BitSet loops = (BitSet) ticks.clone();
    boolean isPaidByTheJdk =
        fromOutside && !paysFlatPrices && !paysBySize && method.name.matches(KEY_METHODS);
    metered =
        (fromOutside && !isPaidByTheJdk)
            || countsDepth
            || !ticks.isEmpty()
            || total > MAX_UNMETERED_FUEL;
    // A flat price is too low by a bounded factor, which must not compound from call to call.
    waivesSmallTab = metered && !fromOutside && !countsDepth && !paysFlatPrices;
    sumAhead(loopConditions);
    // In a loop without a tick at its head, nothing else limits the ticks on its branches.
    repeating = lostTicks ? (BitSet) ticks.clone() : loops;
    if (metered) {
      ticks.set(flow.first());
    }
  }

  Flow flow() {
    return flow;
  }

  boolean isMetered() {
    return metered;
  }

  /** Whether its callers pay a flat price, so that a short call need not touch the meter. */
  boolean waivesSmallTab() {
    return waivesSmallTab;
  }

  /**
   * The plan for a copy of a small recursive method, if it has one. The two call each other in
   * turn, and the method pays and counts depth for both.
   */
  @Nullable FuelPlan twin() {
    return twin;
  }

  boolean callsTwin(int at) {
    return twin != null && selfCalls.get(at);
  }

  /** The fuel of all its instructions, each run once. */
  int totalFuel() {
    return totalFuel;
  }

  @Nullable BaseCase baseCase() {
    return baseCase;
  }

  int tickCount() {
    return ticks.cardinality();
  }

  boolean repeats(int tick) {
    return repeating.get(tick);
  }

  boolean hasRepeats() {
    return !repeating.isEmpty();
  }

  /** Whether the method could be part of a recursion. */
  boolean countsDepth() {
    return countsDepth;
  }

  /** Whether it is known to close a circle of calls, or lies too deep in a chain to tell. */
  boolean recurses() {
    return recurses;
  }

  /** The fuel to pay before the instruction at this index; 0 for most. */
  int tickBefore(int at) {
    return ticks.get(at) ? ahead[at] : 0;
  }

  /** The fuel of all the ticks from one index to another, inclusive. */
  int ticksWithin(int first, int last) {
    return ticks.get(first, last + 1).stream().map(i -> ahead[first + i]).sum();
  }

  /** Adds each way's fuel up, and gives a tick to a branch that costs much more than the other. */
  private void sumAhead(BitSet loopConditions) {
    for (int at = code.size() - 1; at >= 0; at--) {
      List<Integer> successors = flow.successors(at);
      int longest = 0;
      int shortest =
          successors.stream().mapToInt(next -> ticks.get(next) ? 0 : ahead[next]).min().orElse(0);
      for (int next : successors) {
        boolean likely =
            successors.size() == 1 || (loopConditions.get(at) && next == flow.following(at));
        if (metered && !likely && next > at && ahead[next] - shortest > MAX_UNTAKEN_FUEL) {
          ticks.set(next);
        }
        longest = ticks.get(next) ? longest : Math.max(longest, ahead[next]);
      }
      ahead[at] += longest;
    }
  }

  /**
   * A loop with no way round a call to its own method needs no tick: each call pays a round.
   * Returns whether there is one.
   */
  private boolean unmarkRecursiveLoops(JobClass.Method method, Planner planner) {
    if (flow.hasHandlers()) {
      return false;
    }
    int loops = tickCount();
    for (int head : ticks.stream().toArray()) {
      var seen = new BitSet();
      var open = new ArrayDeque<>(List.of(head));
      while (!open.isEmpty()) {
        int at = open.pop();
        if (at < code.size() && !callsItself(at, method, planner)) {
          for (int next : flow.successors(at)) {
            if (!seen.get(next)) {
              seen.set(next);
              open.push(next);
            }
          }
        }
      }
      ticks.set(head, seen.get(head));
    }
    return tickCount() < loops;
  }

  private boolean callsItself(int at, JobClass.Method method, Planner planner) {
    return code.get(at) instanceof InvokeInstruction call
        && planner.reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method named)
        && planner.callees.of(named, call.opcode()).equals(List.of(method));
  }

  private List<Instruction> opening() {
    List<Instruction> path = new ArrayList<>();
    int at = flow.first();
    for (int steps = 0; steps <= BaseCase.MAX_INSTRUCTIONS && at < code.size(); steps++) {
      if (flow.isGoto(at)) {
        at = flow.successors(at).getFirst();
      } else {
        path.add((Instruction) code.get(at));
        at = flow.following(at);
      }
    }
    return path;
  }

  /** The first branch after the start of each loop, which mostly stays in the loop. */
  private BitSet loopConditions() {
    var conditions = new BitSet();
    boolean looking = false;
    for (int at = 0; at < code.size(); at++) {
      looking |= flow.isHead(at);
      if (looking && code.get(at) instanceof BranchInstruction) {
        conditions.set(at);
        looking = false;
      }
    }
    return conditions;
  }

  private int fuelOf(Instruction instruction, JobClass.Method method, Planner planner) {
    Checker.Use use = planner.reach.checker.check(instruction);
    mayCallBack |= planner.callees.mayCallBack(instruction, use);
    paysBySize |=
        use instanceof Checker.Call(var _, Rule rule, var _)
            ? !rule.hasFixedPrice()
            : instruction.opcode().name().endsWith("NEWARRAY");
    paysBySize |=
        (use instanceof Checker.OwnField(JobClass.Field field) && field.isPerTask())
            || Triggers.of(instruction, method, planner.reach).stream()
                .anyMatch(type -> type.perTask.isWholeClass());
    return switch (use) {
      case Checker.Call call -> call.rule().fuel();
      case Checker.OwnCall(JobClass.Method named) -> {
        List<JobClass.Method> callees = planner.callees.of(named, instruction.opcode());
        countsDepth |= callees.isEmpty();
        int fuel = callees.isEmpty() ? FLAT_FUEL : 0;
        for (JobClass.Method callee : callees) {
          fuel = Math.max(fuel, fuelOfCall(planner.ofCallee(callee)));
        }
        yield fuel;
      }
      default ->
          switch (instruction.opcode()) {
            case NEW, IDIV, IREM, LDIV, LREM, FDIV, DDIV -> 12;
            case NEWARRAY, ANEWARRAY -> 30;
            case FREM, DREM -> 100;
            default -> 1;
          };
    };
  }

  private int fuelOfCall(@Nullable FuelPlan callee) {
    if (callee == null || callee.countsDepth || (callee.metered && callee.mayCallBack)) {
      countsDepth = true;
      recurses |= callee == null;
      return callee != null && callee.waivesSmallTab ? FLAT_FUEL : CALL_FUEL;
    }
    mayCallBack |= callee.mayCallBack;
    paysBySize |= callee.paysBySize || callee.metered;
    height = Math.max(height, callee.height + 1);
    paysFlatPrices |= callee.metered ? callee.waivesSmallTab : callee.paysFlatPrices;
    return callee.priceForCallers();
  }

  private int priceForCallers() {
    return !metered ? 1 + ahead[flow.first()] : waivesSmallTab ? FLAT_FUEL : CALL_FUEL;
  }

  private boolean suitsTwin(JobClass.Method method) {
    return !selfCalls.isEmpty()
        && totalFuel <= MAX_UNMETERED_FUEL
        && !paysFlatPrices
        && !flow.hasHandlers()
        && !method.name.matches("<.*|equals|hashCode");
  }
}
