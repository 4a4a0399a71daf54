package quarry.runtime.sandbox;

import static quarry.runtime.sandbox.Programs.pick;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Jobs whose tasks, continuations and slots pass objects and their views around, look at them,
 * change them and put them back. Those that change nothing, and pass on only what travels, must
 * run.
 */
final class SharingPrograms implements Programs {
  private static final List<String> OBJECTS =
      List.of(
          "new int[] {1, 2, 3, 4}",
          "new int[400]",
          "new Integer[] {1, 2, 3, 4}",
          "new ArrayList<>(List.of(1, 2, 3, 4))",
          "new LinkedList<>(List.of(1, 2, 3, 4))",
          "new Vector<>(List.of(1, 2, 3, 4))",
          "filled(new TreeMap<>())",
          "filled(new TreeMap<>(Comparator.comparingInt(k -> k % 10)))",
          "filled(new LinkedHashMap<>())",
          "filled(new TreeMap<>(Comparator.comparingInt(k -> k % 10))).keySet()",
          "added(new TreeSet<>(Comparator.comparingInt(k -> k % 10)))",
          "added(new LinkedHashSet<>())",
          "new Counting()",
          "new Pair(new int[] {1}, new int[] {2})",
          "new Pair(7, \"seven\".repeat(2))",
          "adder(3)",
          "new AtomicInteger()",
          "Collections.nCopies(300, new Pair(1, 2))");

  /** No list changes its size and no map loses a key: Java leaves open what views do then. */
  private static final String MEMBERS =
      """
      record Pair(Object a, Object b) {}
      record Leaf(Object x, Object y, BinaryOperator<Object> code) implements Task<Object> {
        public Step<Object> run() { return Step.done(code.apply(x, y)); }
      }
      record Inner(Object x, Object y, BiFunction<Object, Object, Step<Object>> code) implements Task<Object> {
        public Step<Object> run() { return code.apply(x, y); }
      }
      static final class Counting implements Comparator<Integer> {
        int calls;
        public int compare(Integer a, Integer b) { calls++; return a - b; }
      }
      static final class Cells extends AbstractList<Integer> {
        final int[] cells;
        Cells(int[] cells) { this.cells = cells; }
        public Integer get(int i) { return cells[i]; }
        public Integer set(int i, Integer v) { int old = cells[i]; cells[i] = v; return old; }
        public int size() { return Math.min(4, cells.length); }
      }
      static IntSupplier adder(int n) { return () -> n + 1; }
      static Map<Integer, Integer> filled(Map<Integer, Integer> map) { for (int k = 1; k < 5; k++) map.put(k, k); return map; }
      static Set<Integer> added(Set<Integer> set) { set.addAll(List.of(1, 2, 3, 4)); return set; }
      static Object view(Object o, int k) {
        try {
          return switch (o) {
            case int[] cells -> new Cells(cells);
            case Integer[] array -> Arrays.asList(array);
            case Pair pair -> k % 2 == 0 ? pair.a : pair.b;
            case Cells cells when k < 7 -> Collections.unmodifiableCollection(cells);
            case Vector<?> vector when k < 7 -> vector.reversed().reversed();
            case List<?> list -> k == 0 ? list.reversed() : k == 1 ? Collections.unmodifiableList(list)
                : k == 2 ? Collections.unmodifiableCollection(list) : list.subList(k % 2 * list.size() / 2, (k % 2 + 1) * list.size() / 2);
            case NavigableMap map when k > 4 && k < 8 -> k == 7 ? map.headMap(3, true) : map instanceof TreeMap ? map.descendingMap() : map;
            case Map<?, ?> map -> k == 0 ? map.keySet() : k == 1 ? map.values() : k == 2 ? map.entrySet()
                : k < 7 ? Collections.unmodifiableMap(map) : map.entrySet().iterator().next();
            case NavigableSet set when k > 6 -> k == 7 ? set.tailSet(2, true) : set.descendingSet();
            case Set<?> set -> k < 2 || (k < 7 && set.iterator().next() instanceof Map.Entry) ? Collections.unmodifiableSet(set) : set.iterator().next();
            default -> o;
          };
        } catch (IllegalArgumentException outOfRange) { return o; }
      }
      @SuppressWarnings("unchecked")
      static Object change(Object o, int by) {
        try {
          switch (o) {
            case int[] cells -> cells[0] += by;
            case Integer[] array -> array[0] += by;
            case Pair pair -> change(pair.a, by);
            case Counting order -> order.calls += by;
            case AtomicInteger number -> number.addAndGet(by);
            case List list when !list.isEmpty() && list.getFirst() instanceof Integer n -> list.set(0, n + by);
            case Map map -> map.replace(2, (Integer) map.getOrDefault(2, 0) + by);
            case Map.Entry entry -> entry.setValue((Integer) entry.getValue() + by);
            case Set set -> { if (by > 0) set.add(7); else set.remove(7); }
            default -> {}
          }
        } catch (UnsupportedOperationException | IllegalArgumentException | ClassCastException refused) { return "refused"; }
        return o;
      }
      static String during(Object changed, Object shown) {
        change(changed, 1);
        String text = show(shown);
        change(changed, -1);
        return text;
      }
      static String show(Object o) {
        return switch (o) {
          case int[] cells -> cells[0] + "/" + cells.length;
          case Object[] array -> show(Arrays.asList(array));
          case Pair pair -> "(" + show(pair.a) + show(pair.b) + ")";
          case Counting order -> "calls " + order.calls;
          case IntSupplier code -> "code";
          case Map<?, ?> map -> "" + map + map.get(12);
          case Collection<?> all -> all.stream().limit(6).map(it -> show(it)).toList() + "" + all.contains(12) + (all instanceof List);
          default -> "" + o;
        };
      }
      """;

