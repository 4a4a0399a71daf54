package quarry.wasm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.engine.Limits;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.MendedRun;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.Replay;
import quarry.runtime.job.SequentialRun;
import quarry.wire.Failure;
import quarry.wire.Outcome;

class JobsTest {
  @TempDir static Path folder;
  private static Path model;

  @BeforeAll
  static void compile() throws Exception {
    byte[] code = Tools.prepare(Tools.JOBS.resolve("model.c"), List.of()).jar();
    model = Files.write(folder.resolve("model.wasm"), code);
    Files.writeString(folder.resolve("data.txt"), "abcdefgh");
  }

  private static JobPackage job(String args) throws Exception {
    return Tools.prepare(model, List.of(args.split(" ")), folder.resolve("data.txt"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          all 10000      | 59995000
          all 0          | 0
          any 3          | false
          any 5          | failed: three
          any 100        | true
          borrow 3       | true
          first 40       | null
          first 100      | 41
          forward 1000   | "lift-off"
          large 1000000  | 499999.5
          kinds          | [{"z":[null,true,0.5,"é字"],"a":[1,-9223372036854775808],"m":[65,66]},66]
          input 4        | "efg"
          input 2        | mistake: the input "data.txt" has 8 bytes, and no range from 6 to 9
          unjoined 2     | mistake: main spawned tasks, and did not join them by all, any or first
          mistyped 2     | mistake: a value was read as an integer, and is a bool
          handle 99      | mistake: a value or a step was not made by this task
          exit 3         | failed: the task called exit(3)
          sort           | 4
          grow 20000     | 1
          """)
  void givesTheSameWhetherTasksAreInlinedOrTravel(String args, String expected) throws Exception {
    JobPackage job = job(args);
    Outcome inlined = SequentialRun.run(job, Tools.SILENT).outcome();
    assertThat(Tools.text(inlined)).isEqualTo(expected);
    assertThat(SequentialRun.run(job, Limits.NO_INLINING, Tools.SILENT).outcome())
        .isEqualTo(inlined);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stray 2            | trap: an access outside the memory | in peek, from stray
          stack              | trap: an access outside the memory | in stack_up
          overread 536870913 | trap: an access outside the memory | in quarry_
          overread -1        | trap: an access outside the memory | in quarry_
          divide 0           | trap: division by zero             | in share
          nest 1000000       | trap: calls are nested too deep    | in nest
          unknown            | trap: abort                        | __assert_fail
          clock              | trap: a job cannot read a clock    | (clock_time_get)
          random             | trap: a job cannot have randomness | (random_get)
          file               | trap: a job cannot use files       | (path_open)
          stdin              | trap: a job cannot use files       | (fd_read)
          hoard              | limit: one task made more than     | 512 MiB
          """)
  void failsByName(String args, String start, String part) throws Exception {
    assertThat(Tools.run(model, args.split(" "))).startsWith(start).contains(part);
  }

  @Test
  void anEndlessLoopRunsOutOfFuel() throws Exception {
    Limits limits = new Limits(Long.MAX_VALUE, 10_000_000);
    assertThat(Tools.text(SequentialRun.run(job("spin"), limits, Tools.SILENT).outcome()))
        .startsWith("limit: one task ran for more than");
  }

  @Test
  void anArgumentIsNotCutAtANul() {
    assertThatThrownBy(() -> Tools.run(model, "all\0more", "3"))
        .isInstanceOf(RefusedJob.class)
        .hasMessageStartingWith("an argument holds a NUL");
  }

  @Test
  void printsEvenAnUnfinishedLine() throws Exception {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    SequentialRun.run(job("print 4"), new PrintStream(printed));
    assertThat(printed.toString(UTF_8)).isEqualTo("4 is\n4.0");
  }

  @Test
  void aFailedTaskIsReplayedAsItIsOrMended() throws Exception {
    JobPackage job = job("stray 2");
    Failure failure = SequentialRun.run(job, Tools.SILENT).outcome().getFailure();
    assertThat(failure.getPathList().getLast()).contains("function=stray");
    Replay replay = Replay.run(job.jar(), job.inputs(), failure.getTask(), Tools.SILENT);
    assertThat(replay.thrown().getFirst().frames())
        .startsWith("model.peek(WebAssembly)", "model.stray(WebAssembly)");

    String source =
        Files.readString(Tools.JOBS.resolve("model.c")).replace("? peek()", "? *i + 41");
    byte[] mended =
        Tools.prepare(Files.writeString(folder.resolve("mended.c"), source), List.of()).jar();
    assertThat(
            Tools.text(
                MendedRun.run(job.jar(), mended, job.inputs(), failure.getTask(), Tools.SILENT)))
        .isEqualTo("42");
  }

  @Test
  void aFolderOfSourcesIsOneJob(@TempDir Path job) throws Exception {
    Files.writeString(
        job.resolve("task.c"),
        "#include <quarry.h>\nquarry_step twice(const int *n) { return quarry_done(quarry_int(2 * *n)); }");
    Files.writeString(
        job.resolve("main.cpp"),
        """
        #include <quarry.h>
        #include <iostream>
        extern "C" quarry_step twice(const int *);
        quarry_step quarry_main(int argc, char **) { std::cout << 1; return quarry_forward(twice, &argc); }
        """);
    assertThat(Tools.run(job, "a", "b")).isEqualTo("6");
  }

  @Test
  void aLinkedFolderWithJavaAndCIsAJavaJob(@TempDir Path scratch) throws Exception {
    Path job = Files.createDirectory(scratch.resolve("job"));
    Files.copy(Tools.ROOT.resolve("examples/Fib.java"), job.resolve("Fib.java"));
    Files.writeString(
        job.resolve("old.c"),
        "#include <quarry.h>\nquarry_step quarry_main(int c, char **v) { return quarry_done(quarry_int(1)); }");
    assertThat(Tools.run(Files.createSymbolicLink(scratch.resolve("link"), job), "10"))
        .isEqualTo("55");
  }

  @Test
  void theCompilerRefusesAStateThatHoldsPointersOfItsOwn() throws Exception {
    Path job =
        Files.writeString(
            folder.resolve("bad.cpp"),
            """
            #include <quarry.h>
            struct Owner { ~Owner(); };
            quarry_step task(const Owner *it) { return quarry_forward(task, it); }
            """);
    assertThatThrownBy(() -> Tools.run(job))
        .hasMessageContaining("bad.cpp:3")
        .hasMessageContaining("copied byte by byte");
  }

  @Test
  void theExamplesInCGiveTheKnownAnswers() throws Exception {
    assertThat(Tools.run(Tools.ROOT.resolve("examples/c/queens.c"), "13")).isEqualTo("73712");
    assertThat(Double.parseDouble(Tools.run(Tools.ROOT.resolve("examples/c/integrate.c"), "60")))
        .isCloseTo((1 - Math.cos(3600)) / 2, within(1e-6));
  }

  @Test
  void andSoDoesThatInRust() throws Exception {
    assertThat(Tools.run(Tools.ROOT.resolve("examples/rust/collatz.rs"), "300000"))
        .isEqualTo("{\"start\":230631,\"steps\":442}");
  }

  @Test
  void rustHasTheWholeModel() throws Exception {
    Path rust = folder.resolve("rust.wasm");
    JobPackage job =
        Tools.prepare(Tools.JOBS.resolve("model.rs"), List.of("1"), folder.resolve("data.txt"));
    assertThat(Tools.text(SequentialRun.run(job, Limits.NO_INLINING, Tools.SILENT).outcome()))
        .isEqualTo("[true,\"5\",[0.5,1.5],[99,100],18446744073709551615]");
    Failure failure =
        SequentialRun.run(Tools.prepare(Files.write(rust, job.jar()), List.of("x")), Tools.SILENT)
            .outcome()
            .getFailure();
    assertThat(failure.getMessage()).contains("panicked at ./model.rs:4:", "InvalidDigit");
    assertThat(failure.getPathList().getLast()).contains("function=model::parse,");
  }
}
