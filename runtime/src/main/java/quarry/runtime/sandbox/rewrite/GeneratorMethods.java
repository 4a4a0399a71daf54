package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.CodeBuilder;
import java.lang.reflect.AccessFlag;
import java.util.Iterator;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.support.Generators;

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

  static void writeEntry(JobClass.Method method, JobClasses classes, CodeBuilder code) {
    boolean draws = DRAWS.matcher(method.name).matches();
    boolean seeds = SEEDS.matcher(method.name).matches() && method.type.parameterCount() > 0;
    if ((draws || seeds) && !method.is(AccessFlag.STATIC) && areIn(method.owner, classes)) {
      SupportCalls.call(code.aload(0), Generators.class, draws ? "drawing" : "seeding");
    }
  }
}
