package quarry.runtime.sandbox.support;

import java.math.BigInteger;

/**
 * What jobs get for {@code Math.sin} and {@code cos}, made like {@link TableMath}. An angle is a
 * whole number of steps and a small rest, and the sine of their sum needs no branch.
 */
public final class TableSines {
  private static final int QUARTER = 64;
  private static final int STEPS = 4 * QUARTER;

  private static final BigInteger STEP = FixedPoint.pi().shiftRight(7);

  /** Up to the largest angle, taking away multiples of the first two parts is exact. */
  private static final double STEP_HEAD = FixedPoint.head(STEP, 32);

  private static final double STEP_MIDDLE = FixedPoint.head(FixedPoint.rest(STEP, 32), 59);
  private static final double STEP_TAIL = FixedPoint.tail(STEP, 59);
  private static final double STEPS_PER_UNIT = 1 / (STEP_HEAD + STEP_MIDDLE);
  private static final double MAX_ANGLE = 0x1p20;

  /** A smaller result would need more bits of pi. */
  private static final double MIN_RESULT = 0x1p-24;

  private static final double[] SINES = new double[STEPS];
  private static final double[] SINE_TAILS = new double[STEPS];

  /** Each cosine is a power of two, by which multiplying is exact, and what that misses. */
  private static final double[] SLOPES = new double[STEPS];

  private static final double[] SLOPE_TAILS = new double[STEPS];

  static {
    BigInteger stepCosine = BigInteger.ZERO;
    for (int steps = QUARTER; steps > 1; steps /= 2) {
      stepCosine = FixedPoint.sqrt(FixedPoint.ONE.add(stepCosine).shiftRight(1));
    }
    BigInteger[] sines = new BigInteger[QUARTER + 1];
    sines[0] = BigInteger.ZERO;
    sines[QUARTER] = FixedPoint.ONE;
    sines[QUARTER - 1] = stepCosine;
    for (int i = QUARTER - 2; i > 0; i--) {
      sines[i] = FixedPoint.times(stepCosine, sines[i + 1]).shiftLeft(1).subtract(sines[i + 2]);
    }
    for (int i = 0; i < STEPS; i++) {
      BigInteger sine = sines[QUARTER - Math.abs(i % (2 * QUARTER) - QUARTER)];
      int sign = i < STEPS / 2 ? 1 : -1;
      int bits = 53 + FixedPoint.BITS - Math.max(53, sine.bitLength());
      SINES[i] = sign * FixedPoint.head(sine, bits);
      SINE_TAILS[i] = sign * FixedPoint.tail(sine, bits);
    }
    for (int i = 0; i < STEPS; i++) {
      int turned = (i + QUARTER) % STEPS;
      double cosine = SINES[turned];
      SLOPES[i] = Math.scalb(Math.signum(cosine), Math.getExponent(1.5 * cosine));
      SLOPE_TAILS[i] = cosine - SLOPES[i] + SINE_TAILS[turned];
    }
  }

  private TableSines() {}

  public static double sin(double x) {
    double sine = turnedSine(x, 0);
    return Math.abs(x) < MAX_ANGLE && Math.abs(sine) > MIN_RESULT ? sine : StrictMath.sin(x);
  }

  public static double cos(double x) {
    double cosine = turnedSine(x, QUARTER);
    return Math.abs(x) < MAX_ANGLE && Math.abs(cosine) > MIN_RESULT ? cosine : StrictMath.cos(x);
  }

  private static double turnedSine(double x, int turn) {
    double rounded = x * STEPS_PER_UNIT + TableMath.ROUNDER;
    int step = ((int) Double.doubleToRawLongBits(rounded) + turn) & (STEPS - 1);
    double steps = rounded - TableMath.ROUNDER;
    double rough = x - steps * STEP_HEAD - steps * STEP_MIDDLE;
    double excess = steps * STEP_TAIL;
    double r = rough - excess;
    double r2 = r * r;
    double sine = SINES[step];
    double slope = SLOPES[step];
    double slopeTail = SLOPE_TAILS[step];
    double head = sine + slope * rough;
    double tail =
        (sine - head + slope * rough) + (SINE_TAILS[step] - slope * excess) + slopeTail * r;
    double even = sine * (-0.5 + r2 * (1 / 24.0 - r2 * (1 / 720.0)));
    double odd = (slope + slopeTail) * r * (-1 / 6.0 + r2 * (1 / 120.0 - r2 * (1 / 5040.0)));
    return head + (tail + r2 * (even + odd));
  }
}
