package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.ChildJvm;
import quarry.runtime.sandbox.support.Meter;

class RepeatabilityTest {
  private static final List<String> JOBS =
      List.of("repeatable.java.txt", "ordinary.java.txt", "loops.java.txt", "pure.java.txt");
  private static final long FUEL = 100 * Meter.FUEL_PER_MILLI;

  @TempDir static Path jars;
  private static JobCode code;
  private static List<String> here;

  @BeforeAll
  static void compile() throws Exception {
    for (String job : JOBS) {
      Files.write(jars.resolve(job), Jobs.jar(Jobs.compile(Jobs.resource(job))));
    }
    code = Jobs.load(Files.readAllBytes(jars.resolve(JOBS.getFirst())));
    here = Transcript.of(jars);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Xint -Xss256k -ea -XX:AutoBoxCacheMax=2000000",
        "-XX:+UnlockDiagnosticVMOptions -XX:-UseLibmIntrinsic -Duser.language=tr -Duser.country=TR"
            + " -Duser.timezone=Asia/Kathmandu -Dfile.encoding=ISO-8859-1 -Dline.separator=\r\n",
        "-XX:-TieredCompilation -XX:+UseCompactObjectHeaders -Xss64m -Duser.language=ar"
            + " -XX:+UnlockExperimentalVMOptions -XX:hashCode=2"
      })
  void otherJvmsGetTheSameValuesFailuresAndFuel(String flags) throws Exception {
    assertThat(ChildJvm.run(List.of(flags.split(" ", -1)), Transcript.class, jars.toString()))
        .isEqualTo(here);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          nan; 7ff8000000000000 7ff8000000000000 1.0
          order; [q, b, z, a]{3=c, 1=a, 2=b}[SPADES, CLUBS, HEARTS]{HEARTS=[HEARTS], CLUBS=[CLUBS]}[y, x][9, 2, 5]
          identity; false true false false false false false
          locale; 1,234.50|titleI21
          assertions; off
          own equals; true false 1
          state; null 5 5 1 1 1 x 1 {a=[1]}72
          uncaught; java.lang.ArrayIndexOutOfBoundsException: Index 1 out of bounds for length 1
          """)
  void hostDependentJavaHasOneMeaningInEveryStep(String name, String expected) {
    Jobs.Run first = Jobs.run(code, name);
    assertThat(first.text()).isEqualTo(expected);
    assertThat(Jobs.run(code, name)).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"nan with a payload, keep such bits in a long", "own list of arrays, List.copyOf"})
  void whatCannotHaveItsPlainValueFailsAtItsLine(String name, String advice) {
    assertThat(Jobs.run(code, name).text())
        .startsWith("FORBIDDEN: Job.apply (Job.java:")
        .contains(advice);
  }

  @Test
  void aMeterForgetsEachStepWhenTheNextBegins() {
    List<String> cases = List.of("state", "hashes", "depth", "fuel", "state", "hashes");
    List<Jobs.Run> together =
        Jobs.onStepThread(() -> {
          Meter meter = code.installMeter(Jobs::outOfFuel, _ -> {});
          return cases.stream().map(name -> Jobs.step(code, meter, name, FUEL)).toList();
        });
    assertThat(together)
        .isEqualTo(cases.parallelStream().map(name -> Jobs.run(code, name, FUEL)).toList());
  }

  /** Every case's outcome and fuel. */
  static final class Transcript {
    private Transcript() {}

    static void main(String[] arguments) throws Exception {
      of(Path.of(arguments[0])).forEach(System.out::println);
    }

    static List<String> of(Path jars) throws Exception {
      List<String> lines = new ArrayList<>();
      for (String job : JOBS) {
        JobCode loaded = Jobs.load(Files.readAllBytes(jars.resolve(job)));
        for (String name : Jobs.cases(Jobs.resource(job))) {
          lines.add(name + ": " + Jobs.run(loaded, name, FUEL));
        }
      }
      return lines;
    }
  }
}
