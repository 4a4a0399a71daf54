package quarry.peer.http;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The page's files and the API's description. They hold no secret, so they need no token. */
final class Resources {
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "json", "application/json");

  private Resources() {}

  static List<Route> routes() {
    return routes(
        "index.html",
        "openapi.json",
        "page.js",
        "campuses.js",
        "usage.js",
        "overview.js",
        "jobs.js",
        "list.js",
        "job.js",
        "partial.js",
        "profile.js",
        "value.js",
        "tree.js",
        "throughput.js",
        "limits.js",
        "taps.js",
        "trace.js",
        "machine.js");
  }

  private static List<Route> routes(String home, String... own) {
    return Stream.concat(
            Stream.of(home, "page.css", "icon.svg", "api.js", "dom.js", "screen.js"),
            Stream.of(own))
        .map(it ->
            new Route("GET", it.equals(home) ? "/" : "/" + it, List.of(), false, _ -> read(it)))
        .toList();
  }

  static List<Route> setUpRoutes() {
    return routes("setup.html", "setup.js");
  }

  private static Reply read(String name) throws IOException {
    String type = requireNonNull(TYPES.get(name.substring(name.indexOf('.') + 1)));
    try (InputStream in = requireNonNull(Resources.class.getResourceAsStream(name), name)) {
      return Reply.of(200, type, in.readAllBytes());
    }
  }
}
