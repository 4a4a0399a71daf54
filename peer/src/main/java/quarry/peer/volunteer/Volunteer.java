package quarry.peer.volunteer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import quarry.peer.keys.MessageFile;
import quarry.peer.keys.Profile;
import quarry.wire.VolunteerStatus;

/**
 * Holds a peer to its volunteer's wishes, and keeps its status file. It ticks once a second, away
 * from the peer's thread, because sensors and files may be slow.
 */
public final class Volunteer {
  public static final String STATUS_FILE_NAME = "status";

  private static final MessageFile<VolunteerStatus> STATUS_FILE =
      new MessageFile<>("status", VolunteerStatus.parser());

  /** News is saved at once. Mere totals wait, and an idle laptop's disk is seldom woken. */
  private static final Duration SAVE_WORK_EVERY = Duration.ofSeconds(10);

  private static final Duration SAVE_IDLE_EVERY = Duration.ofMinutes(10);

  /** So much traffic counts as work, or each crash would give a day's limit a fresh start. */
  private static final long SAVE_TRAFFIC_BYTES = 1 << 20;

  /** On a metered network it may use this much, to hand its work over. */
  private static final long METERED_BYTES = 2 << 20;

  /** An alarm that repeats is news only this often. */
  private static final long ALARM_STEP_MS = 60_000;

  private static final int FAILED_SAVES_TO_STOP = 3;

  /** What it can find out about the machine. */
  public record Sensors(
      InstantSource clock,
      Supplier<ZoneId> zone,
      Supplier<Power> power,
      DoubleSupplier workerCores,
      DoubleSupplier othersShare,
      BooleanSupplier inUse,
      BooleanSupplier metered,
      Function<Path, Optional<String>> shortage) {
    public static Sensors real(DoubleSupplier workerCores) {
      return new Sensors(
          InstantSource.system(),
          new Polled<>(SystemZone::now, ZoneId.systemDefault()),
          Power::now,
          workerCores,
          new OtherPrograms(workerCores),
          new Polled<>(UserActivity::now, false)::get,
          new Polled<>(MeteredNetwork::now, false)::get,
          Drive::shortage);
    }
  }

  /** What the peer may do now. The ceiling is on all traffic since the process started. */
  public record Offer(
      int slots,
      boolean mostlyAwake,
      long diskBytes,
      long trafficCeilingBytes,
      long trafficBytesPerDay,
      boolean shortOfTraffic) {}

  private final Profile profile;
  private final Controls controls;
  private final Preferences defaults;
  private final boolean dedicated;
  private final Sensors sensors;
  private final Ledger ledger;
  private final Willingness willingness = new Willingness();
  private volatile Preferences preferences;
  private String confinement;
  private Optional<String> breakdown = Optional.empty();
  private VolunteerStatus saved;
  private int failedSaves;

  /** The traffic since the start, when the network was last seen to be free. */
  private long unmeteredBytes;

  private volatile VolunteerStatus status;

  /** Throws if the limits file makes no sense. A dedicated machine counts as always awake. */
  public Volunteer(Profile profile, Preferences defaults, boolean dedicated, Sensors sensors)
      throws IOException {
    this.profile = profile;
    this.defaults = defaults;
    this.dedicated = dedicated;
    this.sensors = sensors;
    controls = new Controls(profile.folder());
    preferences = defaults.in(profile.folder());
    status = lastStatus(profile.folder());
    confinement = status.getConfinement();
    saved = VolunteerStatus.getDefaultInstance();
    ledger = new Ledger(status, sensors.clock().instant());
  }

  /** What the peer of that folder last saved; empty if it never ran, or the file is damaged. */
  public static VolunteerStatus lastStatus(Path folder) throws IOException {
    return STATUS_FILE
        .readIfSound(folder.resolve(STATUS_FILE_NAME), folder)
        .orElse(VolunteerStatus.getDefaultInstance());
  }

  /** At most a second old. */
  public VolunteerStatus status() {
    return status;
  }

  public Controls controls() {
    return controls;
  }

  public Ledger ledger() {
    return ledger;
  }

  public Preferences preferences() {
    return preferences;
  }

  /** As {@link Preferences#change}, and {@link #preferences} shows it at once. */
  public synchronized void changeLimits(List<String> changes) throws IOException {
    profile.requirePresent();
    Preferences.change(profile.folder(), changes);
    preferences = defaults.in(profile.folder());
  }

  /** Takes a worker's report. An empty one leaves that of the last run standing. */
  public synchronized void confined(String report) {
    confinement = report.isEmpty() ? confinement : report.replaceAll("\\p{Cc}", " ");
  }

  /** While it has a reason, no cores are offered: each task that came here would be held. */
  public synchronized void brokenDown(String reason) {
    breakdown = Optional.of(reason).filter(it -> !it.isEmpty());
  }

  /** Takes the time of each recent alarm, to be saved with the status. */
  public synchronized void alarmed(Map<String, Long> timesMs) {
    status = status.toBuilder().clearAlarmsMs().putAllAlarmsMs(timesMs).build();
  }

