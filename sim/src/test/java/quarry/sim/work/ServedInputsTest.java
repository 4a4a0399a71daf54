package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.cores.InputFetcher;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.wire.Message;

/** Each leaf reads the next 3 KB of the input, and so does its check. */
class ServedInputsTest {
  private final Grid grid = Grid.fast(1, Fleet.uniform(24));

  @Test
  void keepersAreAskedForAQuarterOfTheReadsAndLittleMoreIsFetched() {
    int leaves = 1200;
    long[] asked = {0};
    grid.world()
        .network()
        .filter((_, _, message) -> {
          // Only a host is told the root.
          var range = message.getKeepers().getRange();
          asked[0] += range.hasWanted() && range.getWanted().getBlockRoot().isEmpty() ? 1 : 0;
          return true;
        });
    run(leaves);

    assertThat(asked[0]).isBetween(1L, 2L * leaves / 4);
    assertThat(count(InputFetcher.RANGE_BYTES) + count(Engine.INPUT_BYTES_FETCHED))
        .isLessThan(count(Engine.INPUT_BYTES_READ) * 6 / 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostsThatFalsifyOrWithholdRangesCostOnlyTime(boolean withholds) {
    long[] spoilt = {0};
    for (Host host : grid.hosts().subList(0, 8)) {
      host.machine()
          .wrap(env ->
              env.withNetwork((to, message) -> {
                ByteString data = message.getKeepers().getRange().getData();
                spoilt[0] += data.isEmpty() ? 0 : 1;
                if (data.isEmpty()) {
                  env.network().send(to, message);
                } else if (!withholds) {
                  Message.Builder told = message.toBuilder();
                  ByteString turned = data.substring(1).concat(data.substring(0, 1));
                  told.getKeepersBuilder().getRangeBuilder().setData(turned);
                  env.network().send(to, told.build());
                }
              }));
    }
    run(300);

    assertThat(spoilt[0]).isGreaterThan(20);
    assertThat(count("keepers_false_ranges")).isEqualTo(withholds ? 0 : spoilt[0]);
    assertThat(grid.hosts()).allMatch(host -> host.peer().work().lies().convictions().isEmpty());
  }

  private void run(int leaves) {
    grid.start()
        .newResearcher(0)
        .shipping(new JobFiles(50_000, leaves * 3_333L))
        .submit(JobSpec.of(Shape.BINARY, leaves, 1000), 1);
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("inputs").violations()).isEmpty();
  }

  private long count(String counter) {
    return grid.world().log().count(counter);
  }
}
