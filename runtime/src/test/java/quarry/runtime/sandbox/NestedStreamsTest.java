package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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
}
