package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.http.Caller.job;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.JobStatus;
import quarry.core.facts.Conviction;
import quarry.core.identity.Identity;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.model.inputs.InputPacker;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.DataFolder;
import quarry.peer.TestCooperative;
import quarry.peer.client.Alarms;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.JobOptions;
import quarry.peer.client.JobTimes;
import quarry.peer.client.Json;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.wire.JobRecord;
import quarry.wire.Progress;
import quarry.wire.Submission;
import tools.jackson.databind.JsonNode;

@Timeout(180)
class ApiTest {
  private static final String KEY = "Idempotency-Key";

  private static final String BIG_ROOT =
      """
      import quarry.api.*;
      public record Big(byte[] bytes, int n) implements Task<String> {
        public Big(int n) { this(new byte[n], n); }
        public Step<String> run() { return Step.done("x".repeat(15 * n)); }
      }
      """;

  @TempDir static Path folder;
  private static SmallGrid grid;
  private static WebServer server;
  private static Caller api;

  @BeforeAll
  static void start() throws IOException {
    grid = new SmallGrid(folder);
    server = grid.serve(0);
    api = new Caller(server);
  }

  @AfterAll
  static void stop() throws IOException {
    server.close();
    grid.close();
  }

  @Test
  void theDescriptionNamesExactlyTheRoutesAndEachNeedsTheToken() {
    List<Route> routes = server.routes().stream().filter(Route::needsToken).toList();
    assertThat(routes)
        .map(route -> Description.signature(route.method(), route.path(), route.parameters()))
        .containsExactlyInAnyOrderElementsOf(Description.operations());
    for (Route route : routes) {
      String path = route.path().replaceAll("\\{\\w+}", "x");
      assertThat(api.send(route.method(), path, "", "Authorization", "Bearer wrong").statusCode())
          .isEqualTo(401);
    }
  }

  @Test
  void anUploadGoesOnOnlyWhereItStoppedAndItsRangesAreInputs() {
    String path = "/v1/uploads/parts";
    assertThat(api.send("PUT", path, "one").statusCode()).isEqualTo(200);
    assertThat(api.send("PUT", path + "?offset=4", "gap").statusCode()).isEqualTo(400);
    assertThat(api.send("PUT", path + "?offset=1", "other").statusCode()).isEqualTo(409);
    assertThat(api.send("PUT", path + "?offset=2", "etwo").statusCode()).isEqualTo(200);
    assertThat(api.get(200, path).get("size").asInt()).isEqualTo(6);

    String source =
        "import quarry.api.*; public record J() implements Task<String> { public Step<String> run() { return Step.done(Inputs.text(\"d/b\") + Inputs.text(\"a\")); } }";
    Map<String, Object> job =
        Map.of(
            "sources",
            Map.of("J.java", source),
            "inputs",
            Map.of(
                "a",
                Map.of("upload", "parts", "size", 3),
                "d/b",
                Map.of("upload", "parts", "offset", 3)));
    assertThat(api.await(api.save(job)).get("value").asString()).isEqualTo("twoone");
    assertThat(api.send("DELETE", path, "").statusCode()).isEqualTo(200);
    assertThat(api.send("POST", "/v1/jobs", Json.write(job)).body()).contains("too few for a");
  }

  @Test
  void anEmptyRangeNeedsNoBytesOfItsUpload() {
    String source =
        "import quarry.api.*; public record J() implements Task<String> { public Step<String> run() { return Step.done(Inputs.text(\"a\") + '.'); } }";
    api.send("PUT", "/v1/uploads/empty", "");
    Map<String, Object> inputs = Map.of("a", Map.of("upload", "empty", "size", 0));
    String id = api.save(Map.of("sources", Map.of("J.java", source), "inputs", inputs));
    assertThat(api.await(id).get("value").asString()).isEqualTo(".");
  }

  @Test
  void aRetryWithAKeyStillHasTheInputsThatItsFirstTryDidNotSend() throws Exception {
    Path file = Files.writeString(folder.resolve("Fib.java"), SmallGrid.example("Fib"));
    Path input = Files.writeString(folder.resolve("unsent.txt"), "unsent".repeat(100_000));
    JobPackage job = JobPackage.prepare(file, List.of("4"), List.of(input), grid.cache);
    Draft draft = Draft.of(job, "", 1);
    Daemon daemon = grid.daemons.getFirst();
    try (GridClient client = GridClient.inside(daemon.profile(), daemon);
        Retries.Claim claim = new Retries(folder.resolve("unsent")).claim("k")) {
      Ticket first = client.sign(draft);
      claim.keep(first, new JobOptions(null, null, null, null, null));
      assertThat(client.retry(Objects.requireNonNull(claim.earlier(draft)))).isEqualTo(first.id());
    }
  }

  @Test
  void aJobIsSavedListedAndFoundByItsName() throws IOException {
    String id = api.save(job("Fib", "a/b é+", 20));
    assertThat(api.await("a%2Fb%20%C3%A9+").get("value").asInt()).isEqualTo(6765);
    assertThat(api.get(200, "/v1/jobs").findValuesAsString("id")).contains(id);
    assertThat(api.get(200, "/v1/jobs/" + id).get("preview").asString()).isEqualTo("6765");
    assertThat(api.post(200, "/v1/jobs/" + id + "/cancel").get("state").asString())
        .isEqualTo("done");
    api.get(404, "/v1/jobs/" + "0".repeat(64));
  }

