package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.facts.Facts;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.http.WebServer;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;
import quarry.wire.Basis;
import quarry.wire.Vote;

/** The commands, once the only member who ran a job has been convicted of a lie. */
class ConvictedResultTest {
  private static final Hash TASK = Hasher.of("task").hash();
  private static final Hash TRUTH = Hasher.of("truth").hash();
  private static final Hash LIE = Hasher.of("lie").hash();
  private static final String ACCEPT = "--accept-convicted";

  @TempDir Path folder;
  private final List<Daemon> daemons = new ArrayList<>();

  private Cooperative cooperative;
  private Daemon liar;

  @BeforeEach
  void start() throws Exception {
    cooperative =
        Cooperative.create(
            folder.resolve("cooperative"),
            "Test",
            it -> it.setLyingKeepers(0).setCrashedKeepers(0));
    liar =
        Daemon.start(
            join(cooperative, "liar").folder(), DaemonOptions.dedicated(WebServer.LOOPBACK, 1));
    daemons.add(liar);
    cooperative.setContacts(List.of(new Contact(liar.address(), null)));
    join(cooperative, "reader");
  }

  @AfterEach
  void stop() {
    daemons.forEach(Daemon::close);
  }

  @Test
  @Timeout(240)
  void noneGivesItsResultUnlessThatIsAccepted() throws Exception {
    String id = submit().expect(Exit.OK).text("id");
    Path failing = folder.resolve("Fails.java");
    Files.writeString(
        failing,
        """
        import quarry.api.*;
        public record Fails(int n) implements Task<Integer> {
          public Step<Integer> run() { return Step.done(1 / n); }
        }
        """);
    String failed =
        ask("submit", failing, "--collusion=0", "--json", "--", 0).expect(Exit.FAILED).text("id");
    // The sweep is saved, and then breaks off since it cannot write.
    Path values = Files.createSymbolicLink(folder.resolve("values.csv"), folder.resolve("no/such"));
    Files.writeString(folder.resolve("table.csv"), "n\n10\n");
    assertThat(sweep("--name=sweep").err()).contains("Saved as");
    ask("result", "sweep", "--wait").expect(Exit.OK);
    sweepInto("whole.csv", "--name=whole").expect(Exit.OK);
    convict();

    assertThat(ask("result", id).expect(Exit.CONVICTED).out()).isEmpty();
    assertThat(ask("result", id, "--json").expect(Exit.CONVICTED).json().has("value")).isFalse();
    assertThat(ask("result", "sweep", "--partial").expect(Exit.CONVICTED).out()).isEmpty();
    assertThat(ask("submit", "--retry", id).expect(Exit.CONVICTED).out()).isEmpty();
    assertThat(ask("status", id).expect(Exit.CONVICTED).err()).contains("liar alone");
    assertThat(ask("status", id).out()).containsPattern("Value +withheld");
    assertThat(ask("cancel", id, "--json").expect(Exit.OK).json().has("value")).isFalse();
    for (String command : List.of("result", "status")) {
      assertThat(ask(command, failed, "--json").expect(Exit.CONVICTED).json().has("error"))
          .isFalse();
    }
    assertThat(ask("result", failed, ACCEPT).expect(Exit.FAILED).err()).contains("by zero");
    assertThat(ask("result", id, ACCEPT).expect(Exit.OK).out().strip()).isEqualTo("55");

    Path export = folder.resolve("export");
    ask("result", id, "--export", export, "--output", folder.resolve("out")).expect(Exit.CONVICTED);
    assertThat(folder.resolve("out")).doesNotExist();
    assertThat(export).doesNotExist();
    ask("result", id, "--export", export, ACCEPT).expect(Exit.OK);
    assertThat(ask("verify", export, "--json").expect(Exit.CONVICTED).text("valid"))
        .isEqualTo("false");
    ask("verify", export, ACCEPT).expect(Exit.OK);

    Files.delete(values);
    Files.writeString(values, "earlier");
    sweep("--name=sweep").expect(Exit.CONVICTED);
    assertThat(values).hasContent("earlier");

    // Nobody is left to run a row. The bad one ends the command once the first was looked up.
    Files.writeString(folder.resolve("table.csv"), "n\n10\nx\n");
    assertThat(sweepInto("whole.csv", "--name=whole").expect(Exit.USAGE).err())
        .contains("All rows run again");
  }

