package quarry.runtime.sandbox.support;

import static quarry.runtime.sandbox.support.FixedPoint.head;
import static quarry.runtime.sandbox.support.FixedPoint.tail;

import java.math.BigInteger;

/**
 * What jobs get for {@code Math.exp}, {@code log} and {@code pow}: as quick as the JVM's own,
 * within 0.55 ulp, and with the same bits everywhere. A table brings the argument close to 0 or 1,
 * where a few terms of the Taylor series suffice. There is no fused multiply-add, which some
 * laptops lack. Arguments near the ends of the range are left to {@link StrictMath}.
 */
public final class TableMath {
  private static final int STEPS = 128;

  private static final BigInteger LN2 = FixedPoint.log(2, 1);

  /** A head has so few bits that its multiples, and sums of them, are exact. */
  private static final double LN2_HEAD = head(LN2, 42);

  private static final double LN2_TAIL = tail(LN2, 42);
  private static final double STEP_HEAD = head(LN2, 35) / STEPS;
  private static final double STEP_TAIL = tail(LN2, 35) / STEPS;
  private static final double STEPS_PER_UNIT = STEPS / (LN2_HEAD + LN2_TAIL);

  /** Adding this rounds to a whole number, which is then in the sum's last bits. */
  static final double ROUNDER = 0x1.8p52;

  private static final double MAX_EXPONENT = 700;

  /** Adding this leaves at most 26 bits of any logarithm. */
  private static final double LOG_ROUNDER = 0x1.8p36;

  /** Up to this exponent, what a rounded logarithm misses stays within the series of exp. */
  private static final double MAX_SMALL_POWER = 16;

  /** Above this exponent, {@link StrictMath#pow} can be hundreds of ulps off. */
  private static final double MAX_STRICT_POWER = 0x1p31;

  /** The bits of 0.6875. A logarithm's argument is scaled to lie between that and its double. */
  private static final long LOWEST = 0x3fe6_0000_0000_0000L;

  /** Two to the power of each step: its bits, and what they miss as a share of it. */
  private static final long[] POWER_BITS = new long[STEPS];

  private static final double[] POWER_TAILS = new double[STEPS];

  /** For each part of that range, a small number that takes its mantissas close to 2^60. */
  private static final long[] SCALES = new long[STEPS];

  /** The logarithm that such scaling takes away. */
  private static final double[] LOG_HEADS = new double[STEPS];

  private static final double[] LOG_TAILS = new double[STEPS];

  static {
    BigInteger step = FixedPoint.ONE.shiftLeft(1);
    for (int root = 1; root < STEPS; root *= 2) {
      step = FixedPoint.sqrt(step);
    }
    BigInteger power = FixedPoint.ONE;
    for (int i = 0; i < STEPS; i++) {
      POWER_BITS[i] = Double.doubleToRawLongBits(head(power, 52));
      POWER_TAILS[i] = tail(power, 52) / head(power, 52);
      power = FixedPoint.times(power, step);

      double from = Double.longBitsToDouble(LOWEST + ((long) i << 45));
      double to = Double.longBitsToDouble(LOWEST + ((i + 1L) << 45));
      int unit = from < 1 ? STEPS : 2 * STEPS;
      // Next to 1 nothing is taken away, so that a tiny logarithm keeps all its bits.
      SCALES[i] = from == 1 || to == 1 ? unit : Math.round(2 * unit / (from + to));
      BigInteger log = FixedPoint.log(unit, SCALES[i]);
      LOG_HEADS[i] = head(log, 42);
      LOG_TAILS[i] = tail(log, 42);
    }
  }

  private TableMath() {}

  public static double exp(double x) {
    return Math.abs(x) < MAX_EXPONENT ? exp(x, 0, 0) : StrictMath.exp(x);
  }

  public static double log(double x) {
    if (!isNormal(x)) {
      return StrictMath.log(x);
    }
    long bits = Double.doubleToRawLongBits(x);
    int part = partOf(bits);
    double doublings = (double) ((bits - LOWEST) >> 52);
    double r = rest(bits, part);
    double known = doublings * LN2_HEAD + LOG_HEADS[part];
    double head = known + r;
    double tail = (known - head + r) + (doublings * LN2_TAIL + LOG_TAILS[part]);
    return head + (tail + logBeyondLinear(r));
  }

  /** The logarithm of {@code 1 + r}, less {@code r}. */
  private static double logBeyondLinear(double r) {
    double r2 = r * r;
    double high = (-1 / 6.0 + r * (1 / 7.0)) + r2 * (-1 / 8.0);
    return r2 * ((-0.5 + r * (1 / 3.0)) + r2 * ((-0.25 + r * 0.2) + r2 * high));
  }

