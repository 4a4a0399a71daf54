package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.api.Step;
import quarry.runtime.sandbox.classes.Callees;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.Platform;

/**
 * Finds the kinds of object that each record's code may write to, over the graph of possible calls.
 */
final class Footprints {
  /** Among the kinds: the code reads a static field that is not a final number or string. */
  static final Class<?> STATIC_READ = Readable.class;

  private final Reach reach;
  private final Callees callees;

  /**
   * The classes of the primitive arrays written, {@code Object} for any other object, and {@code
   * Class} for a static field. By method, or by the signature of a virtual call, which stands for
   * all that it may reach.
   */
  private final Map<Object, Set<Class<?>>> written = new HashMap<>();

  private final Map<Object, List<Object>> callers = new HashMap<>();

  /** What the JDK may call back from any task. */
  private final Set<Class<?>> writtenByCallbacks = new HashSet<>();

  Footprints(Reach reach) {
    this.reach = reach;
    callees = new Callees(reach);
    List<JobClass.Method> methods =
        reach.present().stream()
            .flatMap(type -> type.methods.values().stream())
            .filter(reach::isReached)
            .toList();
    methods.forEach(this::visit);
    ArrayWrites.find(reach, methods, (method, array) -> by(method).add(array));
    ArrayDeque<Object> changed = new ArrayDeque<>(written.keySet());
    while (!changed.isEmpty()) {
      Object callee = changed.remove();
      for (Object caller : callers.getOrDefault(callee, List.of())) {
        if (by(caller).addAll(by(callee))) {
          changed.add(caller);
        }
      }
    }
    for (JobClass.Method method : methods) {
      if (reach.isCalledFromOutside(method) && !isForTheEngine(method)) {
        writtenByCallbacks.addAll(by(method));
      }
    }
  }

  Set<Class<?>> of(JobClass type) {
    Set<Class<?>> arrays = new HashSet<>(writtenByCallbacks);
    for (JobClass supertype : reach.classes.ancestry(type).own()) {
      supertype.methods.values().stream()
          .filter(reach::isCalledFromOutside)
          .forEach(method -> arrays.addAll(by(method)));
    }
    return Set.copyOf(arrays);
  }

  /** No method of the JDK returns a step, or is named so. */
  private static boolean isForTheEngine(JobClass.Method method) {
    return method.type.returnType().equals(Platform.describe(Step.class))
        || method.name.equals("check");
  }

  private Set<Class<?>> by(Object node) {
    return written.computeIfAbsent(node, _ -> new HashSet<>());
  }

  private void calls(Object caller, Object callee) {
    callers.computeIfAbsent(callee, _ -> new ArrayList<>()).add(caller);
  }

  private void visit(JobClass.Method method) {
    if (method.isVirtual()) {
      calls(method.signature(), method);
    }
    for (Object element : method.code()) {
      if (element instanceof InvokeInstruction call) {
        visit(method, call);
      } else if (element instanceof Instruction store && changesAnObject(store)) {
        by(method).add(store.opcode() == Opcode.PUTSTATIC ? Class.class : Object.class);
      } else if (element instanceof FieldInstruction load && readsStaticState(load)) {
        by(method).add(STATIC_READ);
      }
    }
  }

  private boolean readsStaticState(FieldInstruction load) {
    boolean isFixed =
        load.typeSymbol().isPrimitive() || load.typeSymbol().equals(ConstantDescs.CD_String);
    return load.opcode() == Opcode.GETSTATIC
        && reach.checker.check(load) instanceof Checker.OwnField(JobClass.Field field)
        && !field.isPerTask()
        && !(isFixed && field.is(AccessFlag.FINAL));
  }

  private boolean changesAnObject(Instruction store) {
    return switch (store.opcode()) {
      case AASTORE -> true;
      case PUTSTATIC, PUTFIELD ->
          !(reach.checker.check(store) instanceof Checker.OwnField(JobClass.Field field)
              && (field.isPerTask() || field.is(AccessFlag.FINAL)));
      default -> false;
    };
  }

  private void visit(JobClass.Method method, InvokeInstruction call) {
    Checker.Use use = reach.checker.check(call);
    if (callees.mayCallBack(call, use)
        || (use instanceof Checker.Call jdk && jdk.rule().has("writes"))) {
      by(method).add(Object.class);
    }
    // Any task may use this collector, whose map may offer any array as a group's accumulator.
    if (call.name().equalsString("groupingBy") && call.typeSymbol().parameterCount() == 3) {
      writtenByCallbacks.addAll(ArrayWrites.ALL);
    }
    if (call.opcode() != Opcode.INVOKESTATIC) {
      calls(method, call.name().stringValue() + call.type().stringValue());
    }
    if (use instanceof Checker.OwnCall(JobClass.Method callee)) {
      calls(method, callee);
    }
  }
}
