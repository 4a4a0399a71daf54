package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.http.Caller.job;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.Hash;
import quarry.model.inputs.InputPacker;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.client.Draft;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;
import quarry.wire.Charter;

/** No reply tells a client to give up on what may work, or to repeat what never can. */
@Timeout(120)
class TrueRepliesTest {
  private static final String KEY = "Idempotency-Key";

  @TempDir static Path folder;
  private static SmallGrid grid;
  private static Daemon daemon;
  private static WebServer server;
  private static Caller api;

  @BeforeAll
  static void start() throws IOException {
    grid = new SmallGrid(folder);
    daemon = grid.daemons.getFirst();
    server = grid.serve(0);
    api = new Caller(server);
  }

  @AfterAll
  static void stop() {
    server.close();
    grid.close();
  }

  @Test
  void aRetryReadsTheResultThatANameMeantAtFirst() throws IOException {
    api.await(api.save(job("Fib", "model", 5)));
    Map<String, Object> next = jobWith("1", "model", Map.of("result", "model"));
    String id = api.save(next, KEY, "next");
    api.await(id);
    assertThat(api.save(next, KEY, "next")).isEqualTo(id);
  }

  @Test
  void aLostUploadIsAskedForUnlessItsJobIsSaved() {
    Map<String, Object> job = jobWith("1", "", Map.of("upload", "lost"));
    assertThat(api.submit(410, job, KEY, "lost").get("problem").asString())
        .isEqualTo("upload_lost");
    api.send("PUT", "/v1/uploads/lost", "one");
    String id = api.save(job, KEY, "lost");
    api.send("DELETE", "/v1/uploads/lost", "");
    assertThat(api.save(job, KEY, "lost")).isEqualTo(id);
    api.send("PUT", "/v1/uploads/lost", "two");
    api.submit(409, job, KEY, "lost");
  }

  @Test
  void aKeysJobIsNotGivenForOtherDataThatItsRootRefuses() {
    String source =
        """
        import quarry.api.*;
        public record J(int n) implements Task<Integer> {
          public J() { this(Integer.parseInt(Inputs.text("d"))); }
          public Step<Integer> run() { return Step.done(n); }
        }
        """;
    Map<String, Object> job =
        Map.of(
            "sources", Map.of("J.java", source), "inputs", Map.of("d", Map.of("upload", "anew")));
    api.send("PUT", "/v1/uploads/anew", "1");
    api.save(job, KEY, "anew");
    api.send("DELETE", "/v1/uploads/anew", "");
    api.send("PUT", "/v1/uploads/anew", "x");
    api.submit(409, job, KEY, "anew");
  }

