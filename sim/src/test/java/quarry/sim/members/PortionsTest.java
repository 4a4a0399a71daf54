package quarry.sim.members;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.core.members.Rosters;
import quarry.sim.world.Machine;
import quarry.wire.MembersMessage;

/** A newcomer's copy of a large list, which takes 1 MB here. */
class PortionsTest {
  private static final int PEERS = 3000;

  private final MemberGrid grid = MemberGrid.converged(1, PEERS);
  private final Machine guide = grid.machine(0);
  private final Machine newcomer = grid.world.addMachine(3);

  private void joinWithin(long limitMs) {
    grid.boot(newcomer, guide);
    assertThat(grid.world.runUntil(grid.view(newcomer)::settled, limitMs)).isTrue();
    assertThat(grid.view(newcomer).size()).isEqualTo(PEERS + 1);
  }

  @Test
  void noPeerSendsMuchOfIt() {
    Map<Machine, Integer> sent = new HashMap<>();
    grid.world
        .network()
        .filter((from, to, message) -> {
          sent.merge(from, to.equals(newcomer) ? message.getSerializedSize() : 0, Integer::sum);
          return true;
        });
    joinWithin(2000);
    assertThat(Collections.max(sent.values())).isLessThan(70_000);
  }

  @Test
  void itIsWholeThoughSomeAreSilentAndSomeSendHalfOrForgeries() {
    grid.world
        .network()
        .filter((from, to, message) -> {
          var entries = message.getMembers().getPortion().getEntriesList();
          if (entries.size() <= 100 || from.equals(guide) || from.index() % 5 > 2) {
            return true;
          }
          var spoilt = MembersMessage.Entries.newBuilder().addAllEntries(entries.subList(0, 90));
          if (from.index() % 5 == 1) {
            spoilt.getEntriesBuilder(9).getAnnouncementBuilder().setLeft(true);
          }
          if (from.index() % 5 > 0) {
            grid.send(from, to, MembersMessage.newBuilder().setPortion(spoilt));
          }
          return false;
        });
    joinWithin(6000);
    assertThat(grid.count("peer_messages_malformed")).isPositive();
  }

  @Test
  void aListThatIsPackedAsInARealPeerFollowsTheNewsAndSurvivesARestart() {
    grid.storage = _ -> new Rosters();
    joinWithin(2000);
    grid.machine(7).crash();
    grid.machine(8).changeAddress();
    grid.membership(grid.machine(8)).announce(grid.machine(8).member().presence());
    grid.world.runFor(20_000);
    assertThat(grid.view(newcomer).all()).isEqualTo(grid.view(guide).all()).hasSize(PEERS);

    newcomer.crash();
    grid.world.network().cut((_, to) -> to.equals(newcomer));
    newcomer.restart();
    grid.world.runFor(1000);
    assertThat(grid.view(newcomer).size()).isEqualTo(PEERS + 1);
    assertThat(grid.view(newcomer).find(guide.id())).isEqualTo(guide.member());
  }

  @Test
  void theGuideSendsItAllToAPeerThatReachesNobodyElse() {
    grid.world.network().cut((from, to) -> from.equals(newcomer) && !to.equals(guide));
    joinWithin(6000);
  }
}
