package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import quarry.core.keepers.FaultTolerance;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.TestCooperative;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;

/** Three peers in this process, with real workers. */
final class SmallGrid implements AutoCloseable {
  static final Path ROOT = Path.of(System.getProperty("quarry.root"));

  private static final int SIZE = 3;

  final List<Daemon> daemons = new ArrayList<>();
  final TestCooperative cooperative;
  final Path cache;

  SmallGrid(Path folder) throws IOException {
    cache = folder.resolve("cache");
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
