package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.model.Hasher;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Every liar may call itself steady, so that claim must win no seat from a vouched member. */
class SeatsTest {
  private static final int ALWAYS_ON = 12;

  @ParameterizedTest(name = "of {0}, {1} are vouched for, and {2} of those have just gone")
  @CsvSource({
    "24, 11, 0, 2",
    "24, 12, 1, 2",
    "22, 22, 0, 2",
    "24, 12, 2, 1",
    "24, 10, 0, 1",
    "12, 12, 0, 1",
    "21, 12, 0, 1"
  })
  void elevenVouchedMembersMakeACommitteeThatWithstandsTwoLiars(
      int members, int vouched, int gone, int liars) {
    Grid grid = Grid.fast(1, Fleet.uniform(members), peer -> peer < vouched).start();
    grid.hosts().subList(vouched - gone, vouched).forEach(host -> host.destroy(false));
    Order job = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4, 100), 1);
    assertThat(grid.finish(60_000)).isTrue();
    assertThat(job.chain().committee().shape().lying()).isEqualTo(liars);
    assertThat(grid.report("seats").violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 70, 150})
  void theVouchedHaveEverySeatAndTheirJobsOutliveThemIfTheyGoInTurn(int peers) {
    Grid grid = Grid.fast(peers, Fleet.uniform(peers), peer -> peer < ALWAYS_ON).start();
    List<Host> alwaysOn = grid.hosts().subList(0, ALWAYS_ON);
    List<PeerId> vouched = alwaysOn.stream().map(host -> host.machine().id()).toList();
    for (int place = 0; place < 1000; place++) {
      var members = grid.hosts().get(place % peers).peer().membership().members();
      assertThat(members.surest(Hasher.of("place").add(place).hash(), 8))
          .extracting(Member::peer)
          .hasSize(8)
          .isSubsetOf(vouched);
    }
    List<Order> jobs =
        IntStream.range(0, 4)
            .mapToObj(salt -> JobSpec.of(Shape.BINARY, 4, 60_000).withSalt(salt))
            .map(spec -> grid.newResearcher(0).submit(spec, 1))
            .toList();
    grid.world().runFor(5_000);
    assertThat(jobs)
        .allSatisfy(job -> assertThat(job.chain().committee().peers()).isSubsetOf(vouched));

    for (Host host : alwaysOn) {
      host.destroy(false);
      grid.world().runFor(8_000);
    }

    assertThat(jobs).noneMatch(Order::isClosed);
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("seats").violations()).isEmpty();
    assertThat(jobs).noneMatch(Order::hasNotFinalOutcome);
  }
}
