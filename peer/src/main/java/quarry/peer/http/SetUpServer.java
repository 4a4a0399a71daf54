package quarry.peer.http;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import quarry.peer.Metrics;
import quarry.peer.keys.Address;

/**
 * The page of a machine that has no peer running. It has the guard of the peer's own server, and a
 * token of its own.
 */
public final class SetUpServer implements AutoCloseable {
  private static final int MAX_INVITATION_BYTES = 8 << 20;

  /** What the page sets up. The message of an IOException is shown to the volunteer. */
  public interface Machine {
    Map<String, Object> describe() throws IOException;

    /** Joins unless the invitation is empty, and starts the peer. */
    Map<String, Object> start(byte[] invitation) throws IOException, InterruptedException;
  }

  private final Machine machine;
  private final HttpServer server;
  private final Access access;
  private final CountDownLatch started = new CountDownLatch(1);
  private final AtomicBoolean isWatched = new AtomicBoolean();

  public SetUpServer(Machine machine) throws IOException {
    this.machine = machine;
    server = WebServer.bind(WebServer.LOOPBACK);
    String host = WebServer.LOOPBACK.host();
    access = Access.create(new Address(host, server.getAddress().getPort()));
    List<Route> routes = new ArrayList<>(Resources.setUpRoutes());
    routes.add(Route.get("/v1/setup", _ -> describe()));
    routes.add(Route.post("/v1/setup", this::start));
    server.createContext(
        "/", new Router(new Guard(host, access.token()), routes, new Metrics(System.err::println)));
    server.start();
  }

  public Access access() {
    return access;
  }

  /** True once the peer runs. False once no page has been open for so long. */
  public boolean awaitStart(Duration unwatched) throws InterruptedException {
    while (!started.await(unwatched.toMillis(), TimeUnit.MILLISECONDS)) {
      if (!isWatched.getAndSet(false)) {
        return false;
      }
    }
    return true;
  }

  private Reply describe() throws IOException {
    isWatched.set(true);
    return Reply.json(machine.describe());
  }

  private synchronized Reply start(Request request) throws InterruptedException {
    if (request.contentLength() > MAX_INVITATION_BYTES) {
      throw new Problem(Problem.Kind.TOO_LARGE, "that is too large to be an invitation");
    }
    try {
      byte[] invitation = request.exchange().getRequestBody().readAllBytes();
      return Reply.streamedJson(200, machine.start(invitation), started::countDown);
    } catch (IOException e) {
      throw Problem.of(Problem.Kind.REFUSED, e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
