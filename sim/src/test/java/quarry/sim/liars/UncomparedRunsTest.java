package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.checks.DissentingVotes;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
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
import quarry.wire.LieProof;
import quarry.wire.SpecimenMessage;
import quarry.wire.StepReport;

/** A host tells a job's keepers of a run whose check is late. All times are simulated. */
class UncomparedRunsTest {
  /** The host's time for its own check, and then the keepers' turns. */
  private static final long SEEN_TO_MS = 150_000;

  private final Set<ByteString> madeUp = new HashSet<>();
  private int leafMs = 4000;
  private Grid grid;
  private Order order;
  private Host host;
  private List<Host> keepers;
  private SpecimenMessage notice;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twoKeepersCompareTheRunOfAHostThatIsGoneBeforeTheJobEnds(long seed) {
    start(seed);
    awaitNotice();
    new Faults(grid).destroy(host, true);
    grid.world().runFor(SEEN_TO_MS);
    assertThat(order.isClosed()).isFalse();
    assertThat(keepersRuns()).isEqualTo(2);

    assertRight();
    assertThat(keepersRuns()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noKeeperRunsOneWhoseCheckCameThoughTheyMissedThat(long seed) {
    start(seed);
    SimNetwork.Undo silence = awaitNotice();
    boolean[] isDropped = {false};
    SimNetwork.Undo loss =
        grid.world()
            .network()
            .filter((_, _, message) -> {
              SpecimenMessage news = message.getWork().getSpecimen();
              boolean isLost = news.hasDropped() && news.getBasis().equals(notice.getBasis());
              isDropped[0] |= isLost;
              return !isLost;
            });
    silence.undo();
    assertThat(grid.world().runUntil(() -> isDropped[0], 45_000)).isTrue();
    loss.undo();

    assertRight();
    assertThat(keepersRuns()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void tellingOfItAgainAndAgainHasItRunNoMore(long seed) {
    start(seed);
    awaitNotice();
    host.peer().work().setSlots(0);
    var drop = notice.toBuilder().setDropped(notice.getDispute().getJobId());
    for (int i = 0; i < 3; i++) {
      grid.world().runFor(SEEN_TO_MS / 2);
      tellKeepers(host, drop);
      grid.world().runFor(1000);
      tellKeepers(host, notice.toBuilder());
    }

    assertRight();
    assertThat(keepersRuns()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFalseRunIsCaughtThoughOneKeeperAndAllOtherPeersSayThatTheyAgree(long seed) {
    start(seed);
    Misconduct.changeReports(host, UncomparedRunsTest::falsified);
    awaitNotice();
    var agreement = agreementWith(host);
    grid.hosts().stream()
        .filter(it -> !keepers.contains(it) || it.equals(keepers.getLast()))
        .forEach(it -> tellKeepers(it, agreement));
    grid.world().runFor(500);
    new Faults(grid).destroy(host, true);
    assertThat(grid.world().log().count("lies_proven")).isZero();

    assertRight();
    assertThat(keepers.getFirst().peer().work().lies().convictions())
        .anyMatch(it -> it.liar().peer().equals(host.machine().id()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void orAllKeepersAgreeWithAnotherHostOnItsItem(long seed) {
    start(seed);
    Misconduct.changeReports(host, UncomparedRunsTest::falsified);
    awaitNotice();
    keepers.forEach(it -> tellKeepers(it, agreementWith(keepers.getFirst())));
    new Faults(grid).destroy(host, true);

    assertRight();
    assertThat(grid.world().log().count("lies_proven")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void runsThatWereComparedLeaveRoomForTheirHostsNext(long seed) {
    start(seed);
    awaitNotice();
    host.peer().work().setSlots(0);
    for (int i = 1; i <= DissentingVotes.MAX_PER_MEMBER + 1; i++) {
      grid.world().runFor(SEEN_TO_MS / 2);
      assertThat(keepersRuns()).isEqualTo(2L * i);
      tellKeepers(host, anotherNotice(i, 1000L * leafMs));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFloodOfThemGetsAQuarterOfTheKeepersCores(long seed) {
    leafMs = 20_000;
    start(seed);
    awaitNotice();
    host.peer().work().setSlots(0);
    long floodMs = 900_000;
    for (int i = 1; i <= floodMs / 1000; i++) {
      tellKeepers(host, anotherNotice(i, 0));
      grid.world().runFor(1000);
    }

    assertThat(order.isClosed()).isFalse();
    long eachMs = keepersRuns() * leafMs / keepers.size();
    assertThat(eachMs).isBetween(floodMs / 8, floodMs / 4 + 2L * leafMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepersFetchAndRunAnItemThatIsTooLargeForItsNotice(boolean isFalse) {
    start(1);
    ByteString advice = ByteString.copyFrom(new byte[DissentingVotes.MAX_ITEM_BYTES]);
    Misconduct.changeReports(
        host, truth -> (isFalse ? falsified(truth) : truth).toBuilder().setAdvice(advice).build());
    List<SpecimenMessage> told = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          SpecimenMessage news = message.getWork().getSpecimen();
          if (from.equals(host.machine()) && news.hasDispute()) {
            told.add(news);
            // Only those of large items get out.
            return !news.getDispute().hasItem() || news.getSerializedSize() > advice.size();
          }
          return !from.equals(host.machine()) || !message.getWork().getCheck().hasRequest();
        });
    host.start();
    BooleanSupplier isTold = () -> told.stream().anyMatch(it -> !it.getDispute().hasItem());
    assertThat(grid.world().runUntil(isTold, 30L * leafMs)).isTrue();
    grid.world().runFor(SEEN_TO_MS);

    assertThat(order.isClosed()).isFalse();
    assertThat(keepersRuns()).isGreaterThanOrEqualTo(2);
    assertThat(grid.world().log().count("lies_proven") > 0).isEqualTo(isFalse);
  }

  /** Of the same run under a later date, which makes it another item. */
  private SpecimenMessage.Builder anotherNotice(long laterMs, long claimedMicros) {
    SpecimenMessage.Builder next = notice.toBuilder();
    CheckItem.Builder item = next.getDisputeBuilder().getItemBuilder();
    item.setDatedMs(item.getDatedMs() + laterMs).setCpuMicros(claimedMicros);
    LieProof.Builder votes = Conviction.parse(notice.getDispute().getVotes()).toBuilder();
    Hash basis = Facts.hash(Facts.basis(order.chain().job(), item.build()));
    var claim = new Facts.Claim(Hash.from(votes.getTaskId()), basis, Hash.from(votes.getLieMask()));
    votes
        .setBasis(Facts.basis(order.chain().job(), item.build()))
        .setLie(Facts.sign(List.of(claim), host.machine().env().signer()).getFirst());
    next.getDisputeBuilder().setVotes(votes.build().toByteString());
    madeUp.add(next.setBasis(basis.bytes()).getBasis());
    return next;
  }

  private SpecimenMessage.Builder agreementWith(Host teller) {
    SpecimenMessage.Builder agreement = notice.toBuilder();
    agreement
        .getComparedBuilder()
        .setJobId(notice.getDispute().getJobId())
        .setHost(teller.machine().id().bytes());
    return agreement;
  }

  private static StepReport falsified(StepReport truth) {
    StepReport.Builder told = truth.toBuilder();
    if (truth.getOutcome().hasValue()) {
      told.getOutcomeBuilder().setValue(Misconduct.falsify(truth.getOutcome().getValue(), 1));
    }
    return told.build();
  }

  /** The host comes when the job is under way, so it is no keeper. */
  private void start(long seed) {
    grid = Grid.fast(seed, Fleet.uniform(16));
    order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.WIDE, 1200, leafMs), 1);
    grid.world().runFor(20_000);
    keepers =
        grid.hosts().stream()
            .filter(it -> order.chain().committee().peers().contains(it.machine().id()))
            .toList();
    host = grid.addHost(1);
  }

  /** Keepers hear of one of the host's leaves. It has no checks until the undoing. */
  private SimNetwork.Undo awaitNotice() {
    List<SpecimenMessage> told = new ArrayList<>();
    SimNetwork network = grid.world().network();
    network.filter((from, _, message) -> {
      SpecimenMessage news = message.getWork().getSpecimen();
      if (!from.equals(host.machine()) || !news.hasDispute()) {
        return true;
      } else if (told.isEmpty() && news.getDispute().getItem().getCpuMicros() >= 1000L * leafMs) {
        told.add(news);
      }
      return told.contains(news) || madeUp.contains(news.getBasis());
    });
    SimNetwork.Undo silence =
        network.filter((from, _, message) ->
            !from.equals(host.machine()) || !message.getWork().getCheck().hasRequest());
    host.start();
    assertThat(grid.world().runUntil(() -> !told.isEmpty(), 30L * leafMs)).isTrue();
    grid.world().runFor(500);
    notice = told.getFirst();
    return silence;
  }

  private void tellKeepers(Host from, SpecimenMessage.Builder message) {
    keepers.forEach(it -> WorkMessages.send(from.machine().env(), it.machine().id(), message));
  }

  private long keepersRuns() {
    return grid.world().log().count("checks_specimen_micros") / 1000 / leafMs;
  }

  private void assertRight() {
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("uncompared runs").violations()).isEmpty();
  }
}
