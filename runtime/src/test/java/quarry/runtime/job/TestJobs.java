package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import quarry.model.inputs.InputData;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.engine.Program;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.support.Shape;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** Compiles and runs jobs for tests. */
public final class TestJobs {
  public static final Path ROOT = Path.of(System.getProperty("quarry.root"));
  public static final PrintStream SILENT = new PrintStream(OutputStream.nullOutputStream());
  private static final Path SCRATCH = ROOT.resolve("runtime/target/test-jobs");

  private TestJobs() {}

  public static JobPackage prepare(Path job, String... args) throws RefusedJob, IOException {
    return JobPackage.prepare(job, List.of(args), List.of(), SCRATCH.resolve("cache"));
  }

  /** A job from {@code src/test/resources/jobs}. */
  public static JobPackage resource(String name, String... args) throws RefusedJob, IOException {
    return prepare(ROOT.resolve("runtime/src/test/resources/jobs/" + name + ".java"), args);
  }

  public static JobPackage source(String text, String... args) throws RefusedJob, IOException {
    String imports = "import java.math.*; import java.util.*; import quarry.api.*;\n";
    return prepare(Files.writeString(newFolder().resolve("Job.java"), imports + text), args);
  }

  public static Path newFolder() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(SCRATCH), "job");
  }

  /** The jar that the job would travel as. None of its code has run. */
  public static byte[] jarOf(Path job) throws RefusedJob, IOException {
    return JobJar.build(job, new JarCache(SCRATCH.resolve("cache")));
  }

  /** The same for classes by their internal names. */
  public static byte[] jarOf(Map<String, byte[]> classes, String mainClass) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    classes.forEach((name, bytes) -> files.put(name + ".class", bytes));
    return JobJar.write(new JobJar.Contents(files, mainClass));
  }

  /** Loads a job that has no arguments just once, and runs the action on a step thread. */
  public static <T> T withRoot(byte[] jar, BiFunction<Program, Task, T> action) throws RefusedJob {
    return OnStepThread.call(() -> {
      Program program = JobPackage.load(jar, InputData.NONE);
      return action.apply(
          program,
          JobPackage.withRoot(program, jar, InputData.NONE, Words.inOrder(List.of(), List.of()))
              .root());
    });
  }

  /** The root task, of a class that the caller has loaded from the jar. */
  public static Object construct(Class<?> main, byte[] jar, List<String> args) throws RefusedJob {
    return Arguments.construct(main, jar, args);
  }

  public static Object answerOf(JobPackage job) throws RefusedJob {
    return answerOf(SequentialRun.run(job, SILENT).outcome());
  }

  public static Object answerOf(Outcome outcome) {
    assertThat(outcome.hasValue()).as("%s", outcome.getFailure()).isTrue();
    return PlainValues.decode(outcome.getValue());
  }

  public static Program load(JobPackage job) throws RefusedJob {
    return OnStepThread.call(() -> Program.load(job.jar(), job.inputs()));
  }

  /** One of the job's records, with these components. */
  public static Object record(Program program, String name, Object... components) {
    return Shape.of(classNamed(program.code(), name)).build(components);
  }

  /** Runs the action on a step thread, with a meter. */
  public static <T> T with(Program program, Function<Program, T> action) throws RefusedJob {
    return OnStepThread.call(() -> program.setUp(() -> action.apply(program)));
  }

  public static Class<?> classNamed(JobCode code, String name) {
    return code.classes().stream()
        .filter(it -> it.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
