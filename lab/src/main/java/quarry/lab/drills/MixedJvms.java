package quarry.lab.drills;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.Researcher;
import quarry.lab.script.Recipe;
import quarry.model.Hash;
import quarry.runtime.engine.Limits;
import quarry.runtime.job.RefusedJob;
import quarry.sim.history.History.State;

/**
 * Has every kind of JVM run leaves that end in values, in failures, and just either side of the
 * limit on fuel. One that disagreed with the others would be shunned, or change a result.
 */
final class MixedJvms {
  static final List<String> ENDS = List.of("text", "thrown", "fault", "depth");

  private static final int LEAVES = 24;
  private static final int MOST_JOBS_OF_A_KIND = 20;

  private MixedJvms() {}

  static void play(Stage stage) throws IOException, InterruptedException, RefusedJob {
    long most = mostThatCanBeBurnt(stage);
    stage.scriptEnded().await();
    for (String end : ENDS) {
      // So much that no leaf runs inside its parent's step.
      runOnEveryJvm(stage, end, Recipe.quirks(end, LEAVES, 2_000_000_000L), stateAfter(end));
    }
    runOnEveryJvm(stage, "within_fuel", Recipe.quirks("false", LEAVES, most), State.DONE);
    runOnEveryJvm(stage, "past_fuel", Recipe.quirks("false", LEAVES, most + 1), State.FAILED);
  }

  static State stateAfter(String end) {
    return end.equals("text") ? State.DONE : State.FAILED;
  }

  /** One more is two more units of fuel, out of three trillion. */
  private static long mostThatCanBeBurnt(Stage stage)
      throws IOException, InterruptedException, RefusedJob {
    long fits = 0;
    long fails = Limits.STANDARD.taskFuel();
    while (fails - fits > 1) {
      long burn = (fits + fails) / 2;
      if (stage.solve(Recipe.quirks("false", 1, burn)).state() == State.DONE) {
        fits = burn;
      } else {
        fails = burn;
      }
    }
    return fits;
  }

  /** Nobody can say where a leaf runs, so the job is repeated until each JVM has had one. */
  private static void runOnEveryJvm(Stage stage, String name, Recipe recipe, State state)
      throws IOException, InterruptedException, RefusedJob {
    Jobs.Solved job = stage.solve(recipe);
    if (job.state() != state) {
      throw new IOException("with no grid, " + recipe + " gives " + job.result());
    }
    stage
        .log()
        .accept(name + ": " + job.result().substring(0, Math.min(200, job.result().length())));
    long[] leaves = new long[stage.script().workerFlags().size()];
    for (int i = 0; i < MOST_JOBS_OF_A_KIND && Arrays.stream(leaves).anyMatch(n -> n == 0); i++) {
      try (Researcher researcher = stage.through(stage.peers())) {
        Hash id = stage.save(researcher, job, stage.sign(job));
        stage.follow(researcher, id);
        for (int peer : stage.peers()) {
          leaves[peer % leaves.length] +=
              stage.fleet().runsOf(peer, id).stream()
                  .filter(run -> run.finished() && run.step().depth() > 0)
                  .count();
        }
      }
    }
    stage.findings().add("fewest_runs_" + name, Arrays.stream(leaves).min().orElseThrow());
  }
}