  @Test
  void aJarReadsItsInputAndItsStatusGivesOnlyThePreview() throws Exception {
    Path echo = SmallGrid.ROOT.resolve("cli/src/test/resources/jobs/Echo.java");
    byte[] jar = JobPackage.prepare(echo, List.of("x", "1"), List.of(), grid.cache).jar();
    String id =
        api.save(
            Map.of(
                "jars", Map.of("echo.jar", base64(jar)),
                "inputs", Map.of("a b", base64("😀".repeat(2_500_000).getBytes(UTF_8))),
                "args", List.of("a b", "1_000")));
    assertThat(api.await(id).get("value").asString()).isEqualTo("😀".repeat(500));
    assertThat(api.get(200, "/v1/jobs/" + id).get("preview").asString()).matches("\"(😀)+…");
  }

  @Test
  void aLargeRootTaskRunsOnTheGridAsItDoesHereAndIsNoInputOfTheJobs() throws Exception {
    String source =
        """
        import java.util.*;
        import quarry.api.*;
        public record Wide(long[] state) implements Task<List<Object>> {
          public Wide(int n, long seed) { this(new SplittableRandom(seed).longs(n, 0, 1000).toArray()); }
          record At(long[] state, int i) implements Task<Long> {
            public Step<Long> run() { return Step.done(state[i] % 1); }
          }
          public Step<List<Object>> run() {
            return Step.all(2, i -> new At(state, i))
                .then(zeros -> Step.done(List.of(zeros, state.length, Inputs.names())));
          }
        }
        """;
    List<String> args = List.of("500000", "7");
    Path file = Files.writeString(folder.resolve("Wide.java"), source);
    JobPackage job = JobPackage.prepare(file, args, List.of(), grid.cache);
    assertThat(Json.write(JobJson.outcome(SequentialRun.run(job, System.err).outcome())))
        .isEqualTo("{\"value\":[[0,0],500000,[]]}");
    String id = api.save(Map.of("sources", Map.of("Wide.java", source), "args", args));
    assertThat(api.await(id).get("value").toString()).isEqualTo("[[0,0],500000,[]]");
  }

  @Test
  void valuesOfEverySizeAreStreamed() {
    String source =
        """
        import java.util.*;
        import quarry.api.*;
        public record Many(int n) implements Task<List<Boolean>> {
          public Step<List<Boolean>> run() { return Step.done(new ArrayList<>(Collections.nCopies(n, true))); }
        }
        """;
    Map<String, String> sources = Map.of("Many.java", source);
    for (int size : List.of(10_000, 2_200_000)) {
      String id = api.save(Map.of("sources", sources, "args", List.of(size)));
      assertThat(api.await(id).get("value").size()).isEqualTo(size);
      assertThat(api.get(200, "/v1/jobs/" + id + "/value").size()).isEqualTo(size);
      assertThat(api.get(200, "/v1/jobs/" + id).get("preview_is_whole").asBoolean()).isFalse();
    }
    String id = api.save(Map.of("sources", sources, "args", List.of(100_000)));
    assertThat(api.await(id).get("value")).hasSize(100_000);
    assertThat(api.get(200, "/v1/jobs/" + id + "/value")).hasSize(100_000);
    assertThat(api.await(id).get("value")).hasSize(100_000);
    assertThat(api.get(200, "/v1/jobs/" + id).get("preview").asString()).endsWith(" KiB");
  }

  @Test
  void aValueThatIsCutOffBreaksTheConnection() throws Exception {
    String id = api.save(Map.of("sources", Map.of("Big.java", BIG_ROOT), "args", List.of(1 << 20)));
    assertThat(api.await(id).get("value").asString()).hasSize(15 << 20);
    try (InputStream body = openResult(id)) {
      // The sockets cannot hold the rest, so its writer is still there.
      assertThat(body.readNBytes(1000)).hasSize(1000);
      ProcessHandle.current()
          .children()
          .filter(ApiTest::isValueWriter)
          .forEach(ProcessHandle::destroyForcibly);
      assertThatIOException().isThrownBy(body::readAllBytes);
    }
    assertThat(api.await(id).get("value").asString()).hasSize(15 << 20);
  }

  @Test
  void aReaderThatHangsUpOrStallsHoldsUpNoOtherLargeValue() throws Exception {
    String id = api.save(Map.of("sources", Map.of("Big.java", BIG_ROOT), "args", List.of(1 << 20)));
    api.await(id);
    openResult(id).close();
    try (InputStream stalled = openResult(id)) {
      assertThat(stalled.readNBytes(1000)).hasSize(1000);
      assertThat(api.await(id).get("value").asString()).hasSize(15 << 20);
      assertThatIOException().isThrownBy(stalled::readAllBytes);
    }
  }

