package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.AddedNames;

/** Which of a job's classes the JVM initialises for an instruction, by JVMS 5.5. */
public final class Triggers {
  private Triggers() {}

  /**
   * Supertypes come first. Those that the method's own class needed are left out, since its code
   * cannot run before they have begun. So is all for a lambda's class, which only calls its host.
   */
  public static List<JobClass> of(Instruction instruction, JobClass.Method method, Reach reach) {
    JobClass target = targetOf(instruction, reach);
    if (target == null || target == method.owner || method.owner.name.contains(AddedNames.LAMBDA)) {
      return List.of();
    }
    List<JobClass> begun = initialisedWith(method.owner, reach.classes);
    return initialisedWith(target, reach.classes).stream()
        .filter(type -> !begun.contains(type))
        .toList();
  }

  /** In the JVM's order, so the class itself comes last. */
  public static List<JobClass> initialisedWith(JobClass type, JobClasses classes) {
    if (type.is(AccessFlag.INTERFACE)) {
      return List.of(type);
    }
    Set<JobClass> order = new LinkedHashSet<>();
    addAfterSupertypes(type, classes, order);
    return order.stream()
        .filter(it -> !it.is(AccessFlag.INTERFACE) || hasDefaultMethod(it))
        .toList();
  }

  private static void addAfterSupertypes(
      @Nullable JobClass type, JobClasses classes, Set<JobClass> order) {
    if (type != null && !order.contains(type)) {
      addAfterSupertypes(classes.find(type.superName), classes, order);
      type.interfaceNames.forEach(name -> addAfterSupertypes(classes.find(name), classes, order));
      order.add(type);
    }
  }

  private static boolean hasDefaultMethod(JobClass type) {
    return type.methods.values().stream()
        .anyMatch(method -> !method.is(AccessFlag.ABSTRACT) && !method.is(AccessFlag.STATIC));
  }

  private static @Nullable JobClass targetOf(Instruction instruction, Reach reach) {
    return switch (instruction.opcode()) {
      case NEW ->
          reach.classes.find(((NewObjectInstruction) instruction).className().asInternalName());
      case GETSTATIC, PUTSTATIC, INVOKESTATIC ->
          switch (reach.checker.check(instruction)) {
            case Checker.OwnField(JobClass.Field field) -> field.owner();
            case Checker.OwnCall(JobClass.Method callee) -> callee.owner;
            default -> null;
          };
      default -> null;
    };
  }
}
