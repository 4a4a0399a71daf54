package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.ListIterator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipInputStream;
import quarry.runtime.sandbox.classes.AllowList;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.GeneratorCode;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.support.Costs;
import quarry.runtime.sandbox.support.Generators;
import quarry.runtime.sandbox.support.Guards;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.Hashes;
import quarry.runtime.sandbox.support.Inflaters;
import quarry.runtime.sandbox.support.MeteredStreams;
import quarry.runtime.sandbox.support.Numbers;
import quarry.runtime.sandbox.support.Ordered;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.StreamDebts;
import quarry.runtime.sandbox.support.Surroundings;
import quarry.runtime.sandbox.support.Texts;
import quarry.runtime.sandbox.support.Thrown;

/** Writes one allowed call to the JDK or the job API, as its rule's tags say. */
final class PlatformCall {
  private static final Map<ClassDesc, ClassDesc> SUBCLASSES =
      Map.of(
          Platform.describe(HashMap.class),
          Platform.describe(HashTables.OfKeys.class),
          Platform.describe(HashSet.class),
          Platform.describe(HashTables.OfElements.class),
          Platform.describe(GZIPInputStream.class),
          Platform.describe(Inflaters.Gzip.class),
          Platform.describe(InflaterInputStream.class),
          Platform.describe(Inflaters.Zlib.class),
          Platform.describe(ZipInputStream.class),
          Platform.describe(Inflaters.Zip.class));
  private static final ClassDesc BIG_INTEGER = Platform.describe(BigInteger.class);
  private static final ClassDesc BIG_DECIMAL = Platform.describe(BigDecimal.class);
  private static final Set<ClassDesc> SIZED =
      Set.of(
          CD_String,
          BIG_INTEGER,
          BIG_DECIMAL,
          Platform.describe(MathContext.class),
          Platform.describe(StringBuilder.class),
          Platform.describe(BitSet.class));
  private static final Set<String> TAGS_THAT_NEED_NO_OPERANDS =
      Set.of("plain", "fuel", "via", "as", "result", "stream", "sequential", "bits", "fresh");

  /** Arguments of these types have no size, so the call is spared the question. */
  private static final Set<String> SIZELESS_PACKAGES = Set.of("java.util.function", "quarry.api");

  /**
   * What only some jobs need.
   *
   * @param ofDraws see {@link Generators}
   * @param ofStores see {@link HashTables#mayBeAdded}
   */
  record Checks(boolean ofDraws, boolean ofStores) {}

  private final CodeBuilder code;
  private final InvokeInstruction call;
  private final Checker.Call use;
  private final Rule rule;
  private final boolean constructs;

  /** The receiver, unless it is under construction, and then the arguments. */
  private final List<ClassDesc> operands;

  private final int firstArgument;
  private final int[] slots;
  private MethodTypeDesc type;

  /** The operand that is a generator to be checked, or -1. */
  private final int generator;

  private final boolean assignsAnArray;
  private final boolean checksStores;

  PlatformCall(
      CodeBuilder code,
      InvokeInstruction call,
      Checker.Call use,
      int firstFreeSlot,
      Checks checks) {
    this.code = code;
    this.call = call;
    this.use = use;
    rule = use.rule();
    type = call.typeSymbol();
    constructs = call.name().equalsString(INIT_NAME);
    operands = Checker.operands(call, use.owner());
    firstArgument = operands.size() - type.parameterCount();
    slots = new int[operands.size()];
    Arrays.setAll(slots, i -> firstFreeSlot + 2 * i);
    generator =
        IntStream.range(0, checks.ofDraws && !isOfEveryObject() ? operands.size() : 0)
            .filter(i -> GeneratorCode.OF_THE_JDK.contains(operands.get(i)))
            .findFirst()
            .orElse(-1);
    assignsAnArray = checks.ofDraws && rule.has("writes");
    checksStores = checks.ofStores && (rule.has("writes") || setsAnElement());
  }

