package quarry.peer.update;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import quarry.peer.DataFolder;
import quarry.peer.disk.FolderLock;
import quarry.peer.keys.Version;
import quarry.peer.volunteer.Controls;

/**
 * Runs a newer release's peer as a child process, and gives that release up unless it proves
 * itself. So a service keeps its command and its process on every system.
 */
public final class Launcher {
  /** The exit status with which a child asks for a still newer release. */
  public static final int UPDATED = 76;

  /** That of a child that was asked to stop. A broken release may end with 0 by itself. */
  public static final int STOPPED = 77;

  private static final String CHILD_VARIABLE = "QUARRY_LAUNCHED";
  private static final int TRIAL_SECONDS = 300;

  /** How long a peer gets to hand over and end. */
  public static final int STOP_SECONDS = 40;

  private final Releases releases;
  private final List<String> arguments;
  private final int trialSeconds;
  private volatile boolean stopping;

  /** {@code arguments} are those that this process got. */
  public Launcher(Releases releases, List<String> arguments) {
    this(releases, arguments, TRIAL_SECONDS);
  }

  Launcher(Releases releases, List<String> arguments, int trialSeconds) {
    this.releases = releases;
    this.arguments = arguments;
    this.trialSeconds = trialSeconds;
  }

  public static boolean isChild() {
    return System.getenv(CHILD_VARIABLE) != null;
  }

  /** Whether this release may still be given up. */
  static boolean isOnTrial(Releases releases) throws IOException {
    return isChild() && !releases.isProven(Version.CURRENT);
  }

  /**
   * For the start of a process. A release that has not come up may have been withdrawn or declined
   * while the machine was off. If not, the peer fetches it again.
   */
  public static void forgetUnproven(Releases releases) throws IOException {
    Version next = releases.next().orElse(null);
    if (next != null
        && !releases.isProven(next)
        && !FolderLock.isHeld(releases.profile())
        && !releases.hasRaisedFormat(next)) {
      releases.forget(next);
    }
  }

  /** Has a child die with its launcher, whose end closes the child's standard input. */
  public static void followParent() {
    Thread.ofPlatform()
        .daemon()
        .name("quarry-launcher")
        .start(() -> {
          try {
            System.in.transferTo(OutputStream.nullOutputStream());
          } catch (IOException broken) {
            // That too is the launcher's end.
          }
          Runtime.getRuntime().halt(1);
        });
  }

  /**
   * The peer's exit status. Empty once no release is newer than this one, which should then run.
   */
  public OptionalInt runNewest() throws IOException, InterruptedException {
    for (Optional<Version> next = releases.next(); next.isPresent(); next = releases.next()) {
      Version version = next.get();
      try {
        releases.noteFormat(version);
        int status = run(version);
        // A release is not to blame if another peer has the profile.
        boolean stays = releases.isProven(version) || FolderLock.isHeld(releases.profile());
        if (status == STOPPED) {
          return OptionalInt.of(0);
        } else if (stopping || (status != UPDATED && stays)) {
          return OptionalInt.of(status);
        } else if (status != UPDATED || releases.next().equals(next)) {
          throw new IOException(
              DataFolder.startFailure(releases.profile()).orElse("it ended with status " + status));
        }
      } catch (IOException e) {
        if (releases.isProven(version)) {
          throw e;
        } else if (releases.hasRaisedFormat(version)) {
          throw new IOException(
              "release "
                  + version
                  + " did not come up ("
                  + e.getMessage()
                  + "), and no earlier one can read its database; start the peer again, or install a later release",
              e);
        }
        releases.giveUp(version, String.valueOf(e.getMessage()));
      }
    }
    return OptionalInt.empty();
  }

  private int run(Version version) throws IOException, InterruptedException {
    ProcessBuilder command =
        releases
            .command(version, arguments)
            .inheritIO()
            .redirectInput(ProcessBuilder.Redirect.PIPE);
    command.environment().put(CHILD_VARIABLE, "1");
    Process child = command.start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(child, STOP_SECONDS)));
    // Waits are counted, and not the clock, so that a sleep does not use up the trial.
    for (int seconds = 0; seconds < trialSeconds && child.isAlive(); seconds++) {
      child.waitFor(1, TimeUnit.SECONDS);
    }
    if (child.isAlive() && !releases.isProven(version)) {
      kill(child);
      throw new IOException("it did not join the grid and start a worker in time");
    }
    return child.waitFor();
  }

  private static void kill(Process child) {
    List<ProcessHandle> all =
        Stream.concat(Stream.of(child.toHandle()), child.descendants()).toList();
    all.forEach(ProcessHandle::destroyForcibly);
    all.forEach(it -> it.onExit().completeOnTimeout(it, 5, TimeUnit.SECONDS).join());
  }

  /** By a file, since Windows has no signal that lets a process hand over. */
  void stop(Process child, int patienceSeconds) {
    stopping = true;
    try {
      for (int seconds = 0; seconds < patienceSeconds && child.isAlive(); seconds++) {
        new Controls(releases.profile()).requestStop();
        child.waitFor(1, TimeUnit.SECONDS);
      }
      // One that hangs may never come to follow its parent.
      kill(child);
    } catch (IOException | InterruptedException e) {
      child.destroy();
    }
  }
}
