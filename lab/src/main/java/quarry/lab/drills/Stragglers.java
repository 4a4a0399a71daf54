package quarry.lab.drills;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.Researcher;
import quarry.lab.script.Conduct;
import quarry.lab.script.Recipe;
import quarry.model.Hash;
import quarry.runtime.job.RefusedJob;
import quarry.sim.scenarios.Hazards;

/** The same jobs, one at a time, on the sound fleet and then with 5% bad peers of each kind. */
final class Stragglers {
  private Stragglers() {}

  static void play(Stage stage) throws IOException, InterruptedException, RefusedJob {
    stage.scriptEnded().await();
    for (String shape : List.of("binary", "skewed", "wide")) {
      compare(stage, shape);
    }
  }

  static void compare(Stage stage, String shape)
      throws IOException, InterruptedException, RefusedJob {
    List<Integer> peers = new ArrayList<>(stage.peers());
    Collections.shuffle(peers, new Random(stage.setup().seed()));
    List<Integer> bad = peers.subList(0, (int) Math.ceil(Hazards.STRAGGLER_SHARE * peers.size()));
    Recipe size = stage.setup().treeThatFills(stage.setup().durationMs());
    Jobs.Solved job = stage.solve(Recipe.tree(shape, size.leaves(), size.leafMs()));
    long usualMs = time(stage, job);
    stage.findings().worst("usual_s", usualMs);
    for (Conduct conduct : List.of(Conduct.STRAGGLER, Conduct.HOARDER)) {
      stage.saboteur().behave(bad, conduct);
      long tookMs = time(stage, job);
      String name = conduct.toString().toLowerCase(Locale.ROOT);
      stage.findings().atLeast("time_over_usual_" + name, (double) tookMs / usualMs);
      stage.log().accept("%s, %s: %d ms against %d".formatted(shape, name, tookMs, usualMs));
    }
    stage.saboteur().behave(bad, Conduct.HONEST);
  }

  private static long time(Stage stage, Jobs.Solved job) throws IOException, InterruptedException {
    try (Researcher researcher = stage.through(stage.peers())) {
      Hash id = stage.save(researcher, job, stage.sign(job));
      long savedMs = stage.time().nowMs();
      stage.follow(researcher, id);
      return stage.time().nowMs() - savedMs;
    }
  }
}
