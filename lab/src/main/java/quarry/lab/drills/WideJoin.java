package quarry.lab.drills;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.Researcher;
import quarry.lab.records.Entry;
import quarry.lab.script.Recipe;
import quarry.model.Hash;
import quarry.runtime.job.RefusedJob;

/** The holder of a wide join and its lender, the root's host, vanish when 90% of it has run. */
final class WideJoin {
  private static final double SHARE_DONE = 0.9;

  private final Stage stage;
  private final Recipe recipe;

  private WideJoin(Stage stage) {
    this.stage = stage;
    Recipe size = stage.setup().treeThatFills(stage.setup().durationMs());
    recipe = Recipe.tree("lent_wide", size.leaves(), size.leafMs());
  }

  static void play(Stage stage) throws IOException, InterruptedException, RefusedJob {
    new WideJoin(stage).play();
  }

  private void play() throws IOException, InterruptedException, RefusedJob {
    Jobs.Solved job = stage.solve(recipe);
    stage.scriptEnded().await();
    try (Researcher researcher = stage.through(stage.peers())) {
      Hash id = stage.save(researcher, job, stage.sign(job));
      // Reading every record is dear, and no fleet is faster than this.
      Thread.sleep(Math.round(0.8 * SHARE_DONE * stage.setup().durationMs()));
      List<Integer> pair = shallowestHosts(id);
      if (!stage.await(() -> runsOfChildren(id).size() >= SHARE_DONE * recipe.leaves())) {
        throw new IOException("the join has not come far enough");
      }
      stage.saboteur().vanish(pair);
      Map<Long, Integer> before = runsOfChildren(id);
      stage.follow(researcher, id);
      Map<Long, Integer> after = runsOfChildren(id);
      int needed = stage.setup().collusion() + 1;
      long again =
          before.entrySet().stream()
              .filter(it -> after.getOrDefault(it.getKey(), 0) > Math.max(needed, it.getValue()))
              .count();
      stage.findings().add("children", recipe.leaves());
      stage.findings().add("children_finished_before", before.size());
      stage.findings().add("children_run_again", again);
      stage.saboteur().replace(pair);
    }
  }

  private List<Integer> shallowestHosts(Hash id) throws IOException {
    Map<Integer, Integer> depths = new HashMap<>();
    for (int peer : stage.peers()) {
      for (Entry.Run run : stage.fleet().runsOf(peer, id)) {
        if (run.step().hosted() && !isChild(run)) {
          depths.merge(peer, run.step().depth(), Math::min);
        }
      }
    }
    List<Integer> pair =
        depths.keySet().stream().sorted(Comparator.comparing(depths::get)).limit(2).toList();
    stage.log().accept(pair + " host tasks at depths " + pair.stream().map(depths::get).toList());
    return pair;
  }

  /** How often each child has run to its end so far, checks included. */
  private Map<Long, Integer> runsOfChildren(Hash id) throws IOException {
    Map<Long, Integer> runs = new HashMap<>();
    for (int peer : stage.peers()) {
      for (Entry.Run run : stage.fleet().runsOf(peer, id)) {
        if (isChild(run)) {
          runs.merge(run.step().task(), 1, Integer::sum);
        }
      }
    }
    return runs;
  }

  private boolean isChild(Entry.Run run) {
    return run.finished() && run.cpuUs() >= 1000L * recipe.leafMs() / 2;
  }
}
