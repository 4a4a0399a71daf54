package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_boolean;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Terms.Sort;

/** Says what each instruction makes on a {@link Way}, and what the way begins with. */
final class WayValues {
  final Terms terms = new Terms();
  final Acts acts;

  private final JobClass.Method method;
  private final int test;
  private final DataFlow values;
  private final Reach reach;
  private final Map<Integer, String> entries;
  private final Map<Integer, Integer> earlier = new HashMap<>();

  /** {@code entries} has the instructions that read or write an entry, with the entry's name. */
  WayValues(Site test, Reach reach, Map<Integer, String> entries) {
    method = test.method();
    this.test = test.at();
    this.reach = reach;
    this.entries = entries;
    values = method.values();
    acts = new Acts(method, reach);
  }

  /** A way from that instruction, which a branch leads to. */
  Way beginningAt(int at) {
    var way = new Way();
    way.at = at;
    way.memory = terms.unknown("memory", Sort.OTHER);
    way.settled = way.memory;
    entries.values().forEach(name -> way.entries.put(name, terms.unknown(name, Sort.OLD)));
    for (Set<Integer> origins : values.frameAt(at)) {
      int slot = way.frame.size();
      int term = madeEarlier(origins, "slot " + slot, way);
      boolean isOfAnEarlierTurn = !terms.oldsIn(term).isEmpty() && !isSetSinceLookup(slot);
      way.frame.add(isOfAnEarlierTurn ? terms.unknown("slot " + slot, Sort.OTHER) : term);
    }
    return way;
  }

  private boolean isSetSinceLookup(int slot) {
    int lookup = entries.keySet().stream().reduce(test, Math::min);
    return slot >= method.operands().firstFreeSlot()
        || values.flow.code.subList(lookup, test).stream()
            .anyMatch(it -> it instanceof StoreInstruction store && store.slot() == slot);
  }

  /** {@code name} tells apart two values that may each have been made in several ways. */
  int madeEarlier(Set<Integer> origins, String name, Way start) {
    List<Integer> each = origins.stream().map(it -> madeEarlier(it, start)).toList();
    return each.size() == 1 ? each.getFirst() : terms.of(name, each, Sort.OTHER);
  }

  /** Only constants and what rests on an entry are worked out. */
  private int madeEarlier(int origin, Way start) {
    Integer known = earlier.get(origin);
    if (known != null) {
      return known;
    }
    int term = terms.unknown("origin " + origin, Sort.OTHER);
    earlier.put(origin, term);
    if (origin >= 0 && origin < test) {
      List<Integer> operands = new ArrayList<>();
      for (Set<Integer> operand : values.operandsOf(origin)) {
        operands.add(madeEarlier(operand, origin + " takes " + operands.size(), start));
      }
      int made = make(origin, operands, start.goingOnAt(origin));
      if (constantOf(values.instruction(origin)) != null || !terms.oldsIn(made).isEmpty()) {
        term = made;
        earlier.put(origin, term);
      }
    }
    return term;
  }

  boolean isEntry(int at) {
    return entries.containsKey(at);
  }

  /** Notes what the instruction, which has made that term, may have done to other memory. */
  void affect(int at, int term, Way way, boolean isMiss) {
    if (isEntry(at)) {
      way.settled = Acts.stores(values.instruction(at)) ? way.memory : way.settled;
    } else if (acts.mainlyChanges(at)) {
      way.memory = isMiss ? terms.of("after " + at, List.of(way.memory), Sort.OTHER) : way.memory;
      way.settled = way.memory;
    } else if (acts.mayChangeAnOperand(at)) {
      way.memory = terms.of("after", List.of(term), Sort.OTHER);
    }
  }

