package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.classes.Refusal;

/**
 * Streams in memory, dates and the stand-ins. {@link RepeatabilityTest} runs them on other JVMs.
 */
class PureCallsTest {
  private static final String CASES = Jobs.resource("pure.java.txt");
  private static final Map<String, byte[]> CLASSES = Jobs.compile(CASES);

  static Stream<String> cases() {
    return Jobs.cases(CASES).stream();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aJobGivesWhatPlainJavaGives(String name) throws Exception {
    assertThat(Jobs.run(Jobs.load(Jobs.jar(CLASSES)), name).text())
        .isEqualTo(String.valueOf(Jobs.plain(CLASSES).apply(name)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new java.io.ByteArrayInputStream(new byte[2]).read(TABLE) | changes an array in Job.TABLE
          LOCAL.get() | @PerTask
          java.time.format.DateTimeFormatter.ofPattern("VV") | time zone
          java.time.format.DateTimeFormatter.ofPattern("e EEE uuuu-MM-W") | a weekday twice
          java.time.format.DateTimeFormatter.ofPattern("uuuu-MM-W ww E") | a weekday twice
          ArrayList.class.getConstructor() | call the constructor directly
          """)
  void whatIsNotPureFailsAtItsLine(String call, String complaint) throws Refusal {
    JobCode code =
        Jobs.load(
            "try { return %s; } catch (Exception e) { return e; }".formatted(call),
            "static final byte[] TABLE = {1, 2}; static final ThreadLocal<Integer> LOCAL = ThreadLocal.withInitial(() -> 1);");
    assertThat(Jobs.run(code, "").text())
        .startsWith("FORBIDDEN: Job.apply (Job.java:")
        .contains(complaint);
  }

  @Test
  void everyRefusalIsReportedAtOnce() {
    assertThatThrownBy(() ->
            Jobs.load(
                "System.nanoTime(); new Random(); new Thread().start(); java.util.concurrent.Executors.newFixedThreadPool(2).submit(() -> 1); return 0;",
                ""))
        .hasMessageContainingAll(
            "--still-clock",
            "give it a seed",
            "new java.lang.Thread()",
            "java.util.concurrent.ExecutorService.submit(Callable): a step has one thread");
    assertThatThrownBy(() ->
            Jobs.load(
                "return A.N + B.N;",
                "static class A { static int N = Integer.parseInt(\"a\"); } static class B { static int N = Integer.parseInt(\"b\"); }"))
        .hasMessageContainingAll("Job$A failed", "Job$B failed");
  }

  @Test
  void datesTravelAndPrintAsText() throws Exception {
    String job =
        """
        import java.time.*;
        public record Job() implements Task<List<Object>> {
          static final LocalDate START = LocalDate.of(2026, 1, 5);
          public Step<List<Object>> run() {
            List<Object> times = List.of(START, START.plusDays(1), START.getDayOfWeek(), YearMonth.of(12345, 1), Duration.ZERO);
            return Step.all(times.size(), i -> (Task<Object>) () -> Step.done(times.get(i)));
          }
        }
        """;
    assertThat(TestJobs.answerOf(TestJobs.source(job)))
        .isEqualTo(List.of("2026-01-05", "2026-01-06", "MONDAY", "12345-01", "PT0S"));
  }
}
