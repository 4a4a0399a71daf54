package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.grid.JavaProcess;
import quarry.core.kernel.Protocols;
import quarry.peer.DataFolder;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;

/** Renewals, shares, usage and releases, on a grid of real processes. */
@Timeout(240)
class OperatorCommandsTest {
  @TempDir static Path dir;

  @BeforeAll
  static void up() {
    quarry("grid", "up", "--peers", 3, "--dir", dir).expect(Exit.OK);
  }

  @AfterAll
  static void down() {
    quarry("grid", "down", "--dir", dir);
  }

  private static Shell member(Object... args) {
    return quarry(
        Stream.concat(Stream.of(args), Stream.of("--profile", dir.resolve("researcher")))
            .toArray());
  }

  private static Shell operator(Object... args) {
    return member(
        Stream.concat(Stream.of(args), Stream.of("--dir", dir.resolve("cooperative"))).toArray());
  }

  private static Path joinForSeconds(String name) throws IOException {
    return Cooperative.open(dir.resolve("cooperative"))
        .invite(name, "away", false, Instant.now().plusSeconds(4))
        .join(dir.resolve(name))
        .folder();
  }

  private static void await(Patience.Condition condition) throws Exception {
    assertThat(Patience.await(Duration.ofMinutes(2), condition)).isTrue();
  }

  @Test
  void aRenewalReachesARunningPeerAnExpiredOneAndAProfileWithNone() throws Exception {
    Path sleeper = joinForSeconds("sleeper");
    Path client = joinForSeconds("client");
    Path graduate = joinForSeconds("graduate");
    await(() -> Profile.open(graduate).identity().expiresMs() < System.currentTimeMillis());
    assertThat(operator("renew", "sleeper", "nobody").expect(Exit.USAGE).err())
        .contains("never invited: nobody");
    Path roster =
        Files.writeString(
            dir.resolve("roster.csv"),
            "name,campus,machines\nowner-1,new,500\nsleeper,new,\nclient,,\n");
    operator("renew", "--from", roster, "--over", "1s").expect(Exit.OK);

    assertThat(quarry("peers", "--profile", client).expect(Exit.OK).err()).isEmpty();
    assertThat(quarry("peers", "--profile", graduate).expect(Exit.USAGE).err()).contains("expired");
    List<String> args =
        List.of("peer", "--profile=" + sleeper, "--listen=127.0.0.1:0", "--slots=0");
    Process peer = JavaProcess.forPeer(Quarry.class, args, dir.resolve("sleeper.log")).start();
    try {
      await(() -> Profile.open(dir.resolve("peer-1")).identity().maxMachines() == 500);
      await(() -> member("peers", "--campus", "new").out().contains("2 peers"));
      assertThat(operator("members", "--offline").out())
          .contains("client", "graduate")
          .doesNotContain("sleeper", "owner-");
    } finally {
      DataFolder.stopPeer(sleeper);
      JavaProcess.kill(peer.toHandle());
    }
  }

  @Test
  void aLaterRenewalChangesNobodyElsesTurn() throws Exception {
    List<Path> folders = List.of(dir.resolve("hasty"), dir.resolve("patient"));
    List<Process> peers = new ArrayList<>();
    Instant end = Instant.now().plus(Duration.ofDays(300));
    try {
      for (Path folder : folders) {
        Cooperative.open(dir.resolve("cooperative"))
            .invite(String.valueOf(folder.getFileName()), "turns", false, end)
            .join(folder);
      }
      operator("renew", "patient", "--over=200d").expect(Exit.OK);
      operator("renew", "hasty", "--over=1s").expect(Exit.OK);
      peers.add(startPeer(folders.getLast()));
      assertThat(Patience.await(Duration.ofSeconds(35), () -> isRenewed(folders.getLast(), end)))
          .isFalse();

      operator("renew", "patient", "--over=200d").expect(Exit.OK);
      peers.add(startPeer(folders.getFirst()));
      await(() -> isRenewed(folders.getFirst(), end));
    } finally {
      for (Path folder : folders) {
        DataFolder.stopPeer(folder);
      }
      peers.forEach(it -> JavaProcess.kill(it.toHandle()));
    }
  }

  private static boolean isRenewed(Path folder, Instant end) throws IOException {
    return Profile.open(folder).identity().expiresMs() > end.toEpochMilli();
  }

  private static Process startPeer(Path folder) throws IOException {
    List<String> args = List.of("peer", "--profile=" + folder, "--listen=127.0.0.1:0", "--slots=0");
    return JavaProcess.forPeer(Quarry.class, args, Path.of(folder + ".log")).start();
  }

