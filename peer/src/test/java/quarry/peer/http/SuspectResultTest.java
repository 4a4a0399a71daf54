package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.peer.Eventually.eventually;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.client.JobStatus;
import quarry.core.facts.Facts;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.inputs.InputPacker;
import quarry.peer.Daemon;
import quarry.peer.client.Draft;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException.Convicted;
import quarry.peer.client.JobJson;
import quarry.peer.client.RememberingClients;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;
import quarry.wire.Basis;
import quarry.wire.Vote;

class SuspectResultTest {
  private static final Hash TASK = Hasher.of("task").hash();
  private static final Hash TRUTH = Hasher.of("truth").hash();
  private static final Hash LIE = Hasher.of("lie").hash();

  private final long nowMs = System.currentTimeMillis();
  private final Basis basis =
      Basis.newBuilder()
          .setResearcher("reader")
          .setCreatedMs(nowMs)
          .setDatedMs(nowMs)
          .setRuntimeVersion(0)
          .setRuntime(JobPackage.RUNTIME)
          .build();

  @Test
  @Timeout(120)
  void aLaterConvictionShowsInEveryWayOfReadingIt(@TempDir Path folder) throws Exception {
    try (SmallGrid grid = new SmallGrid(folder)) {
      Profile reader = grid.cooperative.join("reader");
      try (GridClient client = RememberingClients.of(reader, reader.contacts());
          GridClient cutOff = RememberingClients.of(reader, List.of())) {
        JobPackage job =
            JobPackage.prepare(
                SmallGrid.ROOT.resolve("examples/Fib.java"), List.of("1"), List.of(), grid.cache);
        Hash id = client.submit(Draft.of(job, "", 0), _ -> {});
        client.result(id, Duration.ofMinutes(1));
        for (Daemon daemon : grid.daemons) {
          convict(grid, daemon);
        }
        JobStatus status = client.status(id);
        assertThat(status.convicted()).isNotEmpty();
        assertThat(cutOff.status(id).convictedNames()).isEqualTo(status.convictedNames());
        assertThatThrownBy(() -> client.addResult(new InputPacker(), "r", id))
            .hasMessageContaining("convicted");
        assertThatThrownBy(() -> client.result(id, Duration.ZERO)).isInstanceOf(Convicted.class);
        assertThatThrownBy(() -> client.follow(id, Duration.ZERO)).isInstanceOf(Convicted.class);
        assertThatThrownBy(() -> client.partial(id)).isInstanceOf(Convicted.class);
        for (JobStatus told : List.of(status, client.withValue(client.cancel(id)))) {
          assertThat(JobJson.status(told)).containsKey("convicted").doesNotContainKey("value");
          assertThat(JobJson.result(told.accepting())).containsKey("value");
          assertThatThrownBy(told.chain()::outcome).hasMessageContaining("convicted");
          assertThatThrownBy(told::outcomeFinalOrNot).hasMessageContaining("convicted");
          assertThatThrownBy(() -> client.partial(told, 0, 1)).isInstanceOf(Convicted.class);
        }
        try (WebServer server = grid.serve(0)) {
          String about = "/v1/jobs/" + id.hex();
          assertThat(new Caller(server).get(200, about).has("preview")).isFalse();
          assertThat(new Caller(server).get(200, about + "?accept_convicted=true").has("preview"))
              .isTrue();
          for (String route : List.of("/result", "/value", "/partial")) {
            String path = "/v1/jobs/" + id.hex() + route;
            assertThat(new Caller(server).get(409, path).get("convicted")).isNotEmpty();
            new Caller(server).get(200, path + "?accept_convicted=true");
          }
        }
        Path file = folder.resolve("export.json");
        ExportedResult.write(status.chain(), status.convicted(), reader.charter(), file);
        assertThat(ExportedResult.verify(file).status().convictedNames())
            .isEqualTo(status.convictedNames());
      }
    }
  }

  private void convict(SmallGrid grid, Daemon liar) throws Exception {
    List<Vote> panel = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      panel.add(vote(grid.cooperative.join("judge" + i), TRUTH));
    }
    Hash mask = Facts.mask(LIE, liar.profile().identity().peer());
    for (Daemon daemon : grid.daemons) {
      daemon.execute(peer ->
          peer.work().lies().expose(basis, TASK, TRUTH, panel, mask, vote(liar.profile(), LIE)));
      eventually(
          "it has the proof",
          () ->
              daemon.call(
                  peer -> peer.work().lies().convictions().size() > grid.daemons.indexOf(liar)));
    }
  }

  private Vote vote(Profile voter, Hash answer) {
    var claim =
        new Facts.Claim(TASK, Facts.hash(basis), Facts.mask(answer, voter.identity().peer()));
    return Facts.sign(List.of(claim), voter.signer()).getFirst();
  }
}
