package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Meter;

@Timeout(60)
class LimitsTest {
  private static final long FUEL = 20 * Meter.FUEL_PER_MILLI;

  /** The reason for which the step must stop, and its code. */
  static final List<String> RUNAWAYS =
      """
      FUEL for (;;) {}
      FUEL for (;;) { try { for (;;) {} } catch (Throwable t) {} }
      FUEL try { for (;;) {} } finally { return "outlived"; }
      FUEL synchronized (name) { for (;;) {} }
      FUEL for (;;) { try { throw new Error(); } catch (Error e) {} }
      FUEL return fib(90);
      FUEL return fan(60);
      FUEL return skip(1);
      FUEL for (;;) sumTo(100);
      FUEL return tower(60).size();
      CALL_DEPTH return tower(1_000_000);
      FUEL return stay(1);
      FUEL for (;;) { try { fall(1000); } catch (IllegalStateException e) {} }
      FUEL for (;;) for (int i = 0; i < 3; i++) if (name == null) break;
      FUEL return sumTo(Integer.MAX_VALUE);
      FUEL for (int i = 0; i <= Integer.MAX_VALUE; i++) {} return 0;
      FUEL for (int i = 0; i < Integer.MAX_VALUE; i += 2) {} return 0;
      FUEL for (;;) sumTo(0);
      FUEL for (;;) { try { fallAfter(30_000); } catch (ArithmeticException e) {} }
      FUEL new Iterator<Object>() { public boolean hasNext() { return true; } public Object next() { return ""; } }.forEachRemaining(x -> {}); return 0;
      FUEL return LongStream.range(0, Long.MAX_VALUE).sum();
      FUEL return IntStream.iterate(0, IntUnaryOperator.identity()).sum();
      FUEL return new Random(1).ints().max();
      FUEL return "a".repeat(60).matches("(.*a){20}b");
      FUEL return "a".repeat(5_000).replaceAll("a", "b".repeat(50_000)).length();
      FUEL return BigInteger.valueOf(3).pow(50_000_000).signum();
      FUEL return new BigDecimal("1e200000000").add(BigDecimal.ONE).signum();
      FUEL long[] a = new long[1 << 20]; for (int i = 0; i < 1000; i++) Arrays.fill(a, i); return 0;
      FUEL String s = "x"; for (int i = 0; i < 28; i++) s += s; return 0;
      FUEL return new Object() { public boolean equals(Object o) { for (;;) {} } }.equals(name);
      ALLOCATION try { return new long[1 << 30]; } catch (Throwable t) { return "caught"; }
      ALLOCATION return new byte[1 << 15][1 << 15][2];
      ALLOCATION return "xx".repeat(Integer.MAX_VALUE);
      ALLOCATION return new ArrayList<>(Integer.MAX_VALUE);
      ALLOCATION return Arrays.copyOf(new long[1], 1 << 28);
      ALLOCATION return String.format("%2000000000d", 1);
      ALLOCATION return java.nio.ByteBuffer.allocate(Integer.MAX_VALUE);
      CALL_DEPTH try { return fib(1_000_000); } catch (StackOverflowError e) { return "caught"; }
      CALL_DEPTH List<Object> self = new ArrayList<>(); self.add(self); return self.hashCode();
      CALL_DEPTH Shape shape = new Ring(); return shape.area();
      CALL_DEPTH IntUnaryOperator[] self = {null}; self[0] = x -> self[0].applyAsInt(x); return self[0].applyAsInt(1);
      CALL_DEPTH return new Object() { int down() { return Optional.of(1).map(x -> down()).get(); } }.down();
      CALL_DEPTH class Echo extends RuntimeException { public Throwable fillInStackTrace() { return new Echo(); } } return new Echo();
      FORBIDDEN for (int[] table : List.of(new int[2], PAIR_C)) for (int i = 0; i < 2; i++) table[i] = 0; return 0;
      FORBIDDEN TABLE[0]++; return 0;
      FORBIDDEN try { int[] row = Optional.of(GRID).get()[1]; row[0] = 1; } finally { return "outlived"; }
      FORBIDDEN int[] a = new int[3]; if (!name.isEmpty()) a = TABLE; a[1] = 5; return 0;
      FORBIDDEN int[] a = TABLE; for (int i = 0; i < a.length; i++) a[i] = 0; return 0;
      FORBIDDEN int[] a = TABLE; for (int i = 2; i <= 2; i++) a[i] += 1; return 0;
      FUEL int[] a = new int[9]; for (int i = 0; i < 9; i++) { a[i] = 1; i--; } return 0;
      FUEL long[] a = new long[1 << 16]; for (;;) for (int i = 0; i < a.length; i++) a[i]++;
      FORBIDDEN Arrays.sort(TABLE); return 0;
      FORBIDDEN System.arraycopy(new int[3], 0, TABLE, 0, 3); return 0;
      FORBIDDEN Consumer<byte[]> fill = new Random(1)::nextBytes; fill.accept(ROWS.get(0)); return 0;
      FORBIDDEN return Stream.of("x").toArray(n -> WORDS);
      FORBIDDEN return TICKER.getAsInt();
      FORBIDDEN return PART.get(0)[0]++;
      FORBIDDEN return DICE.nextInt();
      FORBIDDEN return SNEAKY.compare("a", "b");
      FORBIDDEN return ++Mode.ON.uses;
      """
          .lines()
          .toList();

