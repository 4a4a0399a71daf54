package quarry.lab.fleet;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.grid.JavaProcess;
import quarry.cli.grid.Scratch;
import quarry.core.transport.DefaultCaps;
import quarry.lab.peer.LabPeer;
import quarry.lab.records.Entry;
import quarry.lab.records.ShareRecord;
import quarry.lab.records.Stock;
import quarry.lab.script.Conduct;
import quarry.lab.script.Fault;
import quarry.model.Hash;
import quarry.peer.keys.Address;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Preferences;
import quarry.sim.scenarios.fleet.Role;
import quarry.sim.scenarios.fleet.Seat;

/** One peer's place in the fleet: its process, its folder, and what can be done to them. */
final class Machine {
  private static final long STOCK_POLL_MS = 5;
  private static final long STOCK_PATIENCE_MS = 60_000;

  final int index;
  final Path folder;

  /** Held for as long as a fault lasts. */
  final ReentrantLock fault = new ReentrantLock();

  private final Fleet fleet;
  private final @Nullable Seat seat;
  private volatile @Nullable Process process;
  private volatile Conduct conduct;
  private volatile boolean paused;
  private boolean begun;
  private boolean awaitsBetrayal;
  private boolean roamed;
  private int owners;

  Machine(Fleet fleet, int index, Conduct conduct, Path scratch) {
    this.fleet = fleet;
    this.index = index;
    this.conduct = conduct;
    folder = scratch.resolve("peer-" + index);
    seat = fleet.script.seatOf(index);
    awaitsBetrayal =
        fleet.script.faults().stream()
            .anyMatch(it -> it.kind() == Fault.Kind.BETRAY && it.target() == index);
  }

  synchronized void start() throws IOException {
    if (fleet.isClosed()) {
      return;
    }
    if (!Profile.exists(folder)) {
      boolean alwaysOn = fleet.script.alwaysOn().contains(index);
      int campus = seat == null ? fleet.setup.campusOf(index) : seat.campus();
      fleet.roll.invite(Roll.ownerName(index, owners++), campus, alwaysOn).join(folder);
      if (seat != null && seat.role() != Role.DEDICATED) {
        Preferences.change(
            folder,
            List.of(
                "disk_mb=" + DefaultCaps.DISK_MB,
                "traffic_mb_per_day=" + DefaultCaps.TRAFFIC_MB_PER_DAY));
      }
    }
    LabPeer.Options options =
        new LabPeer.Options(
            folder,
            address(),
            seat == null ? fleet.setup.slots() : seat.cores(),
            fleet.setup.waiting(),
            records(),
            fleet.setup.liarsAgree() ? 0 : index,
            seat == null ? null : fleet.networkMap,
            fleet.script.workerFlagsOf(index));
    Files.writeString(records(), "", CREATE, APPEND);
    process = JavaProcess.forPeer(LabPeer.class, options.toArgs(), log()).start();
    cue(LabPeer.Cue.CUT, "" + fleet.cutOff());
    if (begun) {
      begin();
    }
  }

  synchronized void begin() throws IOException {
    begun = true;
    cue(LabPeer.Cue.BEHAVE, (awaitsBetrayal ? Conduct.HONEST : conduct).toString());
  }

  synchronized void betray() throws IOException {
    awaitsBetrayal = false;
    begin();
  }

  synchronized void behave(Conduct changed) throws IOException {
    conduct = changed;
    begin();
  }

  synchronized void kill() throws IOException, InterruptedException {
    Process running = process;
    process = null;
    paused = false;
    if (running != null) {
      JavaProcess.kill(running.toHandle());
      running.waitFor();
      note(new Entry.Stop(Entry.nowUs(), true));
    }
  }

  synchronized void pause(boolean pause) throws IOException, InterruptedException {
    Process running = process;
    if (running == null) {
      return;
    }
    signal(pause, Stream.concat(Stream.of(running.toHandle()), running.descendants()));
    paused = pause;
    if (pause) {
      note(new Entry.Stop(Entry.nowUs(), false));
    }
  }

  /** Stops the peers at one moment, and only then looks for their workers, which takes a while. */
  static void pauseAll(List<Machine> machines) throws IOException, InterruptedException {
    signal(
        true,
        machines.stream().flatMap(it -> Stream.ofNullable(it.process)).map(Process::toHandle));
    for (Machine machine : machines) {
      machine.pause(true);
    }
  }

