package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/**
 * Chains whose states are payloads lose the only two peers that have run them. The others have no
 * cores until then. All times are simulated.
 */
class LostStatesTest {
  private static final int PEERS = 10;
  private static final int STEPS = 120;
  private static final long STEP_US = 1_000_000;
  private static final JobSpec CHAIN = JobSpec.of(Shape.SEGMENTS, STEPS, 1000).withDepth(1);

  /** From the loss on: the steps and checks that ran again, and the time to the end. */
  private record Cost(long extraS, long restS) {}

  private Grid grid = new Grid(0, Fleet.uniform(PEERS));

  @ParameterizedTest(name = "{0} of depth {1}, f = {2}, seed {3}")
  @CsvSource({
    "SEGMENTS, 1, 1, 1",
    "SEGMENTS, 1, 1, 2",
    "SEGMENTS, 1, 0, 3",
    "SEGMENTS, 3, 1, 4",
    "SEGMENTS, 3, 0, 5",
    "BULKY_ROUNDS, 60, 1, 6",
    "BULKY_ROUNDS, 60, 0, 7",
    // Of three chains, two have ended by then and the third has hardly begun. Two are both open.
    "SEGMENTS, 2, 1, 8",
    "SEGMENTS, 2, 0, 9"
  })
  void aCrashOfBothCostsOnlyTheLatestLinks(Shape shape, int depth, int collusion, int seed) {
    JobSpec spec = JobSpec.of(shape, STEPS, 1000).withDepth(depth);
    Cost cost = play(spec, collusion, seed, LostStatesTest::crash);
    assertThat(cost.extraS()).isLessThan(15);
    assertThat(cost.restS()).isLessThan(STEPS * 2 / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void peersThatShutDownPassTheStateOn(int seed) {
    assertThat(shutDown(seed).extraS()).isLessThan(10);
  }

  @Test
  @ExpectedToFail(
      value = "a lone checker falls behind and skips links, and a checkpoint ends at the first gap",
      withExceptions = AssertionError.class)
  void andDoSoOnEverySeed() {
    for (int seed = 1; seed <= 48; seed++) {
      assertThat(shutDown(seed).extraS()).isLessThan(10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void withNoCopyLeftTheChainBeginsAgainOnce(int seed) {
    Cost cost =
        play(
            CHAIN,
            1,
            seed,
            (_, faults) -> {
              faults.blackout(3_000);
              grid.hosts().forEach(host -> host.machine().disk().loseValues());
            });
    assertThat(cost.extraS()).isLessThan(2 * STEPS);
    assertThat(cost.restS()).isLessThan(STEPS * 3 / 2);
  }

  /** It would otherwise give up the last that it has whole. */
  @Test
  void aHomeKeepsItsCheckpointUntilItHasTheBytesOfTheNext() {
    grid.world()
        .network()
        .filter((_, to, message) ->
            !message.hasPayloads()
                || grid.hosts().subList(0, 2).contains(grid.hostOf(to))
                || grid.engine().totals().firstUs() < STEPS * STEP_US / 2
                || grid.hosts().stream().anyMatch(Host::isGone));
    Cost cost = play(CHAIN, 1, LostStatesTest::crash);
    assertThat(cost.extraS()).as("both runs of a fifth of the steps").isBetween(40L, 70L);
  }

  /** No checkpoint gets through until they are going. */
  private Cost shutDown(int seed) {
    grid = new Grid(seed, Fleet.uniform(PEERS));
    AtomicBoolean areGoing = new AtomicBoolean();
    grid.world()
        .network()
        .filter((_, _, message) -> areGoing.get() || !message.getWork().getHome().hasCheckpoint());
    return play(
        CHAIN,
        1,
        (pair, faults) -> {
          areGoing.set(true);
          pair.forEach(it -> it.peer().leave(() -> faults.destroy(it, false)));
          grid.world().runUntil(() -> pair.stream().allMatch(Host::isGone), 20_000);
        });
  }

  private static void crash(List<Host> hosts, Faults faults) {
    hosts.forEach(host -> faults.destroy(host, true));
  }

  private Cost play(JobSpec spec, int collusion, int seed, BiConsumer<List<Host>, Faults> loss) {
    grid = new Grid(seed, Fleet.uniform(PEERS));
    return play(spec, collusion, loss);
  }

  private Cost play(JobSpec spec, int collusion, BiConsumer<List<Host>, Faults> loss) {
    List<Host> hosts = List.copyOf(grid.start().hosts());
    Faults faults = new Faults(grid);
    Faults pauses = new Faults(grid);
    hosts.subList(2, PEERS).forEach(host -> pauses.withdrawCores(host, 0, Integer.MAX_VALUE));
    grid.world().runFor(2_000);
    grid.newResearcher(0).submit(spec, collusion);
    assertThat(
            grid.world()
                .runUntil(() -> grid.engine().totals().firstUs() > 0.7 * STEPS * STEP_US, 600_000))
        .isTrue();
    long beforeUs = grid.engine().totals().extraUs();
    long lostMs = grid.world().nowMs();
    loss.accept(hosts.subList(0, 2), faults);
    pauses.heal();
    assertThat(grid.finish(1_800_000)).isTrue();
    assertThat(grid.report("lost states").violations()).isEmpty();
    return new Cost(
        (grid.engine().totals().extraUs() - beforeUs) / STEP_US,
        (grid.world().nowMs() - lostMs) / 1000);
  }
}
