package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.SetUp;
import quarry.sim.history.Violation;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.CheckMessage;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Machines that get every leaf wrong alike, in a split grid. None is a keeper. */
class SmallSidesTest {
  private static final int LEAF_MS = 2000;

  private static final int GRIDS = Integer.getInteger("splits.grids", 8);

  private Grid grid;
  private List<Host> faulty = List.of();
  private final Set<Host> hostsOfFalseLeaves = new HashSet<>();

  @Test
  @ExpectedToFail(
      value = "a quorum that cannot hear of a conviction decides the value that it discredits",
      withExceptions = AssertionError.class)
  void keepersThatAreCutOffFromAConvictionDecideNoFalseValue() {
    Order order = saveWithNoCores(SetUp.SEED, 3);
    List<Host> pair = faulty.subList(0, 2);
    Host third = faulty.getLast();
    giveCores(pair);
    grid.world().runFor(30_000);
    giveCores(List.of(third));
    await(() -> hostsOfFalseLeaves.contains(third), "the third hosts a leaf");

    List<Host> far =
        grid.hosts().stream().filter(it -> !isKeeper(it, order) && !pair.contains(it)).toList();
    split(far, 600_000);
    giveCores(far);
    await(() -> grid.world().log().count("lies_proven") > 0, "the third is convicted");
    SetUp.require(!order.isClosed(), "the conviction comes before the end");
    SetUp.require(grid.finish(1_200_000), "the job ends");

    assertThat(grid.report("far conviction").violations())
        .noneMatch(it -> it.kind() == Violation.Kind.WRONG);
  }

  @ParameterizedTest
  @ValueSource(longs = {40_000, 120_000})
  void eightThatAreCutOffInADisputeGetNoHonestMemberShunned(long splitMs) {
    for (int i = 0; i < GRIDS; i++) {
      SimNetwork.Undo hush = dispute(SetUp.SEED + i, 8);
      split(faulty, splitMs);
      hush.undo();

      assertNobodyHonestIsShunned(splitMs);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {40_000, 120_000})
  void norDoFourThatAreCutOffOnceTheOthersHaveRefusedToCheck(long splitMs) {
    for (int i = 0; i < GRIDS; i++) {
      dispute(SetUp.SEED + i, 4).undo();
      grid.world().runFor(10_000);
      split(faulty, splitMs);

      assertNobodyHonestIsShunned(splitMs);
    }
  }

  @Test
  @ExpectedToFail(
      value = "after 15 minutes, those who are left count as the grid",
      withExceptions = AssertionError.class)
  void norThoseThatStayCutOffForLong() {
    norDoFourThatAreCutOffOnceTheOthersHaveRefusedToCheck(1_200_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void thoseWhoHaveShutDownInGoodOrderAreNotWaitedFor(long seed) {
    grid = Grid.fast(seed, Fleet.uniform(17));
    Cast.alone(grid.hosts().get(7), Lie.ALWAYS_WRONG, 0);
    grid.start().world().runFor(10_000);
    for (Host leaver : grid.hosts().subList(8, 17)) {
      new Faults(grid).shutDown(leaver, 3_600_000);
      grid.world().runFor(5000);
    }
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 96, 500), 1, grid.hosts().subList(0, 3));

    assertThat(grid.finish(90_000)).isTrue();
    assertThat(grid.world().log().count("lies_proven")).isPositive();
    assertThat(grid.report("shrunk").violations()).isEmpty();
  }

  /** A sound and a faulty machine differ. Until the undoing, no third hears of any check. */
  private SimNetwork.Undo dispute(long seed, int faultyMachines) {
    saveWithNoCores(seed, faultyMachines);
    List<Host> two = List.of(faulty.getFirst(), grid.pick(1, Host::isHonest).getFirst());
    // Each is host in one dispute and checker in another, whichever of them calls the panel.
    Set<Machine> dissenters = new HashSet<>();
    SimNetwork.Undo hush =
        grid.world()
            .network()
            .filter((from, to, message) -> {
              CheckMessage check = message.getWork().getCheck();
              if (check.getVerdict().getEntriesList().stream().anyMatch(it -> it.hasDissent())) {
                dissenters.add(from);
              }
              return !message.getWork().hasCheck()
                  || (two.contains(grid.hostOf(from)) && two.contains(grid.hostOf(to)));
            });
    giveCores(two);
    await(() -> dissenters.size() == 2, "each contradicts the other");
    grid.world().runFor(500);

    return hush;
  }

  private void assertNobodyHonestIsShunned(long splitMs) {
    giveCores(faulty);
    grid.world().runFor(splitMs);
    giveCores(grid.hosts());
    assertThat(grid.finish(600_000)).isTrue();
    grid.world().runFor(100_000);
    assertThat(grid.report("small side").violations()).isEmpty();
  }

  /** By who gets cores when, a test then decides who runs a task and who checks it. */
  private Order saveWithNoCores(long seed, int faultyMachines) {
    grid = Grid.fast(seed, Fleet.uniform(24));
    grid.forEveryHost(host ->
        host.machine()
            .wrap(env ->
                env.withWorkers(
                    Misconduct.workers(
                        env.workers(),
                        (job, step, done) ->
                            env.workers()
                                .run(job, step, truth -> done.accept(told(host, step, truth)))))));
    grid.start().hosts().forEach(it -> it.peer().work().setSlots(0));
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 96, LEAF_MS), 1);
    await(order::isSaved, "the job is saved");
    faulty = grid.pick(faultyMachines, it -> !isKeeper(it, order));
    faulty.forEach(Host::markDishonest);
    return order;
  }

  private StepReport told(Host host, StepOrder step, StepReport truth) {
    boolean isLeaf = truth.hasOutcome() && truth.getFuel() / Engine.FUEL_PER_US / 1000 >= LEAF_MS;
    if (!isLeaf || !faulty.contains(host)) {
      return truth;
    }
    if (!step.hasMaxFuel()) {
      hostsOfFalseLeaves.add(host);
    }
    StepReport.Builder told = truth.toBuilder();
    told.getOutcomeBuilder().setValue(Misconduct.falsify(truth.getOutcome().getValue(), 1));
    return told.build();
  }

  private void split(List<Host> side, long forMs) {
    List<Machine> machines = side.stream().map(Host::machine).toList();
    new Faults(grid).split(machines::contains, forMs);
  }

  private void await(BooleanSupplier condition, String what) {
    SetUp.require(grid.world().runUntil(condition, 120_000), what);
  }

  private static void giveCores(List<Host> hosts) {
    hosts.forEach(it -> it.peer().work().setSlots(1));
  }

  private static boolean isKeeper(Host host, Order order) {
    return order.chain().committee().peers().contains(host.machine().id());
  }
}
