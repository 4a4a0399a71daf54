package quarry.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import quarry.core.Peer;
import quarry.core.keepers.Keepers;
import quarry.core.kernel.Workers;
import quarry.peer.client.LocalPeer;
import quarry.peer.disk.FilePayloadDisk;
import quarry.peer.disk.FolderLock;
import quarry.peer.disk.NativeSha256;
import quarry.peer.disk.PayloadFiles;
import quarry.peer.disk.SqliteDisk;
import quarry.peer.keys.Address;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.Profile;
import quarry.peer.net.Host;
import quarry.peer.net.Limits;
import quarry.peer.net.Loop;
import quarry.peer.volunteer.Drive;
import quarry.peer.volunteer.Preferences;
import quarry.peer.volunteer.Suspends;
import quarry.peer.volunteer.Volunteer;
import quarry.peer.workers.ProcessWorkers;
import quarry.runtime.job.Runtimes;
import quarry.wire.Cores;
import quarry.wire.UsageMessage;
import quarry.wire.VolunteerStatus;

/** A running peer: its parts from start to stop. */
public final class Daemon implements LocalPeer, AutoCloseable {
  private static final long HAND_OVER_SECONDS = 20;

  private static final long EXIT_SECONDS = HAND_OVER_SECONDS + 15;

  /** Time for the last messages to leave. */
  private static final long LINGER_MS = 100;

  /** A bug that comes back after each start must leave the peer time to serve. */
  private static final long BETWEEN_RESTARTS_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** When this process last restarted each folder's peer for a bug. */
  private static final Map<Path, Long> RESTARTED_NANOS = new ConcurrentHashMap<>();

  private final Profile profile;
  private final Metrics metrics;
  private final Loop loop;
  private final Volunteer volunteer;
  private final SqliteDisk disk;
  private final PayloadFiles payloadFiles;
  private final FilePayloadDisk payloadDisk;
  private final ProcessWorkers workers;
  private final Hosted hosted;
  private final Queue<Integer> bequests = new ConcurrentLinkedQueue<>();
  private final Peer peer;
  private final Deque<AutoCloseable> parts;
  private final CountDownLatch stopWanted = new CountDownLatch(1);
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private Volunteer.Offer offer;
  private double workerCores;
  private volatile boolean restarts;

  private final WarningLog warnings = new WarningLog();

  private Daemon(
      Profile profile, DaemonOptions options, Metrics metrics, Deque<AutoCloseable> parts)
      throws IOException {
    this.profile = profile;
    this.metrics = metrics;
    this.parts = parts;
    volunteer =
        new Volunteer(
            profile,
            Preferences.defaults(options.alwaysWilling(), options.slots()),
            options.alwaysWilling(),
            Volunteer.Sensors.real(() -> workerCores));
    volunteer.status().getAlarmsMsMap().forEach(metrics.alarms()::raise);
    volunteer.controls().takeStopRequest();
    // It may be left over from long ago, or a command may be waiting for the answer.
    if (volunteer.controls().takeLeaveRequest()) {
      volunteer.controls().answerLeave(false);
    }
    offer = volunteer.tick(VolunteerStatus.Connection.getDefaultInstance(), 0);
    // After the other parts have stopped, since that may raise an alarm.
    parts.push(this::saveStatus);
    Loop loop = new Loop(metrics);
    this.loop = loop;
    parts.push(loop);
    SqliteDisk disk = new SqliteDisk(profile.folder(), offer.diskBytes(), loop, metrics);
    this.disk = disk;
    parts.push(disk);
    NativeSha256.install();
    payloadFiles = new PayloadFiles(profile.folder());
    payloadDisk = new FilePayloadDisk(payloadFiles, loop, metrics);
    payloadDisk.setQuotaBytes(disk.spareBytes());
    parts.push(payloadDisk);
    workers =
        new ProcessWorkers(
            loop,
            payloadFiles,
            options.hooks().runtimes(),
            new ProcessWorkers.Options(
                volunteer.preferences().memoryMb(),
                options.hooks().workerFlags(),
                options.alwaysWilling()
                    ? ProcessWorkers.Options.JUST_BELOW
                    : ProcessWorkers.Options.LOWEST));
    // The loop uses the disk, so it must stop before that closes.
    parts.push(loop);
    parts.push(workers);
    Host host = new Host(profile.signer(), profile.trust(), loop, metrics, Limits.DEFAULT);
    Workers metered = volunteer.ledger().metering(workers);
    Workers offered = new LastingRuntimes(metered, options.hooks());
    hosted = new Hosted(host, profile, options, disk, payloadDisk, offered, offer);
    peer = loop.call(hosted::start);
    loop.execute(() -> {
      peer.usage().reportFrom(() -> volunteer.status().getTotals().getCpuMicrosByResearcherMap());
      peer.usage().reportStateFrom(this::state);
    });
    if (options.alwaysWilling() && offer.slots() > 0 && hosted.workers().equals(offered)) {
      workers.warm(Runtimes.JAVA);
    }
    if (!options.alwaysWilling()) {
      Suspends.watch(hosted).ifPresent(parts::push);
    }
  }

