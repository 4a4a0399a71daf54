package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.BaseStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import quarry.runtime.sandbox.support.GuardedViews;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.StepStopped;

/** Tries every way that the JDK offers to change a frozen collection or array. */
class FrozenSweepTest {
  private static final int SEEDS = Integer.getInteger("frozen.seeds", 100);
  private static final int DEPTH = 3;
  private static final int VARIANTS = 3;
  private static final String STOPPED = "stopped";
  private static final ProbeSource SOURCE = new ProbeSource();

  private static JobCode code;
  private static List<?> frozen;

  @BeforeAll
  static void load() throws Exception {
    String source = Jobs.resource("frozen.java.txt").replace("/* GENERATED */", SOURCE.callers());
    code = Jobs.load(Jobs.jar(Jobs.compile(source)));
    frozen = (List<?>) code.mainClass().getField("FROZEN").get(null);
  }

  @Test
  void noAllowedCallChangesWhatIsFrozen() {
    Set<String> stopped = new TreeSet<>();
    Jobs.onStepThread(() -> {
      Meter meter = code.installMeter(Jobs::outOfFuel, _ -> {});
      meter.begin(Jobs.FUEL);
      String before = show(frozen);
      for (int n = 0; n < SOURCE.calls.size(); n++) {
        ProbeSource.Call call = SOURCE.calls.get(n);
        for (int seed = 0; seed < SEEDS; seed++) {
          if (Jobs.step(code, meter, n + " " + seed, 1_000_000).text().contains("read-only")) {
            stopped.add(call.owner().getSimpleName() + "." + call.member().getName());
          }
        }
        meter.begin(Jobs.FUEL);
        assertThat(show(frozen)).as(call.toString()).isEqualTo(before);
      }
      return meter;
    });
    assertThat(stopped)
        .contains("Collections.sort", "Collections.addAll", "Collectors.toCollection")
        .contains("Arrays.asList", "Arrays.fill", "Stream.toArray", "EnumSet.retainAll")
        .contains("String.getChars", "MessageDigest.digest", "Random.nextBytes")
        .hasSizeGreaterThan(400);
  }

  /** Also the methods that jobs may not call, since the JDK may call those for them. */
  @Test
  void eachMethodOfACollectionOrItsViewsStopsOrDoesWhatItDoesUnfrozen() {
    var sweep = new Sweep();
    Jobs.onStepThread(() -> {
      code.installMeter(Jobs::outOfFuel, _ -> {});
      for (int kind = 0; !(frozen.get(kind) instanceof EnumSet); kind++) {
        sweep.explore(kind, List.of());
      }
      return sweep;
    });
    assertThat(sweep.calls).isGreaterThan(50_000);
    sweep.stopped.removeAll(sweep.changers);
    assertThat(sweep.stopped)
        .containsOnly("ensureCapacity", "trimToSize", "readExternal", "writeExternal");
  }

  private record Call(Method method, int variant) {
    @Override
    public String toString() {
      return method.getName() + "#" + variant;
    }
  }

  /** Makes each chain of calls on a frozen object and on a new one that is like it. */
  private static final class Sweep {
    final Set<String> stopped = new TreeSet<>();
    final Set<String> changers = new TreeSet<>();
    final Set<String> explored = new TreeSet<>();
    int calls;

    void explore(int kind, List<Call> chain) throws Exception {
      Meter.current().begin(Jobs.FUEL);
      Object reached = follow(twin(kind), chain);
      for (Method method : methodsOf(reached)) {
        for (int variant = 0;
            variant < (method.getParameterCount() > 0 ? VARIANTS : 1);
            variant++) {
          List<Call> longer =
              Stream.concat(chain.stream(), Stream.of(new Call(method, variant))).toList();
          Object result = compare(kind, longer);
          boolean leadsOn =
              result instanceof Collection
                  || result instanceof Map
                  || result instanceof Map.Entry
                  || result instanceof Iterator
                  || result instanceof Spliterator
                  || result instanceof BitSet;
          if (leadsOn
              && longer.size() <= DEPTH
              && explored.add(
                  kind
                      + " "
                      + reached.getClass()
                      + " "
                      + method.getName()
                      + " "
                      + result.getClass()
                      + longer.size())) {
            explore(kind, longer);
          }
        }
      }
    }

