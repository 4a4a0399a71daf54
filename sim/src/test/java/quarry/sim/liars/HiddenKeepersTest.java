package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.members.Member;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.world.SimNetwork;

/** A job's keepers switch on further machines, which take their places among the closest. */
class HiddenKeepersTest extends Outbreaks {
  private static final int MACHINES_EACH = 5;

  @ParameterizedTest
  @ValueSource(longs = {1, 21})
  void theyStillHearOfADispute(long seed) {
    firstSeed = seed;
    Order order = withOneFaultyMachineLeft();
    pair = List.copyOf(pair);
    others = List.copyOf(others);
    SimNetwork.Undo deafness = keepPanelsFromSitting();
    List<Host> working = grid.hosts().stream().filter(it -> !it.isGone()).toList();
    working.forEach(it -> it.peer().work().setSlots(0));
    grid.world().runFor(30_000);
    List<PeerId> keepers = seatsAmong(working);
    for (Host keeper :
        working.stream().filter(it -> keepers.contains(it.machine().id())).toList()) {
      for (int i = 0; i < MACHINES_EACH; i++) {
        grid.addHost(grid.world().addMachine(0, keeper.machine().owner()), 0).start();
      }
    }
    grid.world().runFor(20_000);
    List<Member> closest =
        working.getFirst().peer().membership().members().surest(Job.keepersKey(order.id().a()), 16);
    assertThat(seatsAmong(grid.hosts())).isEqualTo(keepers);
    assertThat(closest.stream().filter(it -> keepers.contains(it.peer()))).hasSizeLessThan(4);

    working.forEach(it -> it.peer().work().setSlots(1));
    meetOne(others);
    grid.world().runFor(200_000);
    assertThat(order.isClosed()).isFalse();
    deafness.undo();

    assertRight();
  }

  private static List<PeerId> seatsAmong(List<Host> hosts) {
    return hosts.stream()
        .filter(it -> !it.isGone() && !it.peer().seats().isEmpty())
        .map(it -> it.machine().id())
        .toList();
  }
}
