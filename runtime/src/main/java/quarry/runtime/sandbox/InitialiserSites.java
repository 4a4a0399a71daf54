package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checks that precede a use of a class whose initialiser plain Java may run just then.
 * {@link InitialiserOrder} says which classes need them.
 */
final class InitialiserSites {
  private final Reach reach;

  /** By class, the slots of the scratch space that its first use overwrites. */
  private final Map<JobClass, Set<Integer>> overwritten = new HashMap<>();

  /** The classes that may be in a cycle of initialisers which the code does not show. */
  private final Set<JobClass> reentrant = new HashSet<>();

  InitialiserSites(Reach reach) {
    this.reach = reach;
  }

  void addOverwrite(JobClass used, StaticPlan.Slot slot) {
    overwritten.computeIfAbsent(used, _ -> new TreeSet<>()).add(slot.index());
  }

  boolean isOverwritten(StaticPlan.Slot slot) {
    return overwritten.values().stream().anyMatch(slots -> slots.contains(slot.index()));
  }

  void addReentrant(JobClass type) {
    reentrant.add(type);
  }

  void writeBefore(Site site, CodeBuilder code) {
    JobClass used =
        overwritten.isEmpty() && reentrant.isEmpty() ? null : classUsedBy(site.instruction());
    if (used == null) {
      return;
    }
    boolean isInitialiser = site.method().name.equals("<clinit>");
    if (reentrant.contains(used)
        && site.instruction().opcode() == Opcode.GETSTATIC
        && !(isInitialiser && site.method().owner == used)) {
      Support.call(code.ldc(used.name), Initialising.class, "reading");
    }
    for (int slot : isInitialiser ? Set.<Integer>of() : overwritten.getOrDefault(used, Set.of())) {
      Support.call(code.ldc(used.displayName()).loadConstant(slot), Statics.class, "mayOverwrite");
    }
  }

  /** The JDK initialises an enum whose class it is given. */
  private @Nullable JobClass classUsedBy(Instruction instruction) {
    if (instruction instanceof NewObjectInstruction creation) {
      return reach.classes.find(creation.className().asInternalName());
    } else if (instruction instanceof ConstantInstruction.LoadConstantInstruction load
        && load.constantEntry() instanceof ClassEntry type) {
      return reach.classes.find(type.asInternalName());
    }
    return switch (reach.checker.check(instruction)) {
      case Checker.OwnField(JobClass.Field field) when field.isStatic() -> field.owner();
      case Checker.OwnCall(JobClass.Method callee)
          when instruction.opcode() == Opcode.INVOKESTATIC ->
          callee.owner;
      default -> null;
    };
  }
}
