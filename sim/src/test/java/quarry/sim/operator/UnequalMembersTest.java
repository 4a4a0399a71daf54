package quarry.sim.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.identity.OwnerId;
import quarry.core.members.Members;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.search.Batch;
import quarry.sim.search.Field;
import quarry.sim.search.Scheme;
import quarry.sim.world.Cooperative;
import quarry.wire.Charter;

class UnequalMembersTest {
  @ParameterizedTest
  @CsvSource({"16, 3", "200, 12"})
  void aResearcherWithFourSharesGetsFourTimesTheCores(int peers, int researchers) {
    Field field = Field.campuses(peers, 1, Scheme.BOARDS);
    List<OwnerId> all = Stream.generate(field::newResearcher).limit(researchers).toList();
    var four = Charter.Shares.newBuilder().setOwnerKey(all.getLast().bytes()).setCount(4);
    Charter charter = field.world().cooperative().amend(it -> it.addShares(four));
    field.pools().forEach(it -> it.machine().env().trust().update(charter));
    for (OwnerId researcher : all) {
      field.draw(1).getFirst().submit(new Batch(researcher, 1 << 22, 2, _ -> 300));
      field.world().runFor(500);
    }
    field.world().runFor(30_000);
    field.resetMeters();
    field.world().runFor(20_000);

    double shareMs = 20_000.0 * field.cores() / (researchers + 3);
    List<Double> shares = all.stream().map(it -> field.tally().coreMs(it) / shareMs).toList();
    assertThat(shares.getLast()).isBetween(3.2, 4.8);
    assertThat(shares.subList(0, researchers - 1)).allMatch(it -> it > 0.8);
  }

  @Test
  void aDepartmentsMachinesAllJoinAndWorkUpToItsNumber() {
    Grid grid = Grid.fast(1, Fleet.uniform(12)).start();
    Cooperative cooperative = grid.world().cooperative();
    Cooperative.Owner department =
        cooperative.invite(
            cooperative.newOwner(0).certificate().getBody().toBuilder().setMachines(150));
    List<Host> lab = Stream.generate(() -> grid.addHost(0, department)).limit(150).toList();
    lab.forEach(Host::start);
    Members view = grid.hosts().getFirst().peer().membership().members();
    assertThat(grid.world().runUntil(() -> view.size() == 162, 60_000)).isTrue();
    grid.addHost(0, department).start();
    grid.world().runFor(5000);
    assertThat(view.size()).isEqualTo(162);

    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 100_000, 2_000), 0);
    grid.world().runFor(6000);
    assertThat(lab).allMatch(it -> it.machine().startedSteps() > 0);
  }
}
