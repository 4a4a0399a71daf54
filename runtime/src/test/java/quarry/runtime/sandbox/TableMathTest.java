package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.TableMath;
import quarry.runtime.sandbox.support.TableSines;

/**
 * Holds it to what {@link Math} promises. For a long run: {@code -Dquarry.mathSamples=50000000}.
 */
class TableMathTest {
  private static final long SAMPLES = Long.getLong("quarry.mathSamples", 200_000);
  private static final MathContext EXACT = new MathContext(60);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void resultsAreAlmostAlwaysTheNearestDouble() {
    double worst = 0;
    for (int i = 0; i < SAMPLES / 200; i++) {
      double x = base();
      double y = exponentFor(x);
      double z = Math.scalb(random.nextDouble(-690, 690), -random.nextInt(20));
      BigDecimal log = exactLog(x);
      double angle = angle();
      worst = Math.max(worst, ulps(TableSines.sin(angle), exactTurn(angle)[1]));
      worst = Math.max(worst, ulps(TableSines.cos(angle), exactTurn(angle)[0]));
      worst = Math.max(worst, ulps(TableMath.log(x), log));
      worst = Math.max(worst, ulps(TableMath.exp(z), exactExp(new BigDecimal(z))));
      worst = Math.max(worst, ulps(TableMath.pow(x, y), exactExp(log.multiply(new BigDecimal(y)))));
    }
    assertThat(worst).isBetween(0.4, 0.55);
  }

  @Test
  void soArePowersOnEitherSideOfTheLargestSmallExponent() {
    double worst = 0;
    for (int i = 0; i < SAMPLES / 100; i++) {
      // Just above 1, the table leaves the most to the series.
      double mantissa = random.nextDouble(1, random.nextBoolean() ? 2 : 1.008);
      double x = Math.scalb(mantissa, random.nextInt(-55, 55));
      double y = random.nextDouble(14, 17) * (random.nextBoolean() ? 1 : -1);
      BigDecimal right = exactExp(exactLog(x).multiply(new BigDecimal(y)));
      worst = Math.max(worst, ulps(TableMath.pow(x, y), right));
    }
    assertThat(worst).isBetween(0.4, 0.55);
  }

  @Test
  void theyAreNeverFurtherThanOneUlpFromStrictMaths() {
    for (int i = 0; i < SAMPLES; i++) {
      double x = base();
      // StrictMath is further off than that for larger exponents.
      double y = Math.clamp(exponentFor(x), -2e9, 2e9);
      assertClose(x, y);
      assertClose(x, angle());
      assertClose(-x, Math.rint(y));
      assertClose(Double.longBitsToDouble(random.nextLong()), random.nextDouble(-760, 760));
    }
    double[] edges =
        DoubleStream.of(
                0,
                Double.MIN_VALUE,
                Double.MIN_NORMAL,
                0.5,
                1,
                2,
                3,
                700,
                0x1p31,
                0x1p53,
                Double.MAX_VALUE,
                Double.POSITIVE_INFINITY,
                Double.NaN)
            .flatMap(x -> DoubleStream.of(x, Math.nextUp(x), Math.nextDown(x)))
            .flatMap(x -> DoubleStream.of(x, -x))
            .toArray();
    for (double x : edges) {
      DoubleStream.of(edges).forEach(y -> assertClose(x, y));
      assertThat(Double.compare(TableMath.pow(x, 1), x)).as("%s", x).isZero();
    }
    assertThat(
            new double[] {
              TableMath.exp(0),
              TableMath.log(1),
              TableMath.pow(7, 0),
              TableSines.cos(0),
              TableSines.sin(Math.PI / 2)
            })
        .containsExactly(1, 0, 1, 1, 1);
  }

  @Test
  void wholePowersAreExactWhereTheyFit() {
    for (int base = -3000; base <= 3000; base++) {
      for (int n = 0; n < 1024; n++) {
        BigInteger power = BigInteger.valueOf(base).pow(n);
        if (power.bitLength() > 1023 || power.abs().bitLength() - power.getLowestSetBit() > 53) {
          break;
        }
        assertThat(TableMath.pow(base, n)).isEqualTo(power.doubleValue());
      }
    }
  }

  @Test
  void theyNeverFallWhereOnePartOfATableMeetsTheNext() {
    for (int part = -2000; part < 2000; part++) {
      double z = (part + 0.5) * Math.log(2) / 128;
      double x = Double.longBitsToDouble(Double.doubleToLongBits(1) + ((long) part << 45));
      for (int ulps = -50; ulps < 50; ulps++) {
        double a = z + ulps * Math.ulp(z);
        double b = x + ulps * Math.ulp(x) / 2;
        assertThat(TableMath.exp(Math.nextUp(a))).isGreaterThanOrEqualTo(TableMath.exp(a));
        assertThat(TableMath.log(Math.nextUp(b))).isGreaterThanOrEqualTo(TableMath.log(b));
        assertThat(TableMath.pow(Math.nextUp(b), 0.1))
            .isGreaterThanOrEqualTo(TableMath.pow(b, 0.1));
      }
    }
  }

