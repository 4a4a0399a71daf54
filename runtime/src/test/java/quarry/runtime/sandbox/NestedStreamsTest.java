package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.sandbox.classes.Refusal;

class NestedStreamsTest {
  @Test
  void aStreamDoesNotPayForAnotherThatIsStillOpen() throws Refusal {
    assertThat(fuelWithLimit("java.util.Arrays.stream(new int[] {3}).sum()"))
        .isLessThan(fuelWithLimit("3") + 10_000);
  }

  private static long fuelWithLimit(String limit) throws Refusal {
    String statements =
        "return java.util.Arrays.stream(new int[2_000_000]).limit(" + limit + ").sum();";
    return Jobs.run(Jobs.load(statements, ""), "").fuel();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "big.limit(3).sum() * small.sum()",
        "IntStream.concat(big.limit(3), small.limit(3)).sum()",
        "Stream.of(1).toList().size() + big.limit(3).sum()"
      })
  void anOlderStreamIsCutShort(String value) throws Refusal {
    assertThat(fuelWithTwoOpen(value)).isLessThan(fuelWithTwoOpen("0") + 10_000);
  }

  @Test
  void cuttingOneStreamShortForgivesNoOther() throws Refusal {
    assertThat(fuelWithTwoOpen("Stream.of(1).count() + Stream.of(1).count() + big.sum()"))
        .isGreaterThan(fuelWithTwoOpen("0") + 2_000_000);
  }

  private static long fuelWithTwoOpen(String value) throws Refusal {
    String open =
        "IntStream big = Arrays.stream(new int[2_000_000]), small = Arrays.stream(new int[2]);";
    return Jobs.run(Jobs.load(open + "return " + value + ";", ""), "").fuel();
  }
}
