package quarry.lab.drills;

import java.io.IOException;
import java.util.List;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.QuarryCommand;
import quarry.lab.clients.Researcher;
import quarry.lab.script.Recipe;
import quarry.model.Hash;
import quarry.runtime.job.RefusedJob;

/** Sends real clients to the script's lying gateways, one liar after another. */
final class Gateways {
  private Gateways() {}

  static void play(Stage stage) throws IOException, InterruptedException, RefusedJob {
    List<Integer> liars = List.copyOf(stage.script().conducts().keySet());
    stage.scriptEnded().await();
    long untilMs = stage.time().nowMs() + stage.setup().durationMs();
    for (int round = 0; stage.time().nowMs() < untilMs; round++) {
      int liar = liars.get(round % liars.size());
      // Each round's answer differs, so that another job's result would show.
      Recipe recipe = Recipe.tree("binary", 8 + round, 10);
      Jobs.Solved job = stage.solve(recipe);

      int honest = stage.peersBut(liars).getFirst();
      try (Researcher researcher = stage.through(List.of(liar, honest))) {
        Hash id = stage.save(researcher, job, stage.sign(job));
        askLiarFirst(stage, List.of(liar, honest), id);
        stage.findings().add("jobs_by_the_java_client", 1);
      }

      // The command can submit only real code.
      if (!stage.setup().waiting()) {
        submitByCommand(stage, liar, recipe, job);
      }
    }
  }

  private static void submitByCommand(Stage stage, int liar, Recipe recipe, Jobs.Solved job)
      throws IOException, InterruptedException {
    QuarryCommand command =
        new QuarryCommand(
            stage.profile(), stage.fleet().contactOf(liar), stage.history(), stage.time());
    Hash id = command.submit(recipe + " by command", recipe, job);
    if (id != null) {
      command.awaitResult(id);
      command.awaitResult(id);
      stage.findings().add("jobs_by_the_command", 1);
    }
  }

  /** While the job runs, and after its end. A used client would prefer the honest gateway. */
  private static void askLiarFirst(Stage stage, List<Integer> gateways, Hash id)
      throws IOException, InterruptedException {
    for (int i = 0; i < 4; i++) {
      try (Researcher researcher = stage.through(gateways)) {
        stage.follow(researcher, id);
      }
    }
  }
}
