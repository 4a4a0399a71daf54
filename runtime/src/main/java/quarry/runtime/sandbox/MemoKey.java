package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of a method that a memo's key determines: the key, and the parts that could be worked
 * out from it again. {@code n + 1} determines {@code n}, and {@code n % 100} does not. {@code a *
 * 100 + b} does while {@code b} is below 100, which {@link KeyChecks} sees to.
 */
final class MemoKey {
  /** What is written ahead of an instruction that packs a key. */
  interface Check {
    void writeBefore(CodeBuilder code, int freeSlot, String place);
  }

  /** How much of the proof may be left to checks as the task runs. */
  enum Proof {
    WHOLE,
    /** All but that objects have telling texts, which {@link KeyTexts} sees to. */
    BUT_TEXTS,
    /** Also that the parts fit, which {@link KeyChecks} sees to. */
    BUT_RANGES,
    /** Also that a copy and its source stay as they are until the miss. */
    BUT_CHANGES
  }

  /** A key or a part of one, with what it copies and the instruction that completes it. */
  record Piece(int origin, int madeAt, List<Integer> sources) {}

  /** The JDK's methods whose result says all that their operands do. */
  private static final Pattern FAITHFUL =
      Pattern.compile(
          "java/util/(List.(of|copyOf)|Map.entry|Optional.of|Arrays.asList)\\(.*"
              + "|java/.*\\.(valueOf|to(Binary|Hex)?String|doubleToLongBits)\\(([ZBCSIJFD]|\\[C)\\).*"
              + "|java/math/BigDecimal.valueOf\\(JI\\).*"
              + "|java/util/Arrays.toString\\(\\[.\\).*"
              + "|java/(lang/(String|StringBuilder|Integer|Long)|math/Big\\w+|util/BitSet).toString\\(\\).*"
              + "|.*\\.(clone|ordinal|name)\\(\\).*");

  /** These do if their one operand has a telling text. */
  private static final Pattern SHOWING =
      Pattern.compile(
          "java/(lang/String.valueOf|util/(Objects.toString|Arrays.(toString|deepToString)))"
              + "\\(\\[?Ljava/lang/Object;\\).*|.*\\.toString\\(\\).*");

  /** The JDK's constructors that keep all that they are given. */
  private static final Pattern KEEPING =
      Pattern.compile(
          "java/lang/String\\((\\[C|Ljava/lang/String(Builder)?;)\\)V|java/util/(ArrayList\\(L|.*Entry\\().*");

  private static final int MAX_HELPERS = 4;

  final Map<Site, Check> checks = new HashMap<>();

  /** Those that the proof does not wait for, since they fail only the rare text that misleads. */
  final Map<Site, Check> textChecks = new HashMap<>();

  /** The origins of what the key shows the contents of, without holding it. */
  final Set<Integer> copied = new TreeSet<>();

  /** The origins of what the key holds, itself or as a clone. */
  final Set<Integer> held = new TreeSet<>();

  /** The pieces that other code may change before the miss, or whose sources it may. */
  final List<Piece> unsettled = new ArrayList<>();

  final KeyNumbers numbers;

  private final JobClass.Method method;
  private final DataFlow values;
  private final Formulas formulas;
  private final Reach reach;
  private final Proof proof;
  private final Set<Integer> determined = new HashSet<>();
  private final Set<ClassDesc> types = new HashSet<>();

  /** The fields in which new objects of the key keep what it is taken to determine. */
  private final Set<JobClass.Field> keeping = new HashSet<>();

  private int helpers;

  /** The instruction that uses the key. */
  private int usedAt;

  MemoKey(JobClass.Method method, Formulas formulas, Reach reach, Proof proof) {
    this.method = method;
    this.formulas = formulas;
    this.reach = reach;
    this.proof = proof;
    values = method.values();
    numbers = new KeyNumbers(method, reach, this::checked);
  }

  boolean determines(int origin) {
    return determined.contains(formulas.of(origin));
  }

  /** Whether it determines the value that may have any of these origins. */
  boolean determines(Set<Integer> origins) {
    return determined.contains(formulas.of(origins));
  }

