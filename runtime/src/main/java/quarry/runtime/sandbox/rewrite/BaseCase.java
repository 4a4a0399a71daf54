package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Flow;

/**
 * A method's opening such as {@code if (n < 2) return n;}. Half the calls of a recursion end there,
 * so a copy of it runs ahead of the metering. The price of the call covers it.
 *
 * @param operands the instructions that push what the branch tests
 * @param branch jumps if this is not the base case
 * @param result the instructions that return
 */
record BaseCase(List<Instruction> operands, Opcode branch, List<Instruction> result) {
  static final int MAX_INSTRUCTIONS = 7;

  /** {@code path} is the start of a method, past each {@code goto} and no other jump. */
  static @Nullable BaseCase match(List<Instruction> path) {
    List<Instruction> rest = new ArrayList<>(path);
    List<Instruction> operands = new ArrayList<>();
    while (!rest.isEmpty() && onlyPushes(rest.getFirst())) {
      operands.add(rest.removeFirst());
    }
    int values = operands.size();
    if (!rest.isEmpty() && rest.getFirst().opcode() == Opcode.LCMP) {
      operands.add(rest.removeFirst());
      values--;
    }
    if (rest.isEmpty()
        || !(rest.removeFirst() instanceof BranchInstruction test)
        || values != Flow.valuesTested(test.opcode())) {
      return null;
    }
    for (int i = 0; i < rest.size(); i++) {
      if (rest.get(i) instanceof ReturnInstruction) {
        return new BaseCase(operands, test.opcode(), rest.subList(0, i + 1));
      } else if (!onlyPushes(rest.get(i)) && !(rest.get(i) instanceof ConvertInstruction)) {
        return null;
      }
    }
    return null;
  }

  void write(CodeBuilder code) {
    Label otherwise = code.newLabel();
    operands.forEach(code::with);
    code.branch(branch, otherwise);
    result.forEach(code::with);
    code.labelBinding(otherwise);
  }

  /** A constant of any other kind could be one that jobs may not load. */
  private static boolean onlyPushes(Instruction instruction) {
    return instruction instanceof LoadInstruction
        || instruction instanceof ConstantInstruction.IntrinsicConstantInstruction
        || instruction instanceof ConstantInstruction.ArgumentConstantInstruction
        || (instruction instanceof ConstantInstruction constant
            && constant.constantValue() instanceof Number);
  }
}
