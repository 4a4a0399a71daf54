package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.sandbox.classes.Refusal;

/** Rewritten loops compute what plain Java does, and pay for every round. */
@Timeout(120)
class LoopTest {
  @Test
  void edgeCasesMatchPlainJava() throws Exception {
    String source = Jobs.resource("loops.java.txt");
    assertMatchesPlainJava(source, Jobs.cases(source));
  }

  /** For a long run: {@code -Dquarry.loopSeeds=500}. */
  @Test
  void randomLoopsMatchPlainJava() throws Exception {
    List<String> names = IntStream.range(0, 40).mapToObj(i -> "m" + i).toList();
    for (int seed = 0; seed < Integer.getInteger("quarry.loopSeeds", 1); seed++) {
      var random = new SplittableRandom(seed);
      var cases = new StringBuilder("try { return switch (name) {");
      var methods = new StringBuilder();
      for (String name : names) {
        cases.append("case \"%s\" -> %<s(new int[70_000], 90_000);".formatted(name));
        methods.append(
            "static long %s(int[] a, int n) { long t = 1; int left = 400_000; %s return t; }\n"
                .formatted(name, randomLoop(random, 0) + randomLoop(random, 0)));
      }
      cases.append("default -> 0; }; } catch (RuntimeException e) { return e.getClass(); }");
      assertMatchesPlainJava(Jobs.source(cases.toString(), methods.toString()), names);
    }
  }

  @Test
  void everyWayOutOfALoopPaysForItsRounds() throws Refusal {
    List<String> loops =
        List.of(
            "for (int i = 0; i < n; i++) t += i;",
            "for (int i = Integer.MAX_VALUE - n; i < Integer.MAX_VALUE; i++) t += i;",
            "for (int i = 0; t != n && i < Integer.MAX_VALUE; i++) t++;",
            "for (int i = 0; i < Integer.MAX_VALUE; i++) if (i == n) break;",
            "for (int i = 0; i < Integer.MAX_VALUE; i++) if (i == n) return t;",
            "for (int i = 0; i < Integer.MAX_VALUE; i++) t += 1 / (n - i);",
            "for (int i = n; ; i--) t += 1 / i;",
            "for (int i = 0; i < n; i++) t += i; t /= n - n;",
            "do t++; while (t < n);");
    var cases = new StringBuilder("int n = Integer.parseInt(name.substring(1)); try {");
    var methods = new StringBuilder();
    for (int i = 0; i < loops.size(); i++) {
      cases.append("if (name.charAt(0) == '%d') m%<d(n);".formatted(i));
      methods.append(
          "static long m%d(int n) { long t = 0; %s }"
              .formatted(i, "if (n > 0) { " + loops.get(i) + " } return t;"));
    }
    JobCode code = Jobs.load(cases + "} catch (ArithmeticException e) {} return 0;", "" + methods);
    // The caller's flat price covers a few rounds.
    for (int i = 0; i < loops.size(); i++) {
      long one = Jobs.run(code, i + "0001000").fuel();
      long perRound = Jobs.run(code, i + "0001001").fuel() - one;
      assertThat(perRound).as(loops.get(i)).isBetween(5L, 50L);
      for (int more : new int[] {1000, 1_000_000}) {
        assertThat(Jobs.run(code, i + "%07d".formatted(1000 + more)).fuel() - one)
            .as(loops.get(i))
            .isBetween(more * perRound, more * perRound + more / 100);
      }
    }
  }

  /** Or a step could run for long between two looks at whether it should pause. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "deep"})
  void flatPricesDoNotCompound(String method) throws Refusal {
    String members =
        """
        @quarry.api.PerTask static int rounds = 0;
        static void a(int n) { for (int i = 0; i < n; i++) rounds++; }
        static void b(int n) { for (int i = 0; i < n; i++) a(n); }
        static void c(int n) { for (int i = 0; i < n; i++) b(n); }
        static void deep(int n) { for (int i = 0; i < 25; i++) if (n > 22) deep(n - 1); else rounds++; }
        """;
    JobCode code =
        Jobs.load("for (int i = 0; i < 99; i++) " + method + "(25); return rounds;", members);
    Jobs.Run run = Jobs.run(code, "");
    assertThat(run.fuel()).isGreaterThan(Long.parseLong(run.text()));
  }

  /** Each round costs over 200, mostly in a tick of its own, and so all of them over 2^31. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "if (i < 0) t--; else if (i >= 0) t = Math.tan(0) + Math.log1p(0);",
        "for (int j = 0; j < 1; j++) t = Math.tan(0) + Math.log1p(0);",
        "while (Math.tan(0) + Math.log1p(0) > 0) t++;"
      })
  void aLoopThatCallsItsOwnMethodCannotOverflowItsTab(String round) throws Refusal {
    JobCode code =
        Jobs.load(
            "return spin(11_000_000);",
            "static double spin(int n) { double t = 1; for (int i = 0; i < n; i++) { "
                + round
                + " spin(0); } return t; }");
    assertThat(Jobs.run(code, "").fuel()).isGreaterThan(11_000_000L * 200);
  }

  private static void assertMatchesPlainJava(String source, List<String> names) throws Exception {
    Map<String, byte[]> classes = Jobs.compile(source);
    Function<String, Object> plain = Jobs.plain(classes);
    JobCode code = Jobs.load(Jobs.jar(classes));
    for (String name : names) {
      assertThat(Jobs.run(code, name).text())
          .as("%s in %s", name, source)
          .isEqualTo(String.valueOf(plain.apply(name)));
    }
  }

  /** It ends, because each round uses up some of {@code left}. */
  private static String randomLoop(SplittableRandom random, int depth) {
    String i = "i" + depth;
    String start = pick(random, "0", "0", "-5", "n / 2", "Integer.MAX_VALUE - 50_000");
    String limit = pick(random, "n", "a.length", "a.length - 1", "3", "Integer.MAX_VALUE");
    String test = pick(random, "%s < %s", "%s < %s", "%s <= %s", "t != 0 && %s < %s", "%s != %s");
    String step = pick(random, "++", "++", "++", "--", " += 3");
    var body = new StringBuilder("if (--left < 0) break;");
    for (int statements = random.nextInt(1, 4); statements > 0; statements--) {
      body.append(
          depth < 2 && random.nextInt(6) == 0
              ? randomLoop(random, depth + 1)
              : randomStatement(random).replace("#", i));
    }
    return "for (int %s = %s; %s; %s) { %s t = 31 * t + %1$s; }"
        .formatted(i, start, test.formatted(i, limit), i + step, body);
  }

  private static String randomStatement(SplittableRandom random) {
    return pick(
        random,
        "t += a[# & 0xffff]++;",
        "t ^= a[#];",
        "t += # / 3 + t % 7 + t / 5 + # % 11;",
        "if (t % 5 == 0) t += # / 3 + t % 7 + t / 5 + # % 11;",
        "if (# % 3 == 0) continue;",
        "if (# == 60_000) break;",
        "if (# == 80_000) return t;",
        "if (t % 9 == 0) n--;",
        "if (t % 9 == 0) #++;",
        "switch (# & 3) { case 0: continue; case 1: t++; }",
        "try { t += 9 / (# % 9999); } catch (ArithmeticException e) { t--; }");
  }

  private static String pick(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
