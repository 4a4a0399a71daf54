package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.facts.Facts;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.MembersMessage.Bulletin;
import quarry.wire.Specimen;
import quarry.wire.StepReport;

/** Machines with one bug, in a job of over 16 MiB. All times are simulated. */
class OutbreakTest {
  private static final int PEERS = 20;
  private static final int LEAVES = 160;
  private static final JobFiles LARGE = new JobFiles(5 << 20, 12 << 20);

  private Grid grid;
  private List<Host> pair;
  private List<Host> others;

  /** The tasks on which the bug shows, for all who have it. */
  private final Set<ByteString> faultyTasks = new HashSet<>();

  /** The machines whose next leaf turns out to be one of those. */
  private Predicate<Host> meetsOne = _ -> false;

  private final List<Fact> falseFacts = new ArrayList<>();

  @BeforeEach
  void makeGrid() {
    makeGrid(1);
  }

  private void makeGrid(long seed) {
    grid = Grid.fast(seed, Fleet.uniform(PEERS));
    pair = grid.hosts().subList(PEERS - 2, PEERS);
    others = grid.hosts().subList(PEERS - 6, PEERS - 2);
    faultyTasks.clear();
    falseFacts.clear();
  }

  /** Two machines vouch for a false value, and only one other task ever shows their bug. */
  @ParameterizedTest
  @CsvSource({
    "2000, 0.5, false",
    "2000, 0.5, true",
    "2000, 0.93, false",
    "2000, 0.93, true",
    "30000, 0.93, true"
  })
  void aFalseCertificateIsUndone(int leafMs, double doneAtConviction, boolean votersAreGone) {
    pair.forEach(host -> infect(host, leafMs));
    others.forEach(host -> infect(host, leafMs));
    Order order = submit(leafMs);
    certifyAFalseValue(leafMs);
    if (votersAreGone) {
      pair.forEach(host -> new Faults(grid).destroy(host, false));
    }
    runUntilDone(order, doneAtConviction);
    showTheBugToASoundChecker();

    assertThat(grid.finish(200L * leafMs)).isTrue();
    assertThat(grid.world().log().count("lies_proven")).isPositive();
    assertThat(faultyTasks).hasSize(2);
    assertThat(grid.report("outbreak").violations()).isEmpty();
    assertThat(order.workOverSequential()).as("it is done again only once").isLessThan(6.5);
  }

