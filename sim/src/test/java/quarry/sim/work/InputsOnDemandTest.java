package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.cores.InputFetcher;
import quarry.core.identity.PeerId;
import quarry.model.PayloadHash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;

class InputsOnDemandTest {
  private static final JobFiles FILES = new JobFiles(50_000, 60_000_000);

  private static long total(Grid grid, String counter) {
    return grid.hosts().stream().mapToLong(host -> host.machine().monitor().value(counter)).sum();
  }

  @ParameterizedTest
  @CsvSource({"80, 30000", "240, 10000"})
  void peersFetchLittleMoreThanTheirStepsRead(int leaves, int leafMs) {
    Grid grid = Grid.fast(1, Fleet.uniform(12)).start();
    grid.newResearcher(0).shipping(FILES).submit(JobSpec.of(Shape.WIDE, leaves, leafMs), 1);
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(grid.report("inputs").violations()).isEmpty();
    long readBytes = total(grid, Engine.INPUT_BYTES_READ);
    // Each leaf runs twice, and reads a whole number of bytes.
    assertThat(readBytes).isGreaterThanOrEqualTo(2L * leaves * (8_000_000 / leaves));
    assertThat(total(grid, Engine.INPUT_BYTES_FETCHED) + total(grid, InputFetcher.RANGE_BYTES))
        .isBetween(1L, readBytes * 6 / 5);
  }

  @Test
  void aJobWithInputsGivesEachPeerTheSameTasksRoundAfterRound() {
    double without = peersPerPosition(new JobFiles(50_000, 0));
    double with = peersPerPosition(FILES);
    assertThat(with).isLessThan(without * 2 / 3);
  }

  private static double peersPerPosition(JobFiles files) {
    Grid grid = Grid.fast(3, Fleet.uniform(16)).start();
    Map<Integer, Set<PeerId>> borrowers = new HashMap<>();
    grid.world()
        .network()
        .filter((_, to, message) -> {
          Node lent = Node.of(message.getWork().getLoan().getLend().getTask());
          if (lent != null) {
            borrowers.computeIfAbsent((int) lent.a(), _ -> new HashSet<>()).add(to.id());
          }
          return true;
        });
    JobSpec rounds = JobSpec.of(Shape.WIDE_ROUNDS, 20 * 32, 300).withDepth(20);
    grid.newResearcher(0).shipping(files).submit(rounds, 1);
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(grid.report("inputs").violations()).isEmpty();
    return borrowers.values().stream().mapToInt(Set::size).average().orElseThrow();
  }

  @Test
  void stepsThatWaitForInputsLeaveTheirCoresToOtherJobsAndGoOnOnceTheyAreServed() {
    Grid grid = Grid.fast(2, Fleet.uniform(16));
    boolean[] withheld = {false};
    grid.forEveryHost(host ->
        host.machine()
            .wrap(env ->
                env.withNetwork((to, message) -> {
                  if (!withheld[0]
                      || (message.getSerializedSize() < PayloadHash.CHUNK_BYTES
                          && !message.getKeepers().hasRange())) {
                    env.network().send(to, message);
                  }
                })));
    grid.start();
    JobSpec plain = JobSpec.of(Shape.BINARY, 512, 500);
    Order alone = grid.newResearcher(1).submit(plain, 1);
    assertThat(grid.finish(600_000)).isTrue();

    Order reader =
        grid.newResearcher(0).shipping(FILES).submit(JobSpec.of(Shape.WIDE, 200, 2000), 1);
    reader.whenSaved(() -> withheld[0] = true);
    grid.world().runUntil(reader::isSaved, 600_000);
    assertThat(
            grid.world()
                .runUntil(
                    () ->
                        grid.hosts().stream()
                            .anyMatch(it ->
                                it.machine().runningSteps() > it.slots()
                                    && it.machine().busySteps() == 0),
                    30_000))
        .isTrue();
    grid.world().runFor(120_000);
    Order beside = grid.newResearcher(1).submit(plain.withSalt(1), 1);
    grid.world().runUntil(beside::isClosed, 600_000);
    assertThat(beside.tookMs()).isLessThan(alone.tookMs() * 3 / 2);

    withheld[0] = false;
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("inputs").violations()).isEmpty();
    assertThat(grid.hosts()).allMatch(host -> host.peer().work().lies().convictions().isEmpty());
  }
}
