package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Runs;

/** Jobs that pass objects between tasks, and that do not fit the form of {@link CorpusTest}. */
class SharedObjectsTest {
  @TempDir Path folder;

  /** The job makes fewer calls than the longest of these steps, so each cut is among them. */
  @Test
  void aTreeWithAToleranceGivesItsPlainValueUnderEveryCut() throws Exception {
    Path job =
        Files.writeString(
            folder.resolve("Job.java"),
            """
            import java.util.*; import java.util.stream.*; import quarry.api.*;
            public record Job() implements Task<String> {
              static int nearly(double x, double y) { return Math.abs(x - y) < 0.6 ? 0 : Double.compare(x, y); }
              record Near(double x) implements Comparable<Near> { public int compareTo(Near o) { return nearly(x, o.x); } }
              record Grow(TreeSet<Double> set, TreeMap<Near, Integer> map, int left) implements Task<Grow> {
                public Step<Grow> run() {
                  for (int i = 0; i < 9; i++) { set.add(left * 9.0 + i); set.remove(left * 9.5 + 9); map.merge(new Near(left * 4.5 + i), 1, Integer::sum); }
                  return left == 0 ? Step.done(this) : Step.forward(new Grow(set, map, left - 1));
                }
              }
              record Ask(TreeSet<Double> set, Set<Near> keys, int from) implements SharedTask<String> {
                public Step<String> run() {
                  return Step.done("" + IntStream.range(from, from + 9).mapToObj(i -> set.floor(i + 0.5) + " " + keys.contains(new Near(i + 0.7))).toList());
                }
              }
              public Step<String> run() {
                return Step.forward(new Grow(new TreeSet<>(Job::nearly), new TreeMap<>(), 5)).then(grown ->
                    Step.all(6, i -> new Ask(grown.set, grown.map.keySet(), 9 * i)).then(all -> Step.done(all + "" + grown.map)));
              }
            }
            """);
    var everyCut = new Runs.Ways(IntStream.rangeClosed(1, 40).boxed().toList(), 8, true);

    assertThat(Runs.of(TestJobs.jarOf(job), everyCut).otherwise()).isEmpty();
    assertThat(PlainJava.complaintAbout(job, "a tolerance")).isEmpty();
  }

  @Test
  void aMakerThatGetsDearerDoesNotHoldUpAnAny() throws IOException {
    assertGives(
        "true",
        """
        static long fib(int n) { return n < 2 ? n : fib(n - 1) + fib(n - 2); }
        public Step<String> run() {
          List<Integer> seen = list();
          return text(Step.any(1000, i -> { if (i < 0) seen.add(i); return new Give<>(fib(i / 4) == 987); }));
        }
        """);
  }

  @Test
  void aMakerThatMightChangeDoesNotHoldUpAnAny() throws IOException {
    assertGives(
        "[false, true, true]",
        """
        static Step<Boolean> find(List<Integer> seen, int count, int wanted) {
          return Step.any(count, i -> { if (i < 0) seen.add(i); if (i == 700) throw new IllegalStateException(); return new Give<>(i + seen.size() == wanted); });
        }
        public Step<String> run() { return text(Step.allOf(List.of(find(list(), 700, -1), find(list(), 30_000, 29_999), find(list(), Integer.MAX_VALUE, 5_000)))); }
        """);
  }

  /** For a job whose tasks would take the oracle too long to make. */
  private void assertGives(String value, String members) throws IOException {
    String source =
        """
        import java.util.*; import java.util.function.*; import java.util.stream.*; import quarry.api.*;
        public record Job() implements Task<String> {
          record Give<T>(T value) implements Task<T> { public Step<T> run() { return Step.done(value); } }
          static <T> Step<String> text(Step<T> step) { return step.then(value -> Step.done("" + value)); }
          static List<Integer> list(Integer... numbers) { return new ArrayList<>(Arrays.asList(numbers)); }
        """;
    Path job = Files.writeString(folder.resolve("Job.java"), source + members + "}");
    assertThat(PlainJava.complaintAbout(job, members, value)).isEmpty();
  }

  @Test
  void aComparisonInASecondPackageCounts() throws IOException {
    Path job = Files.createDirectories(folder.resolve("job/graph")).getParent();
    Files.writeString(
        job.resolve("graph/Edge.java"),
        """
        package graph;
        public record Edge(Node a, Node b) {
          public record Node(int id) {}
          public Node other(Node n) { return n == a ? b : a; }
        }
        """);
    Files.writeString(
        job.resolve("Main.java"),
        """
        import graph.Edge; import java.util.*; import quarry.api.*;
        public record Main() implements Task<Integer> {
          public Step<Integer> run() {
            List<Edge> edges = new ArrayList<>();
            Edge.Node hub = new Edge.Node(0);
            for (int i = 1; i <= 256; i++) edges.add(new Edge(hub, new Edge.Node(i)));
            return Step.forward(new Sum(edges, hub));
          }
          record Sum(List<Edge> edges, Edge.Node from) implements Task<Integer> {
            public Step<Integer> run() {
              return Step.done(edges.stream().mapToInt(e -> e.other(from).id()).sum());
            }
          }
        }
        """);
    assertThat(PlainJava.complaintAbout(job, "two packages")).isEmpty();
  }
}
