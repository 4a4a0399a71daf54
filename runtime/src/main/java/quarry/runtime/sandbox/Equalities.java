package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a job may ask whether two arrays or two lambdas are equal, which they are only if they are
 * one object. A record's {@code equals} asks that of its components.
 */
final class Equalities {
  /** The calls in {@code java.util} that are known to compare nothing. */
  private static final Pattern NEVER =
      Pattern.compile(
          "(function|regex|random)/.*|(?!Set\\.|\\w*Set\\.|\\w*Map\\.).*\\.(<init>|of(Nullable)?|copyOf(Range)?)"
              + "|(Tree(Set|Map)|Enum(Set|Map))\\.(?!equals|containsValue|remove).*|\\w*(List|Queue|Deque|Stack|Vector|Iterator)\\.add.*"
              + "|.*\\.(set\\w*|offer.*|push|toArray|entry|orElse|requireNonNull.*|isNull|nonNull|compare"
              + "|(deep)?(h|H)ash(Code)?|(deepT|t)oString|asList|stream|fill|(parallelS|s)ort|binarySearch|min|max"
              + "|swap|reverse|rotate|shuffle|copy|nCopies|singletonList|(unmodifiable|synchronized).*)");

  /** These compare a stream's elements, or what a function makes of them. */
  private static final Pattern UNSEEN =
      Pattern.compile(
          "java/util/stream/(Stream.distinct|Collectors.(to\\w*(Set|Map)|groupingBy.*|toCollection))");

  /** The calls that make one of the {@link TrustedLibraries}, whose code is not read, compare. */
  private static final Pattern LIBRARYS =
      Pattern.compile(
          ".*\\.(contains\\w*|(lastI|i)ndexOf|(remove|retain)(All)?|frequency|\\w*[eE]qual(To)?"
              + "|equivalent|distinct|to\\w*Set)|\\w*(Sets?|Multiset)(\\$Builder|Kt)?\\..*"
              + "|\\w*([mM]ap|Table)\\.(get|put|compute|merge|addTo).*");

  private static final Pattern NO_SET =
      Pattern.compile("java/util/\\w*(List|Queue|Deque|Stack|Vector|TreeSet)");

  private static final int MAX_BRIDGES = 3;

  /** The first place for each declared type. */
  private final Map<ClassDesc, String> places = new LinkedHashMap<>();

  private @Nullable String placeOfElements;

  void add(Site site, InvokeInstruction call, Reach reach) {
    List<Set<Integer>> operands = site.method().values().operandsOf(site.at());
    if (comparesOnlyNumbers(site, call, operands)) {
      return;
    }
    boolean isUntyped = comparesUnseen(site, reach);
    ClassDesc key =
        isUntyped && takesKeyFunction(call) ? resultOf(site.method(), operands, reach) : null;
    if (key != null) {
      add(key, site.place(), reach.classes);
      return;
    }
    List<Integer> compared =
        asksALibrary(call, reach) ? argumentsOf(call) : operandsCompared(call, reach);
    for (int operand : operands.isEmpty() ? List.<Integer>of() : compared) {
      isUntyped |= !Spill.typesOf(call).get(operand).equals(CD_Object);
      for (int origin : operands.get(operand)) {
        if (mayBeAnObject(site.method(), origin)) {
          add(site.method().castTypeOf(origin), site.place(), reach.classes);
        }
      }
    }
    if (isUntyped && placeOfElements == null) {
      placeOfElements = site.place();
    }
  }

  private static boolean asksALibrary(InvokeInstruction call, Reach reach) {
    return reach.classes.isTrusted(call.owner().asInternalName())
        && LIBRARYS.matcher(call.owner().asSymbol().displayName() + "." + call.name()).matches();
  }

  /** Those that may be or hold any object. Of a map's, only the first, which is the key. */
  private static List<Integer> argumentsOf(InvokeInstruction call) {
    List<ClassDesc> types = Spill.typesOf(call);
    int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    boolean isMaps = first == 1 && call.owner().asInternalName().matches(".*[mM]ap");
    return IntStream.range(first, isMaps ? Math.min(2, types.size()) : types.size())
        .filter(i -> mayHoldAny(types.get(i)) || types.get(i).displayName().equals("Iterable"))
        .boxed()
        .toList();
  }

  /** {@code deepEquals} looks into arrays, so with a table of numbers it asks nothing else. */
  private static boolean comparesOnlyNumbers(
      Site site, InvokeInstruction call, List<Set<Integer>> operands) {
    return (call.owner().asInternalName() + "." + call.name())
            .matches("java/util/(Arrays|Objects)\\.deepEquals")
        && operands.stream()
            .anyMatch(origins ->
                !origins.isEmpty()
                    && origins.stream()
                        .map(origin -> site.method().castTypeOf(origin).descriptorString())
                        .allMatch(type -> type.matches("\\[+(\\w|Ljava/lang/String;)")));
  }

