package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.facts.Conviction;
import quarry.core.facts.Defences;
import quarry.core.job.Job;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hasher;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.MailMessage;
import quarry.wire.Message;
import quarry.wire.SpecimenMessage;
import quarry.wire.StepReport;

/**
 * A faulty host gets no checks, tells of one of its runs, and is destroyed. Only the keepers can
 * catch it. The grid is just large enough to have clerks, and uses them as a large one does. All
 * times are simulated.
 */
class LyingClerksTest {
  private static final int PEERS = 132;
  private static final int ALWAYS_ON = 12;
  private static final int LEAF_MS = 4000;

  private final Grid grid = Grid.fast(1, new Fleet(PEERS, 3, 1, 1, 1), i -> i < ALWAYS_ON);
  private final SimNetwork network = grid.world().network();
  private final Faults faults = new Faults(grid);
  private final List<Host> alwaysOn = List.copyOf(grid.hosts().subList(0, ALWAYS_ON));

  /** Those to whom the host has given its first letter, in order. */
  private final List<Machine> clerks = new ArrayList<>();

  private final Set<Machine> toldStraight = new HashSet<>();
  private MailMessage.Letter letter;
  private Order order;
  private Host host;
  private Defences defences = Defences.DEFAULT.withClerks();

  /** The first that the host has sent to a keeper, if it has sent no letter. */
  private SpecimenMessage straightNotice;

  @Test
  void keepersThatCanBearItAreToldStraight() {
    defences = Defences.DEFAULT;
    assertCaughtThoughAllClerksWithhold();
  }

  @Test
  @ExpectedToFail(
      value = "in a large grid, a host that is gone cannot turn to other clerks",
      withExceptions = AssertionError.class)
  void aHostThatIsGoneAtOnceIsCaughtThoughAllClerksWithhold() {
    assertCaughtThoughAllClerksWithhold();
  }

  private void assertCaughtThoughAllClerksWithhold() {
    start();
    network.filter((from, _, message) -> isKeeper(from) || !isBundle(message));
    host.start();
    await(() -> letter != null || straightNotice != null);
    // A letter goes half a second before a notice would.
    vanishAfter(letter == null ? 50 : 550);

    assertCaught();
  }

  @Test
  void anUnopenedLetterOutlivesABlackoutAfterWhichTheNetworkIsSlowToComeBack() {
    start();
    awaitLetter();
    vanishAfter(3000);
    faults.blackout(2000);
    SimNetwork.Undo silence = network.filter((_, _, _) -> false);
    grid.world().runFor(45_000);
    silence.undo();

    assertCaught();
  }

  @Test
  void honestClerksDeliverForAHostThatIsGoneAtOnce() {
    start();
    awaitLetter();
    vanishAfter(50);

    assertCaught();
    assertThat(toldStraight).isEmpty();
  }

  @Test
  void aHostWithItsReceiptsAsksNobodyElse() {
    start();
    awaitLetter();
    vanishAfter(10_000);

    assertThat(clerks).hasSize(2);
    assertThat(toldStraight).isEmpty();
  }

  @Test
  void oneHonestClerkIsEnough() {
    start();
    network.filter((from, _, message) -> clerks.indexOf(from) != 0 || !isBundle(message));
    awaitLetter();
    vanishAfter(50);

    assertCaught();
  }

  @Test
  void sparesDeliverIfTheFirstClerksRestart() {
    start();
    SimNetwork.Undo delay = network.filter((_, _, message) -> !isBundle(message));
    awaitLetter();
    grid.world().runFor(100);
    List.copyOf(clerks).forEach(it -> faults.crash(grid.hostOf(it), true, 1000));
    delay.undo();
    vanishAfter(3000);

    assertCaught();
    assertThat(toldStraight).isEmpty();
  }

  @Test
  void theHostGoesToAKeeperIfAllClerksWithhold() {
    start();
    network.filter((from, _, message) -> isKeeper(from) || !isBundle(message));
    awaitLetter();
    vanishAfter(5300);

    assertThat(clerks).hasSize(7);
    assertCaught();
  }

  @Test
  void andToAThirdIfTwoKeepersDoSoToo() {
    start();
    network.filter((from, _, message) -> clerks.indexOf(from) > 7 || !isBundle(message));
    awaitLetter();
    vanishAfter(15_000);

    assertThat(clerks).hasSize(9);
    assertThat(toldStraight).isEmpty();
    assertCaught();
  }

