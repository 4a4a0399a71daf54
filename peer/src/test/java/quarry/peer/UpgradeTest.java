package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.blobs.Chunks;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;

/**
 * Starts the data folders of three keepers that each release wrote, less the addresses that they
 * remembered. Their jobs were all the Old.java.txt beside them. Never write them anew.
 */
@Timeout(120)
@ParameterizedClass
@CsvSource({"0.1.0, 25001", "0.2.0, 25002", "0.3.0, 25003"})
class UpgradeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir static Path scratch;
  private static Path folder;
  private static final List<Daemon> peers = new ArrayList<>();
  private static GridClient client;

  @Parameter(0)
  String release;

  @Parameter(1)
  String runtime;

  @BeforeParameterizedClassInvocation
  static void upgrade(String release) throws IOException {
    folder = Files.createDirectory(scratch.resolve(release));
    peers.clear();
    Path fixture = Path.of("src/test/resources/formats/" + release + "-grid/grid.zip");
    try (FileSystem zip = FileSystems.newFileSystem(fixture);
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

  @AfterParameterizedClassInvocation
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
    Chain stored = client.result(client.resolve(name), Duration.ZERO).chain();
    assertThat(stored.outcome()).isEqualTo(exported.outcome());
    assertThat(JobJson.result(stored)).isEqualTo(JobJson.result(exported));
    Path again = folder.resolve(name + ".json");
    ExportedResult.write(exported, peers.getFirst().profile().charter(), again);
    // The one control that earlier releases wrote bare.
    String text = Files.readString(file).replace("\u009b", "\\u009B");
    assertThat(again).hasContent(text.replaceFirst("quarry result [12]", "quarry result 3"));
  }

  @Test
  void aJobsCodeHasMovedIntoFilesAndCanStillBeDownloaded() throws IOException {
    Job job = client.status(client.resolve("kinds")).chain().job();
    assertThat(client.download(job, job.body().getCode()))
        .hasSize((int) job.body().getCode().getSize());
    assertThat(peers)
        .filteredOn(
            peer -> Chunks.payloads(job.blobs()).stream().allMatch(peer.payloadFiles()::has))
        .hasSize(3);
  }

  @Test
  void earlierReleasesAreToldThatWhatThisOneStoresIsNewer() throws SQLException {
    try (Connection database =
            DriverManager.getConnection("jdbc:sqlite:" + folder.resolve("peer-0/peer.db"));
        Statement statement = database.createStatement();
        ResultSet version = statement.executeQuery("PRAGMA user_version")) {
      assertThat(version.getInt(1)).isEqualTo(4);
    }
  }

  /** Its keepers had locked on its outcome, and none had heard another's commit. */
  @Test
  void aJobThatWasBeingDecidedEndsAsItsKeepersVoted() throws IOException {
    assumeThat(release).as("only this release left such a job").isEqualTo("0.1.0");
    assertThat(JobJson.result(end("locked"))).containsEntry("value", "decided late");
  }

  @Test
  void anUnfinishedJobFailsWithTheReason() throws IOException {
    Chain ended = end("unfinished");
    assertThat(JobJson.result(ended)).doesNotContainKey("assurance");
    assertThat(JobJson.result(ended).get("error"))
        .asString()
        .contains("runtime retired", runtime, "Submit it again");
    Path file = folder.resolve("retired.json");
    ExportedResult.write(ended, peers.getFirst().profile().charter(), file);
    assertThat(ExportedResult.verify(file).chain().outcome()).isEqualTo(ended.outcome());
  }

  /** Earlier releases gave every failure an assurance. */
  @Test
  void anEarlierExportOfARetiredJobVerifies() throws IOException {
    Chain ended = end("unfinished");
    Path file = folder.resolve("retired-before.json");
    ExportedResult.write(ended, peers.getFirst().profile().charter(), file);
    String text =
        Files.readString(file)
            .replace("\"collusion\"", "\"assurance\":\"certified\",\"collusion\"");
    String earlier = text.replace("quarry result 3", "quarry result 2");
    Files.writeString(file, earlier);
    assertThat(ExportedResult.verify(file).chain().outcome()).isEqualTo(ended.outcome());
    for (String forged : List.of(text, earlier.replace("certified", "audited"))) {
      Files.writeString(file, forged);
      assertThatThrownBy(() -> ExportedResult.verify(file)).hasMessageContaining("differs");
    }
  }

  @Test
  void aLargeValueThatIsStillOnTheGridIsDescribedByItsSize() throws IOException {
    assumeThat(release).as("this release left no payloads").isNotEqualTo("0.1.0");
    assertThat(JobJson.result(client.status(client.resolve("large")).chain()))
        .containsKey("value_bytes")
        .doesNotContainKey("value");
  }

  @Test
  void noWorkOfAnOlderReleaseEntersANewJob() {
    assertThatThrownBy(() -> client.resumption(client.resolve("cancelled"), null))
        .hasMessageContaining("another release");
  }

  private static Chain end(String name) throws IOException {
    Path ticket = folder.resolve(name + ".ticket");
    Hash id = Files.exists(ticket) ? Ticket.read(ticket).id() : client.resolve(name);
    return client.result(id, PATIENCE).chain();
  }
}
