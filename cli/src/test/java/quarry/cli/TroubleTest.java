package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.grid.LocalGrid;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.DataFolder;
import quarry.peer.client.GridClient;
import quarry.peer.client.KnownPeers;
import quarry.peer.http.Access;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;

/** Damaged files, failed starts, and addresses that have changed hands. */
@Timeout(120)
class TroubleTest {
  private static final DaemonOptions OPTIONS =
      DaemonOptions.dedicated(new Address("127.0.0.1", 0), 0);

  @TempDir Path dir;

  @Test
  void aPeerWhoseFilesAreDamagedCatchesUpAndServesTheResult() throws Exception {
    quarry("grid", "up", "--peers", 3, "--dir", dir).expect(Exit.OK);
    try {
      Path researcher = dir.resolve("researcher");
      String id =
          quarry("submit", example("Fib"), "--profile", researcher, "--json", "--", 10)
              .expect(Exit.OK)
              .text("id");
      Path data = dir.resolve("peer-1");
      DataFolder.stopPeer(data);
      Files.writeString(data.resolve("peer.db"), "not a database".repeat(1000));
      Files.writeString(data.resolve("status"), "");
      quarry("volunteer", "--profile", data).expect(Exit.OK);
      quarry("grid", "start", "--dir", dir, "--peer", 1).expect(Exit.OK);
      assertThat(quarry("doctor", "--profile", data).out()).contains("damaged.db");

      // Now while it runs, once it has the result again.
      Files.delete(data.resolve("damaged.db"));
      while (!spoilRecords(data)) {
        Thread.sleep(100);
      }
      String address = LocalGrid.open(dir).peers().get(1).address();
      while (!Files.exists(data.resolve("damaged.db"))) {
        assertThat(quarry("result", id, "--profile", researcher, "--via", address).out())
            .isEqualTo("55\n");
      }
      while (!spoilRecords(data)) {
        Thread.sleep(100);
      }
    } finally {
      GridJudge.down(dir);
    }
  }

