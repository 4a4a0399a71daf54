package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.Peer;
import quarry.core.checks.DissentingVotes;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.Recall;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Membership;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Cooperative;
import quarry.sim.world.SimNetwork;
import quarry.wire.Charter;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.Specimen;
import quarry.wire.SpecimenMessage;
import quarry.wire.Submission;
import quarry.wire.Vote;

/** The only sign of a bug that has won is slow to be judged, or has no place on the board. */
class HiddenOutbreakTest extends Outbreaks {
  private static final int PLACES_ON_THE_BOARD = 128;

  private Consumer<Order> onSubmission = _ -> {};
  private int leaves = LEAVES;

  /** Each is the first of twenty, of which one gives a false certificate. */
  static LongStream seeds() {
    return LongStream.range(0, 3 * SWEEPS).map(i -> FIRST_SEED + 20 * i);
  }

  static Stream<Arguments> seedsAndDelays() {
    return seeds()
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, 20), Arguments.of(seed, 10_000)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theEndWaitsForAsLongAsNoPanelSits(long seed) {
    firstSeed = seed;
    Order order = withOneFaultyMachineLeft();
    SimNetwork.Undo deafness = keepPanelsFromSitting();
    meetOne(others);
    grid.world().runFor(300_000);
    assertThat(order.isClosed()).isFalse();
    deafness.undo();

    assertRight();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andUntilAnOvertakenRunIsCompared(long seed) {
    firstSeed = seed;
    Order order = withOneFaultyMachineLeft();
    advice = ByteString.copyFromUtf8("only on a host");
    SimNetwork.Undo delay = keepFromCheckers(others.getFirst());
    meetOne(others);
    grid.world().runUntil(order::isClosed, 120_000);
    delay.undo();

    assertThat(faultyTasks).as("the bug has shown again").hasSize(2);
    assertRight();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void votersWhoPassALaterDecoyAreStillTestedOnTheBug(long seed) {
    firstSeed = seed;
    leaves = 3 * LEAVES;
    Order order = withAFalseCertificate(2000, 0.3);
    keepOneOtherFaultyMachine();
    SimNetwork.Undo slowGossip =
        grid.world()
            .network()
            .filter((_, to, message) ->
                !message.getMembers().hasBulletins() || !pair.contains(grid.hostOf(to)));
    showTheBugToASoundChecker();
    awaitConvictions(1);
    grid.world().runFor(10_000);
    isDecoyDue = true;
    awaitConvictions(2);
    grid.world().runFor(2000);
    slowGossip.undo();
    assertThat(order.isClosed()).isFalse();

    assertRight();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anotherJobMayHaveItsPlacesOnTheBoard(long seed) {
    firstSeed = seed;
    Order order = withAFalseCertificate(2000, 0.5);
    keepOneOtherFaultyMachine();
    takeAllPlaces();
    showTheBugToASoundChecker();

    assertRight();
    assertThat(order.workOverSequential()).isLessThan(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void orTakeThemBeforeABlackout(long seed) {
    firstSeed = seed;
    leaves = 3 * LEAVES;
    Order order = withOneFaultyMachineLeft();
    convict(others.getFirst());
    takeAllPlaces();
    grid.world().runFor(8000);
    assertThat(order.isClosed()).isFalse();
    new Faults(grid).blackout(5000);

    assertRight();
    assertThat(grid.world().log().count("checks_alarms")).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anEarlierRecallOfTheJobHidesNoOtherBug(long seed) {
    firstSeed = seed;
    onSubmission =
        order -> {
          grid.world().runUntil(order::isSaved, 60_000);
          publish(plottedRecall(order.chain().job(), 0));
        };
    withAFalseCertificate(2000, 0.5);
    showTheBugToASoundChecker();

    assertRight();
  }

  /** Peers that slept through the first convictions hear of the later ones first. */
  @ParameterizedTest
  @CsvSource({"32, false", "48, true"})
  void aJobEndsThoughItsHostsAndKeepersHearOfConvictsInOppositeOrders(
      int convicts, boolean areRecalled) {
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 200, 2000), 1);
    grid.world().runUntil(order::isSaved, 60_000);
    List<Specimen> lies =
        LongStream.range(0, convicts)
            .mapToObj(i -> plottedRecall(order.chain().job(), i))
            .map(it -> (areRecalled ? it : it.clearAlarms()).build())
            .toList();
    for (Host host : grid.hosts()) {
      boolean isKeeper = order.chain().committee().peers().contains(host.machine().id());
      host.peer().work().setSlots(isKeeper ? 0 : 1);
      for (Specimen lie : isKeeper ? lies : lies.reversed()) {
        var news = SpecimenMessage.newBuilder().setSpecimen(lie.toByteString());
        WorkMessages.send(host.machine().env(), host.machine().id(), news);
      }
    }

    assertRight();
    assertThat(grid.world().log().count("checks_recalls")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "21, false", "1, true", "21, true"})
  void aJobThatIsResumedAfterALiftTakesNoFalseFact(long seed, boolean hasBrokenOut) {
    firstSeed = seed;
    leaves = 3 * LEAVES;
    Order order = hasBrokenOut ? halfwayWithTheFalseVotersGone() : withOneFaultyMachineLeft();
    showTheBugToASoundChecker();
    // A run that is dropped before its check leaves no sign.
    if (!grid.world().runUntil(() -> grid.world().log().count("lies_proven") > 0, 20_000)) {
      meetOne(others);
    }
    awaitConvictions(1);
    order.cancel();
    grid.world().runFor(60_000);
    assertThat(grid.world().log().count("checks_outbreaks") > 0).isEqualTo(hasBrokenOut);
    cured.addAll(others);

    liftAndResume(order, 1);
    assertRight();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norOneThatNobodyChecked(long seed) {
    makeGrid(seed);
    Misconduct.changeReports(pair.getFirst(), this::withDecoy);
    researcher = grid.start().newResearcher(0);
    Order order = researcher.submit(JobSpec.of(Shape.BINARY, 8000, 600), 0);
    runUntilDone(order, 0.05);
    isDecoyDue = true;
    assertThat(grid.world().runUntil(() -> grid.world().log().count("lies_proven") > 0, 200_000))
        .isTrue();
    isDecoyDue = false;
    order.cancel();
    grid.world().runFor(60_000);

    liftAndResume(order, 0);
    assertRight();
  }

  private void liftAndResume(Order order, int collusion) {
    Peer operator = grid.hosts().getFirst().peer();
    List<ByteString> proofs =
        operator.work().lies().convictions().stream().map(it -> it.id().bytes()).toList();
    Charter lifted =
        grid.world().cooperative().amend(body -> body.addAllLifted(proofs).setShunMs(60_000));
    operator.membership().bulletins().publish(Membership.CHARTER_TOPIC, lifted.toByteString());
    grid.world().runFor(10_000);
    new Faults(grid).blackout(5000);
    grid.world().runFor(30_000);
    researcher.resume(order, collusion, true);
  }

  @ParameterizedTest
  @MethodSource("seedsAndDelays")
  void aDisputeOnALargeItemOutlivesABlackout(long seed, long delayMs) {
    firstSeed = seed;
    leaves = 3 * LEAVES;
    Order order = withOneFaultyMachineLeft();
    advice = ByteString.copyFrom(new byte[2 * DissentingVotes.MAX_ITEM_BYTES]);
    SimNetwork.Undo deafness = keepPanelsFromSitting();
    awaitADissent();
    grid.world().runFor(delayMs);
    assertThat(order.isClosed()).isFalse();
    assertThat(grid.world().log().count("lies_proven")).isZero();
    new Faults(grid).blackout(5000);
    deafness.undo();

    assertRight();
  }

  @Test
  @ExpectedToFail(
      value = "nothing has contradicted the bug: journal/bugs/blackout-before-a-check.md",
      withExceptions = AssertionError.class)
  void soDoesARunWhoseCheckHadNotComeBack() {
    withOneFaultyMachineLeft();
    advice = ByteString.copyFromUtf8("only on a host");
    SimNetwork.Undo delay = keepFromCheckers(others.getFirst());
    meetOne(others);
    grid.world().runUntil(() -> faultyTasks.size() == 2, 60_000);
    grid.world().runFor(500);
    new Faults(grid).blackout(5000);
    // Otherwise it may run the task again, by chance, and show the bug then.
    cured.addAll(others);
    delay.undo();

    assertRight();
  }

  /** A run that is lost before its check has come back leaves no sign, and so no dispute. */
  private void awaitADissent() {
    boolean[] isTold = {false};
    grid.world()
        .network()
        .filter((_, _, message) -> {
          isTold[0] |= tellsOfADissent(message);
          return true;
        });
    meetOne(others);
    assertThat(grid.world().runUntil(() -> isTold[0], 120_000)).as("two votes differ").isTrue();
  }

  /** Keepers that give no cores know the job's steps only from the root's holder. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCallThatUnderstatesTheStepsGetsNoPassFromAFaultyHost(long seed) {
    firstSeed = seed;
    Order order = withAFalseCertificate(2000, 0.5);
    keepOneOtherFaultyMachine();
    Set<Host> passers = new HashSet<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (message.getWork().getSpecimen().hasTested()
              && !message.getWork().getSpecimen().getTested().getFailed()) {
            passers.add(grid.hostOf(from));
          }
          return true;
        });
    showTheBugToASoundChecker();
    awaitConvictions(1);
    Host caller = grid.hosts().getFirst();
    LieProof proof = Conviction.parse(caller.peer().work().lies().convictions().getFirst().proof());
    var call = SpecimenMessage.newBuilder().setBasis(nameOf(proof).bytes());
    call.getRollCallBuilder().setJobId(order.chain().job().id().bytes()).setLongestMs(0);

    for (int i = 0; i < 20; i++) {
      grid.hosts()
          .forEach(it -> WorkMessages.send(caller.machine().env(), it.machine().id(), call));
      grid.world().runFor(500);
    }

    assertThat(passers).isNotEmpty().doesNotContainAnyElementsOf(pair);
  }

  @Override
  Order submit(int leafMs) {
    tellDecoys();
    Order order = submit(leaves, leafMs);
    onSubmission.accept(order);
    return order;
  }

  /** A lie that is dated ahead outranks those of the next minutes. */
  private void takeAllPlaces() {
    Env env = grid.hosts().getFirst().machine().env();
    var body = Submission.Body.newBuilder().setCollusion(1).setCreatedMs(1);
    Job rival = Job.verify(Job.sign(body, env.signer()), env.trust().signatures());
    Set<Integer> taken = new HashSet<>();
    for (long aheadMs = 200_000; taken.size() < PLACES_ON_THE_BOARD; aheadMs++) {
      Specimen.Builder recall = plottedRecall(rival, aheadMs);
      if (taken.add(Math.floorMod(nameOf(recall.getProof()).b(), PLACES_ON_THE_BOARD))) {
        publish(recall);
        publish(recall.clearAlarms());
      }
    }
  }

  /** Of members who never come, on an item that leads to no answer. */
  private Specimen.Builder plottedRecall(Job job, long aheadMs) {
    long wallMs = grid.hosts().getFirst().machine().env().clock().wallMs() + aheadMs;
    CheckItem item = Facts.dated(CheckItem.getDefaultInstance(), job, wallMs);
    Hash taskId = job.taskId(item.getTask());
    Hash basis = Facts.hash(Facts.basis(job, item));
    Cooperative cooperative = grid.world().cooperative();
    Function<Hash, Vote> voteFor =
        answer -> {
          Signer signer = cooperative.newSigner(cooperative.newOwner(0));
          var claim = new Facts.Claim(taskId, basis, Facts.mask(answer, signer.identity().peer()));
          return Facts.sign(List.of(claim), signer).getFirst();
        };
    Hash truth = Hasher.of("truth").hash();
    Hash falsehood = Hasher.of("falsehood").hash();
    Vote lie = voteFor.apply(falsehood);
    Specimen.Builder specimen =
        Specimen.newBuilder()
            .setSubmission(job.submission())
            .setItem(item)
            .setProof(
                LieProof.newBuilder()
                    .setBasis(Facts.basis(job, item))
                    .setTaskId(taskId.bytes())
                    .setAnswer(truth.bytes())
                    .addAllPanel(Stream.generate(() -> voteFor.apply(truth)).limit(4).toList())
                    .setLieMask(Facts.mask(falsehood, Facts.signerOf(lie).peer()).bytes())
                    .setLie(lie)
                    .setFoundMs(wallMs));
    for (int i = 0; i < Recall.alarmsNeeded(job); i++) {
      Signer keeper = cooperative.newSigner(cooperative.newOwner(0));
      specimen.addAlarms(Recall.alarm(job, nameOf(specimen.getProof()), List.of(), keeper));
    }
    return specimen;
  }
}
