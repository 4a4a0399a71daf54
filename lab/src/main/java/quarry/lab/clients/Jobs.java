package quarry.lab.clients;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import quarry.lab.script.Recipe;
import quarry.peer.client.Draft;
import quarry.runtime.job.RefusedJob;
import quarry.sim.history.History;
import quarry.sim.history.History.State;
import quarry.wire.Outcome;

/** Turns recipes into jobs, and finds their answers and costs with no grid. */
public interface Jobs {
  /** The result is in the form of {@link #text}. */
  record Solved(
      Draft draft,
      State state,
      String result,
      long cpuMs,
      long criticalPathMs,
      long longestTaskMs) {
    History.Plan plan(String name, String researcher) {
      int collusion = draft.body().getCollusion();
      return new History.Plan(
          name, researcher, state, result, collusion, cpuMs, criticalPathMs, longestTaskMs);
    }
  }

  Map<Recipe, Solved> solve(Collection<Recipe> recipes)
      throws IOException, InterruptedException, RefusedJob;

  String text(Outcome outcome);

  /** How the answers and costs were found, for the report. */
  String method();
}