  /** Whether these are all one value, which it determines. */
  boolean determinesAsOne(List<Set<Integer>> each) {
    return each.stream().map(formulas::of).distinct().count() == 1 && determines(each.getFirst());
  }

  /** Takes in a key that the instruction at {@code at} looks up or returns. */
  void addKey(Set<Integer> origins, int at) {
    usedAt = at;
    add(origins, true);
  }

  /** Takes in a key, or a part of one. */
  private void add(Set<Integer> origins, boolean isHeld) {
    held.addAll(isHeld ? origins : Set.of());
    origins.forEach(origin -> types.add(method.castTypeOf(origin)));
    // Of a value that may have been made in several ways, it is not known how it was.
    int origin = origins.size() == 1 ? origins.iterator().next() : -1;
    if (determined.add(formulas.of(origins)) && origin >= 0) {
      List<Set<Integer>> parts = partsDeterminedBy(origin);
      if (!parts.isEmpty() && !staysAsMade(origin)) {
        parts = List.of();
      }
      if (copiesItsParts(origin)) {
        parts.forEach(copied::addAll);
      }
      boolean holdsParts = isHeld && (!copiesItsParts(origin) || isCallOf("clone", origin));
      parts.forEach(part -> add(part, holdsParts));
    }
    if (origins.size() == 2) {
      addFlag(Collections.min(origins), Collections.max(origins));
    }
  }

  /** The origins of the values that are worked out as this one is. */
  List<Integer> likesOf(int origin) {
    return origin < 0
        ? List.of(origin)
        : IntStream.range(0, method.code().size())
            .filter(at -> !values.usersOf(at).isEmpty() && formulas.of(at) == formulas.of(origin))
            .boxed()
            .toList();
  }

  /** Whether the piece still says what its parts do when the key is used. */
  private boolean staysAsMade(int origin) {
    for (int like : likesOf(origin)) {
      List<Integer> sources =
          formulas.partsOf(like).stream()
              .flatMap(Set::stream)
              .filter(part -> copiesItsParts(like) && mayChange(method, part, reach.classes))
              .sorted()
              .toList();
      var piece = new Piece(like, madeAt(method, like), sources);
      if ((!sources.isEmpty() || mayChange(method, like, reach.classes))
          && Writes.mayLieBetween(method, piece.madeAt(), usedAt, reach)) {
        if (proof != Proof.BUT_CHANGES || helpers > 0) {
          return false;
        }
        unsettled.add(piece);
      }
    }
    return true;
  }

  /** Whether the value is an object that may change, or hold what may. */
  static boolean mayChange(JobClass.Method method, int origin, JobClasses classes) {
    Instruction maker = origin < 0 ? null : method.values().instruction(origin);
    if (maker != null && maker.opcode().name().endsWith("NEWARRAY")) {
      return true;
    }
    ClassDesc type = method.typeOf(origin);
    return (maker == null
            || maker instanceof InvokeInstruction
            || maker instanceof FieldInstruction
            || maker.opcode() == Opcode.AALOAD
            || maker.opcode() == Opcode.NEW)
        && (type.isArray() || StaticTypes.mayBeMutable(type, classes));
  }

  /** The instruction after which the value is whole, and on top of the stack. */
  static int madeAt(JobClass.Method method, int origin) {
    DataFlow values = method.values();
    Opcode maker = values.instruction(origin).opcode();
    int at = origin;
    for (DataFlow.Operand user : values.usersOf(origin)) {
      Instruction use = values.instruction(user.at());
      if (user.index() == 0 && maker == Opcode.NEW && use.opcode() == Opcode.INVOKESPECIAL) {
        return user.at();
      } else if (user.index() == 0
          && maker == Opcode.ANEWARRAY
          && use.opcode() == Opcode.AASTORE
          && values.instruction(values.flow.following(at)).opcode() == Opcode.DUP) {
        at = user.at();
      }
    }
    return at;
  }

  private boolean copiesItsParts(int origin) {
    ClassDesc type = method.typeOf(origin);
    return type.isPrimitive()
        || type.displayName().matches("String|ArrayList")
        || isCallOf("clone|copyOf", origin);
  }

