package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Ordinary programs that pass objects between tasks have their plain value, or fail at a line. */
class SharedObjectsTest {

  @TempDir static Path folder;

  @TestFactory
  List<DynamicTest> written() {
    return casesIn("sharing.java.txt");
  }

  @TestFactory
  List<DynamicTest> withMemos() {
    return casesIn("memos.java.txt");
  }

  @TestFactory
  List<DynamicTest> withHitsAndMissesThatMayDiffer() {
    return casesIn("hits.java.txt");
  }

  @TestFactory
  List<DynamicTest> withKeysInSeveralOrders() {
    return casesIn("turns.java.txt");
  }

  @TestFactory
  List<DynamicTest> withKeysAndTheirComparisons() {
    return casesIn("keys.java.txt");
  }

  @TestFactory
  List<DynamicTest> throughSearchesAndCopies() {
    return casesIn("lending.java.txt");
  }

  @TestFactory
  List<DynamicTest> withLateInitialisers() {
    return casesIn("late.java.txt");
  }

  /**
   * A case starts with its name, and with what its failure says if it has no value on a grid. A
   * search gives its value.
   */
  private static List<DynamicTest> casesIn(String resource) {
    String[] parts = Jobs.resource(resource).split("(?m)^=== ", -1);
    List<String[]> cases = Arrays.stream(parts).skip(1).map(it -> it.split("[ \\n]", 2)).toList();
    StringBuilder source = new StringBuilder(parts[0]);
    for (String[] each : cases) {
      source.append(
          "public record %s() implements Task<String> { %s }\n".formatted(each[0], each[1]));
    }
    Map<String, byte[]> classes = Jobs.compile(source + "}");
    return cases.stream()
        .map(each -> dynamicTest(each[0], () -> check(each[0], each[1], classes)))
        .toList();
  }

  private static void check(String name, String text, Map<String, byte[]> classes)
      throws Exception {
    Map<String, byte[]> own = new TreeMap<>(classes);
    own.keySet().removeIf(type -> !type.matches("Job(\\$(Give|Use|\\d+|" + name + "(\\$.*)?))?"));
    Path jar = Files.write(folder.resolve(name + ".jar"), Jobs.jar(own, "Job$" + name));
    String value =
        text.startsWith("// gives: ")
            ? text.lines().findFirst().orElseThrow().substring("// gives: ".length())
            : null;
    Optional<String> complaint = PlainJava.complaintAbout(jar, name, value);
    if (text.startsWith("// fails: ")) {
      assertThat(complaint.orElse("it has a value"))
          .as(name)
          .containsPattern(text.lines().findFirst().orElseThrow().substring("// fails: ".length()))
          .containsPattern("Job\\.java:\\d+");
    } else {
      assertThat(complaint).as(name).isEmpty();
    }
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
