package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.runtime.job.TestJobs;

/** A task that is taken for a reader shares its arrays, so a write that is missed is a leak. */
class ArrayWritesTest {
  private static final List<String> READS =
      List.of(
          "long sum = a[0] + rows[0][0];",
          "long[] b = a.clone(); b[0] = 1;",
          "long[] b = Arrays.copyOfRange(a, 0, 1); Arrays.sort(b);",
          "long[] b = new long[1]; System.arraycopy(a, 0, b, 0, 1);",
          "addTwice(0, new long[1], a);",
          "int[] other = counts; other[0]++;",
          "Continuation<Long, Long> later = v -> Step.done(a[0]++);");

  private static final List<String> WRITES =
      List.of(
          "a[0] = 1;",
          "rows[0][0]++;",
          "long[] b = a.length > 1 ? a : a.clone(); b[0] = 1;",
          "long[] b = a.clone(); for (int i = 0; i < 2; i++) { b[0] = 1; b = a; }",
          "long[] b = new long[1]; try { b = a; b = rows[9].clone(); } finally { b[0] = 1; }",
          "long[][] c = {new long[1]}; c[0] = a; c[0][0] = 1;",
          "long[][] c = rows.clone(); c[0][0] = 1;",
          "addTwice(0, a, new long[1]);",
          "new Adder().add(a);",
          "new Clearing(a);",
          "same(a)[0] = 1;",
          "Arrays.fill(a, 1);",
          "Object target = a; System.arraycopy(new long[1], 0, target, 0, 1);",
          "java.nio.ByteBuffer.allocate(8).asLongBuffer().get(a);",
          "Task<Long> inner = () -> Step.done(a[0]++); inner.run();");

  @Test
  void onlyTasksThatCannotWriteToWhatTheyWereGivenAreReaders() throws Exception {
    List<String> all = Stream.concat(READS.stream(), WRITES.stream()).toList();
    JobCode code = load(all);
    for (int i = 0; i < all.size(); i++) {
      assertThat(writes(code, i)).as(all.get(i)).isEqualTo(i >= READS.size());
    }
  }

  @Test
  void aWriteThatTheJdkCallsBackCounts() throws Exception {
    assertThat(writes(load(List.of("List.of(a).forEach(b -> b[0] = 1);")), 0)).isTrue();
  }

  private static boolean writes(JobCode code, int task) {
    Class<?> type = TestJobs.classNamed(code, "Job$T" + task);
    return code.handover().arraysWrittenBy(type).contains(long[].class);
  }

  private static JobCode load(List<String> statements) throws Exception {
    String tasks =
        IntStream.range(0, statements.size())
            .mapToObj(i ->
                """
                static T%1$d reached%1$d;
                record T%1$d(long[] a, long[][] rows, int[] counts) implements Task<Long> {
                  public Step<Long> run() { %2$s return Step.done(0L); }
                }
                """
                    .formatted(i, statements.get(i)))
            .collect(Collectors.joining());
    String job =
        """
        public record Job() implements Task<Long> {
          public Step<Long> run() { return Step.done(0L); }
          static void addTwice(double wide, long[] to, long[] from) { add(from, to); add(from, to); }
          static void add(long[] from, long[] to) { to[0] += from[0]; }
          static long[] same(long[] array) { return array; }
          static class Adder { void add(long[] to) { to[0]++; } }
          static class Clearing { Clearing(long[] array) { array[0] = 0; } }
        """;
    return TestJobs.load(TestJobs.source(job + tasks + "}")).code();
  }
}
