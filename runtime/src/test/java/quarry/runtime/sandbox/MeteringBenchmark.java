package quarry.runtime.sandbox;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quarry.runtime.ChildJvm;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.PlainRun;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.worker.CompilerFlags;

/**
 * Thread CPU time of metered code over that of the same classes as plain Java: the median of
 * alternating warm runs. Takes an example and its arguments, or a file of kernels and one's name.
 * Plain Java runs in this JVM. Metered code runs in a child, so that only it gets a worker's flags.
 */
final class MeteringBenchmark {
  private static final long WARM_UP_NANOS = 750_000_000;
  private static final int WARM_UPS = 5;
  private static final int RUNS = 11;

  /**
   * As in the script. First touches of memory would count as CPU time, by chance on either side.
   */
  private static final List<String> HEAP = List.of("-Xms400m", "-Xmx400m", "-XX:+AlwaysPreTouch");

  private MeteringBenchmark() {}

  static void main(String[] arguments) throws IOException {
    List<String> flags = new ArrayList<>(Meter.JVM_FLAGS);
    flags.addAll(List.of("-XX:+UseCompactObjectHeaders", "--sun-misc-unsafe-memory-access=allow"));
    flags.addAll(CompilerFlags.all());
    flags.addAll(HEAP);
    Process child =
        ChildJvm.builder(flags, Metered.class, arguments)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    Jobs.onStepThread(() -> {
      try (PrintStream turns = new PrintStream(child.getOutputStream(), true)) {
        compare(arguments, turns, child.inputReader());
      }
      return 0;
    });
  }

  /** For each line that it reads, runs once and prints the nanoseconds and the fuel. */
  static final class Metered {
    private Metered() {}

    static void main(String[] arguments) {
      Jobs.onStepThread(() -> {
        LongSupplier metered = metered(arguments);
        while (IO.readln() != null) {
          long startNanos = cpuNanos();
          long fuel = metered.getAsLong();
          IO.println((cpuNanos() - startNanos) + " " + fuel);
        }
        return 0;
      });
    }
  }

  private static void compare(String[] arguments, PrintStream turns, BufferedReader answers)
      throws Exception {
    Supplier<Object> plain = plain(arguments);
    long warmAtNanos = cpuNanos() + WARM_UP_NANOS;
    for (int run = 0; run < WARM_UPS || cpuNanos() < warmAtNanos; run++) {
      Object _ = plain.get();
      turns.println();
      String _ = answers.readLine();
    }
    double[] ratios = new double[RUNS];
    long fuel = 0;
    double meteredMillis = Double.MAX_VALUE;
    double plainMillis = Double.MAX_VALUE;
    for (int run = 0; run < RUNS; run++) {
      long startNanos = cpuNanos();
      Object _ = plain.get();
      long plainNanos = cpuNanos() - startNanos;
      turns.println();
      String[] answer = answers.readLine().split(" ", 2);
      long meteredNanos = Long.parseLong(answer[0]);
      fuel = Long.parseLong(answer[1]);
      ratios[run] = (double) meteredNanos / plainNanos;
      plainMillis = Math.min(plainMillis, plainNanos / 1e6);
      meteredMillis = Math.min(meteredMillis, meteredNanos / 1e6);
    }
    Arrays.sort(ratios);
    System.out.printf(
        "%-40s %.2fx plain (%.2f to %.2f), at best %.1f ms against %.1f, %.1f million fuel per ms%n",
        isKernel(arguments) ? arguments[1] : String.join(" ", arguments),
        ratios[RUNS / 2],
        ratios[0],
        ratios[RUNS - 1],
        meteredMillis,
        plainMillis,
        fuel / meteredMillis / 1e6);
  }

  private static Supplier<Object> plain(String[] arguments) throws Exception {
    if (isKernel(arguments)) {
      Function<String, Object> kernels = Jobs.plain(kernels(arguments));
      return () -> kernels.apply(arguments[1]);
    }
    return PlainRun.of(example(arguments), exampleArguments(arguments))::run;
  }

  /** Each call gives the fuel of one run. */
  private static LongSupplier metered(String[] arguments) throws Exception {
    if (isKernel(arguments)) {
      JobCode code = JobCode.load(Jobs.jar(kernels(arguments)), () -> {});
      Meter meter = code.installMeter(Jobs::outOfFuel, _ -> {});
      return () -> Jobs.step(code, meter, arguments[1], Jobs.FUEL).fuel();
    }
    JobPackage job = example(arguments);
    Program program = Program.load(job.jar(), job.inputs());
    return () -> SequentialRun.run(program, job.root(), Limits.STANDARD, System.err).fuel();
  }

  private static boolean isKernel(String[] arguments) {
    return arguments[0].endsWith(".txt");
  }

  private static Map<String, byte[]> kernels(String[] arguments) throws IOException {
    return Jobs.compile(Files.readString(Path.of(arguments[0])));
  }

  private static JobPackage example(String[] arguments) throws IOException, RefusedJob {
    Path cache = Files.createDirectories(Path.of("runtime", "target", "benchmark"));
    return JobPackage.prepare(Path.of(arguments[0]), exampleArguments(arguments), List.of(), cache);
  }

  private static List<String> exampleArguments(String[] arguments) {
    return List.of(arguments).subList(1, arguments.length);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