  private static final String MEMBERS =
      """
      static final int[] TABLE = {3, 2, 1};
      static final int[][] GRID = new int[40][5];
      static final int[] PAIR_A = {1, 2}, PAIR_B = {3, 4}, PAIR_C = {5, 6};
      static final String[] WORDS = {"w"};
      static final List<byte[]> ROWS = List.of(new byte[2]);
      static final IntSupplier TICKER = counting(new int[1]);
      static final List<int[]> PART = Collections.unmodifiableList(Collections.unmodifiableList(Arrays.asList(new int[1], null)).subList(0, 1));
      static final Random DICE = new Random(1);
      static final Comparator<String> SNEAKY = Comparator.comparing(new ArrayList<String>()::add);
      enum Mode { ON; int uses; }
      static IntSupplier counting(int[] count) { return () -> count[0]++; }
      static int fan(int n) { for (int i = 0; i < n; i++) fan(n - 1); return n; }
      static int stay(int n) { if (n == 0) return 0; for (;;) stay(0); }
      static int skip(int n) { while (n > 0) if (n == 2) skip(0); return n; }
      static void fall(int n) { for (int i = 0; i < 999; i++) {} if (n == 0) throw new IllegalStateException(); fall(n - 1); }
      static long sumTo(int n) { long t = 0; for (int i = 0; i < n; i++) t += i; return t; }
      static void fallAfter(int n) { for (int i = 0; i < 2 * n; i++) sumTo(1 / (n - i)); }
      static class Shape { int side() { return 1; } int area() { return side() * side(); } }
      static class Ring extends Shape { int side() { return area(); } }
      record Twins(Twins left, Twins right) { long size() { return left == null ? 1 : left.size() + right.size(); } }
      static Twins tower(int height) { Twins below = height == 0 ? null : tower(height - 1); return new Twins(below, below); }
      static long fib(int n) { return n < 2 ? n : fib(n - 1) + fib(n - 2); }
      """;

  private static JobCode code;

  @BeforeAll
  static void load() throws Refusal {
    var cases = new StringBuilder("switch (name) {");
    for (int i = 0; i < RUNAWAYS.size(); i++) {
      cases.append("case \"%d\": { %s }\n".formatted(i, RUNAWAYS.get(i).split(" ", 2)[1]));
    }
    cases.append(
        """
        case "print": System.out.println("a" + 1); System.err.printf("%d", 2); return fib(20);
        case "spin": System.out.print("started"); try { for (;;) {} } finally { return "outlived"; }
        case "count": System.out.print("started"); for (;;) sumTo(Integer.MAX_VALUE);
        case "==": return tower(80) == tower(80);
        case "equals": System.out.print("started"); return tower(80).equals(tower(80));
        case "views": Arrays.asList(Optional.of(WORDS).get()).set(0, "x"); return 0;
        case "buffers": return java.nio.ByteBuffer.wrap(Optional.of(ROWS).get().get(0)).put((byte) 1);
        default: return Arrays.toString(TABLE) + Arrays.toString(ROWS.get(0)) + WORDS[0]; }
        """);
    code = Jobs.load(cases.toString(), MEMBERS);
  }

