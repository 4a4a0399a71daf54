package quarry.sim.scenarios.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.history.Report;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.sim.transport.Wired;
import quarry.sim.world.Engine;
import quarry.sim.world.World;

/** Each of the fleet's measures moves when its cause is planted. */
class MeasuresTest {
  private static final JobSpec LONG_JOB = JobSpec.of(Shape.BINARY, 100_000, 1000);

  @Test
  void codeThatEveryPeerFetchesRaisesItsPacePastTheCap() {
    Report light = traffic(50_000);
    assertThat(light.spread("volunteer_mb_per_day").p50()).isBetween(100.0, 2500.0);
    assertThat(light.number("capped_peers")).isZero();

    // 5 MB in a minute are 6,866 MiB a day.
    Report heavy = traffic(5_000_000);
    assertThat(heavy.spread("volunteer_mb_per_day").p50()).isGreaterThan(6866);
    assertThat(heavy.number("capped_peers")).isEqualTo(12);
  }

  @Test
  void tasksReadAMegabyteForFiveMinutesOfCpu() {
    Grid grid = grid().start();
    grid.newResearcher(0)
        .shipping(new JobFiles(50_000, 3_000_000))
        .submit(JobSpec.of(Shape.BINARY, 100, 3000), 1);
    assertThat(grid.finish(300_000)).isTrue();
    long runs = grid.engine().totals().runs();
    assertThat(runs).isBetween(200L, 220L);
    assertThat(grid.world().log().count(Engine.INPUT_BYTES_READ)).isEqualTo(runs * 10_000);
  }

  @Test
  void goodputIsBackWhenTheCoresAre() {
    CoreMeter calm = cores(_ -> {});
    assertThat(calm.goodput(30_000, 180_000)).isCloseTo(0.5, within(0.02));
    assertThat(calm.backAfterS(70_000, 70_000)).hasValue(0);
    assertThat(calm.shares(30_000, 180_000).values().stream().mapToDouble(x -> x).sum())
        .isCloseTo(1, within(0.03));

    CoreMeter struck =
        cores(grid -> {
          Faults faults = new Faults(grid);
          grid.hosts().stream().skip(6).forEach(host -> faults.withdrawCores(host, 0, 50_000));
        });
    assertThat(struck.goodput(70_000, 120_000)).isCloseTo(0.25, within(0.03));
    assertThat(struck.backAfterS(70_000, 70_000).orElseThrow()).isBetween(40L, 60L);

    CoreMeter halved =
        cores(grid -> grid.hosts().stream().skip(6).forEach(it -> it.peer().work().setSlots(0)));
    assertThat(halved.backAfterS(70_000, 70_000)).isEmpty();
  }

  @Test
  void aConvictionCountsAsTheCauseOfWhatRunsAgainAndACrashDoesNot() {
    Grid lied = grid();
    // Liars who agree bring an outbreak, whoever has checked whom.
    Cast.bloc(lied.hosts().stream().skip(9).toList(), Set.of(Lie.ALWAYS_WRONG), 60_000);
    Books books = rounds(lied);
    assertThat(lied.world().log().count("lies_proven")).isPositive();
    assertThat(books.discreditedUs()).isPositive().isLessThanOrEqualTo(books.totals().extraUs());

    Grid crashed = grid();
    crashed
        .world()
        .after(60_000, () -> crashed.hosts().stream().skip(9).forEach(it -> it.destroy(true)));
    books = rounds(crashed);
    assertThat(books.totals().extraUs() + books.totals().abandonedUs()).isPositive();
    assertThat(books.discreditedUs()).isZero();
  }

  private static Books rounds(Grid grid) {
    var order =
        grid.start()
            .newResearcher(0)
            .submit(JobSpec.of(Shape.WIDE_ROUNDS, 600, 1000).withDepth(6), 1);
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("rounds").violations()).isEmpty();
    return order.books();
  }

  private static CoreMeter cores(Consumer<Grid> after70s) {
    Grid grid = grid().start();
    CoreMeter meter = new CoreMeter(grid, 1);
    grid.newResearcher(0).submit(LONG_JOB, 1);
    grid.world().after(70_000, () -> after70s.accept(grid));
    runSeconds(grid, 180, meter::tick);
    return meter;
  }

  private static Report traffic(long codeBytes) {
    Grid grid = grid().start();
    TrafficMeter meter = new TrafficMeter(grid.hosts(), (Host _) -> Role.STEADY);
    grid.newResearcher(0).shipping(new JobFiles(codeBytes, 0)).submit(LONG_JOB, 1);
    runSeconds(grid, 60, meter::tick);
    meter.stop();
    Report report = new Report("traffic", 12, 1);
    meter.addTo(report, "");
    return report;
  }

  private static void runSeconds(Grid grid, int seconds, Runnable tick) {
    for (int second = 0; second < seconds; second++) {
      grid.world().runFor(1000);
      tick.run();
    }
  }

  private static Grid grid() {
    return Wired.grid(new World(1), 12, _ -> Wired.OPEN);
  }
}