  @Test
  void aRightThatARenewalCannotEndAtOnceIsShownUntilItDoes() throws Exception {
    Path cooperative = dir.resolve("cooperative");
    Cooperative.open(cooperative).invite("ann", "far", true, Instant.parse("2200-01-01T12:00:00Z"));
    Path roster = Files.writeString(dir.resolve("lesser.csv"), "name,researcher\nann,no\n");
    assertThat(operator("renew", "--from", roster, "--over", "1s").expect(Exit.OK).err())
        .contains("These lose a right: ann", "quarry revoke");
    assertThat(operator("members").out()).contains("volunteer; still researcher until 2200-01-0");
    operator("shares", "ann", 1).expect(Exit.OK);
  }

  @Test
  void soIsTheTimeThatAShorterInvitationCannotEnd() throws Exception {
    Cooperative.open(dir.resolve("cooperative"))
        .invite("cy", "short", true, Instant.parse("2201-01-01T12:00:00Z"));
    Shell invited =
        quarry(
            "invite",
            "cy",
            "--valid=1d",
            "--output",
            dir.resolve("cy.invitation"),
            "--dir",
            dir.resolve("cooperative"));
    assertThat(invited.expect(Exit.OK).err()).contains("keeps its rights");
    assertThat(operator("members").out()).contains("still researcher until 2201-01-0");
  }

  @Test
  void anExpiredPeerIsRenewedThoughItsFirstContactsAreGone() throws Exception {
    Instant end = Instant.now().plusSeconds(40);
    Path laptop = dir.resolve("laptop");
    Cooperative.open(dir.resolve("cooperative")).invite("laptop", "lid", false, end).join(laptop);
    List<String> args = List.of("peer", "--profile=" + laptop, "--listen=127.0.0.1:0", "--slots=0");
    ProcessBuilder command = JavaProcess.forPeer(Quarry.class, args, dir.resolve("laptop.log"));
    Process peer = command.start();
    try {
      await(() -> member("peers", "--campus", "lid").out().contains("1 peer"));
      DataFolder.stopPeer(laptop);
      Files.writeString(laptop.resolve("contacts.txt"), "127.0.0.1:" + closedPort() + "\n");
      await(() -> Instant.now().isAfter(end));
      operator("renew", "laptop", "--over", "1s").expect(Exit.OK);
      peer = command.start();
      await(() -> Profile.open(laptop).identity().expiresMs() > end.toEpochMilli());
    } finally {
      DataFolder.stopPeer(laptop);
      JavaProcess.kill(peer.toHandle());
    }
  }

  private static int closedPort() throws IOException {
    try (ServerSocket own = new ServerSocket(0)) {
      return own.getLocalPort();
    }
  }

  @Test
  void aMistypedKeyIsNotRevokedAndARevokedMemberGetsNoShares() throws Exception {
    assertThat(operator("revoke", "ab".repeat(32)).expect(Exit.USAGE).err())
        .contains("nobody was revoked", "--unknown-key");
    Cooperative.open(dir.resolve("cooperative"))
        .invite("bob", "far", true, Instant.now().plusSeconds(3600));
    operator("revoke", "bob").expect(Exit.OK);
    operator("shares", "bob", 2).expect(Exit.USAGE);
  }

  @Test
  void inviteSaysHowManyAlwaysOnMembersAreMissing() {
    Path large = dir.resolve("large");
    quarry("init", "Large", "--dir", large).expect(Exit.OK);
    for (int missing = 7; missing >= 0; missing--) {
      String name = "lab" + missing;
      String said =
          quarry("invite", name, "--always-on", "--dir", large, "-o", dir.resolve(name))
              .expect(Exit.OK)
              .err();
      assertThat(said.contains("are " + missing + " too few")).as(said).isEqualTo(missing > 0);
    }
  }

  @Test
  void usageShowsAJobsWorkAndSaysThatItIsOnlyReported() throws Exception {
    member("submit", example("Queens"), "--collusion=0", "10").expect(Exit.OK);
    // Each peer repeats its own last survey for a while.
    Object via = Profile.open(dir.resolve("researcher")).contacts().getFirst();
    await(() ->
        member("usage", "--via", via, "--json")
            .json()
            .at("/cpu_s_by_researcher")
            .has("researcher"));
    assertThat(member("usage", "--via", via).out())
        .contains("researcher", "campus-", "not certified");
  }

