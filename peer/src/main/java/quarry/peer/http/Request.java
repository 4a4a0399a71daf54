package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.peer.client.Json;

/**
 * A request that has found its route.
 *
 * @param job the part of the path that names a job or an upload, decoded; empty if the route has
 *     none
 */
record Request(HttpExchange exchange, String job, Map<String, String> query) {
  private static final int USUAL_PAGE = 100;
  private static final int MAX_PAGE = 10_000;

  /** A misspelt parameter is refused, since ignoring it would give a wrong answer quietly. */
  static Map<String, String> parseQuery(@Nullable String raw, List<String> known) {
    Map<String, String> query = new HashMap<>();
    for (String pair : raw == null || raw.isEmpty() ? new String[0] : raw.split("&", 0)) {
      String[] halves = pair.split("=", 2);
      String name = URLDecoder.decode(halves[0], UTF_8);
      if (!known.contains(name)) {
        throw Problem.bad("'" + name + "' is no parameter here; these are: " + known);
      }
      query.put(name, halves.length == 2 ? URLDecoder.decode(halves[1], UTF_8) : "");
    }
    return query;
  }

  static String decodeSegment(String raw) {
    return URLDecoder.decode(raw.replace("+", "%2B"), UTF_8);
  }

  @Nullable String header(String name) {
    return exchange.getRequestHeaders().getFirst(name);
  }

  String text(String name) {
    return query.getOrDefault(name, "");
  }

  /** What to do to a job's result, so that its numbers are written as {@code numbers} asks. */
  UnaryOperator<Object> numbers() {
    return switch (query.getOrDefault("numbers", "plain")) {
      case "plain" -> UnaryOperator.identity();
      case "typed" -> Json.Typed::new;
      default -> throw Problem.bad("numbers must be plain or typed");
    };
  }

  boolean flag(String name, boolean otherwise) {
    return switch (query.getOrDefault(name, Boolean.toString(otherwise))) {
      case "true" -> true;
      case "false" -> false;
      default -> throw Problem.bad(name + " must be true or false");
    };
  }

  int whole(String name, int otherwise, int max) {
    String text = query.getOrDefault(name, Integer.toString(otherwise));
    if (!text.matches("\\d{1,9}") || Integer.parseInt(text) > max) {
      throw Problem.bad(name + " must be a whole number from 0 to " + max);
    }
    return Integer.parseInt(text);
  }

  /** A count of bytes, or zero if it is not given. */
  long bytes(String name) {
    String text = query.getOrDefault(name, "0");
    if (!text.matches("\\d{1,18}")) {
      throw Problem.bad(name + " must be a whole number of bytes");
    }
    return Long.parseLong(text);
  }

  long contentLength() {
    String length = header("Content-Length");
    if (length == null) {
      throw new Problem(Problem.Kind.LENGTH_REQUIRED, "this request needs a Content-Length");
    }
    // The server has already refused what is not a number.
    return Long.parseLong(length);
  }

  /** Zero if it is not given. */
  Duration seconds(String name, long maxS) {
    String text = query.getOrDefault(name, "0");
    if (!text.matches("\\d{1,9}(\\.\\d{0,20})?") || Double.parseDouble(text) > maxS) {
      throw Problem.bad(name + " must be a number of seconds from 0 to " + maxS);
    }
    return Duration.ofMillis(Math.round(Double.parseDouble(text) * 1000));
  }

  /** The slice of the items that {@code offset} and {@code limit} ask for. */
  <T> List<T> page(List<T> items) {
    int from = Math.min(items.size(), whole("offset", 0, 999_999_999));
    return items.subList(from, Math.min(items.size(), from + whole("limit", USUAL_PAGE, MAX_PAGE)));
  }
}
