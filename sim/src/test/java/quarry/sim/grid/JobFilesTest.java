package quarry.sim.grid;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

class JobFilesTest {
  @Test
  void everyPeerThatWorksOnAJobPaysForItsCodeAndEachKeeperForItsShare() {
    Grid grid = new Grid(1, Fleet.uniform(10)).start();
    JobFiles files = new JobFiles(3_000_000, 20_000_000);
    Order order =
        grid.newResearcher(0).shipping(files).submit(JobSpec.of(Shape.BINARY, 200, 1000), 1);
    assertThat(grid.world().runUntil(order::isSaved, 120_000)).isTrue();
    grid.world().runFor(15_000);
    assertThat(grid.hosts())
        .filteredOn(host -> order.chain().committee().peers().contains(host.machine().id()))
        .hasSizeGreaterThanOrEqualTo(8)
        .extracting(host -> host.machine().monitor().value("keepers_input_bytes"))
        .allMatch(bytes -> bytes > files.inputBytes() / 8);

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.hosts())
        .filteredOn(host -> host.machine().startedSteps() > 0)
        .filteredOn(host -> grid.world().network().traffic(host.machine()).bytes() > 3_000_000)
        .hasSizeGreaterThanOrEqualTo(9);
    assertThat(grid.world().log().count("payloads_bytes_fetched"))
        .isGreaterThan(4 * files.inputBytes() + 8 * files.codeBytes());
    assertThat(grid.report("files").ok()).isTrue();
  }
}
