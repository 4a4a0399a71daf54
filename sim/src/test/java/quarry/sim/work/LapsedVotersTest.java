package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.grid.SetUp;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.World;
import quarry.wire.MemberCertificate;

class LapsedVotersTest {
  private static final int PEERS = 12;

  @Test
  @ExpectedToFail(
      value = "a vote has no date that its expired key could not forge",
      withExceptions = AssertionError.class)
  void aResumedJobKeepsTheWorkOfVotersWhoHaveExpiredSince() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    for (int i = 0; i < 2; i++) {
      var guest =
          MemberCertificate.Body.newBuilder()
              .setName("guest" + i)
              .setCampus("campus00")
              .setExpiresMs(World.START_WALL_MS + 200_000);
      grid.addHost(0, grid.world().cooperative().invite(guest));
    }
    grid.start().hosts().subList(0, PEERS).forEach(it -> it.peer().work().setSlots(0));
    Researcher researcher = grid.newResearcher(0);
    Order first = researcher.submit(JobSpec.of(Shape.WIDE, 200, 5000), 1);
    grid.world().runFor(100_000);
    first.cancel();
    grid.world().runFor(150_000);
    grid.hosts().forEach(it -> it.peer().work().setSlots(1));

    researcher.resume(first, 1, true);

    SetUp.require(grid.finish(900_000), "the resumed job ends");
    assertThat(grid.world().log().count("homes_facts_lapsed")).isZero();
  }
}
