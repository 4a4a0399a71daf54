package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;
import static quarry.cli.Shell.testJob;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.grid.JavaProcess;
import quarry.cli.grid.LocalGrid;
import quarry.core.client.JobStatus;
import quarry.model.Hash;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.KnownPeers;
import quarry.peer.http.WebServer;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import tools.jackson.databind.JsonNode;

/** Five peer processes are killed before any work is done, and only two come back for a time. */
@Timeout(400)
class StrandedJobTest {
  private static final int PEERS = 5;
  private static final int SURVIVORS = 2;

  @TempDir Path scratch;

  @AfterEach
  void down() throws IOException {
    GridJudge.down(grid());
  }

  @Test
  void outcomesAreGivenAsNotFinalAndBecomeFinalWhenTheKeepersReturn() throws IOException {
    quarry("grid", "up", "--peers", PEERS, "--dir", grid()).expect(Exit.OK);
    List<LocalGrid.Entry> peers = LocalGrid.open(grid()).peers();
    peers.forEach(peer -> quarry("pause", "--profile", peer.data()).expect(Exit.OK));
    String small = detach(example("Queens"), "--", 8);
    String large = detach(testJob("Big"), "--", "text", 3);
    String failing = detach(testJob("Descent"), "--", 37);
    peers.forEach(peer -> JavaProcess.kill(ProcessHandle.of(peer.pid()).orElseThrow()));
    start(0, SURVIVORS);
    var patient = CompletableFuture.supplyAsync(() -> ask("result", small, "--final"));

    Shell followed = ask("result", small, "--wait").expect(Exit.RUNNING);
    assertThat(followed.out()).isEmpty();
    assertThat(followed.err()).contains("which is not final:\n92\nCertified", "--final " + small);
    for (String command : List.of("result", "status")) {
      JsonNode json = ask(command, small, "--json").expect(Exit.RUNNING).json();
      assertThat(json.get("state").asString()).isEqualTo("running");
      assertThat(json.propertyNames()).doesNotContain("value", "assurance");
      assertThat(json.at("/not_final/value").asInt()).isEqualTo(92);
    }
    assertThat(ask("status", small).out()).containsPattern("State +running\\nNot final +92\\n");
    JsonNode failure = ask("result", failing, "--wait", "--json").expect(Exit.RUNNING).json();
    assertThat(failure.has("error")).isFalse();
    assertThat(failure.at("/not_final/error").asString()).contains("ArrayIndexOutOfBounds");
    Path value = scratch.resolve("value.json");
    Path export = scratch.resolve("export.json");
    ask("result", failing, "--partial", "--output", value).expect(Exit.RUNNING);
    ask("result", large, "--wait", "--output", value, "--export", export).expect(Exit.RUNNING);

    assertThat(value).doesNotExist();
    assertThat(export).doesNotExist();
    Profile profile = Profile.open(grid().resolve("researcher"));
    try (GridClient client = new GridClient(profile, KnownPeers.gateways(profile))) {
      JobStatus status = client.follow(Hash.fromHex(large), Duration.ofDays(1));
      assertThat(status.chain().outcome()).isNull();
      assertThat((String) JobJson.outcomeIn(JobJson.result(status)).get("value")).hasSize(3 << 20);
    }
    assertThat(patient).isNotDone();

    start(SURVIVORS, PEERS);
    assertThat(patient.join().expect(Exit.OK).out()).isEqualTo("92\n");
    ask("result", failing, "--final").expect(Exit.FAILED);
    ask("result", large, "--final", "--output", value, "--export", export).expect(Exit.OK);
    assertThat(Files.mismatch(value, scratch.resolve("value.json.not-final"))).isEqualTo(-1);
    ask("verify", export).expect(Exit.OK);
  }

  @Test
  void revokingAVoterHidesAnOutcomeThatIsNotFinalAndKeepsIt() throws Exception {
    quarry("grid", "up", "--peers", PEERS, "--dir", grid()).expect(Exit.OK);
    List<LocalGrid.Entry> peers = LocalGrid.open(grid()).peers();
    peers.forEach(peer -> quarry("pause", "--profile", peer.data()).expect(Exit.OK));
    String job = detach(example("Queens"), "--", 8);
    peers.stream()
        .skip(1)
        .forEach(it -> JavaProcess.kill(ProcessHandle.of(it.pid()).orElseThrow()));
    quarry("resume", "--profile", peers.getFirst().data()).expect(Exit.OK);
    Path cooperative = grid().resolve("cooperative");
    Profile voter =
        Cooperative.open(cooperative)
            .invite("voter", "main", true, Instant.now().plus(Duration.ofDays(100)))
            .join(scratch.resolve("voter"));
    voter.setContacts(KnownPeers.gateways(Profile.open(grid().resolve("researcher"))));
    try (var _ = Daemon.start(voter.folder(), DaemonOptions.dedicated(WebServer.LOOPBACK, 1))) {
      ask("result", job, "--wait").expect(Exit.RUNNING);
      assertThat(
              ask("revoke", "voter", "--force", "--dir", cooperative).expect(Exit.NO_ANSWER).err())
          .contains("not yet safe");
      assertThat(Cooperative.open(cooperative).isRevoked(voter.identity().owner().bytes()))
          .isTrue();
    }
    Path log = Path.of(peers.getFirst().data(), "peer.log");
    await(
        "the outcome is voided",
        () -> Files.readString(log).contains("keepers_outcomes_discredited"));
    JavaProcess.kill(ProcessHandle.of(peers.getFirst().pid()).orElseThrow());
    quarry("grid", "start", "--dir", grid(), "--peer", 0).expect(Exit.OK);
    await(
        "the voided value is given",
        () ->
            ask("result", job, "--voided", "--json").json().at("/not_final/value").asInt(0) == 92);
    assertThat(ask("result", job, "--json").expect(Exit.RUNNING).json().has("not_final")).isFalse();
  }

  private static void await(String what, Patience.Condition condition) throws Exception {
    assertThat(Patience.await(Duration.ofMinutes(2), condition)).as(what).isTrue();
  }

  private void start(int from, int to) throws IOException {
    for (int i = from; i < to; i++) {
      quarry("grid", "start", "--dir", grid(), "--peer", i).expect(Exit.OK);
      quarry("resume", "--profile", LocalGrid.open(grid()).peers().get(i).data()).expect(Exit.OK);
    }
  }

  private String detach(Object job, Object... args) {
    List<Object> all = new ArrayList<>(List.of("--detach", "--json", job));
    all.addAll(List.of(args));
    return ask("submit", all.toArray()).expect(Exit.OK).text("id");
  }

  private Shell ask(String command, Object... args) {
    List<Object> all = new ArrayList<>(List.of(command, "--profile", grid().resolve("researcher")));
    all.addAll(List.of(args));
    return quarry(all.toArray());
  }

  private Path grid() {
    return scratch.resolve("grid");
  }
}
