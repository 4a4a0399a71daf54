package quarry.peer.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import quarry.core.kernel.Monitor;
import quarry.peer.client.GridException;
import quarry.peer.http.Problem.Kind;
import quarry.peer.keys.DiskWait;

/** Takes a request past the guard to its route, and turns every failure into a status. */
record Router(Guard guard, List<Route> routes, Monitor monitor, Duration stallLimit)
    implements HttpHandler {
  /** A reader that takes nothing for so long gives up its place among the connections. */
  private static final Duration STALL_LIMIT = Duration.ofMinutes(2);

  Router(Guard guard, List<Route> routes, Monitor monitor) {
    this(guard, routes, monitor, STALL_LIMIT);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    Reply reply = answer(exchange);
    try {
      monitor.count("http_replies_" + reply.status() / 100 + "xx", 1);
      Guard.REPLY_HEADERS.forEach(exchange.getResponseHeaders()::set);
      reply.headers().forEach(exchange.getResponseHeaders()::set);
      exchange.getResponseHeaders().set("Content-Type", reply.type());
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(reply.status(), hasBody ? reply.length() : -1);
      if (hasBody) {
        OutputStream out = new WatchedOutput(exchange.getResponseBody(), stallLimit, () -> true);
        reply.body().writeTo(out);
        // Closing first reads whatever is left of a refused upload.
        out.flush();
      }
      // Not after a failure: the server then breaks the connection, so that no cut body passes.
      exchange.close();
    } finally {
      reply.sent().run();
    }
  }

  private Reply answer(HttpExchange exchange) {
    try {
      return route(exchange);
    } catch (Problem problem) {
      return problem.reply();
    } catch (GridException e) {
      return explain(e).reply();
    } catch (InterruptedException e) {
      return new Problem(Kind.NO_ANSWER, "the peer is stopping").reply();
    } catch (DiskWait.Overdue e) {
      return new Problem(Kind.NO_ANSWER, String.valueOf(e.getMessage())).reply();
    } catch (IOException e) {
      return new Problem(Kind.INTERNAL, e.toString()).reply();
    } catch (RuntimeException | StackOverflowError bug) {
      StringWriter trace = new StringWriter();
      bug.printStackTrace(new PrintWriter(trace));
      monitor.event("peer_bugs", trace.toString());
      return new Problem(Kind.INTERNAL, "a bug in the peer; its log has the details").reply();
    }
  }

  static Problem explain(GridException failure) {
    return switch (failure) {
      case GridException.Busy busy ->
          Problem.busy(String.valueOf(busy.getMessage()), busy.retryAfter().toSeconds());
      case GridException.Convicted doubt ->
          Problem.of(Kind.CONVICTED, doubt).with("convicted", doubt.members());
      case GridException.Refused refused -> Problem.of(Kind.REFUSED, refused);
      case GridException.NoAnswer silence -> Problem.of(Kind.NO_ANSWER, silence);
    };
  }

  private Reply route(HttpExchange exchange) throws IOException, InterruptedException {
    guard.checkSite(exchange.getRequestHeaders());
    String method =
        exchange.getRequestMethod().equals("HEAD") ? "GET" : exchange.getRequestMethod();
    String path = String.valueOf(exchange.getRequestURI().getRawPath());
    List<String> otherMethods = new ArrayList<>();
    for (Route route : routes) {
      String job = route.match(path);
      if (job != null && route.method().equals(method)) {
        Map<String, String> query = Map.of();
        if (route.needsToken()) {
          guard.checkToken(exchange.getRequestHeaders(), route.path());
          query = Request.parseQuery(exchange.getRequestURI().getRawQuery(), route.parameters());
        }
        return route.handler().answer(new Request(exchange, job, query));
      } else if (job != null) {
        otherMethods.add(route.method());
      }
    }
    if (otherMethods.isEmpty()) {
      throw new Problem(Kind.NOT_FOUND, "no such path; /openapi.json lists them");
    }
    String allowed = String.join(", ", otherMethods);
    throw new Problem(Kind.WRONG_METHOD, "this path takes " + allowed).header("Allow", allowed);
  }
}
