package quarry.runtime.sandbox.classes;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.util.ArrayList;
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
public final class DataFlow {
  /** The operand with this index, counting the receiver, of the instruction at {@code at}. */
  public record Operand(int at, int index) {}

  private static final int MAX_WORK = 50_000_000;

  public final Flow flow;

  private final JobClass.Method method;
  private final FrameEffects<Set<Integer>> effects;
  private final List<ExceptionCatch> handlers = new ArrayList<>();
  private final Map<Integer, List<Set<Integer>>> operands = new TreeMap<>();
  private final Map<Integer, List<Operand>> users = new HashMap<>();

  /** The local variables and then the stack, at each instruction that is jumped to. */
  private final Map<Integer, List<Set<Integer>>> frames = new HashMap<>();

  private final SortedSet<Integer> changed = new TreeSet<>();
  private int work;

  DataFlow(JobClass.Method method) {
    this.method = method;
    effects = new FrameEffects<>(this::take);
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
  public static int parameter(int slot) {
    return -1 - slot;
  }

  public Instruction instruction(int at) {
    return (Instruction) flow.code.get(at);
  }

  /** The origins of each operand. There are none for an instruction that only passes values on. */
  public List<Set<Integer>> operandsOf(int at) {
    return operands.getOrDefault(at, List.of());
  }

  /** In the order of the code. */
  public List<Operand> usersOf(int origin) {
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
      if (!effects.apply(instruction(at), at, frame)) {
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

  private Set<Integer> take(int at, List<Set<Integer>> taken) {
    List<Set<Integer>> known = operands.putIfAbsent(at, taken);
    if (known != null) {
      widen(known, taken);
    }
    return Set.of(at);
  }
}