  /** The ticket is what a first try leaves that met the ancestor while it was stranded. */
  @Test
  void aKeyedResumptionStaysOneJobWhenItsAncestorIsRunningOrDone() throws Exception {
    Daemon daemon = grid.daemons.getFirst();
    Map<String, Object> endless = job("Tree", "", "binary", 100_000, 20);
    String running = api.save(endless);
    String done = api.save(job("Fib", "", 6));
    api.await(done);
    try (GridClient client = GridClient.inside(daemon.profile(), daemon)) {
      Chain first = client.status(Hash.fromHex(running)).chain();
      for (String ancestor : List.of(running, done)) {
        var body = Draft.unsigned(first.job().body()).setResumes(Hash.fromHex(ancestor).bytes());
        Ticket ticket = client.sign(new Draft(body.build(), client.files(first)));
        try (Retries.Claim claim = new Retries(daemon.profile().folder()).claim(ancestor)) {
          claim.keep(ticket, new JobOptions(null, null, null, null, ancestor));
        }
        if (ancestor.equals(done)) {
          // Its files are gone, so only a first try that was saved can be confirmed.
          client.retry(ticket);
        }
        Map<String, Object> withFiles = new HashMap<>(endless);
        withFiles.put("resume", ancestor);
        for (Object again : List.of(Map.of("resume", ancestor), withFiles)) {
          assertThat(api.save(again, KEY, ancestor)).isEqualTo(ticket.id().hex());
        }
        assertThat(
                api.submit(409, Map.of("resume", ancestor, "priority", 7), KEY, ancestor)
                    .toString())
            .contains("belongs to another job");
        client.cancel(ticket.id());
      }
      client.cancel(first.id());
    }
  }

  @Test
  void aKeyThatResumedOneJobResumesNoOtherByItsName() throws IOException {
    for (String name : List.of("first", "second")) {
      api.post(200, "/v1/jobs/" + api.save(job("Tree", name, "binary", 100_000, 20)) + "/cancel");
    }
    Map<String, String> resumption = Map.of("resume", "first", "name", "renamed");
    String id = api.save(resumption, KEY, "resuming");
    api.post(200, "/v1/jobs/" + id + "/cancel");
    assertThat(api.save(resumption, KEY, "resuming")).isEqualTo(id);
    api.submit(409, Map.of("resume", "second", "name", "renamed"), KEY, "resuming");
  }

  @Test
  void norOneWhoseNameStartsItsAncestorsId() throws IOException {
    String ancestor = api.save(job("Tree", "", "binary", 100_000, 20));
    String digits = ancestor.substring(0, 3);
    for (String id : List.of(ancestor, api.save(job("Tree", digits, "binary", 100_000, 20)))) {
      api.post(200, "/v1/jobs/" + id + "/cancel");
    }
    String id = api.save(Map.of("resume", ancestor, "priority", 2), KEY, "digits");
    api.post(200, "/v1/jobs/" + id + "/cancel");
    api.submit(409, Map.of("resume", digits, "priority", 2), KEY, "digits");
    api.submit(409, Map.of("resume", ancestor), KEY, "digits");
  }

  @Test
  void aKeyedResumptionIsConfirmedThoughNoPeerHoldsItsAncestor() throws Exception {
    Path file = Files.writeString(folder.resolve("Fib.java"), SmallGrid.example("Fib"));
    Draft draft = Draft.of(JobPackage.prepare(file, List.of("6"), List.of(), grid.cache), "", 1);
    Daemon daemon = grid.daemons.getFirst();
    try (GridClient client = GridClient.inside(daemon.profile(), daemon)) {
      Hash nowhere = client.sign(draft).id();
      var body = draft.body().toBuilder().setResumes(nowhere.bytes());
      Ticket ticket = client.sign(new Draft(body.build(), draft.chunks()));
      try (Retries.Claim claim = new Retries(daemon.profile().folder()).claim("orphan")) {
        claim.keep(ticket, new JobOptions(null, null, null, null, "lost"));
      }
      api.await(client.retry(ticket).hex());

      assertThat(api.save(Map.of("resume", "lost"), KEY, "orphan")).isEqualTo(ticket.id().hex());
    }
  }

  @Test
  void oneThreadsMistakeFailsNoOtherCallOfASharedClient() throws Exception {
    Path file = Files.writeString(folder.resolve("Fib.java"), SmallGrid.example("Fib"));
    Draft draft = Draft.of(JobPackage.prepare(file, List.of("7"), List.of(), grid.cache), "", 1);
    Hash endless = Hash.fromHex(api.save(job("Tree", "", "binary", 100_000, 20)));
    Daemon daemon = grid.daemons.getFirst();
    try (GridClient client = GridClient.inside(daemon.profile(), daemon)) {
      var end = new FutureTask<>(() -> client.result(endless, ChronoUnit.FOREVER.getDuration()));
      Thread follower = Thread.ofPlatform().start(end);
      eventually("it waits", () -> end.isDone() || follower.getState() == Thread.State.WAITING);
      RuntimeException full = new IllegalStateException("no room for the ticket");

      assertThatThrownBy(() ->
              client.submit(
                  draft,
                  _ -> {
                    throw full;
                  }))
          .isSameAs(full);
      assertThatThrownBy(() -> client.resolve(null)).isInstanceOf(RuntimeException.class);

      client.cancel(endless);
      assertThat(end.get().chain().hasEnded()).isTrue();
    } finally {
      api.post(200, "/v1/jobs/" + endless.hex() + "/cancel");
    }
  }

