package quarry.peer.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.core.keepers.Chain;
import quarry.model.Malformed;
import quarry.peer.client.JobJson;
import quarry.peer.client.Json;
import quarry.runtime.codec.PlainValues;
import quarry.wire.Outcome;

/**
 * Gives jobs' values as JSON without exhausting the peer's heap. Decoded, a value can take a
 * hundred times its size, so large ones take turns and are never held as text.
 */
final class Values {
  private static final int SMALL_BYTES = 16 << 10;
  private static final int MAX_OBJECTS = 2_000_000;
  private static final int PREVIEW_CHARS = 300;
  private static final long QUEUE_LIMIT_S = 60;

  private final Semaphore turn = new Semaphore(1, true);

  interface Source {
    Chain fetch() throws IOException;
  }

  /** Makes a reply's body from a result. */
  interface Form {
    @Nullable Object of(Map<String, @Nullable Object> result);
  }

  static boolean isLarge(Chain chain) {
    Outcome outcome = chain.outcome();
    return outcome != null && outcome.getValue().size() > SMALL_BYTES;
  }

  static String preview(ByteString value) {
    if (value.size() > SMALL_BYTES) {
      return "a value of " + (value.size() >> 10) + " KiB";
    }
    String text = Json.write(PlainValues.decode(value));
    return text.length() <= PREVIEW_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(PREVIEW_CHARS, -1)) + "…";
  }

  /** Null unless it is this result's turn at once. */
  @Nullable Reply largeIfFree(Chain chain, Form form) throws IOException, InterruptedException {
    return turn.tryAcquire(0, TimeUnit.SECONDS) ? inTurn(() -> chain, form) : null;
  }

  /** The result is fetched when its turn comes, so that those who wait hold no copy. */
  Reply large(Source source, Form form) throws IOException, InterruptedException {
    if (!turn.tryAcquire(QUEUE_LIMIT_S, TimeUnit.SECONDS)) {
      throw Problem.busy("this peer is sending other large results", 1);
    }
    return inTurn(source, form);
  }

  private Reply inTurn(Source source, Form form) throws IOException {
    try {
      Chain chain = source.fetch();
      if (!chain.hasEnded()) {
        throw new Problem(Problem.Kind.NO_ANSWER, "the job has ended, but its result is late");
      }
      return Reply.streamedJson(form.of(JobJson.result(chain, Values::decode)), turn::release);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      turn.release();
      throw e;
    }
  }

  private static @Nullable Object decode(ByteString value) {
    try {
      return PlainValues.decode(value, MAX_OBJECTS);
    } catch (Malformed e) {
      throw new Problem(
          Problem.Kind.TOO_LARGE, e.getMessage() + "; `quarry result` takes any value");
    }
  }
}
