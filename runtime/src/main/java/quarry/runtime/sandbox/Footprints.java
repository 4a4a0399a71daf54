package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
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
  private final Reach reach;
  private final Callees callees;

  /**
   * The classes of the primitive arrays written, {@code Object} for any other object, and {@code
   * Class} for a static field. By method, or by the signature of a virtual call, which stands for
   * all that it may reach.
   */
  private final Effects written = new Effects();

  /** What the JDK may call back from any task. */
  private final Set<Class<?>> writtenByCallbacks = new HashSet<>();

  Footprints(Reach reach) {
    this.reach = reach;
    callees = new Callees(reach);
    List<JobClass.Method> methods = reach.methods();
    methods.forEach(this::visit);
    ArrayWrites.find(reach, methods, written);
    written.spread();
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
    return written.of(node);
  }

  private void visit(JobClass.Method method) {
    if (method.isVirtual()) {
      written.calls(method.signature(), method);
    }
    for (Object element : method.code()) {
      if (element instanceof InvokeInstruction call) {
        visit(method, call);
      } else if (element instanceof Instruction store && changesAnObject(store)) {
        by(method).add(store.opcode() == Opcode.PUTSTATIC ? Class.class : Object.class);
      }
    }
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
      written.calls(method, call.name().stringValue() + call.type().stringValue());
    }
    if (use instanceof Checker.OwnCall(JobClass.Method callee)) {
      written.calls(method, callee);
    }
  }
}