  @ParameterizedTest
  @FieldSource("RUNAWAYS")
  void aRunawayStepStopsAndLeavesNothingBehind(String runaway) {
    assertThat(Jobs.runAmongOthers(code, "" + RUNAWAYS.indexOf(runaway), FUEL).text())
        .startsWith(runaway.split(" ", 2)[0] + ": ");
    assertThat(Jobs.run(code, "tables").text()).isEqualTo("[3, 2, 1][0, 0]w");
  }

  /** Each is a job of its own, since one way to a table puts guards on all stores of its kind. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Optional.of(ROWS[0]).get()",
        "ROWS.clone()[0]",
        "new int[][] {ROWS[0]}[0]",
        "Optional.of(Side.TOP.cells).get()",
        "((Supplier<int[]>) () -> ROWS[0]).get()"
      })
  void aTableIsGuardedHoweverItIsReached(String table) throws Refusal {
    JobCode job =
        Jobs.load(
            "return " + table + "[0]++;",
            "static final int[][] ROWS = {{1}}; enum Side { TOP; final int[] cells = {1}; }");
    assertThat(Jobs.runAmongOthers(job, "", FUEL).text()).startsWith("FORBIDDEN: ");
  }

  /** A table that a task plainly writes to is copied for it, so each is a job of its own too. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { int[] row = GRID[1]; row[0] = 1; } finally { return 0; }",
        "Arrays.asList(WORDS).set(0, null); return 0;",
        "return java.nio.ByteBuffer.wrap(ROWS.get(0)).put((byte) 1).get();"
      })
  void aPlainWriteToATableFailsAndLeavesNothingBehind(String write) throws Refusal {
    JobCode job =
        Jobs.load(
            "if (!name.isEmpty()) return GRID[1][0] + WORDS[0] + ROWS.get(0)[0];" + write,
            """
            static final int[][] GRID = new int[2][2];
            static final String[] WORDS = {"w"};
            static final List<byte[]> ROWS = List.of(new byte[2]);
            """);
    assertThat(Jobs.runAmongOthers(job, "", FUEL).text()).startsWith("FORBIDDEN: ");
    assertThat(Jobs.runAmongOthers(job, "tables", FUEL).text()).isEqualTo("0w0");
  }

  @Test
  void deeplySharedRecordsAreToldApartAtOnce() {
    assertThat(Jobs.run(code, "==", FUEL).text()).isEqualTo("false");
  }

  @Test
  void viewsOfConstantTablesAreReadOnly() {
    assertThat(Jobs.run(code, "views").text()).startsWith("FORBIDDEN: ").contains("Job.WORDS");
    assertThat(Jobs.run(code, "buffers").text())
        .startsWith("FORBIDDEN: ")
        .contains("read-only array");
  }

  @Test
  void theHookMayExtendTheAllowanceWithoutChangingTheFuel() {
    List<Long> asked = new ArrayList<>();
    var printed = new StringBuilder();
    Meter.Hook extend =
        used -> {
          asked.add(used);
          return used + 50_000;
        };
    Jobs.Run run =
        Jobs.onStepThread(
            () -> Jobs.step(code, code.installMeter(extend, printed::append), "print", 1));
    assertThat(run).isEqualTo(Jobs.run(code, "print"));
    assertThat(asked).hasSizeGreaterThan(3).isSorted();
    assertThat(printed.toString()).isEqualToNormalizingNewlines("a1\n2");
  }

  @Test
  void aStepFitsItsOwnFuelExactly() {
    Jobs.Run whole = Jobs.run(code, "print");
    assertThat(Jobs.run(code, "print", whole.fuel())).isEqualTo(whole);
    assertThat(Jobs.run(code, "print", whole.fuel() - 1).text()).startsWith("FUEL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"spin", "count", "equals"})
  void anotherThreadCanCancelAStep(String name) {
    var running = new CompletableFuture<Meter>();
    CompletableFuture<Void> cancelled = running.thenAcceptAsync(Meter::cancel);
    Jobs.Run run =
        Jobs.onStepThread(() -> {
          Meter meter = code.installMeter(Jobs::outOfFuel, _ -> running.complete(Meter.current()));
          return Jobs.step(code, meter, name, Long.MAX_VALUE);
        });
    cancelled.join();
    assertThat(run.text()).startsWith("CANCELLED");
  }
}
