import java.math.*;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;
import java.util.stream.*;
import quarry.api.*;

/** Each case gives a text, which must be the one that it gives as plain Java. */
public record Travel(String name) implements Task<String> {
  enum Suit { CLUBS, HEARTS, SPADES { } }
  record Item(int weight) {}
  record Node(double[] x) {}
  record Spring(Node a, Node b) {}
  record Cons(int head, Cons tail) {}
  record Near(int x) { public boolean equals(Object o) { return o instanceof Near n && n.x != x; } public int hashCode() { return 0; } }
  record Fraction(int p, int q) implements Comparable<Fraction> { public int compareTo(Fraction o) { return Integer.compare(p * o.q, o.p * q); } }
  record Typed(TreeMap<String, Integer> map, ArrayDeque<Integer> deque, PriorityQueue<Integer> heap, EnumSet<Suit> suits, HashMap<Integer, Integer> table) {}
  record Give<T>(T value) implements Task<T> { public Step<T> run() { return Step.done(value); } }
  record Use<T>(T value, Function<T, Object> use) implements Task<String> { public Step<String> run() { return Step.done("" + use.apply(value)); } }
  record Try(int i, int bad) implements Task<Boolean> {
    Try { if (i == bad) throw new IllegalArgumentException("out of range"); }
    public Step<Boolean> run() { return Step.done(i == 3); }
  }
  record Sum(long[] numbers, int from, int to) implements Task<Long> {
    public Step<Long> run() {
      if (to - from == 1) return Step.done(numbers[from]);
      int middle = (from + to) / 2;
      return Step.all(List.of(new Sum(numbers, from, middle), new Sum(numbers, middle, to))).then(v -> Step.done(31 * v.get(0) + v.get(1)));
    }
  }

  record Fill(long[] out, int levels) implements Task<Long> {
    public Step<Long> run() { return levels > 0 ? Step.forward(new Fill(out, levels - 1)) : Step.done(++out[0]); }
  }
  record Boss(long[] scratch, int bonus) implements Task<String> {
    public Step<String> run() { return Step.forward(new Fill(scratch, 1)).then(v -> Step.done(v).then(w -> Step.done("" + (w + bonus)))); }
  }

  record Keys(Map<Integer, Integer> map) implements Task<Set<Integer>> { public Step<Set<Integer>> run() { return Step.done(map.keySet()); } }
  record Later(long[] out) implements Task<Long> {
    public Step<Long> run() { return Step.forward(new Fill(out, 0)).then(v -> Step.done(v).then(w -> Step.done(out[0]))); }
  }
  record Edges(long[] down, long[] right) {}
  record Twice(int[] cells) implements Task<List<int[]>> {
    public Step<List<int[]>> run() { int[] own = cells.clone(); return Step.all(List.of(new Give<>(own), new Give<>(own), new Give<>(cells))); }
  }
  record Again(long[] out, int round) implements Task<Long> {
    public Step<Long> run() { return round > 0 ? Step.done(out[0]) : Step.forward(new Fill(out, 0)).then(v -> Step.forward(new Use<>(this, t -> t.out[0]))).then(v -> Step.done(0L)); }
  }

  static final Node ORIGIN = new Node(new double[2]);
  static final List<Node> NODES = new ArrayList<>(List.of(new Node(new double[1]), new Node(new double[1])));
  static final Map<String, List<Integer>> GROUPS = new HashMap<>(Map.of("a", new ArrayList<>(List.of(1))));
  static final int[] WEIGHTS = {3, 1, 2};
  static int[] weights() { return WEIGHTS; }
  static Node origin() { return ORIGIN; }
  static List<Node> nodes() { return NODES; }
  static List<Integer> group() { return GROUPS.get("a"); }

  static final Item NONE = new Item(0);
  static final Item[] ITEMS = {new Item(1), new Item(1)};
  static final Comparator<Item> NEVER_TIES = (a, b) -> a.weight < b.weight ? -1 : 1;

  /** The value goes to a task, comes back, and goes to another, which uses it. */
  static <T> Step<String> after(T value, Function<T, Object> use) {
    return Step.forward(new Give<>(value)).then(back -> Step.forward(new Use<>(back, use)));
  }

  static <T> Step<String> text(Step<T> step) { return step.then(value -> Step.done("" + value)); }

  static <C extends Collection<E>, E> C with(C collection, List<E> elements) { collection.addAll(elements); return collection; }