  /** Starts from a profile's folder, which also takes its data, and returns once it listens. */
  public static Daemon start(Path folder, DaemonOptions options) throws IOException {
    Profile profile = Profile.open(folder);
    FolderLock lock = FolderLock.acquire(folder);
    EventLog log = new EventLog(folder);
    Metrics metrics = new Metrics(log, AlarmTimes.of(folder));
    Deque<AutoCloseable> parts = new ArrayDeque<>(List.of(log, lock));
    Daemon daemon;
    try {
      daemon = new Daemon(profile, options, metrics, parts);
      metrics.event("peer_started", profile.identity() + " listens on " + daemon.address());
      Thread.ofPlatform().name("quarry-volunteer").start(daemon::run);
    } catch (IOException | RuntimeException | Error e) {
      closeAll(parts, metrics);
      Optional<String> full = Drive.shortage(folder);
      if (e instanceof IOException && full.isPresent()) {
        throw new IOException(full.get() + "; free some space (" + e.getMessage() + ")", e);
      }
      throw e;
    }
    return daemon;
  }

  public Profile profile() {
    return profile;
  }

  /** Where it listens. */
  public Address address() {
    return hosted.address();
  }

  /** Listens somewhere else from now on, and makes its links anew, as after a change of network. */
  public void moveTo(Address listen) throws IOException {
    hosted.moveTo(listen);
  }

  public PayloadFiles payloadFiles() {
    return payloadFiles;
  }

  /** As {@link SqliteDisk#lineage}. */
  public long diskLineage() {
    return disk.lineage();
  }

  public Metrics metrics() {
    return metrics;
  }

  public Volunteer volunteer() {
    return volunteer;
  }

  /** Runs the function on the peer's thread, and waits for it. */
  public <T> T call(Function<Peer, T> function) {
    return loop.call(() -> function.apply(peer));
  }

  /** The same for a reply, which must not wait for a thread that hangs in a read of the disk. */
  public <T> T ask(Function<Peer, T> function) throws IOException {
    return DiskWait.get(DiskWait.FOR_A_REPLY, profile.folder(), () -> call(function));
  }

  /** Runs the action on the peer's thread, and does not wait. */
  @Override
  public void execute(Consumer<Peer> action) {
    loop.execute(() -> action.accept(peer));
  }

  /**
   * Blocks until the peer has stopped, and makes SIGTERM and Ctrl-C stop it gracefully. Returns
   * whether it stopped only to begin afresh from its disk, and should be started again.
   */
  public boolean runUntilStopped() {
    try (var _ = new OnExit(this::closeInTime)) {
      stopped.join();
    }
    return stopWanted.getCount() > 0 && restarts;
  }

  /** Whether it has stopped serving, in order to begin afresh from its disk. */
  public boolean isRestarting() {
    return restarts;
  }

  /** Hands over loans and jobs, and stops. */
  @Override
  public void close() {
    stopWanted.countDown();
    stopped.join();
  }

  /** The process may exit with a write under way, but must not wait for ever for a hung disk. */
  private void closeInTime() {
    stopWanted.countDown();
    stopped.copy().completeOnTimeout(false, EXIT_SECONDS, TimeUnit.SECONDS).join();
  }

  private void run() {
    try {
      do {
        metrics.guard(this::tick);
        Optional<String> cause = causeToRestart();
        if (cause.isPresent()) {
          // It can hand nothing over, and to the others this is a crash.
          metrics.event("peer_stopped", cause.get());
          restarts = true;
          return;
        }
      } while (!awaits(stopWanted, 1));
      long failuresBefore = metrics.counter(Keepers.NOT_HANDED_OVER);
      CountDownLatch left = new CountDownLatch(1);
      loop.execute(() -> hosted.leave(() -> loop.after(LINGER_MS, left::countDown)));
      boolean handedOver =
          awaits(left, HAND_OVER_SECONDS)
              && metrics.counter(Keepers.NOT_HANDED_OVER) == failuresBefore;
      metrics.event(
          "peer_stopped",
          handedOver ? "it handed over" : "it could not hand everything over in time");
      tick();
    } finally {
      closeAll(parts, metrics);
      stopped.complete(true);
    }
  }

