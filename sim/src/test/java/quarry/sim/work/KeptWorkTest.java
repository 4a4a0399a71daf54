package quarry.sim.work;

import static java.util.stream.Collectors.flatMapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.facts.Facts;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.JobPace;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Liar;
import quarry.sim.liars.Lie;
import quarry.sim.world.Machine;
import quarry.wire.Charter;
import quarry.wire.Fact;
import quarry.wire.Ledger;
import quarry.wire.LoanMessage;
import quarry.wire.Task;

/** Finished work outlives the whole grid's processes, and its own job. All times are simulated. */
class KeptWorkTest {
  private static final int PEERS = 16;
  private static final long STOP_MS = 45_000;
  private static final long AT_RISK_MS = 15_000;

  /** From then on a job has its slowest pace. */
  private static final long OLD_MS = 320_000;

  /** Notes when each task had been run and checked, and which of those then ran again. */
  private static final class Watch {
    final Map<Task, Integer> runs = new HashMap<>();
    final Map<Task, Long> checkedMs = new HashMap<>();
    final Map<Task, Long> redone = new HashMap<>();
    long stoppedMs = Long.MAX_VALUE;

    Watch(Grid grid) {
      grid.engine()
          .listen((_, _, task) -> {
            long nowMs = grid.world().nowMs();
            if (nowMs > stoppedMs && checkedMs.containsKey(task)) {
              redone.put(task, stoppedMs - checkedMs.get(task));
            } else if (nowMs <= stoppedMs && runs.merge(task, 1, Integer::sum) == 2) {
              checkedMs.put(task, nowMs);
            }
          });
    }

    void assertOnlyTheLatestWorkWasRedone() {
      assertThat(checkedMs.values().stream().filter(ms -> stoppedMs - ms > AT_RISK_MS).count())
          .isGreaterThan(100);
      assertThat(redone.values().stream().filter(ageMs -> ageMs > AT_RISK_MS).count())
          .as("tasks that were redone, and older than that")
          .isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"BINARY, 3", "BINARY, 9", "SKEWED, 12", "WIDE, 4", "ROUNDS, 1", "BULKY, 1"})
  void aPowerCutOfTheWholeGridCostsOnlyTheLatestWork(Shape shape, int seed) {
    stopAll(shape, seed, (_, faults) -> faults.blackout(10_000));
  }

