package quarry.sim.payloads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.work.Polls;

/** Peers that have cores to give, and no room for a job's code, data or result. */
class FullDisksTest {
  private static final int SOUND_PEERS = 16;

  /** With its checks, 32 s on the sound peers. */
  private static JobSpec spec(Shape shape) {
    return JobSpec.of(shape, 256, 1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void peersThatCannotStoreTheCodeDoNotHoldTheJobUp(int full) {
    Grid grid = new Grid(1, Fleet.uniform(SOUND_PEERS + full)).start();
    grid.hosts().stream().skip(SOUND_PEERS).forEach(host -> host.machine().disk().setFull(true));
    grid.newResearcher(0).submit(spec(Shape.BINARY), 1, grid.hosts().subList(0, 3));

    assertThat(grid.finish(45_000)).isTrue();
    assertThat(grid.world().log().count("work_troubles")).isLessThan(15L * full);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void neitherDoPeersThatCannotStoreItsData(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(2 * SOUND_PEERS)).start();
    Order order = saved(grid, spec(Shape.BULKY));
    List<Host> keepers = keepers(grid, order);
    setRoom(grid.pick(SOUND_PEERS, host -> !keepers.contains(host)), 0);

    assertThat(grid.finish(45_000)).isTrue();
  }

  @Test
  void aResultThatNoKeeperHasRoomForGoesToOtherPeers() {
    Grid grid = new Grid(1, Fleet.uniform(SOUND_PEERS)).start();
    Order order = saved(grid, JobSpec.of(Shape.BULKY, 1, 1000));
    setRoom(keepers(grid, order), 0);

    assertThat(grid.finish(120_000)).isTrue();
    assertThat(grid.report("disks").violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
  void aJobThatNoPeerHasRoomForWaitsQuietlyAndEndsOnceOneHas(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(SOUND_PEERS)).start();
    Order order = saved(grid, JobSpec.of(Shape.BULKY, 1, 1000));
    setRoom(grid.hosts(), 0);
    grid.world().runFor(60_000);
    assertStatusBlamesDisks(grid, order);
    assertThat(order.books().totals().runsPerStep()).isLessThanOrEqualTo(3);

    setRoom(grid.hosts(), 1 << 30);
    assertThat(grid.finish(60_000)).isTrue();
  }

  @Test
  void aJobWhoseValuesFitNowhereSaysSoAndEndsOnceTheyDo() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    Order order = saved(grid, JobSpec.of(Shape.BULKY, 64, 1000));
    // The array that every task captures takes 600,000.
    setRoom(grid.hosts(), 650_000);
    grid.world().runFor(60_000);
    assertStatusBlamesDisks(grid, order);

    setRoom(grid.hosts(), 1 << 30);
    assertThat(grid.finish(700_000)).isTrue();
  }

  private static void assertStatusBlamesDisks(Grid grid, Order order) {
    assertThat(Set.copyOf(Polls.reasons(grid, order, 120)))
        .isNotEmpty()
        .allMatch(reason -> reason.contains("no room on its disk"));
  }

  private static Order saved(Grid grid, JobSpec spec) {
    Order order = grid.newResearcher(0).submit(spec, 1);
    assertThat(grid.world().runUntil(order::isSaved, 10_000)).isTrue();
    return order;
  }

  private static List<Host> keepers(Grid grid, Order order) {
    return grid.hosts().stream()
        .filter(host -> order.chain().committee().peers().contains(host.machine().id()))
        .toList();
  }

  private static void setRoom(List<Host> hosts, long bytes) {
    hosts.forEach(host -> host.machine().disk().payloads().setRoomBytes(bytes));
  }
}
