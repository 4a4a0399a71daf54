package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import quarry.runtime.sandbox.classes.Rule;
import quarry.runtime.sandbox.support.Meter;

/**
 * Holds each overload that the sandbox replaces, changes or prices by its result against the JDK's
 * own. {@code -Dsubstitutes.seeds=N} tries each with more arguments.
 */
class SubstitutesTest {
  private static final int SEEDS = Integer.getInteger("substitutes.seeds", 60);

  @Test
  void everyChangedCallDoesWhatItDoesInPlainJava() throws Exception {
    ProbeSource source = new ProbeSource();
    Map<String, byte[]> classes =
        Jobs.compile(
            Jobs.resource("substitutes.java.txt").replace("/* GENERATED */", source.callers()));
    JobCode code = Jobs.load(Jobs.jar(classes));
    Function<String, Object> plain = Jobs.plain(classes);
    List<String> differences = new ArrayList<>();
    int compared = 0;
    for (int n = 0; n < source.calls.size(); n++) {
      ProbeSource.Call call = source.calls.get(n);
      if (isChanged(call)) {
        int number = n;
        differences.addAll(Jobs.onStepThread(() -> compare(call, number, code, plain)));
        compared++;
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(compared).isGreaterThan(600);
  }

  private static boolean isChanged(ProbeSource.Call call) {
    Rule rule = AllowListTest.ruleOf(call.owner(), call.member());
    // In plain Java its threads would race for the pool's generator. It stands for setAll.
    if (call.member().getName().equals("parallelSetAll")) {
      return false;
    }
    return !rule.leavesCallUnchanged() || rule.has("scan") || rule.has("lazy") || rule.has("stops");
  }

  /** The first difference, if there is one. */
  private static List<String> compare(
      ProbeSource.Call call, int number, JobCode code, Function<String, Object> plain) {
    Meter meter = code.installMeter(Jobs::outOfFuel, _ -> {});
    for (int seed = 0; seed < SEEDS; seed++) {
      String name = number + " " + seed;
      String expected = plainly(plain, name);
      String got = Jobs.step(code, meter, name, Jobs.FUEL).text();
      // Two plain runs differ if they show an address.
      if (!got.equals(expected)
          && expected.equals(plainly(plain, name))
          && !mayDiffer(call, expected, got)) {
        return List.of(
            "%s, seed %d\n  plain: %s\n  job:   %s".formatted(call, seed, expected, got));
      }
    }
    return List.of();
  }

  private static String plainly(Function<String, Object> plain, String name) {
    return String.valueOf(plain.apply(name));
  }

  private static boolean mayDiffer(ProbeSource.Call call, String expected, String got) {
    // Java does not say which of two faults a call reports, and here one is a null.
    if (expected.startsWith("throws")
        && got.startsWith("throws")
        && got.matches("(?s).*, with.* null\\b.*")) {
      return true;
    }
    return switch (call.member().getName()) {
      case "forName" -> got.matches("(?s)FORBIDDEN: .*use StandardCharsets.UTF_8");
      case "getInstance" -> got.matches("(?s)FORBIDDEN: .*use SHA-256.*");
      case "getConstructor", "getDeclaredConstructor" -> got.matches("(?s)FORBIDDEN: .*directly");
      case "identityHashCode" -> true;
      // It gives the set itself, which the probe shows in its own order if it has one.
      case "synchronizedSet" ->
          Arrays.equals(got.chars().sorted().toArray(), expected.chars().sorted().toArray());
      // There is one such object, and so one address.
      case "hashCode" -> call.owner() == Class.class || call.owner() == ByteOrder.class;
      default -> false;
    };
  }
}
