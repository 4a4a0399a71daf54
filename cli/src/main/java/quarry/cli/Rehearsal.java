package quarry.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import quarry.cli.grid.Examples;
import quarry.cli.grid.SmallCharter;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.Hooks;
import quarry.peer.client.Json;
import quarry.peer.http.Access;
import quarry.peer.http.WebServer;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.runtime.confine.SelfTest;
import quarry.runtime.job.RewriteCache;
import quarry.runtime.sandbox.support.StepThread;
import quarry.runtime.worker.WarmUp;

/**
 * Runs once after a build: a worker's first job, two peers, HTTP and the common commands in one
 * JVM, which lists the classes that they load. The peers' workers list theirs in the named folder.
 * The caller deletes that afterwards, as Windows deletes no database that is open.
 */
public final class Rehearsal {
  private static final Duration LIMIT = Duration.ofSeconds(40);

  /** Each is an example and its arguments. Between them they use most of the engine. */
  private static final List<String> WORKERS_JOBS =
      List.of("Queens 7", "Diamond 100000", "Integrate 30 1e-6", "ConnectFour 4 4", "Tsp 8 1");

  private Rehearsal() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Files.createDirectory(Path.of(args[0]));
    Thread worker = new StepThread(WarmUp::run, "warm-up");
    worker.start();
    worker.join(LIMIT);
    var _ = SelfTest.around(() -> "", Files.createFile(folder.resolve("scratch")));
    Thread.ofPlatform().daemon().start(() -> rehearse(folder)).join(LIMIT);
    endWorkers();
    System.exit(Exit.OK);
  }

  /** A worker that is asked to end also lists the calls and lambdas that it has linked. */
  private static void endWorkers() {
    List<ProcessHandle> workers = ProcessHandle.current().children().toList();
    workers.forEach(ProcessHandle::destroy);
    workers.forEach(
        worker -> worker.onExit().orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS).join());
  }

  private static void rehearse(Path folder) {
    try {
      Cooperative cooperative =
          Cooperative.create(folder, "rehearsal", charter -> SmallCharter.fit(charter, 2));
      Daemon daemon = start(invite(cooperative, "first"), folder.resolve("first"));
      cooperative.setContacts(List.of(new Contact(daemon.address(), null)));
      Invitation invitation = invite(cooperative, "second");
      start(invitation, folder.resolve("second"));
      String profile = "--profile=" + invitation.join(folder.resolve("client")).folder();
      String via = "--via=" + daemon.address();
      String job = Examples.extract("Queens", folder).toString();
      run("run", job, "--", "6");
      run("submit", "--help");
      run("peers", profile, via);
      // Long enough to be lent, and to have its ledger stored.
      String tree = Examples.extract("Tree", folder).toString();
      run("submit", tree, profile, via, "--name=first", "--json", "--", "binary", "8", "30");
      run("status", "first", profile, via);
      run("result", "first", profile, via);
      run("result", "first", profile, via, "--partial", "--json");
      run("cancel", "first", profile, via, "--json");
      run("list", profile, via);
      submitOverHttp(daemon, job, folder);
      for (String line : WORKERS_JOBS) {
        List<String> words = new ArrayList<>(List.of(line.split(" ", -1)));
        String source = Examples.extract(words.removeFirst(), folder).toString();
        words.addAll(0, List.of("submit", source, profile, via, "--"));
        run(words.toArray(String[]::new));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By hand, since the JDK's client would fill the archive with classes that no command loads. */
  private static void submitOverHttp(Daemon daemon, String job, Path folder) throws IOException {
    try (WebServer web = WebServer.start(daemon, daemon.profile(), WebServer.LOOPBACK, folder)) {
      Map<String, String> sources = Map.of("Queens.java", Files.readString(Path.of(job)));
      String body = Json.write(Map.of("sources", sources, "args", List.of(5), "name", "second"));
      ask(web.access(), "POST /v1/jobs", body);
      ask(web.access(), "GET /v1/jobs/second/result?wait=10", "");
      ask(web.access(), "GET /v1/jobs/second", "");
      ask(web.access(), "GET /v1/machine", "");
    }
  }

  private static void ask(Access access, String line, String body) throws IOException {
    URI url = URI.create(access.url());
    String request =
        """
        %s HTTP/1.0\r
        Host: %s\r
        Authorization: Bearer %s\r
        Idempotency-Key: rehearsal\r
        Content-Length: %d\r
        \r
        %s\
        """
            .formatted(line, url.getAuthority(), access.token(), body.getBytes(UTF_8).length, body);
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.getInputStream().transferTo(System.err);
    }
  }

  private static Invitation invite(Cooperative cooperative, String name) throws IOException {
    return cooperative.invite(name, "here", true, Instant.now().plus(Duration.ofDays(365)));
  }

  private static Daemon start(Invitation invitation, Path folder) throws IOException {
    Hooks listing =
        new Hooks() {
          @Override
          public List<String> workerFlags() {
            // The rewriter shares their archive, so they rewrite one job themselves.
            return List.of(
                "-D" + WarmUp.PROPERTY + "=true",
                "-XX:DumpLoadedClassList=" + folder.resolveSibling("worker-%p.classes"));
          }
        };
    return Daemon.start(
        invitation.join(folder).folder(),
        DaemonOptions.dedicated(new Address("127.0.0.1", 0), 1).with(listing));
  }

  private static void run(String... args) {
    PrintWriter silent = new PrintWriter(Writer.nullWriter());
    new RewriteCache(UserFolders.cache())
        .serve(() -> Quarry.run(silent, Quarry.utf8(System.err), args));
  }
}
