package quarry.lab.clients;

import static quarry.lab.clients.BusyCores.await;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.grid.Examples;
import quarry.lab.script.Recipe;
import quarry.lab.solvers.Solver;
import quarry.model.Malformed;
import quarry.peer.client.Draft;
import quarry.peer.client.JobJson;
import quarry.peer.client.Json;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.PlainRun;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.sim.history.History.State;
import quarry.wire.Outcome;

/** The examples themselves, timed as plain Java with as many cores busy as the fleet has here. */
public final class ComputingJobs implements Jobs {
  private static final Recipe LEAF_SAMPLE = Recipe.tree("binary", 20, 25);

  /** A job shorter than this is timed again, so that compiling does not pass for work. */
  private static final long SHORT_MS = 1000;

  private static final int SHORTENED_TIMES = 100;

  /** Plain Java's sine may differ in its last bit from the strict one that jobs get. */
  private static final double LAST_BITS = 1e-9;

  private record Timed(@Nullable Object value, double cpuMs) {}

  private record Traced(@Nullable Object value, long spanMs, long longestTaskMs) {}

  /** Waits for the runs that it has queued. */
  private interface Pending {
    Solved get() throws IOException, InterruptedException;
  }

  private final int collusion;
  private final int cores;
  private final Path folder;
  private final Map<String, PlainRun> loaded = new HashMap<>();

  public ComputingJobs(int collusion, int cores, Path folder) {
    this.collusion = collusion;
    this.cores = cores;
    this.folder = folder;
  }

  @Override
  public Map<Recipe, Solved> solve(Collection<Recipe> recipes)
      throws IOException, InterruptedException, RefusedJob {
    Map<Recipe, JobPackage> packages = new LinkedHashMap<>();
    for (Recipe recipe :
        recipes.stream().sorted(Comparator.comparingLong(Recipe::nominalMs).reversed()).toList()) {
      packages.put(recipe, prepare(recipe));
    }
    Map<Recipe, Solved> solved = new HashMap<>();
    try (BusyCores busy = new BusyCores(cores)) {
      Map<Recipe, Pending> pending = new HashMap<>();
      PlainRun leaves = plain(LEAF_SAMPLE);
      Future<Timed> sample = busy.submit(() -> time(leaves));
      for (Map.Entry<Recipe, JobPackage> job : packages.entrySet()) {
        pending.put(job.getKey(), queue(job.getKey(), job.getValue(), sample, busy));
      }
      busy.fill();
      for (Map.Entry<Recipe, Pending> job : pending.entrySet()) {
        solved.put(job.getKey(), job.getValue().get());
      }
    }
    return solved;
  }

  @Override
  public String text(Outcome outcome) {
    try {
      return outcome.hasFailure()
          ? JobJson.headline(outcome.getFailure())
          : Json.write(PlainValues.decode(outcome.getValue()));
    } catch (Malformed e) {
      return "bytes that are no value";
    }
  }

  @Override
  public String method() {
    return ("Answers, CPU times and critical paths are from plain Java, unmetered, with %d cores"
            + " busy; the leaves of Tree, Game and Chain are timed on a sample.")
        .formatted(cores);
  }

