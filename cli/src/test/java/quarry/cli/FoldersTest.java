package quarry.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.client.KnownPeers;
import quarry.peer.disk.FolderLock;
import quarry.peer.http.Access;
import quarry.peer.http.WebServer;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;

/** Folders that were moved, copied, or used by two commands at once. */
@Timeout(180)
class FoldersTest {
  @TempDir Path dir;

  @AfterEach
  void down() {
    Stream.of("grid", "moved").forEach(name -> quarry("grid", "down", "--dir", dir.resolve(name)));
  }

  @Test
  void aMovedGridKeepsItsJobs() throws IOException {
    Path grid = up("grid");
    String id =
        quarry("submit", example("Fib"), "--profile", grid.resolve("researcher"), "--json", "--", 9)
            .expect(Exit.OK)
            .text("id");
    quarry("grid", "down", "--dir", grid).expect(Exit.OK);
    Files.move(grid, dir.resolve("moved"));
    Path researcher = up("moved").resolve("researcher");
    assertThat(grid).doesNotExist();
    assertThat(quarry("result", id, "--profile", researcher).expect(Exit.OK).out())
        .isEqualTo("34\n");

    Path copy = Files.createDirectories(dir.resolve("grid/researcher")).getParent();
    for (String file :
        List.of(
            "peers.json",
            "researcher/charter",
            "researcher/contacts.txt",
            "researcher/machine.key")) {
      Files.copy(dir.resolve("moved").resolve(file), copy.resolve(file), COPY_ATTRIBUTES);
    }
    assertThat(quarry("grid", "up", "--peers=3", "--dir", copy).expect(Exit.USAGE).err())
        .contains("a copy of this grid is running");
    assertThat(quarry("grid", "start", "--peer=1", "--dir", copy).expect(Exit.USAGE).err())
        .contains("a copy of this grid is running");
    quarry("grid", "down", "--dir", copy).expect(Exit.OK);
    quarry("result", id, "--profile", researcher).expect(Exit.OK);
  }

  @Test
  void anExportOfOddKeysVerifiesHoweverItIsSaved() throws IOException {
    Path researcher = up("grid").resolve("researcher");
    Path job =
        Files.writeString(
            dir.resolve("Odd.java"),
            """
            import quarry.api.*;
            public record Odd() implements Task<Object> {
              public Step<Object> run() { return Step.done(java.util.Map.of("\\ud83d", 1, "\\ude00", 2)); }
            }
            """);
    quarry("submit", job, "--name=odd", "--profile", researcher).expect(Exit.OK);
    Path export = dir.resolve("export.json");
    quarry("result", "odd", "--export", export, "--profile", researcher).expect(Exit.OK);
    String text = Files.readString(export);
    assertThat(text).contains("\\uD83D", "\\uDE00");
    for (Charset charset : List.of(UTF_8, UTF_16LE)) {
      Files.writeString(export, "\uFEFF" + text, charset);
      quarry("verify", export, "--profile", researcher).expect(Exit.OK);
    }
  }

  @Test
  void aStaleCopyRevokesAndReadmitsNobody() throws IOException {
    Path grid = up("grid");
    Path original = grid.resolve("cooperative");
    Path researcher = grid.resolve("researcher");
    List<Path> members =
        List.of(join(original, "ann"), join(original, "bob"), join(original, "cyd"));
    Path copy = Files.createDirectory(dir.resolve("copy"));
    Files.copy(original.resolve("cooperative.key"), copy.resolve("cooperative.key"));
    Path otherOperator = join(original, "dan");
    quarry("revoke", "ann", "--dir", original, "--profile", researcher).expect(Exit.OK);
    quarry("revoke", "bob", "--dir", copy, "--profile", otherOperator).expect(Exit.OK);
    quarry("revoke", "cyd", "--dir", original, "--profile", researcher).expect(Exit.OK);
    for (Path member : members) {
      assertThat(Profile.open(researcher).trust().isRevoked(Profile.open(member).identity()))
          .as("%s", member)
          .isTrue();
    }

    Profile annAgain = Profile.open(join(original, "ann"));
    quarry("revoke", "ann", "--dir", copy, "--profile", researcher).expect(Exit.OK);
    assertThat(Profile.open(researcher).trust().isRevoked(annAgain.identity())).isTrue();
  }