  /** The operands that the call may compare, or whose elements it may. If in doubt, it does. */
  static List<Integer> operandsCompared(InvokeInstruction call, Reach reach) {
    List<ClassDesc> types = Spill.typesOf(call);
    String name = call.name().stringValue();
    if (name.matches("equals|deepEquals|isEqual") && !types.isEmpty()) {
      return mayHoldAny(types.getLast()) ? List.of(types.size() - 1) : List.of();
    }
    if (!(reach.checker.check(call) instanceof Checker.Call jdk)
        || !jdk.owner().getName().startsWith("java.util.")
        || jdk.owner().getName().startsWith("java.util.stream.")
        || NEVER
            .matcher(
                jdk.owner().getName().substring("java.util.".length()).replace('.', '/')
                    + "."
                    + name)
            .matches()) {
      return List.of();
    }
    int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    // A map only stores the value that follows a key.
    boolean skipsValues =
        Map.class.isAssignableFrom(jdk.owner()) && name.matches("of|put.*|merge|getOrDefault");
    return IntStream.range(first, types.size())
        .filter(i -> mayHoldAny(types.get(i)) && !(skipsValues && (i - first) % 2 == 1))
        .filter(i -> !(i == 0 && name.equals("addAll")))
        .boxed()
        .toList();
  }

  private static boolean mayHoldAny(ClassDesc type) {
    return type.descriptorString()
        .matches("\\[?Ljava/(lang/Object|util/\\w*(Collection|List|Set|Map|Map.Entry|Optional));");
  }

  /** Whether the call may compare objects that none of its operands holds. */
  static boolean comparesUnseen(Site site, Reach reach) {
    var call = (InvokeInstruction) site.instruction();
    DataFlow values = site.method().values();
    return UNSEEN.matcher(call.owner().asInternalName() + "." + call.name()).matches()
        && !(call.name().equalsString("toCollection")
            && values.operandsOf(site.at()).stream()
                .flatMap(Set::stream)
                .allMatch(
                    origin -> origin >= 0 && makesNoSet(values.instruction(origin), reach, 0)));
  }

  /** Whether such a call compares what its first argument makes of the elements. */
  static boolean takesKeyFunction(InvokeInstruction call) {
    return call.type().stringValue().startsWith("(Ljava/util/function/Function;");
  }

  /** The type of what the first operand gives, if that is a lambda which is made right there. */
  private static @Nullable ClassDesc resultOf(
      JobClass.Method method, List<Set<Integer>> operands, Reach reach) {
    int origin =
        operands.isEmpty() || operands.getFirst().size() != 1
            ? -1
            : operands.getFirst().iterator().next();
    if (origin < 0
        || !(reach.checker.check(method.values().instruction(origin))
            instanceof Checker.OwnCall(JobClass.Method factory))
        || !factory.name.equals(Lambdas.FACTORY)) {
      return null;
    }
    JobClass.Method body = factory.owner.methods.get("apply(Ljava/lang/Object;)Ljava/lang/Object;");
    // Its method calls a bridge, whose last call is the body or boxes the result.
    InvokeInstruction bridge = body == null ? null : lastCallOf(body);
    InvokeInstruction last =
        bridge != null
                && reach.checker.check(bridge) instanceof Checker.OwnCall(JobClass.Method callee)
            ? lastCallOf(callee)
            : null;
    return last == null
        ? null
        : last.name().equalsString("<init>")
            ? last.owner().asSymbol()
            : last.typeSymbol().returnType();
  }

  private static @Nullable InvokeInstruction lastCallOf(JobClass.Method method) {
    return method.code().reversed().stream()
        .filter(InvokeInstruction.class::isInstance)
        .map(InvokeInstruction.class::cast)
        .findFirst()
        .orElse(null);
  }

  /** Whether it makes a list or the like, or a lambda that does nothing else. */
  private static boolean makesNoSet(Instruction maker, Reach reach, int nesting) {
    if (maker instanceof NewObjectInstruction creation) {
      return NO_SET.matcher(creation.className().asInternalName()).matches();
    }
    return nesting < MAX_BRIDGES
        && reach.checker.check(maker) instanceof Checker.OwnCall(JobClass.Method callee)
        && (callee.name.equals(Lambdas.FACTORY)
                ? callee.owner.methods.values().stream().filter(method -> method.name.equals("get"))
                : Stream.of(callee))
            .anyMatch(body -> returnsNoSet(body, reach, nesting + 1));
  }

  private static boolean returnsNoSet(JobClass.Method body, Reach reach, int nesting) {
    DataFlow values = body.values();
    return !body.code().isEmpty()
        && IntStream.range(0, body.code().size())
            .filter(at -> body.code().get(at) instanceof ReturnInstruction)
            .boxed()
            .flatMap(at -> values.operandsOf(at).stream().flatMap(Set::stream))
            .allMatch(
                origin -> origin >= 0 && makesNoSet(values.instruction(origin), reach, nesting));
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
    if (placeOfElements == null && !type.equals(CD_Object) && mayHoldAny(type)) {
      placeOfElements = place;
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
    boolean isComposed = type.isHidden() && type.getDeclaredFields().length > 0;
    if (!type.isArray()
        && !isComposed
        && (!Shape.isLambda(type) || Identity.Single.class.isAssignableFrom(type))) {
      return null;
    }
    return anyPlaceOf(type, evenUntyped);
  }

  /** The same for any class whose objects equal only themselves. */
  @Nullable String anyPlaceOf(Class<?> type, boolean evenUntyped) {
    return places.entrySet().stream()
        .filter(it ->
            it.getKey().equals(CD_Object) ? evenUntyped : Comparands.isSubtype(type, it.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(evenUntyped ? placeOfElements : null);
  }
}
