package quarry.runtime.sandbox;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Where each operand in a method may come from, and where each value may go. A value is named by
 * its origin: the index of the instruction that made it, or {@link #parameter}. Local variables,
 * casts and boxing only pass it on.
 */
final class DataFlow {
  /** The operand with this index, counting the receiver, of the instruction at {@code at}. */
  record Operand(int at, int index) {}

  private static final int MAX_WORK = 50_000_000;

  final Flow flow;

  private final JobClass.Method method;
  private final boolean followsVariables;
  private final List<ExceptionCatch> handlers = new ArrayList<>();
  private final Map<Integer, List<Set<Integer>>> operands = new TreeMap<>();
  private final Map<Integer, List<Operand>> users = new HashMap<>();

  /** The local variables and then the stack, at each instruction that is jumped to. */
  private final Map<Integer, List<Set<Integer>>> frames = new HashMap<>();

  private final SortedSet<Integer> changed = new TreeSet<>();
  private int work;

  DataFlow(JobClass.Method method) {
    this(method, true);
  }

  /** Follows values only on the stack. To read a variable makes one, and to write it uses one. */
  static DataFlow ofStack(JobClass.Method method) {
    return new DataFlow(method, false);
  }

  private DataFlow(JobClass.Method method, boolean followsVariables) {
    this.method = method;
    this.followsVariables = followsVariables;
    flow = new Flow(method.code());
    for (CodeElement element : flow.code) {
      if (element instanceof ExceptionCatch handler) {
        handlers.add(handler);
      }
    }
    List<Set<Integer>> entry = new ArrayList<>();
    for (int slot = 0; slot < method.operands().firstFreeSlot(); slot++) {
      entry.add(
          slot < method.slotOfOperand(method.operandCount()) ? Set.of(parameter(slot)) : Set.of());
    }
    merge(flow.first(), entry);
    while (!changed.isEmpty()) {
      run(changed.removeFirst());
    }
    operands.forEach((at, all) -> {
      for (int i = 0; i < all.size(); i++) {
        for (int origin : all.get(i)) {
          users.computeIfAbsent(origin, _ -> new ArrayList<>()).add(new Operand(at, i));
        }
      }
    });
  }

  /** The origin of what the caller passed in this local variable. */
  static int parameter(int slot) {
    return -1 - slot;
  }

  Instruction instruction(int at) {
    return (Instruction) flow.code.get(at);
  }

  /** The origins of each operand. There are none for an instruction that only passes values on. */
  List<Set<Integer>> operandsOf(int at) {
    return operands.getOrDefault(at, List.of());
  }

  /** In the order of the code. */
  List<Operand> usersOf(int origin) {
    return users.getOrDefault(origin, List.of());
  }

  private void run(int start) {
    List<Set<Integer>> frame = new ArrayList<>(frames.getOrDefault(start, List.of()));
    for (int at = start; at < flow.code.size(); ) {
      for (ExceptionCatch handler : handlers) {
        spend(1);
        if (flow.indexOf(handler.tryStart()) <= at && at < flow.indexOf(handler.tryEnd())) {
          var caught = new ArrayList<>(frame.subList(0, method.operands().firstFreeSlot()));
          caught.add(Set.of());
          merge(flow.indexOf(handler.handler()), caught);
        }
      }
      if (!apply(instruction(at), at, frame)) {
        return;
      }
      List<Integer> next = flow.successors(at);
      if (next.size() != 1 || !flow.jumpersTo(next.getFirst()).isEmpty()) {
        next.forEach(target -> merge(target, frame));
        return;
      }
      at = next.getFirst();
    }
  }

  private void merge(int at, List<Set<Integer>> frame) {
    spend(frame.size());
    List<Set<Integer>> known = frames.get(at);
    if (known == null) {
      frames.put(at, new ArrayList<>(frame));
      changed.add(at);
    } else if (widen(known, frame)) {
      changed.add(at);
    }
  }

  private boolean widen(List<Set<Integer>> known, List<Set<Integer>> more) {
    boolean widened = false;
    for (int i = 0; i < known.size(); i++) {
      spend(more.get(i).size());
      if (!known.get(i).containsAll(more.get(i))) {
        Set<Integer> both = new TreeSet<>(known.get(i));
        both.addAll(more.get(i));
        known.set(i, both);
        widened = true;
      }
    }
    return widened;
  }

  private void spend(int steps) {
    if ((work += steps) > MAX_WORK) {
      throw new IllegalArgumentException(method.owner.place(method, 0) + " is too tangled");
    }
  }

  /** False if the sandbox never gets past this instruction. */
  private boolean apply(Instruction instruction, int at, List<Set<Integer>> frame) {
    switch (instruction) {
      case LoadInstruction load when !followsVariables ->
          compute(at, frame, load.typeKind().slotSize());
      case StoreInstruction store when !followsVariables ->
          compute(at, frame, 0, store.typeKind().slotSize());
      case LoadInstruction load -> push(frame, frame.get(load.slot()), load.typeKind().slotSize());
      case StoreInstruction store ->
          frame.set(store.slot(), pop(frame, store.typeKind().slotSize()));
      case IncrementInstruction increment -> {
        frame.add(frame.get(increment.slot()));
        compute(at, frame, 0, 1);
        frame.set(increment.slot(), Set.of(at));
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
        int tested = flow.isGoto(at) ? 0 : Math.min(2, BaseCase.valuesTested(branch.opcode()));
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

  private void operate(OperatorInstruction operator, int at, List<Set<Integer>> frame) {
    int size = operator.typeKind().slotSize();
    switch (operator.opcode()) {
      case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> compute(at, frame, size, size);
      case LSHL, LSHR, LUSHR -> compute(at, frame, 2, 2, 1);
      case LCMP, DCMPL, DCMPG -> compute(at, frame, 1, 2, 2);
      default -> compute(at, frame, size, size, size);
    }
  }

  private void access(FieldInstruction field, int at, List<Set<Integer>> frame) {
    int size = sizeOf(field.typeSymbol());
    switch (field.opcode()) {
      case GETSTATIC -> compute(at, frame, size);
      case PUTSTATIC -> compute(at, frame, 0, size);
      case GETFIELD -> compute(at, frame, size, 1);
      default -> compute(at, frame, 0, 1, size);
    }
  }

  private void invoke(InvokeInstruction call, int at, List<Set<Integer>> frame) {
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
      compute(at, frame, sizeOf(result), taken.stream().mapToInt(DataFlow::sizeOf).toArray());
    }
  }

  private void compute(int at, List<Set<Integer>> frame, int resultSize, int... operandSizes) {
    List<Set<Integer>> taken = new ArrayList<>();
    for (int i = operandSizes.length - 1; i >= 0; i--) {
      taken.addFirst(pop(frame, operandSizes[i]));
    }
    List<Set<Integer>> known = operands.putIfAbsent(at, taken);
    if (known != null) {
      widen(known, taken);
    }
    push(frame, Set.of(at), resultSize);
  }

  private static void shuffle(Opcode opcode, List<Set<Integer>> frame) {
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

  private static void duplicate(List<Set<Integer>> frame, int count, int below) {
    int top = frame.size();
    frame.addAll(top - count - below, List.copyOf(frame.subList(top - count, top)));
  }

  private static void push(List<Set<Integer>> frame, Set<Integer> value, int size) {
    frame.addAll(Collections.nCopies(size, value));
  }

  private static Set<Integer> pop(List<Set<Integer>> frame, int size) {
    Set<Integer> value = frame.get(frame.size() - size);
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
