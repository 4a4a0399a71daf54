package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;

/** Tasks with equal hash tables are shared, and yet give the value of the plain recursion. */
class EqualTablesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (int it : used) sum = 3 * sum + it;",
        "for (int it : used) sum = it;",
        "int rate = 1; for (int it : used) { if (it > 2) rate = 10 * it; sum += rate; }",
        "for (int it : used) sum += sum % 3 + it;",
        "for (int it : used) { if (it == 2) break; sum += it; }",
        "int n = 0; for (int it : used) sum += it * n++;",
        "long a = 1, b = 2; for (int it : used) { if (it == 0) sum = a; if (it == 1) sum = b; }",
        "sum = used.stream().mapToInt(it -> it).limit(1).sum();",
        "int[] n = {0}; sum = used.stream().mapToInt(it -> it * n[0]++).sum();",
        "sum = new ArrayList<>(Set.copyOf(used())).getFirst();",
        "Set<Integer> copy = new HashSet<>(); copy.addAll(used); sum = copy.iterator().next();",
        "var tree = new TreeSet<Integer>((_, _) -> 0); tree.addAll(used); sum = tree.first();",
        "sum = (\"\" + this).hashCode();",
        "record Box(Set<Integer> in) {} sum = List.of(new Box(used)).toString().hashCode();",
        "sum = String.format(\"%s\", this).hashCode();",
        "sum = List.of(this).toString().hashCode();",
        "sum = Map.of(0, Set.of(1)).getOrDefault(1, used).iterator().next();",
        "sum = alias.toString().hashCode();",
      })
  void aTableKeepsAnOrderThatCanBeSeen(String leaf) throws Exception {
    String alias = leaf.contains("alias") ? "more" : "null";
    assertThat(run("SharedTask", 4, leaf, alias).outcome())
        .isEqualTo(run("Task", 4, leaf, alias).outcome());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (int it : used) if (it > 1) sum += COSTS[it];",
        "sum = String.format(\"%d %s\", used.size() + 1, \"of \" + Arrays.toString(COSTS)).length();",
        "for (int it : used()) sum = Math.max(sum, it);",
        "sum = used.stream().filter(it -> it > 1).mapToInt(it -> COSTS[it]).sum();",
        "for (int it : new TreeSet<>(used)) sum = 3 * sum + it;",
        "record Box(Set<Integer> in) {} sum = new Box(Set.copyOf(used)).in().size();",
      })
  void otherwiseEqualTablesCountAsOne(String leaf) throws Exception {
    assertThat(run("SharedTask", 8, leaf, "null").tasks()).isBetween(256L, 5_000L);
  }

  private static SequentialRun.Result run(String kind, int count, String leaf, String alias)
      throws Exception {
    String job =
        """
        public record Job() implements Task<Long> {
          static final int[] COSTS = {3, 1, 4, 1, 5, 9, 2, 6};

          record Orders(Set<Integer> used, Object alias) implements %s<Long> {
            public Step<Long> run() {
              List<Orders> next = new ArrayList<>();
              for (int i = 0; i < %d; i++) {
                Set<Integer> more = new HashSet<>(used);
                if (more.add(i)) next.add(new Orders(more, %s));
              }
              if (!next.isEmpty()) return Step.all(next).then(all -> Step.done((long) all.hashCode()));
              long sum = 0;
              %s
              return Step.done(sum);
            }
          }

          public Step<Long> run() { return Step.forward(new Orders(new HashSet<>(), null)); }
        }
        """
            .formatted(kind, count, alias, leaf);
    return SequentialRun.run(TestJobs.source(job), TestJobs.SILENT);
  }
}
