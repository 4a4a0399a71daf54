package quarry.runtime.oracle;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.jar.JarInputStream;
import java.util.jar.JarOutputStream;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.engine.RandomCuts;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.Task;

/**
 * One job as {@code quarry run} ends it, and as other ways of running it do.
 *
 * @param otherwise each way that ends it differently
 */
public record Runs(Ending underRun, Map<String, Ending> otherwise) {
  private static final List<String> STOPS = List.of("mistake", "forbidden", "limit");
  private static final Pattern LINE = Pattern.compile("\\.(java|kt):\\d+");

  /**
   * How else to run a job.
   *
   * @param stepCalls for each run on one thread, the calls after which a step ends
   * @param crowds runs on several workers that cut at random, and check each step
   * @param withoutAnalyses whether to load it again with each analysis saying "maybe"
   */
  public record Ways(List<Integer> stepCalls, int crowds, boolean withoutAnalyses) {
    public static final Ways FEW = new Ways(List.of(1, 3), 0, false);
    public static final Ways MANY = new Ways(List.of(1, 2, 3, 5, 8, 13, 40), 4, true);
  }

  public static Runs of(byte[] jar, Ways ways) throws IOException {
    Runs runs = ofCuts(jar, ways);
    if (ways.withoutAnalyses) {
      Runs slow = ofCuts(withoutAnalyses(jar), Ways.FEW);
      slow.otherwise.forEach((way, end) -> runs.otherwise.put("no analyses, " + way, end));
      if (!slow.underRun.equals(runs.underRun)) {
        runs.otherwise.put("no analyses", slow.underRun);
      }
    }
    return runs;
  }

  private static Runs ofCuts(byte[] jar, Ways ways) {
    try {
      return TestJobs.withRoot(jar, (program, root) -> ofCuts(program, root, ways));
    } catch (RefusedJob e) {
      return new Runs(new Ending.Refusal(String.valueOf(e.getMessage())), new LinkedHashMap<>());
    }
  }

  private static Runs ofCuts(Program program, Task root, Ways ways) {
    Outcome whole = run(program, root, Limits.STANDARD.stepCalls());
    Map<String, Outcome> others = new LinkedHashMap<>();
    for (int calls : ways.stepCalls) {
      others.put("steps of " + calls + " calls", run(program, root, calls));
    }
    for (int seed = 0; seed < ways.crowds; seed++) {
      others.put("crowd " + seed, RandomCuts.solve(program, root, seed));
    }
    Map<String, Ending> otherwise = new LinkedHashMap<>();
    others.forEach((way, outcome) -> {
      if (!outcome.equals(whole)) {
        otherwise.put(way, Ending.of(outcome));
      }
    });
    return new Runs(Ending.of(whole), otherwise);
  }

  private static Outcome run(Program program, Task root, long stepCalls) {
    Limits limits = new Limits(stepCalls, Limits.STANDARD.taskFuel());
    return SequentialRun.run(program.with(new Memory()), root, limits, TestJobs.SILENT).outcome();
  }

  private static byte[] withoutAnalyses(byte[] jar) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var in = new JarInputStream(new ByteArrayInputStream(jar))) {
      in.getManifest().getMainAttributes().putValue("Quarry-Analyses", "off");
      try (var out = new JarOutputStream(bytes, in.getManifest())) {
        for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
          out.putNextEntry(entry);
          in.transferTo(out);
        }
      }
    }
    return bytes.toByteArray();
  }

  /** Whether the runtime ended it, where the job neither gave a value nor threw. */
  public boolean isStopped() {
    return underRun instanceof Ending.Refusal
        || (underRun instanceof Ending.Failure failure && STOPS.contains(failure.kind()));
  }

  public boolean namesALine() {
    return complaint().filter(LINE.asPredicate()).isPresent();
  }

  /** Why it has no value. */
  public Optional<String> complaint() {
    return switch (underRun) {
      case Ending.Value _ -> Optional.empty();
      case Ending.Failure failure -> Optional.of(failure.message());
      case Ending.Refusal refusal -> Optional.of(refusal.message());
    };
  }
}
