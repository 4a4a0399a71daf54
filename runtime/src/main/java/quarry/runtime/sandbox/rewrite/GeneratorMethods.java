package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.Iterator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.support.Generators;
import quarry.runtime.sandbox.support.Platform;

/** Knows the job's own {@link Generators} by the names that the JDK's and all libraries' share. */
final class GeneratorMethods {
  private static final Pattern DRAWS =
      Pattern.compile("next(Int|Long|Double|Float|Boolean|Gaussian|Bytes)");
  private static final Pattern SEEDS = Pattern.compile(".*[sS]eed.*|.*State|reset|init");

  private GeneratorMethods() {}

  static boolean areIn(JobClass type, JobClasses classes) {
    JobClasses.Ancestry ancestry = classes.ancestry(type);
    return ancestry.platform().stream().noneMatch(Iterator.class::isAssignableFrom)
        && ancestry.own().stream()
            .flatMap(it -> it.methods.values().stream())
            .anyMatch(it -> !it.is(AccessFlag.STATIC) && DRAWS.matcher(it.name).matches());
  }

  /** Whether this is a field of the author's, and meant for a generator. */
  static boolean areIn(JobClass.Field field, JobClasses classes) {
    if (!classes.isAuthors(field.owner().name)) {
      return false;
    }
    ClassDesc type = field.type();
    JobClass own = type.isClassOrInterface() ? classes.find(Platform.internalName(type)) : null;
    return own == null ? PlatformCall.GENERATORS.contains(type) : areIn(own, classes);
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
            .flatMap(GeneratorMethods::fieldsWrittenBy)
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

  static void writeEntry(JobClass.Method method, JobClasses classes, CodeBuilder code) {
    boolean draws = DRAWS.matcher(method.name).matches();
    if (!method.is(AccessFlag.STATIC) && (draws || seeds(method)) && areIn(method.owner, classes)) {
      SupportCalls.call(code.aload(0), Generators.class, draws ? "drawing" : "seeding");
    }
  }
}
