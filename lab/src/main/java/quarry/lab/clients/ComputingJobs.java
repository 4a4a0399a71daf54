package quarry.lab.clients;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.cli.grid.Examples;
import quarry.lab.script.Recipe;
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

/** The examples themselves, timed as plain Java on one thread while nothing else runs. */
public final class ComputingJobs implements Jobs {
  private static final Recipe LEAF_SAMPLE = Recipe.tree("binary", 20, 25);

  /** A job shorter than this is timed again, so that compiling does not pass for work. */
  private static final long SHORT_MS = 1000;

  private static final int SHORTENED_TIMES = 100;

  private record Timed(@Nullable Object value, double cpuMs) {}

  private final int collusion;
  private final Path folder;

  public ComputingJobs(int collusion, Path folder) {
    this.collusion = collusion;
    this.folder = folder;
  }

  @Override
  public Map<Recipe, Solved> solve(Collection<Recipe> recipes) throws IOException, RefusedJob {
    boolean sampled = recipes.stream().anyMatch(Recipe::hasLeafMs);
    double leafCost = sampled ? time(LEAF_SAMPLE).cpuMs() / LEAF_SAMPLE.nominalMs() : 0;
    Map<Recipe, Solved> solved = new HashMap<>();
    for (Recipe recipe : recipes) {
      solved.put(recipe, recipe.hasLeafMs() ? solveFromSample(recipe, leafCost) : solve(recipe));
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
    return "Answers and CPU times are from plain Java, unmetered, on one thread; the leaves of"
        + " Tree, Game and Chain are timed on a sample. But for Chain, a critical path is taken as"
        + " one leaf, so slowdown errs high.";
  }

  private Solved solve(Recipe recipe) throws IOException, RefusedJob {
    JobPackage job = prepare(recipe);
    if (recipe.needsSandbox()) {
      Outcome outcome = SequentialRun.run(job, System.err).outcome();
      State state = outcome.hasFailure() ? State.FAILED : State.DONE;
      return new Solved(Draft.of(job, "", collusion), state, text(outcome), 0, 0);
    }
    Timed plain = time(recipe);
    // Plain Java's sine may differ in its last bit from the strict one that jobs get.
    String result =
        plain.value() instanceof Double
            ? text(SequentialRun.run(job, System.err).outcome())
            : Json.write(plain.value());
    return new Solved(Draft.of(job, "", collusion), result, Math.round(plain.cpuMs()), 0);
  }

  /** A leaf's arithmetic is in proportion to its length, and does not change the answer. */
  private Solved solveFromSample(Recipe recipe, double leafCost) throws IOException, RefusedJob {
    // Only a run tells how many leaves a game visits.
    Timed sample =
        time(
            recipe.isTree()
                ? Recipe.tree(recipe.shape(), recipe.leaves(), 0)
                : recipe.shortened(SHORTENED_TIMES));
    double cpuMs =
        recipe.isTree()
            ? sample.cpuMs() + recipe.nominalMs() * leafCost
            : sample.cpuMs() * SHORTENED_TIMES;
    return new Solved(
        Draft.of(prepare(recipe), "", collusion),
        Json.write(sample.value()),
        Math.round(cpuMs),
        Math.round(leafCost * recipe.pathLeaves() * recipe.leafMs()));
  }

  private Timed time(Recipe recipe) throws IOException, RefusedJob {
    PlainRun run = PlainRun.of(prepare(recipe), recipe.args());
    Timed first = time(run);
    return first.cpuMs() > SHORT_MS
        ? first
        : new Timed(first.value(), Math.min(first.cpuMs(), time(run).cpuMs()));
  }

  private static Timed time(PlainRun run) {
    long beforeNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Object value = run.run();
    long afterNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    return new Timed(value, (afterNanos - beforeNanos) / 1e6);
  }

  private JobPackage prepare(Recipe recipe) throws IOException, RefusedJob {
    return JobPackage.prepare(
        Examples.extract(recipe.example(), folder), recipe.args(), List.of(), folder);
  }
}
