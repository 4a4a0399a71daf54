package quarry.peer.http;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import quarry.core.Peer;
import quarry.core.members.Members;
import quarry.peer.Daemon;
import quarry.peer.disk.FolderLock;
import quarry.peer.keys.Address;
import quarry.peer.keys.Profile;

/** A peer's HTTP API and page. Until the first request it costs a socket and a few idle threads. */
public final class WebServer implements AutoCloseable {
  /** A free port, so that any number of peers can share a machine. */
  public static final Address LOOPBACK = new Address("127.0.0.1", 0);

  /** A profile has one folder for uploads, one set of keys and one token, so it has one server. */
  public static final String LOCK_FILE_NAME = "http.lock";

  private static final int MAX_CONNECTIONS = 512;

  static {
    // The JDK's server takes its settings only in this way, once.
    // Without the first, Nagle's algorithm holds a reply of 20 KB back for 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(32 << 10));
    // Seconds for a request to arrive, so that a stalled sender frees its place.
    System.setProperty("sun.net.httpserver.maxReqTime", "120");
    // A sender that is still uploading when it is refused would see a reset, not the reason.
    System.setProperty("sun.net.httpserver.drainAmount", Long.toString(4L * Upload.MAX_BYTES));
  }

  private final HttpServer server;
  private final Path folder;
  private final Access access;
  private final JobRoutes jobs;
  private final Thread watcher;
  private final Campuses campuses;
  private final List<Route> routes = new ArrayList<>();
  private final FolderLock lock;
  private boolean closed;

  /**
   * Serves for a member, whose keys sign the jobs and whose folder gets the {@link Access} files.
   *
   * @param cache keeps compiled jobs
   */
  public static WebServer start(Daemon daemon, Profile member, Address listen, Path cache)
      throws IOException {
    return start(daemon, member, listen, cache, peer -> peer.membership().members());
  }

  static WebServer start(
      Daemon daemon, Profile member, Address listen, Path cache, Function<Peer, Members> members)
      throws IOException {
    FolderLock lock =
        FolderLock.acquire(
            member.folder(),
            LOCK_FILE_NAME,
            "another peer already serves HTTP for "
                + member.folder()
                + "; stop it, or add --no-http");
    try {
      return new WebServer(daemon, member, listen, cache, members, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private WebServer(
      Daemon daemon,
      Profile member,
      Address listen,
      Path cache,
      Function<Peer, Members> members,
      FolderLock lock)
      throws IOException {
    this.lock = lock;
    folder = member.folder();
    Access.withdraw(folder);
    String metricsToken = Access.forMetrics(folder);
    server = bind(listen);
    InetSocketAddress bound = server.getAddress();
    String host = bound.getAddress().isAnyLocalAddress() ? LOOPBACK.host() : listen.host();
    access = Access.create(new Address(host, bound.getPort()));
    campuses = new Campuses(daemon.profile());
    GridRoutes grid = new GridRoutes(daemon, members, campuses, new LivePeers(daemon, members));
    jobs = new JobRoutes(daemon, member, cache, grid);
    routes.addAll(jobs.routes());
    routes.addAll(grid.routes());
    routes.addAll(new MachineRoutes(daemon, member).routes());
    routes.addAll(Resources.routes());
    Guard guard = new Guard(listen.host(), access.token(), metricsToken);
    server.createContext("/", new Router(guard, routes, daemon.metrics()));
    server.start();
    try {
      access.write(folder);
    } catch (IOException e) {
      server.stop(0);
      throw e;
    }
    watcher = Thread.startVirtualThread(grid::watchCampuses);
  }

  static HttpServer bind(Address listen) throws IOException {
    try {
      HttpServer server = HttpServer.create(listen.resolve(), MAX_CONNECTIONS);
      server.setExecutor(Thread::startVirtualThread);
      return server;
    } catch (IOException e) {
      throw new IOException("cannot serve HTTP on " + listen + ": " + e.getMessage(), e);
    }
  }

  public Access access() {
    return access;
  }

  List<Route> routes() {
    return routes;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    server.stop(0);
    watcher.interrupt();
    campuses.save();
    jobs.close();
    Access.withdraw(folder);
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
