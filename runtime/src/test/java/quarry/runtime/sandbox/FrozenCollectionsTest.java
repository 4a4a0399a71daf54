package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.runtime.sandbox.classes.Refusal;

/** Static collections as authors write them. {@link FrozenSweepTest} tries each method. */
class FrozenCollectionsTest {
  private static final String CASES = Jobs.resource("tables.java.txt");
  private static final Map<String, byte[]> CLASSES = Jobs.compile(CASES);

  private static JobCode code;

  @BeforeAll
  static void load() throws Refusal {
    code = Jobs.load(Jobs.jar(CLASSES));
  }

  private static Stream<String> cases(String prefix) {
    return Jobs.cases(CASES).stream().filter(name -> name.startsWith(prefix));
  }

  static Stream<String> reads() {
    return cases("read ");
  }

  static Stream<String> writes() {
    return cases("write ");
  }

  static Stream<String> obstacles() {
    return cases("use ");
  }

  @ParameterizedTest
  @MethodSource
  void reads(String name) throws Exception {
    Jobs.Run first = Jobs.run(code, name);
    assertThat(first.text()).isEqualTo(String.valueOf(Jobs.plain(CLASSES).apply(name)));
    assertThat(Jobs.run(code, name)).isEqualTo(first);
  }

  @ParameterizedTest
  @MethodSource
  void writes(String name) throws Exception {
    assertThat(Jobs.plain(CLASSES).apply(name)).isNotEqualTo("caught");
    assertThat(Jobs.run(code, name).text())
        .matches("FORBIDDEN: Job.*\\(Job.java:\\d+\\) .*read-only.*");
  }

  @ParameterizedTest
  @MethodSource
  void obstacles(String name) {
    assertThat(Jobs.run(code, name).text()).contains("cannot be made read-only", "@PerTask");
  }

  @Test
  void threadsThatFirstReadTheTablesAtOnceAgreeInValueAndFuel() throws Refusal {
    List<String> names = reads().toList();
    List<Jobs.Run> alone = names.stream().map(name -> Jobs.run(code, name)).toList();
    for (int round = 0; round < 5; round++) {
      JobCode fresh = Jobs.load(Jobs.jar(CLASSES));
      assertThat(
              IntStream.range(0, 8)
                  .parallel()
                  .mapToObj(_ -> names.stream().map(name -> Jobs.run(fresh, name)).toList())
                  .toList())
          .containsOnly(alone);
    }
  }
}
