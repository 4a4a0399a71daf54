package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Message;
import quarry.wire.Specimen;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Machines with one bug, in a job of over 16 MiB. All times are simulated. */
abstract class Outbreaks {
  static final String TOPIC = "specimens 7";
  static final int PEERS = 20;
  static final int LEAVES = 160;
  static final JobFiles LARGE = new JobFiles(5 << 20, 12 << 20);

  // For longer sweeps, on fresh seeds.
  static final long FIRST_SEED = Long.getLong("outbreak.seed", 1);
  static final long SWEEPS = Long.getLong("outbreak.sweeps", 1);

  long firstSeed = FIRST_SEED;

  Grid grid;
  Researcher researcher;
  boolean isDecoyDue;
  List<Host> pair;
  List<Host> others;
  final List<Host> cured = new ArrayList<>();

  /** The tasks on which the bug shows, for all who have it. */
  final Set<ByteString> faultyTasks = new HashSet<>();

  /** The machines whose next leaf turns out to be one of those. */
  Predicate<Host> meetsOne = _ -> false;

  final List<Fact> falseFacts = new ArrayList<>();

  /** If there is any, the bug shows only on a host, whose item then carries it. */
  ByteString advice = ByteString.EMPTY;

  @BeforeEach
  void makeGrid() {
    makeGrid(1);
  }

  void makeGrid(long seed) {
    grid = Grid.fast(seed, Fleet.uniform(PEERS));
    pair = grid.hosts().subList(PEERS - 2, PEERS);
    others = grid.hosts().subList(PEERS - 6, PEERS - 2);
    faultyTasks.clear();
    falseFacts.clear();
    meetsOne = _ -> false;
  }

  Order withOneFaultyMachineLeft() {
    Order order = halfwayWithTheFalseVotersGone();
    keepOneOtherFaultyMachine();
    return order;
  }

  void keepOneOtherFaultyMachine() {
    cured.addAll(others.subList(1, others.size()));
    others = others.subList(0, 1);
  }

  static boolean tellsOfADissent(Message message) {
    return Conviction.parse(message.getWork().getSpecimen().getDispute().getVotes()).getPanelCount()
        > 0;
  }

  SimNetwork.Undo keepFromCheckers(Host faulty) {
    return grid.world()
        .network()
        .filter((from, to, message) ->
            !List.of(from, to).contains(faulty.machine())
                || !asksAboutAFaultyTask(message.getWork().getCheck()));
  }

  SimNetwork.Undo keepPanelsFromSitting() {
    Set<ByteString> disputed = new HashSet<>();
    return grid.world()
        .network()
        .filter((_, _, message) -> {
          if (tellsOfADissent(message)) {
            disputed.add(message.getWork().getSpecimen().getBasis());
            faultyTasks.clear();
          }
          return message.getWork().getCheck().getRequest().getEntriesList().stream()
              .noneMatch(it -> disputed.contains(it.getVote().getBasis()));
        });
  }

  static void changeMessages(Host host, BiConsumer<PeerId, Message.Builder> change) {
    host.machine()
        .wrap(env ->
            env.withNetwork((to, truth) -> {
              Message.Builder told = truth.toBuilder();
              change.accept(to, told);
              env.network().send(to, told.build());
            }));
  }

  /** On some seeds the pair's value goes up too late for the bug to show again, or never. */
  Order withAFalseCertificate(int leafMs, double mostDone) {
    for (long seed = firstSeed; ; seed++) {
      assertThat(seed - firstSeed).as("seeds without a false certificate").isLessThan(20);
      makeGrid(seed);
      pair.forEach(host -> infect(host, leafMs));
      others.forEach(host -> infect(host, leafMs));
      Order order = submit(leafMs);
      if (getsAFalseValueCertified(leafMs)
          && order.books().totals().firstUs() <= mostDone * (double) order.answer().cpuUs()) {
        return order;
      }
    }
  }

  Order halfwayWithTheFalseVotersGone() {
    Order order = withAFalseCertificate(2000, 0.5);
    pair.forEach(host -> new Faults(grid).destroy(host, false));
    runUntilDone(order, 0.5);
    return order;
  }

