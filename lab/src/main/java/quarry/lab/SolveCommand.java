package quarry.lab;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.lab.solvers.Solver;

@Command(
    name = "solve",
    description = "Time Tsp, Score or Perft as plain Java, with no runtime and no grid.")
final class SolveCommand implements Runnable {
  @Parameters(arity = "2..*", paramLabel = "EXAMPLE ARGS", description = "Such as Tsp 34 2.")
  List<String> words = List.of();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Each has a table of its own, and all share the bound (default: 1).")
  int threads = 1;

  @Mixin Output output;

  @Override
  public void run() {
    Problem.requireRange("--threads", threads, 1, 256);
    Solver solver;
    try {
      solver =
          Solver.of(words.getFirst(), words.subList(1, words.size()))
              .orElseThrow(() -> Problem.usage("there are solvers for Tsp, Score and Perft"));
    } catch (NumberFormatException | IndexOutOfBoundsException | NegativeArraySizeException e) {
      throw Problem.usage("give the arguments of examples/" + words.getFirst() + ".java");
    }
    var process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startCpuNanos = process.getProcessCpuTime();
    long startNanos = System.nanoTime();
    // No thread is added for one that waits, since it would bring another table.
    try (var pool =
        new ForkJoinPool(
            threads,
            ForkJoinPool.defaultForkJoinWorkerThreadFactory,
            null,
            false,
            threads,
            threads,
            0,
            _ -> true,
            1,
            TimeUnit.HOURS)) {
      long value = pool.submit(() -> solver.solve(threads > 1)).join();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      double cpuSeconds = (process.getProcessCpuTime() - startCpuNanos) / 1e9;
      output.answer(
          Map.of("value", value, "seconds", seconds, "cpu_s", cpuSeconds),
          "%d, in %.1f s and %.1f s of CPU time".formatted(value, seconds, cpuSeconds));
    }
  }
}
