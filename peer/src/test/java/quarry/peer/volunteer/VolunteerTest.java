package quarry.peer.volunteer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.peer.Hooks;
import quarry.peer.TestCooperative;
import quarry.peer.disk.PayloadFiles;
import quarry.peer.keys.Profile;
import quarry.peer.workers.ProcessWorkers;
import quarry.runtime.job.JobPackage;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Submission;
import quarry.wire.VolunteerStatus;

class VolunteerTest {
  @TempDir Path folder;
  private Profile profile;
  private Volunteer volunteer;
  private Instant now = Instant.now().truncatedTo(ChronoUnit.DAYS);
  private Power power = Power.MAINS;
  private double othersShare;
  private boolean inUse;
  private Optional<String> shortage = Optional.empty();
  private long bytes;
  private boolean metered;

  private ZoneId zone = ZoneId.systemDefault();

  @BeforeEach
  void join() throws IOException {
    profile = TestCooperative.in(folder).join("member");
    restart();
  }

  private void restart() throws IOException {
    Volunteer.Sensors sensors =
        new Volunteer.Sensors(
            () -> now,
            () -> zone,
            () -> power,
            () -> 1.5,
            () -> othersShare,
            () -> inUse,
            () -> metered,
            _ -> shortage);
    volunteer = new Volunteer(profile, Preferences.volunteer(8), false, sensors);
    bytes = 0;
  }

  private Volunteer.Offer after(int seconds) {
    Volunteer.Offer offer = null;
    for (int i = 0; i < seconds; i++) {
      now = now.plusSeconds(1);
      offer = volunteer.tick(VolunteerStatus.Connection.getDefaultInstance(), bytes);
    }
    return offer;
  }

  private String savedReason() throws IOException {
    volunteer.saveIfDue();
    return Volunteer.lastStatus(profile.folder()).getPausedBecause();
  }

  @Test
  void aCrashDoesNotForgetTheTrafficOfAPeerThatRunsNoSteps() throws IOException {
    after(1);
    volunteer.saveIfDue();
    bytes = 8 << 20;
    after(10);
    volunteer.saveIfDue();
    restart();
    after(1);
    assertThat(volunteer.status().getTotals().getTrafficBytes()).isEqualTo(8 << 20);
  }

  @Test
  void itTakesAQuarterOfTheCoresAndStopsOnBatteryWithinASecond() throws IOException {
    assertThat(after(1).slots()).isEqualTo(2);
    assertThat(savedReason()).isEmpty();
    power = Power.BATTERY;
    assertThat(after(1).slots()).isZero();
    assertThat(savedReason()).contains("battery");
    power = Power.UNKNOWN;
    assertThat(after(1).slots()).isEqualTo(2);
    assertThat(volunteer.status().getPower()).isEqualTo("unknown");
  }

  @ParameterizedTest
  @CsvSource({
    "22-7:30, 21:59, 0",
    "22-7:30, 22:00, 2",
    "22-7:30, 07:29, 2",
    "22-7:30, 07:30, 0",
    "09.00 to 24:00, 08:00, 0",
    "09.00 to 24:00, 23:59, 2",
    "Any, 12:00, 2"
  })
  void itWorksOnlyInItsHours(String hours, LocalTime time, int slots) throws IOException {
    Preferences.change(profile.folder(), List.of("hours=" + hours));
    now = now.atZone(ZoneId.systemDefault()).with(time).toInstant();
    assertThat(after(1).slots()).isEqualTo(slots);
    assertThat(savedReason()).matches(slots == 0 ? "its hours are \\d\\d:00-.*" : "");
    assertThat(profile.folder().resolve(Preferences.FILE_NAME)).content().doesNotContain("hours");
  }

  @ParameterizedTest
  @CsvSource({"10pm-7am", "25-3", "24:30-3", "22"})
  void otherHoursAreRefused(String hours) {
    assertThatThrownBy(() -> Preferences.change(profile.folder(), List.of("hours=" + hours)))
        .hasMessageContaining("such as 22-7:30");
  }

