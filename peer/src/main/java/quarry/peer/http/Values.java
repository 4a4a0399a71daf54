package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.model.Malformed;
import quarry.model.Rope;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Json;
import quarry.peer.client.PartialResult;
import quarry.runtime.codec.PlainValues;

/**
 * Gives jobs' values as JSON without exhausting the peer's heap. Decoded, a value can take a
 * hundred times its size, so all but small ones take turns, and none is ever held as text.
 */
final class Values {
  private static final int SMALL_BYTES = 16 << 10;

  /** A larger one goes to a {@link ValueWriter}, which takes a moment to start. */
  private static final int MEDIUM_BYTES = 2 << 20;

  private static final int PREVIEW_CHARS = 300;

  private final Turns mediumTurns = new Turns();
  private final Turns largeTurns = new Turns();

  /** Makes a reply's body from a result. */
  interface Form {
    @Nullable Object of(Map<String, @Nullable Object> result);
  }

  private interface Loading {
    @Nullable Object bodyWith(ValueWriter writer) throws IOException;
  }

  /** The job's status, with only the start of its value. */
  static Map<String, @Nullable Object> statusWithPreview(JobStatus status, GridClient client)
      throws IOException {
    Map<String, @Nullable Object> object =
        isSmall(status)
            ? JobJson.status(client.withValue(status), Values::preview)
            : JobJson.status(status, _ -> "a value of " + (status.valueBytes() >> 10) + " KiB");
    Map<String, @Nullable Object> outcome = JobJson.outcomeIn(object);
    if (outcome.containsKey("value")) {
      String preview = String.valueOf(outcome.remove("value"));
      outcome.put("preview", preview);
      outcome.put("preview_is_whole", isSmall(status) && !preview.endsWith("…"));
    }
    return object;
  }

  /** A header has the warning too, since the form may keep nothing but the value. */
  Reply result(JobStatus status, GridClient client, Form form)
      throws IOException, InterruptedException {
    Reply reply = inForm(status, client, form);
    return status.convicted().isEmpty()
        ? reply
        : reply.withHeaders(
            Map.of(
                "Quarry-Convicted",
                status.convictedNames().stream()
                    .map(it -> URLEncoder.encode(it, UTF_8).replace("+", "%20"))
                    .collect(Collectors.joining(", "))));
  }

  private Reply inForm(JobStatus status, GridClient client, Form form)
      throws IOException, InterruptedException {
    if (!status.hasValue() || status.isWithheld()) {
      return Reply.json(codeOf(status), form.of(JobJson.result(status)));
    } else if (isSmall(status)) {
      return decodedHere(status, client, form);
    }
    return status.valueBytes() > MEDIUM_BYTES
        ? largeTurns.take(() -> throughWriter(status, client, form))
        : mediumTurns.take(() -> decodedHere(status, client, form));
  }

  Reply partial(PartialResult result, Form form) throws IOException, InterruptedException {
    int code = codeOf(result.status());
    long bytes =
        result.stretches().stream().mapToLong(it -> Rope.parse(it.getValues()).size()).sum();
    if (bytes > MEDIUM_BYTES) {
      return largeTurns.take(() ->
          throughWriter(
              code,
              writer -> {
                writer.load(result);
                Map<String, @Nullable Object> object = result.json();
                object.put("parts", writer);
                return form.of(object);
              }));
    }
    // Fetched first, so that a failure can still be the reply's status.
    Object body = form.of(result.fetched().json());
    return bytes <= SMALL_BYTES
        ? Reply.streamedJson(code, body, () -> {})
        : mediumTurns.take(() -> Reply.streamedJson(code, body, () -> {}));
  }

  private static Reply decodedHere(JobStatus status, GridClient client, Form form)
      throws IOException {
    return Reply.streamedJson(
        codeOf(status),
        form.of(JobJson.result(client.withValue(status), Values::decode)),
        () -> {});
  }

  private static Reply throughWriter(JobStatus status, GridClient client, Form form)
      throws IOException {
    return throughWriter(
        codeOf(status),
        writer -> {
          writer.load(status, client);
          return form.of(JobJson.result(status, _ -> writer));
        });
  }

  private static Reply throughWriter(int code, Loading loading) throws IOException {
    ValueWriter writer = new ValueWriter();
    try {
      return Reply.streamedJson(code, loading.bodyWith(writer), writer::close);
    } catch (IOException | RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  private static int codeOf(JobStatus status) {
    return status.chain().hasEnded() ? 200 : 202;
  }

  private static boolean isSmall(JobStatus status) {
    return status.valueBytes() <= SMALL_BYTES;
  }

  private static @Nullable Object decode(ByteString value) {
    try {
      return PlainValues.decode(value);
    } catch (Malformed e) {
      throw new Problem(Problem.Kind.TOO_LARGE, "the value cannot be shown: " + e.getMessage());
    }
  }

  private static String preview(ByteString value) {
    String text = Json.start(decode(value), PREVIEW_CHARS);
    return text.length() <= PREVIEW_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(PREVIEW_CHARS, -1)) + "…";
  }
}