  @Test
  @Timeout(240)
  void theDoubtPassesToStagesAndToRowsThatAreUsedAgain() throws Exception {
    String first = submit().expect(Exit.OK).text("id");
    Files.writeString(folder.resolve("table.csv"), "n\n10\n");
    sweep("--name=first").expect(Exit.OK);
    liar.execute(peer -> peer.work().setSlots(0));
    for (String name : List.of("second", "third")) {
      daemons.add(
          Daemon.start(
              join(cooperative, name).folder(), DaemonOptions.dedicated(WebServer.LOOPBACK, 1)));
    }
    String apart = submit().expect(Exit.OK).text("id");
    String stage = submit("--input-result", "r=" + first).expect(Exit.OK).text("id");
    String last = submit("--input-result", "r=" + stage).expect(Exit.OK).text("id");
    Files.writeString(folder.resolve("table.csv"), "n\n10\n11\n");
    assertThat(sweep("--name=again").expect(Exit.OK).err()).contains("keep their values");
    convict();

    ask("result", apart).expect(Exit.OK);
    for (String doubted : List.of(stage, last, "again")) {
      assertThat(ask("result", doubted).expect(Exit.CONVICTED).err()).contains("liar alone");
    }
    Path export = folder.resolve("export");
    ask("result", last, "--export", export, ACCEPT).expect(Exit.OK);
    ask("verify", export).expect(Exit.CONVICTED);
    assertThat(sweep("--name=anew").expect(Exit.OK).err()).contains("All rows run again");
  }

  @Test
  @Timeout(240)
  void alsoToThePartsOfAStageThatHasNoResult() throws Exception {
    String first = submit().expect(Exit.OK).text("id");
    liar.execute(peer -> peer.work().setSlots(0));
    String stage = submit("--input-result", "r=" + first, "--detach").expect(Exit.OK).text("id");
    convict();

    assertThat(ask("result", stage, "--partial").expect(Exit.RUNNING).err())
        .contains("liar alone")
        .doesNotContain("parts");
    ask("cancel", stage).expect(Exit.OK);
    assertThat(ask("result", stage, "--partial").expect(Exit.CONVICTED).out()).isEmpty();
    assertThat(ask("result", stage, "--partial", ACCEPT).err()).contains("parts");
  }

  private Shell submit(Object... options) {
    List<Object> all = new ArrayList<>(List.of(example("Fib"), "--collusion=0", "--json"));
    all.addAll(List.of(options));
    all.addAll(List.of("--", 10));
    return ask("submit", all.toArray());
  }

  private Shell sweep(String option) {
    return sweepInto("values.csv", option);
  }

  private Shell sweepInto(String output, String option) {
    return ask(
        "sweep",
        example("Fib"),
        "--collusion=0",
        "--table",
        folder.resolve("table.csv"),
        "--output",
        folder.resolve(output),
        option);
  }

  private Shell ask(String command, Object... args) {
    List<Object> all = new ArrayList<>(List.of(command, "--profile", folder.resolve("reader")));
    all.addAll(List.of(args));
    return quarry(all.toArray());
  }

  private Profile join(Cooperative cooperative, String name) throws IOException {
    Instant expires = Instant.now().plus(Duration.ofDays(1));
    return cooperative.invite(name, "main", true, expires).join(folder.resolve(name));
  }

  private void convict() throws Exception {
    long nowMs = System.currentTimeMillis();
    Basis basis =
        Basis.newBuilder()
            .setResearcher("reader")
            .setCreatedMs(nowMs)
            .setDatedMs(nowMs)
            .setRuntimeVersion(0)
            .setRuntime(JobPackage.RUNTIME)
            .build();
    List<Vote> panel = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      panel.add(vote(join(cooperative, "judge" + i), basis, TRUTH));
    }
    Hash mask = Facts.mask(LIE, liar.profile().identity().peer());
    Vote lie = vote(liar.profile(), basis, LIE);
    liar.execute(peer -> peer.work().lies().expose(basis, TASK, TRUTH, panel, mask, lie));
    for (Daemon daemon : daemons) {
      assertThat(
              Patience.await(
                  Duration.ofMinutes(1),
                  () -> daemon.call(peer -> !peer.work().lies().convictions().isEmpty())))
          .isTrue();
    }
  }

  private static Vote vote(Profile voter, Basis basis, Hash answer) {
    var claim =
        new Facts.Claim(TASK, Facts.hash(basis), Facts.mask(answer, voter.identity().peer()));
    return Facts.sign(List.of(claim), voter.signer()).getFirst();
  }
}
