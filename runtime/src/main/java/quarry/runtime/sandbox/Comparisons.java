package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.Conversions;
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
    return reach.present().stream()
        .filter(type -> !type.name.contains(AddedNames.LAMBDA))
        .flatMap(type -> type.methods.values().stream())
        .filter(reach::isReached)
        .anyMatch(method -> isOwnEquals(method) || comparesObjects(method, reach.classes));
  }

  /**
   * The records whose identity may decide something, unless it is a static object's. The short cut
   * in an {@code equals} decides nothing.
   */
  static Set<String> ofRecords(Reach reach) {
    Set<String> records = new HashSet<>();
    for (JobClass.Method method : reach.methods()) {
      if (!reach.classes.isAuthors(method.owner.name) || method.name.equals("equals")) {
        continue;
      }
      for (int at = 0; at < method.code().size(); at++) {
        // A new map has no operands, and so may be for any class.
        if (isSameTest(method, at)
            || (method.code().get(at) instanceof NewObjectInstruction made
                && made.className().name().equalsString(Platform.STAND_INS + "IdentityHashMap"))) {
          List<Set<Integer>> sides = method.values().operandsOf(at);
          reach.present().stream()
              .filter(type ->
                  type.isRecord()
                      && sides.stream()
                          .allMatch(side ->
                              side.stream().anyMatch(it -> mayBe(type, method, it, reach.classes))))
              .forEach(type -> records.add(type.displayName()));
        }
      }
    }
    return records;
  }

  private static boolean mayBe(
      JobClass record, JobClass.Method method, int origin, JobClasses classes) {
    ClassDesc type = method.castTypeOf(origin);
    boolean isConstant =
        origin >= 0
            && (method.code().get(origin) instanceof ConstantInstruction
                || method.values().instruction(origin).opcode() == Opcode.GETSTATIC);
    return !isConstant
        && (type.equals(ConstantDescs.CD_Object)
            || classes.ancestry(record).own().stream().anyMatch(it -> it.type().equals(type)));
  }

  private static boolean isSameTest(JobClass.Method method, int at) {
    return method.code().get(at) instanceof Instruction test
        && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE);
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

  private static boolean comparesObjects(JobClass.Method method, JobClasses classes) {
    for (int at = 0; at < method.code().size(); at++) {
      if (isSameTest(method, at)) {
        if (method.values().operandsOf(at).stream()
            .allMatch(
                side -> side.stream().anyMatch(o -> mayBeCopied(method.typeOf(o), classes)))) {
          return true;
        }
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && COMPARING.matcher(call.owner().asInternalName() + "." + call.name()).matches()
          && call.type().stringValue().contains("Ljava/")) {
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
