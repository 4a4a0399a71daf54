package quarry.runtime.sandbox.support;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** As {@link Prices}, for big numbers. A decimal's scale costs only where ten is raised to it. */
public final class NumberPrices {
  private NumberPrices() {}

  public static void sum(BigInteger a, BigInteger b) {
    if (a.signum() != 0 && b.signum() != 0) {
      Meter.allocate(Math.max(a.bitLength(), b.bitLength()) / 8);
    }
  }

  public static void sum(BigDecimal a, BigDecimal b) {
    sum(a, b, MathContext.UNLIMITED);
  }

  public static void sum(BigDecimal a, BigDecimal b, MathContext context) {
    long gap = Math.abs((long) a.scale() - b.scale());
    int precision = context.getPrecision();
    scaling(a.scale() < b.scale() ? a : b, precision == 0 ? gap : Math.min(gap, precision));
    if (a.signum() != 0 && b.signum() != 0) {
      Meter.allocate(Math.max(Costs.bytesOf(a), Costs.bytesOf(b)));
    }
    rounding(Costs.bytesOf(a) > Costs.bytesOf(b) ? a : b, context);
  }

  public static void product(BigInteger a, BigInteger b) {
    if (a.signum() != 0 && b.signum() != 0) {
      Costs.ofMultiplying(a.bitLength() / 8, b.bitLength() / 8);
    }
  }

  public static void product(BigDecimal a, BigDecimal b) {
    if (a.signum() != 0 && b.signum() != 0) {
      Costs.ofMultiplying(Costs.bytesOf(a), Costs.bytesOf(b));
    }
  }

  public static void quotient(BigInteger a, BigInteger b) {
    dividing(a.bitLength() / 8, b.bitLength() / 8);
  }

  public static void quotient(BigDecimal a, BigDecimal b) {
    product(a, b);
  }

  public static void quotient(BigDecimal a, BigDecimal b, MathContext context) {
    product(a, b);
    if (a.signum() != 0) {
      scaling(b, context.getPrecision());
    }
  }

  public static void quotient(BigDecimal a, BigDecimal b, RoundingMode unused) {
    scaledQuotient(a, b, a.scale());
  }

  public static void quotient(BigDecimal a, BigDecimal b, int unusedMode) {
    scaledQuotient(a, b, a.scale());
  }

  public static void scaledQuotient(BigDecimal a, BigDecimal b, int scale) {
    long digits = (long) scale + b.scale() - a.scale();
    scaling(digits > 0 ? a : b, digits);
    dividing(a.signum() == 0 ? 0 : Costs.bytesOf(a) + digits / 2, Costs.bytesOf(b));
  }

  public static void wholeQuotient(BigDecimal a, BigDecimal b) {
    if (a.abs().compareTo(b.abs()) >= 0) {
      scaledQuotient(a, b, 0);
    }
  }

  public static void wholeQuotient(BigDecimal a, BigDecimal b, MathContext context) {
    if (context.getPrecision() == 0) {
      wholeQuotient(a, b);
    } else {
      quotient(a, b, context);
    }
  }

  public static void power(BigDecimal base, int exponent, MathContext context) {
    long bytes = (base.unscaledValue().bitLength() - 1L) * Math.abs((long) exponent) / 8;
    Costs.ofSquaring(context.getPrecision() == 0 ? bytes : Math.min(bytes, context.getPrecision()));
  }

  private static void dividing(long bytes, long byBytes) {
    if (bytes >= byBytes) {
      Costs.ofMultiplying(bytes - byBytes, byBytes);
    }
  }

  public static void rounding(BigDecimal number, MathContext context) {
    if (context.getPrecision() > 0) {
      dividing(Costs.bytesOf(number), context.getPrecision() / 2);
    }
  }

  public static void rescaling(BigDecimal number) {
    rescaling(number, 0);
  }

  public static void rescaling(BigDecimal number, int scale) {
    scaling(number, (long) scale - number.scale());
  }

  public static void pointLeft(BigDecimal number, int places) {
    scaling(number, Math.min(0, (long) number.scale() + places));
  }

  public static void pointRight(BigDecimal number, int places) {
    scaling(number, Math.min(0, (long) number.scale() - places));
  }

  public static void plainText(BigDecimal number) {
    Meter.allocate(Math.abs((long) number.scale()));
  }

  /** The call multiplies or divides by ten to this power. */
  private static void scaling(BigDecimal number, long digits) {
    if (digits != 0 && number.signum() != 0) {
      Costs.ofSquaring(Math.abs(digits) / 2);
      Costs.ofMultiplying(Costs.bytesOf(number), Math.abs(digits) / 2);
    }
  }
}
