package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds out whether a job's {@code ==} can tell two equal, immutable objects apart. Most jobs'
 * cannot, and their small tasks and values are spared the cost of keeping identities.
 */
final class Comparisons {
  /** Between the arguments of these, {@code ==} is a short cut with the same result. */
  private static final Set<String> SHORT_CUTS = Set.of("equals", "compare", "compareTo");

  private static final Set<String> SEARCHES =
      Set.of(
          "equals", "indexOf", "lastIndexOf", "contains", "containsKey", "get", "remove", "merge");

  private Comparisons() {}

  static boolean anyOfObjects(Reach reach) {
    Set<ClassDesc> functions =
        reach.present().stream()
            .filter(type -> type.name.contains(Lambdas.NAME_PART))
            .flatMap(lambda -> lambda.interfaceNames.stream().map(ClassDesc::ofInternalName))
            .collect(Collectors.toSet());
    return reach.present().stream()
        .filter(
            type -> reach.classes.isAuthors(type.name) && !type.name.contains(Lambdas.NAME_PART))
        .flatMap(type -> type.methods.values().stream())
        .filter(reach::isReached)
        .anyMatch(method -> comparesObjects(method, reach.classes, functions));
  }

  private static boolean comparesObjects(
      JobClass.Method method, JobClasses classes, Set<ClassDesc> functions) {
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof Instruction test
          && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE)) {
        List<Set<Integer>> sides = method.values().operandsOf(at);
        boolean isShortCut =
            SHORT_CUTS.contains(method.name)
                && sides.stream().flatMap(Set::stream).allMatch(origin -> origin < 0);
        if (!isShortCut
            && sides.stream()
                .allMatch(
                    side -> side.stream().anyMatch(o -> mayBeCopied(method.typeOf(o), classes)))) {
          return true;
        }
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && SEARCHES.contains(call.name().stringValue())
          && call.type().stringValue().startsWith("(Ljava/lang/Object;")
          && method.values().operandsOf(at).stream()
              .flatMap(Set::stream)
              .anyMatch(origin -> functions.contains(method.typeOf(origin)))) {
        // A lambda equals only itself.
        return true;
      }
    }
    return false;
  }

  /** Arrays keep their identity in any job. */
  private static boolean mayBeCopied(ClassDesc type, JobClasses classes) {
    return !(type.isArray()
        || type.isPrimitive()
        || type.equals(ConstantDescs.CD_Class)
        || Conversions.isBox(type)
        || classes.isEnum(type));
  }
}