  @Test
  void onAMeteredNetworkItHandsOverAndThenSendsNothing() throws IOException {
    bytes = 50 << 20;
    after(1);
    metered = true;
    assertThat(after(1).slots()).isZero();
    bytes += 1 << 20;
    assertThat(after(1).trafficCeilingBytes()).isEqualTo(52 << 20);
    assertThat(savedReason()).contains("metered");
    Preferences.change(profile.folder(), List.of("on_metered=yes"));
    assertThat(after(1).slots()).isEqualTo(2);

    assertThat(List.of("u 1\n", "u 3\n", "u 4\n", "Failed"))
        .map(MeteredNetwork::fromNetworkManager)
        .containsExactly(true, true, false, false);
    assertThat(List.of("172.20.10.1", "172.20.10.12"))
        .map(it -> MeteredNetwork.fromDhcp("server_identifier (ip): " + it))
        .containsExactly(true, false);
  }

  @Test
  void otherProgramsAreMeasuredOnTheWholeMachine() {
    OtherPrograms others = new OtherPrograms(() -> 0);
    assertThat(others.fromProcStat(List.of("cpu  9 0 0 1 0 0 0 0 0 0", "cpu0", "cpu1"), 0))
        .isZero();
    assertThat(others.fromProcStat(List.of("cpu  59 100 0 51 0 0 0 0 7 7", "cpu0", "cpu1"), 1))
        .isEqualTo(0.25);
  }

  @Test
  void itYieldsToOtherProgramsButNotToABurst() throws IOException {
    othersShare = 0.6;
    assertThat(after(2).slots()).isEqualTo(2);
    othersShare = 0.1;
    after(1);
    othersShare = 0.6;
    assertThat(after(2).slots()).isEqualTo(2);
    assertThat(after(1).slots()).isZero();
    assertThat(savedReason()).contains("other programs");
    othersShare = 0;
    assertThat(after(14).slots()).isZero();
    assertThat(after(1).slots()).isEqualTo(2);
  }

  @Test
  void itKeepsToOneCoreWhileSomeoneUsesTheMachine() throws IOException {
    inUse = UserActivity.fromLoginctl("Id=seat0\nIdleHint=no\nIdleSinceHint=0\n");
    assertThat(after(1).slots()).isEqualTo(1);
    assertThat(volunteer.status().getYieldsToUser()).isTrue();
    inUse = UserActivity.fromLoginctl("Id=seat0\nIdleHint=yes\n");
    assertThat(after(1).slots()).isEqualTo(2);
    inUse = UserActivity.fromIoreg("    \"HIDIdleTime\" = 600000000000\n");
    assertThat(after(1).slots()).isEqualTo(2);
    inUse = UserActivity.fromIoreg("    \"HIDIdleTime\" = 2000000000\n");
    assertThat(after(1).slots()).isEqualTo(1);
    Preferences.change(profile.folder(), List.of("when_busy=yes"));
    assertThat(after(1).slots()).isEqualTo(2);
  }

  private static Job jobOf(Submission.Body.Builder draft) {
    Submission.Body body = draft.build();
    Hash id = Job.idOf(body);
    return new Job(id, new OwnerId(id), Submission.newBuilder().setBody(body).build());
  }

  @Test
  void aJobOfANewerRuntimeIsTurnedDownAndTheVolunteerIsToldWhatToDo() throws Exception {
    try (var real =
        new ProcessWorkers(
            Runnable::run,
            new PayloadFiles(folder),
            Hooks.NONE.runtimes(),
            ProcessWorkers.Options.DEFAULT)) {
      Workers workers = volunteer.ledger().metering(real);
      assertThat(workers.canRun(jobOf(Submission.Body.newBuilder().setRuntime(JobPackage.RUNTIME))))
          .isTrue();
      assertThat(workers.canRun(jobOf(Submission.Body.newBuilder().setRuntimeVersion(25_003))))
          .isFalse();
      after(1);
      assertThat(volunteer.status().getWarningsList()).isEmpty();
      assertThat(workers.canRun(jobOf(Submission.Body.newBuilder().setRuntime("java-99.1"))))
          .isFalse();
      after(1);
      assertThat(volunteer.status().getWarnings(0)).contains("Install the latest release");
    }
  }

  @Test
  void aPauseOutlastsARestartAndEndsByItselfOrOnResume() throws IOException {
    volunteer.controls().pauseUntil(now.plusSeconds(10));
    restart();
    assertThat(after(9).slots()).isZero();
    assertThat(after(1).slots()).isEqualTo(2);
    volunteer.controls().pauseUntil(Instant.MAX);
    assertThat(after(1).slots()).isZero();
    assertThat(savedReason()).contains("quarry resume");
    volunteer.controls().resume();
    assertThat(after(1).slots()).isEqualTo(2);
  }

