package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.math3.random.Well19937c;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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
          @PerTask static RandomGenerator r = new Well512a(42) | return r.nextDouble()
          @PerTask static NormalDistribution r = new NormalDistribution(new Well19937c(42), 0, 1) | return r.sample()
          static int unused | return Marked.random.nextLong()
          @PerTask static Random r | if (r == null) r = new Random(7); return r.nextLong()
          @PerTask static Dice r | if (r == null) r = new Dice(); return r.nextInt()
          @PerTask static Shift r = new Shift() | r.setSides(6); return r.nextLong()
          @PerTask static Shift r = new Shift() | r.fill(new long[1]); return r.nextLong()
          @PerTask static Lcg r = new Lcg() | return r.roll()
          @PerTask static Lcg r = new Lcg() | return r.nextState(3)
          @PerTask static Lcg r = new Lcg() | r.skip(2); return r.roll()
          @PerTask static Lcg r | if (r == null) r = new Lcg(); return r.roll()
          @PerTask static RandomGenerator r = new ISAACRandom(42) | return r.nextLong()
          @PerTask static long a = 1, b = 2 | long t = a + b; a = b ^ b >>> 9; b = t; return t
          @PerTask static long[] s = {5, 8, 3}; @PerTask static int at | at = (at + 1) % 3; return s[at] += s[(at + 1) % 3]
          @PerTask static int[] s = {5, 8, 3}; @PerTask static int a, b = 1 | int p = a, q = b; if (++p == 3) p = 0; if (++q == 3) q = 0; int v = s[p] - s[q]; if (v < 0) v += 999; s[p] = v; a = p; b = q; return v
          @PerTask static Weyl r = new Weyl() | return r.get()
          @PerTask static Map<String, Random> r = new HashMap<>() {{ put("a", new Random(1)); }} | return r.get("a").nextLong()
          @PerTask static List<Lcg> r = Collections.unmodifiableList(new ArrayList<>() {{ add(new Lcg()); }}) | return r.get(0).roll()
          @PerTask static java.util.function.LongUnaryOperator r = ((java.util.function.LongUnaryOperator) new Random(1)::nextLong).andThen(x -> x) | return r.applyAsLong(1000)
          @PerTask static long x = 42 | return x = x * 6364136223846793005L + 1
          @PerTask static int x = 1 | return x = (x * 75 + 74) % 65537
          @PerTask static long x = 42 | x ^= x << 13; x ^= x >>> 7; return x
          @PerTask static long x | return mix(x += 0x9E3779B97F4A7C15L)
          @PerTask static long x = 42 | return x = mix(x)
          @PerTask static long x | return mix(++x)
          @PerTask static double x = 0.3 | return x = 3.99 * x * (1 - x)
          @PerTask static java.math.BigInteger x = java.math.BigInteger.TEN | return x = x.multiply(x).mod(java.math.BigInteger.valueOf(1_000_003))
          @PerTask static long[] s = {1, 2} | long a = s[0], b = s[1]; s[0] = b; a ^= a << 23; return s[1] = a ^ b ^ a >>> 17
          @PerTask static long[] s = {42} | return step(s)
          @PerTask static java.util.concurrent.atomic.AtomicLong x = new java.util.concurrent.atomic.AtomicLong() | return mix(x.incrementAndGet())
          @PerTask static java.util.concurrent.atomic.AtomicLong x = new java.util.concurrent.atomic.AtomicLong() | return x.updateAndGet(old -> old * 48271 + 1)
          @PerTask static Random r = new Random(0); @PerTask static boolean done | if (!done) { r.setSeed(42); done = true; } return r.nextLong()
          @PerTask static Random r; @PerTask static boolean done; static void once() { if (done) return; done = true; r = new Random(1); } | once(); return r.nextLong()
          @PerTask static long x | if (x == 0) x = 42; return x = mix(x)
          @PerTask static Words r = new Words() | return r.nextInt()
          static class Stock { long[] all = {3, 4}; int at = 1; void refill() { all[0] ^= all[1] << 3; } long take() { if (at < 0) { refill(); at = 1; } return all[at--]; } } @PerTask static Stock r = new Stock() | return r.take()
          @PerTask static long x = 1; static long after(long n) { return n * 48271 % 65537; } | return x = after(x)
          static class Guarded { long s; long next() { if (s == 0) s = 5; return s ^= s << 13; } } @PerTask static Guarded r = new Guarded() | return r.next()
          @PerTask static Hashed r = new Hashed() | return r.nextLong()
          @PerTask static Hashed r | if (r == null) r = new Hashed(); return r.nextLong()
          static class Guarded { long s; long nextLong() { if (s == 0) s = 5; return s ^= s << 13; } } @PerTask static Guarded r = new Guarded() | return r.nextLong()
          static class Tuned { long s = 1, a = 48271; long nextLong() { return s = s * a % 65537; } } @PerTask static Tuned r = new Tuned() | return r.nextLong()
          @PerTask static Random r = new Random(0); @PerTask static boolean has; @PerTask static long spare | if (has) { has = false; return spare; } spare = r.nextLong(); has = true; return r.nextLong()
          @PerTask static Random r = new Random(0); @PerTask static long left, bits | if (left == 0) { bits = r.nextLong(); left = 1; } left--; return bits
          @PerTask static long x = 42, left, bits | if (left == 0) { bits = x = mix(x); left = 1; } left--; return bits
          @PerTask static Random r; @PerTask static long left, bits | if (left == 0) { if (r == null) r = new Random(1); bits = r.nextLong(); left = 1; } left--; return bits
          @PerTask static Random r = new Random(0); @PerTask static boolean done | if (!done) done = true; else i++; return r.nextLong()
          @PerTask static Random r = new Random(0); @PerTask static boolean done | if (done) i++; else { r.setSeed(7); done = true; } return r.nextLong()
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
          @PerTask static Lcg r = new Lcg() | r.startFrom(i); return r.roll()
          @PerTask static long x | x = i; return x = mix(x)
          @PerTask static long[] s = {42} | s[0] = i; return step(s)
          @PerTask static long[] s = {42} | Arrays.fill(s, i); return step(s)
          @PerTask static RandomGenerator r = new MersenneTwister(3) | r.setSeed(i); return r.nextLong()
          @PerTask static RandomGenerator r = new ISAACRandom(3) | r.setSeed(i); return r.nextLong()
          @PerTask static Random r = new Random(0); @PerTask static boolean done | if (!done) { done = true; } r.setSeed(i); return r.nextLong()
          @PerTask static Hashed r = new Hashed() | r.setSeed(i); return r.nextLong()
          @PerTask static Random r = new Random(0); @PerTask static boolean done; static void seed(int i) { if (!done) done = true; else i++; r.setSeed(i); } | seed(i); return r.nextLong()
          @PerTask static Random r = new Random(0); @PerTask static long key | if (key == 0) { r.setSeed(42); key = r.nextLong(); } return key + i
          @PerTask static Random r; @PerTask static long key | if (key == 0) { r = new Random(42); key = r.nextLong(); } return key + i
          @PerTask static long x, key | if (key == 0) { x = 42; key = x = mix(x); } return key + i
          static class Guarded { long s; long next() { if (s == 0) s = 5; return s ^= s << 13; } } @PerTask static Guarded r = new Guarded() | r.s = i + 1; return r.next()
          static int unused | return Marked.FIRST + new Random(i).nextLong()
          """)
  void unlessItsTaskHasSeededIt(String field, String draw) throws IOException {
    assertThat(run(field, draw).underRun()).isEqualTo(new Ending.Value(8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      textBlock =
          """
          @PerTask static int calls : calls++; calls += i; return calls
          @PerTask static long sum = 7 : return sum = 31 * sum + i
          @PerTask static long board = 0x9E3779B97F4A7C15L : return board ^= mix(i)
          @PerTask static int room = 16, at : room = room * 3 / 2; at = (at + 1) % room; return at + i
          @PerTask static long[] powers = {1, 0, 0} : for (int k = 1; k < 3; k++) powers[k] = powers[k - 1] * 31; return powers[2] + i
          @PerTask static long[] ways = {1, 0, 0} : for (int k = 1; k < 3; k++) ways[k] = (ways[k] + ways[k - 1]) % 1_000_000_007; return ways[2] + i
          @PerTask static long[] fib = {0, 1, 0, 0}; @PerTask static int n = 2 : for (; n < 4; n++) fib[n] = fib[n - 1] + fib[n - 2]; return fib[3] + i
          @PerTask static long[] seen = new long[1] : return seen[0] |= 1L << i
          @PerTask static long last = 1, n : while (n < 5) last *= ++n; return last + i
          @PerTask static char[] text = new char[2] : ("a" + i).getChars(0, 2, text, 0); text[1] ^= text[0]; return text[1]
          @PerTask static byte[] row = new byte[2] : java.nio.ByteBuffer.wrap(new byte[] {9, (byte) i}).get(row); row[1] ^= row[0]; return row[1]
          @PerTask static int room = 1; static int rounded(int n) { return (n + 8) / 8 * 8; } : room = rounded(room); return room + i
          @PerTask static int[] memo = new int[9] : Lcg own = new Lcg(); own.startFrom(i); return own.roll() + memo[i]
          """)
  void countsSumsAndTablesAreNoGenerators(String field, String use) throws IOException {
    assertThat(run(field, use).underRun()).isEqualTo(new Ending.Value(8));
  }

  @ExpectedToFail("it only counts")
  @Test
  void oneThatReadsAFixedTableFailsToo() throws IOException {
    String field = "static final long[] TABLE = {5, 8, 3}; @PerTask static int at";
    assertThat(run(field, "return TABLE[at++]").complaint()).isPresent();
  }

  @ExpectedToFail("it looks like an entry of a memo")
  @Test
  void soDoesOneThatAMarkedMapMakesOnFirstUse() throws IOException {
    String field = "@PerTask static Map<String, Random> all = new HashMap<>()";
    assertThat(
            run(field, "return all.computeIfAbsent(\"a\", _ -> new Random(1)).nextLong()")
                .complaint())
        .isPresent();
  }

  @ExpectedToFail("its last number looks like a generator's")
  @Test
  void aMemoOfPowersRuns() throws IOException {
    String field =
        "@PerTask static long last = 1; @PerTask static List<Long> all = new ArrayList<>()";
    String use = "while (all.size() <= i) all.add(last = last * 10 % 65537); return all.get(i)";
    assertThat(run(field, use).underRun()).isEqualTo(new Ending.Value(8));
  }

  @ExpectedToFail("a buffer's writes to its array are not seen")
  @Test
  void soDoesAParityOfBytesThatABufferWrote() throws IOException {
    String use = "java.nio.ByteBuffer.wrap(row).putShort((short) i); return row[1] ^= row[0]";
    assertThat(run("@PerTask static byte[] row = new byte[2]", use).underRun())
        .isEqualTo(new Ending.Value(8));
  }

  @ExpectedToFail("it looks like a seed that plain Java gives only once")
  @Test
  void soDoesASeedThatIsGivenOnlyIfItIsNew() throws IOException {
    String field = "@PerTask static Random r = new Random(0); @PerTask static int last = -1";
    String use = "if (last != i) { last = i; r.setSeed(i); } return r.nextLong()";
    assertThat(run(field, use).underRun()).isEqualTo(new Ending.Value(8));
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
          static class Lcg { final Random first = new Random(7); long bits = first.nextLong(); long roll() { return bits = bits * 25214903917L + 11; } long nextState(int from) { return from + roll(); } void skip(int n) { while (n-- > 0) bits = bits * 25214903917L + 11; } void startFrom(long n) { bits = n; } }
          static class Weyl { long at, gamma = 77; long get() { long z = at += gamma; return (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L; } }
          static long mix(long z) { return (z ^ z >>> 27) * 0x94D049BB133111EBL; }
          static long step(long[] s) { return s[0] = s[0] * 48271 + 1; }
          static class Words { String[] all; int at; void load(String line) { all = line.split(" "); at = 0; } int nextInt() { return Integer.parseInt(all[at++]); } }
          static class Hashed { String last = ""; void setSeed(int n) { last = "" + n; } long nextLong() { return (last += "x").hashCode(); } }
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
    if (field.matches(".*(Well|Mersenne|ISAAC).*")) {
      classes.putAll(Jobs.libraryOf(Well19937c.class));
    }
    return PlainJava.runs(TestJobs.jarOf(classes, "Job"), field + "; " + draw);
  }
}
