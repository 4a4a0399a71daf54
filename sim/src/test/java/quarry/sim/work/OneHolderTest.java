package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.core.kernel.WorkMessages;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Graphs;
import quarry.sim.world.Machine;
import quarry.sim.world.SimMonitor;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** Honest peers do not run one subtree side by side. */
class OneHolderTest {
  /** The keepers that have chosen a holder themselves. */
  private final Set<Machine> lenders = new HashSet<>();

  private final Set<Machine> chosen = new HashSet<>();
  private int handOvers;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("holders.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aKeeperThatIsWronglySaidToHoldTheRootDoesNotTakeIt(long seed) {
    Grid grid = watched(seed, 12);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 240, 2000), 1);
    grid.world().runFor(30_000);
    LoanMessage.Builder stale = LoanMessage.newBuilder();
    List<Machine> keepers = keepersOf(grid, order);
    for (Machine keeper : keepers) {
      stale.getRootBuilder().setJobId(order.id().bytes()).setHolder(keeper.id().bytes());
      WorkMessages.send(keepers.getFirst().env(), keeper.id(), stale);
    }
    finish(grid);
    assertNoneRanSideBySide(grid);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aKeeperThatAloneFindsTheHolderLateMakesNoBackup(long seed) {
    Grid grid = watched(seed, 16);
    Order order = grid.newResearcher(0).submit(Graphs.rows(Shape.WIDE_ROUNDS, 3, 150, 1000), 1);
    grid.world().runFor(60_000);
    // Just after a hand-over. A keeper that was seated late has an early deadline too.
    int before = handOvers;
    assertThat(grid.world().runUntil(() -> handOvers > before, 60_000)).isTrue();
    grid.world().runFor(5_000);
    keepersOf(grid, order).getLast().leapClock(300_000);
    finish(grid);
    assertNoneRanSideBySide(grid);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneKeeperLendsARootThatAllHaveOnOfferWhenCoresComeBack(long seed) {
    Grid grid = watched(seed, 16);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 256, 400), 1);
    grid.world().runFor(5_000);
    Faults faults = new Faults(grid);
    List<Machine> keepers = keepersOf(grid, order);
    for (Host host : grid.hosts()) {
      faults.withdrawCores(host, 0, keepers.contains(host.machine()) ? 40_000 : 30_000);
    }
    grid.world().runFor(29_000);
    lenders.clear();
    chosen.clear();
    assertThat(grid.world().runUntil(() -> !lenders.isEmpty(), 3_000)).isTrue();
    grid.world().runFor(3_000);
    assertThat(lenders).hasSize(1);
    finish(grid);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLenderThatLeavesWhileItRecoversALoanPassesOnWhatLiesBelowThat(long seed) {
    Grid grid = watched(seed, 16);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.SPINE, 400, 400), 1);
    grid.world().runFor(4_000);
    Faults faults = new Faults(grid);
    grid.pick(2, _ -> true).forEach(host -> host.destroy(false));
    Set<Host> readers = new HashSet<>();
    for (Host host : grid.hosts()) {
      SimMonitor monitor = host.machine().monitor();
      long hits = monitor.value("homes_hits");
      host.machine()
          .afterEachEvent(() -> {
            if (monitor.value("loans_lost") > 0
                && monitor.value("homes_hits") > hits
                && readers.add(host)) {
              faults.later(0, () -> faults.withdrawCores(host, 0, 2_000));
            }
          });
    }
    finish(grid);
    assertThat(readers).isNotEmpty();
    Books.Totals books = order.books().totals();
    assertThat((double) books.extraUs() / (books.firstUs() + books.checkUs())).isLessThan(0.03);
  }

  private Grid watched(long seed, int peers) {
    Grid grid = new Grid(seed, Fleet.uniform(peers));
    grid.world().network().filter(this::note);
    return grid.start();
  }

  private boolean note(Machine from, Machine to, Message message) {
    LoanMessage loan = message.getWork().getLoan();
    if (loan.hasLend() && loan.getLend().getTerms().getLenderTaskId().isEmpty()) {
      handOvers += loan.getLend().getEarlierCount();
      if (chosen.add(to)) {
        lenders.add(from);
      }
    }
    return true;
  }

  private static List<Machine> keepersOf(Grid grid, Order order) {
    return order.chain().committee().peers().stream()
        .map(peer -> Objects.requireNonNull(grid.world().find(peer)))
        .toList();
  }

  /** A lender counts two holders every three seconds, and may catch one hand-over under way. */
  private static void assertNoneRanSideBySide(Grid grid) {
    assertThat(grid.world().log().count("loans_merged")).isLessThan(2);
  }

  private static void finish(Grid grid) {
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("holders").violations()).isEmpty();
  }
}
