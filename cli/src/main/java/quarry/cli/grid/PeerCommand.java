package quarry.cli.grid;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quarry.cli.Errors;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.ProfileOption;
import quarry.cli.Quarry;
import quarry.cli.UserFolders;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.DataFolder;
import quarry.peer.Hooks;
import quarry.peer.OnExit;
import quarry.peer.disk.UnreadableDisk;
import quarry.peer.http.WebServer;
import quarry.peer.keys.Address;
import quarry.peer.keys.Profile;
import quarry.peer.update.KeptWorkers;
import quarry.peer.update.Launcher;
import quarry.peer.update.Releases;
import quarry.peer.update.Updater;
import quarry.runtime.worker.HeapTrimmer;

/** {@code quarry peer}. */
@Command(description = "Run this machine's peer until Ctrl-C, which hands its work over.")
public final class PeerCommand implements Callable<Integer> {
  public static final int MAX_SLOTS = 1024;

  private static final long MAX_PAUSE_S = 30;

  /** About an hour's worth. The folder may be gone because the machine has left. */
  private static final int MAX_FAILED_STARTS = 120;

  @Mixin private ProfileOption profile;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen (default: ${DEFAULT-VALUE}).")
  private Address listen = DaemonOptions.defaults().listen();

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others can dial it, if that differs.")
  private @Nullable Address advertise;

  @Option(
      names = "--slots",
      paramLabel = "K",
      description = "Steps to run at once (default: a modest share of the cores).")
  private @Nullable Integer slots;

  // Gains all the cores, at all hours, and a worker that is already warm. The gain in work was not
  // measured; the warm worker takes 54 MiB (journal/peer-cost.md). Off, because it would heat and
  // drain a volunteer's laptop (journal/volunteer.md). Turn it on for a machine kept for the grid.
  @Option(
      names = "--dedicated",
      description = "Always willing to work: ignore the battery and other programs.")
  private boolean dedicated;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where to serve the page and the HTTP API (default: a free port on loopback).")
  private Address http = WebServer.LOOPBACK;

  @Option(
      names = "--http-for",
      paramLabel = "PROFILE",
      description = "Submit HTTP jobs as this profile's member, and put the token in its folder.")
  private @Nullable Path httpFor;

  // Gains one port fewer, and the server's memory, which was not measured. Off, because Python and
  // the page need the server (journal/http-submission.md). Turn it on where nobody uses either.
  @Option(names = "--no-http", description = "Serve no page and no HTTP API.")
  private boolean noHttp;

  @Mixin private Output output;

  @Spec private CommandSpec command;

  /** It goes on answering while the peer starts again. */
  private @Nullable WebServer web;

  private long pauseS;
  private int failedStarts;

  /** Throws what `quarry peer` would say of these options. */
  public static void checkOptions(List<String> options) {
    PeerCommand command = new PeerCommand();
    try {
      if (Quarry.configure(new CommandLine(command))
          .parseArgs(options.toArray(String[]::new))
          .hasMatchedOption("--profile")) {
        throw Problem.usage("give --profile before the --");
      }
    } catch (CommandLine.ParameterException e) {
      throw Problem.usage(e.getMessage() + "; see `quarry peer --help`");
    }
    if (command.httpFor != null && !command.httpFor.isAbsolute()) {
      throw Problem.usage("a service needs the whole path for --http-for");
    }
    DaemonOptions _ = command.options();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var _ = new OnExit(this::stopServing)) {
      DaemonOptions options = options();
      Path folder = profile.open(output).folder();
      HeapTrimmer.start();
      if (Launcher.isChild()) {
        Launcher.followParent();
      } else {
        Launcher.forgetUnproven(new Releases(folder));
      }
      for (boolean first = true, again = true; again; first = false) {
        OptionalInt status = runNewerRelease(new Releases(folder));
        if (status.isPresent()) {
          return status.getAsInt();
        }
        again = first ? run(folder, options, true) : rerun(folder, options);
      }
    } catch (IOException | RuntimeException | Error e) {
      DataFolder.recordStartFailure(profile.folder(), Errors.reason(e));
      throw e;
    } finally {
      stopServing();
    }
    return Launcher.isChild() ? Launcher.STOPPED : Exit.OK;
  }

  /** Its exit status, or empty if this release is the one to run. */
  private OptionalInt runNewerRelease(Releases releases) throws IOException, InterruptedException {
    if (releases.next().isEmpty()) {
      return OptionalInt.empty();
    }
    stopServing();
    if (Launcher.isChild()) {
      return OptionalInt.of(Launcher.UPDATED);
    }
    return new Launcher(releases, command.root().commandLine().getParseResult().originalArgs())
        .runNewest();
  }

  private DaemonOptions options() {
    if (slots != null) {
      Problem.requireRange("--slots", slots, 0, MAX_SLOTS);
    }
    return new DaemonOptions(listen, advertise, slots, dedicated, Hooks.NONE);
  }

  /** A disk that has failed may take a while to come back, and nobody may be there to see it. */
  private boolean rerun(Path folder, DaemonOptions options) throws IOException {
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(pauseS));
    long beganNanos = System.nanoTime();
    try {
      boolean again = run(folder, options, false);
      failedStarts = 0;
      return again;
    } catch (IOException | UncheckedIOException | UnreadableDisk | OutOfMemoryError e) {
      if (++failedStarts == MAX_FAILED_STARTS) {
        throw e;
      }
      output.note(Errors.reason(e));
      DataFolder.recordStartFailure(folder, Errors.reason(e));
      return true;
    } finally {
      boolean lasted = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos) > MAX_PAUSE_S;
      pauseS = lasted ? 0 : Math.clamp(2 * pauseS, 1, MAX_PAUSE_S);
    }
  }

  /** Returns whether to run again. */
  private boolean run(Path folder, DaemonOptions options, boolean first) throws IOException {
    KeptWorkers workers = new KeptWorkers(Profile.open(folder));
    try (Daemon daemon = Daemon.start(folder, options.with(workers));
        Updater updater = Updater.start(daemon, workers)) {
      if (!noHttp) {
        serve(daemon);
      }
      DataFolder.clearStartFailure(folder);
      DataFolder.closeToOthers(folder);
      if (first) {
        output.answer(
            Map.of("address", daemon.address().toString()),
            "Peer " + daemon.profile().identity() + " listens on " + daemon.address() + ".");
      }
      if (web != null) {
        output.note("It serves HTTP on " + web.access().url() + "; `quarry page` gives the link.");
      }
      boolean reopens = daemon.runUntilStopped();
      updater.requireStillWanted();
      if (reopens) {
        output.note("It starts again and checks its database; peer.log says why.");
      } else {
        stopServing();
      }
      return reopens || updater.hasStoppedPeer();
    }
  }

  private synchronized void stopServing() {
    if (web != null) {
      web.close();
      web = null;
    }
  }

  private synchronized void serve(Daemon daemon) throws IOException {
    Profile member = httpFor == null ? daemon.profile() : Profile.open(httpFor);
    WebServer last = web;
    web = null;
    web =
        last == null
            ? WebServer.start(daemon, member, http, UserFolders.cache())
            : last.handOver(daemon, member);
  }
}
