package quarry.runtime.sandbox.support;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Locale;
import java.util.Set;

/** Numeric calls that need one NaN, or a price that their operands' sizes do not show. */
public final class Numbers {
  /** Below this, the JDK's own random witnesses could give two peers different answers. */
  private static final int MIN_PRIME_CERTAINTY = 128;

  private static final Set<String> DIGESTS =
      Set.of(
          "MD5",
          "SHA",
          "SHA1",
          "SHA-1",
          "SHA-224",
          "SHA-256",
          "SHA-384",
          "SHA-512",
          "SHA3-256",
          "SHA3-512");

  private Numbers() {}

  public static double oneNan(double value) {
    return Double.isNaN(value) ? Double.NaN : value;
  }

  public static float oneNan(float value) {
    return Float.isNaN(value) ? Float.NaN : value;
  }

  public static double longBitsToDouble(long bits) {
    double value = Double.longBitsToDouble(bits);
    if (Double.isNaN(value) && bits != Double.doubleToLongBits(value)) {
      Meter.current().madeOddNan = true;
    }
    return value;
  }

  public static float intBitsToFloat(int bits) {
    float value = Float.intBitsToFloat(bits);
    if (Float.isNaN(value) && bits != Float.floatToIntBits(value)) {
      Meter.current().madeOddNan = true;
    }
    return value;
  }

  /** Follows a read from bytes. Files are full of NaNs with a sign, which means nothing. */
  public static double read(double value) {
    if (Double.isNaN(value)) {
      var _ = longBitsToDouble(Double.doubleToRawLongBits(value) & Long.MAX_VALUE);
    }
    return value;
  }

  public static float read(float value) {
    if (Float.isNaN(value)) {
      var _ = intBitsToFloat(Float.floatToRawIntBits(value) & Integer.MAX_VALUE);
    }
    return value;
  }

  public static long doubleToRawLongBits(double value) {
    return Double.isNaN(value)
        ? Double.doubleToLongBits(onlyNan())
        : Double.doubleToRawLongBits(value);
  }

  public static int floatToRawIntBits(float value) {
    return Float.isNaN(value) ? Float.floatToIntBits(onlyNan()) : Float.floatToRawIntBits(value);
  }

  /** Processors differ in which bits of a NaN they keep. Only a task that chose them can mind. */
  private static float onlyNan() {
    if (Meter.current().madeOddNan) {
      throw Guards.forbiddenHere(
          "reads the bits of a NaN after making one from other bits, which not every machine keeps;"
              + " keep such bits in a long or an int");
    }
    return Float.NaN;
  }

  public static BigInteger pow(BigInteger base, int exponent) {
    chargePower(base.abs(), exponent);
    return base.pow(exponent);
  }

  public static BigDecimal pow(BigDecimal base, int exponent) {
    chargePower(base.unscaledValue().abs(), exponent);
    return base.pow(exponent);
  }

  public static BigInteger modPow(BigInteger base, BigInteger exponent, BigInteger modulus) {
    NumberPrices.quotient(base, modulus);
    chargeModularPowers(exponent.bitLength(), modulus);
    return base.modPow(exponent, modulus);
  }

  public static boolean isProbablePrime(BigInteger number, int certainty) {
    if (certainty <= 0) {
      return true;
    } else if (isPlainlyComposite(number.abs())) {
      return false;
    }
    chargeModularPowers(16L * number.bitLength(), number);
    return number.isProbablePrime(MIN_PRIME_CERTAINTY);
  }

  /** Nearly every composite number fails Fermat's test, and pays for that one round alone. */
  private static boolean isPlainlyComposite(BigInteger number) {
    if (number.bitLength() <= 2) {
      return false;
    } else if (!number.testBit(0)) {
      return true;
    }
    chargeModularPowers(number.bitLength(), number);
    return !BigInteger.TWO.modPow(number, number).equals(BigInteger.TWO);
  }

  public static BigInteger nextProbablePrime(BigInteger number) {
    chargeModularPowers((32L + number.bitLength() / 16) * number.bitLength(), number);
    return number.nextProbablePrime();
  }

  public static ByteBuffer wrap(byte[] bytes) {
    return wrap(bytes, 0, bytes.length);
  }

  public static ByteBuffer wrap(byte[] bytes, int offset, int length) {
    if (Frozen.isReadOnly(bytes)) {
      throw Guards.forbiddenHere(
          "wraps a read-only array in a ByteBuffer, which could change it; wrap a clone() of it");
    }
    return ByteBuffer.wrap(bytes, offset, length);
  }

  /** Only algorithms that every JDK has, whatever its security providers. */
  public static MessageDigest getInstance(String algorithm) throws NoSuchAlgorithmException {
    if (!DIGESTS.contains(algorithm.toUpperCase(Locale.ROOT))) {
      throw Guards.forbiddenHere(
          "asks for the digest " + algorithm + "; use SHA-256, SHA-512, SHA3-256, SHA-1 or MD5");
    }
    return MessageDigest.getInstance(algorithm);
  }

  /** The JDK shifts for the factors of two. */
  private static void chargePower(BigInteger base, int exponent) {
    if (base.signum() != 0 && exponent > 1) {
      Meter.allocate((base.bitLength() - 1L) * exponent / 8);
      Costs.ofSquaring((base.bitLength() - 1L - base.getLowestSetBit()) * exponent / 8);
    }
  }

  private static void chargeModularPowers(long squarings, BigInteger modulus) {
    double words = modulus.bitLength() / 64.0 + 4;
    Meter.current().charge((long) (10 * words * words * squarings));
  }
}