    /** What the chain gives on the twin, if it runs on the frozen object too. */
    private Object compare(int kind, List<Call> chain) throws Exception {
      calls++;
      Meter.current().begin(Jobs.FUEL);
      Object twin = twin(kind);
      String before = show(twin);
      Object expected = follow(twin, chain);
      Object got = follow(frozen.get(kind), chain);
      Meter.current().begin(Jobs.FUEL);
      String what = kind + " " + chain;
      String name = chain.getLast().method().getName();
      assertThat(show(frozen.get(kind))).as(what).isEqualTo(before);
      if (!show(twin).equals(before)) {
        changers.add(name);
        assertThat(got).as(what).isEqualTo(STOPPED);
      } else if (STOPPED.equals(got)) {
        if (!(follow(twin, chain.subList(0, chain.size() - 1)) instanceof Spliterator<?> both
            && both instanceof Iterator)) {
          stopped.add(name);
        }
      } else if (expected instanceof Spliterator && expected instanceof Iterator) {
        // A tree's range has one class for both. Its guard has only the methods of the one asked
        // for.
        return expected;
      } else if (show(follow(twin(kind), chain)).equals(show(expected))) {
        // Two twins differ only where they show an address.
        assertThat(show(got)).as(what).isEqualTo(show(expected));
        return expected;
      }
      return STOPPED;
    }

    private static Object twin(int kind) throws Exception {
      return code.mainClass().getMethod("make", int.class).invoke(null, kind);
    }

    private static Object follow(Object root, List<Call> chain) throws Exception {
      Object reached = root;
      for (Call call : chain) {
        List<Object> given = new ArrayList<>();
        Class<?>[] types = call.method().getParameterTypes();
        Object[] arguments = new Object[types.length];
        Arrays.setAll(arguments, i -> argument(types[i], root, call.variant(), i, given));
        try {
          if (reached instanceof Iterator<?> iterator
              && call.method().getName().matches("remove|set")
              && iterator.hasNext()) {
            iterator.next();
          }
          reached =
              call.method().getDeclaringClass().isInstance(reached)
                  ? call.method().invoke(reached, arguments)
                  : STOPPED;
        } catch (InvocationTargetException e) {
          // A set of entries casts what it is given before it declines to add that.
          boolean adds = call.method().getName().startsWith("add");
          return e.getCause() instanceof StepStopped
              ? STOPPED
              : adds ? "throws" : e.getCause().getClass();
        }
        // What a call gives to a function or puts in an array may be a live entry.
        reached =
            switch (reached) {
              case Object[] array when array.length > 0 -> array[0];
              case BaseStream<?, ?> stream -> stream.spliterator();
              case null, default -> given.isEmpty() ? reached : given.getFirst();
            };
      }
      return reached;
    }

    private static Object argument(
        Class<?> type, Object root, int variant, int index, List<Object> given) {
      int number = variant + index;
      Object key =
          root instanceof EnumMap<?, ?> map
              ? ((Enum<?>) map.keySet().iterator().next())
                  .getDeclaringClass()
                  .getEnumConstants()[number]
              : number;
      Object element = variant == 2 && index == 0 ? Map.entry(key, number) : key;
      return Stream.of(
              element,
              key,
              new ArrayList<>(List.of(element)),
              Map.of(key, 9),
              new Object[0],
              BitSet.valueOf(new long[] {3}))
          .filter(type::isInstance)
          .findFirst()
          .orElseGet(() ->
              type == int.class
                  ? (Object) number
                  : type == boolean.class ? (Object) true : function(type, given));
    }

    private static Object function(Class<?> type, List<Object> given) {
      return type == Comparator.class
          ? Comparator.reverseOrder()
          : Proxy.newProxyInstance(
              null,
              new Class<?>[] {type},
              (_, method, arguments) -> {
                given.add(arguments[0]);
                return method.getReturnType() == boolean.class
                    ? true
                    : method.getParameterTypes()[0] == int.class ? new Object[0] : 9;
              });
    }

    private static Collection<Method> methodsOf(Object object) {
      Map<String, Method> methods = new TreeMap<>();
      Platform.selfAndSupertypes(GuardedViews.unwrap(object).getClass()).stream()
          .filter(
              type -> type.getName().startsWith("java.") && Modifier.isPublic(type.getModifiers()))
          .flatMap(type -> Arrays.stream(type.getMethods()))
          .filter(method -> (method.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0)
          .forEach(m -> methods.putIfAbsent(m.getName() + List.of(m.getParameterTypes()), m));
      return methods.values();
    }
  }

  private static String show(Object value) {
    return switch (value) {
      case null -> "null";
      case Collection<?> all -> all.stream().map(FrozenSweepTest::show).toList().toString();
      case Spliterator<?> source -> source.characteristics() + " " + source.estimateSize();
      case Iterator<?> iterator -> "iterator " + iterator.hasNext();
      case Comparator<?> _ -> "comparator";
      default -> Arrays.deepToString(new Object[] {value});
    };
  }
}
