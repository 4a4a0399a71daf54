package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.Flow;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.support.Meter;

/**
 * Writes one method's payments. It runs up a tab in a local variable, and settles it when it ends
 * or a loop has made it large.
 *
 * <p>The JIT unrolls and vectorises only loops without calls, which end on their own counter. So
 * each loop becomes an outer one that settles, around an inner one that keeps its own test.
 */
final class Tab {
  static final int SLOTS = 2;

  /** Starting a vectorised loop again is slow, so it should be rare. */
  private static final int LARGE_FUEL = 1 << 20;

  /** For a tab that a throw leaves unpaid. {@link Meter#caught} charges a flat price for those. */
  private static final int SMALL_FUEL = 32_000;

  private static final int WAIVED_FUEL = 2048;

  /** These two keep the tab within an int, and each addition within an {@code iinc}. */
  private static final int MAX_TICKS = 500;

  private static final int MAX_METHOD_FUEL = Short.MAX_VALUE;

  private final JobClass.Method method;
  private final Checker checker;
  private final FuelPlan plan;
  private final Flow flow;
  private final CodeBuilder code;
  private final boolean isOpen;
  private final boolean paysOnThrow;
  private final int maxOwedFuel;
  private final int owedSlot;
  private final int stopSlot;

  /** By a loop's head, where its jumps back go instead. */
  private final Map<Integer, Label> latches = new HashMap<>();

  /** By a counted loop's test, where it goes after a stretch of rounds. */
  private final Map<Integer, Label> stretchEnds = new HashMap<>();

  /** What follows the method's own code, where none of its handlers reach. */
  private final List<Runnable> detours = new ArrayList<>();

  private @Nullable Label opened;

  Tab(JobClass.Method method, Checker checker, FuelPlan plan, CodeBuilder code, int firstSlot) {
    this.method = method;
    this.checker = checker;
    this.plan = plan;
    this.code = code;
    flow = plan.flow();
    owedSlot = firstSlot;
    stopSlot = firstSlot + 1;
    isOpen =
        (plan.tickCount() > 1 || plan.hasRepeats())
            && plan.tickCount() <= MAX_TICKS
            && plan.totalFuel() <= MAX_METHOD_FUEL;
    // No handler can cover all of a constructor, and a recursion holds thousands of tabs at once.
    paysOnThrow = plan.hasRepeats() && !plan.recurses() && !method.name.equals(INIT_NAME);
    maxOwedFuel = paysOnThrow ? LARGE_FUEL : SMALL_FUEL;
  }

  void open() {
    if (isOpen) {
      opened = code.iconst_0().istore(owedSlot).newBoundLabel();
    }
  }

  /** Writes the tick before the instruction at this index, if it has one. */
  void payBefore(int at) {
    int fuel = plan.tickBefore(at);
    if (fuel > 0 && isOpen) {
      if (plan.repeats(at)) {
        startLoop(at);
      }
      code.iinc(owedSlot, fuel);
    } else if (fuel > 0) {
      SupportCalls.call(SupportCalls.meter(code).loadConstant(fuel), Meter.class, "tick");
    }
  }

  /** The instruction as it is to be written, which for a loop's branches has a new target. */
  Instruction redirect(Instruction instruction, int at) {
    if (!(instruction instanceof BranchInstruction branch)) {
      return instruction;
    }
    Label stretchEnd = stretchEnds.get(at);
    if (stretchEnd != null) {
      code.pop().iload(stopSlot);
    }
    return BranchInstruction.of(branch.opcode(), stretchEnd != null ? stretchEnd : targetOf(at));
  }

  /** Precedes a return. */
  void settle() {
    if (isOpen && plan.waivesSmallTab()) {
      // A branch that is never taken leaves no call in the compiled code, nor in its callers'
      // loops.
      Label waived = code.newLabel();
      code.iload(owedSlot).loadConstant(WAIVED_FUEL).if_icmple(waived);
      pay();
      code.labelBinding(waived);
    } else if (isOpen) {
      pay();
    }
  }

  private void pay() {
    SupportCalls.call(SupportCalls.meter(code).iload(owedSlot), Meter.class, "tick");
  }

  /** Follows the last of the method's own instructions and handlers. */
  void close() {
    if (opened != null && paysOnThrow) {
      Label thrown = code.newBoundLabel();
      code.exceptionCatchAll(opened, thrown, thrown);
      SupportCalls.call(SupportCalls.meter(code).iload(owedSlot), Meter.class, "owe").athrow();
    }
    detours.forEach(Runnable::run);
  }

  private void startLoop(int head) {
    Label outer = code.newBoundLabel();
    Label again = code.newLabel();
    CountedLoop counted = CountedLoop.match(method, checker, flow, head);
    boolean hasLatch = repeatsOnlyByBranches(head);
    // A small tab must stay so over many short loops, and a recursion's outer loop may have no
    // tick.
    if (!hasLatch || !paysOnThrow) {
      ifLarge(again);
    }
    if (counted != null) {
      startCountedLoop(head, counted, again);
    } else if (hasLatch) {
      // The test comes last, so that the JIT takes the loop's own for the one that counts.
      Label inner = code.nop().newBoundLabel();
      Label latch = code.newLabel();
      latches.put(head, latch);
      detours.add(() -> {
        code.labelBinding(latch);
        ifLarge(again).goto_(inner);
      });
    }
    detours.add(() -> {
      code.labelBinding(again);
      pay();
      code.iconst_0().istore(owedSlot).goto_(outer);
    });
  }

  private void startCountedLoop(int head, CountedLoop loop, Label again) {
    int rounds = Math.max(1, maxOwedFuel / plan.ticksWithin(head, loop.last()));
    loop.limit().forEach(code::with);
    // A branch and not a minimum, so that the JIT sees the loop's own limit while loops are short.
    Label fits = code.newLabel();
    code.dup().istore(stopSlot).i2l().iload(loop.counter()).i2l().lsub();
    code.loadConstant((long) rounds).lcmp().ifle(fits);
    code.iload(loop.counter())
        .loadConstant(rounds)
        .iadd()
        .istore(stopSlot)
        .labelBinding(fits)
        .nop();
    latches.put(head, code.newBoundLabel());
    Label stretchEnd = code.newLabel();
    stretchEnds.put(loop.test(), stretchEnd);
    detours.add(() -> {
      code.labelBinding(stretchEnd).iload(loop.counter());
      loop.limit().forEach(code::with);
      code.if_icmplt(again).goto_(targetOf(loop.test()));
    });
  }

  /** Whether {@link #redirect} sees every way back to this instruction. */
  private boolean repeatsOnlyByBranches(int head) {
    return flow.isHead(head)
        && !flow.isHandler(head)
        && flow.jumpersTo(head).stream()
            .allMatch(at -> at < head || flow.code.get(at) instanceof BranchInstruction);
  }

  private Label targetOf(int branch) {
    Label target = ((BranchInstruction) flow.code.get(branch)).target();
    int index = flow.indexOf(target);
    return index <= branch ? latches.getOrDefault(index, target) : target;
  }

  private CodeBuilder ifLarge(Label target) {
    return code.iload(owedSlot).loadConstant(maxOwedFuel).if_icmpgt(target);
  }
}
