package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.List;

/**
 * The operands of a call, load or store, moved to local variables so that a check can look at them.
 */
final class Spill {
  final List<ClassDesc> types;

  private final CodeBuilder code;
  private final int firstFreeSlot;

  /** Takes them off the stack. */
  Spill(CodeBuilder code, Instruction instruction, int firstFreeSlot) {
    this.code = code;
    this.firstFreeSlot = firstFreeSlot;
    types = typesOf(instruction);
    for (int i = types.size() - 1; i >= 0; i--) {
      code.storeLocal(TypeKind.from(types.get(i)), firstFreeSlot + 2 * i);
    }
  }

  static List<ClassDesc> typesOf(Instruction instruction) {
    if (instruction instanceof ArrayStoreInstruction store) {
      return List.of(CD_Object, CD_int, store.typeKind().upperBound());
    } else if (instruction instanceof ArrayLoadInstruction) {
      return List.of(CD_Object, CD_int);
    } else if (instruction.opcode() == Opcode.GETFIELD) {
      return List.of(CD_Object);
    } else if (instruction.opcode() == Opcode.GETSTATIC) {
      return List.of();
    }
    List<ClassDesc> types =
        new ArrayList<>(
            instruction instanceof InvokeInstruction call
                ? call.typeSymbol().parameterList()
                : List.of(((FieldInstruction) instruction).typeSymbol()));
    if (instruction.opcode() != Opcode.INVOKESTATIC && instruction.opcode() != Opcode.PUTSTATIC) {
      types.addFirst(CD_Object);
    }
    return types;
  }

  CodeBuilder load(int operand) {
    return code.loadLocal(TypeKind.from(types.get(operand)), firstFreeSlot + 2 * operand);
  }

  /** Pushes null for a primitive. */
  void loadIfObject(int operand) {
    if (types.get(operand).isPrimitive()) {
      code.aconst_null();
    } else {
      load(operand);
    }
  }

  void loadBoxed(int operand) {
    Conversions.convert(load(operand), types.get(operand), CD_Object);
  }

  /** Puts them back, on top of whatever has been pushed for use after the instruction. */
  void reload() {
    for (int i = 0; i < types.size(); i++) {
      load(i);
    }
  }
}
