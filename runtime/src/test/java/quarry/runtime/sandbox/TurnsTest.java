package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.engine.Limits;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;

/** To watch a loop over a memo's key does not cost the size of all that it reads in each turn. */
class TurnsTest {
  private static final Limits FRUGAL = new Limits(Long.MAX_VALUE, 30_000_000);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int[] w = table(); long t = 0; for (int x : k) t += Math.abs(x) + w[x]; return t;",
        "return k.stream().filter(x -> x > 0).mapToLong(x -> x).sum();",
        "int[] w = table(); long t = 0; for (int x : k.size() > 100 ? Set.<Integer>of() : k) t += List.of(x).size() + w[x]; return t;"
      })
  void aSumIsCheap(String work) throws RefusedJob, IOException {
    String source =
        """
        public record Job() implements Task<Long> {
          static final Map<Set<Integer>, Long> SUMS = new HashMap<>();
          static int[] table;
          static int[] table() { if (table == null) table = new int[500_000]; return table; }
          static long sum(Set<Integer> k) { %s }
          static long ofDescending(int n) {
            Set<Integer> all = new HashSet<>();
            for (int x = n; x > 0; x--) all.add(x);
            return SUMS.computeIfAbsent(all, k -> sum(k));
          }
          public Step<Long> run() { return Step.done(0).then(_ -> Step.done(ofDescending(100) + ofDescending(5_000))); }
        }
        """
            .formatted(work);
    var outcome = SequentialRun.run(TestJobs.source(source), FRUGAL, TestJobs.SILENT).outcome();
    assertThat(outcome.hasValue()).as("%s", outcome.getFailure()).isTrue();
  }
}
