package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.kernel.Timings;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.HomeMessage;
import quarry.wire.Message;

/** The root's holder is lost, and its homes answer only when the next has begun the job again. */
class LateLedgersTest {
  private static final int LEAVES = 240;
  private static final long LEAF_US = 1_000_000;

  private final List<Machine> writers = new ArrayList<>();
  private Grid grid = new Grid(0, Fleet.uniform(12));
  private ByteString root = ByteString.EMPTY;

  @ParameterizedTest
  @CsvSource({"WIDE_ROUNDS, 1", "WIDE_ROUNDS, 2", "ROUNDS, 2", "CHAIN, 1", "CHAIN, 2"})
  void theJobGoesOnFromItsLatestRound(Shape shape, int seed) {
    loseTheHolder(shape, seed);
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (isAnswer(message)) {
            to.env()
                .clock()
                .after(
                    6 * Timings.READ_MS,
                    () -> grid.hostOf(to).peer().receive(from.identity(), message));
          }
          return !isAnswer(message);
        });
    finish();
  }

  /**
   * Its ledger has only the cut of a first step, and is the one that the next holder is told of.
   */
  @ParameterizedTest
  @CsvSource({"WIDE_ROUNDS, 1", "ROUNDS, 1", "ROUNDS, 2"})
  void aHolderThatBeganAgainDoesNotHideItFromTheNext(Shape shape, int seed) {
    loseTheHolder(shape, seed);
    int written = writers.size();
    grid.world()
        .network()
        .filter((_, _, message) -> !isAnswer(message) || writers.size() > written);
    assertThat(grid.world().runUntil(() -> writers.size() > written, 15_000)).isTrue();
    new Faults(grid).withdrawCores(grid.hostOf(writers.getLast()), 0, 15_000);
    finish();
  }

  private void loseTheHolder(Shape shape, int seed) {
    grid = new Grid(seed, Fleet.uniform(12)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(shape, LEAVES, 1000), 1);
    grid.world().runUntil(order::isSaved, 10_000);
    root = order.chain().job().rootId().bytes();
    Set<Machine> homes = new LinkedHashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          HomeMessage.Deposit deposit = message.getWork().getHome().getDeposit();
          if (deposit.getTaskId().equals(root) && deposit.getChanges().getAgeMs() > 0) {
            writers.add(from);
            homes.add(to);
          }
          return true;
        });
    grid.world().runUntil(() -> grid.engine().totals().firstUs() > 0.8 * LEAVES * LEAF_US, 600_000);
    int written = writers.size();
    grid.world().runUntil(() -> writers.size() > written, 10_000);
    Faults faults = new Faults(grid);
    homes.remove(writers.getLast());
    // A home that took the root would have its own copy at once.
    List.copyOf(homes).forEach(home -> faults.withdrawCores(grid.hostOf(home), 0, 15_000));
    faults.destroy(grid.hostOf(writers.getLast()), true);
  }

  private boolean isAnswer(Message message) {
    return message.getWork().getHome().getFound().getTaskId().equals(root);
  }

  private void finish() {
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("late ledgers").violations()).isEmpty();
    assertThat(grid.engine().totals().extraUs()).isLessThan(LEAVES * LEAF_US / 4);
  }
}