  @Test
  void norDoesItByRotatingAfterItsCharterHasOutrunTheOriginals() throws IOException {
    Path grid = up("grid");
    Path original = grid.resolve("cooperative");
    Path ann = join(original, "ann");
    Path otherOperator = join(original, "dan");
    Path copy = Files.createDirectory(dir.resolve("copy"));
    Files.copy(original.resolve("cooperative.key"), copy.resolve("cooperative.key"));
    quarry("revoke", "ann", "--dir", original, "--profile", grid.resolve("researcher"))
        .expect(Exit.OK);
    Cooperative.open(copy).amend(_ -> {});
    Profile.open(otherOperator).adopt(Cooperative.open(copy).amend(_ -> {}));
    for (Contact peer : Cooperative.open(original).contacts()) {
      quarry("peers", "--via", peer, "--profile", otherOperator).expect(Exit.OK);
    }

    quarry("rotate", "--dir", copy, "--profile", otherOperator).expect(Exit.OK);
    assertThat(Profile.open(otherOperator).trust().isRevoked(Profile.open(ann).identity()))
        .isTrue();
  }

  @Test
  void aStoppedGridIsWaitedForAndTheSilenceNamesTheJob() throws Exception {
    Path researcher = up("grid").resolve("researcher");
    String id =
        quarry("submit", example("Fib"), "--profile", researcher, "--detach", "--json", "--", 9)
            .text("id");
    quarry("grid", "down", "--dir", dir.resolve("grid")).expect(Exit.OK);
    String prefix = id.substring(0, 8);
    Map<Thread, StringWriter> waiters = new HashMap<>();
    for (String patience : List.of("--wait", "--timeout=10m")) {
      StringWriter notes = new StringWriter();
      PrintWriter terminal = new PrintWriter(notes);
      String[] waiting = {"result", prefix, patience, "--profile", researcher.toString()};
      waiters.put(Thread.startVirtualThread(() -> Quarry.run(terminal, terminal, waiting)), notes);
    }
    CompletableFuture<Shell> byPrefix =
        CompletableFuture.supplyAsync(
            () -> quarry("result", prefix, "--timeout=1s", "--profile", researcher),
            Thread::startVirtualThread);
    for (Shell silence :
        List.of(
            quarry("result", id, "--timeout=1s", "--json", "--profile", researcher),
            quarry("cancel", id, "--json", "--profile", researcher))) {
      assertThat(silence.expect(Exit.NO_ANSWER).text("id")).isEqualTo(id);
    }
    byPrefix.join().expect(Exit.NO_ANSWER);
    for (Map.Entry<Thread, StringWriter> waiter : waiters.entrySet()) {
      StringWriter notes = waiter.getValue();
      var _ =
          Patience.await(Duration.ofMinutes(1), () -> notes.toString().contains("still trying"));
      waiter.getKey().interrupt();
      waiter.getKey().join();
      assertThat(notes.toString()).contains("still trying");
    }
  }

  @Test
  void aGridWithARevokedPeerStartsAgain() {
    Path grid = up("grid");
    quarry(
            "revoke",
            "owner-1",
            "--dir",
            grid.resolve("cooperative"),
            "--profile",
            grid.resolve("researcher"))
        .expect(Exit.OK);
    quarry("grid", "down", "--dir", grid).expect(Exit.OK);
    assertThat(quarry("peers", "--profile", up("grid").resolve("researcher")).out())
        .contains("owner-0")
        .doesNotContain("owner-1");
  }