  @Test
  void aProfileHasOneServerAtATime() throws IOException {
    Profile member = grid.cooperative.join("twice");
    WebServer first = serveFor(member);
    assertThatThrownBy(() -> serveFor(member).close()).hasMessageContaining("already serves HTTP");
    assertThat(Access.read(member.folder())).isEqualTo(first.access());
    Path metricsToken = member.folder().resolve(Access.METRICS_TOKEN_FILE_NAME);
    String copied = Files.readString(metricsToken);

    first.close();
    try (WebServer second = serveFor(member)) {
      assertThat(metricsToken)
          .as("a scraper's copy outlasts a restart")
          .content()
          .isEqualTo(copied);
      first.close();
      assertThat(Access.read(member.folder())).isEqualTo(second.access());
    }
  }

  @Test
  void anInputMayBeNamedLikeAFoldersIcon() throws IOException {
    Map<String, Object> request = new HashMap<>(job("Fib", "", 3));
    request.put("inputs", Map.of("Icon\r", ""));
    api.await(api.save(request));
  }

  @Test
  void aNameMayLookLikeAnId() throws IOException {
    String name = "ab".repeat(32);
    String id = api.save(job("Fib", name, 3));
    assertThat(api.get(200, "/v1/jobs/" + name).get("id").asString()).isEqualTo(id);
  }

  @Test
  void aResultNamesTheConvictedMembersThatItMayRestOn() throws Exception {
    String id = api.save(job("Fib", "", 4));
    api.await(id);
    Daemon daemon = grid.daemons.getFirst();
    try (GridClient client = GridClient.inside(daemon.profile(), daemon)) {
      JobStatus clean = client.status(Hash.fromHex(id));
      Identity liar = daemon.profile().identity();
      Hash any = clean.chain().id();
      var proof =
          new Conviction(any, liar, liar.person(), any, List.of(), 1, 0, 0, 1, ByteString.EMPTY);
      var body = new ByteArrayOutputStream();

      Reply reply =
          new Values()
              .result(
                  new JobStatus(clean.chain(), clean.progress(), 0, 0, 0, List.of(proof)),
                  client,
                  it -> it);
      reply.body().writeTo(body);

      assertThat(reply.headers()).containsEntry("Quarry-Convicted", liar.ownerName());

      assertThat(body.toString(UTF_8)).contains("\"convicted\":[\"" + liar.ownerName() + "\"]");
    }
  }

  @Test
  void aKeyOutlastsTheReleaseThatSignedItsJob() throws Exception {
    retryAfterAnUpgrade(_ -> {});
  }

  @Test
  void alsoIfItsRootIsNowEncodedDifferently() throws Exception {
    retryAfterAnUpgrade(old -> old.getRootBuilder().setBody(ByteString.copyFromUtf8("older")));
  }

  @Test
  @ExpectedToFail(
      value = "what 0.4.0 stored does not tell another encoding from other items in a list",
      withExceptions = Problem.class)
  void andAlsoIfThatRootHoldsAList() throws Exception {
    retryWithAnotherRoot("Job[words=[...]]", "java-25.1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Job[words=[...]]",
        "Job[words=[2 elements]]",
        "Job[order=...]",
        "Job[text=aaa...",
        "Job[text=?]",
        "Job[text=null]",
        "Job[f=a lambda of Job]",
        "Job[a=x, b=y, b=z]"
      })
  void aTitleThatOtherArgumentsMayShareIsNotTakenForThem(String title) {
    assertThatThrownBy(() -> retryWithAnotherRoot(title, "java-25.1"))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("may be this one");
  }

  @Test
  void theSameBytesAreTheSameJobWhateverAnotherReleaseMakesOfThem() throws Exception {
    var body = Submission.Body.newBuilder().setTitle("Job[words=[...]]");
    Draft draft = new Draft(body.setRuntime(JobPackage.RUNTIME).build(), Map.of());
    body.setRuntime("java-25.1").getRootBuilder().setBody(ByteString.copyFromUtf8("older"));
    JobRecord.Builder old = JobRecord.newBuilder();
    old.getSubmissionBuilder().setBody(body);
    Ticket ticket = new Ticket(old.build(), Map.of());
    FirstTry request = new FirstTry(ticket.id(), "digest", Map.of("a é+", ticket.id()));
    try (Retries.Claim claim = new Retries(folder.resolve("repeated")).claim("k")) {
      claim.keep(ticket, new JobOptions(null, null, null, null, null), request);
      assertThat(claim.firstTry(ticket.id())).contains(request);
      assertThat(claim.repeated(draft, false)).extracting(Ticket::record).isEqualTo(old.build());
    }
  }

  @Test
  void norIsAnyTitleWithinOneRelease() {
    assertThatThrownBy(() -> retryWithAnotherRoot("Job[n=5]", JobPackage.RUNTIME))
        .hasMessageContaining("belongs to another job");
  }

  private static void retryWithAnotherRoot(String title, String storedRuntime) throws Exception {
    var body = Submission.Body.newBuilder().setTitle(title).setRuntime(JobPackage.RUNTIME);
    Draft draft = new Draft(body.build(), Map.of());
    body.setRuntime(storedRuntime).getRootBuilder().setBody(ByteString.copyFromUtf8("older"));
    JobRecord.Builder old = JobRecord.newBuilder();
    old.getSubmissionBuilder().setBody(body);
    try (Retries.Claim claim = new Retries(folder.resolve("titled")).claim(title)) {
      claim.keep(new Ticket(old.build(), Map.of()), new JobOptions(null, null, null, null, null));
      assertThat(claim.earlier(draft)).extracting(Ticket::record).isEqualTo(old.build());
    }
  }

