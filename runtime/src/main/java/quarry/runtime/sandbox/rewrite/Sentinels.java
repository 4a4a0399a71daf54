package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.Attributes;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.ReviewedLibraries;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.RemadeConstants;

/**
 * Finds the fields and classes whose objects the job knows by identity: {@link RemadeConstants}.
 */
final class Sentinels {
  private static final Pattern FINDS =
      Pattern.compile("equals|contains.*|get|getOrDefault|indexOf|lastIndexOf|remove|put|merge");

  private static final Pattern HASHES_ELEMENTS =
      Pattern.compile("java/util/stream/\\w+\\.(distinct|groupingBy.*|to(Unmodifiable)?Set)");

  private final Reach reach;
  private final Set<String> fields = new HashSet<>();
  private final Set<JobClass> types = new HashSet<>();

  Sentinels(Reach reach) {
    this.reach = reach;
    if (reach.present().stream().anyMatch(Sentinels::isMarkedByTheJob)) {
      reach.present().stream()
          .flatMap(type -> type.methods.values().stream())
          .filter(reach::isReached)
          .forEach(this::read);
    }
  }

  static boolean isMarkedByTheJob(JobClass type) {
    return type.perTaskInitialiser() != null && !ReviewedLibraries.hasListedState(type);
  }

  boolean include(JobClass.Field field) {
    return fields.contains(field.id());
  }

  /** The compared classes that are the author's or the marked class itself. */
  List<String> classesFor(JobClass marked) {
    return reach.present().stream()
        .filter(type ->
            reach.classes.ancestry(type).own().stream()
                .filter(it -> it == marked || reach.classes.isAuthors(it.name))
                .anyMatch(types::contains))
        .map(JobClass::displayName)
        .toList();
  }

  /** Whether the call compares objects whose class its operands do not show. */
  private static boolean comparesErased(JobClass.Method method, InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    return HASHES_ELEMENTS.matcher(owner + "." + call.name()).matches()
        || (method.is(AccessFlag.SYNTHETIC)
            && !method.name.startsWith("lambda$")
            && owner.startsWith("java/")
            && FINDS.matcher(call.name()).matches()
            && call.type().stringValue().startsWith("(Ljava/lang/Object;"));
  }

  /** Adds the classes that the method casts to, or has as type arguments in its signature. */
  private void addElementClasses(JobClass.Method method) {
    String signature =
        method
            .model
            .findAttribute(Attributes.signature())
            .map(it -> it.signature().stringValue())
            .orElse("");
    List<ClassDesc> casts =
        method.code().stream()
            .filter(TypeCheckInstruction.class::isInstance)
            .map(it -> ((TypeCheckInstruction) it).type().asSymbol())
            .toList();
    reach.present().stream()
        .filter(it -> casts.contains(it.type()) || signature.contains("<L" + it.name + ";"))
        // What can change is more likely a task's own tally than a constant.
        .filter(it -> it.instanceFields().stream().allMatch(field -> field.is(AccessFlag.FINAL)))
        .filter(it -> equalsOnlyItself(it.type()))
        .forEach(types::add);
  }

  private void read(JobClass.Method method) {
    if (reach.classes.isAuthors(method.owner.name)
        && method.code().stream()
            .anyMatch(it -> it instanceof InvokeInstruction call && comparesErased(method, call))) {
      addElementClasses(method);
    }
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof Instruction test
          && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE)) {
        method.values().operandsOf(at).stream()
            .flatMap(Set::stream)
            // The short cut that most of these begin with tells nothing apart.
            .filter(origin -> origin >= 0 || !method.name.equals("equals"))
            .forEach(origin -> add(method, origin));
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && FINDS.matcher(call.name()).matches()
          && call.type().stringValue().startsWith("(Ljava/lang/Object;")) {
        method.values().operandsOf(at).stream()
            .limit(2)
            .skip(call.name().equalsString("equals") ? 0 : 1)
            .flatMap(Set::stream)
            .filter(origin -> equalsOnlyItself(method.typeOf(origin)))
            .forEach(origin -> add(method, origin));
      }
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
