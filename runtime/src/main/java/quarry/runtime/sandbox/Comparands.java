package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where a job's {@code ==} may be given two objects of a class that tasks have made. */
final class Comparands {
  /** The declared types that each side may have. */
  private record Comparison(String place, List<Set<ClassDesc>> sides) {}

  final Equalities equalities = new Equalities();

  /** Whether tasks may call {@code String.intern}. */
  boolean interns;

  private final List<Comparison> all = new ArrayList<>();
  private final Map<Class<?>, Optional<String>> places = new ConcurrentHashMap<>();

  /** For initialisers. */
  Comparands() {}

  Comparands(Reach reach, CodeWalk tasks) {
    for (JobClass type : reach.present()) {
      for (JobClass.Method method : type.methods.values()) {
        for (int at = 0; tasks.covers(method) && at < method.code().size(); at++) {
          if (method.code().get(at) instanceof Instruction test
              && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE)
              && !type.name.contains(Lambdas.NAME_PART)) {
            add(new Site(method, at), reach);
          } else if (method.code().get(at) instanceof InvokeInstruction call) {
            interns |= call.name().equalsString("intern");
            if (!reach.classes.isTrusted(type.name)
                && !(method.name.startsWith(Desugar.HELPER)
                    && type.isRecord()
                    && call.owner().name().equalsString("java/util/Objects"))) {
              equalities.add(new Site(method, at), call, reach);
            }
          }
        }
      }
    }
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** Whether {@code ==} may tell this string or big number from an equal one. */
  boolean mayTellApart(Object value) {
    return !isEmpty()
        && (value instanceof String || value instanceof BigInteger || value instanceof BigDecimal)
        && mayCompare(value.getClass());
  }

  boolean mayCompare(Class<?> type) {
    return placeOf(type) != null;
  }

  @Nullable String placeOf(Class<?> type) {
    return places
        .computeIfAbsent(
            type,
            _ ->
                all.stream()
                    .filter(test -> test.sides().stream().allMatch(side -> mayBe(side, type)))
                    .map(Comparison::place)
                    .findFirst())
        .orElse(null);
  }

  private void add(Site test, Reach reach) {
    JobClass.Method method = test.method();
    List<Set<Integer>> operands = method.values().operandsOf(test.at());
    List<Set<ClassDesc>> sides =
        operands.stream()
            .map(side ->
                side.stream()
                    .filter(origin -> !isConstant(method, origin, reach))
                    .map(method::castTypeOf)
                    .collect(Collectors.toSet()))
            .toList();
    // A trusted library's containers compare what they know nothing about, and only to spare work.
    boolean isContainers =
        reach.classes.isTrusted(method.owner.name)
            && sides.stream().allMatch(side -> side.contains(CD_Object));
    if (!sides.isEmpty() && !isContainers && !isShortCut(test, operands, reach)) {
      all.add(new Comparison(test.place(), sides));
    }
  }

  private static boolean isConstant(JobClass.Method method, int origin, Reach reach) {
    Instruction maker = origin < 0 ? null : method.values().instruction(origin);
    return maker instanceof ConstantInstruction
        || (maker != null
            && maker.opcode() == Opcode.GETSTATIC
            && !(reach.checker.check(maker) instanceof Checker.OwnField(JobClass.Field field)
                && !field.is(AccessFlag.FINAL)));
  }

  /** Whether the method also compares the two by their contents. */
  private static boolean isShortCut(Site test, List<Set<Integer>> sides, Reach reach) {
    JobClass.Method method = test.method();
    DataFlow values = method.values();
    boolean isLibrarys = reach.classes.isTrusted(method.owner.name);
    boolean isNamedSo = method.name.matches("equals|compare|compareTo");
    Set<Integer> origins = sides.stream().flatMap(Set::stream).collect(Collectors.toSet());
    if (isNamedSo
        && origins.equals(Reflexive.twinsOf(method))
        && !isLibrarys
        && saysAlikeIfSame(test)
        && Reflexive.holds(method, reach)) {
      return true;
    }
    // A trusted library's comparisons are taken at their word.
    boolean isComparison = isNamedSo && isLibrarys;
    return origins.stream()
        .allMatch(origin ->
            values.usersOf(origin).stream()
                .anyMatch(user ->
                    values.instruction(user.at()) instanceof InvokeInstruction call
                        ? isComparison
                            || (call.name().equalsString("equals")
                                && (isLibrarys || endsAlike(test, user.at())))
                        : isComparison
                            && values.instruction(user.at()).opcode() == Opcode.GETFIELD));
  }

  private static boolean saysAlikeIfSame(Site test) {
    return courseFrom(ifSame(test), test.method().values())
        .equals((test.method().name.equals("equals") ? "INT 1" : "INT 0") + ", return");
  }

  private static int ifSame(Site test) {
    List<Integer> ways = test.method().values().flow.successors(test.at());
    return ways.get(test.instruction().opcode() == Opcode.IF_ACMPEQ ? 0 : 1);
  }

  /** Whether the method goes on in one way if the two are the same, and if that call says true. */
  private static boolean endsAlike(Site test, int equals) {
    DataFlow values = test.method().values();
    Flow flow = values.flow;
    int ifSame = ifSame(test);
    int next = flow.following(equals);
    Opcode use = values.instruction(next).opcode();
    if (use == Opcode.IFEQ || use == Opcode.IFNE) {
      return courseFrom(flow.successors(next).get(use == Opcode.IFNE ? 0 : 1), values)
          .equals(courseFrom(ifSame, values));
    }
    return values.instruction(ifSame).opcode() == Opcode.ICONST_1
        && courseFrom(flow.following(ifSame), values).equals(courseFrom(next, values));
  }

  /** Two places have one course if they lead to one instruction, or return one value. */
  private static String courseFrom(int at, DataFlow values) {
    Instruction instruction = values.instruction(at);
    if (values.flow.isGoto(at) && values.flow.successors(at).getFirst() > at) {
      return courseFrom(values.flow.successors(at).getFirst(), values);
    } else if (instruction instanceof ConstantInstruction
        || instruction instanceof LoadInstruction) {
      return (instruction instanceof LoadInstruction load
              ? "local " + load.slot()
              : Formulas.describe(instruction))
          + ", "
          + courseFrom(values.flow.following(at), values);
    }
    return instruction instanceof ReturnInstruction ? "return" : "at " + at;
  }

  private static boolean mayBe(Set<ClassDesc> declared, Class<?> type) {
    return declared.stream().anyMatch(each -> each.equals(CD_Object) || isSubtype(type, each));
  }

  static boolean isSubtype(@Nullable Class<?> type, ClassDesc of) {
    if (type == null) {
      return false;
    } else if (type.isArray() && of.isArray()) {
      return mayBe(Set.of(of.componentType()), type.componentType());
    }
    return type.descriptorString().equals(of.descriptorString())
        || isSubtype(type.getSuperclass(), of)
        || Arrays.stream(type.getInterfaces()).anyMatch(face -> isSubtype(face, of));
  }
}