  /** For a branch, it is the condition that {@link #jumpsIf} speaks of. */
  int make(int at, List<Integer> operands, Way way) {
    Instruction instruction = values.instruction(at);
    Integer constant = constantOf(instruction);
    String entry = entries.get(at);
    if (constant != null) {
      return constant;
    } else if (entry != null) {
      return access(instruction, entry, operands, way);
    } else if (instruction instanceof BranchInstruction && !operands.isEmpty()) {
      return condition(instruction.opcode().name(), operands);
    }
    String what = Recipe.describe(instruction);
    Sort sort = method.typeOf(at).equals(CD_boolean) ? Sort.FLAG : Sort.OTHER;
    if (instruction instanceof OperatorInstruction
        || instruction instanceof ConvertInstruction
        || instruction instanceof IncrementInstruction
        || what.matches("java/lang/(Strict)?Math .*")) {
      return terms.of(what, operands, sort);
    }
    List<Integer> parts = new ArrayList<>(operands);
    parts.add(way.memory);
    boolean constructs =
        instruction instanceof InvokeInstruction call && call.name().equalsString("<init>");
    if (constructs || acts.listsOut(at)) {
      int blank = constructs ? parts.removeFirst() : parts.getFirst();
      int whole = terms.created(what, parts, at);
      way.replaceValues(it -> it == blank ? whole : it);
      return whole;
    }
    boolean mayBeNew =
        instruction instanceof InvokeInstruction call
            ? MemoKey.mayChange(method, at, reach.classes) && !Acts.onlyReads(call)
            : instruction.opcode().name().contains("NEW");
    return mayBeNew ? terms.created(what, parts, at) : terms.of(what, parts, sort);
  }

  private static String nameOf(Instruction instruction) {
    return instruction instanceof InvokeInstruction call ? call.name().stringValue() : "";
  }

  /** The value of its condition at which the branch jumps. */
  boolean jumpsIf(int branch) {
    return jumpsIf(values.instruction(branch).opcode().name());
  }

  static boolean jumpsIf(String opcode) {
    return !opcode.matches(".*(NE|GE|LE|NONNULL)");
  }

  static String relationOf(String opcode) {
    return opcode.matches(".*(LT|GE)") ? "LT" : opcode.matches(".*(GT|LE)") ? "GT" : "EQ";
  }

  private int condition(String opcode, List<Integer> operands) {
    int against =
        operands.size() == 2
            ? operands.getLast()
            : terms.constant(opcode.endsWith("NULL") ? ConstantDescs.NULL : 0L);
    return terms.of(relationOf(opcode), List.of(operands.getFirst(), against), Sort.FLAG);
  }

  private int access(Instruction instruction, String entry, List<Integer> operands, Way way) {
    int held = way.entries.getOrDefault(entry, -1);
    String called = nameOf(instruction);
    if (called.equals("putIfAbsent") && !terms.is(held, Sort.OLD)) {
      return held;
    } else if (Acts.stores(instruction)) {
      boolean setsABit = !called.isEmpty() && operands.size() == 2;
      way.entries.put(entry, setsABit ? terms.flag(true) : operands.getLast());
      way.hasStored = true;
    } else if (called.startsWith("contains")) {
      return terms.of(Terms.HAS, List.of(held), Sort.FLAG);
    } else if (called.equals("getOrDefault")) {
      return terms.of(Terms.OR_ELSE, List.of(held, operands.getLast()), Sort.OTHER);
    }
    return held;
  }

  private @Nullable Integer constantOf(Instruction instruction) {
    if (instruction instanceof ConstantInstruction constant) {
      return terms.constant(
          constant.constantValue() instanceof Integer small
              ? (Object) small.longValue()
              : constant.constantValue());
    } else if (instruction.opcode() != Opcode.GETSTATIC) {
      return null;
    }
    var read = (FieldInstruction) instruction;
    List<String> name = List.of(Formulas.describe(read));
    if (reach.checker.check(read) instanceof Checker.OwnField(JobClass.Field field)) {
      if (read.name().equalsString("$assertionsDisabled")) {
        return terms.flag(true);
      } else if (!field.is(AccessFlag.FINAL)) {
        return null;
      } else if (field.is(AccessFlag.ENUM)) {
        return terms.constant(name);
      }
    } else if (name.getFirst().matches("java/lang/Boolean (TRUE|FALSE)")) {
      return terms.flag(read.name().equalsString("TRUE"));
    }
    return terms.unknown(name, Sort.OTHER);
  }
}
