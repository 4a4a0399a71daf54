package quarry.sim.scenarios.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.sim.history.Report;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;

class FleetTest {
  private static final FleetOptions HOUR = FleetOptions.lasting(3_600_000);
  private static final FleetScript LARGE = FleetScript.write(Demand.HEAVY, 6000, 1, 1, HOUR);

  @Test
  void theMachinesAreThoseOfTheBrief() {
    List<Seat> seats = LARGE.seats();
    assertThat(seats).filteredOn(seat -> seat.role() == Role.DEDICATED).hasSize(12);
    assertThat(seats)
        .filteredOn(seat -> seat.role().isSteady())
        .hasSize(300)
        .noneMatch(Seat::behindNat);
    assertThat(seats).filteredOn(Seat::behindNat).hasSize(4800);
    assertThat(seats)
        .filteredOn(seat -> seat.role() == Role.LAPTOP)
        .hasSizeBetween(3999, 4000)
        .allMatch(seat -> seat.mbitPerS() >= 5 && seat.mbitPerS() <= 20);
    assertThat(seats).filteredOn(seat -> seat.campus() == 0).hasSizeBetween(1920, 1945);
    assertThat(seats).filteredOn(seat -> seat.campus() == 11).hasSizeBetween(155, 170);
  }

  @Test
  void aSixthSleepAtTheBellAndATwentiethLeaveInAnHour() {
    assertThat(LARGE.absences()).filteredOn(Absence::isForGood).hasSizeBetween(270, 370);
    long bellMs = HOUR.bellAtMs();
    long usual = sleepsInTheMinuteFrom(bellMs - 60_000);
    assertThat(usual).isBetween(70L, 130L);
    assertThat(sleepsInTheMinuteFrom(bellMs) - usual).isBetween(900L, 1100L);
  }

  @Test
  void liarsAreOfEveryKind() {
    assertThat(LARGE.betrayals()).hasSize(120).extracting(Betrayal::lie).contains(Lie.values());
  }

  @Test
  void oneJobInFiveHasInputsAndOneGoesInRounds() {
    List<Research.Job> jobs =
        IntStream.range(0, 200).mapToObj(it -> LARGE.research().job(it, 0, 0)).toList();
    assertThat(jobs).filteredOn(job -> job.files().inputBytes() >= 50_000_000).hasSize(40);
    assertThat(jobs).filteredOn(job -> job.spec().shape() == Shape.WIDE_ROUNDS).hasSize(40);
    assertThat(jobs)
        .filteredOn(job -> job.files().codeBytes() >= 2_000_000)
        .hasSizeBetween(80, 120);
  }

  @Test
  void researchersAndSmallJobsGrowWithTheGrid() {
    assertThat(usual(300).researchers()).isEqualTo(8);
    assertThat(usual(300).smallJobs()).hasSize(48);
    assertThat(usual(3000).researchers()).isEqualTo(20);
    assertThat(usual(3000).smallJobs()).hasSize(120);
    assertThat(usual(30_000).researchers()).isEqualTo(200);
    assertThat(usual(30_000).smallJobs()).hasSameSizeAs(LARGE.research().smallJobs());
  }

  @Test
  void jarsArePrunedButForOneInFifty() {
    List<Long> sizes = firstJarSizes(usual(30_000));
    assertThat(sizes).filteredOn(size -> size > 2_000_000).hasSize(4).containsOnly(20_000_000L);
    assertThat(sizes).allMatch(size -> size >= 50_000);
    assertThat(sizes).filteredOn(size -> size < 300_000).hasSizeBetween(80, 120);
    assertThat(firstJarSizes(usual(40))).containsOnlyOnce(20_000_000L);
  }

  @Test
  void theUsualFleetDrainsAndTellsWhoGotTheirShare() {
    FleetOptions options =
        FleetOptions.lasting(FleetOptions.MIN_LENGTH_MS).leavingOut(Set.of(Ingredient.INPUTS));
    StringBuilder progress = new StringBuilder();
    Report report =
        FleetRun.play(
            FleetScript.write(Demand.USUAL, FleetScript.MIN_PEERS, 1, 1, options),
            progress::append);

    assertThat(progress).contains("goodput_while_full", "NOT CHECKED").doesNotContain("\nwrong ");
    assertThat(report.violations()).isEmpty();
    assertThat(report.number("unfinished")).isZero();
    assertThat(report.number("drain_s")).isCloseTo(report.number("seconds") - 60, within(0.01));
    assertThat(report.number("poorest_job_over_share")).isBetween(0.01, 1.0);
    assertThat(report.number("events_per_peer_s"))
        .isGreaterThan(report.number("events_per_peer_s_idle"));
  }

  @Test
  void aSmallFleetKeepsItsPromisesAndAccountsForItsCores() {
    // Inputs would take minutes to spread.
    FleetOptions options =
        FleetOptions.lasting(FleetOptions.MIN_LENGTH_MS).leavingOut(Set.of(Ingredient.INPUTS));
    Report report =
        FleetRun.play(
            FleetScript.write(Demand.HEAVY, FleetScript.MIN_PEERS, 1, 1, options), _ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.number("goodput_while_full")).isCloseTo(0.35, within(0.16));
    assertThat(report.number("goodput")).isBetween(0.1, 0.5);
    assertThat(report.spread("wait_for_work_s").max()).isPositive();
    assertThat(report.spread("volunteer_mb_per_day").p50())
        .isGreaterThan(2 * report.spread("volunteer_mb_per_day_idle").p50());
    assertThat(report.spread("small_job_s_in_bell").p50()).isPositive();
  }

  @Test
  void aDozenKeepersBearTenThousandPeersThroughACut() {
    FleetOptions options =
        FleetOptions.lasting(90_000)
            .withCutAt(40_000)
            .leavingOut(Set.of(Ingredient.BELL, Ingredient.DRAIN));
    Report report =
        FleetRun.playAsIf(10_000, FleetScript.write(Demand.MAGNIFIED, 450, 1, 1, options), _ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.spread("keepers_busy_calm").max()).isBetween(0.05, 0.6);
    assertThat(report.spread("keepers_busy_cut").p50()).isBetween(0.05, 0.6);
    assertThat(report.spread("keepers_busy_cut").max()).isLessThan(0.9);
  }

  private static Research usual(int peers) {
    return FleetScript.write(Demand.USUAL, peers, 1, 1, HOUR).research();
  }

  private static List<Long> firstJarSizes(Research research) {
    return IntStream.range(0, research.researchers())
        .mapToObj(it -> research.job(it, 0, 0).files().codeBytes())
        .toList();
  }

  private static long sleepsInTheMinuteFrom(long fromMs) {
    return LARGE.absences().stream()
        .filter(it -> !it.isForGood() && it.atMs() >= fromMs && it.atMs() < fromMs + 60_000)
        .count();
  }
}
