package quarry.peer.workers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import quarry.core.job.Job;
import quarry.runtime.job.JobPackage;

/**
 * What a new researcher's worker costs on Linux, and the rewriter with it. Each researcher gets a
 * first result of the given job, and then 3 s of steps in a second job. See scripts/bench-starts.
 */
public final class StartsBenchmark {
  private static final int RESEARCHERS = Integer.getInteger("researchers", 7);
  private static final List<String> STEPS = List.of("skewed", "60", "50");
  private static final List<String> THREADS = List.of("java", "step", "C1", "C2", "VM Thread");

  /** Compilers go on for a while after the result that set them off. */
  private static final Duration SETTLING = Duration.ofMillis(300);

  private final Map<String, List<Long>> figures = new LinkedHashMap<>();

  private final Set<ProcessHandle> known = new HashSet<>();
  private long rewriterMillis;

  private StartsBenchmark() {}

  /** Takes a folder for scratch files, a job and its arguments. */
  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    Path cache = folder.resolve("cache");
    List<String> words = List.of(args).subList(2, args.length);
    JobPackage first = JobPackage.prepare(Path.of(args[1]), words, List.of(), cache);
    JobPackage second = JobPackage.prepare(Path.of("examples/Tree.java"), STEPS, List.of(), cache);
    String[] flags =
        Stream.of(System.getProperty("flags", "").split(" ", -1))
            .filter(flag -> !flag.isEmpty())
            .toArray(String[]::new);
    StartsBenchmark benchmark = new StartsBenchmark();
    try (LonePeer peer = new LonePeer(folder, 2048, flags)) {
      for (int i = 0; i < RESEARCHERS; i++) {
        peer.researcher = LonePeer.researcher(i);
        benchmark.measure(peer, first, second);
      }
    }
    System.out.printf("%-36s %7s %7s %7s %7s%n", "", "first", "median", "least", "most");
    benchmark.figures.forEach((name, all) -> {
      long earliest = all.getFirst();
      all.sort(null);
      System.out.printf(
          "%-36s %7d %7d %7d %7d%n",
          name, earliest, all.get(all.size() / 2), all.getFirst(), all.getLast());
    });
  }

  private void measure(LonePeer peer, JobPackage first, JobPackage second) throws Exception {
    Job job = peer.job(first);
    long beganNanos = System.nanoTime();
    var _ = peer.valueOf(peer.await(peer.solve(job)));
    note("first result: wall ms", (System.nanoTime() - beganNanos) / 1_000_000);
    ProcessHandle worker =
        Children.with(".Worker").stream().filter(known::add).findFirst().orElseThrow();
    Map<String, Long> before = settle("first result", worker, Map.of());
    if (!Boolean.getBoolean("firstOnly")) {
      // Its idle second slot has each step cut at once, as in a grid with idle cores.
      Job tree = peer.job(second);
      var _ = peer.valueOf(peer.await(peer.solve(tree)));
      for (LonePeer.Ran ran : peer.log.subList(peer.log.size() - 20, peer.log.size())) {
        peer.check(tree, ran);
      }
      var _ = settle("then steps", worker, before);
    }
  }

  private Map<String, Long> settle(String phase, ProcessHandle worker, Map<String, Long> before)
      throws IOException, InterruptedException {
    Thread.sleep(SETTLING);
    Path process = Path.of("/proc/" + worker.pid());
    Map<String, Long> millis = cpuMillis(process);
    millis.put("worker", LonePeer.cpuTime(worker).toMillis());
    long rewriterBefore = rewriterMillis;
    rewriterMillis = 0;
    long rewriterMegabytes = 0;
    for (ProcessHandle rewriter : Children.with(".SharedRewriter")) {
      rewriterMillis += LonePeer.cpuTime(rewriter).toMillis();
      rewriterMegabytes += megabytes(Path.of("/proc/" + rewriter.pid()), "Rss:");
    }
    note(phase + ": CPU ms, rewriter", rewriterMillis - rewriterBefore);
    for (String name : Stream.concat(Stream.of("worker"), THREADS.stream()).toList()) {
      note(
          phase + ": CPU ms, " + name,
          millis.getOrDefault(name, 0L) - before.getOrDefault(name, 0L));
    }
    note(phase + ": resident MB", megabytes(process, "Rss:"));
    note(phase + ": private MB", megabytes(process, "Anonymous:"));
    note(phase + ": rewriter's resident MB", rewriterMegabytes);
    return millis;
  }

  private static Map<String, Long> cpuMillis(Path process) throws IOException {
    Map<String, Long> millis = new HashMap<>();
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          long nanos =
              Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
          THREADS.stream()
              .filter(name::startsWith)
              .forEach(kind -> millis.merge(kind, nanos / 1_000_000, Long::sum));
        } catch (NoSuchFileException ended) {
          // It still counts in the process's time.
        }
      }
    }
    return millis;
  }

  private static long megabytes(Path process, String field) throws IOException {
    return Files.readAllLines(process.resolve("smaps_rollup")).stream()
            .filter(line -> line.startsWith(field))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum()
        >> 10;
  }

  private void note(String name, long value) {
    figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }
}
