package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Aliases.Part;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.DataFlow;
import quarry.runtime.sandbox.classes.Flow;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;

/**
 * Finds the stores in one method that surely replace what was there, as when a shallow copy is made
 * deep. {@link Aliases} knows no order, and would take the old part to be there still.
 */
final class ReplacedParts {
  /** The instruction there stores to that slot. */
  record Store(int at, Object key) {}

  /** The work grows with the square of this. */
  private static final int MAX_LENGTH = 2000;

  private final Reach reach;
  private final JobClass.Method method;
  private final DataFlow values;
  private final Flow flow;
  private final BiPredicate<JobClass.Field, JobClass.Method> isChangedOutside;
  private final List<Store> stores = new ArrayList<>();
  private final Map<Integer, Set<Integer>> forwarded = new HashMap<>();
  private final Map<Integer, List<Store>> replacements = new HashMap<>();

  ReplacedParts(
      Reach reach,
      JobClass.Method method,
      BiPredicate<JobClass.Field, JobClass.Method> isChangedOutside) {
    this.reach = reach;
    this.method = method;
    this.isChangedOutside = isChangedOutside;
    values = method.values();
    flow = new Flow(method.code());
    for (int at = 0; at < Math.min(flow.code.size(), MAX_LENGTH); at++) {
      if (!values.operandsOf(at).isEmpty()) {
        visit(at);
      }
    }
  }

  /** As {@link DataFlow} gives them, but a load of what was just stored is the stored value. */
  Set<Integer> originsOf(int at, int operand) {
    Set<Integer> origins = new TreeSet<>();
    for (int origin : values.operandsOf(at).get(operand)) {
      origins.addAll(forwarded.getOrDefault(origin, Set.of(origin)));
    }
    return origins;
  }

  /** By where each of these slots of the copy with that origin is all replaced, in order. */
  List<Store> inCopy(int origin) {
    return replacements.getOrDefault(origin, List.of());
  }

  private void visit(int at) {
    Opcode opcode = values.instruction(at).opcode();
    JobClass.Field field = fieldAt(at);
    Object key = field == null ? Part.ELEMENTS : field;
    if (opcode == Opcode.GETFIELD || opcode == Opcode.AALOAD || calls(at, "get")) {
      stores.reversed().stream()
          .filter(store -> store.key.equals(key))
          .findFirst()
          .filter(store -> reads(at, store))
          .ifPresent(store -> forwarded.put(at, originsOf(store.at, operandCount(at))));
    } else if (opcode == Opcode.PUTFIELD
        || opcode == Opcode.AASTORE
        || calls(at, "set|put|setAll|replaceAll")) {
      Store store = new Store(at, key);
      stores.add(store);
      int copy = onlyOrigin(at, 0);
      int end = copy >= 0 && copy < at && makesACopy(copy) ? endOfReplacing(store, copy) : -1;
      if (end >= 0) {
        replacements.computeIfAbsent(copy, _ -> new ArrayList<>()).add(new Store(end, key));
      }
    }
  }

  /** Whether the load gives what the store has put there. */
  private boolean reads(int load, Store store) {
    return operandCount(store.at) == operandCount(load) + 1
        && IntStream.range(0, operandCount(load)).allMatch(i -> areSame(store.at, load, i))
        && !(store.key instanceof JobClass.Field field && isChangedOutside.test(field, method))
        && IntStream.rangeClosed(store.at + 1, load).noneMatch(at -> mayUndo(at, store, load));
  }

  /** Whether a path can get here around the store, or past another change. */
  private boolean mayUndo(int at, Store store, int load) {
    if (flow.isHandler(at) || flow.jumpersTo(at).stream().anyMatch(from -> from < store.at)) {
      return true;
    } else if (store.key instanceof JobClass.Field field) {
      return flow.jumpersTo(at).stream()
          .flatMapToInt(from -> IntStream.range(load, from))
          .anyMatch(it -> opcodeAt(it) == Opcode.PUTFIELD && field.equals(fieldAt(it)));
    }
    return !flow.jumpersTo(at).isEmpty()
        || (flow.code.get(at) instanceof InvokeInstruction && !calls(at, "get|valueOf"));
  }

