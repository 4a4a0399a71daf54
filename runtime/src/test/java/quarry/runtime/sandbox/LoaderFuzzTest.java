package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Meter;

/**
 * Damaged class files must be refused, or else load as code that is safe and repeatable. For a long
 * run: {@code JAZZER_FUZZ=1 scripts/mvn test -pl runtime -am -Dtest=LoaderFuzzTest#fuzz}.
 */
class LoaderFuzzTest {
  private static final int EDIT_BYTES = 3;
  private static final Map<String, byte[]> SEED =
      Jobs.compile(
          Jobs.source(
              """
              long total = 0;
              for (int i = 0; i < TABLE.length; i++) total += TABLE[i] * fib(i);
              try { total /= name.length(); } catch (ArithmeticException e) { total++; } finally { MEMO.put(total, new Object()); }
              Object pair = new Pair(total, new int[2][1]);
              return switch (pair) { case Pair(long n, var _) -> "" + pair + MEMO + Stream.of(n).map(x -> x + n).toList(); default -> Kind.A; };
              """,
              """
              static final int[] TABLE = {1, 2, 3};
              static final Map<Long, Object> MEMO = new HashMap<>();
              record Pair(long a, int[][] b) {}
              enum Kind { A }
              static long fib(int n) { return n < 2 ? n : fib(n - 1) + fib(n - 2); }
              public static void main(String[] unused) { System.out.println(System.nanoTime() + System.identityHashCode(unused)); }
              """));

  // Jazzer's agent would stay in the JVM, and change the tests that run after this one.
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "5m")
  void fuzz(byte[] edits) {
    loadsWithEdits(edits);
  }

  @Test
  void seededEditsAreRefusedOrHarmless() {
    var random = new SplittableRandom(1);
    int loaded = 0;
    int tries = 400;
    for (int i = 0; i < tries; i++) {
      byte[] edits = new byte[EDIT_BYTES * random.nextInt(1, 3)];
      random.nextBytes(edits);
      loaded += loadsWithEdits(edits) ? 1 : 0;
    }
    assertThat(loaded).isBetween(tries / 20, tries - tries / 20);
  }

  /** Each edit is a position in the classes laid end to end, and a new byte. */
  private static boolean loadsWithEdits(byte[] edits) {
    Map<String, byte[]> classes = new TreeMap<>();
    SEED.forEach((name, bytes) -> classes.put(name, bytes.clone()));
    int total = SEED.values().stream().mapToInt(bytes -> bytes.length).sum();
    for (ByteBuffer in = ByteBuffer.wrap(edits); in.remaining() >= EDIT_BYTES; ) {
      int at = in.getChar() % total;
      byte value = in.get();
      for (byte[] bytes : classes.values()) {
        if (at >= 0 && at < bytes.length) {
          bytes[at] = value;
        }
        at -= bytes.length;
      }
    }
    JobCode code;
    try {
      code = Jobs.load(Jobs.jar(classes));
    } catch (Refusal e) {
      assertThat(e.getMessage()).isNotBlank();
      return false;
    }
    assertThat(outcome(code)).isEqualTo(outcome(code));
    return true;
  }

  private static String outcome(JobCode code) {
    return Jobs.onStepThread(() -> {
      Meter meter = code.installMeter(Jobs::outOfFuel, _ -> {});
      try {
        return Jobs.step(code, meter, "", Meter.FUEL_PER_MILLI).toString();
      } catch (LinkageError e) {
        return "does not link";
      }
    });
  }
}
