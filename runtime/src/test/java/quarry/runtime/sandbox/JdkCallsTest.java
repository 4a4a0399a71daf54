package quarry.runtime.sandbox;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.TableMath;

/** Calls to the JDK whose meaning or price shows only in a longer program. */
@Timeout(120)
class JdkCallsTest {
  private static final String CASES = Jobs.resource("calls.java.txt");
  private static final Map<String, byte[]> CLASSES = Jobs.compile(CASES);

  /** Each is made only for a call that names it. */
  private static final String OPERANDS =
      """
      var linked = new LinkedList<>(list);
      var set = new HashSet<>(list.subList(0, 250_000));
      var tree = new TreeSet<>(list.subList(0, 250_000));
      var small = new HashSet<>(List.of(-1, -2));
      var fixed = List.copyOf(list);
      var stack = new Vector<>(list);
      var bits = BitSet.valueOf(text.getBytes());
      var letters = text.toCharArray();
      var bytes = text.getBytes();
      var moreBytes = text.getBytes();
      var builder = new StringBuilder(text);
      var scanner = new Scanner(text);
      var big = BigInteger.ONE.shiftLeft(8_000_000);
      var tiny = new BigDecimal("7e-50000");
      """;

  static Stream<String> cases() {
    return Jobs.cases(CASES).stream();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aJobGivesWhatPlainJavaGives(String name) throws Exception {
    assertThat(Jobs.run(Jobs.load(Jobs.jar(CLASSES)), name).text())
        .isEqualTo(String.valueOf(Jobs.plain(CLASSES).apply(name)));
  }

  /** Each would cost over 100,000 if it paid for all of its operand. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "text.indexOf('a')",
        "text.indexOf(\"ab\")",
        "text.contains(\"b\")",
        "\"c\".startsWith(text)",
        "text.chars().anyMatch(c -> c == 'b')",
        "text.lines().limit(0).count()",
        "list.contains(0)",
        "list.indexOf(1)",
        "list.lastIndexOf(999_999)",
        "list.stream().filter(n -> n > 1).findFirst()",
        "Arrays.stream(array).takeWhile(n -> n < 2).sum()",
        "Arrays.equals(array, zeros)",
        "Arrays.mismatch(array, zeros)",
        "IntStream.range(0, 30_000_000).anyMatch(n -> n > 1)",
        "linked.remove(0)",
        "small.retainAll(set)",
        "set.removeAll(small)",
        "Collections.disjoint(set, small)",
        "tree.tailSet(5).stream().limit(3).count()",
        "Stream.concat(list.stream(), list.stream()).findFirst()",
        "list.stream().anyMatch(n -> small.stream().mapToInt(m -> m).sum() < 1)",
        "Stream.of(1).flatMap(n -> list.stream()).limit(2).toList()",
        "Arrays.stream(array).count()",
        "Arrays.spliterator(array)",
        "Arrays.equals(zeros, zeros)",
        "Collections.nCopies(1_000_000, 0)",
        "List.copyOf(fixed)",
        "bits.get(8, 16)",
        "bits.stream().findFirst()",
        "done(() -> new BitSet().and(bits))",
        "done(() -> text.getChars(0, 2, letters, 0))",
        "done(() -> builder.setLength(builder.length() - 1))",
        "done(() -> builder.ensureCapacity(1_000_000))",
        "builder.insert(builder.length() - 1, 'c')",
        "builder.replace(0, 1, \"c\")",
        "text.trim()",
        "new StringTokenizer(text, \"b\").nextToken()",
        "new java.io.StringReader(\"ab\").read(letters)",
        "done(() -> stack.removeElementAt(stack.size() - 1))",
        "HexFormat.of().formatHex(bytes, 999_998, 1_000_000)",
        "big.abs()",
        "done(() -> Arrays.fill(new Object[2], list))",
        "big.shiftRight(7_999_990)",
        "BigInteger.TEN.mod(big)",
        "tiny.multiply(tiny, MathContext.DECIMAL64).add(BigDecimal.ONE, MathContext.DECIMAL64)"
      })
  void aCallThatEndsEarlyPaysForLittle(String call) throws Refusal {
    assertThat(priceOf(call)).isLessThan(3_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text.indexOf('c')",
        "text.contains(\"c\")",
        "list.contains(-1)",
        "list.indexOf(999_999)",
        "list.lastIndexOf(0)",
        "Arrays.stream(array).sum()",
        "Arrays.equals(bytes, moreBytes)",
        "Stream.of(1).flatMap(n -> list.stream()).reduce(BinaryOperator.maxBy(Comparator.naturalOrder()))",
        "set.retainAll(tree)",
        "builder.insert(0, 'c')",
        "builder.deleteCharAt(0)",
        "List.copyOf(linked)",
        "big.shiftLeft(1)",
        "tiny.add(BigDecimal.ONE)",
        "scanner.hasNextLine()"
      })
  void aCallThatReadsAllPaysForAll(String call) throws Refusal {
    assertThat(priceOf(call)).isGreaterThan(400_000);
  }

  /** Each takes well under a millisecond. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "big.multiply(BigInteger.TEN)",
        "big.mod(BigInteger.TEN)",
        "BigInteger.TWO.pow(8_000_000)",
        "done(() -> Arrays.sort(array))"
      })
  void aCallThatMakesOnePassPaysForOne(String call) throws Refusal {
    assertThat(priceOf(call)).isBetween(400_000L, 3 * Meter.FUEL_PER_MILLI);
  }

  private static long priceOf(String call) throws Refusal {
    String operands =
        OPERANDS.lines().filter(line -> call.contains(line.split(" ", -1)[1])).collect(joining());
    JobCode code =
        Jobs.load(
            """
            String text = "ab".repeat(500_000);
            int[] array = IntStream.range(0, 1_000_000).toArray(), zeros = new int[array.length];
            List<Integer> list = Arrays.stream(array).boxed().toList();
            %s
            for (int i = 0; i < name.length(); i++) { Object unused = %s; }
            return 0;
            """
                .formatted(operands, call),
            "static Object done(Runnable call) { call.run(); return null; }");
    Jobs.Run thrice = Jobs.run(code, "...");
    assertThat(thrice.text()).isEqualTo("0");
    return thrice.fuel() - Jobs.run(code, "..").fuel();
  }

  @Test
  void aPriceDoesNotWalkARangeOfATree() throws Exception {
    String statements =
        """
        int[] comparisons = {0};
        TreeSet<Integer> tree = new TreeSet<>((a, b) -> { comparisons[0]++; return a - b; });
        IntStream.range(0, 100).forEach(tree::add);
        return tree.tailSet(5).stream().limit(3).toList() + " " + comparisons[0];
        """;
    Map<String, byte[]> classes = Jobs.compile(Jobs.source(statements, ""));
    assertThat(Jobs.run(Jobs.load(Jobs.jar(classes)), "").text())
        .isEqualTo(Jobs.plain(classes).apply(""));
  }

  @Test
  void aBitCountsAsAnEighthOfAByte() throws Refusal {
    JobCode code =
        Jobs.load(
            "return new BitSet(600_000_000).length() + BigInteger.ONE.shiftLeft(600_000_000).signum();",
            "");
    assertThat(Jobs.run(code, "").text()).isEqualTo("1");
  }

  @Test
  void aByteCountsAsOne() throws Refusal {
    assertThat(priceOf("done(() -> System.arraycopy(bytes, 0, moreBytes, 0, 1_000_000))"))
        .isBetween(500_000L, 510_000L);
    assertThat(priceOf("new java.io.ByteArrayOutputStream(1_000_000)"))
        .isBetween(500_000L, 510_000L);
  }

  @Test
  void aTransferStopsWhenItsFuelIsSpent() throws Refusal {
    JobCode code =
        Jobs.load(
            "return new java.io.ByteArrayInputStream(new byte[8_000_000]).transferTo(new java.io.ByteArrayOutputStream());",
            "");
    Jobs.Run run = Jobs.run(code, "", 5_000_000);
    assertThat(run.text()).startsWith("FUEL");
    assertThat(run.fuel()).isLessThan(6_000_000);
  }

  @Test
  void aCompositeNumberPaysForOneRoundOfItsTest() throws Refusal {
    String count =
        """
        BigInteger from = BigInteger.ONE.shiftLeft(1024);
        return IntStream.range(0, 700).filter(i -> from.add(BigInteger.valueOf(i)).isProbablePrime(20)).count();
        """;
    Jobs.Run run = Jobs.run(Jobs.load(count, ""), "");
    assertThat(run.text()).isEqualTo("1");
    assertThat(run.fuel()).isLessThan(400 * Meter.FUEL_PER_MILLI);
  }

  @Test
  void noEnumOfTheJdksShowsAnAddress() throws Refusal {
    String hashes =
        """
        Object day = java.time.DayOfWeek.class.getEnumConstants()[0];
        Object unit = Enum.valueOf(java.util.concurrent.TimeUnit.class, "DAYS");
        Object gate = EnumSet.allOf(quarry.api.Form.Gate.class).iterator().next();
        return Stream.of(day, unit, gate, Comparator.naturalOrder(), RoundingMode.UP)
            .map(e -> List.of(e).hashCode() - 31 == e.toString().hashCode()).toList();
        """;
    assertThat(Jobs.run(Jobs.load(hashes, ""), "").text())
        .isEqualTo("[true, true, true, true, true]");
  }

  @Test
  void hugePowersAreAsNearAsOthers() {
    SplittableRandom random = new SplittableRandom(1);
    MathContext digits = new MathContext(50);
    for (int i = 0; i < 400; i++) {
      double base = 1 + random.nextDouble(-3e-7, 3e-7);
      // Both ends of the range are tried, as is a negative base.
      double log =
          i % 2 == 0
              ? random.nextDouble(-744, 709)
              : random.nextDouble(700, 709) * (1 - i % 4 / 2 * 2);
      long exponent = (long) (log / Math.log(base));
      if (Math.abs(exponent) > 1L << 31 && Math.abs(exponent) < 1L << 53) {
        BigDecimal exact = new BigDecimal(base);
        double expected =
            exact
                .pow(1 << 24, digits)
                .pow((int) (exponent >> 24), digits)
                .multiply(exact.pow((int) (exponent & 0xffffff), digits))
                .doubleValue();
        assertThat(Math.abs(TableMath.pow(base, (double) exponent) - expected))
            .isLessThanOrEqualTo(Math.ulp(expected));
        assertThat(TableMath.pow(-base, (double) exponent))
            .isEqualTo(TableMath.pow(base, (double) exponent) * (exponent % 2 == 0 ? 1 : -1));
      }
    }
  }

  /** As in Guava 33.8.0. The desugared code is shorter, so the old offsets lay past its end. */
  @Test
  void anAnnotatedVariableMayFollowDynamicCalls() throws Refusal {
    JobCode code =
        Jobs.load(
            "return twice(name);",
            """
            @java.lang.annotation.Target(java.lang.annotation.ElementType.TYPE_USE) @interface Hidden {}
            @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
            @java.lang.annotation.Target(java.lang.annotation.ElementType.TYPE_USE) @interface Shown {}
            static String twice(String name) {
              @Hidden String once = name + "a";
              @Shown String again = once + "b";
              return again;
            }
            """);
    assertThat(Jobs.run(code, "-").text()).isEqualTo("-ab");
  }

  @Test
  void aConstructorTakesAListArgument() throws Exception {
    String job =
        """
        public record Job(int sum, int n) implements Task<Integer> {
          public Job(List<Integer> values) { this(values.stream().mapToInt(x -> x).sum(), values.size()); }
          public Step<Integer> run() { return Step.done(sum / n); }
        }
        """;
    assertThat(TestJobs.answerOf(TestJobs.source(job, "1,2,3"))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Set<Object> a = new HashSet<>(), b = new HashSet<>(); a.add(b); b.add(a); new HashSet<>().add(a);",
        "record Box(List<Object> all) { Box { all.add(all); } } new Box(new ArrayList<>()).equals(new Box(new ArrayList<>()));",
        "class Seen { Seen(List<Object> all) { all.add(all); new HashSet<>(all); } } new Seen(new ArrayList<>());",
        "\"ab\".repeat(3_000_000).matches(\"(a|b)*\");"
      })
  void anOverflowInsideTheJdkNamesItsLine(String statements) {
    String job =
        """
        public record Job() implements Task<Integer> { public Step<Integer> run() {
          List.of("another call").contains("");
          %s
          return Step.done(0);
        } }
        """
            .formatted(statements);
    assertThatExceptionOfType(RefusedJob.class)
        .isThrownBy(() -> TestJobs.answerOf(TestJobs.source(job)))
        .withMessageStartingWith("Job")
        .withMessageContaining(" (Job.java:4) overflows the stack inside the JDK");
  }

  @Test
  void aClassThatThisProcessHasLostIsNoOutcomeButOneThatTheJarLacksIs() {
    Throwable lacking =
        new NoClassDefFoundError("library/Gone").initCause(new ClassNotFoundException());
    Throwable lost = new NoClassDefFoundError("Could not initialize class java.util.regex.Pattern");
    assertThat(Stream.of(lacking, lost, new AbstractMethodError()).map(MachineErrors::includes))
        .isEqualTo(List.of(false, true, false));
  }
}
