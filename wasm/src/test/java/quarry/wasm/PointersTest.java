package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PointersTest {
  @TempDir static Path folder;
  private static Path module;

  @BeforeAll
  static void compile() throws Exception {
    byte[] code = Tools.prepare(Tools.JOBS.resolve("pointers.c"), List.of()).jar();
    module = Files.write(folder.resolve("pointers.wasm"), code);
  }

  @ParameterizedTest
  @CsvSource({"literal, 7", "table, 5", "numbers, 7", "sentinels, 7", "part, 1"})
  void whatMeansTheSameInEveryTaskTravels(String what, String value) throws Exception {
    assertThat(Tools.run(module, what)).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource({
    "heap, 44: the field text points into this task's heap",
    "grown, 44: the field text points into this task's heap",
    "argv, 44: the field text points into this task's heap",
    "stack, 44: the field text points into this task's stack",
    "nested, 44: the field rows[].names[] points into this task's heap",
    "handle, 44: the field handle is a handle of this task",
    "bare, 41: what is copied points into this task's stack",
    "value, 42: the field text points into this task's heap"
  })
  void aPointerToTheTasksOwnMemoryFailsByName(String what, String message) throws Exception {
    assertThat(Tools.run(module, what)).startsWith("failed: pointers.c:" + message);
  }

  @Test
  void soDoesOneThatAClassHidesInAnotherFile(@TempDir Path job) throws Exception {
    Files.writeString(
        job.resolve("a.c"),
        """
        #include <quarry.h>
        quarry_step begin(int);
        quarry_step quarry_main(int argc, char **argv) { return begin(argc); }
        """);
    Files.writeString(
        job.resolve("b.cpp"),
        """
        #include <quarry.h>
        #include <string>
        #include <string_view>
        static std::string shared(100, 'a');
        struct Base { std::string_view view; static Base *last; };
        struct State : Base { int n; };
        quarry_step task(const State *it) { return quarry_done(quarry_int(it->view[50])); }
        extern "C" quarry_step begin(int argc) {
          std::string own(100, 'b');
          State state;
          state.view = argc > 1 ? own : shared;
          return quarry_forward(task, &state);
        }
        """);
    Path built = Files.write(folder.resolve("two.wasm"), Tools.prepare(job, List.of()).jar());
    assertThat(Tools.run(built)).isEqualTo("97");
    assertThat(Tools.run(built, "own")).contains("b.cpp:12: the field view.", "this task's heap");
  }

  @Test
  void rustRefusesReferencesAndPointersAsItCompiles() throws Exception {
    Path job =
        Files.writeString(
            folder.resolve("pointers.rs"),
            """
            use quarry::{done, forward, Step};
            fn lend(text: &str) -> Step<usize> { forward(|it: &str| done(it.len()), text) }
            quarry::main!(|args| done(args[0].as_ptr()));
            """);
    assertThat(Tools.endOf(job)).contains("does not compile", "`&str: Data`", "`*const u8: Data`");
  }
}
