package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.CheckMessage;

/** Three members work, and a job needs four votes. Its batches stay open on every worker. */
class StrandedChecksTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aJobThatFindsNoCheckersStopsNoOther(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(20)).start();
    grid.hosts().subList(3, 20).forEach(it -> it.peer().work().setSlots(0));
    Order stranded = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1024, 200), 3);
    grid.world().runFor(60_000);
    assertThat(stranded.isSaved()).isTrue();

    Order other = grid.newResearcher(1).submit(JobSpec.of(Shape.BINARY, 512, 200), 1);
    assertThat(grid.world().runUntil(other::isClosed, 300_000))
        .as("a job of 70 s ends within five minutes")
        .isTrue();

    grid.hosts().forEach(it -> it.peer().work().setSlots(1));
    assertThat(grid.finish(900_000)).isTrue();
  }

  /** Its host waits for over 6 s in any case. */
  @Test
  void anOldJobsCheckOfThreeSecondsNeedsNoSignOfLife() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1024, 3000), 1);
    grid.world().runFor(120_000);
    Map<Long, Long> askedMs = new HashMap<>();
    List<Long> signedAfterMs = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          CheckMessage check = message.getWork().getCheck();
          long nowMs = grid.world().nowMs();
          if (check.getRequest().getEntriesList().stream()
              .anyMatch(it -> it.getItem().getCpuMicros() > 2_500_000)) {
            askedMs.putIfAbsent(check.getInquiry(), nowMs);
          } else if (check.hasStillWanted() && askedMs.containsKey(check.getInquiry())) {
            signedAfterMs.add(nowMs - askedMs.getOrDefault(check.getInquiry(), 0L));
          }
          return true;
        });
    grid.world().runFor(60_000);
    assertThat(askedMs).hasSizeGreaterThan(20);
    assertThat(signedAfterMs).allMatch(ms -> ms >= 5000);
  }

  @Test
  void aCheckerWhoseDiskHangsGivesItsBatchesUp() {
    Grid grid = new Grid(1, Fleet.uniform(20)).start();
    grid.hosts().subList(2, 20).forEach(it -> it.peer().work().setSlots(0));
    Machine hung = grid.hosts().getFirst().machine();
    hung.disk().payloads().setHung(true);
    List<Long> claimsMs = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (from.equals(hung) && message.getWork().getCheck().getStillWanted()) {
            claimsMs.add(grid.world().nowMs());
          }
          return true;
        });
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 8, 200), 1);
    grid.world().runFor(300_000);
    assertThat(claimsMs.getLast() - claimsMs.getFirst()).isLessThan(60_000);

    hung.disk().payloads().setHung(false);
    assertThat(grid.finish(300_000)).isTrue();
  }
}
