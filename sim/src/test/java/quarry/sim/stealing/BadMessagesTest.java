package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.core.stealing.BoardPosition;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.sim.liars.Cast;
import quarry.sim.search.Batch;
import quarry.sim.search.Field;
import quarry.sim.search.Pool;
import quarry.sim.search.Scheme;
import quarry.sim.world.Cooperative;
import quarry.sim.world.Machine;
import quarry.wire.Message;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Ask;
import quarry.wire.StealingMessage.Call;
import quarry.wire.StealingMessage.Claim;
import quarry.wire.StealingMessage.Directions;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Introduction;
import quarry.wire.StealingMessage.Lost;
import quarry.wire.StealingMessage.Notice;
import quarry.wire.StealingMessage.Pledge;
import quarry.wire.StealingMessage.Report;
import quarry.wire.StealingMessage.Shortfall;
import quarry.wire.StealingMessage.Usage;
import quarry.wire.Submission;

/** What a peer does with messages that make no sense, or with too many that do. */
class BadMessagesTest {
  private static final ByteString SHORT_KEY = ByteString.copyFromUtf8("short");

  private final Field field = Field.lab(16, 1, Scheme.BOARDS);
  private final Machine rootMachine = field.boardsAbove(field.pools().getFirst(), 0).getLast();
  private final Pool root = field.pool(rootMachine.id());
  private final Pool other = field.pools().get((rootMachine.index() + 1) % 16);
  private final Identity sender = other.machine().identity();

  private static StealingMessage.Builder message() {
    return StealingMessage.newBuilder();
  }

  private static StealingMessage.Post.Builder post(int tree, int bits, int prefix) {
    return StealingMessage.Post.newBuilder().setTree(tree).setBits(bits).setPrefix(prefix);
  }

  private static Report.Builder report() {
    return Report.newBuilder().setBoard(post(0, 0, 0)).setPeriodMs(1000);
  }

  private static Usage.Builder usage(long... researchers) {
    Usage.Builder usage = Usage.newBuilder();
    for (long researcher : researchers) {
      usage.addResearchers(researcher).addTurns(0).addCenticores(100);
    }
    return usage;
  }

  private Call.Builder call() {
    return Call.newBuilder().setJobId(sender.peer().bytes()).setResearcher(sender.owner().bytes());
  }

  private void deliver(Identity from, StealingMessage.Builder message) {
    root.receive(from, Message.newBuilder().setStealing(message).build());
  }

  private void ask(Identity from) {
    deliver(from, message().setAsk(Ask.newBuilder().setTasks(1)));
  }

  @Test
  void nonsenseIsRefused() {
    Idle name = Idle.newBuilder().setPeer(sender.peer().bytes()).build();
    int othersPrefix = 1 - BoardPosition.of(sender.peer(), 0, 1).prefix();
    List<StealingMessage.Builder> messages =
        List.of(
            message().setAsk(Ask.newBuilder().setTasks(0)),
            message().setAsk(Ask.newBuilder().setTasks(1_000_000)),
            message().setAsk(Ask.newBuilder().setTasks(1).setResearcher(SHORT_KEY)),
            message().setShortfall(Shortfall.newBuilder().setTasks(-1)),
            message().setClaim(Claim.newBuilder().setResearcher(SHORT_KEY)),
            message().setClaim(Claim.newBuilder().setResearcher(name.getPeer()).setCenticores(-1)),
            message().setCall(call().setJobId(SHORT_KEY)),
            message().setCall(call().setResearcher(SHORT_KEY)),
            message().setCall(call().setAttainedMicros(-1)),
            message().setPledge(Pledge.newBuilder().setJobId(SHORT_KEY)),
            message().setReport(report().setUsage(usage(1).addTurns(0))),
            message().setIntroduction(Introduction.getDefaultInstance()),
            message().setReport(report().setBoard(post(3, 0, 0))),
            message().setReport(report().setBoard(post(0, 32, 0))),
            message().setReport(report().setBoard(post(0, 1, othersPrefix))),
            message().setReport(report().setFrom(post(0, 0, 0))),
            message().setReport(report().setFrom(post(1, 1, 0))),
            message().setReport(report().setPeriodMs(Integer.MAX_VALUE)),
            message().setReport(report().setWanted(-1)),
            message().setReport(report().addIdle(Idle.newBuilder().setPeer(SHORT_KEY))),
            message().setReport(report().setUsage(usage(2, 1))),
            message().setReport(report().setUsage(usage(1).addResearchers(2))),
            message().setReport(report().setUsage(usage(1).setCenticores(0, 1_000_000))),
            message().setLost(Lost.newBuilder().setTree(3)),
            message().setDirections(Directions.newBuilder().addHolders(SHORT_KEY)),
            message().setDirections(Directions.newBuilder().setBoard(post(0, 20, 0))),
            message().setNotice(Notice.newBuilder().setBoard(post(-1, 0, 0))),
            message()
                .setNotice(
                    Notice.newBuilder()
                        .addAllThieves(IntStream.range(0, 49).mapToObj(_ -> name).toList())));
    for (StealingMessage.Builder bad : messages) {
      assertThatThrownBy(() -> deliver(sender, bad), "%s", bad).isInstanceOf(Malformed.class);
    }
  }

