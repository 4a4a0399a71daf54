package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A state or a value leaves its task as the program means it, or the task fails and says why. */
class BoundaryTest {
  @TempDir Path folder;

  /**
   * After each line {@code === FILE: END} comes a program that gives that value, or fails with
   * those words.
   */
  static Stream<Arguments> programs() throws Exception {
    return Stream.of(Files.readString(Tools.JOBS.resolve("boundary.txt")).split("(?m)^=== ", -1))
        .skip(1)
        .map(program -> program.replaceFirst(": ", "\n").split("\n", 3))
        .map(parts -> Arguments.of((Object[]) parts));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("programs")
  void itEndsAsItShould(String file, String end, String source) throws Exception {
    boolean isValue = !end.contains(" ") || end.startsWith("[");
    assertThat(endOf(file, source)).matches(it -> isValue ? it.equals(end) : it.contains(end), end);
  }

  private String endOf(String file, String source) throws Exception {
    String start = file.endsWith(".rs") ? "use quarry::*;\n" : "#include <quarry.h>\n";
    return Tools.endOf(Files.writeString(folder.resolve(file), start + source));
  }
}
