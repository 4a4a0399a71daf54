package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.nio.Buffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.Rule;

/**
 * Finds the methods that may write to an array of primitives that their task was given. A write to
 * one that was just made does not count, and one to a parameter is the caller's.
 */
final class ArrayWrites {
  static final Set<Class<?>> ALL =
      Set.of(
          boolean[].class,
          byte[].class,
          short[].class,
          char[].class,
          int[].class,
          long[].class,
          float[].class,
          double[].class);

  private record Place(JobClass.Method method, int at) {}

  /** The instruction there writes to this operand, counting the receiver. */
  private record Write(Place place, int operand, Class<?> kind) {}

  private final Map<JobClass.Method, List<Place>> calls = new HashMap<>();
  private final Set<Write> seen = new HashSet<>();
  private final ArrayDeque<Write> open = new ArrayDeque<>();
  private final Reach reach;
  private final Effects found;

  private ArrayWrites(Reach reach, Effects found) {
    this.reach = reach;
    this.found = found;
  }

  /** Adds the classes of the arrays to those methods' effects. */
  static void find(Reach reach, List<JobClass.Method> methods, Effects found) {
    ArrayWrites finder = new ArrayWrites(reach, found);
    for (JobClass.Method method : methods) {
      for (int at = 0; at < method.code().size(); at++) {
        finder.visit(new Place(method, at));
      }
    }
    while (!finder.open.isEmpty()) {
      finder.follow(finder.open.remove());
    }
  }

  private void visit(Place place) {
    Object element = place.method().code().get(place.at());
    if (element instanceof ArrayStoreInstruction store
        && !place.method().operands().storesToNewArray(place.at())) {
      withElements(store.typeKind()).forEach(array -> add(place, 0, array));
    } else if (element instanceof InvokeInstruction call) {
      switch (reach.checker.check(call)) {
        case Checker.Call(Class<?> owner, Rule rule, var _) -> visit(place, call, owner, rule);
        case Checker.OwnCall(JobClass.Method callee) ->
            calls.computeIfAbsent(callee, _ -> new ArrayList<>()).add(place);
        default -> {}
      }
    }
  }

  private void visit(Place place, InvokeInstruction call, Class<?> owner, Rule rule) {
    if (rule.has("writes")) {
      ClassDesc target = call.typeSymbol().parameterType(rule.number("writes"));
      int operand = rule.number("writes") + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
      for (Class<?> array :
          target.isArray() ? withElements(TypeKind.from(target.componentType())) : ALL) {
        add(place, operand, array);
      }
    }
    // A buffer may wrap any array.
    if (Buffer.class.isAssignableFrom(owner)
        && call.name().stringValue().matches("put.*|compact")) {
      found.of(place.method()).addAll(ALL);
    }
  }

  private void add(Place place, int operand, Class<?> kind) {
    Write write = new Write(place, operand, kind);
    if (seen.add(write)) {
      open.add(write);
    }
  }

  private void follow(Write write) {
    JobClass.Method method = write.place.method;
    // Libraries are large, and their flow takes time to follow.
    List<Set<Integer>> operands =
        reach.classes.isAuthors(method.owner.name)
            ? method.values().operandsOf(write.place.at)
            : List.of();
    if (write.operand >= operands.size()) {
      found.of(method).add(write.kind);
      return;
    }
    for (int origin : operands.get(write.operand)) {
      if (origin >= 0
          ? !makesArray(new Place(method, origin))
          : method.isVirtual() || reach.isCalledFromOutside(method)) {
        found.of(method).add(write.kind);
      } else if (origin < 0) {
        calls
            .getOrDefault(method, List.of())
            .forEach(call -> add(call, method.operandOf(origin), write.kind));
      }
    }
  }

  private static boolean makesArray(Place place) {
    Instruction instruction = place.method().values().instruction(place.at());
    if (!(instruction instanceof InvokeInstruction call)) {
      return instruction.opcode() == Opcode.NEWARRAY;
    }
    return call.owner().asSymbol().isArray()
        ? call.name().equalsString("clone")
        : call.owner().name().equalsString("java/util/Arrays")
            && call.name().stringValue().startsWith("copyOf");
  }

  /** One instruction stores to both byte and boolean arrays. */
  private static List<Class<?>> withElements(TypeKind element) {
    return element == TypeKind.BYTE
        ? List.of(byte[].class, boolean[].class)
        : ALL.stream().filter(array -> TypeKind.from(array.getComponentType()) == element).toList();
  }
}
