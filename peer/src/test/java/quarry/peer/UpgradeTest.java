package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.keepers.Chain;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;

/**
 * Starts the data folders of three keepers that release 0.1.0 wrote, less the addresses that they
 * remembered. Its jobs were all the Old.java.txt beside them. Never write them anew.
 */
@Timeout(120)
class UpgradeTest {
  private static final Path FIXTURE = Path.of("src/test/resources/formats/0.1.0-grid/grid.zip");
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir static Path folder;
  private static final List<Daemon> peers = new ArrayList<>();
  private static GridClient client;

  @BeforeAll
  static void upgrade() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(FIXTURE);
        Stream<Path> files = Files.walk(zip.getPath(""))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, folder.resolve(file.toString()));
      }
    }
    List<Contact> contacts = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Path data = folder.resolve("peer-" + i);
      Profile.open(data).setContacts(contacts);
      // With no cores, so that nothing can be computed anew.
      peers.add(Daemon.start(data, DaemonOptions.dedicated(new Address("127.0.0.1", 0), 0)));
      contacts.add(new Contact(peers.getLast().address(), null));
    }
    client = new GridClient(Profile.open(folder.resolve("researcher")), contacts);
  }

  @AfterAll
  static void stop() {
    client.close();
    peers.parallelStream().forEach(Daemon::close);
    assertThat(peers)
        .flatMap(peer -> peer.metrics().events())
        .noneMatch(event -> event.name().matches(".*(bugs|damaged|malformed).*"));
  }

  /** "kinds" holds every kind of value, and a hand-over. */
  @ParameterizedTest
  @ValueSource(strings = {"kinds", "large", "audited", "throws", "cancelled"})
  void anExportVerifiesAndTheStoredResultIsExportedToTheLetter(String name) throws IOException {
    Path file = folder.resolve("exports/" + name + ".json");
    Chain exported = ExportedResult.verify(file).chain();
    assertThat(client.status(client.resolve(name)).chain().outcome()).isEqualTo(exported.outcome());
    Path again = folder.resolve(name + ".json");
    ExportedResult.write(exported, peers.getFirst().profile().charter(), again);
    assertThat(again).hasSameTextualContentAs(file);
  }

  /** Its keepers had locked on its outcome, and none had heard another's commit. */
  @Test
  void aJobThatWasBeingDecidedEndsAsItsKeepersVoted() throws IOException {
    assertThat(JobJson.result(end("locked"))).containsEntry("value", "decided late");
  }

  @Test
  void anUnfinishedJobFailsWithTheReason() throws IOException {
    Chain ended = end("unfinished");
    assertThat(JobJson.result(ended).get("error"))
        .asString()
        .contains("runtime retired", "25001", "Submit it again");
    Path file = folder.resolve("retired.json");
    ExportedResult.write(ended, peers.getFirst().profile().charter(), file);
    assertThat(ExportedResult.verify(file).chain().outcome()).isEqualTo(ended.outcome());
  }

  private static Chain end(String name) throws IOException {
    return client.result(Ticket.read(folder.resolve(name + ".ticket")).id(), PATIENCE).chain();
  }
}