  /**
   * Java leaves open whether a view of a map, or of a reversed list, is one that it gave before.
   */
  private static final String SAME =
      """
      static String same(Object a, Object b) {
        return a instanceof int[] || a instanceof Pair || a instanceof IntSupplier || a instanceof Counting
            || a instanceof Object[] ? "" + (TEST) : "-";
      }
      """;

  @Override
  public Sample next(RandomGenerator random) {
    Writer writer = new Writer(random, random.nextInt(3) * 12);
    String same = SAME.replace("TEST", random.nextBoolean() ? "a == b" : "a.equals(b)");
    String run = "public Step<String> run() {\n" + writer.root() + "\n}\n";
    return new Sample(run + same + MEMBERS, writer.mustRun);
  }

  private static final class Writer {
    private final RandomGenerator random;
    private final int percentOfChanges;
    private int names;
    boolean mustRun = true;

    Writer(RandomGenerator random, int percentOfChanges) {
      this.random = random;
      this.percentOfChanges = percentOfChanges;
    }

    String root() {
      StringBuilder code = new StringBuilder();
      List<String> objects = new ArrayList<>();
      for (int i = random.nextInt(1, 5); i > 0; i--) {
        String value =
            objects.isEmpty() || random.nextInt(3) == 0 ? pick(random, OBJECTS) : view(objects);
        objects.add("o" + names++);
        code.append("Object %s = %s;\n".formatted(objects.getLast(), value));
      }
      List<String> slots = new ArrayList<>();
      for (int i = random.nextInt(3); i > 0; i--) {
        String source = step(objects, slots, 1);
        slots.add("s" + names++);
        code.append(
            "Slot<Object> %1$s = new Slot<>(\"%1$s\"); %2$s.to(%1$s);\n"
                .formatted(slots.getLast(), source));
      }
      List<String> seen = new ArrayList<>(List.of("a", "b"));
      objects.stream().filter(_ -> random.nextBoolean()).forEach(seen::add);
      return code
          + "return Step.both(%s,\n%s,\n(a, b) -> Step.done(show(%s) + show(a) + show(b) + same(a, b) + %s));"
              .formatted(
                  step(objects, slots, 2),
                  step(objects, slots, 2),
                  random.nextInt(100) < 3 * percentOfChanges ? change(seen) : value(seen),
                  report(seen));
    }