  @Test
  void jobsGetTheseFromMathAndStrictMathKeepsItsOwn() throws Refusal {
    String sum =
        "long t = 0; for (int i = 1; i < 999; i++) t = 31 * t + Double.hashCode(#.pow(i, 0.3)) + Double.hashCode(#.exp(i / 9.0)) + Double.hashCode(#.log(1 + i / 999.0)); return t;";
    long quick = 0;
    long strict = 0;
    for (int i = 1; i < 999; i++) {
      quick =
          31 * quick
              + Double.hashCode(TableMath.pow(i, 0.3))
              + Double.hashCode(TableMath.exp(i / 9.0))
              + Double.hashCode(TableMath.log(1 + i / 999.0));
      strict =
          31 * strict
              + Double.hashCode(StrictMath.pow(i, 0.3))
              + Double.hashCode(StrictMath.exp(i / 9.0))
              + Double.hashCode(StrictMath.log(1 + i / 999.0));
    }
    assertThat(Jobs.run(Jobs.load(sum.replace("#", "Math"), ""), "").text()).isEqualTo("" + quick);
    assertThat(Jobs.run(Jobs.load(sum.replace("#", "StrictMath"), ""), "").text())
        .isEqualTo("" + strict)
        .isNotEqualTo("" + quick);
  }

  /** Of every size, and often close to 1. */
  private double base() {
    return random.nextBoolean()
        ? 1 + Math.scalb(random.nextDouble(-0.5, 1), -random.nextInt(1 << random.nextInt(6)))
        : Math.scalb(random.nextDouble(1, 2), random.nextInt(-1000, 1000) >> random.nextInt(10));
  }

  /** Often close to a multiple of a right angle. */
  private double angle() {
    return random.nextBoolean()
        ? Math.scalb(random.nextDouble(-1, 1), random.nextInt(-20, 20))
        : random.nextInt(1 << random.nextInt(19)) * Math.PI / 2
            + Math.scalb(random.nextDouble(0.5, 1), -random.nextInt(23));
  }

  private double exponentFor(double base) {
    return base == 1
        ? 3
        : Math.scalb(random.nextDouble(-690, 690), -random.nextInt(12)) / Math.log(base);
  }

  private static void assertClose(double x, double y) {
    if (isFar(TableMath.pow(x, y), StrictMath.pow(x, y))
        || isFar(TableMath.log(x), StrictMath.log(x))
        || isFar(TableSines.sin(y), StrictMath.sin(y))
        || isFar(TableSines.cos(y), StrictMath.cos(y))
        || Double.compare(TableSines.sin(-y), -TableSines.sin(y)) != 0
        || isFar(TableMath.exp(y), StrictMath.exp(y))) {
      throw new AssertionError(x + " and " + y);
    }
  }

  private static boolean isFar(double a, double b) {
    return Math.abs(
            (double) Math.subtractExact(Double.doubleToLongBits(a), Double.doubleToLongBits(b)))
        > 1;
  }

  private static BigDecimal exactExp(BigDecimal x) {
    BigDecimal small = x.divide(BigDecimal.valueOf(1 << 20), EXACT);
    BigDecimal sum = BigDecimal.ONE;
    for (int n = 15; n > 0; n--) {
      sum = BigDecimal.ONE.add(sum.multiply(small).divide(BigDecimal.valueOf(n), EXACT), EXACT);
    }
    return sum.pow(1 << 20, EXACT);
  }

  /** The cosine and the sine, from those of a tiny angle that is doubled again and again. */
  private static BigDecimal[] exactTurn(double angle) {
    BigDecimal sine = new BigDecimal(Math.scalb(angle, -80), EXACT);
    BigDecimal cosine = BigDecimal.ONE.subtract(sine.pow(2)).sqrt(EXACT);
    for (int i = 0; i < 80; i++) {
      BigDecimal doubled = sine.multiply(cosine).multiply(BigDecimal.TWO, EXACT);
      cosine = cosine.pow(2).subtract(sine.pow(2), EXACT);
      sine = doubled;
    }
    return new BigDecimal[] {cosine, sine};
  }

  /** One step of Newton's method doubles the digits. */
  private static BigDecimal exactLog(double x) {
    var guess = new BigDecimal(StrictMath.log(x));
    BigDecimal excess =
        new BigDecimal(x).multiply(exactExp(guess.negate())).subtract(BigDecimal.ONE);
    return guess.add(excess, EXACT);
  }

  private static double ulps(double result, BigDecimal right) {
    return new BigDecimal(result)
        .subtract(right)
        .divide(new BigDecimal(Math.ulp(result)), EXACT)
        .abs()
        .doubleValue();
  }
}
