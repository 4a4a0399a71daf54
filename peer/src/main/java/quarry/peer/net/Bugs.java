package quarry.peer.net;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Optional;
import quarry.core.kernel.Monitor;
import quarry.peer.disk.UnreadableDisk;

/** A bug in one handler must neither end its thread nor pass unseen. */
public final class Bugs {
  private Bugs() {}

  /** Runs the action, and reports and gives what it throws. */
  public static Optional<Throwable> caught(Monitor monitor, Runnable action) {
    try {
      action.run();
      return Optional.empty();
    } catch (UnreadableDisk e) {
      // No bug, and the disk itself asks for a restart.
      monitor.event("disk_reads_failed", String.valueOf(e.getMessage()));
      return Optional.empty();
    } catch (RuntimeException | Error bug) {
      StringWriter trace = new StringWriter();
      bug.printStackTrace(new PrintWriter(trace));
      monitor.event("peer_bugs", trace.toString());
      return Optional.of(bug);
    }
  }
}