    private String report(List<String> objects) {
      return "show(%s) + same(%s, %s)"
          .formatted(pick(random, objects), pick(random, objects), pick(random, objects));
    }

    /** A slot can be named only by the run that made it. */
    private String step(List<String> objects, List<String> slots, int levels) {
      if (!slots.isEmpty() && random.nextInt(3) == 0) {
        return pick(random, slots);
      }
      String x = "x" + names++;
      String y = "y" + names++;
      List<String> own = List.of(x, y);
      List<String> more = new ArrayList<>(List.of(x, x, y, y, pick(random, objects)));
      String given = argument(objects) + ", " + argument(objects) + ", (" + x + ", " + y + ") -> ";
      return switch (random.nextInt(levels == 0 ? 3 : 10)) {
        case 0 -> "Step.<Object>done(%s)".formatted(argument(objects));
        case 1, 2 -> "Step.forward(new Leaf(%s%s))".formatted(given, value(own));
        case 3 ->
            "Step.forward(new Inner(%s%s))".formatted(given, step(own, List.of(), levels - 1));
        case 4, 5 -> {
          more.removeIf(y::equals);
          yield "%s.<Object>then(%s -> %s)"
              .formatted(step(objects, slots, levels - 1), x, ending(more, levels));
        }
        case 6 ->
            "Step.all(%d, i%s -> new Leaf(%s%s)).<Object>then(%s -> Step.done(new Pair(%5$s.getFirst(), %5$s.getLast())))"
                .formatted(pick(random, List.of(2, 70)), x, given, value(own), x);
        case 7 ->
            "Step.allOf(List.of(Step.allOf(List.of(%s, %s)))).<Object>then(%s -> Step.done(new Pair(%3$s.get(0).get(0), %3$s.get(0).get(1))))"
                .formatted(step(objects, slots, levels - 1), step(objects, slots, levels - 1), x);
        default ->
            "Step.<Object, Object, Object>both(%s,\n%s, (%s, %s) -> %s)"
                .formatted(
                    step(objects, slots, levels - 1),
                    step(objects, slots, levels - 1),
                    x,
                    y,
                    ending(more, levels));
      };
    }

    private String ending(List<String> objects, int levels) {
      return random.nextBoolean()
          ? "Step.done(%s)".formatted(value(objects))
          : step(objects, List.of(), levels - 1);
    }

    private String argument(List<String> objects) {
      return random.nextInt(4) == 0 ? view(objects) : pick(random, objects);
    }

    private String view(List<String> objects) {
      // From 7 on they are ranges and live entries, which cannot travel.
      int which = random.nextInt(percentOfChanges > 0 && random.nextInt(4) == 0 ? 9 : 7);
      mustRun &= which < 7;
      return "view(%s, %d)".formatted(pick(random, objects), which);
    }

    private String value(List<String> objects) {
      if (random.nextInt(100) < percentOfChanges) {
        return "new Pair(%s, %s)".formatted(change(objects), report(objects));
      }
      return switch (random.nextInt(5)) {
        case 0 -> report(objects);
        case 1 -> "new Pair(%s, %s)".formatted(argument(objects), argument(objects));
        case 2 -> pick(random, OBJECTS);
        default -> argument(objects);
      };
    }

    private String change(List<String> objects) {
      mustRun = false;
      return random.nextInt(3) == 0
          ? "during(%s, %s)".formatted(pick(random, objects), pick(random, objects))
          : "change(%s, 1)".formatted(pick(random, objects));
    }
  }
}
