package quarry.runtime.sandbox;

import java.lang.classfile.Attributes;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.Signature;
import java.lang.classfile.Signature.TypeArg.Bounded;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.runtime.sandbox.FieldUses.Use;

/**
 * The keys that tasks give to a static set or map which they never read, or clear. The table
 * compares each with others, and a comparison that writes or throws would show what earlier tasks
 * did.
 */
final class TableKeys {
  /** The JDK's methods that throw for no argument. */
  private static final Pattern TOTAL =
      Pattern.compile(
          "java/util/(Objects|Arrays)\\.(equals|deepEquals)|java/lang/Object\\.getClass"
              + "|java/lang/(Double|Float|Integer|Long)\\.(compare|(double|float)To\\w+Bits)");

  private static final int MAX_NESTING = 4;

  private final Reach reach;
  private final Callees callees;

  /** The declared types of the keys for the field's own table, and for the tables in that. */
  private final Set<ClassDesc> outer = new HashSet<>();

  private final Set<ClassDesc> inner = new HashSet<>();

  TableKeys(JobClass.Field field, List<Use> uses, Reach reach, Callees callees) {
    this.reach = reach;
    this.callees = callees;
    for (Use use : uses) {
      if (use.site().instruction() instanceof InvokeInstruction call
          && call.opcode() != Opcode.INVOKESTATIC
          && use.operands() > 1
          && !call.typeSymbol().parameterType(0).isPrimitive()) {
        JobClass.Method method = use.site().method();
        for (int origin : method.values().operandsOf(use.site().at()).get(1)) {
          ClassDesc type = typeOf(method, origin);
          (use.direct() ? outer : inner)
              .add(type.equals(ConstantDescs.CD_Object) ? declaredKeyOf(field, use) : type);
        }
      }
    }
  }

  /** Whether a natural order can take all of the field's own keys, and these first ones. */
  boolean sortQuietly(Set<ClassDesc> first) {
    return areOfOneKind(Stream.concat(outer.stream(), first.stream()));
  }

  /** The same for the tables that tasks make within it. */
  boolean innerOnesSortQuietly() {
    return areOfOneKind(inner.stream());
  }

  /** Whether no {@code equals} that they may run shows what it is given. */
  boolean equateQuietly(boolean startsEmpty) {
    if (Stream.concat(outer.stream(), inner.stream())
        .allMatch(key -> hasPlainParts(key, MAX_NESTING))) {
      return true;
    }
    // Those that the compiler or the sandbox made only read.
    return reach.present().stream()
        .filter(
            type -> reach.classes.isAuthors(type.name) && !type.name.contains(Lambdas.NAME_PART))
        .flatMap(type -> Stream.ofNullable(type.methods.get(KeyClasses.EQUALS)))
        .filter(equals -> !(equals.owner.isRecord() && equals.is(AccessFlag.FINAL)))
        .allMatch(equals -> isQuiet(equals, startsEmpty));
  }

  /** Whether hashing or comparing them may run an author's own method, or a hashing strategy's. */
  boolean mayRunAuthorsCode() {
    boolean arePlain = outer.stream().allMatch(key -> hasPlainParts(key, MAX_NESTING));
    return reach.present().stream()
        .filter(
            type -> reach.classes.isAuthors(type.name) && !type.name.contains(Lambdas.NAME_PART))
        .flatMap(type -> type.methods.values().stream())
        .filter(Comparisons::isOwnHashOrEquals)
        .anyMatch(
            own -> !arePlain || own.type.parameterCount() > (own.name.equals("equals") ? 1 : 0));
  }

  private boolean areOfOneKind(Stream<ClassDesc> keys) {
    List<ClassDesc> kinds = keys.distinct().toList();
    return kinds.size() <= 1 && kinds.stream().allMatch(this::isPlain);
  }

  private boolean isPlain(ClassDesc type) {
    return Conversions.isBox(type)
        || type.descriptorString().matches("Ljava/(lang/String|math/Big\\w+);")
        || reach.classes.isEnum(type);
  }

