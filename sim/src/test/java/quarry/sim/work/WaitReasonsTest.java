package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.World;
import quarry.wire.Progress;

/** What status says of a job that stands still. */
class WaitReasonsTest {
  private Grid grid = new Grid(1, Fleet.uniform(8));

  /** One for each reading that gave one. */
  private final List<String> given = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 18})
  void aLoneJobOfLongTasksBlamesNothingElse(int seed) {
    grid = new Grid(seed, Fleet.uniform(8)).start();
    Order order = submit(JobSpec.of(Shape.WIDE, 24, 20_000));
    assertThat(reasons(order, 600))
        .contains("long tasks are running")
        .allMatch(
            reason -> reason.matches(".*(long task|check|chang(ing|ed) hands|figures may lag).*"));
    assertThat(given).filteredOn(it -> it.contains("may lag")).hasSizeLessThan(given.size() / 5);
    assertThat(order.isClosed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aJobThatGetsOnHasNoReason(int seed) {
    grid = new Grid(seed, Fleet.uniform(8)).start();
    assertThat(reasons(submit(JobSpec.of(Shape.BINARY, 2000, 100)), 600)).isEmpty();
  }

  @Test
  void aLongCheckIsNamed() {
    grid.start();
    assertThat(reasons(submit(JobSpec.of(Shape.BINARY, 1, 20_000)), 600))
        .startsWith("a long task is running")
        .endsWith("finished work is being checked");
  }

  @Test
  void pausedPeersAreNamedWithTheirTrafficLimit() {
    grid.start().hosts().forEach(host -> host.peer().work().setSlots(0));
    Order order = submit(JobSpec.of(Shape.BINARY, 4, 50));
    assertThat(reasons(order, 10)).singleElement().asString().contains("root task", "has paused");
    grid.hosts().forEach(host -> host.peer().work().obstacles().setShortOfTraffic(true));
    assertThat(reasons(order, 3)).singleElement().asString().contains("daily limit of traffic");
  }

  @Test
  void aJobWithNobodyToCheckItSaysSo() {
    grid.start().hosts().stream().skip(1).forEach(host -> host.peer().work().setSlots(0));
    Order order = submit(JobSpec.of(Shape.BINARY, 4, 50));
    grid.world().runFor(8000);
    assertThat(reasons(order, 20))
        .anyMatch(reason -> reason.contains("needs checks by 1 other member"))
        .allMatch(reason -> reason.contains("check"));
  }

  @Test
  void aJobBehindAnotherSaysSo() {
    grid.start();
    submit(JobSpec.of(Shape.WIDE, 200, 30_000));
    grid.world().runFor(2000);
    assertThat(reasons(submit(JobSpec.of(Shape.WIDE, 40, 30_000)), 150))
        .anyMatch(reason -> reason.contains("busy with other jobs"));
  }

  @Test
  void aTaskThatIsPausedForAnotherJobIsNotSaidToRun() {
    grid.start().hosts().stream().skip(2).forEach(host -> host.peer().work().setSlots(0));
    Order order = submit(JobSpec.of(Shape.WIDE, 2, 600_000));
    grid.world().runFor(20_000);
    for (int job = 0; job < 6; job++) {
      submit(JobSpec.of(Shape.WIDE, 1000, 400).withSalt(job));
    }
    grid.world().runFor(3000);
    assertThat(reasons(order, 20)).anyMatch(reason -> reason.contains("paused one of its tasks"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void noFaultLeavesAWaitUnexplained(int seed) {
    grid = new Grid(seed, Fleet.uniform(8)).start();
    Order order = submit(JobSpec.of(Shape.SKEWED, 64, 8000));
    Faults faults = new Faults(grid);
    faults.recur(120, host -> faults.crash(host, true, 6000));
    assertThat(reasons(order, 200)).isNotEmpty().noneMatch(reason -> reason.contains("other jobs"));
  }

  private Order submit(JobSpec spec) {
    Order order = grid.newResearcher(0).submit(spec, 1);
    grid.world().runUntil(order::isSaved, 60_000);
    return order;
  }

  /** Asks as a researcher would, and demands a reason whenever the figures have stood for 5 s. */
  private Set<String> reasons(Order order, int seconds) {
    World world = grid.world();
    Client client = grid.newResearcher(0).client(List.of());
    Map<Long, Long> firstSeenMs = new HashMap<>();
    Set<String> reasons = new LinkedHashSet<>();
    for (int poll = 0; poll < 2 * seconds && !order.isClosed(); poll++) {
      client.status(
          order.id(),
          answer -> {
            if (answer instanceof Answer.Got<JobStatus>(JobStatus status)
                && !status.chain().hasEnded()) {
              Progress progress = status.progress();
              long tenths = (progress.getCpuMicros() + progress.getCheckCpuMicros()) / 100_000;
              firstSeenMs.keySet().retainAll(Set.of(tenths));
              long stillMs =
                  world.nowMs() - firstSeenMs.computeIfAbsent(tenths, _ -> world.nowMs());
              if (progress.getWaitReason().isEmpty()) {
                assertThat(stillMs).isLessThanOrEqualTo(5000);
              } else {
                reasons.add(progress.getWaitReason());
                given.add(progress.getWaitReason());
                firstSeenMs.clear();
              }
            }
          });
      world.runFor(500);
    }
    return reasons;
  }
}
