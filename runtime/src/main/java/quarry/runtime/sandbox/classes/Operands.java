package quarry.runtime.sandbox.classes;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds where an instruction's receiver or array came from, within straight-line code, so that
 * guards can be left out where they are plainly needless. When in doubt it knows nothing.
 */
public final class Operands {
  private static final int UNKNOWN = -1;

  private final JobClass.Method method;
  private final List<CodeElement> code;

  /** For each element that takes operands, the element that pushed the first of them. */
  private final int[] firstOperandFrom;

  private final BitSet slotsWithOldArrays = new BitSet();
  private boolean overwritesSlotZero;
  private int slots;

  /** For each slot on top of the stack, the element that pushed it. */
  private final List<Integer> stack = new ArrayList<>();

  Operands(JobClass.Method method) {
    this.method = method;
    this.code = method.code();
    firstOperandFrom = new int[code.size()];
    slots = (method.is(AccessFlag.STATIC) ? 0 : 1) + slotsOf(method.type.parameterList());
    slotsWithOldArrays.set(0, slots);
    for (int at = 0; at < code.size(); at++) {
      firstOperandFrom[at] = UNKNOWN;
      if (code.get(at) instanceof Instruction instruction) {
        simulate(instruction, at);
      } else if (code.get(at) instanceof LabelTarget) {
        stack.clear();
      }
    }
  }

  /** The first local that the code does not touch. The class file's own count may be a lie. */
  public int firstFreeSlot() {
    return slots;
  }

  public boolean writesOwnFieldInConstructor(int putfield) {
    return method.name.equals("<init>")
        && !overwritesSlotZero
        && source(putfield) instanceof LoadInstruction load
        && load.slot() == 0;
  }

  public boolean keepsThisInSlotZero() {
    return !overwritesSlotZero;
  }

  /** Whether the store is to an array that this very call of the method made. */
  public boolean storesToNewArray(int store) {
    CodeElement source = source(store);
    return isNewArray(source)
        || (source instanceof LoadInstruction load && !slotsWithOldArrays.get(load.slot()));
  }

  /**
   * What pushed this element's first operand, or the last one of a comparison; else the element.
   */
  public CodeElement source(int at) {
    return code.get(firstOperandFrom[at] == UNKNOWN ? at : firstOperandFrom[at]);
  }

  private void simulate(Instruction instruction, int at) {
    switch (instruction) {
      case ConstantInstruction constant -> apply(at, 0, constant.typeKind().slotSize());
      case LoadInstruction load -> {
        slots = Math.max(slots, load.slot() + 2);
        apply(at, 0, load.typeKind().slotSize());
      }
      case StoreInstruction store -> {
        slots = Math.max(slots, store.slot() + 2);
        overwritesSlotZero |= store.slot() == 0;
        apply(at, store.typeKind().slotSize(), 0);
        if (store.typeKind() == TypeKind.REFERENCE && !isNewArray(source(at))) {
          slotsWithOldArrays.set(store.slot());
        }
      }
      case IncrementInstruction increment -> slots = Math.max(slots, increment.slot() + 1);
      case ArrayLoadInstruction load -> apply(at, 2, load.typeKind().slotSize());
      case ArrayStoreInstruction store -> apply(at, 2 + store.typeKind().slotSize(), 0);
      case ConvertInstruction c -> apply(at, c.fromType().slotSize(), c.toType().slotSize());
      case OperatorInstruction operator -> operate(operator, at);
      case FieldInstruction field -> {
        int size = TypeKind.from(field.typeSymbol()).slotSize();
        switch (field.opcode()) {
          case GETSTATIC -> apply(at, 0, size);
          case PUTSTATIC -> apply(at, size, 0);
          case GETFIELD -> apply(at, 1, size);
          default -> apply(at, 1 + size, 0);
        }
      }
      case InvokeInstruction call ->
          apply(
              at,
              slotsOf(call.typeSymbol().parameterList())
                  + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1),
              TypeKind.from(call.typeSymbol().returnType()).slotSize());
      default -> {
        switch (instruction.opcode()) {
          case NEW -> apply(at, 0, 1);
          case NEWARRAY, ANEWARRAY, CHECKCAST, INSTANCEOF -> apply(at, 1, 1);
          case IF_ACMPEQ, IF_ACMPNE -> {
            apply(at, 1, 0);
            stack.clear();
          }
          case DUP -> duplicate(1);
          case DUP2 -> duplicate(2);
          default -> stack.clear();
        }
      }
    }
  }

  private void operate(OperatorInstruction operator, int at) {
    int size = operator.typeKind().slotSize();
    switch (operator.opcode()) {
      case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> apply(at, size, size);
      case LSHL, LSHR, LUSHR -> apply(at, 3, 2);
      case LCMP, DCMPL, DCMPG -> apply(at, 4, 1);
      default -> apply(at, 2 * size, size);
    }
  }

  private void apply(int at, int pops, int pushes) {
    if (pops > 0 && pops <= stack.size()) {
      firstOperandFrom[at] = stack.get(stack.size() - pops);
    }
    stack.subList(Math.max(0, stack.size() - pops), stack.size()).clear();
    for (int i = 0; i < pushes; i++) {
      stack.add(at);
    }
  }

  private void duplicate(int count) {
    if (stack.size() < count) {
      stack.clear();
      return;
    }
    for (int i = 0; i < count; i++) {
      stack.add(stack.get(stack.size() - count));
    }
  }

  private static boolean isNewArray(CodeElement element) {
    return element instanceof Instruction instruction
        && (instruction.opcode() == Opcode.NEWARRAY || instruction.opcode() == Opcode.ANEWARRAY);
  }

  private static int slotsOf(List<ClassDesc> types) {
    return types.stream().mapToInt(type -> TypeKind.from(type).slotSize()).sum();
  }
}