  private boolean hasPlainParts(ClassDesc type, int depth) {
    if (!type.isClassOrInterface() || isPlain(type)) {
      return true;
    }
    JobClass own = reach.classes.find(Platform.internalName(type));
    return own != null
        && depth > 0
        && own.isRecord()
        && own.methods.values().stream().noneMatch(Comparisons::isOwnHashOrEquals)
        && own.instanceFields().stream().allMatch(part -> hasPlainParts(part.type(), depth - 1));
  }

  /** It only compares fields, and casts to no class that its argument may not be of. */
  private boolean isQuiet(JobClass.Method equals, boolean startsEmpty) {
    boolean meetsItsOwnKind =
        startsEmpty && inner.isEmpty() && outer.equals(Set.of(equals.owner.type()));
    return IntStream.range(0, equals.code().size())
        .allMatch(at ->
            switch (equals.code().get(at)) {
              case TypeCheckInstruction cast when cast.opcode() == Opcode.CHECKCAST ->
                  meetsItsOwnKind || followsATest(equals, at);
              case InvokeInstruction call -> isTotal(call);
              case ArrayLoadInstruction _, ArrayStoreInstruction _ -> false;
              case FieldInstruction read ->
                  read.opcode() == Opcode.GETFIELD
                      && read.owner().asSymbol().equals(equals.owner.type());
              case Instruction other ->
                  !other.opcode().name().matches("ATHROW|ARRAYLENGTH|[IL](DIV|REM)");
              default -> true;
            });
  }

  private static boolean followsATest(JobClass.Method method, int cast) {
    Flow flow = method.values().flow;
    return IntStream.range(0, cast)
        .filter(at ->
            method.code().get(at) instanceof Instruction test
                && (test.opcode() == Opcode.INSTANCEOF
                    || (test instanceof InvokeInstruction call
                        && call.name().equalsString("getClass"))))
        .anyMatch(test -> !flow.reachable(flow.first(), test).get(cast));
  }

  private boolean isTotal(InvokeInstruction call) {
    List<JobClass.Method> own = callees.possible(call);
    return own.isEmpty()
        ? TOTAL.matcher(call.owner().asInternalName() + "." + call.name().stringValue()).matches()
        : own.stream().allMatch(TableKeys::isGetter);
  }

  private static boolean isGetter(JobClass.Method method) {
    List<CodeElement> code = method.code().stream().filter(Instruction.class::isInstance).toList();
    return code.size() == 3
        && code.get(0) instanceof Instruction self
        && self.opcode() == Opcode.ALOAD_0
        && code.get(1) instanceof FieldInstruction read
        && read.opcode() == Opcode.GETFIELD;
  }

  private static ClassDesc typeOf(JobClass.Method method, int origin) {
    ClassDesc type =
        origin >= 0
                && method.code().get(origin) instanceof ConstantInstruction constant
                && constant.constantValue() instanceof String
            ? ConstantDescs.CD_String
            : method.castTypeOf(origin);
    return type.isPrimitive() ? Conversions.boxOf(type) : type;
  }

  private static ClassDesc declaredKeyOf(JobClass.Field field, Use use) {
    List<Signature> arguments =
        field
            .model()
            .findAttribute(Attributes.signature())
            .map(it -> argumentsOf(it.asTypeSignature()))
            .orElse(List.of());
    if (!use.direct() && !arguments.isEmpty()) {
      arguments = argumentsOf(arguments.getLast());
    }
    return !arguments.isEmpty() && arguments.getFirst() instanceof Signature.ClassTypeSig key
        ? key.classDesc()
        : ConstantDescs.CD_Object;
  }

  /** A wildcard counts as {@code Object}. */
  private static List<Signature> argumentsOf(Signature type) {
    return type instanceof Signature.ClassTypeSig generic
        ? generic.typeArgs().stream()
            .<Signature>map(argument ->
                argument instanceof Bounded bounded
                        && bounded.wildcardIndicator() == Bounded.WildcardIndicator.NONE
                    ? bounded.boundType()
                    : Signature.of(ConstantDescs.CD_Object))
            .toList()
        : List.of();
  }
}
