import java.math.BigInteger;
import java.util.List;
import quarry.api.Step;
import quarry.api.Task;

/**
 * The root of e of that {@code degree}, from {@code terms} terms of its series by binary splitting,
 * as a fixed-point number modulo a prime. The last products and the division are sequential.
 */
public record Euler(int terms, int degree) implements Task<Long> {
  private static final int LEAF_TERMS = 8_000;

  record Fraction(BigInteger top, BigInteger bottom) {
    Fraction followedBy(Fraction rest) {
      return new Fraction(top.multiply(rest.bottom).add(rest.top), bottom.multiply(rest.bottom));
    }

    Long residue() {
      BigInteger fixed = top.add(bottom).shiftLeft(bottom.bitLength()).divide(bottom);
      return fixed.mod(BigInteger.valueOf((1L << 61) - 1)).longValue();
    }
  }

  @Override
  public Step<Long> run() {
    return Step.forward(new Terms(0, terms, degree)).then(sum -> Step.done(sum.residue()));
  }

  /** The sequential program. */
  public Long plain() {
    return new Terms(0, terms, degree).sum().residue();
  }

  record Terms(int after, int last, int degree) implements Task<Fraction> {
    @Override
    public Step<Fraction> run() {
      if (last - after <= LEAF_TERMS) {
        return Step.done(sum());
      }
      return Step.all(halves()).then(two -> Step.done(two.get(0).followedBy(two.get(1))));
    }

    Fraction sum() {
      if (last - after == 1) {
        return new Fraction(BigInteger.ONE, BigInteger.valueOf((long) last * degree));
      }
      List<Terms> two = halves();
      return two.get(0).sum().followedBy(two.get(1).sum());
    }

    private List<Terms> halves() {
      int middle = (after + last) >>> 1;
      return List.of(new Terms(after, middle, degree), new Terms(middle, last, degree));
    }
  }
}