  @Test
  void orIfTheyDeliverToTooFew() {
    start();
    Set<Machine> few = new HashSet<>();
    network.filter((from, to, message) ->
        isKeeper(from)
            || !isBundle(message)
            || few.contains(to)
            || (few.size() < 6 && few.add(to)));
    awaitLetter();
    vanishAfter(6000);

    assertThat(clerks).anyMatch(this::isKeeper);
    assertCaught();
  }

  @Test
  void orIfTheyForgeReceipts() {
    start();
    network.filter((from, _, message) -> isKeeper(from) || !isBundle(message));
    awaitLetter();
    long name = Hasher.of("letter name 1").add(letter.toByteString()).hash().a();
    for (Host keeper : alwaysOn) {
      var forged = MailMessage.newBuilder();
      forged
          .getReceiptsBuilder()
          .setLetter(name)
          .addReceiptsBuilder()
          .setKeeper(keeper.machine().id().bytes())
          .addTaken(name)
          .setSignature(letter.getSignature().getBytes());
      WorkMessages.send(clerks.getFirst().env(), host.machine().id(), forged);
    }
    vanishAfter(6000);

    assertCaught();
  }

  @Test
  void aClerkCannotRetractOrShadowALetter() {
    start();
    SimNetwork.Undo delay =
        network.filter((from, _, it) -> !isBundle(it) || !clerks.contains(from));
    awaitLetter();
    var forged = MailMessage.newBuilder();
    forged
        .getBundleBuilder()
        .addSecrets(letter.getSeal())
        .addLetters(letter.toBuilder().setBody(ByteString.EMPTY))
        .addLetters(letter.toBuilder().setNeeded(1));
    tellKeepers(grid.hosts().get(PEERS - 1), forged);
    grid.world().runFor(500);
    delay.undo();
    vanishAfter(2500);

    assertCaught();
    assertThat(toldStraight).isEmpty();
  }

