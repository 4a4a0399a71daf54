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
          SHARED.formatted("List.of(a, a)", "List.of(b, b)", "a.equals(b)"),
          SHARED.formatted("Map.of(0, a, 1, a)", "Map.of(0, b, 1, b)", "List.of(a).contains(b)"),
          SHARED.formatted("Arrays.asList(a, a)", "0", "new HashSet<>().add(a)"),
          SHARED.formatted(
              "new Object[] {a, a}", "new Object[] {b, b}", "Objects.deepEquals(a, b)"));
  private static final List<String> ENDLESS =
      List.of(
          "Set<Object> a = new HashSet<>(), b = new HashSet<>(); a.add(b); b.add(a); return new HashSet<>().add(a);",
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
      System.out.println(Jobs.run(Jobs.load(statements, ""), "").fuel());
    }
    for (String statements : ENDLESS) {
      System.out.println(Jobs.run(Jobs.load(statements, ""), ""));
    }
  }
}
