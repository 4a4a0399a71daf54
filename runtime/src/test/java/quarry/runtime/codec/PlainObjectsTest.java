package quarry.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import quarry.runtime.job.TestJobs;

/** How a reader without the job sees plain objects. The corpus has how tasks see them. */
class PlainObjectsTest {
  @Test
  void anObjectShowsItsFieldsWhereverItIsReached() throws Exception {
    Map<String, Object> leaf = Map.of("id", 2, "next", List.of());
    assertThat(
            valueOf(
                "Node a = new Node(1), b = new Node(2); a.next.add(b); a.next.add(b); return Step.done(a);"))
        .isEqualTo(Map.of("id", 1, "next", List.of(leaf, leaf)));
  }

  @Test
  void aCycleIsShownByPointers() throws Exception {
    assertThat(
            valueOf(
                "Node a = new Node(1), b = new Node(2); a.next.add(b); b.next.add(a); return Step.done(List.of(a, b));"))
        .isEqualTo(
            List.of(
                Map.of(
                    "id",
                    1,
                    "next",
                    List.of(Map.of("id", 2, "next", List.of(Map.of("$ref", "#/0"))))),
                Map.of("$ref", "#/0/next/0")));
  }

  @Test
  void eachValueOfAJoinBringsItsOwnFields() throws Exception {
    assertThat(
            valueOf("return (Step) Step.all(2, i -> (Task<Node>) () -> Step.done(new Node(i)));"))
        .isEqualTo(List.of(Map.of("id", 0, "next", List.of()), Map.of("id", 1, "next", List.of())));
  }

  @Test
  void whatCannotBeWrittenOutFailsWithAdvice() {
    String chain =
        "Node a = new Node(0); for (int i = 0; i < %d; i++) { Node b = new Node(i); b.next.addAll(Collections.nCopies(%d, a)); a = b; } return Step.done(a);";
    assertThatThrownBy(() -> valueOf(chain.formatted(60, 2)))
        .hasMessageContainingAll("repeats more than", "flat list");
    assertThatThrownBy(() -> valueOf(chain.formatted(5000, 1)))
        .hasMessageContainingAll("nested more than", "flat list");
  }

  private static Object valueOf(String statements) throws Exception {
    return Objects.requireNonNull(
        TestJobs.answerOf(
            TestJobs.source(
                """
                public record Job() implements Task<Object> {
                  static class Node { int id; List<Node> next = new ArrayList<>(); Node(int id) { this.id = id; } }
                  @SuppressWarnings("unchecked") public Step<Object> run() { %s }
                }
                """
                    .formatted(statements))));
  }
}