  static String attempt(Runnable action) {
    try { action.run(); return "done"; } catch (RuntimeException e) { return e.getClass().getSimpleName(); }
  }

  static int pairs(List<?> things) {
    int pairs = 0;
    for (Object a : things) for (Object b : things) if (a != b && a.equals(b)) pairs++;
    return pairs;
  }

  static int[][] table() {
    Random random = new Random(1);
    int[][] rows = new int[40][];
    Arrays.setAll(rows, i -> random.ints(30 + i, 0, 10).toArray());
    return rows;
  }

  static Step<String> rounds(int[][] rows, int left) {
    if (left == 0) return Step.done(Arrays.deepToString(rows));
    return Step.all(2, i -> new Use<>(rows, Arrays::deepHashCode)).then(v -> { rows[39][left] = v.hashCode(); return rounds(rows, left - 1); });
  }

  static Supplier<Integer> constant() { return () -> 1; }

  public Step<String> run() {
    Item five = new Item(5);
    List<String> words = List.of("pear", "Fig", "apple", "kiwi");
    switch (name) {
      case "equal records": return after(List.of(five, new Item(5), five, new Item(3)), Travel::pairs);
      case "equal strings": return after(Arrays.asList("a b a a".split(" ")), Travel::pairs);
      case "equal lists": return after(List.of(List.of(1), List.of(1), new ArrayList<>(List.of(1))), Travel::pairs);
      case "equal numbers": return after(List.of(BigInteger.TEN.pow(9), BigInteger.TEN.pow(9), new BigDecimal("1.5"), new BigDecimal("1.5")), Travel::pairs);
      case "small boxes": return after(List.of(1, 1, 'c', 'c', true, true), Travel::pairs);
      case "literals": return after(List.of("wide", new String("wide"), Suit.CLUBS.name()), l -> (l.get(0) == "wide") + " " + (l.get(1) == "wide") + (l.get(2) == "CLUBS"));
      case "one literal": return after("wide", s -> s == "wide");
      case "one built string": return after(new String("wide"), s -> s == "wide");
      case "sentinel": return after(NONE, item -> item == NONE);
      case "equal to a sentinel": return after(new Item(0), item -> item == NONE);
      case "table entries": return after(List.of(ITEMS[1], BigInteger.ZERO), l -> (l.get(0) == ITEMS[0]) + " " + (l.get(0) == ITEMS[1]) + (l.get(1) == BigInteger.ZERO));
      case "lambdas": return after(constant(), s -> s == constant());
      case "own equals": return after(new Near(1), n -> n.equals(n) + " " + n.equals(new Near(1)) + " " + Objects.equals(n, n) + " " + n.equals(new Near(2)));
      case "compare's short cut": return after(List.of(five, five, new Item(5)), l -> Objects.compare(l.get(0), l.get(1), NEVER_TIES) + " " + Objects.compare(l.get(0), l.get(2), NEVER_TIES)
          + " " + Arrays.mismatch(new Item[] {l.get(0), l.get(0)}, new Item[] {l.get(1), l.get(2)}, NEVER_TIES));
      case "table with repeated rows": {
        int[][] rows = table(); rows[7] = rows[3]; rows[9] = null; rows[11] = WEIGHTS;
        return after(List.of(rows[5], rows, rows.clone()), l -> { int[][] t = (int[][]) l.get(1); t[3][0]++; t[5][1]++; return Arrays.deepToString(l.toArray()) + (t[11] == WEIGHTS); });
      }
      case "rows that come back": {
        int[][] rows = table();
        return Step.all(200, i -> new Use<>(rows, t -> t[i % 40].length)).then(n -> Step.all(200, i -> new Give<>(new int[][] {rows[i * 7 % 40], rows[i % 3].clone(), rows[39 - i % 40]}))
            .then(back -> { back.forEach(some -> Arrays.stream(some).forEach(row -> row[0]++)); return Step.done(n + Arrays.deepToString(rows)); }));
      }
      case "table changed between rounds": return rounds(table(), 3);
      case "table changed by its maker": {
        int[][] rows = table();
        return text(Step.all(3, i -> { rows[30][1] += i; return new Use<>(Arrays.stream(rows).map(int[]::clone).toArray(int[][]::new), Arrays::deepToString); }));
      }
      case "one row of a table is shared": {
        int[][] rows = table();
        return text(Step.all(List.of(new Use<>(rows, t -> t[1][0] += t[0][1]), new Use<>(new int[][] {rows[0]}, t -> t[0][1]))));
      }
      case "long chain": {
        Cons stop = null;
        for (int i = 0; i < 100_000; i++) stop = new Cons(0, stop);
        Cons top = stop;
        for (int i = 0; i < 100_000; i++) top = new Cons(0, top);
        int steps = 0;
        for (Cons at = top; at != stop; at = at.tail) steps++;
        return Step.done("" + steps);
      }
      case "one array twice": {
        Node a = new Node(new double[] {0}), b = new Node(new double[] {1});
        return after(Map.entry(List.of(a, b), new Spring(a, b)), e -> {
          e.getKey().forEach(n -> n.x[0] *= 10);
          return e.getValue().b.x[0] + " " + e.getKey().indexOf(e.getValue().b);
        });
      }
      case "one large array twice": {
        int[] row = new int[5000];
        return after(new int[][] {row, row, row.clone()}, rows -> ++rows[0][7] + " " + rows[1][7] + " " + rows[2][7]);
      }
      case "one list twice": return after(Collections.nCopies(2, new ArrayList<Integer>()), l -> l.get(0).add(1) + " " + l);
      case "shared halves": {
        List<Object> tree = List.of();
        for (int i = 0; i < 60; i++) tree = List.of(tree, tree);
        return after(tree, t -> t.get(0) == t.get(1));
      }
      case "sorted map": return after(new TreeMap<>(Map.of(10, "a", 20, "b")), m -> m.put(5, "c") + " " + m + m.headMap(15));
      case "natural orders": return after(List.of(new TreeSet<>(List.of(new BigDecimal("0.25"), BigDecimal.TEN, new BigDecimal("-3.5"))),
          new TreeSet<>(List.of(new Fraction(1, 2), new Fraction(1, 3), new Fraction(2, 7))), new TreeMap<>(Map.of(3, 0, 1, 0)).descendingKeySet()), l -> l);
      case "comparators": {
        int pivot = 4;
        List<Comparator<String>> orders = List.of(String.CASE_INSENSITIVE_ORDER, Comparator.reverseOrder(), Comparator.naturalOrder(),
            String.CASE_INSENSITIVE_ORDER.reversed(), Comparator.comparing(String::length), Comparator.comparing(s -> s.substring(1), Comparator.reverseOrder()),
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()).reversed(), Comparator.<String>comparingLong(String::hashCode),
            Comparator.<String>comparingDouble(s -> Math.abs(s.length() - pivot)).thenComparingInt(s -> s.charAt(1)),
            Comparator.nullsFirst(Comparator.naturalOrder()), Comparator.nullsLast(Comparator.comparing(String::length)), Comparator.nullsLast(null), (a, b) -> b.compareTo(a));
        return after(orders.stream().map(order -> with(new TreeSet<>(order), words)).toList(),
            sets -> sets.stream().map(set -> set.add("APPLE") + attempt(() -> set.add(null)) + set).toList());
      }
      case "comparator class": {
        int pivot = words.size();
        return after(with(new TreeSet<>(new Comparator<Integer>() {
          public int compare(Integer a, Integer b) { return Math.abs(a - pivot) - Math.abs(b - pivot); }
        }.reversed()), List.of(1, 5, 9)), set -> set.add(3) + " " + set.add(4) + set);
      }
      case "views that are only read": {
        List<String> list = new ArrayList<>(words);
        return after(List.of(list, list.subList(1, 3), list.reversed(), Collections.unmodifiableList(list)), l -> l);
      }
      case "view without its original": return after(new ArrayList<>(words).subList(1, 3), l -> l.add("x") + " " + l);
      case "views that cannot grow": return after(List.<Collection<Integer>>of(new HashMap<>(Map.of(1, 2)).keySet(), new TreeMap<>(Map.of(1, 2)).values(), Arrays.asList(1, 2).subList(0, 1), List.of(1, 2).reversed()),
          views -> views.stream().map(v -> (v instanceof List) + attempt(() -> v.add(3)) + v + attempt(() -> v.removeIf(_ -> true)) + v).toList());
      case "picked": return Step.forward(new Give<>(five)).then(picked -> Step.done("" + (picked == five)));
      case "twins": return Step.all(List.of(new Give<>(five), new Give<>(five), new Give<>(new Item(5)))).then(v -> Step.done("" + (v.get(0) == v.get(1)) + (v.get(0) == v.get(2))));
      case "twins passed on": return Step.all(200, i -> new Give<>(i % 2 == 0 ? five : new Item(5))).then(v -> after(v, Travel::pairs));
      case "found again": {
        List<Node> nodes = List.of(new Node(new double[1]), new Node(new double[1]));
        return Step.forward(new Give<>(nodes.get(1))).then(node -> Step.done("" + nodes.indexOf(node)));
      }
      case "changed once it is back": {
        int[] cells = new int[2000];
        return Step.all(List.of(new Give<>(cells), new Give<>(cells))).then(v -> Step.done(v.get(0)[0]++ + " " + v.get(1)[0]++ + cells[0]));
      }
      case "changed by an inner continuation": {
        List<Integer> list = new ArrayList<>();
        Step<String> inner = Step.all(3, i -> new Use<>(Collections.unmodifiableList(list), l -> l.size())).then(v -> Step.done(list.add(1) + "" + v + list));
        return Step.both(inner, Step.done(1), (text, one) -> Step.done(text + one));
      }
      case "lists that nothing waits for": {
        int[] cells = {1};
        return Step.all(List.of(new Twice(cells), new Twice(cells))).then(v -> Step.done("" + v.stream().flatMap(List::stream).map(c -> ++c[0]).toList()));
      }
      case "value beside a task": {
        int[] cells = {1};
        return Step.both(Step.done(cells), Step.forward(new Give<>(cells)), (a, b) -> Step.done(++a[0] + " " + b[0]));
      }
      case "a row for each task": {
        long[][] rows = new long[900][700];
        return text(Step.all(rows.length, i -> new Fill(rows[i], 0)));
      }
      case "static object with an array": return after(List.of(origin(), nodes().get(1), weights()), l -> (l.get(0) == origin()) + " " + nodes().indexOf(l.get(1)) + (l.get(2) == weights()));
      case "static collections": return after(List.of(nodes(), group()), l -> (l.get(0) == nodes()) + " " + (l.get(1) == group()) + l.get(1));
      case "keys that came back first": {
        Map<Integer, Integer> map = new TreeMap<>();
        return Step.both(Step.forward(new Keys(map)), Step.done(map), (keys, back) -> Step.done(back.put(1, 2) + "" + keys));
      }
      case "entry comparators": return after(List.<Comparator<Map.Entry<Integer, String>>>of(Map.Entry.comparingByKey(), Map.Entry.comparingByValue(),
          Map.Entry.comparingByKey(Comparator.reverseOrder()), Map.Entry.comparingByValue(Comparator.reverseOrder())),
          l -> l.stream().map(order -> order.compare(Map.entry(1, "b"), Map.entry(2, "a"))).toList());
      case "linked order": {
        Map<String, Integer> map = new LinkedHashMap<>();
        words.forEach(word -> map.put(word, word.length()));
        return after(List.of(map, new LinkedHashSet<>(words), map.keySet(), map.values(), map.entrySet()), l -> l);
      }
      case "declared classes": return after(new Typed(new TreeMap<>(Map.of("b", 1)), new ArrayDeque<>(List.of(2, 1)),
          with(new PriorityQueue<>(Comparator.reverseOrder()), List.of(1, 5, 3, 4, 2)), EnumSet.of(Suit.SPADES), new HashMap<>()),
          t -> "" + t + t.heap.poll() + t.deque.pollLast() + t.suits.add(Suit.CLUBS) + EnumSet.complementOf(t.suits) + t);
      case "empty collections": return after(List.of(new TreeMap<>(), new TreeSet<>(), new TreeMap<>().keySet(), new LinkedList<>(), new ArrayDeque<>(), new PriorityQueue<>(),
          new HashMap<>().values(), Set.of(), Map.of(), Collections.emptySet(), Collections.emptyMap(), Arrays.asList(), new Stack<>()), l -> l);
      case "empty enum collections": return after(Map.entry(EnumSet.noneOf(Suit.class), new EnumMap<Suit, Integer>(Suit.class)), e -> {
        e.getValue().put(Suit.SPADES, 1);
        e.getValue().put(Suit.CLUBS, 2);
        return EnumSet.complementOf(e.getKey()) + " " + e.getValue();
      });
      case "kinds of list": return after(List.<List<String>>of(words, new ArrayList<>(words), new LinkedList<>(words), Arrays.asList("x"), new Vector<>(words),
          with(new Stack<>(), words), Collections.unmodifiableList(new ArrayList<>(words)), Stream.of("y").toList(), List.of()),
          lists -> lists.stream().map(l -> (l instanceof Deque) + " " + (l instanceof Stack) + attempt(() -> l.set(0, "s")) + attempt(() -> l.add("a")) + l).toList());
      case "read-only": return after(List.of(Set.of(1), Map.of(1, 2).keySet(), Collections.unmodifiableSortedSet(new TreeSet<>(words))),
          sets -> sets.stream().map(set -> attempt(set::clear) + (set instanceof SortedSet)).toList());
      case "small holders": return after(List.of(BitSet.valueOf(new long[] {5, 9}), new StringBuilder("ab"), new AtomicBoolean(true), new AtomicInteger(3), new AtomicLong(4),
          new AtomicReference<>(five), new MathContext(7), new AbstractMap.SimpleEntry<>(1, null)), l -> l);
      case "counting maker": {
        long[] seed = {1};
        return Step.all(1000, i -> new Give<>(seed[0]++)).then(v -> Step.done(new HashSet<>(v).size() + " " + v.getLast() + " " + seed[0]));
      }
      case "maker with a generator": {
        Random random = new Random(7);
        return text(Step.all(300, i -> new Give<>(random.nextInt(100))));
      }
      case "maker with an iterator": {
        Iterator<String> each = words.iterator();
        return text(Step.all(4, i -> new Give<>(each.next())));
      }
      case "maker that reuses its array": {
        int[] state = new int[1000];
        return text(Step.all(100, i -> { state[1] += i; return new Use<>(state, s -> s[1]); }));
      }
      case "maker that only reads": {
        int[] seeds = new Random(1).ints(3).toArray();
        return Step.all(5000, i -> new Give<>(seeds[i % 3] + i)).then(v -> Step.done("" + v.hashCode()));
      }
      case "maker throws right of true": return text(Step.any(100, i -> new Try(i, 5)));
      case "changing maker throws right of true": {
        int[] next = {0};
        return text(Step.any(100, i -> new Try(next[0]++, 5)));
      }
      case "maker throws right of the first": return text(Step.first(100, i -> new Give<>(Optional.of(10 / (2 - i)))));
      case "change that is undone": {
        List<Integer> path = new ArrayList<>();
        return Step.all(3, i -> new Use<>(path, p -> p.add(i) + " " + p + p.removeLast())).then(v -> Step.done("" + v + path));
      }
      case "view that came back": {
        Map<Integer, Integer> map = new TreeMap<>();
        return Step.forward(new Keys(map)).then(keys -> Step.done(map.put(1, 2) + "" + keys));
      }
      case "results that differ": return Step.all(3, i -> new Give<>(new Item(i))).then(v -> Step.done("" + (v.get(0) == v.get(1)) + (v.get(2) != five)));
      case "large array down a tree": return text(Step.forward(new Sum(new Random(3).longs(300).toArray(), 0, 300)));
      default: return failing();
    }
  }

  /** Each holds a collection and a view of it, and changes the collection. */
  static Step<String> withView(int which) {
    List<Integer> list = new ArrayList<>(List.of(1, 2)), linked = new LinkedList<>(list);
    Map<Integer, Integer> map = new HashMap<>(Map.of(1, 2));
    TreeMap<Integer, Integer> tree = new TreeMap<>(map);
    TreeSet<Integer> set = new TreeSet<>(list);
    List<Object> views = List.of(list.subList(0, 2).subList(0, 1), list.reversed(), Collections.unmodifiableList(list), linked.subList(0, 1), linked.reversed(),
        map.keySet(), map.values(), map.entrySet(), Collections.unmodifiableMap(map), tree.descendingMap(), tree.descendingKeySet(), tree.values(), Collections.unmodifiableSortedSet(set));
    Integer[] array = {1};
    return after(List.of(list, linked, map, tree, set, array, which < views.size() ? views.get(which) : Arrays.asList(array)), all -> {
      for (Object each : all.subList(0, 6)) {
        if (each instanceof Collection<?> c) c.clear(); else if (each instanceof Map<?, ?> m) m.clear(); else ((Integer[]) each)[0] = 5;
      }
      try { return "" + all.getLast(); } catch (ConcurrentModificationException e) { return "outdated"; }
    });
  }

  /** These have no plain value on a grid. */
  private Step<String> failing() {
    int[] calls = {0};
    return switch (name) {
      case "siblings" -> text(Step.all(List.of(new Use<>(calls, c -> c[0]++), new Use<>(calls, c -> c[0]))));
      case "siblings of a maker" -> text(Step.all(1000, i -> new Use<>(calls, c -> c[0] += i / 900)));
      case "siblings of a changing maker" -> {
        Map<Integer, List<Integer>> lists = new HashMap<>();
        yield text(Step.all(2, i -> new Use<>(lists.computeIfAbsent(0, _ -> new ArrayList<>()), l -> i == 0 ? l.add(1) : l)));
      }
      case "row of a shared table" -> {
        int[][] rows = table();
        yield text(Step.all(100, i -> new Use<>(rows, t -> t[20][5] += i / 99)));
      }
      case "cousins" -> {
        long[] out = new long[1000];
        yield text(Step.all(List.of(new Fill(out, 2), new Fill(out, 1))));
      }
      case "read later" -> text(Step.forward(new Later(new long[1])));
      case "task passed on" -> text(Step.forward(new Again(new long[1], 0)));
      case "changed between two tasks" -> Step.all(2, i -> { calls[0]++; return new Give<>(calls); }).then(v -> Step.done("" + v.get(0)[0]));
      case "waiters of one slot" -> {
        Slot<List<Integer>> slot = new Slot<>("list");
        Step.forward(new Give<List<Integer>>(new ArrayList<>(List.of(2, 1)))).to(slot);
        yield text(Step.allOf(List.of(slot.then(l -> Step.done(l.removeFirst())), slot.then(l -> Step.done(l.getFirst())))));
      }
      case "parts of a slot's value" -> {
        Slot<Edges> slot = new Slot<>("edges");
        Step.forward(new Give<>(new Edges(new long[1], new long[] {5}))).to(slot);
        yield text(Step.allOf(List.of(slot.then(e -> Step.forward(new Fill(e.down, 0))), slot.then(e -> Step.forward(new Fill(e.right, 0))))));
      }
      case "change that no waiter reads" -> Step.forward(new Boss(new long[1], 2));
      case "range of a map" -> after(new TreeMap<>(Map.of(2, 0)).headMap(4).keySet(), keys -> keys);
      case "set in reverse" -> after(new TreeSet<>(List.of(1)).descendingSet(), set -> set);
      case "live entry" -> after(new HashMap<>(Map.of(1, 2)).entrySet().iterator().next(), entry -> entry);
      case "iterator" -> after(List.of(1).iterator(), Iterator::next);
      case "outdated sublist" -> {
        List<Integer> list = new ArrayList<>(List.of(1)), part = list.subList(0, 1);
        list.add(2);
        yield after(part, p -> p);
      }
      case "static array" -> after(weights(), w -> w[0]++);
      case "static list" -> after(group(), g -> g.add(2));
      case "tally" -> Step.all(1000, i -> new Use<>(calls, c -> c[0]++)).then(v -> Step.done("" + calls[0]));
      case "filled below" -> {
        long[] out = new long[1000];
        yield Step.forward(new Fill(out, 3)).then(v -> Step.done("" + out[0]));
      }
      case "gathered" -> {
        List<Integer> found = new ArrayList<>();
        yield Step.forward(new Give<>(1)).then(v -> Step.done(found.add(v))).then(v -> Step.done("" + found));
      }
      case "sorted in place" -> {
        List<Integer> list = new ArrayList<>(List.of(2, 1, 0));
        yield Step.forward(new Use<>(list.subList(0, 2), half -> half.set(0, 7))).then(v -> Step.done("" + list));
      }
      case "late maker" -> text(Step.all(1000, i -> new Give<>(i > 500 ? calls[0]++ : 0)));
      case "maker throws left of true" -> text(Step.any(100, i -> new Try(i, 2)));
      case "maker throws" -> text(Step.all(100, i -> new Try(i, 42)));
      case "evicting map" -> after(new LinkedHashMap<Integer, Integer>() {
        protected boolean removeEldestEntry(Map.Entry<Integer, Integer> eldest) { return true; }
      }, m -> m);
      default -> withView(Integer.parseInt(name));
    };
  }
}
