package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.nio.Buffer;
import java.util.List;
import java.util.Set;
import quarry.runtime.sandbox.WriteTracer.Place;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.Rule;

/** Finds the instructions that write to an array of primitives. */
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

  private final Reach reach;
  private final WriteTracer writes;

  private ArrayWrites(Reach reach, WriteTracer writes) {
    this.reach = reach;
    this.writes = writes;
  }

  /** Adds each, with the class of the array. */
  static void find(Reach reach, List<JobClass.Method> methods, WriteTracer writes) {
    ArrayWrites finder = new ArrayWrites(reach, writes);
    for (JobClass.Method method : methods) {
      for (int at = 0; at < method.code().size(); at++) {
        finder.visit(new Place(method, at));
      }
    }
  }

  private void visit(Place place) {
    Object element = place.method().code().get(place.at());
    if (element instanceof ArrayStoreInstruction store
        && !place.method().operands().storesToNewArray(place.at())) {
      withElements(store.typeKind()).forEach(array -> writes.add(place, 0, array));
    } else if (element instanceof InvokeInstruction call
        && reach.checker.check(call) instanceof Checker.Call(Class<?> owner, Rule rule, var _)) {
      visit(place, call, owner, rule);
    }
  }

  private void visit(Place place, InvokeInstruction call, Class<?> owner, Rule rule) {
    if (rule.has("writes")) {
      ClassDesc target = call.typeSymbol().parameterType(rule.number("writes"));
      int operand = rule.number("writes") + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
      for (Class<?> array :
          target.isArray() ? withElements(TypeKind.from(target.componentType())) : ALL) {
        writes.add(place, operand, array);
      }
    }
    if (writesToABuffer(owner, call.name().stringValue())) {
      ALL.forEach(array -> writes.blame(place.method(), array));
    }
  }

  /** A buffer may wrap any array. */
  static boolean writesToABuffer(Class<?> owner, String method) {
    return Buffer.class.isAssignableFrom(owner) && method.matches("put.*|compact");
  }

  static boolean makesArray(Place place) {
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
