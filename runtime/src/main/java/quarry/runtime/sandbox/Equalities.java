package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a job may ask whether two arrays or two lambdas are equal, which they are only if they are
 * one object. A record's {@code equals} asks that of its components.
 */
final class Equalities {
  /** These compare their first argument. */
  private static final Pattern OF_ARGUMENT =
      Pattern.compile(
          "java/.*\\.(equals|contains(Key|Value)?|(lastI|i)ndexOf|remove|frequency)"
              + "|java/util/\\w*(Map\\.(get|put|merge|compute|replace).*|Set\\.add)");

  /** These compare elements, of which the code does not show the type. */
  private static final Pattern OF_ELEMENTS =
      Pattern.compile(
          "java/util/(.*\\.(distinct|to(Unmodifiable)?(Set|Map)|groupingBy|(contains|remove|retain)All"
              + "|disjoint)\\(|\\w*Set\\.(copyOf|addAll|<init>)\\(Ljava).*");

  /** The first place for each declared type. */
  private final Map<ClassDesc, String> places = new LinkedHashMap<>();

  private @Nullable String placeOfElements;

  void add(Site site, InvokeInstruction call, JobClasses classes) {
    String name = call.owner().asInternalName() + "." + call.name().stringValue();
    if (placeOfElements == null && OF_ELEMENTS.matcher(name + call.type()).matches()) {
      placeOfElements = site.place();
    } else if (call.name().equalsString("equals") || OF_ARGUMENT.matcher(name).matches()) {
      List<Set<Integer>> operands = site.method().values().operandsOf(site.at());
      List<ClassDesc> parameters = call.typeSymbol().parameterList();
      int receivers = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
      int first = parameters.indexOf(CD_Object);
      for (int origin : first < 0 ? Set.<Integer>of() : operands.get(receivers + first)) {
        if (mayBeAnObject(site.method(), origin)) {
          add(site.method().castTypeOf(origin), site.place(), classes);
        }
      }
    }
  }

  /** A box has the origin of its number. */
  private static boolean mayBeAnObject(JobClass.Method method, int origin) {
    return origin < 0
        || switch (method.values().instruction(origin)) {
          case ArrayLoadInstruction load -> load.opcode() == Opcode.AALOAD;
          case ConstantInstruction _,
              OperatorInstruction _,
              ConvertInstruction _,
              IncrementInstruction _ ->
              false;
          default -> true;
        };
  }

  private void add(ClassDesc type, String place, JobClasses classes) {
    if (type.isPrimitive() || places.putIfAbsent(type, place) != null || type.isArray()) {
      return;
    }
    JobClass own = classes.find(Platform.internalName(type));
    if (own != null && own.isRecord() && !Comparisons.hasOwnEquals(own)) {
      own.instanceFields().forEach(field -> add(field.type(), place, classes));
    }
  }

  boolean isEmpty() {
    return places.isEmpty() && placeOfElements == null;
  }

  /**
   * @param evenUntyped whether code counts that does not show what it compares
   */
  @Nullable String placeOf(Class<?> type, boolean evenUntyped) {
    if (!type.isArray()
        && (!Shape.isLambda(type) || Identity.Single.class.isAssignableFrom(type))) {
      return null;
    }
    return places.entrySet().stream()
        .filter(it ->
            it.getKey().equals(CD_Object) ? evenUntyped : Comparands.isSubtype(type, it.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(evenUntyped ? placeOfElements : null);
  }
}