  @Test
  void aKeyOutlastsADateThatLeapsAhead() throws Exception {
    Path profile = folder.resolve("leapt");
    Ticket ticket = new Ticket(JobRecord.getDefaultInstance(), Map.of());
    JobOptions options = new JobOptions(null, null, null, null, null);
    try (Retries.Claim first = new Retries(profile).claim("first")) {
      first.keep(ticket, options);
      for (File file : profile.resolve(Retries.FOLDER_NAME).toFile().listFiles()) {
        Files.setLastModifiedTime(file.toPath(), FileTime.fromMillis(0));
      }
      try (Retries.Claim afterARestart = new Retries(profile).claim("second")) {
        afterARestart.keep(ticket, options);
      }
      assertThat(first.signed()).isNotNull();
    }
  }

  private static void retryAfterAnUpgrade(Consumer<Submission.Body.Builder> change)
      throws Exception {
    Path file = Files.writeString(folder.resolve("Fib.java"), SmallGrid.example("Fib"));
    Draft draft = Draft.of(JobPackage.prepare(file, List.of("5"), List.of(), grid.cache), "", 1);
    JobRecord.Builder old = JobRecord.newBuilder();
    old.getSubmissionBuilder()
        .setBody(draft.body().toBuilder().clearRuntime().setRuntimeVersion(25002));
    change.accept(old.getSubmissionBuilder().getBodyBuilder());
    try (Retries.Claim claim = new Retries(folder.resolve("upgraded")).claim("k")) {
      claim.keep(
          new Ticket(old.build(), draft.chunks()), new JobOptions(null, null, null, null, null));
      assertThat(claim.earlier(draft)).extracting(Ticket::record).isEqualTo(old.build());
    }
  }

  @Test
  void aRunningJobShowsItsHoldersAndOnlyItsOwnerCancelsIt() throws IOException {
    String id = api.save(job("Tree", "", "binary", 100_000, 20));
    String path = "/v1/jobs/" + id;
    eventually("a part is lent", () -> api.get(200, path).at("/parts/0/holder").has("owner"));
    api.get(202, path + "/result?wait=0.1");
    api.get(404, path + "/value");
    try (WebServer other = grid.serve(1)) {
      new Caller(other).post(403, path + "/cancel");
    }
    assertThat(api.post(200, path + "/cancel").get("state").asString()).isEqualTo("cancelled");
  }

  @ParameterizedTest
  @CsvSource({"Tsp, 60 1, '\\d+, at Route.*'", "Score, 7 7 -, 'a score of -?\\d+ to \\d+'"})
  void aSearchShowsItsBestSoFarAndKeepsItWhenCancelled(String example, String args, String best)
      throws IOException {
    String path = "/v1/jobs/" + api.save(job(example, "", (Object[]) args.split(" ", -1)));
    eventually("there is a best", () -> api.get(200, path).has("provisional_best"));
    assertThat(api.get(200, path).get("provisional_best").asString()).matches(best);
    api.post(200, path + "/cancel");
    JsonNode ended = api.get(200, path);
    assertThat(ended.get("state").asString()).isEqualTo("cancelled");
    assertThat(ended.path("provisional_best").asString()).matches(best);
  }

  @Test
  void aSearchThatHasItsAnswerShowsNothingProvisional() throws IOException {
    String id = api.save(job("Score", "", 5, 4, "-"));
    assertThat(api.await(id).get("value").asInt()).isZero();
    assertThat(api.get(200, "/v1/jobs/" + id).has("provisional_best")).isFalse();
  }

  @Test
  void aCancelledJobResumesWithOrWithoutItsFiles() throws IOException {
    Map<String, Object> job = new HashMap<>(job("Tree", "long", "binary", 100_000, 20));
    job.putAll(Map.of("priority", -3, "memory", "0.25 GB"));
    String first = api.save(job);
    assertThat(api.submit(422, Map.of("resume", first)).toString()).contains("still running");
    api.post(200, "/v1/jobs/" + first + "/cancel");
    String second = api.save(Map.of("resume", "long", "priority", 0), KEY, "resumed");
    for (String same : List.of("long", first)) {
      assertThat(api.save(Map.of("resume", same, "priority", 0), KEY, "resumed")).isEqualTo(second);
    }
    JsonNode status = api.get(200, "/v1/jobs/" + second);
    assertThat(List.of("resumes", "name", "priority", "memory_mib"))
        .map(key -> status.get(key).asString())
        .containsExactly(first, "long", "0", "256");
    api.post(200, "/v1/jobs/" + second + "/cancel");
    job.put("resume", second);
    api.post(200, "/v1/jobs/" + api.save(job) + "/cancel");
    job.put("args", List.of("binary", 5, 20));
    assertThat(api.submit(422, job).toString()).contains("arguments");
    assertThat(api.submit(400, Map.of("resume", first, "memory", 512)).toString()).contains("512m");
  }

