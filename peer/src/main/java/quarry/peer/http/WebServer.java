package quarry.peer.http;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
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

  private final HttpPort port;
  private final Path folder;
  private final Path cache;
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
    return start(daemon, member, listen, cache, WebServer::membersOf);
  }

  static WebServer start(
      Daemon daemon, Profile member, Address listen, Path cache, Function<Peer, Members> members)
      throws IOException {
    FolderLock lock = lock(member);
    try {
      Access.withdraw(member.folder());
      return new WebServer(daemon, member, new HttpPort(listen), cache, members, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Gives the port and the token to a server of the peer that has taken this one's place. Until
   * then every request gets "no answer". This server is closed, even if that fails.
   */
  public synchronized WebServer handOver(Daemon next, Profile member) throws IOException {
    closeAllButThePort();
    FolderLock nextLock = null;
    try {
      nextLock = lock(member);
      return new WebServer(next, member, port, cache, WebServer::membersOf, nextLock);
    } catch (IOException | RuntimeException e) {
      try (port;
          FolderLock _ = nextLock) {
        throw e;
      }
    }
  }

  private static FolderLock lock(Profile member) throws IOException {
    return FolderLock.acquire(
        member.folder(),
        LOCK_FILE_NAME,
        "another peer already serves HTTP for " + member.folder() + "; stop it, or add --no-http");
  }

  private static Members membersOf(Peer peer) {
    return peer.membership().members();
  }

  private WebServer(
      Daemon daemon,
      Profile member,
      HttpPort port,
      Path cache,
      Function<Peer, Members> members,
      FolderLock lock)
      throws IOException {
    this.lock = lock;
    this.port = port;
    this.cache = cache;
    folder = member.folder();
    campuses = new Campuses(daemon.profile());
    GridRoutes grid = new GridRoutes(daemon, members, campuses, new LivePeers(daemon, members));
    jobs = new JobRoutes(daemon, member, cache, grid);
    Stream.of(jobs.routes(), grid.routes(), new MachineRoutes(daemon, member).routes())
        .flatMap(List::stream)
        .forEach(route -> routes.add(Restarts.guard(daemon, route)));
    routes.addAll(Resources.routes());
    try {
      Guard guard = new Guard(port.hostName, port.access.token(), Access.forMetrics(folder));
      port.serve(new Router(guard, routes, daemon.metrics()));
      port.access.write(folder);
    } catch (IOException e) {
      port.close();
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
    return port.access;
  }

  List<Route> routes() {
    return routes;
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      port.close();
      Access.withdraw(folder);
      closeAllButThePort();
    }
  }

  private void closeAllButThePort() {
    closed = true;
    watcher.interrupt();
    campuses.save();
    jobs.close();
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
