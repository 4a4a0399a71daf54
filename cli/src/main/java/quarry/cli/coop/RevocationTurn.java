package quarry.cli.coop;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Consumer;
import quarry.cli.Exit;
import quarry.cli.Problem;
import quarry.wire.Charter;

/**
 * Has a revocation wait until the grid has made up for the last one from this folder. A revoked
 * keeper cannot vote for its heir or serve a copy, so several that go together lose jobs for good.
 *
 * @param note tells the operator why it takes time
 */
record RevocationTurn(Path folder, Grid grid, InstantSource clock, Consumer<String> note) {
  /** A peer can claim any arrears, and must not put off its own revocation for longer. */
  static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  /** Until this long after the last, a revocation that no longer waits still looks, and warns. */
  private static final Duration WARNING_TIME = Duration.ofHours(1);

  private static final Duration POLL = Duration.ofMillis(200);

  /** The peers that may keep jobs. */
  interface Grid {
    boolean isSettled() throws IOException;
  }

  interface Revocation {
    Charter make() throws IOException;
  }

  Charter take(Revocation revocation) throws IOException, InterruptedException {
    // A lock on a file keeps out only other processes.
    synchronized (RevocationTurn.class) {
      try (FileChannel turn =
              FileChannel.open(folder.resolve("revocation.lock"), CREATE, READ, WRITE);
          var _ = turn.lock()) {
        ByteBuffer lastMs = ByteBuffer.allocate(Long.BYTES);
        turn.read(lastMs, 0);
        awaitHandOvers(Math.min(lastMs.getLong(0), clock.millis()));
        boolean isRefused = false;
        try {
          return revocation.make();
        } catch (Problem problem) {
          isRefused = problem.status() != Exit.NO_ANSWER;
          throw problem;
        } finally {
          // One that fails otherwise may have reached the grid all the same.
          if (!isRefused) {
            turn.write(lastMs.clear().putLong(0, clock.millis()), 0);
          }
        }
      }
    }
  }

  private void awaitHandOvers(long lastMs) throws IOException, InterruptedException {
    if (clock.millis() >= lastMs + WARNING_TIME.toMillis() || grid.isSettled()) {
      return;
    }
    long untilMs = lastMs + LONGEST_WAIT.toMillis();
    if (clock.millis() < untilMs) {
      note.accept("Waiting for the jobs and results of the member who was revoked last to move.");
    }
    while (clock.millis() < untilMs) {
      Thread.sleep(POLL);
      if (grid.isSettled()) {
        return;
      }
    }
    note.accept(
        "Warning: ten minutes after the last revocation, some jobs or results have not moved, or"
            + " their keepers do not answer. Further revocations may lose them.");
  }
}
