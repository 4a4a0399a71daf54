package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Trap;

/**
 * A damaged module must be refused, or else give classes that the JVM verifies, that stop, and that
 * do the same whole and split. For a long run: {@code JAZZER_FUZZ=1 scripts/mvn test -pl wasm -am
 * -Dtest=ModuleFuzzTest#fuzz -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class ModuleFuzzTest {
  @TempDir static Path folder;

  static Stream<byte[]> seeds() throws Exception {
    return Stream.of(
        Files.readAllBytes(
            Tools.assemble(folder, Files.readString(Tools.JOBS.resolve("features.wat")))));
  }

  // Jazzer's agent would stay in the JVM, and change the tests that run after this one.
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @MethodSource("seeds")
  @FuzzTest(maxDuration = "5m")
  void fuzz(byte[] code) {
    loads(code);
  }

  @Test
  void seededEditsAreRefusedOrHarmless() throws Exception {
    byte[] seed = seeds().findFirst().orElseThrow();
    assertThat(loads(seed)).isTrue();
    SplittableRandom random = new SplittableRandom(1);
    int loaded = 0;
    int tries = 5000;
    for (int i = 0; i < tries; i++) {
      byte[] code = seed.clone();
      code[random.nextInt(code.length)] = (byte) random.nextInt(0xC5);
      loaded += loads(code) ? 1 : 0;
    }
    assertThat(loaded).isBetween(tries / 20, tries - tries / 20);
  }

  private static boolean loads(byte[] code) {
    BareInstance whole;
    try {
      WasmModule module = WasmModule.read(code);
      module.maxPages = Math.min(module.maxPages, 100);
      if (module.pages > module.maxPages) {
        return false;
      }
      whole = new BareInstance(module, false);
    } catch (BadModule refused) {
      return false;
    }
    assertThat(behaviour(new BareInstance(whole.module, true))).isEqualTo(behaviour(whole));
    return true;
  }

  private static String behaviour(BareInstance instance) {
    try {
      return Tools.onStepThread(() -> callEach(instance));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static String callEach(BareInstance instance) {
    StringBuilder seen = new StringBuilder();
    for (int function = 0; function < instance.module.functions.size(); function++) {
      instance.maxFuel = instance.burnt + 300_000;
      try {
        seen.append(Arrays.toString(instance.call(function, new long[WasmModule.MAX_ARITY])));
        seen.append(instance.maxFuel - instance.burnt);
      } catch (Trap trap) {
        // A split function saves its count of fuel more often, so a trap loses less of it.
        seen.append(trap.getMessage());
        instance.fuel = 1000;
      }
    }
    return seen + " " + Arrays.hashCode(instance.memory) + Arrays.toString(instance.globals);
  }
}
