package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Message;

/** A grid in the middle of an upgrade, whose two parts ignore each other's messages about work. */
class MixedProtocolsTest {
  private static final int PEERS = 16;

  private final Grid grid = new Grid(1, Fleet.uniform(PEERS));
  private final Set<Host> upgraded = new HashSet<>();
  private int wasted;

  private record Speaking(int newestProtocol, Network network) implements Network {
    @Override
    public void send(PeerId to, Message message) {
      network.send(to, message);
    }
  }

  private void start(int upgradedPeers) {
    upgraded.addAll(grid.hosts().subList(0, upgradedPeers));
    grid.forEveryHost(host ->
        host.machine().wrap(env -> env.withNetwork(new Speaking(protocolOf(host), env.network()))));
    grid.world()
        .network()
        .filter((from, to, message) -> {
          boolean crosses = protocolOf(grid.hostOf(from)) != protocolOf(grid.hostOf(to));
          if (crosses && (message.getWork().hasCheck() || message.getWork().hasHome())) {
            wasted++;
          }
          return !crosses || !(message.hasWork() || message.hasStealing());
        });
    grid.start();
  }

  private int protocolOf(Host host) {
    return upgraded.contains(host) ? 6 : 5;
  }

  @ParameterizedTest(name = "{0} upgraded, f = {1}")
  @CsvSource({"1, 0", "1, 1", "8, 0", "8, 1", "8, 2", "15, 1"})
  void aJobEndsAndNoCheckOrLedgerGoesToTheOtherPart(int upgradedPeers, int collusion) {
    start(upgradedPeers);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 512, 200), collusion);
    assertThat(grid.finish(300_000)).isTrue();
    assertThat(order.chain().outcome()).isEqualTo(order.answer().outcome());
    assertThat(wasted).isZero();
  }

  @Test
  void theFirstPeerToUpgradeDoesNotTakeItselfForTheWholeGrid() {
    start(1);
    var own = grid.hosts().getFirst();
    var coworkers = own.peer().membership().coworkers();
    assertThat(coworkers.sample(PEERS, _ -> true)).isEmpty();
    assertThat(coworkers.hasOtherThan(own.machine().identity().person())).isTrue();
  }

  @Test
  void aJobOutlastsTheUpgradeOfEveryPeer() {
    start(0);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4096, 1000), 1);
    for (Host host : grid.hosts()) {
      grid.world().runFor(10_000);
      host.machine().crash();
      upgraded.add(host);
      host.start();
    }
    assertThat(grid.finish(0)).as("it has ended too soon").isFalse();
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(order.chain().outcome()).isEqualTo(order.answer().outcome());
    assertThat(grid.world().log().count("lies_proven")).isZero();
  }
}
