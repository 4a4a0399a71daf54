package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Costs;
import quarry.sim.world.World;
import quarry.wire.Message;

/** The odds of a plot rest on checkers being drawn evenly, whatever they claim. */
class DrawsTest {
  private static final int SEEDS = 3;

  /** Long checks are always canvassed, and short ones when something waits for them. */
  @ParameterizedTest
  @CsvSource({"12, WIDE, 500, 2000, 1", "12, BINARY, 24, 100, 25"})
  void aCheckerThatAlwaysClaimsNoWaitGetsNoMoreBatchesThanOthers(
      int peers, Shape shape, int leaves, int leafMs, int jobs) {
    long[] batches = new long[2];
    long[] falseBids = {0};
    for (int seed = 1; seed <= SEEDS; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(peers));
      Host eager = grid.hosts().getLast();
      eager
          .machine()
          .wrap(env ->
              env.withNetwork((to, message) -> {
                Message.Builder told = message.toBuilder();
                if (message.getWork().getCheck().getWaitMs() > 0) {
                  falseBids[0]++;
                  told.getWorkBuilder().getCheckBuilder().setWaitMs(0);
                }
                env.network().send(to, told.build());
              }));
      grid.world()
          .network()
          .filter((_, to, message) -> {
            if (message.getWork().getCheck().hasRequest()) {
              batches[to.equals(eager.machine()) ? 0 : 1]++;
            }
            return true;
          });
      Researcher researcher = grid.start().newResearcher(0);
      for (int job = 0; job < jobs; job++) {
        researcher.submit(JobSpec.of(shape, leaves, leafMs).withSalt(job), 1);
        grid.world().runFor(200);
      }
      assertThat(grid.finish(3_600_000)).isTrue();
    }

    double even = (double) (batches[0] + batches[1]) / peers;
    assertThat(falseBids[0]).isGreaterThan(50);
    assertThat((double) batches[0])
        .as("an even share, and three standard deviations of a fair draw")
        .isLessThan(even + 3 * Math.sqrt(even));
  }

  /**
   * The one above turns down most long batches that it wins, since it cannot start them at once.
   */
  @Test
  void norDoesOneThatAlsoTakesEveryBatchItWins() {
    int peers = 12;
    long[] verdicts = new long[2];
    for (int seed = 1; seed <= 2 * SEEDS; seed++) {
      Grid grid = Grid.fast(seed, Fleet.uniform(peers));
      var eager = grid.hosts().getLast().machine();
      grid.forEveryHost(host ->
          host.machine()
              .wrap(env ->
                  env.withNetwork((to, message) -> {
                    Message.Builder told = message.toBuilder();
                    var check = message.getWork().getCheck();
                    if (host.machine().equals(eager) && check.getWaitMs() > 0) {
                      told.getWorkBuilder().getCheckBuilder().setWaitMs(0);
                    } else if (to.equals(eager.id()) && check.hasRequest()) {
                      told.getWorkBuilder().getCheckBuilder().getRequestBuilder().clearMaxWaitMs();
                    }
                    env.network().send(to, told.build());
                  })));
      grid.world()
          .network()
          .filter((from, to, message) -> {
            if (message.getWork().getCheck().hasVerdict() && !to.equals(eager)) {
              verdicts[from.equals(eager) ? 0 : 1]++;
            }
            return true;
          });
      grid.start().newResearcher(0).submit(JobSpec.of(Shape.WIDE, 600, 2000), 1);
      assertThat(grid.finish(3_600_000)).isTrue();
    }
    double even = (double) (verdicts[0] + verdicts[1]) / (peers - 1);
    assertThat((double) verdicts[0]).isLessThan(even + 3 * Math.sqrt(even));
  }

  @Test
  void oneThatClaimsManyCoresGetsAtMostTwoTurnsForOne() {
    assertAtMostTurnsForFalseCores(2);
  }

  @Test
  @ExpectedToFail(
      value = "it gives 1.6 times its share of verdicts",
      withExceptions = AssertionError.class)
  void andNoMoreThanOthers() {
    assertAtMostTurnsForFalseCores(1);
  }

  private static void assertAtMostTurnsForFalseCores(int turns) {
    int peers = 12;
    long[] verdicts = new long[2];
    for (int seed = 1; seed <= SEEDS; seed++) {
      World world = new World(seed);
      // Where starts are free, checkers come from the whole grid, and their cores do not count.
      world.setCosts(Costs.LIGHT.withStartUs(Costs.START_US));
      Grid grid = new Grid(world, Fleet.uniform(peers));
      var boaster = grid.hosts().getLast().machine();
      boaster.wrap(env ->
          env.withNetwork((to, message) -> {
            Message.Builder told = message.toBuilder();
            if (message.getWork().getCheck().getCores() > 0) {
              told.getWorkBuilder().getCheckBuilder().setCores(64).setFullMs(0);
            }
            if (message.getWork().getCheck().getWaitMs() > 0) {
              told.getWorkBuilder().getCheckBuilder().setWaitMs(0);
            }
            env.network().send(to, told.build());
          }));
      grid.world()
          .network()
          .filter((from, to, message) -> {
            if (message.getWork().getCheck().hasVerdict() && !to.equals(boaster)) {
              verdicts[from.equals(boaster) ? 0 : 1]++;
            }
            return true;
          });
      grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4096, 200), 1);
      assertThat(grid.finish(3_600_000)).isTrue();
    }
    double due = (double) (verdicts[0] + verdicts[1]) * turns / (peers - 2 + turns);
    assertThat((double) verdicts[0]).isPositive().isLessThan(due + 3 * Math.sqrt(due));
  }
}