  @Test
  void anUploadGoesOnWhereItIsSaidToHoweverOldItIs() throws IOException {
    api.send("PUT", "/v1/uploads/old", "one");
    Path file = daemon.profile().folder().resolve(StagedUploads.FOLDER_NAME).resolve("u-old");
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(2))));
    assertThat(api.send("PUT", "/v1/uploads/old?offset=3", "two").statusCode()).isEqualTo(200);
    Files.delete(file);
    assertThat(api.get(200, "/v1/uploads/old").get("size").asInt()).isZero();
  }

  @Test
  void anUploadThatCannotBeWrittenIsBusyUntilItCan() throws IOException {
    Path file = daemon.profile().folder().resolve(StagedUploads.FOLDER_NAME).resolve("u-stuck");
    api.send("PUT", "/v1/uploads/other", "one");
    Files.createDirectory(file);
    assertThat(api.send("PUT", "/v1/uploads/stuck", "one").statusCode()).isEqualTo(503);
    Files.delete(file);
    assertThat(api.send("PUT", "/v1/uploads/stuck", "one").statusCode()).isEqualTo(200);
  }

  @Test
  @Timeout(30)
  void aRequestDoesNotWaitForItsKeyWithoutEnd() throws InterruptedException {
    Retries retries = new Retries(daemon.profile().folder());
    try (var _ = retries.claim("held")) {
      assertThatThrownBy(() -> retries.claim("held")).hasMessageContaining("still under way");
    }
  }

  @Test
  void anExpiredMemberIsToldSoUntilSheIsRenewed() throws IOException {
    var operator = grid.cooperative.operator();
    Instant end = Instant.now().plusSeconds(5);
    Profile ann = operator.invite("ann", "north", true, end).join(folder.resolve("ann"));
    try (WebServer hers = WebServer.start(daemon, ann, WebServer.LOOPBACK, grid.cache)) {
      Caller caller = new Caller(hers);
      eventually("she has expired", () -> Instant.now().isAfter(end.plusMillis(10)));
      assertThat(caller.get(403, "/v1/jobs").get("message").asString()).contains("expired");
      operator.invite("ann", "north", true, end.plus(Duration.ofDays(99))).join(ann.folder());
      eventually("she is served", () -> caller.send("GET", "/v1/jobs", "").statusCode() == 200);
      caller.save(job("Fib", "", 5));
    }
  }

  @Test
  void aRevokedMembersOwnPeerSaysSoThoughItLacksTheCharter() throws IOException {
    Profile bob = grid.cooperative.join("bob");
    Charter charter = grid.cooperative.operator().revoke("bob");
    Profile carrier = grid.cooperative.join("carrier");
    carrier.adopt(charter);
    try (GridClient client = GridClient.only(carrier, carrier.contacts())) {
      client.list();
    }
    try (Daemon his = Daemon.start(bob.folder(), DaemonOptions.dedicated(WebServer.LOOPBACK, 0));
        WebServer served = WebServer.start(his, his.profile(), WebServer.LOOPBACK, grid.cache)) {
      assertThat(new Caller(served).submit(403, job("Fib", "", 5)).get("message").asString())
          .contains("revoked");
    }
  }

  @Test
  void aProgressCallbackMayUseTheClientAndMayThrow() throws Exception {
    byte[] bytes = new byte[5 << 20];
    new Random(1).nextBytes(bytes);
    JobPackage job =
        JobPackage.prepare(
            SmallGrid.ROOT.resolve("examples/Fib.java"),
            List.of("5"),
            List.of(Files.write(folder.resolve("data"), bytes)),
            grid.cache);
    try (GridClient client = GridClient.inside(daemon.profile(), daemon)) {
      Ticket ticket = client.sign(Draft.of(job, "", 1));
      InputPacker.Progress progress =
          (_, _) -> {
            try {
              client.list();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            throw new CancellationException();
          };
      assertThatThrownBy(() -> client.retry(ticket, progress))
          .isInstanceOf(CancellationException.class);
      assertThat(client.retry(ticket)).isEqualTo(ticket.id());
    }
  }

  @Test
  void anExportWithoutAKeyOrAZerosSignDoesNotVerify() throws IOException {
    String id = api.save(jobWith("-0.0", "", ""));
    api.await(id);
    Path file = folder.resolve("export.json");
    try (GridClient client = GridClient.inside(daemon.profile(), daemon)) {
      ExportedResult.write(
          client.status(Hash.fromHex(id)).chain(), daemon.profile().charter(), file);
    }
    ExportedResult.verify(file);
    String text = Files.readString(file);
    for (String changed : List.of("\"value\":0.0,", "")) {
      Files.writeString(file, text.replace("\"value\":-0.0,", changed));
      assertThatThrownBy(() -> ExportedResult.verify(file)).hasMessageContaining("its text");
    }
  }

  @Test
  void aMachineCannotGiveMoreCoresThanItHas() {
    int more = Runtime.getRuntime().availableProcessors() + 1;
    api.post(400, "/v1/machine/limits?set=cores=" + more);
  }

  @Test
  void aLostCampusIsRememberedThroughARestart() throws IOException {
    Daemon other = grid.daemons.getLast();
    try (WebServer before =
        WebServer.start(
            other, other.profile(), WebServer.LOOPBACK, grid.cache, _ -> Crowd.of(300))) {
      new Caller(before).get(200, "/v1/grid");
    }
    try (WebServer after = grid.serve(2)) {
      assertThat(
              new Caller(after)
                  .get(200, "/v1/grid")
                  .get("lost_campuses")
                  .findValuesAsString("name"))
          .contains("campus 9");
    }
  }

  @Test
  void aReaderThatStallsIsCutOff() throws Exception {
    CountDownLatch over = new CountDownLatch(1);
    Route large =
        new Route(
            "GET",
            "/large",
            List.of(),
            false,
            _ -> Reply.streamedJson(200, Collections.nCopies(50_000_000, 0), over::countDown));
    HttpServer http = WebServer.bind(WebServer.LOOPBACK);
    http.createContext(
        "/",
        new Router(
            new Guard("localhost", "token"),
            List.of(large),
            daemon.metrics(),
            Duration.ofSeconds(1)));
    http.start();
    try (Socket reader = new Socket(http.getAddress().getAddress(), http.getAddress().getPort())) {
      reader
          .getOutputStream()
          .write("GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
      assertThat(over.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      http.stop(0);
    }
  }

  private static Map<String, Object> jobWith(String value, String name, Object input) {
    String source =
        "import quarry.api.*; public record J() implements Task<Object> { public Step<Object> run() { return Step.done(%s); } }";
    return Map.of(
        "sources",
        Map.of("J.java", source.replace("%s", value)),
        "name",
        name,
        "inputs",
        Map.of("in", input));
  }
}