  /** A keeper takes two notices from one member. The clerks deliver all three, with receipts. */
  @Test
  void clerksThatWithholdRetractionsLeaveRoomForTheHostsNextNotice() {
    grid.setDefences(defences);
    grid.start();
    grid.hosts().subList(2 * ALWAYS_ON, PEERS).forEach(it -> it.peer().work().setSlots(0));
    order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 400, LEAF_MS), 1);
    grid.world().runFor(10_000);
    host = grid.addHost(1);
    boolean[] isFaulty = {false};
    Set<ByteString> told = new HashSet<>();
    Set<ByteString> retracted = new HashSet<>();
    Misconduct.changeReports(host, truth -> isFaulty[0] ? falsified(truth) : truth);
    SimNetwork.Undo lateness =
        network.filter((from, _, message) -> {
          if (from.equals(host.machine()) && message.getWork().getMail().hasLetter()) {
            told.add(message.getWork().getMail().getLetter().getSeal());
          }
          return !from.equals(host.machine())
              || !message.getWork().getCheck().hasRequest()
              || told.size() >= 2;
        });
    network.filter((from, _, message) -> {
      MailMessage mail = message.getWork().getMail();
      if (from.equals(host.machine()) && mail.hasRetraction()) {
        retracted.add(mail.getRetraction().getSecret());
      }
      return !from.equals(host.machine()) || !mail.hasRetraction();
    });
    // As a checker it would dissent.
    network.filter(
        (_, to, it) -> !to.equals(host.machine()) || !it.getWork().getCheck().hasRequest());
    host.start();
    await(() -> retracted.size() >= 2);
    lateness.undo();
    // Its sound runs get their checks.
    grid.world().runFor(2L * LEAF_MS);
    isFaulty[0] = true;
    network.filter((from, to, message) -> !from.equals(host.machine()) || isLetOut(to, message));
    await(() -> letter != null);
    vanishAfter(3000);
    assertThat(clerks).as("it has had its receipts").hasSize(2);
    assertCaught();
  }

  @Test
  void anUnopenedLetterOutlivesABlackout() {
    start();
    awaitLetter();
    vanishAfter(3000);
    assertThat(grid.world().log().count("mail_opened")).isZero();
    faults.blackout(2000);

    assertCaught();
  }

  @Test
  void aLetterThatComesJustBeforeTheOutcomeIsOpenedForIt() {
    start();
    SimNetwork.Undo loss = network.filter((_, _, message) -> !isBundle(message));
    awaitLetter();
    vanishAfter(50);
    boolean[] hasOutcome = {false};
    ByteString root = order.chain().job().rootId().bytes();
    network.filter((_, _, message) -> {
      hasOutcome[0] |=
          message.getWork().getLoan().getResult().getCertified().getTaskId().equals(root);
      return true;
    });
    await(() -> hasOutcome[0]);
    loss.undo();
    var bundle = MailMessage.newBuilder();
    bundle.getBundleBuilder().addLetters(letter);
    grid.world().runFor(500);
    tellKeepers(grid.hostOf(clerks.getFirst()), bundle);

    assertCaught();
  }

  @Test
  void clerksFindKeepersWhoseOwnersHaveCloserMachines() {
    start();
    for (Host keeper : alwaysOn) {
      for (int i = 0; i < 5; i++) {
        grid.addHost(grid.world().addMachine(0, keeper.machine().owner()), 0).start();
      }
    }
    grid.world().runFor(10_000);
    Set<Machine> told = new HashSet<>();
    network.filter((_, to, message) -> {
      if (message.getWork().getMail().getBundle().getLettersList().contains(letter)) {
        told.add(to);
      }
      return true;
    });
    awaitLetter();
    var closest = host.peer().membership().members().surest(Job.keepersKey(order.id().a()), 16);
    assertThat(closest.stream().filter(it -> order.chain().committee().peers().contains(it.peer())))
        .hasSizeLessThan(4);
    vanishAfter(50);
    grid.world().runFor(5000);

    assertThat(told).map(Machine::id).containsAll(order.chain().committee().peers());
    assertCaught();
  }

  @Test
  void aHostWhoseClockIsWrongTellsTheKeepersItself() {
    start();
    faults.shiftWallClock(host, 120_000, Integer.MAX_VALUE);
    awaitLetter();
    vanishAfter(2400);

    assertCaught();
  }

  @Test
  void aFloodAtTheClerksHoldsNoOtherLetterUp() {
    start();
    SimNetwork.Undo delay =
        network.filter((from, _, it) -> !from.equals(host.machine()) || !it.getWork().hasMail());
    awaitLetter();
    Machine liar = grid.hosts().get(PEERS - 1).machine();
    for (int i = 0; i < 5000; i++) {
      var junk = MailMessage.newBuilder();
      junk.getRetractionBuilder()
          .setJobId(letter.getJobId())
          .setSecret(Hasher.of("junk").add(i).hash().bytes())
          .setReaders(Integer.MAX_VALUE);
      clerks.forEach(it -> WorkMessages.send(liar.env(), it.id(), junk));
    }
    grid.world().runFor(2000);
    delay.undo();
    var again = MailMessage.newBuilder().setLetter(letter);
    List.copyOf(clerks).forEach(it -> WorkMessages.send(host.machine().env(), it.id(), again));
    vanishAfter(200);
    grid.world().runFor(2000);
    network.filter((_, _, message) -> !isBundle(message));

    assertThat(grid.world().log().count("mail_rationed")).isGreaterThan(9000);
    assertCaught();
  }

  @Test
  void keepersThatDoNotAnswerGetFewerBundles() {
    start();
    network.filter((_, _, message) -> !message.getWork().getMail().hasReceipt());
    awaitLetter();
    Machine clerk = clerks.getFirst();
    int[] bundles = {0};
    network.filter((from, to, message) -> {
      bundles[0] +=
          from.equals(clerk) && to.equals(alwaysOn.getFirst().machine()) && isBundle(message)
              ? 1
              : 0;
      return true;
    });
    for (int i = 0; i < 40; i++) {
      var again = MailMessage.newBuilder().setLetter(letter);
      WorkMessages.send(host.machine().env(), clerk.id(), again);
      grid.world().runFor(500);
    }

    assertThat(bundles[0]).isBetween(2, 4);
  }

  @Test
  void aDissentLeavesItsCampusAtOnceAndNobodyDialsAKeeperForIt() {
    grid.setDefences(defences);
    grid.start();
    grid.hosts().subList(2 * ALWAYS_ON, PEERS).forEach(it -> it.peer().work().setSlots(0));
    order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 240, LEAF_MS), 1);
    grid.world().runFor(30_000);
    host = grid.addHost(1);
    Misconduct.changeReports(host, LyingClerksTest::falsified);
    Set<Machine> told = new HashSet<>();
    network.filter((from, to, message) -> {
      MailMessage mail = message.getWork().getMail();
      if (letter == null && from.equals(host.machine()) && isDissent(mail.getLetter())) {
        letter = mail.getLetter();
      } else if (Outbreaks.tellsOfADissent(message)) {
        toldStraight.add(to);
      } else if (letter != null && mail.getBundle().getLettersList().contains(letter)) {
        // Those of its own campus are cut off with it.
        if (from.identity().campus().equals(host.machine().identity().campus())) {
          return false;
        }
        told.add(to);
      }
      return true;
    });
    awaitLetter();
    grid.world().runFor(1500);

    assertThat(told).containsAll(alwaysOn.stream().map(Host::machine).toList());
    assertThat(toldStraight).isEmpty();
  }

  /** The host comes when the job is under way. Only the keepers and a few others have cores. */
  private void start() {
    grid.setDefences(defences);
    grid.start();
    grid.hosts().subList(2 * ALWAYS_ON, PEERS).forEach(it -> it.peer().work().setSlots(0));
    order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 180, LEAF_MS), 1);
    grid.world().runFor(10_000);
    host = grid.addHost(1);
    Misconduct.changeReports(host, LyingClerksTest::falsified);
    network.filter((from, to, message) -> !from.equals(host.machine()) || isLetOut(to, message));
  }

  /** Of its runs, only the first that it tells of is ever seen. */
  private boolean isLetOut(Machine to, Message message) {
    MailMessage mail = message.getWork().getMail();
    SpecimenMessage word = message.getWork().getSpecimen();
    if (mail.hasLetter()) {
      letter = letter == null && isOfALeaf(mail.getLetter()) ? mail.getLetter() : letter;
      if (mail.getLetter().equals(letter) && !clerks.contains(to)) {
        clerks.add(to);
      }
      return mail.getLetter().equals(letter);
    } else if (word.hasDispute() && letter == null && defences.equals(Defences.DEFAULT)) {
      boolean isOfALeaf = word.getDispute().getItem().getCpuMicros() >= 1000L * LEAF_MS;
      straightNotice = straightNotice == null && isOfALeaf ? word : straightNotice;
      return word.equals(straightNotice);
    } else if (word.hasDispute()) {
      return letter != null && word.toByteString().equals(letter.getBody()) && toldStraight.add(to);
    }
    return !message.getWork().getCheck().hasRequest();
  }

  private static boolean isOfALeaf(MailMessage.Letter letter) {
    return noticeIn(letter).getItem().getCpuMicros() >= 1000L * LEAF_MS;
  }

  private static boolean isDissent(MailMessage.Letter letter) {
    return Conviction.parse(noticeIn(letter).getVotes()).getPanelCount() > 0;
  }

  private static SpecimenMessage.Dispute noticeIn(MailMessage.Letter letter) {
    try {
      return SpecimenMessage.parseFrom(letter.getBody()).getDispute();
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private boolean isKeeper(Machine machine) {
    return alwaysOn.contains(grid.hostOf(machine));
  }

  private static boolean isBundle(Message message) {
    return message.getWork().getMail().hasBundle();
  }

  private void awaitLetter() {
    host.start();
    await(() -> letter != null);
  }

  private void vanishAfter(long ms) {
    grid.world().runFor(ms);
    faults.destroy(host, true);
    assertThat(grid.world().log().count("lies_proven")).isZero();
  }

  private void tellKeepers(Host from, MailMessage.Builder message) {
    alwaysOn.forEach(it -> WorkMessages.send(from.machine().env(), it.machine().id(), message));
  }

  private void await(BooleanSupplier condition) {
    assertThat(grid.world().runUntil(condition, 600_000)).isTrue();
  }

  private void assertCaught() {
    await(order::isClosed);
    assertThat(alwaysOn.getFirst().peer().work().lies().convictions())
        .anyMatch(it -> it.liar().peer().equals(host.machine().id()));
    assertThat(grid.report("lying clerks").violations()).isEmpty();
  }

  private static StepReport falsified(StepReport truth) {
    StepReport.Builder told = truth.toBuilder();
    if (truth.getOutcome().hasValue()) {
      told.getOutcomeBuilder().setValue(Misconduct.falsify(truth.getOutcome().getValue(), 1));
    }
    return told.build();
  }
}