  @Test
  void httpIsAnsweredWhileThePeerOpensItsDatabaseAgain() throws Exception {
    quarry("grid", "up", "--peers", 1, "--dir", dir).expect(Exit.OK);
    try (HttpClient http = HttpClient.newHttpClient()) {
      Path data = dir.resolve("peer-0");
      Access access = Access.read(dir.resolve("researcher"));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(access.url() + "/v1/machine"))
              .header("Authorization", "Bearer " + access.token())
              .build();
      assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      Files.delete(data.resolve("peer.db-wal"));
      for (int awaited : List.of(504, 200)) {
        for (int status = 0; status != awaited; ) {
          status = http.send(request, BodyHandlers.discarding()).statusCode();
          assertThat(status).isIn(200, 504);
        }
      }
      assertThat(Access.read(dir.resolve("researcher"))).isEqualTo(access);
    } finally {
      GridJudge.down(dir);
    }
  }

  @Test
  void theLastHolderOfAResultLeavesOnlyByForce() throws Exception {
    quarry("grid", "up", "--peers", 2, "--dir", dir).expect(Exit.OK);
    try {
      Path researcher = dir.resolve("researcher");
      String id =
          quarry("submit", example("Fib"), "--profile", researcher, "--json", "--", 10)
              .expect(Exit.OK)
              .text("id");
      quarry("leave", "--profile", dir.resolve("peer-0")).expect(Exit.OK);
      Path last = dir.resolve("peer-1");
      assertThat(quarry("leave", "--profile", last).expect(Exit.USAGE).err()).contains("--force");
      assertThat(last.resolve("leave-refused")).as("a full drive can take it").isEmptyFile();
      assertThat(quarry("result", id, "--profile", researcher).out()).isEqualTo("55\n");
      DataFolder.stopPeer(last);
      assertThat(quarry("leave", "--profile", last).expect(Exit.USAGE).err())
          .contains("no peer is running", "(1)", "--force");
      assertThat(last.resolve("peer.db")).exists();
      quarry("leave", "--force", "--profile", last).expect(Exit.OK);
      assertThat(last).doesNotExist();
    } finally {
      quarry("grid", "down", "--dir", dir).expect(Exit.OK);
    }
  }

  @Test
  void theJavaClientOutlastsItsOnlyContact() throws Exception {
    quarry("grid", "up", "--peers", 3, "--dir", dir).expect(Exit.OK);
    try {
      Profile profile = Profile.open(dir.resolve("researcher"));
      Path remembered = profile.folder().resolve(KnownPeers.FILE_NAME);
      Files.deleteIfExists(remembered);
      profile.setContacts(List.of(Contact.parse(LocalGrid.open(dir).peers().get(1).address())));
      try (GridClient running = new GridClient(profile, KnownPeers.gateways(profile))) {
        assertThat(Patience.await(Duration.ofSeconds(30), () -> Files.exists(remembered))).isTrue();
        DataFolder.stopPeer(dir.resolve("peer-1"));
        assertThat(running.peers()).isNotEmpty();
      }
      try (GridClient later = new GridClient(profile, KnownPeers.gateways(profile))) {
        assertThat(later.peers()).isNotEmpty();
      }
    } finally {
      quarry("grid", "down", "--dir", dir).expect(Exit.OK);
    }
  }

  @Test
  void aShortSampleOfPeersIsSoonRenewedAndLosesNone() throws Exception {
    quarry("grid", "up", "--peers", 1, "--dir", dir).expect(Exit.OK);
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Profile profile = Profile.open(dir.resolve("researcher"));
      Path remembered = profile.folder().resolve(KnownPeers.FILE_NAME);
      String unlisted = "127.0.0.1:" + silent.getLocalPort();
      Files.writeString(remembered, unlisted + "\n");
      Files.setLastModifiedTime(remembered, FileTime.from(Instant.now().minusSeconds(120)));
      try (var _ = new GridClient(profile, profile.contacts())) {
        long before = unlisted.length() + 1L;
        assertThat(
                Patience.await(Duration.ofSeconds(30), () -> remembered.toFile().length() > before))
            .isTrue();
      }
      assertThat(Files.readAllLines(remembered)).hasSize(2).contains(unlisted);
    } finally {
      quarry("grid", "down", "--dir", dir).expect(Exit.OK);
    }
  }

  /** Whether it had any. */
  private static boolean spoilRecords(Path data) throws Exception {
    if (!Files.exists(data.resolve("peer.db-wal"))) {
      return false;
    }
    try (Connection db = DriverManager.getConnection("jdbc:sqlite:" + data.resolve("peer.db"));
        Statement sql = db.createStatement()) {
      return sql.executeUpdate("UPDATE entries SET value = x'00' WHERE name = 'keeper_records_1'")
          > 0;
    } catch (SQLException stillMakingItsTable) {
      return false;
    }
  }

  @Test
  void everyFailedStartLeavesItsReasonForDoctor() throws IOException {
    Cooperative cooperative = Cooperative.create(dir, "Test", _ -> {});
    for (String file : List.of("machine.key", "charter", "limits.txt", "peer.db", "--slots")) {
      Path data = join(cooperative, "member " + file.length() + file.charAt(1)).folder();
      if (file.equals("peer.db")) {
        Files.createDirectory(data.resolve(file));
      } else {
        Files.writeString(data.resolve(file), "nonsense");
      }
      int slots = file.equals("--slots") ? -1 : 0;
      Shell start =
          quarry(
              "peer", "--profile", data, "--listen", OPTIONS.listen(), "--slots", slots, "--json");
      assertThat(start.expect(Exit.USAGE).text("error")).contains(file);
      assertThat(DataFolder.startFailure(data)).contains(start.text("error"));
      assertThat(quarry("doctor", "--profile", data).expect(Exit.FAILED).out())
          .contains(start.text("error"));
    }
  }

  @Test
  void anAddressThatHasChangedHandsIsPassingTroubleButARevocationIsNot() throws Exception {
    Cooperative own = Cooperative.create(dir.resolve("own"), "Own", _ -> {});
    Cooperative other = Cooperative.create(dir.resolve("other"), "Other", _ -> {});
    Profile revoked = join(own, "revoked");
    own.revoke("revoked");
    try (Daemon member = Daemon.start(join(own, "member").folder(), OPTIONS);
        Daemon outsider = Daemon.start(join(other, "outsider").folder(), OPTIONS)) {
      var formerHolder = revoked.identity().peer();
      List<CompletableFuture<Shell>> runs =
          List.of(
              submit(join(own, "first"), new Contact(member.address(), formerHolder)),
              submit(join(own, "second"), new Contact(outsider.address(), null)),
              submit(revoked, new Contact(member.address(), null)));
      assertThat(runs.stream().map(run -> run.join().status()))
          .containsExactly(Exit.NO_ANSWER, Exit.NO_ANSWER, Exit.USAGE);
    }
  }

  private static CompletableFuture<Shell> submit(Profile profile, Contact contact)
      throws IOException {
    profile.setContacts(List.of(contact));
    return CompletableFuture.supplyAsync(
        () -> quarry("submit", example("Fib"), "--profile", profile.folder(), "--", 10),
        Thread::startVirtualThread);
  }

  private Profile join(Cooperative cooperative, String name) throws IOException {
    return cooperative
        .invite(name, "north", true, Instant.now().plus(Duration.ofDays(365)))
        .join(dir.resolve(name + " folder"));
  }
}