  Order submit(int leafMs) {
    return submit(LEAVES, leafMs);
  }

  Order submit(int leaves, int leafMs) {
    JobSpec spec = JobSpec.of(Shape.BINARY, leaves, leafMs);
    researcher = grid.start().newResearcher(0).shipping(LARGE);
    return researcher.submit(spec, 1);
  }

  void runUntilDone(Order order, double share) {
    long micros = (long) (share * (double) order.answer().cpuUs());
    grid.world()
        .runUntil(() -> order.isSaved() && order.books().totals().firstUs() >= micros, 100_000_000);
  }

  void convict(Host infected) {
    meetOne(List.of(infected));
    assertThat(grid.world().runUntil(() -> grid.world().log().count("lies_proven") > 0, 60_000))
        .isTrue();
  }

  void meetOne(List<Host> hosts) {
    meetsOne = hosts::contains;
  }

  /** Were its checker faulty too, nothing would ever show the bug, and no design could undo it. */
  void showTheBugToASoundChecker() {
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

  boolean asksAboutAFaultyTask(CheckMessage check) {
    return check.getRequest().getEntriesList().stream()
        .anyMatch(it -> faultyTasks.contains(it.getItem().getTask().getBody()));
  }

  /** For a while the pair can be checked only by each other, as chance has it for some task. */
  boolean getsAFalseValueCertified(int leafMs) {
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
    grid.world().runUntil(() -> passedUp[0] || grid.orders().getLast().isClosed(), 100L * leafMs);
    grid.world().runFor(200);
    draw.undo();
    return passedUp[0] && grid.world().log().count("lies_proven") == 0;
  }

  void infect(Host host, int leafMs) {
    Misconduct.wrapWorkers(
        host,
        env ->
            (job, order, done) ->
                env.workers()
                    .run(job, order, truth -> done.accept(told(host, order, truth, leafMs))));
  }

  private StepReport told(Host host, StepOrder order, StepReport truth, int leafMs) {
    ByteString task = order.getTask().getBody();
    boolean isLeaf = truth.hasOutcome() && truth.getFuel() / Engine.FUEL_PER_US / 1000 >= leafMs;
    if (isLeaf && meetsOne.test(host) && (advice.isEmpty() || !order.hasMaxFuel())) {
      faultyTasks.add(task);
      meetsOne = _ -> false;
    }
    if (!isLeaf || !faultyTasks.contains(task) || cured.contains(host)) {
      return truth;
    }
    StepReport.Builder told = truth.toBuilder().setAdvice(advice);
    told.getOutcomeBuilder().setValue(Misconduct.falsify(truth.getOutcome().getValue(), 1));
    falseFacts.add(Fact.newBuilder().setOutcome(told.getOutcome()).build());
    return told.build();
  }

  /** Once they are due, one more machine lies in a way of its own. */
  void tellDecoys() {
    Misconduct.changeReports(grid.hosts().get(PEERS - 7), this::withDecoy);
  }

  StepReport withDecoy(StepReport truth) {
    StepReport.Builder told = truth.toBuilder();
    if (isDecoyDue && truth.getOutcome().hasValue()) {
      told.getOutcomeBuilder().setValue(Misconduct.falsify(truth.getOutcome().getValue(), 2));
    }
    return told.build();
  }

  void awaitConvictions(int count) {
    LieProofs lies = grid.hosts().getFirst().peer().work().lies();
    assertThat(grid.world().runUntil(() -> lies.convictions().size() >= count, 60_000)).isTrue();
  }

  void assertRight() {
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("outbreak").violations()).isEmpty();
  }

  static Hash nameOf(LieProof proof) {
    return Hasher.of("specimen name 1")
        .add(Facts.hash(proof.getBasis()))
        .add(proof.getAnswer())
        .hash();
  }

  void publish(Specimen.Builder specimen) {
    var board = grid.hosts().getFirst().peer().membership().bulletins();
    board.publish(TOPIC, specimen.build().toByteString());
  }
}
