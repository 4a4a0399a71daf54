package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;

class RefusalsTest {
  private static final String EXPORTS =
      """
      (func (export "quarry_start") (param i32) (result i32) unreachable)
      (func (export "quarry_run") (param i32 i32 i32) (result i32) unreachable)
      """;

  @TempDir Path folder;

  private static void assertRefused(Path module, String reason) {
    assertThatThrownBy(() ->
            SequentialRun.run(Tools.prepare(module, List.of(), Tools.UNCHECKED), Tools.SILENT))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (import "env" "gettime" (func))                   | imports env.gettime, which no peer has
          (import "quarry" "int" (func))                    | imports quarry.int with the wrong type
          (import "env" "memory" (memory 1))                | other than functions, such as env.memory
          (memory 1 1 shared)                               | cannot use threads
          (memory 5000)                                     | more than 256 MiB of memory before
          (table 4000000000 funcref)                        | a table of more than 100,000
          (tag)                                             | compile with -fno-exceptions
          (func $fast (drop (v128.const i64x2 0 0)))        | cannot use SIMD (in fast)
          (func $odd (result i32) (i64.const 0))            | the wrong types (in odd)
          (func $init unreachable) (start $init)            | initialisation failed: abort
          """)
  void aModuleIsRefusedWithItsReason(String text, String reason) throws Exception {
    assertRefused(Tools.assemble(folder, text + EXPORTS), reason);
  }

  @ParameterizedTest
  @CsvSource({
    "7f454c46, is no WebAssembly module",
    "0061736d01000000, does not export quarry_start",
    "0061736d0d000100, cannot use components",
    "0061736d01000000017f, it is cut short",
    "0061736d010000000105ffffffff0f, 'more than 5,000 types'"
  })
  void andSoAreOtherBytes(String hex, String reason) throws Exception {
    assertRefused(Files.write(folder.resolve("job.wasm"), HexFormat.of().parseHex(hex)), reason);
  }

  @Test
  void aSmallModuleCannotBecomeALargeTranslation() throws Exception {
    String manyLocals = "(func (local " + "i64 ".repeat(49_000) + "))";
    assertRefused(Tools.assemble(folder, manyLocals.repeat(30) + EXPORTS), "grows so much");
    String select = "(drop (select (local.get 0) (local.get 0) (local.get 0)))";
    String manyFrames = "(func (local " + "i32 ".repeat(900) + ")" + select.repeat(1500) + ")";
    assertRefused(Tools.assemble(folder, manyFrames.repeat(30) + EXPORTS), "grows so much");
  }

  @Test
  void aFunctionMayHaveOnlySoManyParts() throws Exception {
    String table = "(block (br_table " + "0 ".repeat(60_000) + "(i32.const 0)))";
    assertRefused(
        Tools.assemble(folder, "(func " + table.repeat(20) + ")" + EXPORTS), "so large a function");
  }

  @Test
  void aHugeFileIsNotRead() throws Exception {
    try (RandomAccessFile file = new RandomAccessFile(folder.resolve("job.wasm").toFile(), "rw")) {
      file.setLength(3L << 30);
    }
    assertRefused(folder.resolve("job.wasm"), "more than 60 MiB");
  }
}
