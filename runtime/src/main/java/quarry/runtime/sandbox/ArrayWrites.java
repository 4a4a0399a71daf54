package quarry.runtime.sandbox;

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
import java.util.stream.Collectors;
import quarry.api.Step;

/**
 * Finds which classes of primitive array a task may write to, other than arrays that the writing
 * method has just made. A task that cannot write to an array needs no copy of it, and no guard.
 */
final class ArrayWrites {
  private static final Set<Class<?>> ALL =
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

  /** By method, or by the signature of a virtual call, which stands for all that it may reach. */
  private final Map<Object, Set<Class<?>>> written = new HashMap<>();

  private final Map<Object, List<Object>> callers = new HashMap<>();

  /** What the JDK may call back from any task. */
  private final Set<Class<?>> writtenByCallbacks = new HashSet<>();

  ArrayWrites(Reach reach) {
    this.reach = reach;
    List<JobClass.Method> methods =
        reach.present().stream()
            .flatMap(type -> type.methods.values().stream())
            .filter(reach::isReached)
            .toList();
    methods.forEach(this::visit);
    ArrayDeque<Object> changed = new ArrayDeque<>(written.keySet());
    while (!changed.isEmpty()) {
      Object callee = changed.remove();
      for (Object caller : callers.getOrDefault(callee, List.of())) {
        if (of(caller).addAll(of(callee))) {
          changed.add(caller);
        }
      }
    }
    for (JobClass.Method method : methods) {
      if (reach.isCalledFromOutside(method) && !isForTheEngine(method)) {
        writtenByCallbacks.addAll(of(method));
      }
    }
  }

  /** What may be written while the engine runs an object of this class. */
  Set<Class<?>> by(JobClass type) {
    Set<Class<?>> all = new HashSet<>(writtenByCallbacks);
    for (JobClass supertype : reach.classes.ancestry(type).own()) {
      supertype.methods.values().stream()
          .filter(reach::isCalledFromOutside)
          .forEach(method -> all.addAll(of(method)));
    }
    return Set.copyOf(all);
  }

  /** No method of the JDK returns a step, or is named so. */
  private static boolean isForTheEngine(JobClass.Method method) {
    return method.type.returnType().equals(Platform.describe(Step.class))
        || method.name.equals("check");
  }

  private Set<Class<?>> of(Object node) {
    return written.computeIfAbsent(node, _ -> new HashSet<>());
  }

  private void calls(Object caller, Object callee) {
    callers.computeIfAbsent(callee, _ -> new ArrayList<>()).add(caller);
  }

  private void visit(JobClass.Method method) {
    if (method.isVirtual()) {
      calls(method.signature(), method);
    }
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof ArrayStoreInstruction store) {
        if (!method.operands().storesToNewArray(at)) {
          of(method).addAll(withElements(store.typeKind()));
        }
      } else if (method.code().get(at) instanceof InvokeInstruction call) {
        visit(method, call);
      }
    }
  }

  private void visit(JobClass.Method method, InvokeInstruction call) {
    String name = call.name().stringValue();
    if (call.opcode() != Opcode.INVOKESTATIC) {
      calls(method, name + call.type().stringValue());
    }
    Checker.Use use = reach.checker.check(call);
    if (use instanceof Checker.OwnCall(JobClass.Method callee)) {
      calls(method, callee);
    } else if (use instanceof Checker.Call(Class<?> owner, Rule rule, var _)) {
      if (rule.has("writes")) {
        ClassDesc target = call.typeSymbol().parameterType(rule.number("writes"));
        of(method)
            .addAll(target.isArray() ? withElements(TypeKind.from(target.componentType())) : ALL);
      }
      // A buffer may wrap any array.
      if (Buffer.class.isAssignableFrom(owner) && name.matches("put.*|compact")) {
        of(method).addAll(ALL);
      }
    }
  }

  /** One instruction stores to both byte and boolean arrays. */
  private static Set<Class<?>> withElements(TypeKind element) {
    return element == TypeKind.BYTE
        ? Set.of(byte[].class, boolean[].class)
        : ALL.stream()
            .filter(array -> TypeKind.from(array.getComponentType()) == element)
            .collect(Collectors.toSet());
  }
}
