package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.util.HashSet;
import java.util.Set;

/** Lets {@link IdentityHashes} see the calls that ask for a hash code, other than for a table. */
final class HashSites {
  private HashSites() {}

  /** Writes the instruction, which {@code itself} does, with what goes before and after it. */
  static void write(Site site, StaticPlan plan, CodeBuilder code, Runnable itself) {
    if (asks(site, plan.reach) && !isOnlyKept(site, plan, new HashSet<>())) {
      Support.call(code, IdentityHashes.class, "asking");
      itself.run();
      Support.call(code, IdentityHashes.class, "asked");
    } else if (mayPrintAnObject(site, plan.reach)) {
      Support.call(code.iconst_1(), IdentityHashes.class, "printing");
      itself.run();
      Support.call(code.iconst_0(), IdentityHashes.class, "printing");
    } else {
      itself.run();
    }
  }

  private static boolean mayPrintAnObject(Site site, Reach reach) {
    JobClass.Method method = site.method();
    return site.instruction() instanceof InvokeInstruction call
        && (prints(call) || makesAText(call))
        && reach.classes.isAuthors(method.owner.name)
        && !method.name.equals("<clinit>")
        && method.code().stream().anyMatch(it -> it instanceof InvokeInstruction any && prints(any))
        && isOnlyPrinted(site.at(), method.values());
  }

  private static boolean isOnlyPrinted(int at, DataFlow values) {
    return values.instruction(at) instanceof InvokeInstruction call
        && (prints(call)
            || (makesAText(call)
                && values.usersOf(at).stream()
                    .allMatch(user -> user.at() > at && isOnlyPrinted(user.at(), values))));
  }

  private static boolean prints(InvokeInstruction call) {
    return call.owner().name().equalsString("java/io/PrintStream");
  }

  /** A concatenation, or one of the JDK's calls that shows an object. */
  private static boolean makesAText(InvokeInstruction call) {
    String name = call.name().stringValue();
    return call.type().stringValue().endsWith(")Ljava/lang/String;")
        && (name.startsWith(Desugar.HELPER)
            || (call.owner().asInternalName().matches("java/(lang/String|util/Arrays)")
                && name.matches("valueOf|format(ted)?|toString|deepToString")));
  }

  private static boolean asks(Site site, Reach reach) {
    JobClass.Method method = site.method();
    if (!(site.instruction() instanceof InvokeInstruction call)
        || !call.name().stringValue().matches("hash|hashCode|deepHashCode")
        || reach.classes.isTrusted(method.owner.name)
        || isAPartOfHashCode(method)
        || (!reach.classes.isAuthors(method.owner.name) && isCollection(method.owner, reach))) {
      return false;
    }
    String owner = call.owner().asInternalName();
    return call.opcode() == Opcode.INVOKESTATIC
        ? call.type().stringValue().contains("Ljava/lang/Object;")
            && (owner.startsWith("java/") || reach.classes.isTrusted(owner))
        : call.name().equalsString("hashCode") && !owner.equals("java/lang/String");
  }

  private static boolean isCollection(JobClass type, Reach reach) {
    return reach.classes.ancestry(type).platform().stream().anyMatch(KeyKinds::isCollection);
  }

  /** What such a method works out is taken to go into the result of {@code hashCode} alone. */
  private static boolean isAPartOfHashCode(JobClass.Method method) {
    JobClass.Method hashCode = method.owner.methods.get("hashCode()I");
    return method.name.matches("hashCode|lambda\\$hashCode\\$.*")
        || (method.name.startsWith(Desugar.HELPER)
            && hashCode != null
            && hashCode.code().stream()
                .anyMatch(it ->
                    it instanceof InvokeInstruction call && call.name().equalsString(method.name)));
  }

  /**
   * Whether the result goes only into fields that just {@code hashCode} and {@code equals} read.
   */
  private static boolean isOnlyKept(Site site, StaticPlan plan, Set<Integer> seen) {
    DataFlow values = site.method().values();
    return !seen.add(site.at())
        || values.usersOf(site.at()).stream()
            .allMatch(user -> {
              Instruction use = values.instruction(user.at());
              return use instanceof OperatorInstruction
                  ? isOnlyKept(new Site(site.method(), user.at()), plan, seen)
                  : use.opcode() == Opcode.PUTFIELD
                      && plan.reach.checker.check(use)
                          instanceof Checker.OwnField(JobClass.Field field)
                      && plan.tasks.accessesOf(field).stream().allMatch(HashSites::showsNothing);
            });
  }

  private static boolean showsNothing(Site access) {
    return access.instruction().opcode() == Opcode.PUTFIELD
        || access.method().name.matches("hashCode|equals");
  }
}
