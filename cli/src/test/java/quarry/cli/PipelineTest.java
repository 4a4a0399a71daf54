package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Jobs that read the results of jobs which have not ended, on three peer processes. */
@Timeout(240)
class PipelineTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int PEERS = 3;

  @TempDir static Path grid;
  @TempDir static Path folder;
  private static Path stage;

  @BeforeAll
  static void up() throws IOException {
    stage =
        Files.writeString(
            folder.resolve("Stage.java"),
            """
            import quarry.api.*;
            public record Stage(String does) implements Task<String> {
              public Step<String> run() {
                if (does.equals("begin")) return Step.done("ab".repeat(1_000_000));
                String before = Inputs.result("before");
                return Step.done(switch (does) {
                  case "add" -> before + "c";
                  case "throw" -> before.substring(-1);
                  default -> before.length() + before.substring(before.length() - 3);
                });
              }
            }
            """);
    quarry("grid", "up", "--peers", PEERS, "--slots", 1, "--dir", grid).expect(Exit.OK);
  }

  @AfterAll
  static void down() throws IOException {
    GridJudge.down(grid);
  }

  @Test
  void stagesWaitOnTheGridThroughACrashOfEveryPeer() throws Exception {
    pausePeers();
    String first = save("--", "begin");
    String second = save("--input-result=before=" + first, "--", "add");
    String third = save("--input-result=before=" + second, "--", "count");
    String broken = save("--input-result=before=" + first, "--", "throw");
    String afterIt = save("--input-result=before=" + broken, "--", "add");
    String stopped = save("--input-result=before=" + first, "--", "count");
    ask("cancel", stopped).expect(Exit.OK);
    awaitWaiting(third, second);

    for (JsonNode peer : peers()) {
      ProcessHandle process = ProcessHandle.of(peer.get("pid").asLong()).orElseThrow();
      process.destroyForcibly();
      process.onExit().join();
    }
    for (int peer = 0; peer < PEERS; peer++) {
      quarry("grid", "start", "--dir", grid, "--peer", peer).expect(Exit.OK);
    }
    tellPeers("resume");

    assertThat(ask("result", third, "--wait").expect(Exit.OK).out()).contains("2000001abc");
    ask("result", broken, "--wait").expect(Exit.FAILED);
    assertThat(ask("replay", broken).expect(Exit.FAILED).err()).contains("Stage.java:8");
    assertThat(ask("result", afterIt, "--wait").expect(Exit.FAILED).err())
        .contains("its state is failed");
    // Its input has ended meanwhile, and it is still the same job.
    assertThat(
            ask(
                    "submit",
                    stage,
                    "--resume",
                    stopped,
                    "--input-result=before=" + first,
                    "--",
                    "count")
                .expect(Exit.OK)
                .out())
        .contains("2000000bab");
  }

  @Test
  void aStageFailsWithTheReasonIfTheOneBeforeGivesNoResult() throws Exception {
    String first = save("--memory=900g", "--", "begin");
    String second = save("--input-result=before=" + first, "--", "add");
    awaitWaiting(second, first);
    ask("cancel", first).expect(Exit.OK);
    assertThat(ask("result", second, "--wait").expect(Exit.FAILED).err())
        .contains("\"before\" is the result of job", "its state is cancelled");
    assertThat(
            ask("submit", stage, "--input-result=before=" + first, "--", "add")
                .expect(Exit.USAGE)
                .err())
        .contains("has no result: its state is cancelled");
  }

  @Test
  void aSweepKeepsItsRowsThoughItsInputHasEndedSince() throws Exception {
    pausePeers();
    String first = save("--", "begin");
    Path table = Files.writeString(folder.resolve("stages.csv"), "does\ncount\n");
    Path output = folder.resolve("values.csv");
    Function<String, Shell> sweep =
        input ->
            ask(
                "sweep",
                stage,
                "--name=rows",
                "--input-result=before=" + input,
                "--table",
                table,
                "--output",
                output);
    CompletableFuture<Shell> early = CompletableFuture.supplyAsync(() -> sweep.apply(first));
    awaitWaiting("rows", first);
    tellPeers("resume");
    early.get().expect(Exit.OK);

    Files.writeString(table, "does\nlength\ncount\n");
    assertThat(sweep.apply(first).expect(Exit.OK).err()).contains("from the last sweep: 1.");
    assertThat(output).content().contains("length,2000000bab,", "count,2000000bab,");

    String other = save("--input-result=before=" + first, "--", "add");
    assertThat(sweep.apply(other).expect(Exit.OK).err()).doesNotContain("from the last sweep");
    assertThat(output).content().contains("length,2000001abc,", "count,2000001abc,");
  }

  private static void pausePeers() throws Exception {
    tellPeers("pause");
    for (JsonNode peer : peers()) {
      String data = peer.get("data").asString();
      Patience.await(
          PATIENCE, () -> quarry("volunteer", "--profile", data).out().contains("paused"));
    }
  }

  private static void awaitWaiting(String job, String input) throws Exception {
    String reason = "reads the result of job " + input.substring(0, 8);
    assertThat(Patience.await(PATIENCE, () -> ask("status", job).out().contains(reason))).isTrue();
  }

  private static void tellPeers(String command) throws IOException {
    for (JsonNode peer : peers()) {
      quarry(command, "--profile", peer.get("data").asString()).expect(Exit.OK);
    }
  }

  private static JsonNode peers() throws IOException {
    return JsonMapper.shared().readTree(Files.readString(grid.resolve("peers.json")));
  }

  private static String save(Object... args) {
    List<Object> all = new ArrayList<>(List.of(stage, "--detach", "--json"));
    all.addAll(List.of(args));
    return ask("submit", all.toArray()).expect(Exit.OK).text("id");
  }

  private static Shell ask(String command, Object... args) {
    List<Object> all = new ArrayList<>(List.of(command, "--profile", grid.resolve("researcher")));
    all.addAll(List.of(args));
    return quarry(all.toArray());
  }
}
