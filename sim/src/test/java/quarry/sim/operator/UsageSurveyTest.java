package quarry.sim.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Cores;
import quarry.wire.GridUsage;
import quarry.wire.KeptJob;
import quarry.wire.UsageMessage.Report;

class UsageSurveyTest {
  private static GridUsage survey(int peers, int steady) {
    Grid grid = new Grid(1, Fleet.uniform(peers));
    grid.hosts().forEach(it -> it.machine().setSteady(it.machine().index() < steady));
    grid.start().world().runFor(20_000);
    for (Host host : grid.hosts()) {
      boolean isSteady = host.machine().index() < steady;
      host.peer()
          .usage()
          .reportFrom(() -> Map.of("ada", 1_000_000L, "bo", isSteady ? 50_000_000L : 0));
    }
    return take(grid);
  }

  private static GridUsage take(Grid grid) {
    List<GridUsage> answers = new ArrayList<>();
    grid.hosts().getFirst().peer().usage().take(answers::add);
    assertThat(grid.world().runUntil(() -> !answers.isEmpty(), 5000)).isTrue();
    return answers.getFirst();
  }

  @Test
  void aSmallGridIsAddedUpExactly() {
    GridUsage usage = survey(10, 8);
    assertThat(usage.getCpuSByResearcherMap()).isEqualTo(Map.of("ada", 10.0, "bo", 400.0));
    assertThat(usage.getCpuSByCampusMap().values().stream().mapToDouble(it -> it).sum())
        .isEqualTo(410.0);
  }

  @Test
  void everyRunningJobOfALargeGridIsListedByItsAlwaysOnKeepers() {
    Grid grid = Grid.fast(1, Fleet.uniform(400), index -> index < 12);
    grid.start().world().runFor(20_000);
    grid.hosts().forEach(host -> host.peer().work().setSlots(0));
    List<Order> orders =
        Stream.generate(() -> grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 8, 100), 1))
            .limit(20)
            .toList();
    grid.world().runFor(10_000);
    GridUsage usage = take(grid);
    assertThat(usage.getPeersAsked()).isLessThan(usage.getPeers());
    assertThat(usage.getJobsList())
        .allMatch(job -> job.getKeepers() >= 8)
        .map(job -> Hash.from(job.getCard().getBody().getJobId()))
        .containsExactlyInAnyOrderElementsOf(orders.stream().map(Order::id).toList());
  }

  @Test
  void aBacklogIsListedWholeThoughNoReportHoldsIt() {
    assertThat(takeAmong(8, 2048).getJobsList()).hasSize(2048);
  }

  @Test
  void jobsThatNoReportHasRoomForAreNamedByTheirIds() {
    GridUsage usage = takeAmong(3, 2048);
    assertThat(usage.getJobsCount()).isLessThan(2048);
    assertThat(
            Stream.concat(
                    usage.getJobsList().stream().map(it -> it.getCard().getBody().getJobId()),
                    usage.getOtherJobsList().stream())
                .distinct())
        .hasSize(2048);
  }

  /** Each peer keeps all the jobs. */
  private static GridUsage takeAmong(int peers, int jobs) {
    Grid grid = new Grid(1, Fleet.uniform(peers)).start();
    grid.world().runFor(10_000);
    List<KeptJob> kept = new ArrayList<>();
    for (int i = 0; i < jobs; i++) {
      KeptJob.Builder job = KeptJob.newBuilder().setWaitReason("x".repeat(450));
      job.getCardBuilder().getBodyBuilder().setJobId(Hasher.of("job").add(i).hash().bytes());
      kept.add(job.build());
    }
    grid.hosts().forEach(it -> it.peer().usage().reportJobsFrom(kept::stream));
    return take(grid);
  }

  @Test
  void aLiarsReportCountsAsOneMachineAndOneKeeper() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4096, 200), 1);
    grid.world().runFor(10_000);
    KeptJob job = take(grid).getJobs(0);
    KeptJob forged = job.toBuilder().setCard(job.getCard().toBuilder().clearSignature()).build();
    Report lie =
        Report.newBuilder()
            .setCores(Cores.newBuilder().setIdle(Integer.MAX_VALUE))
            .addJobs(forged.toBuilder().setKeepers(8))
            .addJobs(forged)
            .build();
    grid.hosts().getLast().peer().usage().reportStateFrom(() -> lie);
    grid.world().runFor(10_000);
    GridUsage usage = take(grid);
    assertThat(usage.getCores().getIdle()).isEqualTo(256);
    assertThat(usage.getJobsList()).map(KeptJob::getKeepers).containsExactly(8, 1);
    assertThat(usage.getJobs(0).getCard()).isEqualTo(job.getCard());
  }

  @Test
  void aLargeGridIsEstimatedFromABoundedSample() {
    GridUsage usage = survey(700, 280);
    assertThat(usage.getPeersReporting()).isBetween(257, 384);
    assertThat(usage.getCpuSByResearcherOrThrow("ada")).isBetween(560.0, 840.0);
    assertThat(usage.getCpuSByResearcherOrThrow("bo")).isBetween(13_000.0, 15_000.0);
  }
}
