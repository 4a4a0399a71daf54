package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.JobFlags;
import quarry.runtime.job.SequentialRun;

/** A program with a {@code main} does what it does natively, or fails and says why. */
class ProgramsTest {
  private static final Path PROGRAMS = Tools.ROOT.resolve("wasm/src/test/programs");
  private static final List<String> ARGS = List.of("", "two words", "-é");
  private static final String HEADERS =
      "#include <assert.h>\n#include <fenv.h>\n#include <stdio.h>\n#include <stdlib.h>\n#include <sys/mman.h>\n#include <time.h>\n#include <unistd.h>\n";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"gcc, files.c", "gcc, random.c", "gcc, variadic.c", "g++, streams.cpp"})
  void itsValueIsWhatANativeRunLeaves(String compiler, String name) throws Exception {
    assertLikeNative(compiler, PROGRAMS.resolve(name));
  }

  /** The compiler of the other tests has no target for WASI. */
  @Test
  @EnabledIfEnvironmentVariable(named = "QUARRY_RUSTC", matches = "/usr/bin/rustc")
  void soIsThatOfOneInRust() throws Exception {
    assertLikeNative("/usr/bin/rustc", PROGRAMS.resolve("words.rs"));
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "QUARRY_RUSTC", matches = "/usr/bin/rustc")
  void aCargoFolderRunsItsMainInRust() throws Exception {
    String manifest = "[package]\nname = \"model\"\nversion = \"1.0.0\"\ndefault-run = \"%s\"\n";
    Files.createDirectories(folder.resolve("src/bin"));
    write("Cargo.toml", manifest.formatted("model"));
    write("src/main.rs", "fn main() { print!(\"main\") }");
    assertThat(Tools.endOf(folder)).startsWith("{\"stdout\":\"main\"");
    // Cargo reports what it has just compiled last.
    write("src/bin/plot.rs", "fn main() { print!(\"plot\") }");
    assertThat(Tools.endOf(folder)).startsWith("{\"stdout\":\"main\"");
    write("Cargo.toml", manifest.formatted("plot"));
    assertThat(Tools.endOf(folder)).contains("Cargo.toml chooses another");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.c   | getchar();                                         | give it with --stdin FILE
          a.c   | srand(time(0));                                    | give --still-clock
          a.c   | fopen("/dev/urandom", "r");                        | a job cannot have randomness
          a.c   | getentropy(&c, sizeof c);                          | a job cannot have randomness
          a.c   | fopen("data.txt", "w");                            | changes its input data.txt
          a.c   | FILE *f = fopen("data.txt", "a"); fputc(c, f);     | changes its input data.txt
          a.c   | system("ls");                                      | cannot start another
          a.c   | sleep(1);                                          | cannot sleep
          a.c   | assert(c == 2);                                    | Assertion failed: c == 2
          a.c   | long n = 100000L * c; printf("%ld", n * n);        | "stdout":"10000000000"
          a.c   | fgetc(fopen("absent.txt", "r"));                   | by a null or wild pointer
          a.c   | for (;;) v[0] = malloc(1 << 29), puts(v[0]);       | at most 1 GiB of memory
          a.c   | printf("%.1f%, done", 95.5);                       | write %% for a percent sign
          a.c   | sscanf("1", "%y", &c);                             | format of scanf has an unknown
          a.c   | strptime("1", "%q", &(struct tm){0});              | format of strptime has an unknown
          a.c   | strptime("1", "%U", &(struct tm){0});              | the number of a week
          a.c   | setenv("TZ", "EST5EDT", 1); ctime(&(time_t){0});   | TZ may only be UTC or a fixed
          a.c   | setenv("TZ", "Asia/Tokyo", 1); ctime(&(time_t){0}); | TZ may only be UTC or a fixed
          a.c   | return fetestexcept(FE_ALL_EXCEPT);                | cannot call fetestexcept
          a.c   | strftime(v[0], 1, "%q", &(struct tm){0});          | format of strftime has an unknown
          a.c   | fopen("M\\xfcller.txt", "w");                       | is not UTF-8
          a.c   | for (;;) fopen("data.txt", "r");                   | 1,024 files open
          a.c   | mmap(0, 9, PROT_WRITE, MAP_SHARED, 0, 0);          | cannot write a file through mmap
          a.c   | for (;;) printf("%999999d", c);                    | may take 120 MiB
          a.c   | ftruncate(fileno(tmpfile()), 1LL << 40);           | may take 120 MiB
          a.c   | for (;;) fclose(tmpfile());                        | may make 100,000 files
          a.c   | putchar(200); putchar(65);                         | "stdout":[200,65]
          a.cpp | try { throw c; } catch (int) {}                    | throws a C++ exception
          """)
  void whatItCannotDoFailsIt(String name, String body, String end) throws Exception {
    assertThat(run(program(name, body), JobFlags.NONE, write("data.txt", "x"))).contains(end);
  }

  @Test
  void roomComesBackWhenAFileIsGone() throws Exception {
    String body =
        "for (int i = 0; i < 5; i++) { FILE *f = tmpfile(); ftruncate(fileno(f), 100 << 20); fclose(f); }";
    assertThat(run(program("a.c", body), JobFlags.NONE)).contains("\"status\":0");
  }

  @Test
  void theTimeOfDayStandsStillIfThatIsAskedFor() throws Exception {
    Path job = program("a.c", "printf(\"%d\", (int)time(0));");
    assertThat(run(job, new JobFlags(List.of(), true))).startsWith("{\"stdout\":\"0\"");
  }

  @Test
  void cpuTimeIsTheSameInEveryRun() throws Exception {
    Path job = program("a.c", "while (clock() < CLOCKS_PER_SEC / 20) c++; printf(\"%d\", c);");
    assertThat(run(job, JobFlags.NONE)).contains("\"status\":0").isEqualTo(run(job, JobFlags.NONE));
  }

  @Test
  void asASeedItDiffersBetweenRows() throws Exception {
    Path job = program("a.c", "srand(clock()); printf(\"%d\", rand());");
    assertThat(run(job, List.of("1"), JobFlags.NONE))
        .isNotEqualTo(run(job, List.of("2"), JobFlags.NONE));
  }

  @Test
  void sourcesWithNoEntryAreRefused() throws Exception {
    assertThat(Tools.endOf(write("a.c", "int f(void) { return 1; }"))).contains("has no main");
  }

  private Path program(String name, String body) throws Exception {
    return write(name, HEADERS + "int main(int c, char **v) { " + body + " }");
  }

  private Path write(String name, String text) throws Exception {
    return Files.writeString(folder.resolve(name), text);
  }

  private static String run(Path job, JobFlags flags, Path... inputs) throws Exception {
    return run(job, List.of(), flags, inputs);
  }

  private static String run(Path job, List<String> args, JobFlags flags, Path... inputs)
      throws Exception {
    return Tools.text(
        SequentialRun.run(Tools.prepare(job, args, flags, inputs), Tools.SILENT).outcome());
  }

  private void assertLikeNative(String compiler, Path source) throws Exception {
    NativeProgram.build(compiler, source, folder).assertSameEnd(ARGS);
  }
}
