package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.facts.FactSources;
import quarry.core.facts.Recall;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.core.kernel.Timings;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.Alarm;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.ClientReply;
import quarry.wire.Fact;
import quarry.wire.Glance;
import quarry.wire.MembersMessage.Bulletin;
import quarry.wire.Message;
import quarry.wire.Specimen;
import quarry.wire.SpecimenMessage;

/** A shared bug that the grid has seen never wins, and a lone liar costs little. */
class OutbreakTest extends Outbreaks {
  /** Two machines vouch for a false value, and only one other task ever shows their bug. */
  @ParameterizedTest
  @CsvSource({
    "2000, 0.5, false",
    "2000, 0.5, true",
    "2000, 0.93, false",
    "2000, 0.93, true",
    "30000, 0.93, true",
    "150000, 0.93, true"
  })
  void aFalseCertificateIsUndone(int leafMs, double doneAtConviction, boolean votersAreGone) {
    Order order = withAFalseCertificate(leafMs, doneAtConviction);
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

  /**
   * The second task's checker is left to the draw. A job may be wrong only if no run of a sound
   * machine ever differed from a faulty one's, which leaves no design anything to go on.
   */
  @ParameterizedTest
  @CsvSource({
    "2000, 0.5, false, 4, 3",
    "2000, 0.5, true, 4, 3",
    "2000, 0.93, false, 4, 5",
    "2000, 0.93, true, 4, 5",
    "2000, 0.93, true, 1, 3",
    "30000, 0.93, true, 4, 2",
    "150000, 0.93, true, 4, 1"
  })
  void alsoWhoeverIsDrawnToCheck(
      int leafMs, double doneAtConviction, boolean votersAreGone, int otherFaulty, int seeds) {
    int shown = 0;
    for (long seed = FIRST_SEED; shown < SWEEPS * seeds; seed++) {
      assertThat(seed - FIRST_SEED).as("seeds without a sign").isLessThan(10L * (1 + shown));
      makeGrid(seed);
      others = others.subList(0, otherFaulty);
      pair.forEach(host -> infect(host, leafMs));
      others.forEach(host -> infect(host, leafMs));
      Order order = submit(leafMs);
      if (!getsAFalseValueCertified(leafMs)) {
        continue;
      }
      if (votersAreGone) {
        pair.forEach(host -> new Faults(grid).destroy(host, false));
      }
      runUntilDone(order, doneAtConviction);
      BooleanSupplier differed = watchForADissent(order);
      meetOne(others);

      assertThat(grid.finish(200L * leafMs)).as("seed %d", seed).isTrue();
      if (differed.getAsBoolean()) {
        shown++;
        assertNoWrongValue(order, seed);
        assertThat(order.workOverSequential()).as("seed %d", seed).isLessThan(6.5);
      }
    }
  }

  /** The proof, or the outbreak, may then be known on the far side alone. */
  @ParameterizedTest
  @CsvSource({
    "0, 600000",
    "1500, 600000",
    "3500, 600000",
    "5000, 600000",
    "0, 60000",
    "4500, 60000",
    "6000, 60000"
  })
  void alsoIfTheyAreCutOffSoLongAfterTheFirstDissent(long delayMs, long splitMs) {
    int shown = 0;
    for (long seed = FIRST_SEED; shown < SWEEPS * 4; seed++) {
      assertThat(seed - FIRST_SEED).as("seeds without a sign").isLessThan(10L * (1 + shown));
      makeGrid(seed);
      pair.forEach(host -> infect(host, 2000));
      others.forEach(host -> infect(host, 2000));
      Order order = submit(2000);
      if (!getsAFalseValueCertified(2000)) {
        continue;
      }
      Faults faults = new Faults(grid);
      pair.forEach(host -> faults.destroy(host, false));
      runUntilDone(order, 0.93);
      BooleanSupplier differed = watchForADissent(order);
      meetOne(others);
      if (grid.world().runUntil(differed, 60_000)) {
        grid.world().runFor(delayMs);
        // Without a quorum, no end can be decided until the split heals.
        long limitMs =
            hasAQuorumOfSoundKeepers(order) ? 600_000 : Math.max(600_000, splitMs + 60_000);
        shown += limitMs == 600_000 ? 1 : 0;
        faults.split(it -> others.stream().map(Host::machine).anyMatch(it::equals), splitMs);
        assertThat(grid.finish(limitMs)).as("seed %d", seed).isTrue();
        assertNoWrongValue(order, seed);
      }
    }
  }

  @Test
  void alsoIfAProofGetsOutAndItsSpecimenDoesNot() {
    Order order = halfwayWithTheFalseVotersGone();
    Set<ByteString> lost = new HashSet<>();
    Set<Machine> finders = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (dissents(message.getWork().getCheck())
              && grid.world().log().count("lies_proven") == 0) {
            finders.add(to);
          }
          List<Bulletin> specimens =
              message.getMembers().getBulletins().getBulletinsList().stream()
                  .filter(it -> it.getTopic().equals(TOPIC))
                  .toList();
          // A checker's own panel may come first, and sends it no dissent.
          if (lost.isEmpty() && !specimens.isEmpty()) {
            finders.add(from);
          }
          if (!finders.contains(from)) {
            return true;
          }
          specimens.forEach(it -> lost.add(it.getNews()));
          return specimens.isEmpty();
        });
    showTheBugToASoundChecker();

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(lost).isNotEmpty();
    assertNoWrongValue(order, FIRST_SEED);
  }

  @Test
  void alsoIfTheItemThatShowsTheBugIsTooLargeForABulletin() {
    halfwayWithTheFalseVotersGone();
    advice = ByteString.copyFrom(new byte[2 * Bulletins.MAX_NEWS_BYTES]);
    List<Machine> senders = new ArrayList<>();
    grid.world()
        .network()
        .filter(
            (from, _, message) -> !message.getWork().getSpecimen().hasItem() || senders.add(from));
    showTheBugToASoundChecker();

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(grid.report("outbreak").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_outbreaks")).isPositive();
    assertThat(Set.copyOf(senders)).as("peers pass the item on").hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 600_000})
  void alsoIfTheOtherFaultyMachinesAreCutOffUntilTheEnd(long splitMs) {
    Order order = withAFalseCertificate(2000, 0.93);
    Faults faults = new Faults(grid);
    pair.forEach(host -> faults.destroy(host, false));
    runUntilDone(order, 0.93);
    showTheBugToASoundChecker();
    grid.world().runUntil(() -> grid.world().log().count("lies_proven") > 0, 100_000);
    faults.split(it -> others.stream().map(Host::machine).anyMatch(it::equals), splitMs);

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("outbreak").violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aDissentIsJudgedThoughItsTaskIsNoLongerNeeded(int seed) {
    makeGrid(seed);
    infect(pair.getFirst(), 2000);
    Order order = submit(2000);
    runUntilDone(order, 0.5);
    boolean[] isPanelDeaf = {false};
    grid.world()
        .network()
        .filter((_, _, message) -> {
          CheckMessage check = message.getWork().getCheck();
          if (dissents(check) && !isPanelDeaf[0]) {
            isPanelDeaf[0] = true;
            return true;
          }
          return !isPanelDeaf[0] || order.isClosed() || !message.getWork().hasCheck();
        });
    meetOne(pair.subList(0, 1));
    grid.world().runUntil(() -> isPanelDeaf[0], 20_000);
    assertThat(isPanelDeaf[0]).isTrue();
    grid.world().runFor(100);
    order.cancel();
    grid.world().runFor(60_000);

    assertThat(order.isClosed()).isTrue();
    assertThat(grid.world().log().count("lies_proven")).isPositive();
  }

  /** No checker hears of the faulty run until its lender has released it, and no keeper at all. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aRunThatABackupOvertookIsCompared(int seed) {
    makeGrid(seed);
    Host faulty = pair.getFirst();
    infect(faulty, 2000);
    advice = ByteString.copyFromUtf8("only on a host");
    Order order = submit(2000);
    meetOne(pair);
    grid.world().network().filter((_, _, message) -> !message.getWork().getSpecimen().hasDispute());
    SimNetwork.Undo delay = keepFromCheckers(faulty);
    assertThat(grid.world().runUntil(order::isClosed, 60_000)).isTrue();
    assertThat(faultyTasks).hasSize(1);
    assertThat(grid.world().log().count("lies_proven")).isZero();
    delay.undo();
    grid.world().runFor(60_000);

    assertThat(grid.world().log().count("lies_proven")).isPositive();
  }

  @Test
  void tasksAndValuesThatTravelAsPayloadsGiveSpecimensToo() {
    Cast.bloc(pair, Set.of(Lie.ALWAYS_WRONG), 15_000);
    grid.start().newResearcher(0).shipping(LARGE).submit(JobSpec.of(Shape.BULKY, LEAVES, 2000), 1);

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(grid.report("bulky").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_outbreaks")).isPositive();
    assertThat(grid.world().log().count("checks_recalls")).isGreaterThanOrEqualTo(PEERS - 2);
  }

  @Test
  void aSpecimenWhoseFuelWasLoweredOnItsWayStillShowsTheBug() {
    grid.hosts().forEach(host -> changeMessages(host, (_, message) -> lowerFuel(message)));
    pair.forEach(host -> infect(host, 2000));
    runUntilDone(submit(2000), 0.3);
    convict(pair.getFirst());

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(grid.world().log().count("checks_specimens_failed")).isPositive();
    assertThat(grid.world().log().count("checks_outbreaks")).isPositive();
    assertThat(grid.report("spoilt specimen").violations()).isEmpty();
  }

  private static void lowerFuel(Message.Builder message) {
    if (!message.getMembers().hasBulletins()) {
      return;
    }
    // A field that comes again is merged into the earlier one.
    var change = Specimen.newBuilder().setItem(CheckItem.newBuilder().setFuel(1)).build();
    message.getMembersBuilder().getBulletinsBuilder().getBulletinsBuilderList().stream()
        .filter(it -> it.getTopic().equals(TOPIC))
        .forEach(it -> it.setNews(it.getNews().concat(change.toByteString())));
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
    assertThat(grid.world().log().count("checks_recalls")).isZero();
    assertThat(grid.world().log().count("work_discredited")).isZero();
  }

  @Test
  void votersWhoPassAndThenLeaveHoldNothingUp() {
    infect(pair.getFirst(), 2000);
    Order order = submit(2000);
    runUntilDone(order, 0.3);
    meetOne(pair);
    grid.world().runUntil(() -> others.stream().allMatch(it -> trialMicros(it) > 0), 100_000);
    grid.world().runFor(1000);
    assertThat(order.isClosed()).isFalse();
    others.subList(0, 2).forEach(host -> new Faults(grid).destroy(host, false));

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(grid.report("leavers").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_alarms")).isZero();
  }

  @Test
  void everyPeerHasTestedItselfTenSecondsAfterAConviction() {
    for (long seed = 1; seed <= 8; seed++) {
      makeGrid(seed);
      Set<Machine> tested = new HashSet<>();
      grid.world()
          .network()
          .filter((from, _, message) -> {
            if (message.getWork().getSpecimen().hasTested()) {
              tested.add(from);
            }
            return true;
          });
      infect(pair.getFirst(), 2000);
      runUntilDone(submit(4 * LEAVES, 2000), 0.1);
      convict(pair.getFirst());
      assertThat(grid.world().runUntil(() -> tested.size() == PEERS - 1, 10_000))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"8, false", "6, true"})
  void norIfSoManyKeepersThenRestartInTurn(int restarts, boolean areFirstQuestionsLost) {
    boolean[] isLost = {areFirstQuestionsLost};
    Set<Machine> tested = new HashSet<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (message.getWork().getSpecimen().hasTested()) {
            tested.add(from);
          }
          isLost[0] &= !message.getWork().getSpecimen().hasRollCall();
          return !isLost[0] || !message.getWork().getSpecimen().hasWantPasses();
        });
    infect(pair.getFirst(), 2000);
    Order order = submit(4 * LEAVES, 2000);
    runUntilDone(order, 0.1);
    convict(pair.getFirst());
    assertThat(grid.world().runUntil(() -> tested.size() == PEERS - 1, 10_000)).isTrue();
    grid.world().runFor(100);
    Faults faults = new Faults(grid);
    List<PeerId> keepers = order.chain().committee().peers();
    Predicate<Host> isKeeper = it -> keepers.contains(it.machine().id());
    grid.hosts().stream()
        .filter(isKeeper.negate())
        .limit(4)
        .forEach(it -> faults.destroy(it, false));
    for (Host keeper : grid.hosts().stream().filter(isKeeper).limit(restarts).toList()) {
      faults.crash(keeper, false, 1000);
      grid.world().runFor(8000);
    }
    assertThat(order.isClosed()).isFalse();

    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("forgetful keepers").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_alarms")).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "20, 4, true",
    "60, 0, false",
    "60, 1, true",
    "60, 4, true",
    "60, 11, true",
    "60, 20, true"
  })
  void aJobIsRecalledIfAVoterBesideTheConvictHasLeft(int peers, int leavers, boolean isRedone) {
    grid = Grid.fast(1, Fleet.uniform(peers));
    Host liar = grid.hosts().getLast();
    infect(liar, 2000);
    Order order = submit(24 * peers, 2000);
    runUntilDone(order, 0.2);
    destroyNonKeepers(order, leavers);
    convict(liar);
    runUntilDone(order, 0.99);

    assertThat(grid.world().runUntil(() -> grid.world().log().count("checks_recalls") > 0, 30_000))
        .as("with no long wait for those who have been away since the conviction")
        .isEqualTo(isRedone);
    assertThat(order.isClosed()).isNotEqualTo(isRedone);
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("early leavers").violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFalseCertificateIsUndoneIfItsVotersLeaveWithASixthOfALargeCrew(long seed) {
    assertRightAfterThePairLeavesWith(8, seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void alsoIfTheyLeaveItAlone(long seed) {
    assertRightAfterThePairLeavesWith(0, seed);
  }

  /** With tasks of 250 s the job takes over ten hours of CPU. */
  @ParameterizedTest
  @CsvSource({"250000, 0", "2000, 13", "2000, 0"})
  void alsoInALargeOrOldJob(int leafMs, int ageHours) {
    Order order = withAFalseCertificate(leafMs, 0.93);
    Faults faults = new Faults(grid);
    pair.forEach(host -> faults.destroy(host, false));
    if (!hasAQuorumOfSoundKeepers(order)) {
      // Four keepers that go at once would strand the job.
      grid.world().runFor(15_000);
    }
    others.subList(1, others.size()).forEach(host -> faults.destroy(host, false));
    others = others.subList(0, 1);
    grid.hosts().forEach(host -> host.machine().shiftWallClock(ageHours * 3_600_000L));
    runUntilDone(order, 0.8);
    showTheBugToASoundChecker();

    assertThat(grid.finish(400L * leafMs)).isTrue();
    assertThat(grid.world().log().count("lies_proven")).isPositive();
    assertThat(grid.report("large job").violations()).isEmpty();
  }

  /**
   * As in a small crew, the pair's value may go up too late for the bug to show again, or never.
   */
  private Order withAFalseCertificateInALargeCrew(long firstSeed) {
    for (long seed = firstSeed; ; seed += 100) {
      assertThat(seed).as("seeds without a false certificate").isLessThan(firstSeed + 800);
      faultyTasks.clear();
      falseFacts.clear();
      meetsOne = _ -> false;
      grid = Grid.fast(seed, Fleet.uniform(60));
      pair = grid.hosts().subList(58, 60);
      others = grid.hosts().subList(57, 58);
      pair.forEach(host -> infect(host, 2000));
      others.forEach(host -> infect(host, 2000));
      Order order = submit(24 * 60, 2000);
      // The first loans are so large that no leaf for the bug might be left when they come back.
      pair.forEach(host -> host.peer().work().setSlots(0));
      runUntilDone(order, 0.1);
      pair.forEach(host -> host.peer().work().setSlots(host.slots()));
      if (getsAFalseValueCertified(2000)
          && order.books().totals().firstUs() < order.answer().cpuUs() * 99 / 100) {
        return order;
      }
    }
  }

  private void assertRightAfterThePairLeavesWith(int soundLeavers, long seed) {
    Order order = withAFalseCertificateInALargeCrew(seed);
    runUntilDone(order, 0.2);
    pair.forEach(host -> new Faults(grid).destroy(host, false));
    destroyNonKeepers(order, soundLeavers);
    showTheBugToASoundChecker();

    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.world().log().count("lies_proven")).isPositive();
    assertThat(grid.report("absent pair").violations()).isEmpty();
  }

  private void destroyNonKeepers(Order order, int count) {
    grid.hosts().stream()
        .filter(it -> !order.chain().committee().peers().contains(it.machine().id()))
        .limit(count)
        .forEach(it -> new Faults(grid).destroy(it, false));
  }

  @Test
  void aLargeItemThatIsServedToOneVoterAloneGetsNothingDoneAgain() {
    infect(pair.getFirst(), 2000);
    runUntilDone(submit(2000), 0.2);
    advice = ByteString.copyFrom(new byte[2 * Bulletins.MAX_NEWS_BYTES]);
    List<Machine> servers = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          SpecimenMessage specimen = message.getWork().getSpecimen();
          if (from.equals(to) || !(specimen.hasItem() || specimen.hasAskInstead())) {
            return true;
          }
          servers.add(from);
          return servers.size() == 1 || !from.equals(servers.getFirst());
        });
    meetOne(pair);

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(servers).isNotEmpty();
    assertThat(grid.report("withheld item").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_recalls")).isZero();
  }

  @Test
  void oneMembersDisputeAndFalseStepsHoldAnEndForNoLongerThanTheJobTook() {
    Order plain = submit(2000);
    assertThat(grid.finish(120_000)).isTrue();
    makeGrid(1);
    for (Host host : grid.hosts()) {
      changeMessages(
          host,
          (_, message) -> {
            // With the item, the keepers would find that the dispute is a true one.
            if (message.getWork().getSpecimen().hasDispute()) {
              message.getWorkBuilder().getSpecimenBuilder().getDisputeBuilder().clearItem();
            }
            Order order = grid.orders().isEmpty() ? null : grid.orders().getFirst();
            ByteString task = message.getWork().getLoan().getResult().getCertified().getTaskId();
            if (order != null
                && order.isSaved()
                && task.equals(order.chain().job().rootId().bytes())) {
              var result = message.getWorkBuilder().getLoanBuilder().getResultBuilder();
              result.getProgressBuilder().setLongestStepMicros(Long.MAX_VALUE);
            }
          });
    }
    infect(pair.getFirst(), 2000);
    List<Machine> informants = new ArrayList<>();
    keepPanelsFromSitting();
    grid.world()
        .network()
        .filter((from, _, message) ->
            !tellsOfADissent(message)
                || (informants.add(from) && informants.getFirst().equals(from)));
    Order order = submit(2000);
    runUntilDone(order, 0.5);
    meetOne(pair);

    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("stretched hold").violations()).isEmpty();
    assertThat(order.tookMs()).isBetween(2 * plain.tookMs(), 3 * plain.tookMs());
  }

  @Test
  void aLoneLiarWhoPadsItsListsOfVotersGetsNothingDoneAgain() {
    Set<PeerId> madeUp = new HashSet<>();
    Set<PeerId> called = new HashSet<>();
    for (Host host : grid.hosts()) {
      changeMessages(
          host,
          (to, message) -> {
            if (message.getWork().getSpecimen().hasRollCall()) {
              called.add(to);
            }
            if (host == pair.getFirst() && message.getWork().getLoan().getResult().hasCertified()) {
              var fact =
                  message
                      .getWorkBuilder()
                      .getLoanBuilder()
                      .getResultBuilder()
                      .getCertifiedBuilder();
              for (int i = 0; i < 20; i++) {
                ByteString machine = Hasher.of("made up").add(i).hash().bytes();
                madeUp.add(PeerId.from(machine));
                fact.addVotersBelowBuilder().setMember(i).setMachine(machine);
              }
            }
          });
    }
    infect(pair.getFirst(), 2000);
    submit(2000);
    // Before all lenders distrust it for its forgeries.
    grid.world().runUntil(() -> !madeUp.isEmpty(), 60_000);
    convict(pair.getFirst());

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(madeUp).isNotEmpty();
    assertThat(called).doesNotContainAnyElementsOf(madeUp);
    assertThat(grid.report("padded").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_recalls")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, PEERS})
  void alsoIfSoManyKeepersRestartDuringTheRollCall(int restarts) {
    Order order = withAFalseCertificate(2000, 0.93);
    Faults faults = new Faults(grid);
    pair.forEach(host -> faults.destroy(host, false));
    runUntilDone(order, 0.93);
    showTheBugToASoundChecker();
    assertThat(grid.world().runUntil(() -> grid.world().log().count("lies_proven") > 0, 100_000))
        .isTrue();
    faults.split(it -> others.stream().map(Host::machine).anyMatch(it::equals), 600_000);
    Set<Machine> callers = new HashSet<>();
    Machine late = grid.hosts().getFirst().machine();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (message.getWork().getSpecimen().hasRollCall()) {
            callers.add(from);
          }
          // Calls to absent voters cannot be seen here, so one who is there passes only when asked.
          return !from.equals(late)
              || !message.getWork().getSpecimen().hasTested()
              || !callers.isEmpty();
        });
    assertThat(grid.world().runUntil(() -> !callers.isEmpty(), 100_000)).isTrue();
    grid.world().runFor(3000);
    grid.hosts().stream()
        .filter(host -> callers.contains(host.machine()))
        .limit(restarts)
        .forEach(host -> faults.crash(host, false, 2000));

    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("restarts").violations()).isEmpty();
  }

  /** No panel sits until all who knew of the dissent have restarted. */
  @ParameterizedTest
  @CsvSource({"1, false", "21, false", "41, false", "1, true", "21, true", "41, true"})
  void aDisputeOutlivesABlackoutOrEveryKeeper(long seed, boolean inTurn) {
    firstSeed = seed;
    Order order = withAFalseCertificate(30_000, 0.4);
    Faults faults = new Faults(grid);
    pair.forEach(host -> faults.destroy(host, false));
    grid.world().runFor(20_000);
    others = List.copyOf(others);
    SimNetwork.Undo deafness = openADispute();
    others.subList(1, others.size()).forEach(host -> faults.destroy(host, false));
    if (inTurn) {
      for (Host host : List.copyOf(grid.hosts())) {
        if (!host.isGone() && !others.contains(host)) {
          faults.replace(host, false);
          grid.world().runFor(15_000);
        }
      }
      faults.crash(others.getFirst(), false, 1000);
    } else {
      grid.world().runFor(15_000);
      faults.blackout(5000);
    }
    deafness.undo();
    assertThat(order.isClosed()).isFalse();
    assertThat(grid.world().log().count("lies_proven")).isZero();

    assertThat(grid.finish(6_000_000)).isTrue();
    assertThat(grid.report("forgotten dispute").violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 21, 41})
  void noFalsePartIsShownOnceVotesHaveDiffered(long seed) {
    firstSeed = seed;
    Order order = withAFalseCertificate(30_000, 0.4);
    Set<ByteString> written = new LinkedHashSet<>(Set.of(order.chain().job().rootId().bytes()));
    grid.world()
        .network()
        .filter((_, _, message) -> {
          if (message.getWork().getHome().hasDeposit()) {
            written.add(message.getWork().getHome().getDeposit().getTaskId());
          }
          return true;
        });
    grid.world().runFor(15_000);
    List<ByteString> ledgers =
        List.copyOf(written).stream().filter(it -> showsAFalsePart(order, it)).toList();
    assertThat(ledgers).as("nothing speaks against it yet").isNotEmpty();
    pair.forEach(host -> new Faults(grid).destroy(host, false));

    SimNetwork.Undo deafness = openADispute();
    assertThat(ledgers).noneMatch(it -> showsAFalsePart(order, it));
    deafness.undo();
    assertThat(grid.world().runUntil(() -> grid.world().log().count("lies_proven") > 0, 900_000))
        .isTrue();
    for (int i = 0; i < 10; i++) {
      grid.world().runFor(10_000);
      assertThat(ledgers).noneMatch(it -> showsAFalsePart(order, it));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 21, 41})
  void aFalseValueIsHeldForAsLongAsAlarmsAreLost(long seed) {
    firstSeed = seed;
    withOneFaultyMachineLeft();
    SimNetwork.Undo loss =
        grid.world().network().filter((_, _, it) -> !it.getWork().getSpecimen().hasAlarmed());
    convict(others.getFirst());
    grid.world().runFor(300_000);
    assertThat(grid.world().log().count("checks_alarms")).isPositive();
    loss.undo();

    assertThat(grid.finish(400_000)).isTrue();
    assertThat(grid.report("lost alarms").violations()).isEmpty();
  }

  @Test
  void partsAreShownAgainOnceTheirVotersHavePassed() {
    infect(pair.getFirst(), 2000);
    Order order = submit(4 * LEAVES, 2000);
    runUntilDone(order, 0.2);
    convict(pair.getFirst());
    grid.world().runFor(15_000);

    assertThat(order.isClosed()).isFalse();
    assertThat(shown(order, order.chain().job().rootId().bytes())).isNotEmpty();
  }

  /** Or one that may be built on it. */
  private boolean showsAFalsePart(Order order, ByteString taskId) {
    return shown(order, taskId).stream()
        .filter(Fact::hasOutcome)
        .map(it -> FactSources.voters(List.of(it)).stream().map(Fact.Voter::getMachine).toList())
        .anyMatch(
            voters -> pair.stream().allMatch(it -> voters.contains(it.machine().id().bytes())));
  }

  private List<Fact> shown(Order order, ByteString taskId) {
    Host gateway = grid.hosts().getFirst();
    var glance = Glance.newBuilder().setSubmission(order.chain().job().submission());
    List<ClientReply> replies = new ArrayList<>();
    gateway
        .peer()
        .work()
        .glances()
        .serve(gateway.machine().env().self(), glance.setTaskId(taskId).build(), replies::add);
    assertThat(grid.world().runUntil(() -> !replies.isEmpty(), 2000)).isTrue();
    assertThat(replies.getFirst().hasSeen()).isTrue();
    return replies.getFirst().getSeen().getFactsList();
  }

  /** Between the first of the others and a sound machine. No panel sits until this is undone. */
  private SimNetwork.Undo openADispute() {
    Set<ByteString> disputed = new HashSet<>();
    SimNetwork.Undo deafness =
        grid.world()
            .network()
            .filter((_, _, message) -> {
              if (tellsOfADissent(message)) {
                disputed.add(message.getWork().getSpecimen().getBasis());
              }
              return !asksAboutAFaultyTask(message.getWork().getCheck()) || disputed.isEmpty();
            });
    cured.addAll(others.subList(1, others.size()));
    meetOne(others.subList(0, 1));
    assertThat(grid.world().runUntil(() -> !disputed.isEmpty(), 300_000)).isTrue();
    cured.clear();
    grid.world().runFor(1000);
    return deafness;
  }

  @Test
  void aDisputeThatNobodyPursuesDelaysAJobByEightStepsAndAFewSeconds() {
    Order plain = submit(2000);
    assertThat(grid.finish(120_000)).isTrue();
    makeGrid(1);
    infect(pair.getFirst(), 2000);
    keepPanelsFromSitting();
    for (Host host : grid.hosts()) {
      Set<PeerId> told = new HashSet<>();
      changeMessages(
          host,
          (to, message) -> {
            if (message.getWork().getSpecimen().hasDispute() && told.add(to)) {
              message.getWorkBuilder().getSpecimenBuilder().getDisputeBuilder().clearItem();
            } else if (message.getWork().getSpecimen().hasDispute()) {
              message.getWorkBuilder().clearSpecimen();
            }
          });
    }
    Order order = submit(2000);
    runUntilDone(order, 0.5);
    meetOne(pair);

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("endless dispute").violations()).isEmpty();
    assertThat(grid.world().log().count("lies_proven")).isZero();
    assertThat(order.tookMs() - plain.tookMs())
        .as("a backup of the disputed task takes some of that")
        .isBetween(8 * 2000L, 8 * 2000L + plain.tookMs() / 2);
  }

  @Test
  void oneMemberRecallsNothingAndClearsNobody() throws InvalidProtocolBufferException {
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
                .filter(it -> it.getTopic().equals(TOPIC))
                .findFirst()
                .orElseThrow()
                .getNews());
    Job job = grid.orders().getFirst().chain().job();
    Hash name = nameOf(specimen.getProof());
    List<Integer> all = List.of(1, 2, 3);
    Alarm own = Recall.alarm(job, name, all, liar.machine().env().signer());
    Signer second = pair.getLast().machine().env().signer();
    Alarm other = Recall.alarm(job, name, all.subList(0, 1), second);
    Alarm none = Recall.alarm(job, name, List.of(), others.getFirst().machine().env().signer());

    for (List<Alarm> forged :
        List.of(
            List.of(own),
            List.of(own, other),
            List.of(none, own, own),
            List.of(none, own, other.toBuilder().addPasses(2).build()),
            List.of(none, own, Recall.alarm(job, job.id(), all, second)))) {
      assertThatThrownBy(() -> publish(specimen.toBuilder().addAllAlarms(forged)))
          .isInstanceOf(Malformed.class);
    }
    assertThat(grid.world().log().count("checks_recalls")).isZero();
    publish(specimen.toBuilder().addAllAlarms(List.of(none, own, other)));
    assertThat(grid.world().log().count("checks_recalls")).isPositive();
    var signatures = liar.machine().env().trust().signatures();
    assertThat(Recall.of(job, name, List.of(none, own, other), signatures).size())
        .as("one of three neither adds a machine to the list nor takes one off")
        .isOne();
  }

  private void assertNoWrongValue(Order order, long seed) {
    assertThat(order.chain().outcome().hasValue()).as("seed %d", seed).isTrue();
    assertThat(grid.report("outbreak").violations()).as("seed %d", seed).isEmpty();
  }

  private boolean hasAQuorumOfSoundKeepers(Order order) {
    var committee = order.chain().committee();
    return grid.hosts().stream()
            .filter(host -> !pair.contains(host) && !others.contains(host))
            .filter(host -> committee.peers().contains(host.machine().id()))
            .count()
        >= committee.shape().quorum();
  }

  private BooleanSupplier watchForADissent(Order order) {
    boolean[] differed = {false};
    grid.world()
        .network()
        .filter((_, _, message) -> {
          differed[0] |= !order.isClosed() && dissents(message.getWork().getCheck());
          return true;
        });
    return () -> differed[0];
  }

  private static boolean dissents(CheckMessage check) {
    return check.getVerdict().getEntriesList().stream().anyMatch(it -> it.hasDissent());
  }

  private static long trialMicros(Host host) {
    return host.machine().monitor().value("checks_specimen_micros");
  }
}
