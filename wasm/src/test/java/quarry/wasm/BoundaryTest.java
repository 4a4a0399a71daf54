package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        .map(program -> Arguments.of((Object[]) program.split(": |\n", 3)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("programs")
  void itEndsAsItShould(String file, String end, String source) throws Exception {
    boolean isValue = !end.contains(" ") || end.startsWith("[");
    assertThat(endOf(file, source)).matches(it -> isValue ? it.equals(end) : it.contains(end), end);
  }

  @Test
  @ExpectedToFail("nothing tells a task's scratch data from what it means for another")
  void aGlobalThatTwoTasksWriteIsSharedOrRefused() throws Exception {
    String source =
        """
        static int depth;
        static quarry_step task(const int *n) {
          depth++;
          return *n ? quarry_forward(task, &(int){*n - 1}) : quarry_done(quarry_int(depth));
        }
        quarry_step quarry_main(int c, char **v) { return quarry_forward(task, &c); }
        """;
    assertThat(endOf("global.c", source)).isNotEqualTo("1");
  }

  @Test
  @ExpectedToFail("the compiler puts the call's error in its place, and leaves no trace")
  void aFileIsRefusedInAModuleThatCargoBuiltToo() throws Exception {
    String value = "std::fs::read_to_string(&args.concat()).unwrap_or_default()";
    assertThat(endOf("job.rs", "main!(|_| done(1));")).isEqualTo("1");
    Files.writeString(
        folder.resolve("job.rs"), "quarry::main!(|args| quarry::done(%s));".formatted(value));
    Files.writeString(
        folder.resolve("Cargo.toml"),
        """
        package = { name = "job", edition = "2021" }
        lib = { path = "job.rs", crate-type = ["cdylib"] }
        dependencies.quarry.path = '%s'
        """
            .formatted(Tools.ROOT.resolve("sdk/rust")));
    Path rustc = Path.of(System.getenv().getOrDefault("QUARRY_RUSTC", "rustc"));
    String target = "wasm32-unknown-unknown";
    ProcessBuilder cargo =
        new ProcessBuilder(rustc.resolveSibling("cargo") + "", "build", "-qr", "--target", target);
    cargo.environment().put("RUSTC", rustc.toString());
    cargo.directory(folder.toFile()).redirectError(ProcessBuilder.Redirect.INHERIT);
    assertThat(cargo.start().waitFor()).isZero();
    assertThat(Tools.endOf(folder.resolve("target", target, "release/job.wasm")))
        .contains("cannot use files");
  }

  private String endOf(String file, String source) throws Exception {
    String start = file.endsWith(".rs") ? "use quarry::*;\n" : "#include <quarry.h>\n";
    return Tools.endOf(Files.writeString(folder.resolve(file), start + source));
  }
}