  private Optional<String> causeToRestart() {
    Long lastNanos = RESTARTED_NANOS.get(profile.folder());
    boolean isDue = lastNanos == null || System.nanoTime() - lastNanos > BETWEEN_RESTARTS_NANOS;
    if (disk.needsReopening() && canStartThreads()) {
      return Optional.of("its database has to be opened again");
    } else if (loop.isBroken() && isDue && canStartThreads()) {
      RESTARTED_NANOS.put(profile.folder(), System.nanoTime());
      return Optional.of("an error has left an event half handled");
    }
    return Optional.empty();
  }

  /** Stopping and starting both need new ones. */
  private static boolean canStartThreads() {
    try {
      Thread.ofPlatform().daemon().start(() -> {});
      return true;
    } catch (OutOfMemoryError noThread) {
      return false;
    }
  }

  private static boolean awaits(CountDownLatch event, long seconds) {
    try {
      return event.await(seconds, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts this thread", e);
    }
  }

  private void tick() {
    disk.tick();
    payloadDisk.tick();
    volunteer.confined(workers.confinement());
    volunteer.brokenDown(workers.breakdown());
    workerCores = workers.busyCores();
    workers.tick();
    Volunteer.Offer next = volunteer.tick(connection(), hosted.trafficBytes());
    VolunteerStatus status = volunteer.status();
    if (next.slots() != offer.slots()) {
      metrics.event("peer_slots_changed", next.slots() + " " + status.getPausedBecause());
    }
    if (next.slots() < offer.slots()) {
      workers.coresWereLowered();
    }
    if (!next.equals(offer)) {
      offer = next;
      disk.setQuotaBytes(next.diskBytes());
      loop.execute(() -> hosted.apply(next));
    }
    payloadDisk.setQuotaBytes(disk.spareBytes());
    metrics.gauge("peer_slots", next.slots());
    warnings.note(status.getWarningsList(), warning -> metrics.event("peer_warnings", warning));
    try {
      if (volunteer.controls().takeStopRequest()) {
        stopWanted.countDown();
      }
      if (volunteer.controls().takeLeaveRequest()) {
        loop.execute(() -> peer.bequeath(bequests::add));
      }
      Integer jobsLeft = bequests.peek();
      if (jobsLeft != null) {
        volunteer.controls().answerLeave(jobsLeft == 0);
        bequests.remove();
        if (jobsLeft == 0) {
          stopWanted.countDown();
        }
      }
      if (hosted.charter().getBody().getSerial() > profile.charter().getBody().getSerial()) {
        profile.requirePresent();
        profile.adopt(hosted.charter());
      }
      volunteer.alarmed(metrics.alarms().recentMs());
      volunteer.saveIfDue();
    } catch (IOException e) {
      // Tried again at the next tick, so an event would fill the log.
      metrics.count("peer_file_writes_failed", 1);
    }
  }

  private UsageMessage.Report state() {
    int slots = volunteer.status().getSlots();
    int working = Math.min(slots, volunteer.ledger().runningFor().size());
    long nowMs = System.currentTimeMillis();
    UsageMessage.Report.Builder report = UsageMessage.Report.newBuilder();
    metrics
        .alarms()
        .recentMs()
        .forEach((name, ms) -> report.putAlarmAgesMs(name, Math.max(0, nowMs - ms)));
    return report
        .setCores(
            Cores.newBuilder()
                .setWorking(working)
                .setIdle(slots - working)
                .setPaused(Math.max(0, volunteer.preferences().cores() - slots)))
        .build();
  }

  private VolunteerStatus.Connection connection() {
    VolunteerStatus.Connection.Builder connection = hosted.connection().toBuilder();
    if (metrics.gauges().getOrDefault(Keepers.DISK_FAILING, 0L) > 0) {
      connection.addWarnings(
          "It keeps no jobs, because its disk is full, over disk_mb, hung or failing. peer.log says which.");
    }
    return connection.build();
  }

  private void saveStatus() {
    try {
      volunteer.alarmed(metrics.alarms().recentMs());
      volunteer.save();
    } catch (IOException full) {
      metrics.count("peer_file_writes_failed", 1);
    }
  }

  private static void closeAll(Deque<AutoCloseable> parts, Metrics metrics) {
    for (AutoCloseable part : parts) {
      try {
        part.close();
      } catch (Exception e) {
        metrics.event("peer_stop_failed", e.toString());
      }
    }
  }
}
