package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.cores.Cores;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Submission;
import quarry.wire.Task;

/** A worker goes on without asking, and that work is lost unless the peer takes it over at once. */
class BusyCoresTest {
  private final Grid grid = new Grid(1, Fleet.uniform(16));

  @Test
  void aSlotThatFreesBesideAnExpressStepIsFilledAtOnceUnlessThatStepIsLong() {
    List<Env> envs = new ArrayList<>();
    grid.hosts()
        .get(0)
        .machine()
        .wrap(env -> {
          envs.add(env);
          return env;
        });
    grid.start();
    Env env = envs.getFirst();
    Cores cores =
        new Cores(
            env.withWorkers(
                Misconduct.workers(env.workers(), (_, _, _, _) -> Misconduct.endless(env))));
    Hash id = new Hash(0, 0, 0, 0);
    Job job = new Job(id, new OwnerId(id), Submission.getDefaultInstance());
    List<Cores.Run> runs = new ArrayList<>();
    cores.setSlots(1);
    cores.start(
        List.of(),
        List.of(_ -> runs.add(cores.run(job, 0, Task.getDefaultInstance(), 1, _ -> {}))),
        () -> {});
    cores.fill();
    assertThat(runs).as("a step in the slot, and an express one").hasSize(2);

    runs.getFirst().cancel();
    assertThat(cores.free()).isOne();
    grid.world().runFor(2 * Cores.EXPRESS_MICROS / 1000);
    assertThat(cores.free()).isZero();
  }

  @Test
  void noCheckGoesBeforeTheStepAfterAHeldReport() {
    int usualChecks = 0;
    int heldChecks = 0;
    for (long seed = 1; seed <= 4; seed++) {
      Grid busy = new Grid(seed, Fleet.uniform(16));
      int[] usual = countChecksBeforeReadyTasks(busy.hosts().get(1), false);
      int[] held = countChecksBeforeReadyTasks(busy.hosts().get(2), true);
      busy.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 8192, 50), 1);
      assertThat(busy.finish(600_000)).isTrue();
      usualChecks += usual[0];
      heldChecks += held[0];
    }
    // Some are left, which come at the end of one loan while another has ready tasks.
    assertThat(heldChecks).isLessThan(usualChecks / 6);
  }

  private static int[] countChecksBeforeReadyTasks(Host host, boolean held) {
    int[] checks = {0};
    boolean[] reporting = {false};
    Misconduct.wrapWorkers(
        host,
        env ->
            (job, task, maxFuel, done) -> {
              boolean hosted = maxFuel == Workers.ANY_FUEL;
              checks[0] += reporting[0] && !hosted && hasReadyTasks(host) ? 1 : 0;
              return env.workers()
                  .run(
                      job,
                      task,
                      maxFuel,
                      report -> {
                        reporting[0] = hosted;
                        done.accept(held ? report.toBuilder().build() : report);
                        reporting[0] = false;
                      });
            });
    return checks;
  }

  private static boolean hasReadyTasks(Host host) {
    return host.peer().work().workload().surplus().stream().anyMatch(spare -> spare.tasks() > 0);
  }
}
