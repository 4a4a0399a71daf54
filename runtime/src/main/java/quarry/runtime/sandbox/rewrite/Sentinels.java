package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.DataFlow;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.Readers;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.RemadeConstants;

/**
 * Finds the fields and classes whose objects the job knows by identity: {@link RemadeConstants}.
 */
final class Sentinels {
  private static final Pattern FINDS =
      Pattern.compile(
          "equals|contains.*|get|getOrDefault|indexOf|lastIndexOf|remove|put.*|merge|compute.*|frequency");

  /** These compare a collection's elements, whose type the code does not show. */
  private static final Pattern FINDS_ALL =
      Pattern.compile(
          "java/util/((?!Tree)\\w*Set.(<init>|copyOf|addAll).Ljava/util/Coll|\\w+.(contains|remove|retain)All"
              + "|Collections.disjoint|stream/(Stream.distinct|Collectors.(to\\w*(Set|Map)|groupingBy))).*");

  private final Reach reach;
  private final Readers readers;
  private final Set<String> fields = new HashSet<>();
  private final Set<String> arrays = new TreeSet<>();
  private final Set<JobClass> types = new HashSet<>();

  /** The static fields whose arrays the tasks write to. */
  private final Set<String> filled = new HashSet<>();

  Sentinels(Reach reach) {
    this.reach = reach;
    readers = new Readers(reach);
    if (reach.present().stream().anyMatch(JobClass::isMarkedByTheJob)) {
      reach.methods().forEach(this::read);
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

  boolean isFilled(JobClass.Field field) {
    return filled.contains(field.id());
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
        List<Set<Integer>> sides = method.values().operandsOf(at);
        if (sides.stream()
            .noneMatch(side -> side.stream().allMatch(it -> isNewArray(method, it)))) {
          addArrays(method, sides, false);
        }
        if (reach.classes.isAuthors(method.owner.name)
            && sides.stream()
                .allMatch(side -> side.stream().anyMatch(it -> isAnElement(method, it)))) {
          arrays.add(RemadeConstants.ANY_ARRAY);
        }
        sides.stream()
            .flatMap(Set::stream)
            // The short cut that most of these begin with tells nothing apart.
            .filter(origin -> origin >= 0 || !method.name.equals("equals"))
            .forEach(origin -> add(method, origin));
      } else if (method.code().get(at) instanceof InvokeInstruction call) {
        read(method, at, call);
      } else if (method.code().get(at) instanceof FieldInstruction read
          && !method.isInitialiser()
          && method != method.owner.perTaskInitialiser()
          && reach.checker.check(read) instanceof Checker.OwnField(JobClass.Field field)
          && field.isPerTask()
          && (read.opcode() == Opcode.PUTSTATIC || isWritten(method, at, new HashSet<>()))) {
        filled.add(field.id());
      }
    }
  }

  private void read(JobClass.Method method, int at, InvokeInstruction call) {
    String name = call.owner().asInternalName() + "." + call.name();
    if ((FINDS.matcher(call.name()).matches() || name.endsWith("Set.add"))
        && (call.type().stringValue().startsWith("(Ljava/lang/Object;")
            || name.endsWith("Collections.frequency"))) {
      List<Set<Integer>> keys =
          method.values().operandsOf(at).stream()
              .limit(2)
              .skip(name.endsWith(".equals") ? 0 : 1)
              .toList();
      addArrays(method, keys, true);
      if (reach.classes.isAuthors(method.owner.name)
          && keys.stream().flatMap(Set::stream).anyMatch(it -> isAnElement(method, it))) {
        arrays.add(RemadeConstants.ANY_ARRAY);
      }
      keys.stream()
          .flatMap(Set::stream)
          .filter(origin -> equalsOnlyItself(method.typeOf(origin)))
          .forEach(origin -> add(method, origin));
    } else if (reach.classes.isAuthors(method.owner.name)
        && FINDS_ALL.matcher(name + call.type()).matches()) {
      if (name.matches(".*((contains|remove|retain)All|disjoint)")) {
        arrays.add(RemadeConstants.ANY_ARRAY_IN_TWO);
      }
      arrays.add(RemadeConstants.ANY_ARRAY);
    }
  }

