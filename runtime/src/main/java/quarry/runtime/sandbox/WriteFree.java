package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells code that plainly writes to no object: it stores to none, and calls only its like. */
final class WriteFree {
  /** The JDK's methods that neither write nor run any of the job's code. */
  private static final Pattern CALLS =
      Pattern.compile(
          "java/lang/(Math .*|String (length|charAt|isEmpty)\\(.*"
              + "|(Integer|Long|Double|Float|Short|Byte|Character|Boolean) \\w+\\([ZBCSIJFD]*\\).*)");

  private static final Pattern LOOKUP =
      Pattern.compile("java/util/\\w+ contains(Key)?\\(Ljava/lang/Object;\\)Z");
  private static final Pattern BOXING =
      Pattern.compile("java/lang/(Integer|Long|Character) valueOf\\(.*");

  private static final int MAX_NESTING = 3;

  private WriteFree() {}

  static boolean holds(List<?> code, int at, Reach reach) {
    return holds(code, at, reach, 0);
  }

  /** For the call that makes a lambda: whether to apply that writes nothing. */
  static boolean isSuchALambda(Instruction maker, Reach reach) {
    return reach.checker.check(maker) instanceof Checker.OwnCall(JobClass.Method factory)
        && factory.name.equals(Lambdas.FACTORY)
        && factory.owner.methods.values().stream()
            .filter(it -> it.isVirtual() && !Checker.isHashOrText(it.name, it.type))
            .filter(it -> !it.signature().equals(KeyClasses.EQUALS))
            .allMatch(it -> holdsIn(it, reach, 0));
  }

  private static boolean holds(List<?> code, int at, Reach reach, int nesting) {
    if (!(code.get(at) instanceof Instruction instruction)) {
      return true;
    }
    if (!(instruction instanceof InvokeInstruction call)) {
      return !(instruction instanceof ArrayStoreInstruction
          || instruction.opcode() == Opcode.PUTFIELD
          || instruction.opcode() == Opcode.PUTSTATIC);
    } else if (reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)) {
      return nesting < MAX_NESTING
          && !reach.isOverridden(callee)
          && holdsIn(callee, reach, nesting + 1);
    }
    String name = Formulas.describe(call);
    return CALLS.matcher(name).matches()
        || (LOOKUP.matcher(name).matches()
            && code.get(at - 1) instanceof InvokeInstruction boxing
            && BOXING.matcher(Formulas.describe(boxing)).matches()
            && hasOnlyPlainTables(reach))
        || (name.matches("java/util/Map\\$Entry get(Key|Value)\\(.*")
            && reach.present().stream()
                .noneMatch(it -> reach.classes.ancestry(it).platform().contains(Map.Entry.class)));
  }

  /** Whether the job has no collection or order of its own that could run its code for a number. */
  private static boolean hasOnlyPlainTables(Reach reach) {
    return reach.present().stream()
        .noneMatch(type ->
            Stream.of(Iterable.class, Map.class, Comparator.class)
                    .anyMatch(reach.classes.ancestry(type).platform()::contains)
                || type.methods.values().stream().anyMatch(it -> it.name.equals("compareTo"))
                || type.methods.values().stream()
                    .filter(reach::isReached)
                    .flatMap(method -> method.code().stream())
                    .anyMatch(it ->
                        it instanceof InvokeInstruction call
                            && call.typeSymbol()
                                .returnType()
                                .equals(Platform.describe(Comparator.class))));
  }

  private static boolean holdsIn(JobClass.Method method, Reach reach, int nesting) {
    return !method.code().isEmpty()
        && IntStream.range(0, method.code().size())
            .allMatch(at -> holds(method.code(), at, reach, nesting));
  }
}
