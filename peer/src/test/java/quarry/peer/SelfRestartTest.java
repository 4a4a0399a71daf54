package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.Peer;
import quarry.peer.disk.SqliteDisk;
import quarry.peer.keys.Address;

/** A peer that can no longer trust its memory or its open files begins afresh. */
class SelfRestartTest {
  private Path folder;

  @BeforeEach
  void join(@TempDir Path parent) throws IOException {
    folder = TestCooperative.in(parent).join("owner").folder();
  }

  @Test
  void anErrorInACallbackRestartsItButNotTwiceInARow() throws Exception {
    try (Daemon daemon = start()) {
      breakDown(daemon);
      assertRestarts(daemon);
    }
    try (Daemon daemon = start()) {
      breakDown(daemon);
      Thread.sleep(2_500);
      assertThat(daemon.metrics().counter("peer_stopped")).isZero();
    }
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void soDoesADatabaseThatIsDeletedWhileThePeerIsIdle() throws IOException {
    try (Daemon daemon = start()) {
      Files.delete(folder.resolve(SqliteDisk.FILE_NAME));
      assertRestarts(daemon);
    }
    try (Daemon daemon = start()) {
      assertThat(daemon.metrics().counter("disk_restored")).isOne();
    }
  }

  @Test
  void theAlarmOutlastsTheRestartAndTheProcess(@TempDir Path elsewhere) throws IOException {
    try (Daemon daemon = start()) {
      breakDown(daemon);
      assertRestarts(daemon);
    }
    // This process has no memory of a folder under another name.
    folder = Files.move(folder, elsewhere.resolve("moved"));
    try (Daemon daemon = start()) {
      assertThat(daemon.metrics().alarms().recentMs()).containsKey("peer_bugs");
    }
  }

  @Test
  void thePeerThatWasReplacedLeavesTheHeap() throws IOException {
    WeakReference<Peer> former = restarted();
    eventually(
        "it is collected",
        () -> {
          System.gc();
          return former.refersTo(null);
        });
  }

  private WeakReference<Peer> restarted() throws IOException {
    try (Daemon daemon = start()) {
      WeakReference<Peer> peer = daemon.call(WeakReference::new);
      breakDown(daemon);
      assertRestarts(daemon);
      return peer;
    }
  }

  private Daemon start() throws IOException {
    return Daemon.start(folder, DaemonOptions.dedicated(new Address("127.0.0.1", 0), 0));
  }

  private static void breakDown(Daemon daemon) {
    daemon.execute(_ -> {
      throw new OutOfMemoryError("Cannot reserve direct buffer memory");
    });
    eventually("it is logged", () -> daemon.metrics().counter("peer_bugs") == 1);
  }

  private static void assertRestarts(Daemon daemon) {
    eventually("it stops", () -> daemon.metrics().counter("peer_stopped") == 1);
    assertThat(daemon.runUntilStopped()).isTrue();
  }
}
