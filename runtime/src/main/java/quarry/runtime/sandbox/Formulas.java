package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Numbers the values of one method, so that two which are worked out alike get one number. */
final class Formulas {
  /** The JDK's calls that give another value each time. */
  private static final Pattern ADVANCING =
      Pattern.compile(
          "java/(util|io)/\\S+ (poll|pop|push|next|previous|remove|read|take|add|offer|getAnd|\\w+AndGet).*");

  private final DataFlow values;
  private final Set<Integer> alike;
  private final Map<List<?>, Integer> numbers = new HashMap<>();
  private final Map<Integer, Integer> byOrigin = new HashMap<>();
  private final Map<Merges.Merge, Integer> byMerge = new HashMap<>();

  /** The origins in {@code alike} count as one value. */
  Formulas(DataFlow values, Set<Integer> alike) {
    this.values = values;
    this.alike = alike;
  }

  int of(Set<Integer> origins) {
    Merges.Merge merge = values.merges.of(origins);
    if (merge != null) {
      return of(merge);
    }
    List<Integer> each = origins.stream().map(this::of).distinct().sorted().toList();
    return each.size() == 1 ? each.getFirst() : number(List.of("either", each));
  }

  /**
   * A variable that is set on several ways is like no other value, but {@code c ? a : b} may be.
   */
  private int of(Merges.Merge merge) {
    Integer known = byMerge.get(merge);
    if (known != null) {
      return known;
    }
    int number = number(List.of("merge", merge.at, merge.slot));
    byMerge.put(merge, number);
    List<Integer> each = merge.inputs.stream().map(this::of).toList();
    if (each.stream().distinct().count() == 1) {
      number = each.getFirst();
    } else if (values.isOnStack(merge.slot)) {
      number = number(List.of("choice", jumpsBefore(merge.at), each));
    }
    byMerge.put(merge, number);
    return number;
  }

  /** The jumps of the expression that ends there: what each tests, and how many it skips. */
  private List<?> jumpsBefore(int end) {
    Flow flow = values.flow;
    var jumps = new TreeSet<Integer>();
    for (int at = end; at == end || (!jumps.isEmpty() && at > jumps.first()); at--) {
      jumps.addAll(flow.jumpersTo(at));
    }
    if (jumps.isEmpty() || jumps.last() >= end) {
      return List.of(end);
    }
    return jumps.stream()
        .map(at ->
            List.of(
                Recipe.describe(values.instruction(at)),
                values.operandsOf(at).stream().map(this::of).toList(),
                flow.successors(at).stream().map(to -> jumps.headSet(to).size()).toList()))
        .toList();
  }

  int of(int origin) {
    Integer known = byOrigin.get(origin);
    if (known != null) {
      return known;
    }
    // This stands for a parameter, and for a value in a loop that depends on itself.
    int number = number(alike.contains(origin) ? List.of() : List.of("origin", origin));
    byOrigin.put(origin, number);
    if (origin >= 0
        && !alike.contains(origin)
        && values.instruction(origin).opcode() != Opcode.IINC
        && !ADVANCING.matcher(describe(values.instruction(origin))).matches()) {
      List<Integer> parts = partsOf(origin).stream().map(this::of).toList();
      number = number(List.of(describe(values.instruction(origin)), parts));
      byOrigin.put(origin, number);
    }
    return number;
  }

  /**
   * What a value is made from. For a new object, that is the arguments of its constructor, and for
   * a new array each index and element.
   */
  List<Set<Integer>> partsOf(int origin) {
    List<Set<Integer>> parts = new ArrayList<>(values.operandsOf(origin));
    if (origin >= 0 && values.instruction(origin).opcode() == Opcode.NEW) {
      for (DataFlow.Operand user : values.usersOf(origin)) {
        if (user.index() == 0
            && values.instruction(user.at()) instanceof InvokeInstruction call
            && call.name().equalsString("<init>")) {
          values.operandsOf(user.at()).stream().skip(1).forEach(parts::add);
        }
      }
    }
    if (origin >= 0 && values.instruction(origin).opcode() == Opcode.ANEWARRAY) {
      for (DataFlow.Operand user : values.usersOf(origin)) {
        if (user.index() == 0 && values.instruction(user.at()).opcode() == Opcode.AASTORE) {
          parts.addAll(values.operandsOf(user.at()).subList(1, 3));
        }
      }
    }
    return parts;
  }

  private int number(List<?> formula) {
    return numbers.computeIfAbsent(formula, _ -> numbers.size());
  }

  static String describe(Instruction instruction) {
    return switch (instruction) {
      case ConstantInstruction constant -> constant.typeKind() + " " + constant.constantValue();
      case FieldInstruction field ->
          field.owner().asInternalName() + " " + field.name().stringValue();
      case InvokeInstruction call ->
          call.owner().asInternalName()
              + " "
              + call.name().stringValue()
              + call.type().stringValue();
      default -> instruction.opcode().name();
    };
  }
}
