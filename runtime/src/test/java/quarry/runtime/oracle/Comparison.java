package quarry.runtime.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.engine.RandomCuts;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.StepThread;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;

/**
 * One job as {@code quarry run} ends it, and as other ways of cutting it into steps do.
 *
 * @param otherwise each way that ends it differently
 */
public record Comparison(Ending underRun, Map<String, Ending> otherwise) {
  private static final List<String> STOPS = List.of("mistake", "forbidden", "limit");
  private static final Pattern LINE = Pattern.compile("\\.(java|kt):\\d+");

  /**
   * How to cut a job.
   *
   * @param stepCalls for each run on one thread, the calls after which a step ends
   * @param crowds runs on several workers that cut at random, and check each step
   */
  public record Cuts(List<Integer> stepCalls, int crowds) {
    public static final Cuts FEW = new Cuts(List.of(1, 3), 0);
    public static final Cuts MANY = new Cuts(List.of(1, 2, 3, 5, 8, 13, 40), 4);
  }

  public static Comparison of(Path job, Cuts cuts) throws IOException {
    try {
      JobPackage prepared = TestJobs.prepare(job);
      Program program = TestJobs.load(prepared);
      return TestJobs.onStepThread(() -> of(program, prepared, cuts));
    } catch (RefusedJob e) {
      return new Comparison(new Ending.Refusal(String.valueOf(e.getMessage())), Map.of());
    }
  }

  private static Comparison of(Program program, JobPackage job, Cuts cuts) {
    Outcome whole = run(program, job, Limits.STANDARD.stepCalls());
    Map<String, Outcome> others = new LinkedHashMap<>();
    for (int calls : cuts.stepCalls) {
      others.put("steps of " + calls + " calls", run(program, job, calls));
    }
    for (int seed = 0; seed < cuts.crowds; seed++) {
      others.put("crowd " + seed, RandomCuts.solve(program, job.root(), seed));
    }
    Map<String, Ending> otherwise = new LinkedHashMap<>();
    others.forEach((way, outcome) -> {
      if (!outcome.equals(whole)) {
        otherwise.put(way, Ending.of(outcome));
      }
    });
    return new Comparison(Ending.of(whole), otherwise);
  }

  private static Outcome run(Program program, JobPackage job, long stepCalls) {
    Limits limits = new Limits(stepCalls, Limits.STANDARD.taskFuel());
    return SequentialRun.run(program.with(new Memory()), job.root(), limits, TestJobs.SILENT)
        .outcome();
  }

  /**
   * How the {@link Oracle} ends a source file, a folder or a jar. A jar that has marked fields must
   * be compiled from {@link Marks#lifted} sources.
   */
  public static Ending underOracle(Path job) throws IOException, RefusedJob {
    byte[] jar = TestJobs.jarOf(lifted(job));
    var task =
        new FutureTask<>(
            () -> Ending.ofObject(Oracle.valueOf(jar, Collections.emptySortedMap(), List.of())));
    new StepThread(task, "oracle").start();
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable thrown = Optional.ofNullable(e.getCause()).orElse(e);
      String where = " at " + Stream.of(thrown.getStackTrace()).limit(3).toList();
      return new Ending.Failure(thrown.getClass().getName(), thrown.getMessage() + where);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Path lifted(Path job) throws IOException {
    if (job.toString().endsWith(".jar")) {
      return job;
    }
    Path copy = TestJobs.newFolder().resolve(job.getFileName());
    try (Stream<Path> files = Files.walk(job)) {
      for (Path file : files.toList()) {
        Path to = copy.resolve(job.relativize(file));
        if (file.toString().endsWith(".java")) {
          Files.writeString(to, Marks.lifted(Files.readString(file)));
        } else {
          Files.copy(file, to);
        }
      }
    }
    return copy;
  }

  /** Whether it has the same value under the oracle, or the same class of exception. */
  public boolean agreesWith(Ending underOracle) {
    return underRun.equals(underOracle)
        || (underRun instanceof Ending.Failure ours
            && underOracle instanceof Ending.Failure theirs
            && ours.kind().equals(theirs.kind()));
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
