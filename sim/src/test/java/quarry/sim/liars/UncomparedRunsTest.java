package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.kernel.WorkMessages;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.SimNetwork;
import quarry.wire.SpecimenMessage;
import quarry.wire.StepReport;

/** A host tells a job's keepers of a run whose check is late. All times are simulated. */
class UncomparedRunsTest {
  private static final int LEAF_MS = 4000;

  /** The host's time for its own check, and then the keepers' turns. */
  private static final long SEEN_TO_MS = 150_000;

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
    var agreement = notice.toBuilder().setCompared(notice.getDispute().getJobId());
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
    order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.WIDE, 800, LEAF_MS), 1);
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
      } else if (told.isEmpty() && news.getDispute().getItem().getCpuMicros() >= 1000 * LEAF_MS) {
        told.add(news);
      }
      return told.contains(news);
    });
    SimNetwork.Undo silence =
        network.filter((from, _, message) ->
            !from.equals(host.machine()) || !message.getWork().getCheck().hasRequest());
    host.start();
    assertThat(grid.world().runUntil(() -> !told.isEmpty(), 120_000)).isTrue();
    grid.world().runFor(500);
    notice = told.getFirst();
    return silence;
  }

  private void tellKeepers(Host from, SpecimenMessage.Builder message) {
    keepers.forEach(it -> WorkMessages.send(from.machine().env(), it.machine().id(), message));
  }

  private long keepersRuns() {
    return grid.world().log().count("checks_specimen_micros") / 1000 / LEAF_MS;
  }

  private void assertRight() {
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("uncompared runs").violations()).isEmpty();
  }
}