  @ParameterizedTest
  @EnumSource(names = {"BINARY", "SKEWED", "WIDE"})
  void itCostsAnOldJobNoMore(Shape shape) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Watch watch = new Watch(grid);
    ageAJob(grid, shape);
    watch.stoppedMs = grid.world().nowMs();
    new Faults(grid).blackout(10_000);
    finish(grid);
    watch.assertOnlyTheLatestWorkWasRedone();
  }

  /** The ledgers below the result are cleared, and no ledger above it has it yet. */
  @Test
  void aLenderThatDiesJustBeforeItsNextDepositLosesNoLargeResult() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Watch watch = new Watch(grid);
    ageAJob(grid, Shape.BINARY);
    List<Machine> lenders = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          LoanMessage.Result result = message.getWork().getLoan().getResult();
          if (result.hasCertified() && result.getProgress().getElapsedMs() > 90_000) {
            lenders.add(to);
          }
          return lenders.isEmpty()
              || !from.equals(lenders.getFirst())
              || !message.getWork().getHome().hasDeposit();
        });
    assertThat(grid.world().runUntil(() -> !lenders.isEmpty(), OLD_MS)).isTrue();
    watch.stoppedMs = grid.world().nowMs();
    grid.world().runFor(1000L * (JobPace.MOST_TICKS - 1));
    new Faults(grid).destroy(grid.hostOf(lenders.getFirst()), true);
    finish(grid);
    watch.assertOnlyTheLatestWorkWasRedone();
  }

  @Test
  void theHolderOfAnOldJobsRootAndItsFirstHomeMayGoTogether() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Watch watch = new Watch(grid);
    ByteString root = ageAJob(grid, Shape.BINARY).chain().job().rootId().bytes();
    List<Machine> pair = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (pair.isEmpty() && message.getWork().getHome().getDeposit().getTaskId().equals(root)) {
            pair.addAll(List.of(from, to));
          }
          return true;
        });
    assertThat(grid.world().runUntil(() -> !pair.isEmpty(), OLD_MS)).isTrue();
    watch.stoppedMs = grid.world().nowMs();
    pair.forEach(it -> new Faults(grid).destroy(grid.hostOf(it), true));
    finish(grid);
    assertThat(watch.redone.size()).isLessThan(watch.checkedMs.size() / 50);
    watch.assertOnlyTheLatestWorkWasRedone();
  }

  private static Order ageAJob(Grid grid, Shape shape) {
    Order order = grid.newResearcher(0).submit(JobSpec.of(shape, 4500, 1000), 1);
    grid.world().runFor(OLD_MS);
    assertThat(order.isClosed()).isFalse();
    return order;
  }

  /** In about one seed of twenty, the homes list an earlier holder's ledger last. */
  @Test
  void itDoesForRoundsOnEverySeed() {
    for (int seed = 100; seed < 100 + Integer.getInteger("rounds.seeds", 60); seed++) {
      aPowerCutOfTheWholeGridCostsOnlyTheLatestWork(Shape.ROUNDS, seed);
    }
  }

  @ParameterizedTest
  @CsvSource({"BINARY, 1", "BINARY, 13", "SPINE, 1"})
  void soDoesARestartOfEveryPeer(Shape shape, int seed) {
    stopAll(
        shape, seed, (grid, faults) -> grid.hosts().forEach(host -> faults.shutDown(host, 5_000)));
  }

  @ParameterizedTest
  @EnumSource(names = {"SKEWED", "ROUNDS", "BULKY"})
  void aResumedJobStartsFromACancelledOnesCertifiedWork(Shape shape) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Watch watch = new Watch(grid);
    Researcher researcher = grid.newResearcher(0);
    Order first = researcher.submit(spec(shape), 1);
    grid.world().runFor(STOP_MS);
    watch.stoppedMs = grid.world().nowMs();
    first.cancel();
    grid.world().runFor(120_000);
    assertThat(first.chain().outcome()).isNull();

    researcher.resume(first, 1, true);
    finish(grid);
    watch.assertOnlyTheLatestWorkWasRedone();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aVoterWhoWasRevokedSinceCostsAResumedJobOnlyItsOwnFacts(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    Researcher researcher = grid.newResearcher(0);
    List<Ledger.Entry> stored = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          stored.addAll(message.getWork().getHome().getDeposit().getChanges().getEntriesList());
          return true;
        });
    Order first = researcher.submit(JobSpec.of(Shape.WIDE, 60, 5000), 1);
    grid.world().runFor(34_000);
    first.cancel();
    grid.world().runFor(20_000);

    Map<Boolean, List<OwnerId>> votersByIsGraph =
        stored.stream()
            .map(Ledger.Entry::getFact)
            .collect(
                partitioningBy(
                    Fact::hasGraph,
                    flatMapping(
                        it -> it.getVotesList().stream().map(vote -> Facts.signerOf(vote).owner()),
                        toList())));
    List<OwnerId> ofPartsAlone = new ArrayList<>(votersByIsGraph.get(false));
    ofPartsAlone.removeAll(votersByIsGraph.get(true));
    Charter charter =
        grid.world().cooperative().amend(it -> it.addRevoked(ofPartsAlone.getFirst().bytes()));
    grid.world().machines().forEach(it -> it.env().trust().update(charter));

    Order second = researcher.resume(first, 1, true);
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(second.tookMs()).as("from scratch it takes 40 s").isLessThan(30_000);
    assertThat(grid.world().log().count("homes_false_ledgers")).isZero();
    assertThat(grid.world().log().count("homes_facts_lapsed")).isPositive();
  }

  @ParameterizedTest(name = "f = {0}, then {1}; same code: {2}; same owner: {3}")
  @CsvSource({"1, 1, false, true", "0, 1, true, true", "2, 1, true, true", "1, 1, true, false"})
  void aJobThatDiffersTakesNothingOver(int before, int after, boolean sameCode, boolean sameOwner) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Researcher researcher = grid.newResearcher(0);
    JobSpec spec = JobSpec.of(Shape.BINARY, 512, 800);
    Order first = researcher.submit(spec, before);
    grid.world().runFor(20_000);
    first.cancel();
    grid.world().runFor(20_000);
    assertThat(first.books().totals().steps()).isBetween(50L, 511L);

    Order second = (sameOwner ? researcher : grid.newResearcher(0)).resume(first, after, sameCode);
    finish(grid);
    assertThat(second.books().totals().steps()).isEqualTo(512);
    assertThat(second.books().totals().checkCost()).isEqualTo(after);
  }

  @Test
  void junkAtEveryHomeAddsNoRework() {
    double usual = reworkOfCrashes(false);
    double littered = reworkOfCrashes(true);
    assertThat(littered).isLessThan(usual + 0.01);
  }

  private static double reworkOfCrashes(boolean withJunk) {
    double rework = 0;
    int seeds = 2;
    for (int seed = 1; seed <= seeds; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(PEERS));
      Cast.alone(grid.hosts().getLast(), Lie.JUNK_LEDGERS, withJunk ? 0 : Long.MAX_VALUE);
      Order order = grid.start().newResearcher(0).submit(spec(Shape.SPINE), 1);
      Faults faults = new Faults(grid);
      for (long atMs : List.of(20_000L, 40_000L)) {
        faults.later(
            atMs,
            () ->
                grid.pick(2, host -> host.isHonest() && host.machine().isAwake())
                    .forEach(host -> faults.replace(host, true)));
      }
      finish(grid);
      assertThat(grid.world().log().count(Liar.LIES) > 0).isEqualTo(withJunk);
      assertThat(grid.world().log().count("homes_false_ledgers") > 0).isEqualTo(withJunk);
      assertThat(grid.world().log().count("peer_messages_malformed"))
          .as("no honest home is blamed")
          .isZero();
      var books = order.books().totals();
      rework += (double) books.extraUs() / (books.firstUs() + books.checkUs()) / seeds;
    }
    return rework;
  }

  private static void stopAll(Shape shape, int seed, BiConsumer<Grid, Faults> stop) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    Watch watch = new Watch(grid);
    Order order = grid.newResearcher(0).submit(spec(shape), 1);
    grid.world().runFor(STOP_MS);
    assertThat(order.isClosed()).isFalse();
    watch.stoppedMs = grid.world().nowMs();
    stop.accept(grid, new Faults(grid));
    finish(grid);
    watch.assertOnlyTheLatestWorkWasRedone();
  }

  /** About a minute. */
  private static JobSpec spec(Shape shape) {
    return JobSpec.of(shape, 1200, 400);
  }

  private static void finish(Grid grid) {
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("kept").violations()).isEmpty();
  }
}
