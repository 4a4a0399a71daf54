package quarry.lab.drills;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.lab.LocalRun;
import quarry.lab.clients.ComputingJobs;
import quarry.lab.script.Conduct;
import quarry.lab.script.Fault;
import quarry.lab.script.Recipe;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.runtime.job.RefusedJob;
import quarry.sim.history.Report;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.Pairs.Moment;

/** One round of each drill. They share a fleet, as starting one takes longer than a round. */
class DrillsTest {
  private static final Setup SETUP =
      new Setup("pairs", 10, 1, 1, 1, 1500, true, Recipe.tree("binary", 1, 1), null, false, null);

  @Test
  @Timeout(600)
  void aRoundOfEachDrillKeepsEveryPromise() throws IOException, InterruptedException, RefusedJob {
    Script script =
        new Script(
            List.of(new Script.Order(0, 0, SETUP.treeThatFills(1000))),
            List.of(new Fault(500, Fault.Kind.PAUSE, 9, 4000)),
            new TreeMap<>(),
            List.of(),
            Set.of(),
            List.of(),
            List.of());
    Report report = LocalRun.play(SETUP, script, DrillsTest::playEach, null, System.out::println);
    assertThat(report.violations()).isEmpty();
    assertThat(report.number("finished")).isEqualTo(report.number("jobs"));
    assertThat(report.number("results_through_one_peer")).isGreaterThanOrEqualTo(8);
    assertThat(report.toMap()).containsKey("sleepers_that_woke_with_one");
    assertThat(report.number("time_over_usual_hoarder")).isPositive();
    assertThat(report.number("children_finished_before"))
        .isGreaterThanOrEqualTo(0.9 * report.number("children"));
    assertThat(report.number("pairs_deciding")).isOne();
    assertThat(report.number("holders_replaced")).isOne();
    assertThat(report.number("jobs_by_the_java_client")).isPositive();
  }

  private static void playEach(Stage stage) throws IOException, InterruptedException, RefusedJob {
    // A peer keeps an ended job's code for 20 s or more, which is too long to wait for.
    Sleepers.askOnWaking(stage);
    stage.scriptEnded().await();
    Stragglers.compare(stage, "binary");
    WideJoin.play(stage);
    new Pairs(stage).destroy(0, 1, Moment.DECIDING);

    Retention retention = new Retention(stage);
    Retention.Ended job = retention.run(stage.solve(SETUP.tree()));
    retention.replace(job, retention.awaitCopies(job, stage.peers()).subList(0, 1));

    Conduct lying = Conduct.telling(Lie.FALSE_GATEWAY);
    stage.script().conducts().put(0, lying);
    stage.saboteur().behave(List.of(0), lying);
    Gateways.play(stage);
  }

  /** The drill itself would need a second fleet, with workers. */
  @Test
  void theJobOfMixedJvmsEndsAsItsDrillExpects(@TempDir Path dir) throws Exception {
    ComputingJobs jobs = new ComputingJobs(1, 1, dir);
    for (String end : MixedJvms.ENDS) {
      Recipe recipe = Recipe.quirks(end, 2, 10);
      assertThat(jobs.solve(List.of(recipe)).values())
          .singleElement()
          .satisfies(job -> assertThat(job.state()).isEqualTo(MixedJvms.stateAfter(end)));
    }
  }
}