  /** Its first operand may show an array. */
  private boolean setsAnElement() {
    return call.name().stringValue().matches("set|replaceAll|fill|copy")
        && (List.class.isAssignableFrom(use.owner())
            || use.owner() == ListIterator.class
            || use.owner() == Collections.class);
  }

  private boolean isOfEveryObject() {
    return !Platform.methods(Object.class, call.name().stringValue()).isEmpty();
  }

  /** The class that a job really gets when it makes this one. */
  static ClassDesc made(ClassDesc type) {
    return SUBCLASSES.getOrDefault(type, type);
  }

  /** {@code owner} is the class that the rewritten call names. */
  void write(ClassDesc owner) {
    String name = call.name().stringValue();
    if (call.owner().asSymbol().isArray() && name.equals("clone")) {
      chargeSize(code.dup(), call.owner().asSymbol());
    }
    Method substitute = use.substitute();
    boolean packs = substitute != null && !AllowList.accepts(substitute, operands);
    boolean makesException = constructs && Throwable.class.isAssignableFrom(use.owner());
    if (packs || makesException || generator >= 0 || checksStores || needsOperands()) {
      for (int i = operands.size() - 1; i >= 0; i--) {
        code.storeLocal(TypeKind.from(operands.get(i)), slots[i]);
      }
      if (takesCauseAsDetail()) {
        load(0).astore(slots[0] + 2);
      }
      convertArguments();
      chargeAndGuard();
      if (makesException) {
        prepareException();
      } else if (rule.has("rooted")) {
        code.dup();
      }
      reload(packs);
    }
    if (rule.has("stops")) {
      SupportCalls.call(load(0), StreamDebts.class, "stopsEarly");
    }
    if (substitute != null) {
      SupportCalls.call(code, substitute);
    } else {
      String target = rule.has("as") ? rule.text("as") : name;
      code.invoke(call.opcode(), owner, target, type, call.isInterface());
    }
    if (takesCauseAsDetail()) {
      SupportCalls.call(code.dup().aload(slots[0] + 2), Thrown.class, "keepCause");
    }
    if (makesException) {
      SupportCalls.call(code, Thrown.class, "authored");
    }
    if (rule.has("rooted")) {
      SupportCalls.call(code, Surroundings.class, "useRootLocale");
    }
    if (checksStores) {
      SupportCalls.call(loadWritten().aload(spareSlot()), HashTables.class, "afterFilling");
    }
    chargeAfterwards();
    handleResult();
  }

  private void chargeAfterwards() {
    if (rule.has("scan")) {
      code.dup();
      loadBytes(rule.has("over") ? rule.number("over") : 0);
      SupportCalls.call(code, Costs.class, "of" + rule.text("scan"), type.returnType(), CD_long);
    }
    if (rule.has("made")) {
      SupportCalls.call(code.dup().aload(slots[0]), Costs.class, "ofMade");
    }
    if (rule.has("ahead")) {
      SupportCalls.call(load(0), Costs.class, "ofTokenAhead");
    }
    if (rule.has("ends")) {
      SupportCalls.call(load(0), StreamDebts.class, "ended");
    }
    if (rule.has("lazy")) {
      code.dup();
      loadBytes(0);
      SupportCalls.call(code, StreamDebts.class, "opened");
    }
    for (int i = 0; rule.has("joins") && i < slots.length; i++) {
      SupportCalls.call(code.dup().aload(slots[i]), StreamDebts.class, "joined");
    }
  }

  private boolean takesCauseAsDetail() {
    return constructs && use.owner() == AssertionError.class && operands.equals(List.of(CD_Object));
  }

  /** Pushes the size of an operand, or of the part of it that the call picks. */
  private void loadBytes(int operand) {
    if (loadLengthOfPart(operand)) {
      code.loadConstant((long) elementBytes(operands.get(operand))).lmul();
    } else if (rule.has("paired")) {
      load(0);
      SupportCalls.call(load(1), Costs.class, "pairedBytes");
    } else {
      SupportCalls.call(load(operand), Costs.class, rule.has("search") ? "searchedBytes" : "bytes");
    }
  }

