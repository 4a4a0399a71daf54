package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.core.keepers.depots.Depots;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.Machine;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Outcome;

/** Steps all over a large grid read the result of another job. */
class ResultsFromDepotsTest {
  private final Bench bench = new Bench(1, 140).start();
  private final Chain job = bench.save();
  private final Content value = Content.synthetic(1, 600_000);
  private final Outcome outcome =
      Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build();

  /** Who has asked a peer directly for the job's record. */
  private final Set<Machine> searchers = new HashSet<>();

  private final Set<Machine> depots = new HashSet<>();

  @BeforeEach
  void endTheJob() {
    bench.keepersOf(job).getFirst().machine.disk().payloads().make(value);
    bench.finish(job.id(), outcome);
    bench.world.runFor(10_000);
    bench
        .world
        .network()
        .filter((from, to, message) -> {
          if (message.getKeepers().hasAsk()) {
            searchers.add(from);
          } else if (message.getKeepers().getDepot().hasAsk()) {
            depots.add(to);
          }
          return true;
        });
  }

  @Test
  void onlyDepotsLookForIt() {
    readOn(bench.strangersTo(job), 3_000);

    assertThat(depots).containsAll(searchers);
    assertThat(searchers).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void depotsThatAreShortOfTrafficFetchNothingAndTheKeepersServeIt() {
    bench.stations.forEach(it -> it.keepers.readSpareTrafficFrom(() -> 900L << 20));
    Station reader =
        bench.strangersTo(job).stream().filter(it -> !has(it)).findFirst().orElseThrow();
    List<Station> others =
        bench.stations.stream().filter(it -> !has(it) && !it.equals(reader)).toList();
    readOn(List.of(reader), 60_000);

    assertThat(depots).isNotEmpty();
    assertThat(others).noneMatch(this::has);
    assertThat(bench.count(Depots.PASSED_BY)).isPositive();
  }

  private boolean has(Station station) {
    return station.payloads.isHere(value.payload());
  }

  private void readOn(List<Station> readers, long limitMs) {
    List<ByteString> read = new ArrayList<>();
    readers.forEach(
        it -> it.keepers.inputFetcher().apply(job.job()).fetchResult(job.id(), read::add));

    assertThat(bench.world.runUntil(() -> read.size() == readers.size(), limitMs)).isTrue();
    assertThat(read).containsOnly(outcome.toByteString());
    assertThat(readers).allMatch(this::has);
  }
}