  @Test
  void theOnlyKeeperOfAJobIsRevokedOnlyByForce() throws IOException {
    Path grid = up("grid");
    Path researcher = grid.resolve("researcher");
    Path cooperative = grid.resolve("cooperative");
    String id =
        quarry(
                "submit",
                example("Fib"),
                "--profile",
                researcher,
                "--detach",
                "--memory=3g",
                "--json",
                "--",
                9)
            .expect(Exit.OK)
            .text("id");
    String keeper;
    Profile profile = Profile.open(researcher);
    try (GridClient client = new GridClient(profile, KnownPeers.gateways(profile))) {
      keeper = client.status(Hash.fromHex(id)).chain().committee().keepers().getFirst().ownerName();
    }
    assertThat(
            quarry("revoke", keeper, "--dir", cooperative, "--profile", researcher)
                .expect(Exit.BUSY)
                .err())
        .contains("--force");
    assertThat(Cooperative.open(cooperative).charter().getBody().getRevokedList()).isEmpty();
    quarry("revoke", keeper, "--force", "--dir", cooperative, "--profile", researcher)
        .expect(Exit.OK);
  }

  @Test
  void anotherCooperativesProfileChangesNothing() throws IOException {
    Path researcher = up("grid").resolve("researcher");
    Path other = dir.resolve("other");
    quarry("init", "Other", "--dir", other).expect(Exit.OK);
    byte[] before = Files.readAllBytes(other.resolve("cooperative.key"));
    quarry("rotate", "--dir", other, "--profile", researcher).expect(Exit.USAGE);
    assertThat(other.resolve("cooperative.key")).hasBinaryContent(before);
  }

  @Test
  void commandsThatOverlapLoseNoMember() throws IOException {
    quarry("init", "Test", "--dir", dir).expect(Exit.OK);
    Cooperative first = Cooperative.open(dir);
    Cooperative second = Cooperative.open(dir);
    first.invite("ann", "main", false, Instant.EPOCH);
    second.invite("bob", "main", false, Instant.EPOCH);
    first.revoke("ann");
    assertThat(Cooperative.open(dir).members())
        .map(it -> it.getName())
        .containsExactly("ann", "bob");
  }

  @Test
  void invitingAgainKeepsTheTermsThatAreNotGiven() {
    quarry("init", "Test", "--dir", dir).expect(Exit.OK);
    quarry("invite", "bob", "--researcher", "--campus=south", "--dir", dir, "-o", dir.resolve("1"));
    quarry("invite", "bob", "--always-on", "--dir", dir, "-o", dir.resolve("2"));
    assertThat(quarry("members", "--dir", dir).out()).containsPattern("bob +south +researcher");
    var lesser =
        quarry("invite", "bob", "--researcher=false", "--dir", dir, "-o", dir.resolve("3"));
    assertThat(lesser.err()).contains("earlier invitation", "quarry revoke");
    assertThat(quarry("members", "--dir", dir).out()).containsPattern("bob +south +volunteer");
  }

  @Test
  void limitsKeepTheirCommentsAndTakeNone() throws IOException {
    quarry("init", "Test", "--dir", dir).expect(Exit.OK);
    Path profile = join(dir, "ann");
    Path file = Files.writeString(profile.resolve("limits.txt"), "# mine\r\nCores = 2 # quiet\r\n");
    assertThat(quarry("limits", "cores=1", "traffic_mb_per_day=none", "--profile", profile).out())
        .containsPattern("traffic_mb_per_day +none");
    assertThat(file).hasContent("# mine\ncores = 1 # quiet\ntraffic_mb_per_day = none\n");
  }

  @Test
  void aGridLeavesTheTokenOfTheResearchersOwnPeerAlone() throws IOException {
    Path grid = up("grid");
    quarry("grid", "down", "--dir", grid).expect(Exit.OK);
    Path profile = grid.resolve("researcher");
    Path token = Files.writeString(profile.resolve(Access.TOKEN_FILE_NAME), "mine");
    try (var _ = FolderLock.acquire(profile, WebServer.LOCK_FILE_NAME, "held")) {
      assertThat(quarry("grid", "up", "--peers", 2, "--dir", grid).err()).contains("--no-http");
    }
    assertThat(token).hasContent("mine");
  }

  private Path up(String name) {
    quarry("grid", "up", "--peers", 2, "--dir", dir.resolve(name)).expect(Exit.OK);
    return dir.resolve(name);
  }

  private Path join(Path cooperative, String name) throws IOException {
    return Cooperative.open(cooperative)
        .invite(name, "main", false, Instant.now().plusSeconds(86_400))
        .join(Files.createTempDirectory(dir, name))
        .folder();
  }
}
