package quarry.sim.members;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.members.Rosters;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.world.Cooperative;
import quarry.sim.world.Machine;
import quarry.wire.MemberCertificate;

class RenewalTest {
  @Test
  void aMemberWhomTheOperatorNowVouchesForIsFirstAtEveryPeer() {
    MemberGrid grid = new MemberGrid(1);
    // Shared lists would hand the new certificate to all.
    grid.storage = _ -> new Rosters();
    assertThat(grid.join(60).converges(20_000)).isTrue();
    Machine machine = grid.machine(30);
    Cooperative.Owner owner = machine.owner();
    MemberCertificate renewed =
        grid.world
            .cooperative()
            .certify(owner.certificate().getBody().toBuilder().setAlwaysOn(true));
    machine.crash();
    machine.renew(renewed);
    machine.restart();
    grid.world.runFor(20_000);
    Hash key = Hasher.of("key").hash();
    for (Machine other : grid.awake()) {
      assertThat(grid.view(other).surest(key, 8).getFirst().peer()).isEqualTo(machine.id());
    }
    assertThat(grid.view(machine).closestAcrossCampuses(key, 1, _ -> true).getFirst().isAlwaysOn())
        .isFalse();
  }
}