  @Test
  void aLargeCancelledJobGivesItsRoomBackAndNeedsItsFilesToResume() throws IOException {
    Map<String, Object> job = new HashMap<>(job("Tree", "", "binary", 100_000, 20));
    job.put("inputs", Map.of("zeros", base64(new byte[17 << 20])));
    String id = api.save(job);
    api.post(200, "/v1/jobs/" + id + "/cancel");
    assertThat(api.submit(422, Map.of("resume", id)).toString()).contains("no longer have");
  }

  @Test
  void theTimeLeftComesFromTheJobsPaceUnlessItStandsStill() throws IOException {
    Hash id = Hash.fromHex(api.save(job("Tree", "", "binary", 100_000, 20)));
    Daemon daemon = grid.daemons.getFirst();
    try (GridClient client = GridClient.inside(daemon.profile(), daemon)) {
      Chain chain = client.status(id).chain();
      client.cancel(id);
      Progress quarter =
          Progress.newBuilder().setWorkDone(25_000).setWorkPerSecond(25_000 / 60.0).build();
      assertThat(JobTimes.of(new JobStatus(chain, quarter, 3)).left()).hasMinutes(3);
      Progress leaping =
          quarter.toBuilder().setMsSinceProgress(40_000).setLongestStepMicros(45_000_000).build();
      assertThat(JobTimes.of(new JobStatus(chain, leaping, 3)).left()).hasMinutes(3);
      Progress all = quarter.toBuilder().setWorkDone(100_000).build();
      assertThat(JobTimes.of(new JobStatus(chain, all, 3)).fractionDone()).isEqualTo(0.99);
      assertThat(
              List.of(
                  new JobStatus(chain, quarter, 1),
                  new JobStatus(chain, quarter.toBuilder().clearWorkPerSecond().build(), 3),
                  new JobStatus(chain, all, 3),
                  new JobStatus(chain, quarter.toBuilder().setMsSinceProgress(40_000).build(), 3),
                  new JobStatus(chain, quarter.toBuilder().setWorkDone(Double.NaN).build(), 3)))
          .allMatch(status -> JobTimes.of(status).left() == null);
    }
  }

  @Test
  void aJobsProfileIsReadWhileItRunsAndAfterItsEnd() throws IOException {
    String path = "/v1/jobs/" + api.save(job("Tree", "", "binary", 100_000, 20));
    eventually("work is done", () -> api.get(200, path + "/profile").get("work_s").asDouble() > 1);
    api.post(200, path + "/cancel");
    JsonNode ended = api.get(200, path + "/profile");
    assertThat(ended.get("state").asString()).isEqualTo("cancelled");
    assertThat(ended.get("work_s").asDouble()).isPositive();
    assertThat(api.get(200, path + "/profile")).isEqualTo(ended);
  }

  @Test
  void oneKeyIsOneJobAtOnceAndAfterARestart() throws IOException {
    Profile member = grid.cooperative.join("retrier");
    Map<String, Object> job = job("Fib", "", 5);
    List<String> ids;
    try (WebServer first = serveFor(member)) {
      ids =
          Stream.of(1, 2, 3).parallel().map(_ -> new Caller(first).save(job, KEY, "../k")).toList();
      new Caller(first).await(ids.getFirst());
    }
    try (WebServer second = serveFor(member)) {
      Caller again = new Caller(second);
      assertThat(ids).containsOnly(again.save(job, KEY, "../k"));
      again.submit(409, job("Fib", "", 6), KEY, "../k");
      assertThat(again.get(200, "/v1/jobs").get("total").asInt()).isOne();
    }
    assertThat(DataFolder.erase(member.folder())).isEmpty();
  }

  @Test
  void aJobIsRewrittenOnceThoughItsServerRestarts(@TempDir Path cache) throws IOException {
    Profile member = grid.cooperative.join("rewriter");
    Set<Object> files = new HashSet<>();
    for (int n = 5; n <= 6; n++) {
      try (WebServer own =
          WebServer.start(grid.daemons.getFirst(), member, WebServer.LOOPBACK, cache)) {
        new Caller(own).save(job("Fib", "", n));
      }
      try (var kept = Files.newDirectoryStream(cache, "*.rewritten")) {
        for (Path file : kept) {
          files.add(List.of(file, Files.getLastModifiedTime(file)));
        }
      }
    }
    assertThat(files).hasSize(1);
  }

  @Test
  void slowUploadsHoldUpNoSmallJobAndMakeNoSavedOneBusy() throws IOException {
    Map<String, Object> small = job("Fib", "", 5);
    Map<String, Object> large = new HashMap<>(small);
    large.put("inputs", Map.of("zeros", base64(new byte[1 << 20])));
    try (WebServer own = serveFor(grid.cooperative.join("crowded"))) {
      Caller caller = new Caller(own);
      String id = caller.save(large, KEY, "large");
      int port = URI.create(own.access().url()).getPort();
      try (Socket slow = new Socket(WebServer.LOOPBACK.resolve().getAddress(), port)) {
        String head =
            "POST /v1/jobs HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n{"
                .formatted(own.access().token(), Upload.MAX_BYTES);
        // More than the sockets hold, so the peer has begun to read it when this returns.
        slow.getOutputStream().write((head + " ".repeat(Upload.MAX_BYTES / 2)).getBytes(UTF_8));
        caller.save(small);
        caller.submit(
            503, Map.of("sources", Map.of("Big.java", BIG_ROOT), "args", List.of(2 << 20)));
        assertThat(caller.submit(504, large, KEY, "large").get("id").asString()).isEqualTo(id);
      }
      assertThat(caller.save(large, KEY, "large")).isEqualTo(id);
    }
  }

