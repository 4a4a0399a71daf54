package quarry.runtime.sandbox;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.AllowList;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.StepStopped;

/**
 * Times each allowed call whose price is not fixed, with large and small operands, and prints those
 * that take too much fuel for their time. Arguments name the classes, if not all. See
 * journal/prices.md.
 */
@SuppressWarnings({"JdkObsolete", "UnnecessaryStringBuilder"}) // Jobs may use those classes.
final class PriceSurvey {
  /** A fifth of what is bearable, since the clock and the interpreter slow a short call. */
  private static final int MAX_FUEL_PER_NANO = 20;

  private static final int MIN_FUEL = 3_000;
  private static final int LARGE = 50_000;
  private static final int CALLS = 8;

  private record Operand(String name, Class<?> type, Supplier<Object> maker) {}

  private static final List<Operand> OPERANDS = new ArrayList<>();

  private PriceSurvey() {}

  static void main(String[] names) throws Exception {
    addOperands(3);
    addOperands(LARGE);
    for (Object value :
        List.of(
            0,
            2,
            LARGE - 1,
            2L,
            2.0,
            'a',
            true,
            MathContext.DECIMAL64,
            RoundingMode.DOWN,
            HexFormat.of(),
            Locale.ROOT,
            StandardCharsets.UTF_8,
            Comparator.naturalOrder())) {
      add(value.toString(), () -> value);
    }
    int calls = 0;
    for (String name :
        names.length > 0 ? List.of(names) : new TreeSet<>(AllowList.SECTIONS.keySet())) {
      calls += name.endsWith("*") ? 0 : survey(Platform.load(name));
    }
    System.out.println(calls + " calls were timed");
  }

  private static void add(String name, Supplier<Object> maker) {
    OPERANDS.add(new Operand(name, maker.get().getClass(), maker));
  }

  private static void addOperands(int size) {
    List<Integer> numbers = IntStream.range(0, size).boxed().toList();
    Map<Integer, Integer> pairs = new HashMap<>();
    numbers.forEach(it -> pairs.put(it, it));
    String text = "a".repeat(size);
    BigInteger number = BigInteger.valueOf(3).pow(size * 2);
    List<Supplier<Object>> makers =
        new ArrayList<>(
            List.of(
                () -> text,
                () -> new StringBuilder(text),
                () -> new StringBuffer(text),
                () -> new ArrayList<>(numbers),
                () -> List.copyOf(numbers),
                () -> new LinkedList<>(numbers),
                () -> new ArrayDeque<>(numbers),
                () -> new LinkedHashSet<>(numbers),
                () -> new TreeSet<>(numbers),
                () -> numbers.stream().collect(Stack::new, Stack::add, Stack::addAll),
                () -> new LinkedHashMap<>(pairs),
                () -> new TreeMap<>(pairs),
                () -> numbers.toArray(Integer[]::new),
                () -> number,
                () -> new BigDecimal(number),
                () -> BitSet.valueOf(text.getBytes(StandardCharsets.UTF_8)),
                () -> ByteBuffer.allocate(size)));
    Stream.of(byte.class, char.class, int.class, long.class, double.class)
        .forEach(type -> makers.add(() -> Array.newInstance(type, size)));
    makers.forEach(maker -> add(maker.get().getClass().getSimpleName() + " of " + size, maker));
    add("7e-" + size, () -> BigDecimal.valueOf(7, size));
  }

