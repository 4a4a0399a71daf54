package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.keepers.record.FaultTolerance;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.TestCooperative;
import quarry.peer.client.Json;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;

/** Three peers in this process, with real workers. */
final class SmallGrid implements AutoCloseable {
  static final Path ROOT = Path.of(System.getProperty("quarry.root"));

  private static final int SIZE = 3;
  private static final int REHEARSALS = 3;

  private static boolean isRehearsed;

  final List<Daemon> daemons = new ArrayList<>();
  final TestCooperative cooperative;
  final Path cache;

  SmallGrid(Path folder) throws IOException {
    this(folder, folder.resolve("cache"));
    rehearse(folder.resolve("rehearsal"));
  }

  private SmallGrid(Path folder, Path cache) throws IOException {
    this.cache = cache;
    FaultTolerance shape = FaultTolerance.forOwners(SIZE);
    Cooperative operator =
        Cooperative.create(
            folder.resolve("cooperative"),
            "Test",
            charter -> charter.setLyingKeepers(shape.lying()).setCrashedKeepers(shape.crashed()));
    cooperative = new TestCooperative(folder, operator);
    for (int i = 0; i < SIZE; i++) {
      Path profile = cooperative.join("owner" + i).folder();
      daemons.add(Daemon.start(profile, DaemonOptions.dedicated(WebServer.LOOPBACK, 1)));
      operator.setContacts(List.of(new Contact(daemons.getFirst().address(), null)));
    }
    eventually("all know all", () -> daemons.stream().allMatch(SmallGrid::knowsAll));
  }

  /**
   * On shared cores, a cold compiler leaves a save only its least time. That is too short to load
   * its classes, which a real peer has in an archive. So a grid that no test sees goes first.
   */
  private static synchronized void rehearse(Path folder) throws IOException {
    if (isRehearsed) {
      return;
    }
    try (SmallGrid grid = new SmallGrid(Files.createDirectories(folder), folder.resolve("cache"));
        WebServer server = grid.serve(0)) {
      Caller api = new Caller(server);
      Map<String, Object> job = new HashMap<>(Caller.job("Fib", "", 5));
      job.put("inputs", Map.of("in", Map.of("upload", "in")));
      api.send("PUT", "/v1/uploads/in", "data");
      for (int tries = 0; tries < REHEARSALS && !isRehearsed; tries++) {
        isRehearsed =
            api.send("POST", "/v1/jobs", Json.write(job), "Idempotency-Key", "key").statusCode()
                == 201;
      }
    }
  }

  static String example(String name) throws IOException {
    return Files.readString(ROOT.resolve("examples/" + name + ".java"));
  }

  WebServer serve(int index) throws IOException {
    Daemon daemon = daemons.get(index);
    return WebServer.start(daemon, daemon.profile(), WebServer.LOOPBACK, cache);
  }

  @Override
  public void close() {
    daemons.parallelStream().forEach(Daemon::close);
    assertThat(daemons)
        .flatMap(daemon -> daemon.metrics().events())
        .noneMatch(event -> event.name().equals("peer_bugs"));
    assertThat(daemons).allMatch(daemon -> daemon.metrics().counter("peer_bugs") == 0);
  }

  private static boolean knowsAll(Daemon daemon) {
    return daemon.call(peer ->
        peer.membership().members().all().stream().filter(it -> it.presence().steady()).count())
        == SIZE;
  }
}
