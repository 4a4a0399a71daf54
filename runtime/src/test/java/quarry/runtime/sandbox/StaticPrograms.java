package quarry.runtime.sandbox;

import static quarry.runtime.sandbox.Programs.pick;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Jobs that keep an object in static state of some kind, get at it by some way, and use it in their
 * root, their children and a continuation. In the templates, {@code @} is the object, {@code #} its
 * type, {@code ~} what makes it, and {@code n} a small number that differs between tasks.
 */
final class StaticPrograms implements Programs {
  /** {@code loans} are a change, a bar, and what undoes the change. */
  private record Thing(
      String type,
      String maker,
      List<String> reads,
      List<String> changes,
      List<String> resets,
      List<String> loans) {}

  /** {@code isEager} if an initialiser makes the object. */
  private record Home(String members, String name, boolean isEager) {}

  private enum Habit {
    READS,
    PUTS_BACK,
    SETS_FIRST,
    ANYTHING
  }

  private static final List<Thing> THINGS =
      List.of(
          new Thing(
              "int[]",
              "new int[] {3, 1, 2}",
              List.of("@[n % 3]", "Arrays.toString(@)", "Arrays.stream(@).sum()", "@.clone()[0]"),
              List.of(
                  "@[n % 3] += n + 1", "Arrays.sort(@)", "@[0] = n", "Arrays.setAll(@, j -> j)"),
              List.of("Arrays.fill(@, n)"),
              List.of("@[1] += n|@[1] -= n")),
          new Thing(
              "long[][]",
              "new long[][] {{1, 2}, {3}}",
              List.of("@[0][n % 2]", "Arrays.deepToString(@)", "@[n % 2].length"),
              List.of("@[1] = new long[n + 1]", "@[0][n % 2]++", "Arrays.fill(@[0], n)"),
              List.of(),
              List.of("@[0][1] ^= n|@[0][1] ^= n")),
          new Thing(
              "List<Integer>",
              "new ArrayList<>(List.of(3, 1, 2))",
              List.of("@.size()", "@.toString()", "@.contains(n)", "new TreeSet<>(@)"),
              List.of(
                  "@.add(n)",
                  "Collections.reverse(@)",
                  "Collections.addAll(@, n, 7)",
                  "@.replaceAll(x -> x + 1)",
                  "@.reversed().add(n)",
                  "@.removeIf(x -> out.add(x) && x == n)",
                  "@.listIterator().add(n)"),
              List.of("@.clear()"),
              List.of("@.add(n)|@.removeLast()", "Collections.reverse(@)|Collections.reverse(@)")),
          new Thing(
              "Set<Integer>",
              "new HashSet<>(List.of(0, 1, 2, 3, 4, 5))",
              List.of("@.size()", "@.contains(n)", "new TreeSet<>(@)"),
              List.of("@.add(n + 9)", "@.remove(n)", "out.add(@.add(n % 2 + 9))"),
              List.of("@.clear()"),
              List.of("@.remove(n)|@.add(n)")),
          new Thing(
              "Map<Integer, Integer>",
              "new TreeMap<>(Map.of(1, 1))",
              List.of("@.get(n % 2)", "@.toString()", "@.keySet().size()"),
              List.of(
                  "@.put(n % 2, n)",
                  "@.merge(0, 1, (x, y) -> out.add(x) ? x + y : 0)",
                  "@.computeIfAbsent(n % 2, k -> out.add(k) ? k : 0)",
                  "out.add(@.putIfAbsent(0, n))",
                  "@.entrySet().forEach(e -> e.setValue(n))"),
              List.of("@.clear()"),
              List.of("@.put(9, n)|@.remove(9)")),
          new Thing(
              "Random",
              "new Random(7)",
              List.of("@.equals(null)"),
              List.of(
                  "out.add(@.nextInt(99))",
                  "out.add(@.ints(2, 0, 99).sum())",
                  "Collections.shuffle(out, @)",
                  "{ byte[] b = new byte[1]; @.nextBytes(b); out.add(b[0]); }",
                  "out.add(new BigInteger(9, @))",
                  "@.setSeed(@.nextInt())"),
              List.of("@.setSeed(n)"),
              List.of()),
          new Thing(
              "AtomicLong",
              "new AtomicLong(1)",
              List.of("@.get()", "@.toString()"),
              List.of(
                  "@.incrementAndGet()",
                  "@.set(@.get() + n)",
                  "@.updateAndGet(x -> out.add(x) ? x + 1 : 0)"),
              List.of("@.set(n)"),
              List.of("@.addAndGet(n)|@.addAndGet(-n)")),
          new Thing(
              "StringBuilder",
              "new StringBuilder(\"ab\")",
              List.of("@.length()", "@.toString()"),
              List.of(
                  "@.append(n)", "@.reverse()", "out.add(@.append(n).length())", "@.repeat(65, n)"),
              List.of("@.setLength(0)"),
              List.of("@.append('x')|@.setLength(@.length() - 1)")),
          new Thing(
              "ByteBuffer",
              "ByteBuffer.allocate(64)",
              List.of("@.get(n % 2)", "@.position()", "@.array()[0]"),
              List.of("@.put((byte) n)", "@.put(1, (byte) n)", "@.clear()", "@.array()[0]++"),
              List.of("@.clear().putShort((short) n)"),
              List.of()),
          new Thing(
              "Cell",
              "new Cell()",
              List.of("@.value", "@.marks[0]"),
              List.of("@.value += n", "@.bump()", "@.marks[0] = n"),
              List.of(),
              List.of("@.value++|@.value--")));

  private static final List<Home> HOMES =
      List.of(
          new Home("static final # IT = ~;", "IT", true),
          new Home("static # it = ~;", "it", true),
          new Home("static class Holder { static final # IT = ~; }", "Holder.IT", true),
          new Home(
              "static # it; static # it() { if (it == null) it = ~; return it; }", "it()", false),
          new Home(
              "static # it; static boolean ready;"
                  + " static # it() { if (!ready) { it = ~; ready = true; } return it; }",
              "it()",
              false),
          new Home(
              "static final Map<Integer, #> ALL = new HashMap<>();"
                  + " static # it(int k) { return ALL.computeIfAbsent(k, _ -> ~); }",
              "it(n % 2)",
              false),
          new Home(
              "static final Map<Integer, #> ALL = new HashMap<>(); static # it(int k) {"
                  + " # it = ALL.get(k); if (it == null) { it = ~; ALL.put(k, it); } return it; }",
              "it(n % 2)",
              false),
          new Home("enum Side { L, R; final # it = ~; }", "Side.values()[n % 2].it", true),
          new Home(
              "enum Side { L, R; # it; # it() { if (it == null) it = ~; return it; } }",
              "Side.values()[n % 2].it()",
              false),
          new Home(
              "static class Lazy { # it; # it() { if (it == null) it = ~; return it; } }"
                  + " static final Lazy LAZY = new Lazy();",
              "LAZY.it()",
              false),
          new Home(
              "static final # IT = ~; static final # TWIN = IT;", "(n > 2 ? IT : TWIN)", true));

  private static final List<String> WAYS =
      List.of(
          "same(@)",
          "new Box<>(@).it()",
          "Optional.of(@).get()",
          "Objects.requireNonNull(@)",
          "((Supplier<#>) () -> @).get()");

  /** Memos of a number, whose miss reads the object or does not. */
  private static final List<String> MEMOS =
      List.of(
          "static final Map<Integer, String> MEMO = new HashMap<>();"
              + " static String f(int n) { return MEMO.computeIfAbsent(n, _ -> \"\" + ?); }",
          "static final String[] MEMO = new String[9]; static String f(int n) {"
              + " if (MEMO[n] == null) MEMO[n] = \"\" + ?; return MEMO[n]; }",
          "static final String[] MEMO = new String[9]; static String f(int n) {"
              + " String early = \"\" + ?; if (MEMO[n] == null) MEMO[n] = early; return MEMO[n]; }",
          "static final String[] MEMO = new String[9];"
              + " static final IntFunction<String> G = n -> \"\" + ?; static String f(int n) {"
              + " if (MEMO[n] == null) MEMO[n] = G.apply(n); return MEMO[n]; }");

  @SuppressWarnings("InlineFormatString") // It is a whole program.
  private static final String JOB =
      """
      static final class Cell { int value; final int[] marks = {1}; void bump() { value++; } }
      record Box<T>(T it) {}
      static <T> T same(T it) { return it; }
      static List<Object> list() { return new ArrayList<>(List.of(1, 2, 3)); }
      %s
      record Child(int n) implements Task<String> {
        public Step<String> run() { return Step.done(n %% 2 == 0 ? even(n) : odd(n)); }
      }
      static String root(int n) { List<Object> out = list(); %s return "" + out; }
      static String even(int n) { List<Object> out = list(); %s return "" + out; }
      static String odd(int n) { List<Object> out = list(); %s return "" + out; }
      static String after(int n) { List<Object> out = list(); %s return "" + out; }
      public Step<String> run() {
        String first = root(5);
        return Step.all(List.of(new Child(0), new Child(1), new Child(2), new Child(3), new Child(4)))
            .then(texts -> Step.done(first + texts + after(1)));
      }
      """;

  @Override
  public Sample next(RandomGenerator random) {
    return new Writer(random).sample();
  }

  /** Writes one job. */
  private static final class Writer {
    private final RandomGenerator random;
    private final Thing thing;
    private final Home home;
    private final Habit habit;
    private final boolean isRoundabout;
    private final boolean hasMemo;

    Writer(RandomGenerator random) {
      this.random = random;
      thing = pick(random, THINGS);
      home = pick(random, HOMES);
      habit = random.nextBoolean() ? Habit.ANYTHING : pick(random, List.of(Habit.values()));
      isRoundabout = random.nextInt(3) == 0;
      hasMemo = random.nextInt(4) == 0;
    }

    Sample sample() {
      boolean canFreeze = !thing.type().matches("Random|AtomicLong|StringBuilder|ByteBuffer");
      boolean onlyReads = habit == Habit.READS && canFreeze;
      String members = home.members();
      if (hasMemo) {
        members += "\n" + pick(random, MEMOS).replace("?", use(thing.reads()));
      }
      members = members.replace("#", thing.type()).replace("~", thing.maker());
      String job = JOB.formatted(members, body(), body(), body(), body());
      boolean draws =
          thing.type().equals("Random")
              && job.matches("(?s).*(\\.next|shuffle|BigInteger\\(9, ).*");
      return new Sample(
          job,
          onlyReads && home.isEager() && !hasMemo,
          (onlyReads && home.isEager()) || !(draws || home.members().startsWith("enum")));
    }

    private String body() {
      List<String> statements = new ArrayList<>();
      if (habit == Habit.SETS_FIRST && !thing.resets().isEmpty()) {
        statements.add(use(thing.resets()));
      }
      for (int left = random.nextInt(3); left > 0; left--) {
        statements.add(statement());
      }
      return String.join("; ", statements) + ";";
    }

    private String statement() {
      String read =
          "out.add(" + (hasMemo && random.nextBoolean() ? "f(n % 2)" : use(thing.reads())) + ")";
      int choice = habit == Habit.ANYTHING ? random.nextInt(6) : -1;
      if ((habit == Habit.PUTS_BACK || choice == 0) && !thing.loans().isEmpty()) {
        return use(thing.loans()).replace("|", "; " + read + "; ");
      } else if (choice == 1 && !thing.resets().isEmpty()) {
        return use(thing.resets());
      }
      return choice > 2 || (habit == Habit.SETS_FIRST && random.nextBoolean())
          ? use(thing.changes())
          : read;
    }

    private String use(List<String> templates) {
      String way = isRoundabout && random.nextBoolean() ? pick(random, WAYS) : "@";
      return pick(random, templates)
          .replace("@", way.replace("@", home.name()))
          .replace("#", thing.type());
    }
  }
}
