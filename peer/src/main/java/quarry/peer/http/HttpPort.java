package quarry.peer.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import quarry.peer.keys.Address;

/** A listening socket and its token. They outlast the restarts of a peer within its process. */
final class HttpPort implements AutoCloseable {
  final String hostName;
  final Access access;
  private final HttpServer server;
  private volatile HttpHandler handler = HttpExchange::close;
  private boolean isStarted;

  HttpPort(Address listen) throws IOException {
    server = WebServer.bind(listen);
    hostName = listen.host();
    InetSocketAddress bound = server.getAddress();
    String host = bound.getAddress().isAnyLocalAddress() ? WebServer.LOOPBACK.host() : hostName;
    access = Access.create(new Address(host, bound.getPort()));
    server.createContext("/", exchange -> handler.handle(exchange));
  }

  /** From the next request on. */
  void serve(HttpHandler next) {
    handler = next;
    if (!isStarted) {
      isStarted = true;
      server.start();
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