  private boolean needsOperands() {
    for (String tag : rule.tags().keySet()) {
      boolean idle =
          tag.equals("args")
              ? IntStream.range(firstArgument, operands.size()).noneMatch(this::maySize)
              : (tag.equals("text") && !type.parameterList().contains(CD_Object));
      if (!idle && !TAGS_THAT_NEED_NO_OPERANDS.contains(tag)) {
        return true;
      }
    }
    return false;
  }

  /** What a call takes as an {@code Object} is an element, unless it becomes text. */
  private boolean maySize(int operand) {
    ClassDesc argument = operands.get(operand);
    return argument.isArray()
        || !(argument.isPrimitive()
            || argument.equals(Platform.describe(RoundingMode.class))
            || SIZELESS_PACKAGES.contains(argument.packageName())
            || (argument.equals(CD_Object) && !rule.has("text")));
  }

  private void convertArguments() {
    for (int i = firstArgument; i < operands.size(); i++) {
      ClassDesc operand = operands.get(i);
      if (rule.has("text") && operand.equals(CD_Object)) {
        SupportCalls.call(load(i), Texts.class, "valueOf").astore(slots[i]);
      } else if (rule.has("nan") && (operand.equals(CD_double) || operand.equals(CD_float))) {
        SupportCalls.call(load(i), Numbers.class, "oneNan", operand)
            .storeLocal(TypeKind.from(operand), slots[i]);
      }
    }
  }

  private void chargeAndGuard() {
    if (generator >= 0) {
      String deed = call.name().equalsString("setSeed") ? "seeding" : "drawing";
      SupportCalls.call(load(generator), Generators.class, deed);
    }
    if (checksStores) {
      SupportCalls.call(loadWritten(), HashTables.class, "beforeFilling").astore(spareSlot());
    }
    if (rule.has("writes")) {
      SupportCalls.call(loadWritten(), Guards.class, "writingArgument");
    }
    if (assignsAnArray) {
      SupportCalls.call(loadWritten(), Generators.class, "assigning");
    }
    if (rule.has("hint") && operands.getLast().equals(CD_float)) {
      load(0);
      SupportCalls.call(load(1), HashTables.class, "checkLoadFactor");
    }
    if (rule.has("this") && firstArgument == 1) {
      chargeSize(load(0), operands.getFirst());
    }
    if (rule.has("flattens")) {
      load(0);
      SupportCalls.call(load(1), StreamDebts.class, "paying", CD_Object, operands.get(1))
          .astore(slots[1]);
    }
    if (rule.has("cost")) {
      Method price = AllowList.price(rule, operands);
      IntStream.range(0, price.getParameterCount()).forEach(this::load);
      SupportCalls.call(code, price);
    }
    if (rule.has("count")) {
      load(firstArgument + rule.number("count")).i2l().loadConstant(resultElementBytes());
      SupportCalls.call(code, Costs.class, "ofCount");
    }
    if (rule.has("big") && loadLengthOfPart(0)) {
      SupportCalls.call(code, Costs.class, "ofSquaring");
    } else if (rule.has("big")) {
      SupportCalls.call(load(0), Costs.class, "ofArithmetic");
    }
    for (int i = firstArgument; rule.has("args") && i < operands.size(); i++) {
      if (loadLengthOfPart(i)) {
        SupportCalls.call(code.loadConstant(elementBytes(operands.get(i))), Costs.class, "ofCount");
      } else if (maySize(i)) {
        chargeSize(load(i), operands.get(i));
      }
    }
  }

  private static void chargeSize(CodeBuilder code, ClassDesc type) {
    if (type.isArray()) {
      code.dup()
          .ifThenElse(
              Opcode.IFNONNULL,
              array ->
                  SupportCalls.call(
                      array.arraylength().i2l().loadConstant(elementBytes(type)),
                      Costs.class,
                      "ofCount"),
              CodeBuilder::pop);
    } else {
      SupportCalls.call(code, Costs.class, "ofSize", SIZED.contains(type) ? type : CD_Object);
    }
  }

