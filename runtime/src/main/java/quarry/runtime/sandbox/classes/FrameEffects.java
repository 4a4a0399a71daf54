package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quarry.runtime.sandbox.support.Platform;

/**
 * What each instruction does to a frame, which is the local variables and then the stack. Local
 * variables, casts and boxing only pass a value on.
 */
final class FrameEffects<V> {
  /** Hears what the instruction at {@code at} takes, and names what it makes, if anything. */
  interface Maker<V> {
    V make(int at, List<V> operands);
  }

  private final Maker<V> maker;

  FrameEffects(Maker<V> maker) {
    this.maker = maker;
  }

  /** False if the sandbox never gets past this instruction. */
  boolean apply(Instruction instruction, int at, List<V> frame) {
    switch (instruction) {
      case LoadInstruction load -> push(frame, frame.get(load.slot()), load.typeKind().slotSize());
      case StoreInstruction store ->
          frame.set(store.slot(), pop(frame, store.typeKind().slotSize()));
      case IncrementInstruction increment -> {
        frame.add(frame.get(increment.slot()));
        frame.set(increment.slot(), compute(at, frame, 0, 1));
      }
      case StackInstruction _ -> shuffle(instruction.opcode(), frame);
      case ConstantInstruction constant -> compute(at, frame, constant.typeKind().slotSize());
      case ArrayLoadInstruction load -> compute(at, frame, load.typeKind().slotSize(), 1, 1);
      case ArrayStoreInstruction store -> compute(at, frame, 0, 1, 1, store.typeKind().slotSize());
      case ConvertInstruction c ->
          compute(at, frame, c.toType().slotSize(), c.fromType().slotSize());
      case OperatorInstruction operator -> operate(operator, at, frame);
      case FieldInstruction field -> access(field, at, frame);
      case InvokeInstruction call -> invoke(call, at, frame);
      case NewMultiArrayInstruction arrays -> compute(at, frame, 1, ones(arrays.dimensions()));
      case BranchInstruction branch -> {
        int tested =
            branch.opcode().name().startsWith("GOTO")
                ? 0
                : Math.min(2, Flow.valuesTested(branch.opcode()));
        compute(at, frame, 0, ones(tested));
      }
      case ReturnInstruction result when result.typeKind() == TypeKind.VOID -> {}
      case ReturnInstruction result -> compute(at, frame, 0, result.typeKind().slotSize());
      default -> {
        switch (instruction.opcode()) {
          case NOP, CHECKCAST -> {}
          case NEW -> compute(at, frame, 1);
          case NEWARRAY, ANEWARRAY, INSTANCEOF -> compute(at, frame, 1, 1);
          case MONITORENTER, MONITOREXIT -> pop(frame, 1);
          case ATHROW, TABLESWITCH, LOOKUPSWITCH -> compute(at, frame, 0, 1);
          default -> {
            return false;
          }
        }
      }
    }
    return true;
  }

  private void operate(OperatorInstruction operator, int at, List<V> frame) {
    int size = operator.typeKind().slotSize();
    switch (operator.opcode()) {
      case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> compute(at, frame, size, size);
      case LSHL, LSHR, LUSHR -> compute(at, frame, 2, 2, 1);
      case LCMP, DCMPL, DCMPG -> compute(at, frame, 1, 2, 2);
      default -> compute(at, frame, size, size, size);
    }
  }

  private void access(FieldInstruction field, int at, List<V> frame) {
    int size = sizeOf(field.typeSymbol());
    switch (field.opcode()) {
      case GETSTATIC -> compute(at, frame, size);
      case PUTSTATIC -> compute(at, frame, 0, size);
      case GETFIELD -> compute(at, frame, size, 1);
      default -> compute(at, frame, 0, 1, size);
    }
  }

  private void invoke(InvokeInstruction call, int at, List<V> frame) {
    List<ClassDesc> taken = new ArrayList<>(call.typeSymbol().parameterList());
    if (call.opcode() != Opcode.INVOKESTATIC) {
      taken.addFirst(call.owner().asSymbol());
    }
    ClassDesc result = call.typeSymbol().returnType();
    String name = call.name().stringValue();
    if (taken.size() == 1
        && (name.equals("valueOf") || name.endsWith("Value"))
        && Conversions.isBoxing(taken.getFirst(), result)
        && Platform.find(call.owner().asInternalName()) != null) {
      push(frame, pop(frame, sizeOf(taken.getFirst())), sizeOf(result));
    } else {
      compute(at, frame, sizeOf(result), taken.stream().mapToInt(FrameEffects::sizeOf).toArray());
    }
  }

  private V compute(int at, List<V> frame, int resultSize, int... operandSizes) {
    List<V> taken = new ArrayList<>();
    for (int i = operandSizes.length - 1; i >= 0; i--) {
      taken.addFirst(pop(frame, operandSizes[i]));
    }
    V result = maker.make(at, taken);
    push(frame, result, resultSize);
    return result;
  }

  private void shuffle(Opcode opcode, List<V> frame) {
    switch (opcode) {
      case POP -> pop(frame, 1);
      case POP2 -> pop(frame, 2);
      case SWAP -> Collections.swap(frame, frame.size() - 1, frame.size() - 2);
      case DUP -> duplicate(frame, 1, 0);
      case DUP_X1 -> duplicate(frame, 1, 1);
      case DUP_X2 -> duplicate(frame, 1, 2);
      case DUP2 -> duplicate(frame, 2, 0);
      case DUP2_X1 -> duplicate(frame, 2, 1);
      default -> duplicate(frame, 2, 2);
    }
  }

  private void duplicate(List<V> frame, int count, int below) {
    int top = frame.size();
    frame.addAll(top - count - below, List.copyOf(frame.subList(top - count, top)));
  }

  private void push(List<V> frame, V value, int size) {
    frame.addAll(Collections.nCopies(size, value));
  }

  private V pop(List<V> frame, int size) {
    V value = frame.get(frame.size() - size);
    frame.subList(frame.size() - size, frame.size()).clear();
    return value;
  }

  private static int sizeOf(ClassDesc type) {
    return TypeKind.from(type).slotSize();
  }

  private static int[] ones(int count) {
    return Collections.nCopies(count, 1).stream().mapToInt(one -> one).toArray();
  }
}
