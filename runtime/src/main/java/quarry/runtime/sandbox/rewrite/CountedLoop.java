package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.Flow;
import quarry.runtime.sandbox.classes.JobClass;

/**
 * An innermost loop {@code for (; … && i < n; i++)}, whose condition has no effects and whose
 * {@code n} stays the same. It needs no test of its fuel: {@link Tab} lowers {@code n}, and starts
 * it again after each stretch of rounds.
 *
 * @param test the index of the branch that leaves unless {@code i < n}
 * @param last the index of its only jump back
 * @param counter the local {@code i}
 * @param limit the instructions that push {@code n}, which are safe to run ahead of the loop
 */
record CountedLoop(int test, int last, int counter, List<Instruction> limit) {
  static @Nullable CountedLoop match(JobClass.Method method, Checker checker, Flow flow, int head) {
    CountedLoop loop = matchShape(flow, head);
    if (loop == null) {
      return null;
    }
    BitSet changed = localsWritten(flow.code.subList(head, loop.last));
    // An earlier part of the condition may be what keeps the limit from throwing.
    boolean mayThrow =
        flow.code.subList(head, loop.test).stream().noneMatch(BranchInstruction.class::isInstance);
    boolean isThis = false;
    for (Instruction instruction : loop.limit) {
      boolean fixed =
          switch (instruction) {
            case LoadInstruction load -> !changed.get(load.slot());
            case ConstantInstruction constant -> constant.constantValue() instanceof Number;
            case FieldInstruction read -> isConstant(read, method, checker) && (mayThrow || isThis);
            case ArrayLoadInstruction _ -> false;
            default ->
                switch (instruction.opcode()) {
                  case ARRAYLENGTH, IDIV, IREM, LDIV, LREM -> mayThrow;
                  default -> true;
                };
          };
      if (!fixed) {
        return null;
      }
      isThis =
          instruction.opcode() == Opcode.ALOAD_0
              && !method.is(AccessFlag.STATIC)
              && method.operands().keepsThisInSlotZero();
    }
    return loop;
  }

  private static @Nullable CountedLoop matchShape(Flow flow, int head) {
    List<Integer> backJumps = flow.jumpersTo(head).stream().filter(at -> at >= head).toList();
    if (backJumps.size() != 1 || flow.isHandler(head)) {
      return null;
    }
    int last = backJumps.getFirst();
    int step = head;
    for (int at = flow.following(head); at <= last; at = flow.following(at)) {
      if (flow.isHead(at) || flow.jumpersTo(at).stream().anyMatch(from -> from < head)) {
        return null;
      }
      step = at < last ? at : step;
    }
    return flow.isGoto(last)
            && flow.jumpersTo(last).isEmpty()
            && flow.code.get(step) instanceof IncrementInstruction increment
            && increment.constant() == 1
            && !localsWritten(flow.code.subList(head, step)).get(increment.slot())
        ? matchCondition(flow, head, last, increment.slot())
        : null;
  }

  /** Every round must pass the test, and what comes before it must bear being run twice. */
  private static @Nullable CountedLoop matchCondition(Flow flow, int head, int last, int counter) {
    int values = 0;
    boolean counterIsFirst = false;
    List<Instruction> second = new ArrayList<>();
    for (int at = head; at < last; at = flow.following(at)) {
      var instruction = (Instruction) flow.code.get(at);
      if (instruction instanceof BranchInstruction branch) {
        int target = flow.indexOf(branch.target());
        if (values != Flow.valuesTested(branch.opcode()) || (target >= head && target <= last)) {
          return null;
        } else if (counterIsFirst && branch.opcode() == Opcode.IF_ICMPGE) {
          return new CountedLoop(at, last, counter, second);
        }
        values = 0;
      } else if (valuesTaken(instruction) > values) {
        return null;
      } else {
        values += 1 - valuesTaken(instruction);
        second.add(instruction);
        if (values == 1) {
          counterIsFirst = instruction instanceof LoadInstruction load && load.slot() == counter;
          second.clear();
        }
      }
    }
    return null;
  }

  /** For an instruction that only computes one value. Any other takes more than there can be. */
  private static int valuesTaken(Instruction instruction) {
    return switch (instruction) {
      case LoadInstruction _, ConstantInstruction _ -> 0;
      case FieldInstruction field when field.opcode() == Opcode.GETSTATIC -> 0;
      case FieldInstruction field when field.opcode() == Opcode.GETFIELD -> 1;
      case ConvertInstruction _ -> 1;
      case ArrayLoadInstruction _ -> 2;
      case OperatorInstruction operator ->
          switch (operator.opcode()) {
            case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> 1;
            default -> 2;
          };
      default -> Integer.MAX_VALUE;
    };
  }

  /** Reading a field of any other type may need a step's own copy of it. */
  private static boolean isConstant(FieldInstruction read, JobClass.Method in, Checker checker) {
    ClassDesc type = read.typeSymbol();
    return (type.isArray() ? type.componentType() : type).isPrimitive()
        && !in.name.startsWith("<")
        && checker.check(read) instanceof Checker.OwnField(JobClass.Field field)
        && field.is(AccessFlag.FINAL);
  }

  private static BitSet localsWritten(List<CodeElement> code) {
    var written = new BitSet();
    for (CodeElement element : code) {
      if (element instanceof StoreInstruction store) {
        written.set(store.slot(), store.slot() + store.typeKind().slotSize());
      } else if (element instanceof IncrementInstruction increment) {
        written.set(increment.slot());
      }
    }
    return written;
  }
}
