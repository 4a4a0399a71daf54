package quarry.sim.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Liar;
import quarry.sim.liars.Lie;
import quarry.sim.liars.Plot;
import quarry.sim.world.Mix;
import quarry.wire.Outcome;

class ChaosTest {
  private static final Scenario CHAOS = Scenarios.find("chaos").orElseThrow();

  @Test
  void theFirstSeedsKeepEveryPromise() {
    Sweep sweep = Sweep.run(CHAOS, new Settings(0, 1), 12, 2, _ -> {});
    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.totals().get("faults_injected")).isGreaterThan(100);
    assertThat(sweep.totals().get("never_saved")).isZero();
    assertThat(sweep.totals().get("lies_told")).isPositive();
  }

  @Test
  void soDoTheyWithEveryKindOfLieAndStrain() {
    Scenario all = Scenarios.find("chaos-all").orElseThrow();
    Sweep sweep = Sweep.run(all, new Settings(12, 12), 12, 2, _ -> {});
    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.totals().get("lies_told")).isPositive();
    assertThat(sweep.totals().get("refused")).isPositive();
  }

  @Test
  void aJobEndsThoughItsNamedHolderNeverSaysThatItHoldsIt() {
    assertThat(Chaos.runAll(new Settings(12, 2_002_211)).violations()).isEmpty();
  }

  @Test
  void oneSeedGivesOneTraceDownToTheBytesOfEachMessage() {
    Map<String, Object> first = trace(5);
    assertThat(trace(5)).isEqualTo(first);
    assertThat(trace(6).get("trace")).isNotEqualTo(first.get("trace"));
  }

  @Test
  void theCheckerSeesAWrongResultOfAWholeGrid() {
    Grid grid = new Grid(1, Fleet.uniform(8));
    Outcome lie = Outcome.newBuilder().setValue(ByteString.copyFromUtf8("agreed")).build();
    grid.forEveryHost(h -> Misconduct.changeReports(h, r -> r.toBuilder().setOutcome(lie).build()));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.CHAIN, 1, 50), 1);
    grid.finish(60_000);
    assertThat(grid.report("control").number("wrong")).isEqualTo(1);
  }

  @Test
  void theCheckerSeesAJobLostWithAllItsKeepers() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    grid.newResearcher(0)
        .submit(JobSpec.of(Shape.BINARY, 100, 500), 1)
        .whenSaved(() -> grid.hosts().forEach(host -> host.destroy(false)));
    grid.finish(60_000);
    assertThat(grid.report("control").number("lost")).isEqualTo(1);
  }

  @Test
  void theCheckerSeesAnEndThatNobodyCanReadAgain() {
    Grid grid = finished(Shape.BINARY);
    grid.hosts().forEach(host -> host.destroy(false));
    assertThat(grid.report("control").violations())
        .singleElement()
        .asString()
        .contains("LOST", "no answer");
  }

  @Test
  void theCheckerSeesAResultWhoseBytesAreGone() {
    Grid grid = finished(Shape.BULKY);
    assertThat(grid.report("control").violations()).isEmpty();
    new Faults(grid).blackout(1000);
    grid.hosts().forEach(host -> host.machine().disk().loseValues());
    grid.world().runFor(10_000);
    assertThat(grid.report("control").violations())
        .singleElement()
        .asString()
        .contains("LOST", "cannot be fetched");
  }

  @Test
  void theCheckerSeesASwallowedException() {
    Grid grid = finished(Shape.BINARY);
    grid.hosts().getLast().machine().monitor().event("peer_bugs", "a trace");
    assertThat(grid.report("control").violations())
        .extracting(Violation::kind)
        .containsExactly(Violation.Kind.PEER_BUGS);
  }

  @Test
  void theCheckerSeesAShunnedMemberWhoPassesForHonest() {
    Grid grid = new Grid(1, Fleet.uniform(12));
    Plot plot = new Plot(1, List.of());
    grid.hosts().getFirst().machine().wrap(env -> Liar.wrap(env, plot, Lie.ALWAYS_WRONG::equals));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 200, 200), 1);
    grid.finish(120_000);
    assertThat(grid.report("control").violations())
        .extracting(Violation::kind)
        .containsExactly(Violation.Kind.HONEST_PEERS_SHUNNED);
  }

  private static Grid finished(Shape shape) {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    grid.newResearcher(0).submit(JobSpec.of(shape, 4, 50), 1);
    assertThat(grid.finish(60_000)).isTrue();
    return grid;
  }

  private static Map<String, Object> trace(long seed) {
    long[] bytes = {0};
    Report report =
        Chaos.run(
            new Settings(16, seed),
            false,
            grid ->
                grid.world()
                    .network()
                    .filter((_, _, message) -> {
                      bytes[0] = Mix.of(bytes[0], message.toByteString());
                      return true;
                    }));
    return report.put("bytes", bytes[0]).toMap();
  }
}
