package quarry.wasm;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeded calls on files, streams and formats give what they give in gcc's build. For a long run,
 * set {@code quarry.seeds}.
 */
class GeneratedCallsTest {
  private static final Path PROGRAMS = Tools.ROOT.resolve("wasm/src/test/programs/generated");

  @ParameterizedTest
  @CsvSource({"gcc, descriptors.c", "gcc, stdio.c", "gcc, formats.c", "g++, streams.cpp"})
  void eachCallEndsAsOnLinux(String compiler, String name, @TempDir Path folder) throws Exception {
    NativeProgram program = NativeProgram.build(compiler, PROGRAMS.resolve(name), folder);
    for (int seed = 1; seed <= Integer.getInteger("quarry.seeds", 5); seed++) {
      program.assertSameEnd(List.of(String.valueOf(seed)));
    }
  }
}
