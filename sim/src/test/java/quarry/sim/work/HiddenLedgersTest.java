package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;

/** A holder's word that the homes have nothing must not have finished work done again. */
class HiddenLedgersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSuccessorThatGivesATaskBackCannotHideItsLedgers(int seed) {
    Grid grid = Grid.fast(seed, Fleet.uniform(16));
    List<Host> successors = new ArrayList<>();
    for (Host host : grid.hosts()) {
      host.machine()
          .wrap(env ->
              env.withNetwork((to, truth) -> {
                var told = truth.toBuilder();
                if (successors.contains(host) && truth.getWork().getLoan().hasGiveBack()) {
                  told.getWorkBuilder().getLoanBuilder().getGiveBackBuilder().clearDeposited();
                }
                env.network().send(to, told.build());
              }));
    }
    grid.world()
        .network()
        .filter((_, to, message) -> {
          LoanMessage.Lend lend = message.getWork().getLoan().getLend();
          if (lend.getEarlierCount() > 0
              && lend.getTask().getDepth() > 0
              && lend.getAgeMs() > 20_000
              && successors.isEmpty()) {
            successors.add(grid.hostOf(to));
            grid.world().after(300, () -> new Faults(grid).withdrawCores(grid.hostOf(to), 0, 9000));
          }
          return true;
        });
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 2000, 500), 1);

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(successors).isNotEmpty();
    assertThat(repeated(order.books().totals())).isLessThan(0.01);
  }

  private static double repeated(Books.Totals totals) {
    return (double) (totals.extraUs() + totals.abandonedUs())
        / (totals.firstUs() + totals.checkUs());
  }
}