  @Test
  @ExpectedToFail(
      value = "a job's end does not wait for a dispute whose task a backup has overtaken",
      withExceptions = AssertionError.class)
  void alsoIfTasksTakeMinutesAndTheBugShowsNearTheEnd() {
    for (int seed = 1; seed <= 3; seed++) {
      makeGrid(seed);
      aFalseCertificateIsUndone(150_000, 0.93, true);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a job's end does not wait for machines that are cut off to run a specimen",
      withExceptions = AssertionError.class)
  void alsoIfTheOtherFaultyMachinesAreCutOffUntilTheEnd() {
    pair.forEach(host -> infect(host, 2000));
    others.forEach(host -> infect(host, 2000));
    Order order = submit(2000);
    certifyAFalseValue(2000);
    Faults faults = new Faults(grid);
    pair.forEach(host -> faults.destroy(host, false));
    runUntilDone(order, 0.93);
    showTheBugToASoundChecker();
    grid.world().runUntil(() -> grid.world().log().count("lies_proven") > 0, 100_000);
    faults.split(it -> others.stream().map(Host::machine).anyMatch(it::equals), 60_000);

    grid.finish(600_000);
    assertThat(grid.report("outbreak").violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aDissentIsJudgedThoughItsTaskIsNoLongerNeeded(int seed) {
    makeGrid(seed);
    pair.forEach(host -> infect(host, 2000));
    Order order = submit(2000);
    runUntilDone(order, 0.5);
    boolean[] isPanelDeaf = {false};
    grid.world()
        .network()
        .filter((_, _, message) -> {
          CheckMessage check = message.getWork().getCheck();
          if (check.getVerdict().getEntriesList().stream().anyMatch(it -> it.hasDissent())
              && !isPanelDeaf[0]) {
            isPanelDeaf[0] = true;
            return true;
          }
          return !isPanelDeaf[0] || order.isClosed() || !message.getWork().hasCheck();
        });
    meetOne(pair.subList(0, 1));
    assertThat(grid.world().runUntil(() -> isPanelDeaf[0], 20_000)).isTrue();
    grid.world().runFor(100);
    order.cancel();
    grid.world().runFor(60_000);

    assertThat(order.isClosed()).isTrue();
    assertThat(grid.world().log().count("lies_proven")).isPositive();
  }

  @Test
  void tasksAndValuesThatTravelAsPayloadsGiveSpecimensToo() {
    Cast.bloc(pair, Set.of(Lie.ALWAYS_WRONG), 15_000);
    grid.start().newResearcher(0).shipping(LARGE).submit(JobSpec.of(Shape.BULKY, LEAVES, 2000), 1);

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(grid.report("bulky").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_outbreaks")).isGreaterThanOrEqualTo(PEERS - 2);
  }

  @Test
  void aLoneLiarVoidsNothingAndMakesNoOutsiderFetchTheJob() {
    infect(pair.getFirst(), 2000);
    Order order = submit(2000);
    runUntilDone(order, 0.5);
    meetOne(pair);
    assertThat(grid.finish(120_000)).isTrue();
    Host outsider = grid.addHost(0);
    outsider.start();
    grid.world().runFor(3 * Timings.SPECIMEN_POLL_MS);

    assertThat(grid.report("lone").violations()).isEmpty();
    assertThat(outsider.peer().work().lies().convictions()).hasSize(1);
    assertThat(trialMicros(outsider)).isZero();
    assertThat(grid.hosts()).filteredOn(it -> trialMicros(it) > 0).hasSizeGreaterThan(PEERS / 2);
    assertThat(grid.world().log().count("checks_outbreaks")).isZero();
    assertThat(grid.world().log().count("work_discredited")).isZero();
  }

  @Test
  void aLiarCannotSecondItselfNorCiteAVoteForTheTruth() throws InvalidProtocolBufferException {
    Host liar = pair.getFirst();
    infect(liar, 2000);
    List<Bulletin> news = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          news.addAll(message.getMembers().getBulletins().getBulletinsList());
          return true;
        });
    runUntilDone(submit(2000), 0.5);
    meetOne(pair);
    grid.finish(120_000);
    Specimen specimen =
        Specimen.parseFrom(
            news.stream()
                .filter(it -> it.getTopic().equals("specimens"))
                .findFirst()
                .orElseThrow()
                .getNews());
    Fact told =
        falseFacts.getFirst().toBuilder().setTaskId(specimen.getProof().getTaskId()).build();
    Hash basis = Facts.hash(specimen.getProof().getBasis());
    Specimen.Builder outbreak = specimen.toBuilder().setFalseAnswer(Facts.answer(told).bytes());

    assertThatThrownBy(() -> publish(outbreak.setSecondVote(specimen.getProof().getLie())))
        .isInstanceOf(Malformed.class);
    assertThatThrownBy(() -> publish(outbreak.setSecondVote(specimen.getProof().getPanel(0))))
        .isInstanceOf(Malformed.class);
    Machine second = pair.getLast().machine();
    var claim = Facts.Claim.of(told, basis, second.id());
    publish(outbreak.setSecondVote(Facts.sign(List.of(claim), second.env().signer()).getFirst()));
    assertThat(grid.world().log().count("checks_outbreaks")).isPositive();
  }

  private void publish(Specimen.Builder specimen) {
    var board = grid.hosts().getFirst().peer().membership().bulletins();
    board.publish("specimens", specimen.build().toByteString());
  }

  private static long trialMicros(Host host) {
    return host.machine().monitor().value("checks_specimen_micros");
  }

  private Order submit(int leafMs) {
    JobSpec spec = JobSpec.of(Shape.BINARY, LEAVES, leafMs);
    return grid.start().newResearcher(0).shipping(LARGE).submit(spec, 1);
  }

  private void runUntilDone(Order order, double share) {
    long micros = (long) (share * (double) order.answer().cpuUs());
    grid.world()
        .runUntil(() -> order.isSaved() && order.books().totals().firstUs() >= micros, 100_000_000);
  }

  private void meetOne(List<Host> hosts) {
    meetsOne = hosts::contains;
  }

  /** Were its checker faulty too, nothing would ever show the bug, and no design could undo it. */
  private void showTheBugToASoundChecker() {
    Predicate<Machine> isFaulty =
        it -> Stream.concat(pair.stream(), others.stream()).map(Host::machine).anyMatch(it::equals);
    grid.world()
        .network()
        .filter((from, to, message) ->
            !message.getWork().hasCheck()
                || !(isFaulty.test(from) && isFaulty.test(to))
                || grid.world().log().count("lies_proven") > 0);
    meetOne(others);
  }

  /** For a while the pair can be checked only by each other, as chance has it for some task. */
  private void certifyAFalseValue(int leafMs) {
    Predicate<Machine> isOfPair = it -> pair.stream().map(Host::machine).anyMatch(it::equals);
    boolean[] passedUp = {false};
    SimNetwork.Undo draw =
        grid.world()
            .network()
            .filter((from, to, message) -> {
              Fact fact = message.getWork().getLoan().getResult().getCertified();
              passedUp[0] |=
                  isOfPair.test(from)
                      && !isOfPair.test(to)
                      && fact.hasOutcome()
                      && falseFacts.size() > 1;
              return !message.getWork().hasCheck() || isOfPair.test(from) == isOfPair.test(to);
            });
    meetOne(pair);
    grid.world().runUntil(() -> passedUp[0], 100L * leafMs);
    grid.world().runFor(200);
    draw.undo();
    assertThat(passedUp[0]).isTrue();
    assertThat(grid.world().log().count("lies_proven")).isZero();
  }

  private void infect(Host host, int leafMs) {
    Misconduct.wrapWorkers(
        host,
        env ->
            (job, order, done) ->
                env.workers()
                    .run(
                        job,
                        order,
                        truth ->
                            done.accept(told(host, order.getTask().getBody(), truth, leafMs))));
  }

  private StepReport told(Host host, ByteString task, StepReport truth, int leafMs) {
    boolean isLeaf = truth.hasOutcome() && truth.getFuel() / Engine.FUEL_PER_US / 1000 >= leafMs;
    if (isLeaf && meetsOne.test(host)) {
      faultyTasks.add(task);
      meetsOne = _ -> false;
    }
    if (!isLeaf || !faultyTasks.contains(task)) {
      return truth;
    }
    StepReport.Builder told = truth.toBuilder();
    told.getOutcomeBuilder().setValue(Misconduct.falsify(truth.getOutcome().getValue(), 1));
    falseFacts.add(Fact.newBuilder().setOutcome(told.getOutcome()).build());
    return told.build();
  }
}
