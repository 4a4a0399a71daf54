package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.Conversions;
import quarry.runtime.sandbox.classes.HashUses;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Platform;

/**
 * Finds out whether any code that a job reaches may tell two equal, immutable objects apart. Most
 * jobs' cannot, and their small tasks and values are spared the cost of keeping identities.
 */
final class Comparisons {
  /**
   * The JDK's methods whose result may turn on an {@code ==} between their arguments, and those
   * that wrap a set or map, since a wrapper equals itself whatever its keys say.
   */
  private static final Pattern COMPARING =
      Pattern.compile(
          "java/util/(Objects.compare|Arrays.(compare|mismatch)"
              + "|concurrent/atomic/AtomicReference.compareAndSet"
              + "|Collections.unmodifiable\\w*(Set|Map))");

  private Comparisons() {}

  /** A lambda's own {@code equals} does not count: lambdas keep their identity in any job. */
  static boolean anyOfObjects(Reach reach) {
    var hashUses = new HashUses(reach);
    return reach.present().stream()
        .filter(type -> !type.name.contains(AddedNames.LAMBDA))
        .flatMap(type -> type.methods.values().stream())
        .filter(reach::isReached)
        .anyMatch(
            method -> isOwnEquals(method) || comparesObjects(method, reach.classes, hashUses));
  }

  /** It may deny that a copy is equal, where the JDK's hash tables would not have asked. */
  private static boolean isOwnEquals(JobClass.Method method) {
    if (!method.signature().equals("equals(Ljava/lang/Object;)Z")) {
      return false;
    } else if (!method.owner.isRecord()) {
      return true;
    }
    List<?> code = method.code().stream().filter(Instruction.class::isInstance).toList();
    return !(code.size() == 4
        && code.get(2) instanceof InvokeInstruction call
        && call.name().stringValue().startsWith(AddedNames.HELPER)); // As javac writes it.
  }

  private static boolean comparesObjects(
      JobClass.Method method, JobClasses classes, HashUses hashUses) {
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof Instruction test
          && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE)) {
        if (method.values().operandsOf(at).stream()
            .allMatch(
                side -> side.stream().anyMatch(o -> mayBeCopied(method.typeOf(o), classes)))) {
          return true;
        }
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && COMPARING.matcher(call.owner().asInternalName() + "." + call.name()).matches()
          && call.type().stringValue().contains("Ljava/")) {
        return true;
      } else if (hashUses.of(method, at).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Arrays, and objects of a job's classes that are no records, keep their identity in any job. */
  private static boolean mayBeCopied(ClassDesc type, JobClasses classes) {
    if (type.isArray() || type.isPrimitive()) {
      return false;
    }
    JobClass own = classes.find(Platform.internalName(type));
    return own != null
        ? own.isRecord() || own.is(AccessFlag.INTERFACE)
        : !(type.equals(ConstantDescs.CD_Class) || Conversions.isBox(type));
  }
}
