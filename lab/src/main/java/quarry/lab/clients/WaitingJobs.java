package quarry.lab.clients;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import quarry.core.blobs.Chunks;
import quarry.lab.script.Recipe;
import quarry.model.Hash;
import quarry.model.inputs.InputData;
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
    return solve(standIn(recipe), recipe.toString(), CODE, InputData.NONE);
  }

  Solved solve(JobSpec spec, String title, ByteString code, InputData inputs) {
    Chunks.Split split = Chunks.split("code", code);
    Map<Hash, ByteString> chunks =
        split.chunks().stream().collect(Collectors.toMap(Chunks::hash, chunk -> chunk));
    Oracle.Answer answer = spec.answer();
    Submission.Body.Builder body =
        Submission.Body.newBuilder()
            .setCode(split.blob())
            .setRoot(spec.root())
            .setCollusion(collusion)
            .setTitle(title);
    if (inputs.tree().hasRoot()) {
      body.setInputTree(inputs.tree());
    }
    return new Solved(
        new Draft(body.build(), chunks, inputs),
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
    List<String> args = recipe.args();
    return switch (recipe.example()) {
      case "ConnectFour", "Duel" -> even(Shape.GAME, recipe);
      case "Funnel" -> split(Shape.SKEWED, recipe, args.get(1)).withDepth(number(args.get(0)));
      case "Cubature" -> even(Shape.SKEWED, recipe);
      case "Tune" -> even(Shape.ROUNDS, recipe).withDepth(number(args.get(0)));
      case "Bootstrap" -> split(Shape.WIDE, recipe, args.get(1));
      case "Outbreaks" -> heavyTail(recipe);
      default -> even(Shape.BINARY, recipe);
    };
  }

  private static JobSpec even(Shape shape, Recipe recipe) {
    return JobSpec.of(shape, (int) Math.max(1, recipe.nominalMs() / LEAF_MS), LEAF_MS);
  }

  private static JobSpec split(Shape shape, Recipe recipe, String leaves) {
    long leafMs = Math.max(1, Math.round((double) recipe.nominalMs() / number(leaves)));
    return JobSpec.of(shape, number(leaves), (int) leafMs);
  }

  private static JobSpec heavyTail(Recipe recipe) {
    int leaves = number(recipe.args().get(0));
    long most = Long.parseLong(recipe.args().get(2)) / Long.parseLong(recipe.args().get(1));
    JobSpec unit = JobSpec.of(Shape.WIDE, leaves, 1).withTailUpToMs((int) most);
    int leastUs = (int) (1e6 * recipe.nominalMs() / leaves / unit.meanLeafUs());
    return new JobSpec(Shape.WIDE, leaves, unit.depth(), leastUs, (int) (leastUs * most), 0);
  }

  private static int number(String word) {
    return Integer.parseInt(word);
  }
}