  /** Whether a task has just made it, in this method or in each that calls it. */
  private boolean isNewArray(JobClass.Method method, int origin) {
    if (origin >= 0) {
      return method.values().instruction(origin).opcode() == Opcode.NEWARRAY;
    } else if (method.isVirtual() || !method.typeOf(origin).isArray()) {
      return false;
    }
    int operand = method.operandOf(origin);
    Checker.Use call = new Checker.OwnCall(method);
    return reach.methods().stream()
        .allMatch(caller ->
            IntStream.range(0, caller.code().size())
                .filter(at ->
                    caller.code().get(at) instanceof InvokeInstruction it
                        && it.name().equalsString(method.name)
                        && reach.checker.check(it).equals(call))
                .boxed()
                .flatMap(at -> caller.values().operandsOf(at).stream().skip(operand).limit(1))
                .flatMap(Set::stream)
                .allMatch(it -> it >= 0 && isNewArray(caller, it)));
  }

  /** Whether the code writes to that array, or to one within it. */
  private boolean isWritten(JobClass.Method method, int origin, Set<Object> seen) {
    return seen.add(List.of(method, origin))
        && method.values().usersOf(origin).stream()
            .anyMatch(use -> {
              Instruction user = method.values().instruction(use.at());
              return switch (reach.checker.check(user)) {
                case Checker.OwnCall(JobClass.Method callee) ->
                    !callee.code().isEmpty()
                        && isWritten(
                            callee, DataFlow.parameter(callee.slotOfOperand(use.index())), seen);
                // A lambda or another object keeps it.
                case Checker.OwnField(JobClass.Field field)
                    when user.opcode() == Opcode.PUTFIELD && use.index() == 1 ->
                    readers.of(field.id()).stream()
                        .anyMatch(it -> isWritten(it.method(), it.origin(), seen));
                case Checker.Call jdk when jdk.rule().has("writes") ->
                    use.index()
                        == jdk.rule().number("writes")
                            + (user.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
                default ->
                    use.index() == 0
                        && (user instanceof ArrayStoreInstruction
                            || (givesAPart(user) && isWritten(method, use.at(), seen)));
              };
            });
  }

  /** Whether it comes out of a collection, with no known class. */
  private static boolean isAnElement(JobClass.Method method, int origin) {
    return origin >= 0
        && method.code().get(origin) instanceof InvokeInstruction
        && method.castTypeOf(origin).equals(CD_Object);
  }

  private static boolean givesAPart(Instruction user) {
    return user.opcode() == Opcode.AALOAD
        || user.opcode() == Opcode.GETFIELD
        || (user instanceof InvokeInstruction call && call.name().stringValue().startsWith("get"));
  }

  /**
   * A comparison with a static field concerns only that field. Each record has an {@code equals},
   * used or not.
   */
  private void addArrays(JobClass.Method method, List<Set<Integer>> sides, boolean byEquals) {
    List<Integer> origins = sides.stream().flatMap(Set::stream).toList();
    if (reach.classes.isAuthors(method.owner.name)
        && !method.name.startsWith(AddedNames.HELPER)
        && origins.stream()
            .noneMatch(
                it -> it >= 0 && method.values().instruction(it).opcode() == Opcode.GETSTATIC)) {
      origins.stream()
          .map(method::castTypeOf)
          .flatMap(type -> byEquals ? withComponents(type) : Stream.of(type))
          .filter(ClassDesc::isArray)
          .forEach(type -> arrays.add(type.descriptorString().replace('/', '.')));
    }
  }

  private Stream<ClassDesc> withComponents(ClassDesc type) {
    JobClass own = ownClass(type);
    return own != null && own.isRecord()
        ? own.instanceFields().stream().map(JobClass.Field::type)
        : Stream.of(type);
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
