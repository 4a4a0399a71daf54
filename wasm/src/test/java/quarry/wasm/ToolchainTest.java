package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.runtime.job.JobFlags;

/** Quarry builds every module, from a folder too, and so each has the checks. */
class ToolchainTest {
  @TempDir Path job;

  private void write(String name, String text) throws Exception {
    Files.createDirectories(job.resolve(name).getParent());
    Files.writeString(job.resolve(name), text);
  }

  @Test
  void sourcesInSubfoldersAreCompiled(@TempDir Path elsewhere) throws Exception {
    write("job.h", "#include <quarry.h>\nextern int factor;");
    write(
        "job.c",
        """
        #include "job.h"
        int factor = 1;
        quarry_step quarry_main(int c, char **v) { return quarry_done(quarry_int(factor)); }
        """);
    String setUp =
        "#include \"job.h\"\n__attribute__((constructor)) static void up(void) { factor *= %d; }";
    write("parts/job.c", setUp.formatted(2));
    write("parts/größer (1)/more.c", setUp.formatted(3));
    write("parts/.checkpoints/job.c", setUp.formatted(5));
    Files.writeString(elsewhere.resolve("linked.c"), setUp.formatted(7));
    Files.createSymbolicLink(job.resolve("link"), elsewhere);
    assertThat(Tools.endOf(job)).isEqualTo("42");
  }

  @Test
  void otherProgramsInTheFolderAreNamed() throws Exception {
    write("job.c", "#include <quarry.h>\nquarry_step quarry_main(int c, char **v) { for (;;); }");
    write("build/one.c", "int main(void) { return 0; }");
    write("tests/two.c", "int main(void) { return 0; }");
    assertThat(Tools.endOf(job)).contains("duplicate symbol", "build/one.c, job.c, tests/two.c");
  }

  @Test
  void aThreadLocalExcusesNoGlobalOfItsNameInAnotherFile() throws Exception {
    write("a.c", "static _Thread_local int n; int own(int by) { return n += by; }");
    write("b.c", "static int n; int shared(int by) { return n += by; }");
    write(
        "c.c",
        """
        #include <quarry.h>
        int own(int), shared(int);
        quarry_step quarry_main(int c, char **v) { return quarry_done(quarry_int(own(c) + shared(c - 1))); }
        """);
    assertThat(Tools.run(job)).isEqualTo("1");
    assertThat(Tools.run(job, "more")).contains("changes the global n,");
  }

  @Test
  void aFolderNamedLikeTheLibrarysIsChecked() throws Exception {
    write(
        "c++/v1/größe, b.c",
        """
        #include <quarry.h>
        quarry_step quarry_main(int c, char **v) { return quarry_done(quarry_int(rand())); }
        """);
    assertThat(Tools.endOf(job)).startsWith("failed: größe, b.c:2: rand would give every task");
  }

  @Test
  void anEngineThatIsEachTasksOwnNeedsASeed() throws Exception {
    write(
        "job.cpp",
        """
        #include <quarry.h>
        #include <random>
        struct { int n; std::minstd_rand engine; } noise;
        quarry_step quarry_main(int c, char **) { return quarry_done(quarry_int(noise.engine())); }
        """);
    assertThat(Tools.endOf(job, new JobFlags(List.of("noise"), false)))
        .contains("would give every task the same numbers");
  }

  @Test
  void aCallFitsItsFunctionAsOnLinux() throws Exception {
    write(
        "parts.c",
        """
        long total;
        void add(long n) { total += n; }
        int half(int n, char by) { return n / by; }
        long large(void) { return 1L << 32 | 7; }
        """);
    write(
        "main.c",
        """
        extern char *malloc(), *strncpy();
        extern int add(), large(), printf(const char *, ...);
        extern long total, half(long, long, long);
        static int twice(n) long n; { return 2 * n; }
        int main() {
          add(twice(20));
          printf("%ld %ld %d %s", total, half(9, 2, 0), large(), strncpy(malloc(9), "text", 9));
        }
        """);
    assertThat(Tools.endOf(job)).startsWith("{\"stdout\":\"40 4 7 text\"");
  }

  private void writeCrates(String helper) throws Exception {
    write(
        "Cargo.toml",
        """
        package = { name = "job", edition = "2021" }
        dependencies = { helper.path = "helper", quarry.path = '%s' }
        """
            .formatted(Tools.ROOT.resolve("sdk/rust")));
    write("src/lib.rs", "quarry::main!(|args| quarry::done(helper::size(&args.concat())));");
    write("helper/Cargo.toml", "package = { name = \"helper\", edition = \"2021\" }");
    write(
        "helper/src/lib.rs",
        """
        use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
        pub static CALLS: AtomicUsize = AtomicUsize::new(7);
        pub fn never_called() -> bool { std::fs::File::open("a").is_ok() }
        pub fn size(name: &str) -> usize { %s }
        """
            .formatted(helper));
  }

  @Test
  void aCratesDependencyCannotReadAFileAsAbsent() throws Exception {
    writeCrates("name.len() + 5");
    assertThat(Tools.endOf(job)).isEqualTo("5");
    assertThat(Tools.endOf(job)).as("when Cargo has nothing to do").isEqualTo("5");
    writeCrates("std::fs::read_to_string(name).unwrap_or_default().len()");
    assertThat(Tools.endOf(job)).contains("cannot use files", "std::fs::read_to_string");
  }

  @Test
  void norChangeItsStaticsUnlessTheyAreNamed() throws Exception {
    writeCrates("CALLS.fetch_add(name.len() + 1, Relaxed)");
    assertThat(Tools.endOf(job)).contains("changes the global helper::CALLS");
    assertThat(Tools.endOf(job, new JobFlags(List.of("helper"), false))).isEqualTo("7");
    assertThat(Tools.endOf(job, new JobFlags(List.of("help"), false))).contains("no such global");
  }

  @Test
  void scratchDataThatLooksLikeASetUpIsNamed() throws Exception {
    Path source = Tools.JOBS.resolve("scratch.cpp");
    assertThat(Tools.endOf(source)).contains("changes the thread_local memo", "--per-task");
    JobFlags named = new JobFlags(List.of("memo", "keys", "calls", "lazy()::all"), false);
    assertThat(Tools.endOf(source, named)).isEqualTo("10");
  }

  @Test
  @ExpectedToFail(value = "it cannot be told from a set-up", withExceptions = AssertionError.class)
  void andNeedsNoName() throws Exception {
    assertThat(Tools.endOf(Tools.JOBS.resolve("scratch.cpp"))).isEqualTo("10");
  }

  @Test
  void anotherModuleRunsOnlyIfItIsCalledUnchecked() throws Exception {
    Path module =
        Tools.assemble(
            job,
            """
            (import "quarry" "done" (func $done (param i32) (result i32)))
            (func (export "quarry_start") (param i32) (result i32) (call $done (local.get 0)))
            (func (export "quarry_run") (param i32 i32 i32) (result i32) unreachable)
            """);
    assertThat(Tools.endOf(module)).contains("lacks the checks", "--unchecked");
    assertThat(Tools.endOf(module, Tools.UNCHECKED)).isEqualTo("[]");
  }
}