  /** Whether two instructions, of which the first comes first, have the same operand. */
  private boolean areSame(int first, int second, int operand) {
    Set<Integer> origins = originsOf(first, operand);
    if (origins.equals(originsOf(second, operand))) {
      return (origins.size() == 1 || isCounter(origins))
          && origins.stream().noneMatch(it -> it > first && it < second);
    }
    int one = onlyOrigin(first, operand);
    int other = onlyOrigin(second, operand);
    if (one < 0 || other <= one || one >= first) {
      return false;
    } else if (flow.code.get(one) instanceof ConstantInstruction a
        && flow.code.get(other) instanceof ConstantInstruction b) {
      return a.constantValue().equals(b.constantValue());
    }
    JobClass.Field field = fieldAt(one);
    return field != null
        && opcodeAt(one) == Opcode.GETFIELD
        && opcodeAt(other) == Opcode.GETFIELD
        && field.equals(fieldAt(other))
        && !reach.isWrittenAfterConstruction(field.id())
        && areSame(one, other, 0);
  }

  private boolean makesACopy(int at) {
    return calls(at, "clone|copyOf.*")
        || (flow.code.get(at) instanceof NewObjectInstruction made
            && reach.classes.find(made.className().asInternalName()) == null);
  }

  /** Negative unless each path from the copy passes the store, for each index if it takes one. */
  private int endOfReplacing(Store store, int copy) {
    int[] exits = exitsOf(copy, store.at);
    if (store.key instanceof JobClass.Field || calls(store.at, "setAll|replaceAll")) {
      return exits.length == 0 ? store.at : -1;
    } else if (exits.length != 1
        || opcodeAt(exits[0]) != Opcode.IF_ICMPGE
        || operandCount(store.at) != 3
        || calls(store.at, "put")) {
      return -1;
    }
    Set<Integer> index = originsOf(store.at, 1);
    if (!isCounter(index)
        || !index.equals(originsOf(exits[0], 0))
        || !isSizeOf(onlyOrigin(exits[0], 1), copy)) {
      return -1;
    }
    int step = Collections.max(index);
    return step > store.at && exitsOf(copy, step).length == 1 ? step : -1;
  }

  /** The instructions between those two that can leave the stretch. */
  private int[] exitsOf(int from, int to) {
    return IntStream.range(from, to)
        .filter(at -> flow.code.get(at) instanceof Instruction)
        .filter(at ->
            flow.code.get(at) instanceof ReturnInstruction
                || flow.successors(at).stream().anyMatch(next -> next > to || next <= from))
        .toArray();
  }

  /** Whether that origin is the size of the copy, or of its original. */
  private boolean isSizeOf(int size, int copy) {
    if (size < 0 || !(opcodeAt(size) == Opcode.ARRAYLENGTH || calls(size, "size"))) {
      return false;
    }
    return onlyOrigin(size, 0) == copy
        || (operandCount(copy) > 0 && areSame(Math.min(size, copy), Math.max(size, copy), 0));
  }

  /** Whether those are the origins of a variable that counts up from 0. */
  private boolean isCounter(Set<Integer> origins) {
    List<Integer> both = List.copyOf(origins);
    return both.size() == 2
        && opcodeAt(both.getFirst()) == Opcode.ICONST_0
        && flow.code.get(both.getLast()) instanceof IncrementInstruction step
        && step.constant() == 1;
  }

  /** Negative unless one instruction makes the operand. */
  private int onlyOrigin(int at, int operand) {
    Set<Integer> origins = originsOf(at, operand);
    return origins.size() == 1 ? origins.iterator().next() : -1;
  }

  private int operandCount(int at) {
    return values.operandsOf(at).size();
  }

  private Opcode opcodeAt(int at) {
    return at >= 0 && flow.code.get(at) instanceof Instruction it ? it.opcode() : Opcode.NOP;
  }

  private JobClass.@Nullable Field fieldAt(int at) {
    return reach.checker.check(values.instruction(at)) instanceof Checker.OwnField(var field)
        ? field
        : null;
  }

  /** Whether one of the JDK's methods with such a name is called there. */
  boolean calls(int at, String names) {
    return flow.code.get(at) instanceof InvokeInstruction call
        && call.name().stringValue().matches(names)
        && reach.checker.check(call) instanceof Checker.Call;
  }
}
