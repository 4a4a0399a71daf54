package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.LineNumber;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import quarry.api.PerTask;
import quarry.runtime.sandbox.support.AddedNames;

/**
 * The fields of one class that count as {@link PerTask}: by an annotation, by the jar's manifest,
 * or by the {@link ReviewedLibraries}.
 *
 * @param statics these move to the class's holder
 * @param listed instance fields. A task's writes to those of a frozen object are kept aside
 * @param stretches the parts of the class's initialiser that each task runs again, in order
 * @param isWholeClass whether each task runs all of the initialiser again
 * @param complaints the marks that cannot be honoured. They refuse a job that reaches the class
 */
public record PerTaskFields(
    List<JobClass.Field> statics,
    List<JobClass.Field> listed,
    List<Stretch> stretches,
    boolean isWholeClass,
    List<String> complaints) {
  static final PerTaskFields NONE =
      new PerTaskFields(List.of(), List.of(), List.of(), false, List.of());

  /** What the name of a class's holder adds to its own. A jar's classes may not have it. */
  public static final String HOLDER_SUFFIX = "$$PerTask";

  /** Finds the class's marks, and gives it the initialiser that tasks run. */
  static void apply(JobClass type, boolean isNamedByManifest) {
    // A library's source cannot be marked, so the name of an enum stands for its other fields.
    boolean isNamedEnum = isNamedByManifest && type.is(AccessFlag.ENUM);
    boolean isWholeClass = (isNamedByManifest && !isNamedEnum) || isMarked(type.model);
    List<JobClass.Field> statics = new ArrayList<>();
    List<JobClass.Field> listed = new ArrayList<>();
    List<String> complaints = new ArrayList<>();
    for (JobClass.Field field : type.fields.values()) {
      boolean isMarked =
          isMarked(field.model())
              || (isNamedEnum
                  && field.isStatic()
                  && !field.is(AccessFlag.ENUM)
                  && !field.is(AccessFlag.SYNTHETIC));
      boolean isListed = ReviewedLibraries.isPerTask(field.id());
      if (isMarked && (!field.isStatic() || field.is(AccessFlag.ENUM))) {
        complaints.add(
            field.id()
                + " has @PerTask, which is only for a static field that is no enum constant");
      } else if (field.isStatic() && (isMarked || isListed || isWholeClass) && !isConstant(field)) {
        statics.add(field);
      } else if (isListed && !field.is(AccessFlag.FINAL)) {
        listed.add(field);
      }
    }
    List<Stretch> stretches = isWholeClass ? List.of() : stretchesOf(type, statics, complaints);
    JobClass.Method initialiser = type.initialiser();
    if (isWholeClass && type.is(AccessFlag.ENUM)) {
      complaints.add(
          type.displayName() + " is an enum, which cannot be @PerTask: mark its static fields");
    } else if (isWholeClass && initialiser != null) {
      type.addPerTaskInitialiser(initialiser.model);
    } else if (!stretches.isEmpty()) {
      type.addPerTaskInitialiser(join(type, stretches));
    }
    type.perTask = new PerTaskFields(statics, listed, stretches, isWholeClass, complaints);
  }

  public boolean hasHolder() {
    return isWholeClass || !statics.isEmpty();
  }

  private static boolean isMarked(AttributedElement element) {
    return element.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(all -> all.annotations().stream())
        .anyMatch(it -> it.className().equalsString(PerTask.class.descriptorString()));
  }

  private static boolean isConstant(JobClass.Field field) {
    return field.is(AccessFlag.FINAL)
        && field.model().findAttribute(Attributes.constantValue()).isPresent();
  }

  private static List<Stretch> stretchesOf(
      JobClass type, List<JobClass.Field> statics, List<String> complaints) {
    JobClass.Method initialiser = type.initialiser();
    List<Stretch> stretches = new ArrayList<>();
    if (initialiser == null) {
      return stretches;
    }
    for (JobClass.Field field : statics) {
      List<Integer> stores = Stretch.storesTo(field, initialiser);
      Stretch stretch =
          stores.size() == 1 ? Stretch.endingAt(initialiser, stores.getFirst()) : null;
      if (stretch != null) {
        stretches.add(stretch);
      } else if (!stores.isEmpty()) {
        complaints.add(
            type.place(initialiser, lineOf(stores.getLast(), initialiser))
                + " sets the @PerTask field "
                + field.id()
                + " in a way that cannot be run apart from the rest of the initialiser: give the"
                + " field one expression for its value, or mark the class instead");
      }
    }
    stretches.sort(Comparator.comparingInt(Stretch::first));
    return stretches;
  }

  private static int lineOf(int at, JobClass.Method method) {
    return method.code().subList(0, at).stream()
        .filter(LineNumber.class::isInstance)
        .mapToInt(it -> ((LineNumber) it).line())
        .reduce(0, (_, later) -> later);
  }

  private static MethodModel join(JobClass type, List<Stretch> stretches) {
    byte[] bytes =
        Desugar.FILES.build(
            type.type(),
            out ->
                out.with(Desugar.NO_STACK_MAPS)
                    .withMethodBody(
                        AddedNames.PER_TASK_INITIALISER,
                        MTD_void,
                        ClassFile.ACC_STATIC,
                        code -> {
                          stretches.forEach(stretch -> stretch.copyTo(code));
                          code.return_();
                        }));
    return Desugar.FILES.parse(bytes).methods().getFirst();
  }
}
