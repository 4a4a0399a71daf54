package quarry.runtime.sandbox;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.runtime.sandbox.classes.Refusal;

/** Generated methods that have no room for the sandbox's checks in line. */
class LongMethodTest {
  private static String times(int count, String code) {
    return IntStream.range(0, count).mapToObj(i -> code.replace("#", "" + i)).collect(joining());
  }

  @Test
  void storesRunAndAreStillGuarded() throws Refusal {
    JobCode code =
        Jobs.load(
            "return fill(name.isEmpty() ? new double[4000] : TABLE, 2)[999];",
            "static final double[] TABLE = new double[4000]; static double[] fill(double[] j, double x) {"
                + times(4000, "j[#] = x * #.5;")
                + "return j; }");
    assertThat(Jobs.run(code, "").text()).isEqualTo("1999.0");
    assertThat(Jobs.run(code, "table").text()).startsWith("FORBIDDEN: Job.fill (Job.java:4)");
  }

  @Test
  void aTableOfDecimalsIsMade() throws Refusal {
    JobCode code =
        Jobs.load(
            "return TABLE[2499];",
            "static final BigDecimal[] TABLE = {"
                + times(2500, "new BigDecimal(\"#.25\"),")
                + "};");
    assertThat(Jobs.run(code, "").text()).isEqualTo("2499.25");
  }

  @Test
  void callsRunAndStillPay() throws Refusal {
    JobCode code =
        Jobs.load(
            "int[] a = new int[1000];" + times(5000, "Arrays.fill(a, #);") + "return a[0];", "");
    assertThat(Jobs.run(code, "").text()).isEqualTo("4999");
    assertThat(Jobs.run(code, "").fuel()).isGreaterThan(5000 * 2000);
  }

  @Test
  void oneThatStillDoesNotFitIsNamed() {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> Jobs.load(times(9000, "count = #;") + "return count;", "int count;"))
        .withMessageContaining("Job.apply (Job.java:2) passes the JVM's 64 KiB");
  }
}
