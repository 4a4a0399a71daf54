package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Iterator;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.GeneratorCode.Deed;

/**
 * Knows a job's own generators by the names that the JDK's and all libraries' share. That finds
 * those whose {@linkplain GeneratorCode code} shows no scrambling, as when they read a digest.
 */
public final class GeneratorNames {
  private static final Pattern DRAWS =
      Pattern.compile("next(Int|Long|Double|Float|Boolean|Gaussian|Bytes)");
  private static final Pattern SEEDS = Pattern.compile(".*[sS]eed.*|.*State|reset|init");

  private GeneratorNames() {}

  public static boolean areIn(JobClass type, JobClasses classes) {
    JobClasses.Ancestry ancestry = classes.ancestry(type);
    return ancestry.platform().stream().noneMatch(Iterator.class::isAssignableFrom)
        && ancestry.own().stream()
            .flatMap(it -> it.methods.values().stream())
            .anyMatch(it -> !it.is(AccessFlag.STATIC) && DRAWS.matcher(it.name).matches());
  }

  /** What a call of the method does to its object. */
  public static Optional<Deed> deedOf(JobClass.Method method, JobClasses classes) {
    if (method.is(AccessFlag.STATIC) || !areIn(method.owner, classes)) {
      return Optional.empty();
    }
    return DRAWS.matcher(method.name).matches()
        ? Optional.of(Deed.DRAW)
        : Optional.of(Deed.SEED).filter(_ -> seeds(method));
  }

  /** Whatever its name, a setter of the state that draws move on gives this task its own. */
  private static boolean seeds(JobClass.Method method) {
    return method.type.parameterCount() > 0
        && (SEEDS.matcher(method.name).matches() || isSetter(method));
  }

  private static boolean isSetter(JobClass.Method method) {
    return method.type.returnType().equals(CD_void)
        && !method.name.equals(INIT_NAME)
        && method.owner.methods.values().stream()
            .filter(it -> !it.type.returnType().equals(CD_void))
            .flatMap(GeneratorNames::fieldsWrittenBy)
            .anyMatch(fieldsWrittenBy(method).toList()::contains)
        && method.code().stream()
            .noneMatch(it ->
                it instanceof InvokeInstruction call
                    && DRAWS.matcher(call.name().stringValue()).matches());
  }

  private static Stream<String> fieldsWrittenBy(JobClass.Method method) {
    return method.code().stream()
        .flatMap(it ->
            it instanceof FieldInstruction use && use.opcode() == Opcode.PUTFIELD
                ? Stream.of(use.name().stringValue())
                : Stream.empty());
  }
}
