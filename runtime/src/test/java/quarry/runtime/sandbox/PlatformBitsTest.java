package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.constant.ClassDesc;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import quarry.runtime.sandbox.JdkCallGraph.Member;
import quarry.runtime.sandbox.classes.AllowList;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.Ziggurat;

/** No allowed call may lead, inside the JDK, to a result that differs between processors. */
class PlatformBitsTest {
  /** Java fixes these only to within an ulp or two, or leaves the bits of a NaN open. */
  private static final Pattern UNFIXED =
      Pattern.compile(
          "Math\\.(a?(sin|cos|tan)[h2]?|exp(m1)?|log(10|1p)?|pow|cbrt|hypot|copySign)"
              + "|Double.doubleToRawLongBits|Float.(floatToRawIntBits|floatToFloat16)");

  /** The calls that cannot show in a result, as patterns, each with the reason. */
  private static final Map<String, String> HARMLESS =
      Map.of(
          "BigInteger\\.(<clinit>|toString) calls Math.log",
              "picks where to split a number, whose digits are then exact",
          "(ArraysSupport|BufferMismatch).mismatch calls .*Raw.*",
              "goes on to treat all NaNs alike",
          "(Double.doubleToLongBits|Float.floatToIntBits|Numbers.\\w+Raw\\w+|StrictMath.copySign) calls .*",
              "puts the one NaN in place of any",
          "(\\w+ByteBuffer.put(Double|Float) calls .*Raw.*|job.code calls Float.floatToFloat16)",
              "the tag nan gives them the one NaN",
          "(\\w+ToDecimal|FloatingDecimal.*|DecimalFormat|Double.toHexString|DualPivotQuicksort)(\\.\\w+)? calls .*(Raw.*|copySign)",
              "sets NaNs aside first, or has none",
          "(Math|StrictMath|FdLibm|TableMath|TableSines)\\.\\S+ calls .*(Raw.*|copySign)",
              "what a NaN gives is a NaN, or the same for all",
          "CodeBuilder.loadConstant calls .*Raw.*",
              "writes the constants of the JVM's own method handles");

  @Test
  void noAllowedCallReachesBitsThatDependOnThePlatform() {
    var graph = new JdkCallGraph(member -> UNFIXED.matcher(member.name()).matches());
    AllowList.SECTIONS.keySet().stream()
        .filter(name -> !name.endsWith("*"))
        .sorted()
        .<Class<?>>map(name -> Objects.requireNonNull(Platform.load(name), name))
        .forEach(owner -> AllowListTest.members(owner).forEach(m -> add(graph, owner, m)));
    graph.addCall(new Member("java/util/Random", "nextGaussian()D"), false);
    Map<String, String> found = new TreeMap<>(graph.callersOfTargets());
    for (String calls : HARMLESS.keySet()) {
      assertThat(found.keySet().removeIf(call -> call.matches(calls))).as(calls).isTrue();
    }
    assertThat(found).isEmpty();
    assertThat(graph.methodsReached()).isGreaterThan(5_000);
  }

  /** Bisection finds where a drawn point is first accepted, which shows the last bit of exp. */
  @Test
  void theZigguratAcceptsTheSamePointsEverywhere() throws Refusal {
    JobCode code =
        Jobs.load(
            """
            SplittableRandom random = new SplittableRandom(1);
            long digest = 0;
            for (int i = 0; i < 3000; i++) {
              long first = random.nextLong() >>> 2 | 0xff, layer = random.nextLong();
              long low = first >>> 1, high = Long.MAX_VALUE;
              if (name.equals("gaussian")) low = 0;
              while (high - low > 1) {
                long middle = low + (high - low) / 2;
                Replay replay = new Replay(first, layer, middle << 1);
                double drawn = name.equals("gaussian") ? replay.nextGaussian() : replay.nextExponential();
                if (replay.used == 3) high = middle; else low = middle;
              }
              digest = digest * 31 + high;
            }
            return digest;
            """,
            """
            static final class Replay implements java.util.random.RandomGenerator {
              final long[] words;
              final SplittableRandom rest = new SplittableRandom(0);
              int used;
              Replay(long... words) { this.words = words; }
              public long nextLong() { return used++ < words.length ? words[used - 1] : rest.nextLong(); }
            }
            """);
    assertThat(List.of(Jobs.run(code, "exponential").text(), Jobs.run(code, "gaussian").text()))
        .containsExactly("818212110562462754", "-8976806048029298969");
  }

  @Test
  void generatorsDrawWhatTheyDrawInPlainJava() throws Exception {
    Map<String, byte[]> classes =
        Jobs.compile(
            Jobs.source(
                """
                class Own implements java.util.random.RandomGenerator {
                  final SplittableRandom bits = new SplittableRandom(3);
                  public long nextLong() { return bits.nextLong(); }
                }
                List<Object> sums = new ArrayList<>();
                for (var random : List.of(new Random(1), new SplittableRandom(2), new Own(), new Own() {
                      public double nextGaussian() { return 1; }
                      public double nextGaussian(double mean, double deviation) { return 2; }
                      public double nextExponential() { return 3; }
                    })) {
                  double sum = 0;
                  for (int i = 0; i < 100_000; i++) sum += random.nextGaussian() + random.nextGaussian(1, 2) * random.nextExponential();
                  try { sums.add(random.nextGaussian(0, -1)); } catch (IllegalArgumentException e) { sums.add(e.getMessage()); }
                  sums.add(sum);
                }
                return sums;
                """,
                ""));
    assertThat(Jobs.run(Jobs.load(Jobs.jar(classes)), "").text())
        .isEqualTo(Jobs.plain(classes).apply("").toString());
  }

  private static void add(JdkCallGraph graph, Class<?> owner, Executable member) {
    Rule rule = AllowListTest.ruleOf(owner, member);
    boolean isStatic = Modifier.isStatic(member.getModifiers());
    String name = member instanceof Constructor ? "<init>" : member.getName();
    if (rule.has("via")) {
      List<ClassDesc> operands = new ArrayList<>();
      if (!isStatic) {
        operands.add(Platform.describe(owner));
      }
      Arrays.stream(member.getParameterTypes()).map(Platform::describe).forEach(operands::add);
      Method substitute = AllowList.substitute(rule, name, operands);
      // The ziggurat calls a generator's method only if that is not the JDK's, which no graph
      // shows.
      if (substitute != null && substitute.getDeclaringClass() != Ziggurat.class) {
        graph.addCall(
            memberOf(substitute.getDeclaringClass(), substitute.getName(), substitute), false);
      }
    } else if (rule.advice() == null) {
      graph.addCall(
          memberOf(owner, rule.has("as") ? rule.text("as") : name, member),
          !isStatic && member instanceof Method);
    }
  }

  private static Member memberOf(Class<?> owner, String name, Executable member) {
    return new Member(
        owner.getName().replace('.', '/'), name + AllowListTest.typeOf(member).descriptorString());
  }
}
