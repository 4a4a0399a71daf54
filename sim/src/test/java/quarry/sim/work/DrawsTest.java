package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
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
}