  /** Java has no call that stops a process. */
  private static void signal(boolean stop, Stream<ProcessHandle> processes)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill \"$@\"", "sh", stop ? "-STOP" : "-CONT"));
    processes.forEach(process -> command.add("" + process.pid()));
    new ProcessBuilder(command).start().waitFor();
  }

  synchronized void roam() throws IOException {
    roamed = !roamed;
    cue(LabPeer.Cue.ROAM, address().toString());
  }

  synchronized void cue(LabPeer.Cue cue, String argument) throws IOException {
    Process running = process;
    if (running != null && running.isAlive()) {
      cue.give(running, argument);
    }
  }

  /** The next start is a new owner's machine, of the usual speed. */
  void wipe() throws IOException {
    Scratch.delete(folder);
    conduct = Conduct.HONEST;
  }

  void keepOnlyKeys() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        if (!Profile.FILE_NAMES.contains(file.getFileName().toString())) {
          Scratch.delete(file);
        }
      }
    }
  }

  /** The peer is stopped meanwhile, so the copy is what a crash would have left. */
  Path copyDisk() throws IOException, InterruptedException {
    Path copy = folder.resolveSibling("copy-" + index);
    pause(true);
    Scratch.copy(folder, copy);
    pause(false);
    return copy;
  }

  void restoreDisk(Path copy) throws IOException {
    Scratch.delete(folder);
    Files.move(copy, folder);
  }

  /** The depth of the shallowest task that this process has hosted. */
  int shallowestTask() throws IOException {
    int depth = Integer.MAX_VALUE;
    for (Entry entry : Entry.read(records())) {
      if (entry instanceof Entry.Run run && run.step().hosted()) {
        depth = Math.min(depth, run.step().depth());
      } else if (entry instanceof Entry.Stop stop && stop.killed()) {
        depth = Integer.MAX_VALUE;
      }
    }
    return depth;
  }

  List<Entry.Run> runsOf(Hash job) throws IOException {
    return Entry.read(records()).stream()
        .filter(entry -> entry instanceof Entry.Run run && run.step().job() == job.a())
        .map(Entry.Run.class::cast)
        .toList();
  }

  /** Whether the peer has stopped its own thread, as {@link LabPeer.Cue#HANG_WHILE_VOTING} says. */
  boolean hangs() throws IOException {
    return Entry.read(records()).getLast() instanceof Entry.Stop;
  }

  Stock stock() throws IOException, InterruptedException {
    Path file = folder.resolveSibling("stock-" + index);
    Files.deleteIfExists(file);
    cue(LabPeer.Cue.TAKE_STOCK, file.toString());
    for (long waitedMs = 0; !Files.exists(file); waitedMs += STOCK_POLL_MS) {
      if (waitedMs > STOCK_PATIENCE_MS) {
        throw new IOException(death().orElse("peer " + index + " does not say what it holds"));
      }
      Thread.sleep(STOCK_POLL_MS);
    }
    return Stock.read(file);
  }

  /** A starting peer counts already: that time is the grid's to lose. */
  double offeredCores() {
    return process == null || paused || !conduct.isHonest()
        ? 0
        : seat == null ? fleet.setup.slots() * conduct.speed() : seat.cores() * seat.speed();
  }

  boolean isHonest() {
    return conduct.isHonest();
  }

  @Nullable Process process() {
    return process;
  }

  /** Why the process ended, if it did so unasked. */
  synchronized Optional<String> death() throws IOException {
    Process running = process;
    return running == null || running.isAlive()
        ? Optional.empty()
        : Optional.of(
            "peer "
                + index
                + " stopped with status "
                + running.exitValue()
                + ": "
                + JavaProcess.lastWords(log()));
  }

  synchronized Address address() {
    return fleet.layout.addressOf(index, roamed);
  }

  private Path records() {
    return ShareRecord.peerFile(fleet.records, index);
  }

  private Path log() {
    return fleet.records.resolve("peer-" + index + ".log");
  }

  private void note(Entry entry) throws IOException {
    Files.writeString(records(), entry.toLine(), APPEND);
  }
}