  @Test
  void aPeerCannotSpeakForABoardThatItDoesNotHold() {
    Identity stranger = field.world().addMachine(0).identity();
    deliver(stranger, message().setReport(report().setFrom(post(0, 1, 0))));
    assertThat(rootMachine.monitor().value("stealing_reports_misplaced")).isEqualTo(1);
  }

  @Test
  void oneOwnersFloodOfRequestsIsCutOffAndOthersAreServed() {
    field.pools().forEach(pool -> pool.hold(1));
    Identity flooder = field.world().addMachine(0).identity();
    IntStream.range(0, 2_500).forEach(_ -> ask(flooder));
    assertThat(rootMachine.monitor().value("stealing_requests_over_quota")).isEqualTo(500);
    root.refuse(flooder::equals);
    Batch task = new Batch(field.newResearcher(), 1, 1, _ -> 1);
    root.submit(task);
    other.hold(0);
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
  }

  /** A real peer dials 50 times a second, and its own messages would wait behind these. */
  @Test
  void falseIntroductionsCostAnIdlePeerFewDials() {
    field.world().runFor(5_000);
    long before = rootMachine.monitor().value("stealing_requests_sent");
    for (int i = 0; i < 1_000; i++) {
      ByteString stranger = new Hash(i, 0, 0, 0).bytes();
      deliver(sender, message().setIntroduction(Introduction.newBuilder().setVictim(stranger)));
      field.world().runFor(1);
    }
    assertThat(rootMachine.monitor().value("stealing_requests_sent") - before).isBetween(1L, 30L);
  }

  @Test
  void oneOwnersManyMachinesDoNotPushAnothersOffABoardOrALifeline() {
    field.pools().forEach(pool -> pool.hold(pool.equals(other) ? 0 : 1));
    field.world().runFor(1_000);
    Cooperative.Owner owner = field.world().cooperative().newOwner(0);
    for (int i = 0; i < 300; i++) {
      Identity clone = field.world().addMachine(0, owner).identity();
      ask(clone);
      deliver(clone, message().setReport(report()));
    }
    field.world().runFor(100);
    Batch task = new Batch(field.newResearcher(), 1, 1, _ -> 1);
    root.submit(task);
    assertThat(field.world().runUntil(task::isDone, 100)).isTrue();
  }

  @Test
  void aFloodOfCallsLoadsLittleCode() {
    for (int i = 0; i < 1_000; i++) {
      deliver(
          sender,
          message()
              .setCall(call().setHasRoot(true).setSubmission(Submission.getDefaultInstance())));
      field.world().runFor(1);
    }
    assertThat(rootMachine.monitor().value("jobs_prepared")).isBetween(1L, 5L);
  }

  @Test
  void aFalsePledgeDrawsFewTasks() {
    root.hold(1);
    other.hold(1);
    deliver(sender, message().setPledge(Pledge.newBuilder().setCores(Integer.MAX_VALUE)));
    Batch job = new Batch(field.newResearcher(), 1, 1, _ -> 1);
    root.submit(Collections.nCopies(100, job).toArray(Batch[]::new));
    assertThat(rootMachine.monitor().value("stealing_tasks_pushed")).isEqualTo(16);
  }

  @Test
  void aShunnedOwnerIsLentNothing() {
    field.pools().forEach(pool -> pool.hold(pool.equals(other) ? 0 : 1));
    Cast.shun(rootMachine, sender.owner());
    Batch task = new Batch(field.newResearcher(), 1, 1, _ -> 1);
    root.submit(task);
    assertThat(field.world().runUntil(task::isDone, 3_000)).isFalse();
    rootMachine.env().trust().setCaught(sender.owner(), new Person("another"), false);
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
  }
}
