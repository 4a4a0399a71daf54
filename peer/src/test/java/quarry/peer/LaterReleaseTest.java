package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.peer.Eventually.eventually;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.identity.Additions;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Statements;
import quarry.core.kernel.Protocols;
import quarry.model.Hash;
import quarry.model.Values;
import quarry.peer.client.Draft;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.LaterOperator;
import quarry.peer.keys.Profile;
import quarry.peer.workers.ParityWorker;
import quarry.peer.workers.WorkerCommand;
import quarry.runtime.job.JobPackage;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.Task;

/** Real peers of this release, in a grid whose operator and researcher have a later one. */
@Timeout(240)
class LaterReleaseTest {
  private static final int PEERS = 4;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** As a message this would be groups, nested deeper than any parser goes, that never end. */
  private static final ByteString FUTURE =
      ByteString.copyFromUtf8("#".repeat(Additions.CERTIFICATE.maxBytes()));

  private static final Hooks WITH_PARITY =
      new Hooks() {
        @Override
        public Map<String, WorkerCommand> runtimes() {
          return Map.of(
              JobPackage.RUNTIME,
              WorkerCommand.BUILT_IN,
              ParityWorker.RUNTIME,
              ParityWorker.COMMAND);
        }
      };

  @TempDir Path folder;
  private final List<Path> profiles = new ArrayList<>();
  private final List<Daemon> daemons = new ArrayList<>();
  private Cooperative operator;
  private Profile researcher;

  @BeforeEach
  void found() throws IOException {
    FaultTolerance shape = FaultTolerance.forOwners(PEERS);
    operator =
        Cooperative.create(
            folder,
            "Test",
            charter ->
                charter
                    .setLyingKeepers(shape.lying())
                    .setCrashedKeepers(shape.crashed())
                    .setAdditions(FUTURE));
    for (int i = 0; i < PEERS; i++) {
      profiles.add(LaterOperator.join(folder, "owner" + i, FUTURE).folder());
    }
    researcher = LaterOperator.join(folder, "researcher", FUTURE);
  }

  @AfterEach
  void stop() {
    daemons.parallelStream().forEach(Daemon::close);
    assertThat(daemons).allMatch(it -> it.metrics().counter("peer_bugs") == 0);
    assertThat(daemons).allMatch(it -> it.metrics().counter("peer_messages_malformed") == 0);
    daemons.clear();
  }

  @Test
  void bodiesWithLaterFieldsPassThroughGatewayKeepersWorkersDiskAndExport() throws Exception {
    start(0);
    ByteString amended = FUTURE.concat(FUTURE);
    researcher.adopt(operator.amend(charter -> charter.setAdditions(amended)));
    Hash id;
    try (GridClient client = client()) {
      Draft plain = fibonacci();
      Draft draft =
          new Draft(plain.body().toBuilder().setAdditions(FUTURE).build(), plain.chunks());
      JobRecord.Builder record = client.sign(draft).record().toBuilder();
      JobCard.Body card = record.getCard().getBody().toBuilder().setAdditions(FUTURE).build();
      record
          .getCardBuilder()
          .setBody(card)
          .setSignature(researcher.signer().sign(Statements.card(card)));
      id = client.retry(new Ticket(record.build(), draft.chunks()));
      assertThat(client.result(id, PATIENCE).chain().state()).isEqualTo(JobListing.State.DONE);
    }
    eventually(
        "gossip has spread the charter",
        () ->
            daemons.stream()
                .allMatch(it -> it.profile().charter().getBody().getAdditions().equals(amended)));
    stop();
    start(0);
    Path export = folder.resolve("export.json");
    try (GridClient client = client()) {
      ExportedResult.write(
          client.whole(client.result(id, PATIENCE).chain()), researcher.charter(), export);
      assertThat(client.list())
          .singleElement()
          .matches(it -> it.getCard().getBody().getAdditions().equals(FUTURE));
    }
    ExportedResult verified = ExportedResult.verify(export);
    Chain chain = verified.chain();
    assertThat(chain.id()).isEqualTo(id);
    assertThat(chain.job().body().getAdditions()).isEqualTo(FUTURE);
    assertThat(verified.charter().getAdditions()).isEqualTo(amended);
    assertThat(chain.record().getEnd().getMotion().getOutcome().getVotesList())
        .hasSizeGreaterThan(1)
        .allMatch(it ->
            it.getSignature().getSigner().getMember().getBody().getAdditions().equals(FUTURE));
  }

  @Test
  void aSecondRuntimesJobIsCertifiedByThePeersThatHaveIt() throws Exception {
    start(3);
    try (GridClient client = client()) {
      assertThat(client.peers())
          .allMatch(it -> it.getProtocol() == Protocols.OF_THIS_RELEASE.newest())
          .filteredOn(it -> it.getRuntimesList().contains(ParityWorker.RUNTIME))
          .hasSize(3);
      Hash java = client.submit(fibonacci(), _ -> {});
      Hash parity = client.submit(parityOf("even"), _ -> {});
      assertThat(client.result(parity, PATIENCE).chain().outcome().getValue())
          .isEqualTo(Values.TRUE);
      assertThat(client.result(java, PATIENCE).chain().state()).isEqualTo(JobListing.State.DONE);
    }
  }

  @Test
  void aRuntimeThatTooFewHaveIsBusy() throws Exception {
    start(1);
    try (GridClient client = client()) {
      assertThatThrownBy(() -> client.submit(parityOf("even"), _ -> {}))
          .hasMessageContaining("only 1 of 4 members have this job's runtime, parity-1");
    }
  }

  private void start(int withParity) throws IOException {
    for (Path profile : profiles) {
      DaemonOptions options = DaemonOptions.dedicated(new Address("127.0.0.1", 0), 1);
      if (!daemons.isEmpty()) {
        Files.writeString(profile.resolve("contacts.txt"), daemons.getFirst().address() + "\n");
      }
      daemons.add(
          Daemon.start(profile, daemons.size() < withParity ? options.with(WITH_PARITY) : options));
    }
    eventually("all know all", () -> daemons.stream().allMatch(LaterReleaseTest::knowsAll));
  }

  private static boolean knowsAll(Daemon daemon) {
    return daemon.call(peer ->
        peer.membership().members().all().stream().filter(it -> it.presence().steady()).count())
        == PEERS;
  }

  private GridClient client() {
    return GridClient.only(
        researcher, daemons.stream().map(it -> new Contact(it.address(), null)).toList());
  }

  private Draft fibonacci() throws Exception {
    Path source = Path.of(System.getProperty("quarry.root"), "examples", "Fib.java");
    return Draft.of(
        JobPackage.prepare(source, List.of("10"), List.of(), folder.resolve("cache")), "", 1);
  }

  private Draft parityOf(String word) throws Exception {
    Draft java = fibonacci();
    Task root = Task.newBuilder().setBody(ByteString.copyFromUtf8(word)).build();
    return new Draft(
        java.body().toBuilder().setRuntime(ParityWorker.RUNTIME).setRoot(root).build(),
        java.chunks());
  }
}
