package quarry.lab.clients;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import quarry.core.blobs.Chunks;
import quarry.lab.script.Recipe;
import quarry.peer.client.Draft;
import quarry.sim.history.History;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Oracle;
import quarry.sim.jobs.Shape;
import quarry.wire.Outcome;
import quarry.wire.Submission;

/** Stands the simulator's jobs in for the examples, for fleets with more slots than cores. */
public final class WaitingJobs implements Jobs {
  private static final int LEAF_MS = 50;

  /** As large as a small job's jar, so that fetching it costs the same. */
  private static final ByteString CODE = ByteString.copyFrom(new byte[8192]);

  private final int collusion;

  public WaitingJobs(int collusion) {
    this.collusion = collusion;
  }

  @Override
  public Map<Recipe, Solved> solve(Collection<Recipe> recipes) {
    return recipes.stream().collect(Collectors.toMap(recipe -> recipe, this::solve));
  }

  @Override
  public String text(Outcome outcome) {
    return HexFormat.of().formatHex(outcome.toByteArray());
  }

  @Override
  public String method() {
    return "TASKS WAIT INSTEAD OF COMPUTING: the jobs are the simulator's, and no worker runs.";
  }

  private Solved solve(Recipe recipe) {
    JobSpec spec = standIn(recipe);
    Oracle.Answer answer = spec.answer();
    Submission.Body body =
        Submission.Body.newBuilder()
            .setCode(Chunks.split("code", CODE).blob())
            .setRoot(spec.root())
            .setCollusion(collusion)
            .setTitle(recipe.toString())
            .build();
    return new Solved(
        new Draft(body, Map.of(Chunks.hash(CODE), CODE)),
        History.State.DONE,
        text(answer.outcome()),
        answer.cpuUs() / 1000,
        answer.criticalPathUs() / 1000,
        0);
  }

  public static JobSpec standIn(Recipe recipe) {
    if (recipe.isTree()) {
      Shape shape = Shape.valueOf(recipe.shape().toUpperCase(Locale.ROOT));
      return JobSpec.of(shape, recipe.leaves(), recipe.leafMs());
    }
    Shape shape = recipe.example().equals("ConnectFour") ? Shape.GAME : Shape.BINARY;
    return JobSpec.of(shape, (int) Math.max(1, recipe.nominalMs() / LEAF_MS), LEAF_MS);
  }
}
