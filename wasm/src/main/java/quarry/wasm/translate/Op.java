package quarry.wasm.translate;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.util.SortedMap;
import java.util.function.Consumer;
import quarry.wasm.binary.Type;

/** JVM code whose variables and jumps are still to be placed, in one method or in several. */
sealed interface Op {
  /** A place to jump to. The JVM's stack is empty there, unless it is within one instruction. */
  final class Target {
    boolean isUsed;
  }

  /** {@code slot} is its place among the JVM's local variables, if its function is one method. */
  record Variable(Type type, int slot) {}

  /** Straight code of at most so many bytes, which uses only the stack. */
  record Plain(int bytes, Consumer<CodeBuilder> code) implements Op {}

  record Constant(int value) implements Op {}

  record Load(Variable variable) implements Op {}

  record Store(Variable variable) implements Op {}

  /** Replaces any NaN in the variable by the canonical one. */
  record Canonicalise(Variable variable) implements Op {}

  record Mark(Target target) implements Op {}

  record Jump(Opcode opcode, Target target) implements Op {}

  record Switch(SortedMap<Integer, Target> cases, Target otherwise) implements Op {}

  /** Pushes 1 if the branch would be taken, else 0. A jump that follows takes its place. */
  record Test(Opcode branch) implements Op {}

  record Charge(int fuel) implements Op {}

  /** Those with no operand. */
  enum Simple implements Op {
    PUSH_INSTANCE,
    PUSH_MEMORY,
    PUSH_FUEL,
    /** Gives the instance the count of fuel, before a call or a return. */
    SAVE,
    /** Takes the fuel and the memory from the instance, after a call. */
    RESTORE,
    REFUEL_IF_EMPTY,
    /** The function's one result, if it has just one, is on the stack. */
    RETURN,
    /** The stack is empty, so another method could go on from here. */
    SEAM
  }

  /** The most that it takes in a whole method, even one whose jumps are all long. */
  default int bytes() {
    return switch (this) {
      case Mark _ -> 0;
      case Constant _ -> 3;
      case Load it -> it.variable.slot < 256 ? 2 : 4;
      case Store it -> it.variable.slot < 256 ? 2 : 4;
      case Charge it -> it.fuel <= 128 ? 3 : 6;
      case Test _ -> 15;
      case Canonicalise _ -> 23;
      case Switch it -> 16 + 8 * it.cases.size();
      case Simple.SEAM -> 0;
      case Simple.PUSH_INSTANCE, Simple.PUSH_MEMORY, Simple.PUSH_FUEL -> 2;
      case Simple.RESTORE -> 14;
      case Simple.REFUEL_IF_EMPTY -> 19;
      default -> 8;
    };
  }
}