  private boolean isCallOf(String names, int origin) {
    return values.instruction(origin) instanceof InvokeInstruction call
        && call.name().stringValue().matches(names);
  }

  /** Takes in the object that holds the table, whatever its {@code equals} says. */
  void addHolder(Set<Integer> origins) {
    determined.add(formulas.of(origins));
  }

  /** Whether that code reads a field of a key which the key's {@code equals} leaves out. */
  boolean ignoresFieldOf(CodeWalk miss, Supplier<CodeWalk> walks) {
    return ignoresFieldOf(miss, walks, KeyClasses.EQUALS);
  }

  /** Whether a sorted map would take two keys for one, though that code tells them apart. */
  boolean sortsCoarsely(CodeWalk miss, Supplier<CodeWalk> walks) {
    return types.contains(Platform.describe(BigDecimal.class))
        || ignoresFieldOf(miss, walks, KeyClasses.COMPARE_TO)
        || reach.present().stream()
            .filter(type ->
                reach.classes.ancestry(type).own().stream()
                    .map(JobClass::type)
                    .anyMatch(types::contains))
            .flatMap(type -> KeyClasses.leftOut(type, KeyClasses.COMPARE_TO, reach).stream())
            .anyMatch(field -> miss.accesses.containsKey(field) || keeping.contains(field));
  }

