package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.runtime.ChildJvm;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Buckets;

/** Runs jobs in a JVM that has the workers' agent. */
class NestingTest {
  private static final String SHARED =
      "Object a = 1, b = 1; for (int i = 0; i < 20; i++) { a = %s; b = %s; } return %s;";
  private static final List<String> COSTLY =
      List.of(
          "var all = java.util.function.Predicate.isEqual(1); for (int i = 0; i < 20; i++) all = all.and(all); return all.test(1);",
          "var f = java.util.function.LongUnaryOperator.identity(); for (int i = 0; i < 20; i++) f = f.compose(f); return f.applyAsLong(1);",
          "var by = Comparator.<String>naturalOrder(); for (int i = 0; i < 20; i++) by = by.thenComparing(by); return by.compare(\"\", \"\");",
          "var in = new Scanner(\"a\".repeat(50_000)); for (int i = 0; i < 9; i++) in.hasNextInt(); return 0;",
          "return new Scanner(\"a\".repeat(500)).findInLine(\"a*b\");",
          "return \"ACGT\".repeat(60_000).matches(\"(A|C|G|T)*\");",
          SHARED.formatted("List.of(a, a)", "List.of(b, b)", "a.equals(b)"),
          SHARED.formatted("Map.of(0, a, 1, a)", "Map.of(0, b, 1, b)", "List.of(a).contains(b)"),
          SHARED.formatted("Arrays.asList(a, a)", "0", "new HashSet<>().add(a)"),
          SHARED.formatted(
              "new Object[] {a, a}", "new Object[] {b, b}", "Objects.deepEquals(a, b)"));
  private static final List<String> ENDLESS =
      List.of(
          "Set<Object> a = new HashSet<>(), b = new HashSet<>(); a.add(b); b.add(a); return new HashSet<>().add(a);",
          "var f = java.util.function.Function.identity(); for (int i = 0; i < 3_000_000; i++) f = f.andThen(it -> it); return f.apply(1);",
          "record Box(List<Object> all) { Box { all.add(all); } } return new Box(new ArrayList<>()).equals(new Box(new ArrayList<>()));",
          "return \"ab\".repeat(3_000_000).matches(\"(a|b)*\");");

  @Test
  void theJdksRecursionPaysAndIsLimited() throws Exception {
    Path agent = Buckets.temporaryJar();
    List<String> lines =
        ChildJvm.run(List.of("-javaagent:" + agent + "=" + agent), NestingTest.class);
    assertThat(lines.subList(0, COSTLY.size()))
        .allSatisfy(fuel -> assertThat(Long.parseLong(fuel)).isBetween(1L << 20, 1L << 28));
    assertThat(lines.subList(COSTLY.size(), lines.size()))
        .hasSameSizeAs(ENDLESS)
        .allSatisfy(end -> assertThat(end).contains("(Job.java:", "100,000 calls inside the JDK"));
  }

  static void main() throws Refusal {
    for (String statements : COSTLY) {
      var run = Jobs.run(Jobs.load(statements, ""), "");
      System.out.println(run.toString().contains("inside the JDK") ? 0 : run.fuel());
    }
    for (String statements : ENDLESS) {
      System.out.println(Jobs.run(Jobs.load(statements, ""), ""));
    }
  }
}