  public static double pow(double base, double exponent) {
    if (exponent == 2) {
      return base * base;
    } else if (exponent == 0.5 && base > 0) {
      return Math.sqrt(base);
    } else if (isNormal(base)) {
      return positivePow(base, exponent);
    } else if (isNormal(-base) && exponent == Math.rint(exponent)) {
      long odd = Math.abs(exponent) < 0x1p53 ? (long) exponent & 1 : 0;
      return positivePow(-base, exponent) * (double) (1 - 2 * odd);
    }
    return StrictMath.pow(base, exponent);
  }

  /** With a small exponent, only the logarithm's linear part needs more than a double. */
  private static double positivePow(double base, double exponent) {
    long bits = Double.doubleToRawLongBits(base);
    int part = partOf(bits);
    double doublings = (double) ((bits - LOWEST) >> 52);
    double r = rest(bits, part);
    double known = doublings * LN2_HEAD + LOG_HEADS[part];
    double logHead = known + LOG_ROUNDER + r - LOG_ROUNDER;
    double exponentHead = firstHalf(exponent);
    double product = exponentHead * logHead;
    if (Math.abs(exponent) <= MAX_SMALL_POWER && Math.abs(product) < MAX_EXPONENT) {
      double logTail = (known - logHead + r) + (doublings * LN2_TAIL + LOG_TAILS[part]);
      double rest = (exponent - exponentHead) * logHead + exponent * logTail;
      return exp(product, rest + exponent * logBeyondLinear(r), 0);
    }
    return largePow(base, exponent);
  }

  /** The exponent magnifies an error in the logarithm, so that needs about 66 bits. */
  private static double largePow(double base, double exponent) {
    long bits = Double.doubleToRawLongBits(base);
    int part = partOf(bits);
    double doublings = (double) ((bits - LOWEST) >> 52);
    double r = rest(bits, part);
    double known = doublings * LN2_HEAD + LOG_HEADS[part];
    double linear = known + r;
    double rough = firstHalf(r);
    double square = -0.5 * rough * rough;
    double log = linear + square;
    double r2 = r * r;
    double low = (1 / 3.0 - r * 0.25) + r2 * (0.2 - r * (1 / 6.0));
    double high = (1 / 7.0 - r * 0.125) + r2 * (1 / 9.0 - r * 0.1);
    double tail =
        ((known - linear + r) + (doublings * LN2_TAIL + LOG_TAILS[part]))
            + ((linear - log + square) - 0.5 * (r - rough) * (r + rough))
            + r2 * r * (low + r2 * r2 * high);
    double logHead = firstHalf(log + tail);
    double exponentHead = firstHalf(exponent);
    double product = exponentHead * logHead;
    double rest = (exponent - exponentHead) * logHead + exponent * (log - logHead + tail);
    if (Math.abs(product) < MAX_EXPONENT) {
      return exp(product, rest, 0);
    } else if (Math.abs(exponent) > MAX_STRICT_POWER && Math.abs(product) < 2 * MAX_EXPONENT) {
      int doubled = product > 0 ? Double.MAX_EXPONENT : -Double.MAX_EXPONENT;
      return Math.scalb(exp(product, rest, -doubled), doubled);
    }
    return StrictMath.pow(base, exponent);
  }

  /** The result is doubled so many times, which keeps it within the range. */
  private static double exp(double head, double tail, long doublings) {
    double rounded = head * STEPS_PER_UNIT + ROUNDER;
    long step = Double.doubleToRawLongBits(rounded);
    double steps = rounded - ROUNDER;
    double r = (head - steps * STEP_HEAD) + (tail - steps * STEP_TAIL);
    int part = (int) step & (STEPS - 1);
    double scale = Double.longBitsToDouble(POWER_BITS[part] + (((step >> 7) + doublings) << 52));
    double r2 = r * r;
    double series = (0.5 + r * (1 / 6.0)) + r2 * (1 / 24.0 + r * (1 / 120.0));
    return scale + scale * ((POWER_TAILS[part] + r) + r2 * series);
  }

  private static boolean isNormal(double x) {
    return x >= Double.MIN_NORMAL && x <= Double.MAX_VALUE;
  }

  private static int partOf(long bits) {
    return (int) ((bits - LOWEST) >> 45) & (STEPS - 1);
  }

  /** By how much the scaled number misses 1: less than 1/128, and exact. */
  private static double rest(long bits, int part) {
    long mantissa = (bits & ((1L << 52) - 1)) | (1L << 52);
    return (double) (mantissa * SCALES[part] - (1L << 60)) * 0x1p-60;
  }

  /** The first 26 bits, so that the product of two is exact. */
  private static double firstHalf(double x) {
    return Double.longBitsToDouble(Double.doubleToRawLongBits(x) & (-1L << 27));
  }
}