  @Test
  void newsThatCouldNotBeSavedIsSavedOnceThereIsRoom() throws IOException {
    power = Power.BATTERY;
    after(1);
    Path obstacle = Files.createDirectory(profile.folder().resolve(Volunteer.STATUS_FILE_NAME));
    assertThatThrownBy(volunteer::saveIfDue).isInstanceOf(IOException.class);
    Files.delete(obstacle);
    assertThat(savedReason()).contains("battery");
  }

  @Test
  void itTakesNoWorkWhileItsDriveIsFullOrItCannotWrite() throws IOException {
    shortage = Optional.of("the drive is full");
    assertThat(after(1).slots()).isZero();
    assertThat(savedReason()).isEqualTo("the drive is full");
    shortage = Optional.empty();
    Path status = profile.folder().resolve(Volunteer.STATUS_FILE_NAME);
    Files.delete(status);
    Files.createDirectory(status);
    for (int i = 0; i < 3; i++) {
      assertThat(after(1).slots()).isEqualTo(2);
      assertThatThrownBy(volunteer::saveIfDue).isInstanceOf(IOException.class);
    }
    assertThat(after(1).slots()).isZero();
    Files.delete(status);
    assertThat(savedReason()).contains("cannot write in");
    assertThat(after(1).slots()).isEqualTo(2);
  }

  @Test
  void theTrafficLimitHoldsAcrossRestartsUntilTheNextDay() throws IOException {
    Preferences.change(profile.folder(), List.of("traffic_mb_per_day=10"));
    bytes = 6 << 20;
    assertThat(after(1).slots()).isEqualTo(2);
    volunteer.save();
    restart();
    bytes = 6 << 20;
    assertThat(after(1).slots()).isZero();
    assertThat(after(1).trafficCeilingBytes()).isEqualTo(4 << 20);
    assertThat(savedReason()).contains("off the network");
    now = now.plus(Duration.ofDays(1));
    assertThat(after(1).slots()).isEqualTo(2);
    assertThat(after(1).trafficCeilingBytes()).isEqualTo(16 << 20);
    bytes = 15 << 20;
    assertThat(after(1).slots()).isZero();
    assertThat(savedReason()).contains("nearly used up");
  }

  @Test
  void aCancelledStepCountsWithItsShareOfTheWorkersTime() {
    List<Consumer<StepReport>> ends = new ArrayList<>();
    Workers workers = volunteer.ledger().metering(new Endless(ends));
    Job job = jobOf(Submission.Body.newBuilder());
    Workers.Step finished = workers.run(job, StepOrder.getDefaultInstance(), _ -> {});
    Workers.Step cancelled = workers.run(job, StepOrder.getDefaultInstance(), _ -> {});
    after(4);
    ends.getFirst().accept(StepReport.newBuilder().setCpuMicros(70).build());
    after(2);
    cancelled.setPaused(true);
    after(9);
    List.of(finished, cancelled, cancelled).forEach(Workers.Step::cancel);
    after(1);
    assertThat(volunteer.status().getTotals().getCpuMicros())
        .isEqualTo(70 + 4 * 750_000 + 2_000_000);
  }

  /** Its steps end only when the test says so. */
  private record Endless(List<Consumer<StepReport>> ends) implements Workers, Workers.Step {
    @Override
    public boolean canRun(Job job) {
      return true;
    }

    @Override
    public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
      ends.add(done);
      return this;
    }

    @Override
    public void forget(Job job) {}

    @Override
    public void setPaused(boolean paused) {}

    @Override
    public void hurry() {}

