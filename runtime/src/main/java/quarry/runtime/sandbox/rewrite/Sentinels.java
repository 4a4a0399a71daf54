package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.DataFlow;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.RemadeConstants;

/**
 * Finds the fields and classes whose objects the job knows by identity: {@link RemadeConstants}.
 */
final class Sentinels {
  private static final Pattern FINDS =
      Pattern.compile("equals|contains.*|get|getOrDefault|indexOf|lastIndexOf|remove|put|merge");

  private final Reach reach;
  private final Set<String> fields = new HashSet<>();
  private final Set<String> arrays = new TreeSet<>();
  private final Set<JobClass> types = new HashSet<>();

  Sentinels(Reach reach) {
    this.reach = reach;
    if (reach.present().stream().anyMatch(JobClass::isMarkedByTheJob)) {
      reach.present().stream()
          .flatMap(type -> type.methods.values().stream())
          .filter(reach::isReached)
          .forEach(this::read);
    }
  }

  /** Whether this is {@code other == this}, in a method whose answer is not that comparison. */
  static boolean guardsAWrite(JobClass.Method method, int at) {
    ClassDesc result = method.type.returnType();
    if (method.is(AccessFlag.STATIC)
        || !(result.equals(ConstantDescs.CD_void) || result.equals(method.owner.type()))) {
      return false;
    }
    List<Set<Integer>> sides = method.values().operandsOf(at);
    return sides.contains(Set.of(DataFlow.parameter(0)))
        && sides.stream().flatMap(Set::stream).allMatch(origin -> origin < 0);
  }

  boolean include(JobClass.Field field) {
    return fields.contains(field.id());
  }

  /**
   * The compared classes of arrays, and those that are the author's or the marked class itself, but
   * for those whose objects are caught as they are compared.
   */
  List<String> classesFor(JobClass marked) {
    Stream<String> own =
        reach.present().stream()
            .filter(type ->
                reach.classes.ancestry(type).own().stream()
                    .filter(it -> it == marked || reach.classes.isAuthors(it.name))
                    .anyMatch(types::contains))
            .filter(type -> !equalsOnlyItself(type.type()))
            .map(JobClass::displayName);
    return Stream.concat(own, arrays.stream()).toList();
  }

  private void read(JobClass.Method method) {
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof Instruction test
          && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE)) {
        addArrays(method, method.values().operandsOf(at));
        method.values().operandsOf(at).stream()
            .flatMap(Set::stream)
            // The short cut that most of these begin with tells nothing apart.
            .filter(origin -> origin >= 0 || !method.name.equals("equals"))
            .forEach(origin -> add(method, origin));
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && FINDS.matcher(call.name()).matches()
          && call.type().stringValue().startsWith("(Ljava/lang/Object;")) {
        addArrays(method, method.values().operandsOf(at).stream().limit(2).toList());
        method.values().operandsOf(at).stream()
            .limit(2)
            .skip(call.name().equalsString("equals") ? 0 : 1)
            .flatMap(Set::stream)
            .filter(origin -> equalsOnlyItself(method.typeOf(origin)))
            .forEach(origin -> add(method, origin));
      }
    }
  }

  /**
   * A comparison with a static field concerns only that field. Each record has an {@code equals},
   * used or not.
   */
  private void addArrays(JobClass.Method method, List<Set<Integer>> sides) {
    List<Integer> origins = sides.stream().flatMap(Set::stream).toList();
    if (reach.classes.isAuthors(method.owner.name)
        && !method.name.startsWith(AddedNames.HELPER)
        && origins.stream()
            .noneMatch(
                it -> it >= 0 && method.values().instruction(it).opcode() == Opcode.GETSTATIC)) {
      origins.stream()
          .map(method::typeOf)
          .filter(ClassDesc::isArray)
          .forEach(type -> arrays.add(type.descriptorString().replace('/', '.')));
    }
  }

  private boolean equalsOnlyItself(ClassDesc type) {
    JobClass own = ownClass(type);
    return own == null
        ? type.isArray() || type.equals(CD_Object)
        : reach.classes.ancestry(own).platformSuperclass() == Object.class
            && reach.classes.ancestry(own).own().stream()
                .noneMatch(it -> it.methods.containsKey("equals(Ljava/lang/Object;)Z"));
  }

  private void add(JobClass.Method method, int origin) {
    if (origin >= 0
        && method.code().get(origin) instanceof FieldInstruction read
        && reach.checker.check(read) instanceof Checker.OwnField(JobClass.Field field)) {
      fields.add(field.id());
    }
    JobClass own = ownClass(method.typeOf(origin));
    if (own != null) {
      types.add(own);
    }
  }

  private @Nullable JobClass ownClass(ClassDesc type) {
    return type.isClassOrInterface() && reach.classes.problemWith(type) == null
        ? reach.classes.find(Platform.internalName(type))
        : null;
  }
}
