package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.api.Step;

/**
 * Works out each class's {@link Handover.Footprint}, over the graph of the calls that may happen.
 */
final class Footprints {
  private static final Set<String> OBJECT_METHODS =
      Set.of("equals(Ljava/lang/Object;)Z", "hashCode()I", "toString()Ljava/lang/String;");

  private final Reach reach;

  /**
   * The classes of the arrays written and the names of the fields read. By method, or by the
   * signature of a virtual call, which stands for all that it may reach.
   */
  private final Map<Object, Set<Object>> touched = new HashMap<>();

  private final Map<Object, List<Object>> callers = new HashMap<>();

  /** The methods that make each lambda, which may then read for them. */
  private final Map<Object, List<Object>> makers = new HashMap<>();

  /** What the JDK may call back from any task. */
  private final Set<Class<?>> writtenByCallbacks = new HashSet<>();

  Footprints(Reach reach) {
    this.reach = reach;
    List<JobClass.Method> methods =
        reach.present().stream()
            .flatMap(type -> type.methods.values().stream())
            .filter(reach::isReached)
            .toList();
    methods.forEach(this::visit);
    ArrayWrites.find(reach, methods, (method, array) -> by(method).add(array));
    ArrayDeque<Object> changed = new ArrayDeque<>(touched.keySet());
    while (!changed.isEmpty()) {
      Object callee = changed.remove();
      for (Object caller : callers.getOrDefault(callee, List.of())) {
        if (by(caller).addAll(by(callee))) {
          changed.add(caller);
        }
      }
      for (Object maker : makers.getOrDefault(callee, List.of())) {
        if (by(maker).addAll(by(callee).stream().filter(String.class::isInstance).toList())) {
          changed.add(maker);
        }
      }
    }
    for (JobClass.Method method : methods) {
      if (reach.isCalledFromOutside(method) && !isForTheEngine(method)) {
        ArrayWrites.ALL.stream().filter(by(method)::contains).forEach(writtenByCallbacks::add);
      }
    }
  }

  Handover.Footprint of(JobClass type) {
    Set<Class<?>> arrays = new HashSet<>(writtenByCallbacks);
    Set<String> fields = new HashSet<>();
    for (JobClass supertype : reach.classes.ancestry(type).own()) {
      for (JobClass.Method method : supertype.methods.values()) {
        for (Object item : reach.isCalledFromOutside(method) ? by(method) : Set.of()) {
          if (item instanceof Class<?> array) {
            arrays.add(array);
          } else if (isForTheEngine(method)) {
            fields.add((String) item);
          }
        }
      }
    }
    return new Handover.Footprint(Set.copyOf(arrays), Set.copyOf(fields));
  }

  /** No method of the JDK returns a step, or is named so. */
  private static boolean isForTheEngine(JobClass.Method method) {
    return method.type.returnType().equals(Platform.describe(Step.class))
        || method.name.equals("check");
  }

  private Set<Object> by(Object node) {
    return touched.computeIfAbsent(node, _ -> new HashSet<>());
  }

  private void calls(Object caller, Object callee) {
    callers.computeIfAbsent(callee, _ -> new ArrayList<>()).add(caller);
  }

  private void visit(JobClass.Method method) {
    if (method.isVirtual()) {
      calls(method.signature(), method);
    }
    if (passesItselfOn(method)) {
      method.owner.instanceFields().forEach(field -> by(method).add(field.id()));
    }
    for (Object element : method.code()) {
      if (element instanceof InvokeInstruction call) {
        visit(method, call);
      } else if (element instanceof FieldInstruction access) {
        visit(method, access);
      }
    }
  }

  /** Whether the method of a record lets other code, which may read anything, have the record. */
  private boolean passesItselfOn(JobClass.Method method) {
    if (!method.owner.isRecord()
        || method.is(AccessFlag.STATIC)
        || method.name.equals("<init>")
        || method.owner.instanceFields().stream().allMatch(field -> field.type().isPrimitive())
        || method.owner.name.contains(Lambdas.NAME_PART)
        || !reach.classes.isAuthors(method.owner.name)) {
      return false;
    }
    DataFlow values = method.values();
    return !values.usersOf(DataFlow.parameter(0)).stream()
        .allMatch(user ->
            values.instruction(user.at()) instanceof InvokeInstruction call
                ? call.name().equalsString(Lambdas.FACTORY)
                    || (user.index() == 0 && isOwnMethod(call, method.owner))
                : values.instruction(user.at()).opcode() == Opcode.GETFIELD);
  }

  private static boolean isOwnMethod(InvokeInstruction call, JobClass owner) {
    return call.opcode() != Opcode.INVOKESTATIC
        && call.owner().asInternalName().equals(owner.name)
        && !OBJECT_METHODS.contains(call.name().stringValue() + call.type().stringValue());
  }

  private void visit(JobClass.Method method, FieldInstruction access) {
    if (access.opcode() == Opcode.GETFIELD
        && !access.typeSymbol().isPrimitive()
        && reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
        && field.owner().isRecord()
        && reach.classes.isAuthors(field.owner().name)) {
      by(method).add(field.id());
    }
  }

  private void visit(JobClass.Method method, InvokeInstruction call) {
    String name = call.name().stringValue();
    // These are callbacks, and would make every task a reader of every record.
    if (call.opcode() != Opcode.INVOKESTATIC
        && !OBJECT_METHODS.contains(name + call.type().stringValue())) {
      calls(method, name + call.type().stringValue());
    }
    if (reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)) {
      calls(method, callee);
      if (name.equals(Lambdas.FACTORY)) {
        for (JobClass.Method body : callee.owner.methods.values()) {
          makers.computeIfAbsent(body, _ -> new ArrayList<>()).add(method);
        }
      }
    }
  }
}
