package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.math3.random.Well19937c;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Ending;
import quarry.runtime.oracle.Runs;

/** No static generator silently gives every task the same numbers. */
class GeneratorsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @PerTask static Random r = new Random(42) | return r.nextLong()
          @PerTask static Random r = new Random(42) | long x = r.nextLong(); r.setSeed(i); return x
          @PerTask static Random r = new Random(42) | return r.nextGaussian()
          @PerTask static Random r = new Random(42) | return r.ints(3).sum()
          @PerTask static Random r = new Random(42) | var all = new ArrayList<>(List.of(1, 2, 3)); Collections.shuffle(all, r); return all
          @PerTask static Random r = new Random(42) | return new java.math.BigInteger(64, r)
          @PerTask static SplittableRandom r = new SplittableRandom(42) | return r.split().nextLong()
          @PerTask static java.util.random.RandomGenerator r = new Random(42) | return r.nextInt(9)
          @PerTask static java.util.function.LongSupplier r = new Random(42)::nextLong | return r.getAsLong()
          @PerTask static List<Random[]> r = List.<Random[]>of(new Random[] {new Random(42)}) | return r.get(0)[0].nextLong()
          @PerTask static ThreadLocal<Random> r = ThreadLocal.withInitial(() -> new Random(42)) | return r.get().nextLong()
          @PerTask static PrimitiveIterator.OfLong r = new Random(42).longs().iterator() | return r.nextLong()
          @PerTask static Shift r = new Shift() | return r.nextLong()
          @PerTask static Dice r = new Dice() | return r.nextInt()
          @PerTask static RandomGenerator r = new MersenneTwister(42) | return r.nextDouble()
          @PerTask static NormalDistribution r = new NormalDistribution(new Well19937c(42), 0, 1) | return r.sample()
          static int unused | return Marked.random.nextLong()
          @PerTask static Random r | if (r == null) r = new Random(7); return r.nextLong()
          @PerTask static Dice r | if (r == null) r = new Dice(); return r.nextInt()
          @PerTask static Shift r = new Shift() | r.setSides(6); return r.nextLong()
          @PerTask static Shift r = new Shift() | r.fill(new long[1]); return r.nextLong()
          """)
  void aMarkedOneFailsAtTheDraw(String field, String draw) throws IOException {
    Runs runs = run(field, draw);
    assertThat(runs.complaint().orElseThrow())
        .contains("gives every task the same numbers", "in a local variable");
    assertThat(runs.namesALine()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @PerTask static Random r = new Random(42) | r.setSeed(i); return r.nextLong()
          @PerTask static Random r = new Random(42) | r = new Random(i); return r.nextLong()
          @PerTask static Random r | r = new Random(i); return r.nextLong()
          @PerTask static Shift r = new Shift() | r.seed(i); return r.nextLong()
          @PerTask static Dice r = new Dice() | r.source.setSeed(i); return r.nextInt()
          @PerTask static NormalDistribution r = new NormalDistribution(new Well19937c(42), 0, 1) | r.reseedRandomGenerator(i); return r.sample()
          @PerTask static Random r | if (r == null) r = new Random(7); r.setSeed(i); return r.nextLong()
          @PerTask static Words r = new Words() | r.load(i + " 4"); return r.nextInt() + r.nextInt()
          static int unused | return Marked.FIRST + new Random(i).nextLong()
          """)
  void unlessItsTaskHasSeededIt(String field, String draw) throws IOException {
    assertThat(run(field, draw).underRun()).isEqualTo(new Ending.Value(8));
  }

  @ParameterizedTest
  @CsvSource({"Random, 42", "SplittableRandom, 42", "Well19937c, 42", "Shift, ''"})
  void anUnmarkedOneIsNotToldToTakeTheMark(String type, String seed) throws IOException {
    String field = "static final %s r = new %<s(%s)".formatted(type, seed);
    assertThat(run(field, "return r.nextLong()").complaint().orElseThrow())
        .contains("make the generator inside the task")
        .doesNotContain("write @PerTask");
  }

  private static Runs run(String field, String draw) throws IOException {
    String job =
        """
        import java.util.*; import quarry.api.*; import org.apache.commons.math3.random.*; import org.apache.commons.math3.distribution.*;
        public record Job() implements Task<Integer> {
          static class Shift { long x = 42; int sides; void setSides(int n) { sides = n; } long nextLong() { return x ^= x << 13 ^ x >>> 7; } void seed(long s) { x = s + 1; } void fill(long[] all) { x++; all[0] = nextLong(); } }
          static class Words { String[] all; int at; void load(String line) { all = line.split(" "); at = 0; } int nextInt() { return Integer.parseInt(all[at++]); } }
          static class Dice { final Random source = new Random(1); int nextInt() { return source.nextInt(); } }
          @PerTask static class Marked { static Random random = new Random(1); static final long FIRST = random.nextLong(); }
          %s;
          static Object draw(int i) { %s; }
          public Step<Integer> run() {
            return Step.<String>all(8, i -> () -> Step.done("" + draw(i))).then(all -> Step.done(new HashSet<>(all).size()));
          }
        }
        """
            .formatted(field, draw);
    Map<String, byte[]> classes = new TreeMap<>(Jobs.compile(job));
    if (field.matches(".*(Well|Mersenne).*")) {
      classes.putAll(Jobs.libraryOf(Well19937c.class));
    }
    return PlainJava.runs(TestJobs.jarOf(classes, "Job"), field + "; " + draw);
  }
}