  private Pending queue(Recipe recipe, JobPackage job, Future<Timed> leafSample, BusyCores busy)
      throws IOException, RefusedJob {
    Draft draft = Draft.of(job, "", collusion);
    Callable<Outcome> sandboxed = () -> SequentialRun.run(job, System.err).outcome();
    if (recipe.needsSandbox()) {
      Future<Solved> run =
          busy.submit(() -> {
            long startNanos = System.nanoTime();
            Outcome outcome = sandboxed.call();
            State state = outcome.hasFailure() ? State.FAILED : State.DONE;
            long ms = (System.nanoTime() - startNanos) / 1_000_000;
            return new Solved(draft, state, text(outcome), ms, 0, 0);
          });
      return () -> await(run);
    } else if (recipe.isSearch()) {
      Solver solver = Solver.of(recipe.example(), recipe.args()).orElse(null);
      PlainRun run = plain(recipe);
      Future<Timed> timed = busy.submit(() -> solver == null ? time(run) : time(solver));
      return () -> {
        Timed plain = await(timed);
        return new Solved(
            draft, State.DONE, Json.write(plain.value()), Math.round(plain.cpuMs()), 0, 0);
      };
    } else if (recipe.hasLeafMs()) {
      // Only a run tells how many leaves a game visits.
      PlainRun run =
          plain(
              recipe.isTree()
                  ? Recipe.tree(recipe.shape(), recipe.leaves(), 0)
                  : recipe.shortened(SHORTENED_TIMES));
      Future<Timed> shortened = busy.submit(() -> time(run));
      return () -> scaleUp(recipe, draft, await(shortened), await(leafSample));
    }
    PlainRun run = plain(recipe);
    Future<Outcome> strict = givesDouble(run) ? busy.submit(sandboxed) : null;
    Future<Timed> timed = busy.submit(() -> time(run));
    Future<Traced> traced = busy.submit(() -> trace(run));
    return () -> {
      Timed plain = await(timed);
      Traced tasks = await(traced);
      String result = strict == null ? Json.write(tasks.value()) : text(await(strict));
      boolean agree =
          plain.value() instanceof Double real
              ? Math.abs(Double.parseDouble(result) - real) <= LAST_BITS * Math.abs(real)
              : Json.write(plain.value()).equals(result);
      if (!agree) {
        throw new IOException(recipe + " gives " + result + ", and plain Java " + plain.value());
      }
      long cpuMs = Math.round(plain.cpuMs());
      return new Solved(draft, State.DONE, result, cpuMs, tasks.spanMs(), tasks.longestTaskMs());
    };
  }

  /** A leaf's arithmetic is in proportion to its length, and does not change the answer. */
  private static Solved scaleUp(Recipe recipe, Draft draft, Timed shortened, Timed leafSample) {
    double leafCost = leafSample.cpuMs() / LEAF_SAMPLE.nominalMs();
    double cpuMs =
        recipe.isTree()
            ? shortened.cpuMs() + recipe.nominalMs() * leafCost
            : shortened.cpuMs() * SHORTENED_TIMES;
    return new Solved(
        draft,
        State.DONE,
        Json.write(shortened.value()),
        Math.round(cpuMs),
        Math.round(leafCost * recipe.pathLeaves() * recipe.leafMs()),
        Math.round(leafCost * recipe.leafMs()));
  }

  private static boolean givesDouble(PlainRun run) {
    return Stream.of(run.root().getClass().getGenericInterfaces())
        .anyMatch(type -> type.getTypeName().equals("quarry.api.Task<java.lang.Double>"));
  }

  private static Traced trace(PlainRun run) {
    PathClock clock = new PathClock();
    Object value = run.run(clock);
    return new Traced(value, clock.read() / 1_000_000, clock.longestNanos() / 1_000_000);
  }

  private static Timed time(PlainRun run) throws ReflectiveOperationException {
    Timed first = timeOnce(run);
    return first.cpuMs() > SHORT_MS
        ? first
        : new Timed(first.value(), Math.min(first.cpuMs(), timeOnce(run).cpuMs()));
  }

  private static Timed time(Solver solver) {
    long beforeNanos = PathClock.threadCpuNanos();
    long value = solver.solve(false);
    return new Timed(value, (PathClock.threadCpuNanos() - beforeNanos) / 1e6);
  }

  /** The job's own sequential program if it has one, or else its tasks as plain recursion. */
  private static Timed timeOnce(PlainRun run) throws ReflectiveOperationException {
    Optional<Method> program =
        Stream.of(run.root().getClass().getMethods())
            .filter(method -> method.getName().equals("plain"))
            .findFirst();
    long beforeNanos = PathClock.threadCpuNanos();
    Object value = program.isPresent() ? program.get().invoke(run.root()) : run.run();
    return new Timed(value, (PathClock.threadCpuNanos() - beforeNanos) / 1e6);
  }

  private PlainRun plain(Recipe recipe) throws IOException, RefusedJob {
    PlainRun earlier = loaded.get(recipe.example());
    PlainRun run =
        earlier == null ? PlainRun.of(prepare(recipe), recipe.args()) : earlier.with(recipe.args());
    loaded.put(recipe.example(), run);
    return run;
  }

  private JobPackage prepare(Recipe recipe) throws IOException, RefusedJob {
    return JobPackage.prepare(
        Examples.extract(recipe.example(), folder), recipe.args(), List.of(), folder);
  }
}
