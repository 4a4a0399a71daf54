package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.grid.LocalGrid;
import quarry.peer.DataFolder;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Profile;
import quarry.wire.Charter;

/** What an operator does to a grid of real processes while a job runs. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatingTest {
  /** Three keep a job, and one is spare. */
  private static final int PEERS = 4;

  @TempDir static Path dir;
  private static Path researcher;

  @BeforeAll
  static void up() {
    quarry("grid", "up", "--peers", PEERS, "--dir", dir).expect(Exit.OK);
    researcher = dir.resolve("researcher");
  }

  @AfterAll
  static void down() throws IOException {
    GridJudge.down(dir);
  }

  @Test
  @Order(1)
  void everyPeerIsRestartedInTurnWhileAJobRuns() throws Exception {
    String id = submitWithNobodyToCheck();
    for (int peer = 0; peer < PEERS; peer++) {
      DataFolder.stopPeer(data(peer));
      quarry("grid", "start", "--dir", dir, "--peer", peer).expect(Exit.OK);
    }
    quarry("status", id, "--profile", researcher).expect(Exit.RUNNING);
    assertItFinishes(id);
    await(
        () -> quarry("volunteer", "--profile", data(0), "--json").json().get("tasks").asLong() > 0);
    assertThat(quarry("volunteer", "--profile", data(0)).out())
        .contains("for researcher", "Confinement");
    assertThat(quarry("doctor", "--profile", data(0)).out())
        .containsPattern("found denied: [a-z, ]*writing files");
  }

  @Test
  @Order(2)
  void theRootKeyIsRotatedWhileHalfThePeersSleepAndAJobWaits() throws Exception {
    Path cooperative = dir.resolve("cooperative");
    Path copy = Files.createDirectory(dir.resolve("old copy"));
    Files.copy(cooperative.resolve("cooperative.key"), copy.resolve("cooperative.key"));
    Path oldExport = dir.resolve("old.json");
    export(researcher, oldExport);
    String id = submitWithNobodyToCheck();
    DataFolder.stopPeer(data(2));
    DataFolder.stopPeer(data(3));

    assertThat(
            quarry("rotate", "--dir", cooperative, "--profile", researcher)
                .expect(Exit.NO_ANSWER)
                .err())
        .contains("not yet safe", "only 2 of the 3");
    Charter rotated = charterOf(researcher);
    assertThat(rotated.getBody().getSuccessionsCount()).isEqualTo(1);
    assertThat(charterOf(data(2))).isNotEqualTo(rotated);
    quarry("grid", "start", "--dir", dir, "--peer", 2).expect(Exit.OK);
    quarry("grid", "start", "--dir", dir, "--peer", 3).expect(Exit.OK);
    for (int peer = 0; peer < PEERS; peer++) {
      Path data = data(peer);
      await(() -> charterOf(data).equals(rotated));
    }
    assertItFinishes(id);

    Path invitation = dir.resolve("newcomer.txt");
    Path newcomer = dir.resolve("newcomer");
    Cooperative.open(cooperative)
        .invite("newcomer", "north", true, Instant.now().plus(Duration.ofDays(365)))
        .write(invitation);
    Invitation.read(invitation).join(newcomer).setContacts(Profile.open(researcher).contacts());
    Path newExport = dir.resolve("new.json");
    export(newcomer, newExport);
    quarry("verify", oldExport, "--profile", newcomer).expect(Exit.OK);
    quarry("verify", newExport, "--profile", researcher).expect(Exit.OK);
    assertThat(quarry("rotate", "--dir", copy, "--profile", researcher).expect(Exit.USAGE).err())
        .contains("retired");
  }

  private static void export(Path profile, Path file) {
    String id =
        quarry("submit", example("Fib"), "--profile", profile, "--detach", "--json", "--", 10)
            .expect(Exit.OK)
            .text("id");
    quarry("result", id, "--wait", "--export", file, "--profile", profile).expect(Exit.OK);
  }

  private static Charter charterOf(Path profile) {
    try {
      return Profile.open(profile).charter();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  @Order(3)
  void aRevokedMembersPeerIsDroppedEverywhereAndToldWhileAJobGoesOn() throws Exception {
    String id = submitWithNobodyToCheck();
    quarry("revoke", "owner-0", "--dir", dir.resolve("cooperative"), "--profile", researcher)
        .expect(Exit.OK);
    assertThat(quarry("members", "--dir", dir.resolve("cooperative")).expect(Exit.OK).out())
        .containsPattern("owner-0 .* revoked")
        .containsPattern("owner-1 +campus-1 +researcher +\\d{4}-");
    List<LocalGrid.Entry> others = LocalGrid.open(dir).peers().subList(1, PEERS);
    for (LocalGrid.Entry peer : others) {
      // Each asks through its own profile, so that only gossip can have brought the charter.
      await(() -> {
        Shell peers = quarry("peers", "--profile", peer.data(), "--via", peer.address());
        return peers.out().contains("3 peers") && !peers.out().contains("owner-0");
      });
    }
    await(() -> quarry("volunteer", "--profile", data(0)).out().contains("revoked"));
    assertItFinishes(id);
  }

  /** Only the first peer works, so the job cannot be certified before the others resume. */
  private static String submitWithNobodyToCheck() throws InterruptedException {
    for (int peer = 1; peer < PEERS; peer++) {
      Path data = data(peer);
      quarry("pause", "--profile", data).expect(Exit.OK);
      await(() -> quarry("volunteer", "--profile", data).out().contains("paused"));
    }
    return quarry(
            "submit", example("Queens"), "--profile", researcher, "--detach", "--json", "--", 14)
        .expect(Exit.OK)
        .text("id");
  }

  private static void assertItFinishes(String id) {
    for (int peer = 1; peer < PEERS; peer++) {
      quarry("resume", "--profile", data(peer)).expect(Exit.OK);
    }
    assertThat(quarry("result", id, "--wait", "--profile", researcher).expect(Exit.OK).out())
        .isEqualTo("365596\n");
  }

  private static Path data(int peer) {
    return dir.resolve("peer-" + peer);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(100);
    }
  }
}