    @Override
    public void cancel() {}
  }

  @Test
  void totalsSurviveARestartAndTroubleEarnsNothing() throws IOException {
    StepReport step = StepReport.newBuilder().setCpuMicros(70).setTasks(3).build();
    volunteer.ledger().credit("researcher", step);
    volunteer.ledger().credit("researcher", step.toBuilder().setTrouble("died").build());
    after(1);
    volunteer.save();
    restart();
    volunteer.ledger().credit("researcher", step);
    after(1);
    assertThat(volunteer.status().getTotals().getTasks()).isEqualTo(6);
    assertThat(volunteer.status().getTotals().getCpuMicrosByResearcherMap())
        .containsEntry("researcher", 140L);
  }

  @Test
  void aDesktopBecomesSteadyWithinADayAndALaptopThatSleepsAtNightNever() {
    Ledger desktop = new Ledger(VolunteerStatus.getDefaultInstance(), now);
    Ledger laptop = new Ledger(VolunteerStatus.getDefaultInstance(), now);
    for (int second = 0; second < 7 * 86_400; second += 10) {
      desktop.tick(now.plusSeconds(second), 0);
      if (second % 86_400 < 12 * 3600) {
        laptop.tick(now.plusSeconds(second), 0);
      }
      assertThat(laptop.isMostlyAwake()).isFalse();
      assertThat(desktop.isMostlyAwake() || second < 86_400).isTrue();
    }
  }

  @Test
  void anEditedLimitsFileAppliesAtOnceAndAMistakeInItIsNamed() throws IOException {
    Path file = profile.folder().resolve(Preferences.FILE_NAME);
    Files.writeString(file, "\uFEFFCores =\u00a05 # of eight\r\n\r\non_battery=yes\r\n");
    power = Power.BATTERY;
    assertThat(after(1).slots()).isEqualTo(5);
    Files.writeString(file, "cores = many");
    assertThat(after(1).slots()).isEqualTo(5);
    assertThat(volunteer.status().getWarnings(0)).contains("cores must be a whole number");
    assertThatThrownBy(() -> Preferences.change(profile.folder(), List.of("cpus=2")))
        .hasMessageContaining("\"cpus\" is not one of cores");
  }

  @Test
  void hoursFollowTheMachineToAnotherZone() throws IOException {
    now = Instant.parse("2027-01-10T16:00:00Z");
    zone = ZoneId.of("Asia/Tokyo");
    Preferences.change(profile.folder(), List.of("hours=0-3"));
    assertThat(after(1).slots()).isPositive();
    zone = ZoneId.of("Europe/London");
    assertThat(after(1).slots()).isZero();
  }

  @Test
  void powerIsReadAsTheSystemsReportIt() throws IOException {
    Path supplies = folder.resolve("power_supply");
    assertThat(Power.onLinux(supplies)).isEqualTo(Power.UNKNOWN);
    supply(supplies, "mouse", "type", "Battery", "scope", "Device", "status", "Discharging");
    assertThat(Power.onLinux(supplies)).isEqualTo(Power.MAINS);
    supply(supplies, "BAT0", "type", "Battery", "status", "Unknown");
    assertThat(Power.onLinux(supplies)).isEqualTo(Power.UNKNOWN);
    supply(supplies, "BAT0", "status", "Discharging");
    supply(supplies, "AC", "type", "Mains", "online", "0");
    assertThat(Power.onLinux(supplies)).isEqualTo(Power.BATTERY);
    supply(supplies, "AC", "online", "1");
    assertThat(Power.onLinux(supplies)).isEqualTo(Power.MAINS);
    supply(supplies, "BAT0", "capacity", "100");
    assertThat(Power.onLinux(supplies)).isEqualTo(Power.MAINS);
    supply(supplies, "BAT0", "capacity", "9");
    assertThat(Power.onLinux(supplies)).as("on a weak charger").isEqualTo(Power.BATTERY);
    supply(supplies, "AC", "online", "2");
    supply(supplies, "BAT0", "capacity", "79", "charge_control_end_threshold", "80");
    assertThat(Power.onLinux(supplies)).as("at its charge limit").isEqualTo(Power.MAINS);
    supply(supplies, "BAT0", "capacity", "45");
    assertThat(Power.onLinux(supplies)).isEqualTo(Power.BATTERY);
    supply(supplies, "BAT0", "charge_control_start_threshold", "40");
    assertThat(Power.onLinux(supplies)).as("not due for a charge").isEqualTo(Power.MAINS);
    assertThat(Power.fromPmset("Now drawing from 'Battery Power'")).isEqualTo(Power.BATTERY);
    assertThat(Power.fromPmset("Now drawing from 'AC Power'")).isEqualTo(Power.MAINS);
  }

  private static void supply(Path supplies, String name, String... pairs) throws IOException {
    Path supply = Files.createDirectories(supplies.resolve(name));
    for (int i = 0; i < pairs.length; i += 2) {
      Files.writeString(supply.resolve(pairs[i]), pairs[i + 1] + "\n");
    }
  }
}