  @Test
  void theOperatorSeesAndStopsAnotherResearchersJobWhoIsToldSo() throws Exception {
    Path ada =
        Cooperative.open(dir.resolve("cooperative"))
            .invite("ada", "away", true, Instant.now().plus(Duration.ofDays(1)))
            .join(dir.resolve("ada"))
            .folder();
    Object via = Profile.open(dir.resolve("researcher")).contacts().getFirst();
    Function<Object[], Shell> asAda =
        args ->
            quarry(
                Stream.concat(Stream.of(args), Stream.of("--profile", ada, "--via", via))
                    .toArray());
    String id =
        asAda
            .apply(new Object[] {"submit", example("Queens"), "--detach", "--json", "20"})
            .expect(Exit.OK)
            .json()
            .get("id")
            .asString();
    await(() ->
        member("list", "--all", "--via", via, "--json").json().at("/jobs/0/cores").asInt(0) > 0);
    assertThat(member("list", "--all", "--via", via).out())
        .contains(id.substring(0, 6), "ada", "Queens", "at work");

    assertThat(member("cancel", id).expect(Exit.USAGE).err()).contains("only its owner");
    Cooperative.create(dir.resolve("other"), "Other", _ -> {});
    assertThat(member("stop", id, "--dir", dir.resolve("other")).expect(Exit.USAGE).err())
        .contains("cannot sign for ada");
    operator("stop", id, "--reason", "x".repeat(101)).expect(Exit.USAGE);
    String reason = "it fills the grid".repeat(6).substring(0, 100);
    assertThat(
            operator("stop", id.substring(0, 6), "--via", via, "--reason", reason)
                .expect(Exit.OK)
                .out())
        .contains("ada's job", "is cancelled");

    assertThat(asAda.apply(new Object[] {"result", id}).expect(Exit.FAILED).err())
        .contains("cancelled by the operator (" + reason + ")");
    assertThat(
            asAda.apply(new Object[] {"status", id, "--json"}).json().get("stopped_by").asString())
        .isEqualTo("operator");
    assertThat(asAda.apply(new Object[] {"result", id, "--partial", "--json"}).text("stop_reason"))
        .isEqualTo(reason);
    asAda.apply(new Object[] {"submit", example("Queens"), "8"}).expect(Exit.OK);
    await(() -> member("list", "--all", "--via", via).out().contains("No job is running"));
  }

  @Test
  void anAlarmAndAPauseOfOneMachineAreSeenFromAnother() throws Exception {
    Path peer = dir.resolve("peer-2");
    quarry("pause", "--profile", peer).expect(Exit.OK);
    Path limits = Files.writeString(peer.resolve("limits.txt"), "cores=many\n");
    try {
      await(() -> member("alarms", "--json").json().at("/cores/paused").asInt() == 1);
      await(() ->
          Pattern.compile("peer_warnings on .*\\n.*\\n.*owner-2")
              .matcher(member("alarms").out())
              .find());
    } finally {
      Files.delete(limits);
      quarry("resume", "--profile", peer).expect(Exit.OK);
    }
  }

  @Test
  void sharesAreSetInTheCharterAndAnOldCopyOfTheFolderKeepsThem() throws Exception {
    Path copy = Files.createDirectory(dir.resolve("copy"));
    Files.copy(dir.resolve("cooperative/cooperative.key"), copy.resolve("cooperative.key"));
    operator("shares", "nobody", 2).expect(Exit.USAGE);
    operator("shares", "researcher", 0).expect(Exit.USAGE);
    operator("shares", "researcher", 3).expect(Exit.OK);
    member("shares", "owner-0", 2, "--dir", copy).expect(Exit.OK);
    assertThat(quarry("members", "--campus", "campus-0", "--dir", copy).out())
        .contains("3 shares", "2 shares", "2 members");
  }

  @Test
  void aReleaseNeedsTheChartersKeyAndNothingInUseIsRetired() throws Exception {
    Path archive = Files.writeString(dir.resolve("quarry-0.0.1-portable.tar.gz"), "old");
    operator("release", "key", "--key", dir.resolve("first.key")).expect(Exit.OK);
    operator("release", "key", "--key", dir.resolve("second.key")).expect(Exit.OK);
    assertThat(member("release", "publish", archive, "--key", dir.resolve("first.key")).err())
        .contains("another key");
    member("release", "publish", dir.resolve("peers.json"), "--key", dir.resolve("second.key"))
        .expect(Exit.USAGE);
    member("release", "publish", archive, "--key", dir.resolve("second.key")).expect(Exit.OK);
    member("release", "stop", "--key", dir.resolve("second.key")).expect(Exit.OK);
    operator("release", "retire", JobPackage.RUNTIME).expect(Exit.BUSY);
    operator("release", "retire", Protocols.OF_THIS_RELEASE.newest()).expect(Exit.USAGE);
  }
}
