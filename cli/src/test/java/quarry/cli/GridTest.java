package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;
import static quarry.cli.Shell.testJob;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.cli.grid.JavaProcess;
import quarry.cli.grid.LocalGrid;
import quarry.cli.grid.Scratch;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.KnownPeers;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Preferences;
import quarry.runtime.job.JobPackage;

/** The commands against eight peer processes. The tests that harm the grid come last. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GridTest {
  private static final int PEERS = 8;
  private static final int LAST = Integer.MAX_VALUE;

  @TempDir static Path scratch;
  private static Path dir;

  @BeforeAll
  static void up() {
    dir = scratch.resolve("a grid");
    quarry("grid", "up", "--peers", PEERS, "--dir", dir).expect(Exit.OK);
  }

  @AfterAll
  static void down() throws IOException {
    GridJudge.down(dir);
  }

  /** The answers are published ones, or else those of the sequential run. */
  @ParameterizedTest
  @CsvSource({
    "0, Queens, 12, 14200",
    "1, Uts, T1, 4130071",
    "2, ConnectFour, 4 4, \"DRAW\"",
    "3, Integrate, '', ''",
    "4, Tree, skewed 3000 0.1, ''",
    "5, Tree, wide 10000 0, ''",
    "6, Fib, 25, 75025",
    "7, Diamond, '', ''",
    "0, Factor, 16 32, ''",
    "1, SubsetSum, 27, true",
    "2, Chain, 3 4 1, ''",
  })
  void everyExampleGivesItsAnswerThroughAnyPeer(int via, String name, String args, String known)
      throws IOException {
    List<Object> job = new ArrayList<>(List.of(example(name), "--json", "--"));
    job.addAll(args.isEmpty() ? List.of() : List.of(args.split(" ")));
    String expected = known.isEmpty() ? call("run", job).json().get("value").toString() : known;
    job.addAll(0, List.of("--via", peer(via).address()));
    Shell shell = asResearcher("submit", job.toArray()).expect(Exit.OK);
    assertThat(shell.json().get("value").toString()).isEqualTo(expected);
    assertThat(shell.text("state")).isEqualTo("done");
    assertThat(shell.text("assurance")).isEqualTo("certified");
  }

  @Test
  void valuesOfMegabytesAtEveryLevelAreCertified() {
    String expected = quarry("run", testJob("Piles"), "--json", "--", 16).text("value");
    assertThat(
            asResearcher("submit", testJob("Piles"), "--json", "--", 16)
                .expect(Exit.OK)
                .text("value"))
        .isEqualTo(expected);
  }

  @Test
  void aValueOfOver16MibIsPrintedExportedAndVerified() throws IOException {
    int count = 17 << 17;
    String expected =
        LongStream.range(0, count)
            .mapToObj(i -> "" + i * i)
            .collect(Collectors.joining(",", "[", "]\n"));
    Shell followed = asResearcher("submit", testJob("Big"), "--name", "big", "--", "squares", 17);
    assertThat(followed.expect(Exit.OK).out().equals(expected)).isTrue();
    assertThat(asResearcher("status", "big").expect(Exit.OK).out()).contains("17 MiB");
    Path value = scratch.resolve("big value.json");
    Path export = scratch.resolve("big.json");
    asResearcher("result", "big", "--output", value, "--export", export).expect(Exit.OK);
    assertThat(Files.readString(value).equals(expected)).isTrue();
    asResearcher("verify", export).expect(Exit.OK);
    String text = Files.readString(export);
    Files.writeString(export, text.replace(",10000000000,", ",10000000001,"));
    assertThat(asResearcher("verify", export).expect(Exit.FAILED).err()).contains("text differs");
    Files.writeString(export, text.replaceFirst("(\"payloads\":..)AAAA", "$1BBBB"));
    assertThat(asResearcher("verify", export).expect(Exit.FAILED).err()).contains("its payloads");
  }

  @Test
  void aJobIsFoundByNameOrPrefixAndCancelled() {
    String id = detach(example("Tree"), "--name", "endless", "--", "binary", 1_000_000, 50);
    assertThat(asResearcher("status", "endless").expect(Exit.RUNNING).out())
        .contains(id, "running", "Checking", "Rework");
    asResearcher("result", id, "--timeout", "1s").expect(Exit.RUNNING);
    assertThat(asResearcher("submit", "--retry", id, "--detach").expect(Exit.OK).out())
        .contains(id);
    assertThat(asResearcher("status", "0".repeat(64)).expect(Exit.USAGE).err())
        .contains("mistyped");
    assertThat(quarry("cancel", id, "--profile", dir.resolve("peer-0")).expect(Exit.USAGE).err())
        .contains("only its owner");
    asResearcher("cancel", id.substring(0, 8)).expect(Exit.OK);
    assertThat(asResearcher("result", id, "--json").expect(Exit.FAILED).text("state"))
        .isEqualTo("cancelled");
    assertThat(asResearcher("list").expect(Exit.OK).out()).contains(id.substring(0, 10), "endless");
  }

  @Test
  void aCancelledJobKeepsItsProfileAndResumesWithItsSettings() {
    String id =
        detach(example("Tree"), "--priority", -2, "--memory", "300M", "--", "binary", 1_000_000, 9);
    while (asResearcher("profile", id, "--json").expect(3).json().get("work_s").asDouble() < 1) {
      assertThat(asResearcher("status", id).out()).contains("Elapsed");
    }
    asResearcher("cancel", id).expect(Exit.OK);
    assertThat(asResearcher("profile", id).expect(Exit.FAILED).out())
        .contains("cancelled", "Span", "for a core")
        .doesNotContain("in 0 tasks");
    String resumed = detach("--resume", id.substring(0, 8), "--memory", "0.25g");
    assertThat(asResearcher("status", resumed).out())
        .containsPattern("Resumes +" + id + "\\nPriority +-2\\nMemory +256 MiB");
    asResearcher("cancel", resumed).expect(Exit.OK);
    assertThat(asResearcher("submit", example("Fib"), "--resume", id, "--", 3).expect(2).err())
        .contains("the same code");
    assertThat(asResearcher("submit", "--resume", id, "--memory", 512).expect(2).err())
        .contains("such as 512m");
  }

  @Test
  void aFailureIsExplainedAndReplays() {
    Shell failed = asResearcher("submit", testJob("Descent"), "--json", "--", 37);
    assertThat(failed.expect(Exit.FAILED).text("error")).contains("ArrayIndexOutOfBounds");
    assertThat(failed.json().get("path").size()).isGreaterThan(30);
    assertThat(asResearcher("replay", failed.text("id")).expect(Exit.FAILED).err())
        .startsWith("java.lang.ArrayIndexOutOfBoundsException: Index 5")
        .contains("at Descent.run(Descent.java:11)");
  }

  @Test
  void aBugInTheLastJoinIsMendedWithoutTheJobsWork() throws IOException {
    String id = asResearcher("submit", testJob("Mean"), "--json", "--", 100).expect(1).text("id");
    Path mended = Files.createDirectory(scratch.resolve("mended")).resolve("Mean.java");
    String source = Files.readString(testJob("Mean"));
    // The mended leaves would give another answer if they ran again.
    Files.writeString(mended, source.replace("/ 0", "/ values.size()").replace("i * i", "0"));
    assertThat(asResearcher("replay", id, "--with", mended).expect(Exit.OK).out())
        .isEqualTo("3283\n");
    Files.writeString(mended, source.replace("/ 0", "/ values.get(100)"));
    assertThat(asResearcher("replay", id, "--with", mended).expect(Exit.FAILED).err())
        .contains("IndexOutOfBounds", "Mean.java:");
  }

  @Test
  void aClassThatIsMarkedPerTaskStaysSoInAResumedOrReplayedJob() throws IOException {
    Path job = testJob("Tickets");
    String mark = "--per-task=Tickets.Counter";
    assertThat(quarry("run", job, mark, "--", 1).expect(Exit.OK).out()).isEqualTo("2\n");
    assertThat(asResearcher("submit", job, mark, "--", 1).expect(Exit.OK).out()).isEqualTo("2\n");
    assertThat(asResearcher("submit", job, "--per-task", "Counter", "--", 1).expect(2).err())
        .contains("did you mean Tickets.Counter?");

    String unmarked = asResearcher("submit", job, "--json", "--", 1).expect(Exit.FAILED).text("id");
    assertThat(asResearcher("replay", unmarked, mark).expect(2).err()).contains("--with JOB");
    assertThat(asResearcher("replay", unmarked, "--with", job, mark).expect(Exit.OK).out())
        .isEqualTo("2\n");

    String id = asResearcher("submit", job, mark, "--json", "--", 0).expect(Exit.FAILED).text("id");
    assertThat(asResearcher("replay", id).expect(Exit.FAILED).err()).contains("/ by zero");
    assertThat(asResearcher("submit", "--resume", id).expect(Exit.FAILED).err())
        .contains("/ by zero");
    Path mended = scratch.resolve("Tickets.java");
    Files.writeString(mended, Files.readString(job).replace("/ divisor", "+ divisor"));
    assertThat(asResearcher("replay", id, "--with", mended).expect(Exit.OK).out()).isEqualTo("2\n");
  }

  @Test
  void aMendedSearchSaysWhatItsValueIs() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Race(int[] padding) implements Task<Integer>, Minimax<Integer> {
          public Race() { this(new int[50_000]); }
          public List<Integer> moves(Integer left) { return left == 0 ? List.of() : List.of(left - 1); }
          public int score(Integer left) { return -padding.length / left; }
          public Step<Integer> run() { return Step.score(this, 3); }
        }
        """;
    Path job = Files.writeString(scratch.resolve("Race.java"), source);
    String id = asResearcher("submit", job, "--json").expect(Exit.FAILED).text("id");
    Files.writeString(job, source.replace(" / left", ""));
    Shell mended = asResearcher("replay", id, "--with", job).expect(Exit.OK);
    assertThat(mended.out()).isEqualTo("-50000\n");
    assertThat(mended.err()).contains("the score of the position at which the search failed, in 0");
  }

  @Test
  void anInputTravelsAndAResultAtCollusionZeroIsAudited() throws IOException {
    Path input = Files.writeString(scratch.resolve("in.txt"), "x".repeat(1_500_000) + "the end");
    Path value = scratch.resolve("value.json");
    String id = detach(testJob("Echo"), "--input", input, "--collusion", 0, "--", "in.txt", 7);
    assertThat(asResearcher("result", id, "--wait", "-o", value).expect(Exit.OK).err())
        .contains("Audited, not certified");
    assertThat(value).hasContent("\"the end\"");
  }

  @Test
  void anExportVerifiesOfflineUnlessItIsChanged() throws IOException {
    Path file = scratch.resolve("export.json");
    String id = detach(example("Queens"), "--", 8);
    asResearcher("result", id, "--wait", "--export", file).expect(Exit.OK);
    assertThat(asResearcher("verify", file, "--json").expect(Exit.OK).text("value"))
        .isEqualTo("92");
    Shell stranger = quarry("verify", file, "--json", "--profile", file + ".nobody");
    assertThat(stranger.expect(Exit.FAILED).text("valid")).isEqualTo("false");
    assertThat(quarry("verify", file, "--root-key", "00").expect(Exit.FAILED).err())
        .contains("another cooperative");
    Files.writeString(file, Files.readString(file).replace("\"value\":92", "\"value\":93"));
    assertThat(asResearcher("verify", file).expect(Exit.FAILED).err()).contains("differs");
  }

  @Test
  void aRetriedSubmissionIsOneJob() throws Exception {
    Profile profile = Profile.open(dir.resolve("researcher"));
    JobPackage job = JobPackage.prepare(example("Fib"), List.of("10"), List.of(), scratch);
    List<Ticket> signed = new ArrayList<>();
    try (GridClient client = new GridClient(profile, profile.contacts())) {
      // The client dies between signing and sending.
      assertThatThrownBy(() ->
              client.submit(
                  Draft.of(job, "retried", 1),
                  ticket -> {
                    signed.add(ticket);
                    throw new IllegalStateException("the lid closes");
                  }))
          .hasMessageContaining("the lid closes");
    }
    String id = signed.getFirst().id().hex();
    signed
        .getFirst()
        .write(Files.createDirectory(profile.folder().resolve(Ticket.FOLDER_NAME)).resolve(id));
    for (int retry = 0; retry < 2; retry++) {
      Shell shell = asResearcher("submit", "--retry", id, "--json").expect(Exit.OK);
      assertThat(List.of(shell.text("id"), shell.text("value"))).containsExactly(id, "55");
    }
    assertThat(asResearcher("list").out()).containsOnlyOnce("retried");
  }

  @Test
  void anUnansweredSubmissionGivesItsIdEvenIfItsTicketCannotBeKept() throws IOException {
    Path own = dir.resolve("researcher");
    Path profile = Files.createDirectory(scratch.resolve("cramped"));
    for (String file : List.of("charter", "machine.key")) {
      Files.copy(own.resolve(file), profile.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Files.createFile(profile.resolve(Ticket.FOLDER_NAME));
    byte[] data = new byte[600_000];
    new Random(1).nextBytes(data);
    Path input = Files.write(scratch.resolve("data.bin"), data);
    int port = Profile.open(own).contacts().getFirst().address().resolve().getPort();
    try (FailingLink link = new FailingLink(port, data.length)) {
      String contact = "127.0.0.1:" + link.port() + "\n";
      Files.writeString(profile.resolve("contacts.txt"), contact);
      // A fresh and full sample, so that for hours it learns no way round the failing link.
      Files.writeString(profile.resolve(KnownPeers.FILE_NAME), contact.repeat(100));
      Shell shell =
          quarry(
                  "submit",
                  "--profile",
                  profile,
                  "--json",
                  "--input",
                  input,
                  example("Fib"),
                  "--",
                  "5")
              .expect(Exit.NO_ANSWER);
      assertThat(shell.err()).contains("--retry " + shell.text("id"));
    }
  }

  @Test
  void aRevokedMemberIsToldSo() throws IOException {
    Path cooperative = dir.resolve("cooperative");
    Path invitation = scratch.resolve("guest.invitation");
    Path guest = scratch.resolve("guest");
    quarry("invite", "guest", "--dir", cooperative, "-o", invitation).expect(Exit.OK);
    quarry("join", invitation, "--profile", guest).expect(Exit.OK);
    assertThat(quarry("peers", "--profile", guest).expect(Exit.OK).out()).contains("8 peers");
    assertThat(quarry("submit", example("Fib"), "--profile", guest, "--", 3).expect(2).err())
        .contains("may not submit");
    String via = peer(0).address();
    asResearcher("revoke", "guest", "--dir", cooperative, "--via", via).expect(Exit.OK);
    Path laptop = scratch.resolve("a machine that knows only that peer");
    quarry("join", invitation, "--profile", laptop).expect(Exit.OK);
    Profile.open(laptop).setContacts(List.of());
    assertThat(quarry("peers", "--profile", laptop, "--via", via).expect(Exit.USAGE).err())
        .contains("revoked");
  }

  @Test
  void aResearcherWhoWasRevokedAndInvitedAgainListsEarlierJobs() {
    Path cooperative = dir.resolve("cooperative");
    Path before = joinAsAlice(cooperative, "before");

    String unfinished =
        quarry("submit", example("Fib"), "--detach", "--memory=900g", "--profile", before, "--", 10)
            .expect(Exit.OK)
            .out()
            .strip();
    quarry("submit", example("Fib"), "--name", "thesis", "--profile", before, "--", 3);
    asResearcher("revoke", "alice", "--dir", cooperative);
    Path after = joinAsAlice(cooperative, "after");
    assertThat(quarry("list", "--profile", after).out()).contains("thesis", "revoked key");
    String id = quarry("list", "--json", "--profile", after).json().at("/jobs/0/id").asString();
    assertThat(quarry("result", id.substring(0, 10), "--profile", after).out()).startsWith("2");
    assertThat(quarry("result", "thesis", "--profile", after).expect(Exit.USAGE).err())
        .contains("revoked key");

    quarry("result", unfinished, "--wait", "--profile", after).expect(Exit.FAILED);
    Shell resumed = quarry("submit", "--resume", unfinished, "--memory=64m", "--profile", after);
    assertThat(resumed.expect(Exit.OK).out()).isEqualTo("55\n");
  }

  private static Path joinAsAlice(Path cooperative, String folder) {
    Path invitation = scratch.resolve(folder + ".invitation");
    quarry("invite", "alice", "--researcher", "--dir", cooperative, "-o", invitation);
    quarry("join", invitation, "--profile", scratch.resolve(folder));
    return scratch.resolve(folder);
  }

  @Test
  @Order(LAST - 2)
  void keepersAtTheirDiskLimitSayBusyUntilItRises() throws IOException {
    asResearcher("submit", testJob("Wall"), "--", 1_500_000).expect(Exit.OK);
    assertThat(submitUnderDiskLimit(1, Exit.BUSY).err()).contains("full", "Nothing was saved");
    submitUnderDiskLimit(4096, Exit.OK);
  }

  /** Submits until the reply has that status, since peers take a moment to read the limit. */
  private static Shell submitUnderDiskLimit(int diskMb, int status) throws IOException {
    for (int i = 0; i < PEERS; i++) {
      Preferences.change(Path.of(peer(i).data()), List.of("disk_mb=" + diskMb));
    }
    Instant deadline = Instant.now().plusSeconds(40);
    Shell reply;
    do {
      reply = asResearcher("submit", testJob("Wall"), "--detach", "--", 1);
    } while (reply.status() != status && Instant.now().isBefore(deadline));
    return reply.expect(status);
  }

  @Test
  @Order(LAST - 1)
  void aSavedJobOutlivesItsGatewayAndAnotherPeer() throws IOException {
    String id = detach(example("Queens"), "--via", peer(0).address(), "--", 13);
    for (int victim = 0; victim < 2; victim++) {
      JavaProcess.kill(ProcessHandle.of(peer(victim).pid()).orElseThrow());
    }
    assertThat(asResearcher("result", id, "--wait").expect(Exit.OK).out()).isEqualTo("73712\n");
    // Its first contact is gone, but the client remembers others.
    Profile.open(dir.resolve("researcher")).setContacts(List.of(Contact.parse(peer(0).address())));
    asResearcher("result", id).expect(Exit.OK);
    Scratch.delete(Path.of(peer(0).data()));
    quarry("grid", "start", "--dir", dir, "--peer", 0).expect(Exit.OK);
    quarry("grid", "start", "--dir", dir, "--peer", 1).expect(Exit.OK);
    assertThat(asResearcher("result", id, "--via", peer(0).address()).expect(Exit.OK).out())
        .isEqualTo("73712\n");
  }

  @Test
  @Order(LAST)
  void aGridThatIsDownGivesNoAnswer() {
    GridJudge.readJobs(dir);
    quarry("grid", "up", "--peers", PEERS, "--dir", dir).expect(Exit.USAGE);
    assertThat(quarry("grid", "down", "--dir", dir, "--json").text("stopped")).isEqualTo("8");
    assertThat(asResearcher("submit", example("Fib"), "--", 3).expect(Exit.NO_ANSWER).err())
        .contains("Nothing was saved");
  }

  private static LocalGrid.Entry peer(int index) throws IOException {
    return LocalGrid.open(dir).peers().get(index);
  }

  private static String detach(Object... args) {
    List<Object> all = new ArrayList<>(List.of("--detach", "--json"));
    all.addAll(List.of(args));
    return asResearcher("submit", all.toArray()).expect(Exit.OK).text("id");
  }

  private static Shell asResearcher(String command, Object... args) {
    List<Object> all = new ArrayList<>(List.of("--profile", dir.resolve("researcher")));
    all.addAll(List.of(args));
    return call(command, all);
  }

  private static Shell call(String command, List<Object> args) {
    List<Object> all = new ArrayList<>(args);
    all.addFirst(command);
    return quarry(all.toArray());
  }
}