  /** Two ints after an array or a text pick a part of it: as from and to, or offset and length. */
  static boolean picksPart(List<ClassDesc> operands, int operand) {
    return operand + 2 < operands.size()
        && !operands.get(operand).isPrimitive()
        && operands.subList(operand + 1, operand + 3).equals(List.of(CD_int, CD_int));
  }

  private boolean loadLengthOfPart(int operand) {
    if (!picksPart(operands, operand)) {
      return false;
    }
    load(operand + 2);
    if (use.owner() == Arrays.class
        || use.owner() == HexFormat.class
        || !(operands.get(operand).isArray() || call.name().equalsString("write"))) {
      load(operand + 1).isub();
    }
    code.i2l();
    return true;
  }

  private int resultElementBytes() {
    boolean narrow = use.owner().getSimpleName().matches("Byte.*|String.*|.*Stream");
    return type.returnType().isArray()
        ? elementBytes(type.returnType())
        : narrow ? 1 : Costs.REFERENCE_BYTES;
  }

  static int elementBytes(ClassDesc array) {
    return switch (TypeKind.from(array.isArray() ? array.componentType() : CD_byte)) {
      case BOOLEAN, BYTE -> 1;
      case CHAR, SHORT -> 2;
      case LONG, DOUBLE -> 8;
      default -> Costs.REFERENCE_BYTES;
    };
  }

  /** Keeps the exception for later, and keeps the JDK from copying a hidden message into it. */
  private void prepareException() {
    code.dup();
    if (type.parameterCount() == 1
        && Platform.isAssignable(Throwable.class, type.parameterType(0))) {
      SupportCalls.call(load(0), Thrown.class, "messageFrom");
      type = type.insertParameterTypes(0, CD_String);
    }
  }

  private void reload(boolean packed) {
    if (packed) {
      loadAsArray();
      return;
    }
    int kept = operands.size() - (rule.has("hint") ? 1 : 0);
    for (int i = 0; i < kept; i++) {
      load(i);
    }
    if (rule.has("hint")) {
      type = type.dropParameterTypes(type.parameterCount() - 1, type.parameterCount());
    } else if (rule.has("false")) {
      code.pop().iconst_0();
    }
    if (rule.has("root")) {
      addArgument(Locale.class, "ROOT", Locale.class);
    } else if (rule.has("seeded")) {
      SupportCalls.call(code, Hashes.class, "nextHash").i2l();
      type = type.insertParameterTypes(0, CD_long);
    } else if (rule.has("utf8")) {
      addArgument(StandardCharsets.class, "UTF_8", Charset.class);
    }
  }

  private void addArgument(Class<?> holder, String constant, Class<?> constantType) {
    code.getstatic(Platform.describe(holder), constant, Platform.describe(constantType));
    type = type.insertParameterTypes(type.parameterCount(), Platform.describe(constantType));
  }

  private void handleResult() {
    if (rule.has("bits")) {
      SupportCalls.call(code, Numbers.class, "read", type.returnType());
    }
    if (type.returnType().isPrimitive()) {
      return;
    }
    if (rule.has("result")) {
      chargeSize(code.dup(), type.returnType());
    }
    if (rule.has("stream")) {
      SupportCalls.call(code, MeteredStreams.class, "metered").checkcast(type.returnType());
    }
    if (rule.has("sequential")) {
      SupportCalls.call(code.dup(), Ordered.class, "makeSequential");
    }
  }

  private void loadAsArray() {
    code.loadConstant(operands.size()).anewarray(CD_Object);
    for (int i = 0; i < operands.size(); i++) {
      if (!operands.get(i).isPrimitive()) {
        code.dup().loadConstant(i);
        load(i).aastore();
      }
    }
  }

  private CodeBuilder loadWritten() {
    return load(rule.has("writes") ? firstArgument + rule.number("writes") : 0);
  }

  private int spareSlot() {
    return slots[slots.length - 1] + 2;
  }

  private CodeBuilder load(int operand) {
    return code.loadLocal(TypeKind.from(operands.get(operand)), slots[operand]);
  }
}
