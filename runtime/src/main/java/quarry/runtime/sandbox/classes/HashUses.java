package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Locale;
import java.util.regex.Pattern;

/** Finds the calls whose hash code stands for its object, and so must not collide. */
public final class HashUses {
  private static final Pattern HASHING =
      Pattern.compile(
          ".*\\.hashCode\\(\\)I|java/(lang/System.identityH|util/Objects.h)ashCode\\(.*");

  private HashUses() {}

  /**
   * Whether this instruction gives a hash code that is then ordered, boxed, or kept or returned
   * under a name that does not call it a hash. One that only picks a bucket may collide. Libraries
   * that keep such codes allow for collisions.
   */
  public static boolean tellsObjectsApart(JobClass.Method method, int at, JobClasses classes) {
    return method.code().get(at) instanceof InvokeInstruction call
        && call.name().stringValue().endsWith("ashCode")
        && HASHING
            .matcher(call.owner().asInternalName() + "." + call.name() + call.type())
            .matches()
        && (classes.isAuthors(method.owner.name) || method.name.equals("compareTo"))
        && !method.name.equals("hashCode")
        && method.values().operandsOf(at).size() == 1
        && method.values().usersOf(at).stream().anyMatch(use -> tellsApart(method, use));
  }

  private static boolean namesAHash(String name) {
    return name.toLowerCase(Locale.ROOT).contains("hash");
  }

  private static boolean tellsApart(JobClass.Method method, DataFlow.Operand use) {
    Instruction user = method.values().instruction(use.at());
    if (user instanceof InvokeInstruction call) {
      int parameter = use.index() - (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
      return call.name().stringValue().startsWith("compare")
          || (parameter >= 0 && !call.typeSymbol().parameterType(parameter).isPrimitive());
    }
    return switch (user.opcode()) {
      case ISUB, IF_ICMPLT, IF_ICMPLE, IF_ICMPGT, IF_ICMPGE -> true;
      case I2L ->
          method.values().usersOf(use.at()).stream()
              .filter(it -> method.values().instruction(it.at()).opcode() != Opcode.I2L)
              .anyMatch(it -> tellsApart(method, it));
      case PUTFIELD -> !namesAHash(((FieldInstruction) user).name().stringValue());
      case IRETURN, LRETURN, ARETURN -> method.is(AccessFlag.SYNTHETIC) || !namesAHash(method.name);
      default -> false;
    };
  }
}
