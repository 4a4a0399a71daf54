package quarry.runtime.sandbox.classes;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which instruction of a method can follow which. Each is named by its index in {@code code}. */
public final class Flow {
  public final List<CodeElement> code;

  private final Map<Label, Integer> targets = new HashMap<>();
  private final Map<Integer, List<Integer>> jumpers = new HashMap<>();
  private final BitSet handlers = new BitSet();
  private final BitSet heads = new BitSet();

  public Flow(List<CodeElement> code) {
    this.code = code;
    int nextInstruction = code.size();
    for (int at = code.size() - 1; at >= 0; at--) {
      if (code.get(at) instanceof Instruction) {
        nextInstruction = at;
      } else if (code.get(at) instanceof LabelTarget target) {
        targets.put(target.label(), nextInstruction);
      }
    }
    for (int at = 0; at < code.size(); at++) {
      if (code.get(at) instanceof ExceptionCatch handler) {
        handlers.set(indexOf(handler.handler()));
      }
      for (int target : jumps(at)) {
        jumpers.computeIfAbsent(target, _ -> new ArrayList<>()).add(at);
        if (target <= at) {
          heads.set(target);
        }
      }
    }
    heads.or(handlers);
  }

  /** The handlers, and what is jumped back to. Every cycle passes one of them. */
  public BitSet heads() {
    return (BitSet) heads.clone();
  }

  public boolean isHead(int at) {
    return heads.get(at);
  }

  public boolean isHandler(int at) {
    return handlers.get(at);
  }

  public boolean hasHandlers() {
    return !handlers.isEmpty();
  }

  /** The branches and switches that name this instruction, in order. */
  public List<Integer> jumpersTo(int at) {
    return jumpers.getOrDefault(at, List.of());
  }

  /** Where the element can lead without a throw. */
  public List<Integer> successors(int at) {
    List<Integer> next = jumps(at);
    boolean goesOn =
        switch (code.get(at)) {
          case TableSwitchInstruction _, LookupSwitchInstruction _, ReturnInstruction _ -> false;
          case Instruction other -> other.opcode() != Opcode.ATHROW && !isGoto(at);
          default -> false;
        };
    if (goesOn) {
      next.add(following(at));
    }
    return next;
  }

  /** How many values a conditional branch takes. For any other, more than any stack has. */
  public static int valuesTested(Opcode branch) {
    return switch (branch) {
      case IFEQ, IFNE, IFLT, IFGE, IFGT, IFLE, IFNULL, IFNONNULL -> 1;
      case IF_ICMPEQ, IF_ICMPNE, IF_ICMPLT, IF_ICMPGE, IF_ICMPGT, IF_ICMPLE -> 2;
      default -> Integer.MAX_VALUE;
    };
  }

  public boolean isGoto(int at) {
    return code.get(at) instanceof BranchInstruction branch
        && (branch.opcode() == Opcode.GOTO || branch.opcode() == Opcode.GOTO_W);
  }

  public int first() {
    return following(-1);
  }

  public int following(int at) {
    int next = at + 1;
    while (next < code.size() && !(code.get(next) instanceof Instruction)) {
      next++;
    }
    return next;
  }

  public int indexOf(Label label) {
    Integer index = targets.get(label);
    if (index == null) {
      throw new IllegalArgumentException("a jump has no target");
    }
    return index;
  }

  private List<Integer> jumps(int at) {
    List<Integer> next = new ArrayList<>();
    switch (code.get(at)) {
      case BranchInstruction branch -> next.add(indexOf(branch.target()));
      case TableSwitchInstruction table -> addCases(next, table.defaultTarget(), table.cases());
      case LookupSwitchInstruction lookup -> addCases(next, lookup.defaultTarget(), lookup.cases());
      default -> {}
    }
    return next;
  }

  private void addCases(List<Integer> next, Label otherwise, List<SwitchCase> cases) {
    next.add(indexOf(otherwise));
    cases.forEach(each -> next.add(indexOf(each.target())));
  }
}