  @Test
  void aDiskThatTakesNoUploadMakesThePeerBusyAndRefusesNoJob() throws IOException {
    Path notAFolder = Files.createFile(folder.resolve("not a folder"));
    Upload upload =
        Upload.read(new ByteArrayInputStream(Json.write(job("Fib", "", 5)).getBytes(UTF_8)));
    try (Packager packager = new Packager(notAFolder, grid.cache)) {
      assertThatThrownBy(
              () -> packager.prepare(upload, new InputPacker(), new UploadRoom().share()))
          .isInstanceOfSatisfying(
              Problem.class, it -> assertThat(it.reply().status()).isEqualTo(503));
    }
  }

  @Test
  void aGridWithTooFewPeersSaysBusy() throws Exception {
    Profile alone = TestCooperative.in(folder).join("alone");
    try (Daemon daemon =
            Daemon.start(alone.folder(), DaemonOptions.dedicated(WebServer.LOOPBACK, 0));
        WebServer lonely = WebServer.start(daemon, alone, WebServer.LOOPBACK, grid.cache)) {
      JsonNode busy = new Caller(lonely).submit(503, job("Fib", "", 1));
      assertThat(busy.get("retry_after_s").asInt()).isPositive();

      // While one try compiles, the other waits for the key, and could still save the job.
      Map<String, Object> job = job("Fib", "", 2);
      Callable<Integer> send =
          () -> new Caller(lonely).send("POST", "/v1/jobs", Json.write(job), KEY, "k").statusCode();
      try (ExecutorService tries = Executors.newVirtualThreadPerTaskExecutor()) {
        assertThat(tries.invokeAll(List.of(send, send)))
            .map(Future::resultNow)
            .containsExactlyInAnyOrder(504, 503);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          400 | ''                                            | must be a JSON object
          400 | {"sources": {"A.java": "x"                    | not the JSON of a job
          400 | {"source": "x"}                               | "source" is none of
          400 | {"args": [1]}                                 | needs a file
          400 | {"args": [[1]]}                               | each of args
          400 | {"collusion": 99999999999}                    | out of range
          400 | {"collusion": "1"}                            | from 0 to 8
          400 | {"sources": {"../A.java": ""}}                | not a path such as
          400 | {"sources": {"/A.java": ""}}                  | not a path such as
          400 | {"sources": {"A.java": "", "a.java/B.java": ""}} | clash
          400 | {"jars": {"a.jar": "not base 64!"}}           | base64
          422 | {"jars": {"a.jar": "AAAA"}}                   | a.jar is not a sound jar
          422 | {"sources": {"é/A.java": "class A { x }"}}    | é/A.java:1: error
          """)
  void aBadSubmissionIsToldWhy(int status, String body, String reason) {
    assertThat(api.submit(status, body).get("message").asString()).contains(reason);
  }

  @Test
  void aJarCannotNameThisMachinesFilesAsItsLibraries() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    String local = Files.createFile(folder.resolve("private.jar")).toString();
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, local);
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    new JarOutputStream(jar, manifest).close();
    JsonNode refusal = api.submit(422, Map.of("jars", Map.of("a.jar", base64(jar.toByteArray()))));
    assertThat(refusal.get("message").asString()).contains("which was not sent");
  }

  @Test
  void aConstructorThatExhaustsMemoryCostsOnlyItsOwnRequest() throws IOException {
    String source =
        """
        import quarry.api.*;
        public record Hog() implements Task<Integer> {
          public Hog { long[][] all = new long[9][]; for (int i = 0; i < 9; i++) all[i] = new long[60_000_000]; }
          public Step<Integer> run() { return Step.done(1); }
        }
        """;
    JsonNode refusal = api.submit(422, Map.of("sources", Map.of("Hog.java", source)));
    assertThat(refusal.get("message").asString()).contains("too much memory");
    assertThat(api.await(api.save(job("Fib", "", 2))).get("value").asInt()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | GET /v1/grid              | localhost:9          | Origin: http://localhost:9
          200 | HEAD /                    | [::1]                | Accept: */*
          403 | GET /v1/grid              | rebound.example      | Accept: */*
          403 | GET /                     | 127.0.0.1.example:80 | Accept: */*
          403 | POST /v1/machine/pause    | localhost:9          | Origin: http://localhost:8
          403 | POST /v1/machine/pause    | localhost:9          | Origin: null
          403 | OPTIONS /v1/jobs          | localhost:9          | Origin: https://site.example
          404 | GET /../machine.key       | localhost            | Accept: */*
          405 | GET /v1/machine/pause     | localhost            | Accept: */*
          400 | GET /v1/peers?limit=-1    | localhost            | Accept: */*
          400 | GET /v1/peers?limt=1      | localhost            | Accept: */*
          400 | GET /v1/jobs/x/result?wait=NaN | localhost       | Accept: */*
          411 | POST /v1/jobs             | localhost            | Accept: */*
          413 | POST /v1/jobs             | localhost            | Content-Length: 104857601
          """)
  void theGuardAndTheLimitsHold(int status, String line, String host, String header)
      throws IOException {
    URI url = URI.create(server.access().url());
    try (Socket socket = new Socket(WebServer.LOOPBACK.resolve().getAddress(), url.getPort())) {
      String request =
          "%s HTTP/1.1\r\nHost: %s\r\n%s\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n"
              .formatted(line, host, header, server.access().token());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 " + status)
          .contains("default-src 'none'")
          .doesNotContainIgnoringCase("Access-Control");
    }
  }

  @Test
  void theTokenIsInOneFileThatOnlyItsUserReads() throws IOException {
    api.send("GET", "/v1/grid?token=" + server.access().token(), "");
    Path profile = grid.daemons.getFirst().profile().folder();
    Path token = profile.resolve(Access.TOKEN_FILE_NAME);
    assertThat(Access.read(profile)).isEqualTo(server.access());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(token)))
        .isEqualTo("rw-------");
    assertThat(grid.daemons.getFirst().metrics().events().toString())
        .doesNotContain(server.access().token());
  }

  @Test
  void peersComeInPagesAndMetricsAsPrometheusText() {
    assertThat(api.get(200, "/v1/grid").at("/campuses/0/peers").asInt()).isEqualTo(3);
    assertThat(api.get(200, "/v1/usage").get("peers_reporting").asInt()).isEqualTo(3);
    assertThat(api.get(200, "/v1/overview").get("peers_reporting").asInt()).isEqualTo(3);
    assertThat(api.get(200, "/v1/peers?offset=1&limit=1").findValuesAsString("owner"))
        .containsExactly("owner1");
    assertThat(api.get(200, "/v1/peers?campus=south").get("total").asInt()).isZero();
    // The gauge is set at each tick of the gossip, so it trails the list.
    eventually(
        "three members",
        () -> api.send("GET", "/metrics", "").body().contains("\nquarry_members_alive 3.0\n"));
    assertThat(api.send("GET", "/metrics", "").body())
        .contains("# TYPE quarry_net_bytes_sent_total counter");
  }

  @Test
  void everyAlarmHasAnAlertRule() throws IOException {
    String rules = Files.readString(Path.of(System.getProperty("quarry.root"), "docs/alerts.yml"));
    assertThat(
            Pattern.compile("alarm=~?\"([^\"]+)")
                .matcher(rules)
                .results()
                .flatMap(it -> Stream.of(it.group(1).split("\\|"))))
        .containsExactlyInAnyOrderElementsOf(Alarms.MEANINGS.keySet());
  }

  @Test
  void everyAlarmOfTheManualIsScrapedFromTheStartWithATokenThatOpensNothingElse()
      throws IOException {
    String bearer = "Bearer " + Access.forMetrics(grid.daemons.getFirst().profile().folder());
    String manual =
        Files.readString(Path.of(System.getProperty("quarry.root"), "docs/operating.md"));
    List<String> alarms =
        manual
            .substring(manual.indexOf("## Alarms"), manual.indexOf("## Disks"))
            .lines()
            .filter(line -> line.startsWith("| `"))
            .flatMap(line -> Pattern.compile("[a-z_]+").matcher(line.split("\\|", -1)[1]).results())
            .map(name -> "# HELP quarry_" + name.group() + "_total ")
            .toList();
    assertThat(alarms).hasSizeGreaterThan(20);
    assertThat(api.send("GET", "/metrics", "", "Authorization", bearer).body()).contains(alarms);
    assertThat(api.send("POST", "/v1/machine/pause", "", "Authorization", bearer).statusCode())
        .isEqualTo(401);
  }

  @Test
  void aPauseFreesTheSlotsUntilResumed() {
    assertThat(api.post(200, "/v1/machine/pause?seconds=3600").get("paused").asBoolean()).isTrue();
    eventually("no slots", () -> api.get(200, "/v1/machine").get("slots").asInt() == 0);
    assertThat(api.post(200, "/v1/machine/resume").get("paused").asBoolean()).isFalse();
    eventually("a slot", () -> api.get(200, "/v1/machine").get("slots").asInt() == 1);
  }

  @Test
  void theManualsJavaExamplePrintsItsAnswer() throws Exception {
    String manual = Files.readString(SmallGrid.ROOT.resolve("docs/clients.md"));
    Path source = folder.resolve("CountQueens.java");
    Files.writeString(source, manual.split("```java\n", 2)[1].split("```", 2)[0]);
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                source.toString(),
                grid.cooperative.join("reader").folder().toString(),
                grid.cache.toString())
            .directory(SmallGrid.ROOT.toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8)).endsWith("92\n");
  }

  private static InputStream openResult(String id) throws IOException {
    URLConnection reply =
        URI.create(server.access().url() + "/v1/jobs/" + id + "/result").toURL().openConnection();
    reply.setRequestProperty("Authorization", "Bearer " + server.access().token());
    return reply.getInputStream();
  }

  private static WebServer serveFor(Profile member) throws IOException {
    return WebServer.start(grid.daemons.getFirst(), member, WebServer.LOOPBACK, grid.cache);
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** A process's own information holds only the start of a long command line. */
  private static boolean isValueWriter(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"))
          .contains(ValueWriter.class.getName());
    } catch (IOException ended) {
      return false;
    }
  }
}
