package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.wasm.binary.WasmModule;

class TranslationTest {
  private static final long ODD_NAN = 0xFFF4_0000_0000_0123L;

  @TempDir Path folder;

  private BareInstance instance(String text) throws Exception {
    return new BareInstance(
        WasmModule.read(Files.readAllBytes(Tools.assemble(folder, text))), false);
  }

  /** Each is a way from the float at @ to a float whose bits are read. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "@",
        "@ local.tee $x",
        "@ local.set $x (block (br_if 0 (i32.const 1))) local.get $x",
        "(if (i32.const 1) (then @ local.set $x)) local.get $x",
        "@ local.set $x (loop (local.set $y (local.get $x))) local.get $y",
        "(block (result f64) @ (br_if 0 (i32.const 1)))",
        "(block (result f64) @ (br_if 0 (i32.const 0)))",
        "(block (result f64) @ (br_table 0 0 (i32.const 1)))",
        "@ (call $first (i32.const 1))",
        "@ global.set $g global.get $g",
        "i32.const 0 @ f64.store (f64.load (i32.const 0))",
        "@ (f64.sqrt (f64.const 4)) (select (i32.const 1))",
        "(f64.sqrt (f64.const 4)) @ (select (i32.const 0))",
        "@ f64.neg f64.neg",
        "@ @ f64.copysign"
      })
  void aComputedNanIsCanonicalAndACopiedOneKeepsItsBits(String way) throws Exception {
    String given = "(f64.reinterpret_i64 (local.get 0))";
    String function =
        "(func (export \"%s\") (param i64) (result i64) (local $x f64) (local $y f64) %s i64.reinterpret_f64)";
    BareInstance instance =
        instance(
            "(memory 1) (global $g (mut f64) (f64.const 0))"
                + "(func $first (param f64 i32) (result f64) local.get 0)"
                + function.formatted("copy", way.replace("@", given))
                + function.formatted(
                    "add", way.replace("@", "(f64.add (f64.const 1) " + given + ")")));
    assertThat(instance.call("copy", ODD_NAN)).containsExactly(ODD_NAN);
    assertThat(instance.call("add", ODD_NAN)).containsExactly(0x7FF8_0000_0000_0000L);
  }

  @Test
  void eachInstructionThatRunsCostsOneFuel() throws Exception {
    BareInstance instance =
        instance(
            """
            (func $less (param i32) (result i32) (i32.sub (local.get 0) (i32.const 1)))
            (func (export "f") (param i32) (loop (br_if 0 (local.tee 0 (call $less (local.get 0))))))
            """);
    instance.call("f", 1_000_000);
    assertThat(instance.burnt).isEqualTo(8 * 1_000_000 + 3);
  }

  /** If this changes after a release, so must {@code Runtimes.REVISION}. */
  @Test
  void theRuntimeIsThatOfItsVersion() throws Exception {
    BareInstance instance = instance(Files.readString(Tools.JOBS.resolve("features.wat")));
    assertThat(instance.call("run")[0] + " for " + instance.burnt + " fuel")
        .isEqualTo("-965536364939756290 for 17981 fuel");
  }

  @Test
  void bulkInstructionsCostByTheirLength() throws Exception {
    BareInstance instance =
        instance(
            "(memory 16) (func (export \"f\") (memory.fill (i32.const 0) (i32.const 1) (i32.const 800000)))");
    instance.call("f");
    assertThat(instance.burnt).isEqualTo(100_000 + 5);
  }

  @Test
  void operandsThatWaitForACallCountTowardsItsDepth() throws Exception {
    BareInstance instance =
        instance(
            "(memory 1) (func $f (export \"f\") (result i64) %s call $f %s)"
                .formatted("i32.const 0 i64.load ".repeat(900), "i64.add ".repeat(900)));
    assertThatThrownBy(() -> Tools.onStepThread(() -> instance.call("f")))
        .hasRootCauseMessage("calls are nested too deep");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400, 20_000})
  void recursionTrapsAtOneDepthWhetherOrNotItIsCompiled(int locals) throws Exception {
    BareInstance instance =
        instance(
            """
            (global (mut i32) (i32.const 0))
            (func $f (export "f") (param i32) (local %s)
              (global.set 0 (local.get 0)) (call $f (i32.add (local.get 0) (i32.const 1))))
            """
                .formatted("i64 ".repeat(locals)));
    long[] depths = new long[5];
    for (int i = 0; i < depths.length; i++) {
      assertThatThrownBy(() -> Tools.onStepThread(() -> instance.call("f", 0)))
          .hasRootCauseMessage("calls are nested too deep");
      depths[i] = instance.globals[0];
    }
    assertThat(depths).containsOnly(depths[0]);
    assertThat(depths[0]).isGreaterThan(locals == 0 ? 100_000 : 100);
  }

  @Test
  void aFunctionMayBeFarLargerThanAMethod() throws Exception {
    String add = "(local.set 1 (i64.add (local.get 1) (i64.const 3)))";
    BareInstance instance =
        instance(
            """
            (func (export "f") (param i32) (result i64) (local i64)
              (loop (block (br_table %s 0 (local.get 0))) %s
                (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))
              local.get 1)
            """
                .formatted("0 ".repeat(20_000), add.repeat(20_000)));
    assertThat(instance.call("f", 5)).containsExactly(300_000);
  }

  @Test
  void memoryThatIsAddedHoldsZerosThoughCodeStrayedThere() throws Exception {
    BareInstance instance =
        instance(
            """
            (memory 20)
            (func (export "f") (result i32)
              (drop (memory.grow (i32.const 1)))
              (i32.store (i32.const 0x150000) (i32.const 7))
              (drop (memory.grow (i32.const 1)))
              (i32.load (i32.const 0x150000)))
            """);
    assertThat(instance.call("f")).containsExactly(0);
  }
}
