package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A local variable that a loop only ever updates as in {@code v = v + x}, always with the same
 * operation, which is associative and commutative. Nothing else in the loop reads it, so it ends up
 * the same in any order of the turns.
 */
final class Accumulator {
  private static final Pattern COMMUTING =
      Pattern.compile(
          "[IL](ADD|MUL|AND|OR|XOR)|java/lang/Math (min|max)\\(.*|java/math/BigInteger (add|multiply|min|max)\\(.*");

  /** The additions and comparisons that commute for most numbers, which {@link Turns} must see. */
  final BitSet checked = new BitSet();

  private final DataFlow stack;
  private final Flow flow;
  private final Set<String> operations = new HashSet<>();
  private final boolean onlyUpdates;

  /** {@code stack} is the method's {@link DataFlow#ofStack}. */
  Accumulator(DataFlow stack, BitSet body, int slot) {
    this.stack = stack;
    flow = stack.flow;
    onlyUpdates =
        areUpdates(body.stream().filter(at -> slotOf(stack.instruction(at)) == slot).toArray());
  }

  boolean commutes() {
    return onlyUpdates && operations.size() == 1;
  }

  /** The variable that the instruction reads or writes, or -1. */
  static int slotOf(Instruction instruction) {
    return switch (instruction) {
      case IncrementInstruction increment -> increment.slot();
      case StoreInstruction store -> store.slot();
      case LoadInstruction load -> load.slot();
      default -> -1;
    };
  }

  /** Whether each use is an increment, or a read along with the write that comes next. */
  private boolean areUpdates(int[] uses) {
    int next = 0;
    while (next < uses.length) {
      int use = uses[next++];
      if (stack.instruction(use) instanceof IncrementInstruction) {
        operations.add("IADD");
      } else if (next == uses.length || !isUpdate(use, uses[next++])) {
        return false;
      }
    }
    return true;
  }

  private boolean isUpdate(int load, int store) {
    return stack.instruction(load) instanceof LoadInstruction
        && stack.instruction(store) instanceof StoreInstruction
        && (keepsTheBest(load, store) || combines(load, store));
  }

  /** Whether the value goes through such operations to the store, and nowhere else. */
  private boolean combines(int load, int store) {
    List<DataFlow.Operand> steps = new ArrayList<>();
    for (int value = load; value != store; value = steps.getLast().at()) {
      List<DataFlow.Operand> users = stack.usersOf(value);
      if (users.size() != 1 || users.getFirst().at() <= value || !isOnly(value, users.getFirst())) {
        return false;
      }
      steps.add(users.getFirst());
    }
    steps.removeLast();
    if (steps.size() == 2 && keepsARemainder(steps.getFirst(), steps.getLast())) {
      return true;
    }
    List<String> names = steps.stream().map(this::operationOf).toList();
    operations.addAll(names);
    return names.stream().allMatch(COMMUTING.asMatchPredicate());
  }

  private boolean isOnly(int value, DataFlow.Operand operand) {
    return stack.operandsOf(operand.at()).get(operand.index()).equals(Set.of(value));
  }

  /** To subtract from it is to add. */
  private String operationOf(DataFlow.Operand step) {
    String name = Formulas.describe(stack.instruction(step.at()));
    return step.index() == 0 ? name.replaceFirst("^([IL])SUB$", "$1ADD") : name;
  }

  /** As in {@code sum = (sum + x) % 1000}. */
  private boolean keepsARemainder(DataFlow.Operand sum, DataFlow.Operand remainder) {
    int divisor = flow.preceding(remainder.at());
    if (stack.instruction(sum.at()).opcode().name().matches("[IL]ADD")
        && operationOf(remainder).matches("[IL]REM")
        && isOnly(divisor, new DataFlow.Operand(remainder.at(), 1))
        && stack.instruction(divisor) instanceof ConstantInstruction constant
        && constant.constantValue() instanceof Number modulus
        && modulus.longValue() > 0
        && modulus.longValue() <= (modulus instanceof Long ? Turns.HALF_LONG : Turns.HALF_INT)) {
      operations.add("sum modulo " + modulus);
      checked.set(sum.at());
      return true;
    }
    return false;
  }

  /** As in {@code if (cost < best) best = cost;}. */
  private boolean keepsTheBest(int load, int store) {
    int candidate = flow.preceding(store);
    int branch = flow.preceding(candidate);
    Opcode before = stack.instruction(flow.preceding(branch)).opcode();
    int comparison = before.name().matches("[LFD]CMP.?") ? flow.preceding(branch) : branch;
    int second = flow.preceding(comparison);
    int first = flow.preceding(second);
    Instruction other = stack.instruction(load == first ? second : first);
    if (stack.instruction(branch) instanceof BranchInstruction test
        && test.opcode().name().matches(comparison == branch ? "IF_ICMP[LG][TE]" : "IF[LG][TE]")
        && (load == first || load == second)
        && other instanceof LoadInstruction
        && stack.instruction(candidate) instanceof LoadInstruction
        && slotOf(other) == slotOf(stack.instruction(candidate))
        && IntStream.rangeClosed(first + 1, store).allMatch(at -> flow.jumpersTo(at).isEmpty())
        && flow.successors(branch).getFirst() == flow.following(store)) {
      operations.add("best at " + store);
      checked.set(comparison, before.name().matches("[FD]CMP."));
      return true;
    }
    return false;
  }
}
