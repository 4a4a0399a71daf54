package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.sandbox.classes.Refusal;

/** To read a static field leaves no trace that a later step could see. */
class StaticsTest {
  @ParameterizedTest
  @ValueSource(strings = {"keySet", "values", "entrySet"})
  void aViewOfTheJobsOwnMapCostsEveryStepTheSame(String view) throws Refusal {
    JobCode code =
        Jobs.load(
            "return ONE." + view + "().size();",
            """
            static final Map<Integer, Integer> ONE = Collections.unmodifiableMap(new AbstractMap<>() {
              public Set<Entry<Integer, Integer>> entrySet() { return Set.of(Map.entry(1, 2)); }
              public Set<Integer> keySet() { return Set.of(1); }
              public Collection<Integer> values() { return List.of(2); }
            });
            """);
    Jobs.Run first = Jobs.runAmongOthers(code, "", Jobs.FUEL);
    assertThat(first.text()).isEqualTo("1");
    assertThat(Jobs.runAmongOthers(code, "", Jobs.FUEL)).isEqualTo(first);
  }
}
