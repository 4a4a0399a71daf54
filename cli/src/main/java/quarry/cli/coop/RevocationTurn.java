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
import quarry.wire.Charter;
import quarry.wire.ClientReply.Arrears;

/**
 * Has a revocation wait until the grid has made up for the last one from this folder. A revoked
 * keeper cannot vote for its heir or serve a copy, so several that go together lose jobs for good.
 *
 * @param note tells the operator why it takes time
 */
record RevocationTurn(Path folder, Grid grid, InstantSource clock, Consumer<String> note) {
  /** A peer can claim any arrears, and must not put off its own revocation for longer. */
  static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  private static final Duration POLL = Duration.ofMillis(200);

  /** The peers that may keep jobs. */
  interface Grid {
    Arrears arrears() throws IOException;
  }

  Charter take(Amendments.Change revocation) throws IOException, InterruptedException {
    // A lock on a file keeps out only other processes.
    synchronized (RevocationTurn.class) {
      try (FileChannel turn =
              FileChannel.open(folder.resolve("revocation.lock"), CREATE, READ, WRITE);
          var _ = turn.lock()) {
        ByteBuffer lastMs = ByteBuffer.allocate(Long.BYTES);
        turn.read(lastMs, 0);
        awaitHandOvers(Math.min(lastMs.getLong(0), clock.millis()) + LONGEST_WAIT.toMillis());
        try {
          return revocation.make();
        } finally {
          // One that fails may have reached the grid all the same.
          turn.write(lastMs.clear().putLong(0, clock.millis()), 0);
        }
      }
    }
  }

  private void awaitHandOvers(long untilMs) throws IOException, InterruptedException {
    if (clock.millis() >= untilMs || isSettled()) {
      return;
    }
    note.accept("Waiting for the jobs and results of the member who was revoked last to move.");
    while (!isSettled()) {
      if (clock.millis() >= untilMs) {
        note.accept(
            "Warning: some have not moved in ten minutes, and further revocations may lose them.");
        return;
      }
      Thread.sleep(POLL);
    }
  }

  private boolean isSettled() throws IOException {
    Arrears left = grid.arrears();
    return left.getSeats() + left.getCopies() == 0;
  }
}
