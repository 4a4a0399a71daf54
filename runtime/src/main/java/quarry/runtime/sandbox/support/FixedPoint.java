package quarry.runtime.sandbox.support;

import java.math.BigInteger;

/**
 * Works out the constants of {@link TableMath} and {@link TableSines}, to twice a double's bits.
 */
final class FixedPoint {
  /** After the point. */
  static final int BITS = 120;

  static final BigInteger ONE = BigInteger.ONE.shiftLeft(BITS);

  private FixedPoint() {}

  static BigInteger times(BigInteger a, BigInteger b) {
    return a.multiply(b).shiftRight(BITS);
  }

  static BigInteger sqrt(BigInteger a) {
    return a.shiftLeft(BITS).sqrt();
  }

  /** The logarithm of a fraction. */
  static BigInteger log(long above, long below) {
    return oddSeries(above - below, above + below, 1).shiftLeft(1);
  }

  /** By Machin's formula. */
  static BigInteger pi() {
    return oddSeries(1, 5, -1).shiftLeft(4).subtract(oddSeries(1, 239, -1).shiftLeft(2));
  }

  /** The number, cut off this many bits after the point. */
  static double head(BigInteger number, int bits) {
    return Math.scalb(number.shiftRight(BITS - bits).doubleValue(), -bits);
  }

  /** What {@link #head} cuts off. */
  static BigInteger rest(BigInteger number, int bits) {
    return number.mod(BigInteger.ONE.shiftLeft(BITS - bits));
  }

  static double tail(BigInteger number, int bits) {
    return head(rest(number, bits), BITS);
  }

  /** The inverse tangent of a fraction if {@code sign} is -1, and the hyperbolic one if it is 1. */
  private static BigInteger oddSeries(long above, long below, int sign) {
    BigInteger power = ONE.multiply(BigInteger.valueOf(above)).divide(BigInteger.valueOf(below));
    BigInteger sum = BigInteger.ZERO;
    for (int n = 1; power.signum() != 0; n += 2) {
      sum = sum.add(power.divide(BigInteger.valueOf(n)));
      power =
          power
              .multiply(BigInteger.valueOf(sign * above * above))
              .divide(BigInteger.valueOf(below * below));
    }
    return sum;
  }
}
