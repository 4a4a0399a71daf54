package quarry.peer.http;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thing that can be asked.
 *
 * @param path as OpenAPI writes it, with a word in braces for the name of a job or an upload
 * @param parameters the names that its query may have
 */
record Route(
    String method, String path, List<String> parameters, boolean needsToken, Handler handler) {

  interface Handler {
    Reply answer(Request request) throws IOException, InterruptedException;
  }

  static Route get(String path, Handler handler, String... parameters) {
    return new Route("GET", path, List.of(parameters), true, handler);
  }

  static Route post(String path, Handler handler, String... parameters) {
    return new Route("POST", path, List.of(parameters), true, handler);
  }

  Route with(Handler other) {
    return new Route(method, path, parameters, needsToken, other);
  }

  /** Null if the path is another route's. Otherwise the job that it names, or an empty string. */
  @Nullable String match(String rawPath) {
    String[] wanted = path.split("/", -1);
    String[] given = rawPath.split("/", -1);
    if (wanted.length != given.length) {
      return null;
    }
    String job = "";
    for (int i = 0; i < wanted.length; i++) {
      if (wanted[i].startsWith("{")) {
        job = Request.decodeSegment(given[i]);
      } else if (!wanted[i].equals(given[i])) {
        return null;
      }
    }
    return job;
  }
}
