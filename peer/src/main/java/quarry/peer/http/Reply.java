package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.peer.client.Json;

/**
 * An answer.
 *
 * @param length in bytes, or 0 if that is not known before the body is written
 * @param sent runs once the body is written, or will not be
 */
record Reply(
    int status, String type, Map<String, String> headers, int length, Body body, Runnable sent) {
  private static final String JSON = "application/json";

  /** The server copies each write, and keeps a buffer of that size for the connection. */
  private static final int WRITE_BYTES = 64 << 10;

  interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  static Reply of(int status, String type, byte[] bytes) {
    Body body =
        out -> {
          for (int at = 0; at < bytes.length; at += WRITE_BYTES) {
            out.write(bytes, at, Math.min(WRITE_BYTES, bytes.length - at));
          }
        };
    return new Reply(status, type, Map.of(), bytes.length, body, () -> {});
  }

  static Reply json(int status, @Nullable Object value) {
    return of(status, JSON, (Json.write(value) + "\n").getBytes(UTF_8));
  }

  static Reply json(Object value) {
    return json(200, value);
  }

  static Reply streamedJson(int status, @Nullable Object value, Runnable sent) {
    return new Reply(status, JSON, Map.of(), 0, out -> Json.write(value, out), sent);
  }

  Reply withHeaders(Map<String, String> headers) {
    return new Reply(status, type, headers, length, body, sent);
  }
}