  private boolean ignoresFieldOf(CodeWalk miss, Supplier<CodeWalk> walks, String comparison) {
    for (JobClass.Field field : miss.accesses.keySet()) {
      JobClass.Method compares = field.owner().methods.get(comparison);
      if (compares != null && !field.isStatic() && types.contains(field.owner().type())) {
        CodeWalk compared = walks.get();
        compared.enter(compares, false);
        if (compared.accessesOf(field).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /** As in {@code flag ? 1 : 0}. */
  private void addFlag(int first, int second) {
    Long one = numbers.constant(Set.of(first));
    Long other = numbers.constant(Set.of(second));
    if (one == null || other == null || one.equals(other)) {
      return;
    }
    int test = first - 1;
    while (test > 0 && !(values.flow.code.get(test) instanceof Instruction)) {
      test--;
    }
    List<Set<Integer>> tested = values.operandsOf(test);
    if (tested.size() == 1
        && values.flow.successors(test).contains(second)
        && values.flow.jumpersTo(first).isEmpty()
        && values.flow.jumpersTo(second).size() == 1
        && tested.getFirst().stream().allMatch(flag -> method.typeOf(flag).equals(CD_boolean))) {
      add(tested.getFirst(), false);
    }
  }

  private List<Set<Integer>> partsDeterminedBy(int at) {
    List<Set<Integer>> parts = formulas.partsOf(at);
    Instruction instruction = values.instruction(at);
    if (instruction.opcode() == Opcode.NEW) {
      return argumentsKept(at, parts);
    }
    boolean all =
        switch (instruction.opcode()) {
          case I2L, I2D, F2D, INEG, LNEG -> true;
          case L2I -> numbers.narrows(at);
          case ANEWARRAY -> isListedOut(parts);
          default -> instruction instanceof OperatorInstruction && numbers.packs(at, parts);
        };
    if (instruction instanceof InvokeInstruction call) {
      if (reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)
          && !KeyClasses.isGeneratedText(callee)) {
        return throughHelper(callee, parts);
      }
      String name = call.owner().asInternalName() + "." + call.name().stringValue();
      all =
          (FAITHFUL.matcher(name + call.type()).matches()
                  && !(name.startsWith("java/lang/Enum.") && spansLikeTexts(ConstantDescs.CD_Enum)))
              || (name.matches("java/lang/(Integer|Long).toString")
                  && parts.size() == 2
                  && numbers.constant(parts.getLast()) != null)
              || (SHOWING.matcher(name + call.type()).matches() && shown(new Site(method, at)))
              || (name.matches("java/lang/String.format(ted)?") && isSeparating(parts));
    }
    return all ? parts : List.of();
  }

  /** As the array is that holds a call's variable arguments. */
  private boolean isListedOut(List<Set<Integer>> parts) {
    return IntStream.range(0, parts.size() / 2)
            .allMatch(i -> Long.valueOf(i).equals(numbers.constant(parts.get(2 * i + 1))))
        && Long.valueOf(parts.size() / 2).equals(numbers.constant(parts.getFirst()));
  }

  /** Whether a format shows each of its arguments, as whole numbers with something between. */
  private boolean isSeparating(List<Set<Integer>> call) {
    int array = call.getLast().size() == 1 ? call.getLast().iterator().next() : -1;
    int arguments = formulas.partsOf(array).size() / 2;
    return call.getFirst().stream()
        .allMatch(at ->
            at >= 0
                && values.instruction(at) instanceof ConstantInstruction literal
                && literal.constantValue() instanceof String text
                && arguments > 0
                && text.matches("[^%]*(%d[^%\\d]+){" + (arguments - 1) + "}%d[^%]*"));
  }

  /** Has the text of the call's last operand checked. */
  private boolean shown(Site site) {
    var call = (InvokeInstruction) site.instruction();
    if (site.method().values().operandsOf(site.at()).getLast().stream()
        .map(site.method()::castTypeOf)
        .anyMatch(this::spansLikeTexts)) {
      return false;
    }
    String check =
        !call.owner().name().equalsString("java/util/Arrays")
            ? "shown"
            : call.name().equalsString("toString") ? "elementsShown" : "deeplyShown";
    return proof == Proof.BUT_TEXTS
        || checked(
            site, (code, _, place) -> Support.call(code.dup().ldc(place), KeyTexts.class, check));
  }

  /** A float and a double may have one text, as may the constants of two enums. */
  private boolean spansLikeTexts(ClassDesc type) {
    return type.equals(Platform.describe(Number.class))
        || reach.present().stream()
                .filter(it -> it.superName.equals("java/lang/Enum"))
                .filter(it ->
                    type.equals(ConstantDescs.CD_Enum)
                        || reach.classes.ancestry(it).own().stream()
                            .anyMatch(own -> own.type().equals(type)))
                .count()
            > 1;
  }

  private boolean checked(Site site, Check check) {
    boolean mayCheck = proof.compareTo(Proof.BUT_RANGES) >= 0;
    if (mayCheck) {
      checks.put(site, check);
    }
    return mayCheck;
  }

  /** The arguments that the constructor of this new object keeps whole. */
  private List<Set<Integer>> argumentsKept(int at, List<Set<Integer>> arguments) {
    if (values.instruction(madeAt(method, at)) instanceof InvokeInstruction call) {
      if (reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method constructor)) {
        var unequal = KeyClasses.leftOut(constructor.owner, KeyClasses.EQUALS, reach);
        Map<Integer, JobClass.Field> fields = KeptArguments.of(constructor, reach);
        fields.values().removeIf(unequal::contains);
        keeping.addAll(fields.values());
        return fields.keySet().stream().map(arguments::get).toList();
      } else if (KEEPING.matcher(call.owner().asInternalName() + call.type()).matches()) {
        return arguments;
      }
    }
    return List.of();
  }

  /** The arguments that the result of one of the job's own methods determines. */
  private List<Set<Integer>> throughHelper(JobClass.Method callee, List<Set<Integer>> arguments) {
    if (callee.name.startsWith(Desugar.HELPER) && callee.type.returnType().equals(CD_String)) {
      return keepsPartsApart(callee) ? arguments : List.of();
    }
    MemoKey inner =
        helpers == MAX_HELPERS || reach.isOverridden(callee)
            ? null
            : ofResult(callee, reach, proof, helpers + 1);
    if (inner == null) {
      return List.of();
    }
    checks.putAll(inner.checks);
    textChecks.putAll(inner.textChecks);
    types.addAll(inner.types);
    keeping.addAll(inner.keeping);
    List<Set<Integer>> kept = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      if (inner.determines(DataFlow.parameter(callee.slotOfOperand(i)))
          || (i == 0
              && !callee.is(AccessFlag.STATIC)
              && isToldByItsFields(callee.owner)
              && inner.determinesAllFields())) {
        kept.add(arguments.get(i));
      }
    }
    return kept;
  }

  /**
   * Whether two objects of that type with equal fields are alike: no constants, and of one class.
   */
  private boolean isToldByItsFields(JobClass type) {
    return !reach.classes.isEnum(type) && !reach.hasSubclasses(type);
  }

  private static @Nullable MemoKey ofResult(
      JobClass.Method callee, Reach reach, Proof proof, int helpers) {
    int[] returns =
        IntStream.range(0, callee.code().size())
            .filter(at -> callee.code().get(at) instanceof ReturnInstruction)
            .toArray();
    if (returns.length != 1) {
      return null;
    }
    var inner = new MemoKey(callee, new Formulas(callee.values(), Set.of()), reach, proof);
    inner.helpers = helpers;
    callee.values().operandsOf(returns[0]).forEach(result -> inner.addKey(result, returns[0]));
    return inner;
  }

  /** Whether a {@code toString} tells its object's fields apart, if their own texts are telling. */
  static boolean showsAllFields(JobClass.Method toString, Reach reach) {
    MemoKey text = ofResult(toString, reach, Proof.BUT_TEXTS, 1);
    return text != null && text.determinesAllFields();
  }

  /** As a position's {@code key()} does that packs all of its fields. */
  private boolean determinesAllFields() {
    Set<JobClass.Field> fields = new HashSet<>();
    for (DataFlow.Operand user : values.usersOf(DataFlow.parameter(0))) {
      if (reach.checker.check(values.instruction(user.at()))
              instanceof Checker.OwnField(JobClass.Field field)
          && determines(user.at())) {
        fields.add(field);
      }
    }
    JobClasses.Ancestry ancestry = reach.classes.ancestry(method.owner);
    return (ancestry.platformSuperclass() == Object.class || method.owner.isRecord())
        && ancestry.own().stream().allMatch(type -> fields.containsAll(type.instanceFields()));
  }

  /** Whether a concatenation has something between each two parts that shows where they end. */
  private boolean keepsPartsApart(JobClass.Method concatenation) {
    boolean oneText = Collections.frequency(concatenation.type.parameterList(), CD_String) <= 1;
    int open = -1;
    for (int at = 0; at < concatenation.code().size(); at++) {
      Object element = concatenation.code().get(at);
      if (element instanceof LoadInstruction load) {
        ClassDesc type = concatenation.typeOf(DataFlow.parameter(load.slot()));
        if (!type.isPrimitive()
            && !type.equals(CD_String)
            && !Conversions.isBox(type)
            && !shown(new Site(concatenation, at + 1))) {
          return false;
        }
        if (open >= 0 && !type.equals(CD_boolean) && !(type.equals(CD_char) && oneText)) {
          return false;
        }
        if (type.equals(CD_String)) {
          boolean precedesADash =
              concatenation.code().stream()
                  .skip(at + 2)
                  .limit(1)
                  .anyMatch(it ->
                      it instanceof ConstantInstruction next
                          && next.constantValue() instanceof String text
                          && text.matches("-+"));
          textChecks.put(
              new Site(concatenation, at + 1),
              (code, _, place) ->
                  Support.call(
                      code.dup().loadConstant(precedesADash ? 1 : 0).ldc(place),
                      KeyChecks.class,
                      "unmistakable"));
        }
        open = type.equals(CD_boolean) ? -1 : type.equals(CD_char) ? open : at;
      } else if (element instanceof ConstantInstruction literal
          && literal.constantValue() instanceof String separator
          && open >= 0) {
        var site = new Site(concatenation, open + 1);
        if (separator.matches("\\d+")
            || !(oneText
                || ((LoadInstruction) concatenation.code().get(open)).typeKind()
                    != TypeKind.REFERENCE
                || (((InvokeInstruction) site.instruction())
                        .typeSymbol()
                        .parameterType(0)
                        .equals(CD_String)
                    && checked(
                        site,
                        (code, _, place) ->
                            Support.call(
                                code.dup().ldc(separator).ldc(place),
                                KeyChecks.class,
                                "separable"))))) {
          return false;
        }
        open = -1;
      }
    }
    return true;
  }
}
