package quarry.runtime.sandbox;

import static quarry.runtime.sandbox.Programs.pick;

import java.util.List;
import java.util.random.RandomGenerator;

/** Memos with up to two stray statements, which may let a miss show against a hit. */
final class MemoPrograms implements Programs {
  /** In {@code store}, {@code %s} is the value. */
  private record Table(String fields, String absent, String present, String get, String store) {}

  private static final List<Table> TABLES =
      List.of(
          new Table(
              "static final int[] M = new int[9];", "M[n] == 0", "M[n] != 0", "M[n]", "M[n] = %s;"),
          new Table(
              "static final int[] M = new int[9];", "M[n] < 2", "M[n] > 1", "M[n]", "M[n] = %s;"),
          new Table(
              "static final Map<Integer, Integer> M = new HashMap<>();",
              "M.get(n) == null",
              "M.containsKey(n)",
              "M.getOrDefault(n, 0)",
              "M.put(n, %s);"),
          new Table(
              "static final boolean[] S = new boolean[9]; static final int[] V = new int[9];",
              "!S[n]",
              "S[n]",
              "V[n]",
              "V[n] = %s; S[n] = true;"));

  /** Each {@code @} is a place for a stray statement. All of them leave the value in {@code v}. */
  private static final List<String> SHAPES =
      List.of(
          "@ if (ABSENT) { @ int r = n * 7 + 2; @ STORE @ } @ v = GET;",
          "@ if (PRESENT) { @ v = GET; @ } else { @ int r = n * 7 + 2; @ STORE v = r; @ } @",
          "@ if (PRESENT) { @ return GET; } @ int r = 2; for (int j = 0; j < n; j++) { @ r += j; }"
              + " STORE @ if (true) return r;",
          "@ v = GET; @ if (v == 0) { @ int r = n + 2; STORE v = r; @ } @ if (v > w) w = v;",
          "@ if (n > 2) { if (ABSENT) { @ int r = n + 2; STORE @ } else { @ } v = GET; } @",
          "@ if (n > 2 && PRESENT) { @ v = GET; } else { @ int r = n + 2; STORE @ v = r; } @");

  private static final List<String> ACTS =
      List.of(
          "v = x;",
          "w = v;",
          "w = n;",
          "w = 3;",
          "w++;",
          "w = GET;",
          "n = 4;",
          "continue;",
          "break;",
          "return n;",
          "return GET;",
          "return w;",
          "throw new IllegalStateException();",
          "if (GET == 1) throw new IllegalStateException();",
          "SET(1)",
          "SET(0)",
          "SET(n)",
          "SET(x)",
          "SET(GET == 0 ? 1 : 2)");

  private static final List<String> CONDITIONS =
      List.of(
          "n < 99",
          "n < 99",
          "n % 2 == 0",
          "n > 4",
          "x > 1",
          "t > 0",
          "GET > 20",
          "GET == 1",
          "ABSENT",
          "PRESENT");

  @Override
  public Sample next(RandomGenerator random) {
    Table table = pick(random, TABLES);
    String shape = pick(random, SHAPES);
    String[] parts = shape.split("@", -1);
    int strays = random.nextInt(8) == 0 ? 0 : 1 + random.nextInt(2);
    for (int i = 0; i < strays; i++) {
      String act = pick(random, ACTS);
      boolean jumps = act.matches("(continue|break|return|throw).*");
      parts[random.nextInt(parts.length - 1)] +=
          jumps || random.nextBoolean()
              ? " if (%s) { %s } ".formatted(pick(random, CONDITIONS), act)
              : act;
    }
    String body =
        String.join("", parts)
            .replaceAll("SET\\((.*?)\\)", table.store.formatted("$1"))
            .replace("STORE", table.store.formatted("r"))
            .replace("ABSENT", table.absent)
            .replace("PRESENT", table.present)
            .replace("GET", table.get);
    return new Sample(
        """
        %s
        static int g(int from, int x) {
          int sum = 0, v = 0, w = 0;
          for (int t = 0; t < 3; t++) { int n = (from + t * t) %% 8; %s sum = sum * 3 + v; }
          return sum * 31 + w * 7 + v;
        }
        record Part(int i) implements Task<String> {
          public Step<String> run() {
            try { return Step.done("" + g(i %% 8, i %% 3)); }
            catch (IllegalStateException e) { return Step.done("thrown"); }
          }
        }
        public Step<String> run() { return Step.all(24, Part::new).then(all -> Step.done("" + all)); }
        """
            .formatted(table.fields, body),
        false,
        true);
  }
}