  /**
   * Looks at the machine and the volunteer's files. {@code bytes} is the traffic since the start.
   */
  public synchronized Offer tick(VolunteerStatus.Connection connection, long bytes) {
    Instant now = sensors.clock().instant();
    VolunteerStatus.Builder next = VolunteerStatus.newBuilder().setUpdatedMs(now.toEpochMilli());
    try {
      Preferences read = defaults.in(profile.folder());
      // In a folder that is gone, the limits only seem to be.
      profile.requirePresent();
      preferences = read;
    } catch (IOException e) {
      next.addWarnings(e.getMessage() + ". The earlier limits still hold.");
    }
    profile.expiryWarning(now).ifPresent(next::addWarnings);
    ledger.runtimeWarning().ifPresent(next::addWarnings);
    ledger.observe(now, sensors.workerCores().getAsDouble());
    next.addAllWarnings(connection.getWarningsList())
        .putAllAlarmsMs(status.getAlarmsMsMap())
        .setConfinement(confinement)
        .setProcessId(ProcessHandle.current().pid())
        .setDedicated(dedicated)
        .setDefaultCores(defaults.cores())
        .setConnection(connection.toBuilder().clearWarnings())
        .setTotals(ledger.tick(now, bytes))
        .setRunningSteps(ledger.runningSteps());
    Power power = Power.UNKNOWN;
    if (!preferences.onBattery()) {
      power = sensors.power().get();
      next.setPower(power.name().toLowerCase(Locale.ROOT));
    }
    long bytesToday = next.getTotals().getTrafficBytes();
    double othersShare = preferences.whenBusy() ? 0 : sensors.othersShare().getAsDouble();
    Optional<String> noRoom = sensors.shortage().apply(profile.folder()).or(this::cannotSave);
    boolean metered = !preferences.onMetered() && sensors.metered().getAsBoolean();
    unmeteredBytes = metered ? unmeteredBytes : bytes;
    Optional<String> objection =
        willingness
            .objection(
                preferences,
                new Willingness.Reading(
                    now.atZone(sensors.zone().get()),
                    controls.pausedUntil(now),
                    power,
                    othersShare,
                    bytesToday))
            .or(() -> Optional.of("its network is metered").filter(_ -> metered))
            .or(() -> noRoom)
            .or(() -> breakdown.map(reason -> "no worker starts here (" + reason + ")"));
    int slots = objection.isPresent() ? 0 : preferences.cores();
    if (slots > 1 && !preferences.whenBusy() && sensors.inUse().getAsBoolean()) {
      // Not to none: some desktops never say that their user has left.
      slots = 1;
      next.setYieldsToUser(true);
    }
    status = next.setSlots(slots).setPausedBecause(objection.orElse("")).build();
    boolean shortOfTraffic = metered || Willingness.isNearTrafficLimit(preferences, bytesToday);
    boolean mostlyAwake =
        (dedicated || ledger.isMostlyAwake()) && noRoom.isEmpty() && !shortOfTraffic;
    long ceilingBytes = bytes - bytesToday + preferences.trafficBytesPerDay();
    return new Offer(
        slots,
        mostlyAwake,
        (long) preferences.diskMb() << 20,
        metered ? Math.min(ceilingBytes, unmeteredBytes + METERED_BYTES) : ceilingBytes,
        preferences.trafficBytesPerDay(),
        shortOfTraffic);
  }

  /** Saves the status if it has news, or totals that have waited long enough. */
  public synchronized void saveIfDue() throws IOException {
    boolean worked =
        status.getTotals().getCpuMicros() != saved.getTotals().getCpuMicros()
            || status.getTotals().getTrafficBytes() - saved.getTotals().getTrafficBytes()
                >= SAVE_TRAFFIC_BYTES
            || status.getRunningSteps() != saved.getRunningSteps()
            || !status.getConnection().equals(saved.getConnection());
    long ageMs = Math.abs(status.getUpdatedMs() - saved.getUpdatedMs());
    if (failedSaves > 0
        || !news(status).equals(news(saved))
        || ageMs >= (worked ? SAVE_WORK_EVERY : SAVE_IDLE_EVERY).toMillis()) {
      save();
    }
  }

  public synchronized void save() throws IOException {
    failedSaves++;
    // Writing would make the folder anew, where the real one has to come back.
    profile.requirePresent();
    STATUS_FILE.write(profile.folder().resolve(STATUS_FILE_NAME), status);
    failedSaves = 0;
    saved = status;
  }

  /** A drive's free space does not show a user's quota, or that it has become read-only. */
  private Optional<String> cannotSave() {
    return failedSaves < FAILED_SAVES_TO_STOP
        ? Optional.empty()
        : Optional.of("it cannot write in " + profile.folder());
  }

  private static VolunteerStatus news(VolunteerStatus status) {
    VolunteerStatus.Builder news = status.toBuilder().clearUpdatedMs().clearTotals();
    news.getConnectionBuilder().setPeersAlive(Math.min(2, status.getConnection().getPeersAlive()));
    status.getAlarmsMsMap().forEach((name, ms) -> news.putAlarmsMs(name, ms / ALARM_STEP_MS));
    return news.setRunningSteps(Math.min(1, status.getRunningSteps())).build();
  }
}
