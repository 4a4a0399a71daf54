package quarry.peer.http;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** A request that comes to nothing, with what its sender is told. */
final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1L;

  enum Kind {
    BAD_REQUEST(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    WRONG_METHOD(405),
    KEY_REUSED(409),
    CONVICTED(409),
    UPLOAD_LOST(410),
    LENGTH_REQUIRED(411),
    TOO_LARGE(413),
    REFUSED(422),
    INTERNAL(500),
    BUSY(503),
    NO_ANSWER(504);

    final int status;

    Kind(int status) {
      this.status = status;
    }
  }

  private final Kind kind;
  private final Map<String, Object> body = new LinkedHashMap<>();
  private final Map<String, String> headers = new LinkedHashMap<>();

  Problem(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
    body.put("problem", kind.name().toLowerCase(Locale.ROOT));
    body.put("message", message);
  }

  static Problem of(Kind kind, Exception cause) {
    return new Problem(kind, String.valueOf(cause.getMessage()));
  }

  static Problem bad(String message) {
    return new Problem(Kind.BAD_REQUEST, message);
  }

  static Problem busy(String message, long retryAfterS) {
    return new Problem(Kind.BUSY, message)
        .with("retry_after_s", retryAfterS)
        .header("Retry-After", Long.toString(retryAfterS));
  }

  /** Another problem about the same job. */
  Problem as(Kind other, String message) {
    Problem problem = new Problem(other, message);
    Object id = body.get("id");
    return id == null ? problem : problem.with("id", id);
  }

  Kind kind() {
    return kind;
  }

  Problem with(String key, Object value) {
    body.put(key, value);
    return this;
  }

  Problem header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  Reply reply() {
    return Reply.json(kind.status, body).withHeaders(headers);
  }
}