  @SuppressWarnings("unchecked")
  private static int survey(Class<?> owner) throws Exception {
    List<Executable> members =
        AllowListTest.members(owner).filter(it -> isSurveyed(owner, it)).toList();
    String source =
        IntStream.range(0, members.size())
            .mapToObj(i -> "case " + i + " -> " + sourceOf(owner, members.get(i)) + ";\n")
            .collect(
                joining(
                    "",
                    "public class Job implements java.util.function.BiConsumer<Integer, Object[]> { Object kept; public void accept(Integer n, Object[] a) { try { switch (n) {",
                    "default -> {} } } catch (Exception e) { throw new IllegalStateException(); } } }"));
    JobCode code = Jobs.load(Jobs.jar(Jobs.compile(source)));
    return Jobs.onStepThread(() -> {
      Meter meter = code.installMeter(Jobs::outOfFuel, _ -> {});
      meter.begin(Jobs.FUEL);
      var job = (BiConsumer<Integer, Object[]>) code.mainClass().getConstructor().newInstance();
      int timed = 0;
      for (int i = 0; i < members.size(); i++) {
        int member = i;
        for (List<Operand> operands : combinations(typesOf(owner, members.get(i)))) {
          if (members.get(i).getName().matches("(remove|retain|contains)All|disjoint")
              && operands.stream().allMatch(it -> it.name.endsWith(" of " + LARGE))) {
            continue; // Two long lists take seconds.
          }
          Object[] values = operands.stream().map(it -> it.maker.get()).toArray();
          String call =
              owner.getSimpleName()
                  + "."
                  + members.get(i).getName()
                  + operands.stream().map(Operand::name).toList();
          timed += time(call, meter, () -> job.accept(member, values)) ? 1 : 0;
        }
      }
      return timed;
    });
  }

  /** False if the call does not take these operands. */
  private static boolean time(String name, Meter meter, Runnable call) {
    double rate = 0;
    long fuel = 0;
    long end = System.nanoTime() + 2_000_000;
    for (int i = 0; i < 2 || (System.nanoTime() < end && (i < CALLS || fuel > 0)); i++) {
      meter.begin(40 * Meter.FUEL_PER_MILLI);
      long start = System.nanoTime();
      try {
        call.run();
      } catch (IllegalStateException | StepStopped _) {
        return false;
      }
      double perNano = meter.used() / (double) (System.nanoTime() - start);
      if (meter.used() > MIN_FUEL && perNano > rate && i > 0) {
        rate = perNano;
        fuel = meter.used();
      }
    }
    if (rate > MAX_FUEL_PER_NANO) {
      System.out.printf("%s: %d fuel, %.0f a nanosecond%n", name, fuel, rate);
    }
    return true;
  }

  private static boolean isSurveyed(Class<?> owner, Executable member) {
    Rule rule = AllowListTest.ruleOf(owner, member);
    return rule.advice() == null
        && !rule.hasFixedPrice()
        && !rule.has("clock")
        && !member.isSynthetic()
        && (!rule.has("via")
            || AllowList.substitute(
                    rule,
                    member.getName(),
                    typesOf(owner, member).stream().map(Platform::describe).toList())
                != null)
        && !combinations(typesOf(owner, member)).isEmpty();
  }

  private static List<Class<?>> typesOf(Class<?> owner, Executable member) {
    List<Class<?>> types = new ArrayList<>(List.of(member.getParameterTypes()));
    if (member instanceof Method && !Modifier.isStatic(member.getModifiers())) {
      types.addFirst(owner);
    }
    return types;
  }

  private static String sourceOf(Class<?> owner, Executable member) {
    List<Class<?>> types = typesOf(owner, member);
    List<String> operands = new ArrayList<>();
    types.forEach(
        it -> operands.add("((" + it.getCanonicalName() + ") a[" + operands.size() + "])"));
    String target =
        types.size() > member.getParameterCount()
            ? operands.removeFirst()
            : owner.getCanonicalName();
    boolean isVoid = member instanceof Method method && method.getReturnType() == void.class;
    return (isVoid ? "" : "kept = ")
        + (member instanceof Constructor ? "new " + target : target + "." + member.getName())
        + operands.stream().collect(joining(", ", "(", ")"));
  }

  /** A call that takes many objects only stores them, and gets one kind. */
  private static List<List<Operand>> combinations(List<Class<?>> types) {
    boolean stores = types.stream().filter(Object.class::equals).count() > 2;
    return Lists.cartesianProduct(
        types.stream()
            .map(type -> MethodType.methodType(type).wrap().returnType())
            .map(type ->
                OPERANDS.stream()
                    .filter(it -> type.isAssignableFrom(it.type))
                    .limit(stores ? 1 : OPERANDS.size())
                    .toList())
            .toList());
  }
}
