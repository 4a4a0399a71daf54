package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.core.facts.FactSources;
import quarry.core.facts.Recall;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.SimNetwork;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Message;
import quarry.wire.Progress;
import quarry.wire.SpecimenMessage;

/** After a conviction only the steps that stand on untested voters are done again. */
class RecallTest extends Outbreaks {
  private boolean areItemsFalse;
  private int falseAlarms;

  /** Each is the first of twenty, of which one gives a false certificate. */
  static LongStream seeds() {
    return LongStream.range(0, 3 * SWEEPS).map(i -> FIRST_SEED + 20 * i);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFalseStepIsUndoneAndMostOfTheJobIsNot(long seed) {
    firstSeed = seed;
    Order order = withOneFaultyMachineLeft();
    convict(others.getFirst());

    assertRight();
    assertThat(count("checks_recalls")).isPositive();
    assertThat(redone(order)).isLessThan(0.25);
  }

  @Test
  void aJobWithMoreVotersThanAFactListsRunsOnce() {
    grid = Grid.fast(FIRST_SEED, Fleet.uniform(300));
    Order order = withALiarAndLeavers(JobSpec.of(Shape.BINARY, 6000, 2000), 15);

    assertRight();
    assertThat(FactSources.listsAll(outcomeOf(order))).isFalse();
    assertThat(redone(order)).isLessThan(0.02);
  }

  @ParameterizedTest
  @CsvSource({
    "BINARY, 600",
    "WIDE, 600",
    "SKEWED, 600",
    "ROUNDS, 600",
    "WIDE_ROUNDS, 600",
    "STENCIL, 600",
    "BULKY, 600",
    "SHARED, 600",
    "GAME, 20000"
  })
  void soDoesOneOfAnyShape(Shape shape, int leaves) {

    makeGrid(FIRST_SEED);
    Order order = withALiarAndLeavers(JobSpec.of(shape, leaves, 2000), 2);

    assertRight();
    assertThat(redone(order)).isLessThan(0.1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void liesThatClaimToBeLongDoNotKeepPeersFromTheNextSpecimen(long seed) {
    makeGrid(seed);
    isDecoyDue = true;
    for (Host liar : others) {
      liar.markDishonest();
      Misconduct.changeReports(
          liar,
          truth ->
              truth.hasOutcome()
                  ? withDecoy(truth).toBuilder().setCpuMicros(1_000_000_000).build()
                  : truth);
    }
    Order order = withALiarAndLeavers(JobSpec.of(Shape.BINARY, 600, 2000), 2);

    assertRight();
    assertThat(count("lies_proven")).isGreaterThan(4L * (PEERS - 2));
    assertThat(redone(order)).isLessThan(0.1);
  }

  /** It makes honest keepers raise an alarm, by telling them that it has failed the test. */
  @ParameterizedTest
  @CsvSource({"1", "2", "7"})
  void aKeeperThatListsNoPassesHasNoMoreWorkDoneAgain(int deceived) {
    makeGrid(FIRST_SEED);
    grid.hosts().forEach(host -> host.machine().wrap(env -> raisingFalseAlarms(env, deceived)));
    Order order = withALiarAndLeavers(JobSpec.of(Shape.BINARY, 600, 2000), 2);

    assertRight();
    assertThat(falseAlarms).isGreaterThanOrEqualTo(Math.min(deceived, 6));
    assertThat(redone(order)).isLessThan(0.1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoKeepersThatAreLeftStillGiveTheValue(long seed) {
    Order order = withALiarAndFewKeepers(seed, 2);

    assertThat(grid.world().runUntil(() -> count("checks_recalls") > 0, 900_000)).isTrue();
    assertThat(grid.world().runUntil(order::hasNotFinalOutcome, 900_000)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesOneWhoseAlarmMakesNoRecall(long seed) {
    Order order = withALiarAndFewKeepers(seed, 1);
    assertThat(grid.world().runUntil(() -> count("lies_proven") > 0, 120_000)).isTrue();
    grid.world().runFor(5_000);
    // It may have a seat, and would raise the second alarm.
    new Faults(grid).destroy(grid.hosts().getLast(), false);

    assertThat(grid.world().runUntil(() -> count("checks_alarms") > 0, 900_000)).isTrue();
    assertThat(grid.world().runUntil(order::hasNotFinalOutcome, 900_000)).isTrue();
    assertThat(count("checks_recalls")).isZero();
  }

  private Order withALiarAndFewKeepers(long seed, int keepersLeft) {
    makeGrid(seed);
    Cast.alone(grid.hosts().getLast(), Lie.ALWAYS_WRONG, 40_000);
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 600, 2000), 1);
    grid.world().runFor(25_000);
    List<PeerId> left = keepers().subList(0, keepersLeft);
    List<PeerId> committee = order.chain().committee().peers();
    grid.hosts().subList(0, PEERS - 1).stream()
        .filter(it -> committee.contains(it.machine().id()) && !left.contains(it.machine().id()))
        .forEach(it -> new Faults(grid).destroy(it, false));
    return order;
  }

  private Env raisingFalseAlarms(Env env, int deceived) {
    return env.withNetwork((to, truth) -> {
      SpecimenMessage about = truth.getWork().getSpecimen();
      if (!(about.hasTested() || about.hasAlarmed())
          || !env.self().peer().equals(keepers().getFirst())) {
        env.network().send(to, truth);
      } else if (keepers().stream().skip(1).limit(deceived).anyMatch(to::equals)) {
        falseAlarms++;
        Job job = grid.orders().getFirst().chain().job();
        SpecimenMessage.Builder told = SpecimenMessage.newBuilder().setBasis(about.getBasis());
        told.getTestedBuilder().setJobId(job.id().bytes()).setFailed(true);
        WorkMessages.send(env, to, told);
        told.getAlarmedBuilder()
            .setJobId(job.id().bytes())
            .setAlarm(Recall.alarm(job, Hash.from(about.getBasis()), List.of(), env.signer()));
        WorkMessages.send(env, to, told);
      }
    });
  }

  /** Without the convict. */
  private List<PeerId> keepers() {
    return grid.orders().getFirst().chain().committee().peers().stream()
        .filter(it -> !it.equals(grid.hosts().getLast().machine().id()))
        .toList();
  }

  @Test
  void itsAccountHasAllOfItsWork() {
    Order order = withALiarAndLeavers(JobSpec.of(Shape.BINARY, 600, 2000), 2);
    assertRight();

    Progress account = order.chain().record().getEnd().getMotion().getAccount().getProgress();
    assertThat(
            (double) (account.getCpuMicros() - account.getReworkCpuMicros())
                / order.answer().cpuUs())
        .isBetween(0.9, 1.1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itemsThatAreFalsifiedOnTheirWayCostOnlyWork(long seed) {
    firstSeed = seed;
    areItemsFalse = true;
    withOneFaultyMachineLeft();
    convict(others.getFirst());

    assertRight();
    assertThat(count("checks_items_lost")).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theRepairOutlivesTheRootsHolder(long seed) {
    firstSeed = seed;
    withOneFaultyMachineLeft();
    convict(others.getFirst());
    assertThat(grid.world().runUntil(() -> count("checks_items_unfolded") > 0, 400_000)).isTrue();
    Host holder =
        grid.pick(1, it -> it.machine().monitor().value("checks_items_unfolded") > 0).getFirst();
    grid.world().runFor(200);
    new Faults(grid).crash(holder, false, 30_000);

    assertRight();
    assertThat(redone(grid.orders().getFirst())).isLessThan(0.5);
  }

  /**
   * No second machine is left to fail the test, and an earlier recall has spared the false step.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void aBugThatShowsOnlyDuringARepairIsUndoneToo(long seed) {
    firstSeed = seed;
    Order order = withAFalseCertificate(2000, 0.5);
    keepOneOtherFaultyMachine();
    List<Host> sound =
        grid.hosts().subList(1, PEERS - 7).stream()
            .filter(it -> !order.chain().committee().peers().contains(it.machine().id()))
            .toList();
    runUntilDone(order, 0.5);
    // Only the steps that they have signed together are done again.
    letCheckEachOther(sound.subList(0, 4));
    sound.subList(0, 4).forEach(it -> new Faults(grid).destroy(it, false));
    isDecoyDue = true;
    awaitConvictions(1);
    grid.world().runFor(15_000);
    pair.forEach(it -> new Faults(grid).destroy(it, false));
    assertThat(grid.world().runUntil(() -> count("checks_recalls") > 0, 400_000)).isTrue();
    // The steps that are done again are then all its own, and checked by one sound machine.
    grid.hosts().stream()
        .filter(it -> !it.isGone() && !others.contains(it) && it != sound.getLast())
        .forEach(it -> it.peer().work().setSlots(0));
    meetOne(others);
    assertThat(grid.world().runUntil(() -> faultyTasks.size() == 2, 60_000)).isTrue();
    grid.hosts().stream().filter(it -> !it.isGone()).forEach(it -> it.peer().work().setSlots(1));

    assertRight();
    assertThat(outcomeOf(order).getScreenedForCount()).isEqualTo(2);
  }

  private void letCheckEachOther(List<Host> hosts) {
    SimNetwork.Undo draw =
        grid.world()
            .network()
            .filter((from, to, message) ->
                !message.getWork().hasCheck()
                    || hosts.contains(grid.hostOf(from)) == hosts.contains(grid.hostOf(to)));
    grid.world().runFor(12_000);
    draw.undo();
  }

  @Override
  Order submit(int leafMs) {
    tellDecoys();
    if (areItemsFalse) {
      grid.hosts().forEach(host -> changeMessages(host, (_, it) -> falsifyItem(it)));
    }
    return submit(3 * LEAVES, leafMs);
  }

  /** A field that comes again is merged into the earlier one. */
  private static void falsifyItem(Message.Builder message) {
    ByteString item = message.getWork().getItem().getItem();
    if (!item.isEmpty()) {
      ByteString change = CheckItem.newBuilder().setDatedMs(Long.MAX_VALUE).build().toByteString();
      message.getWorkBuilder().getItemBuilder().setItem(item.concat(change));
    }
  }

  private Order withALiarAndLeavers(JobSpec spec, int leavers) {
    Host liar = grid.hosts().getLast();
    Cast.alone(liar, Lie.ALWAYS_WRONG, 40_000);
    Order order = grid.start().newResearcher(0).submit(spec, 1);
    grid.world().runFor(25_000);
    grid.hosts().stream()
        .filter(it -> it != liar && !order.chain().committee().peers().contains(it.machine().id()))
        .limit(leavers)
        .forEach(it -> new Faults(grid).destroy(it, false));
    assertThat(grid.world().runUntil(() -> count("checks_recalls") > 0, 900_000)).isTrue();
    return order;
  }

  private static Fact outcomeOf(Order order) {
    return order.chain().record().getEnd().getMotion().getOutcome();
  }

  private static double redone(Order order) {
    return order.books().discreditedUs() / (2.0 * order.answer().cpuUs());
  }

  private long count(String name) {
    return grid.world().log().count(name);
  }
}
