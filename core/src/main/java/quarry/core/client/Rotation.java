package quarry.core.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Clock;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** A client's gateways, and which one to start with: the last that gave a good answer. */
final class Rotation {
  static final String LATE = "a peer did not answer in time";

  /** Reads a reply. Throws {@link Malformed} if it is a lie or of no use. */
  interface Reader {
    void read(ClientReply reply);
  }

  private final Gateways gateways;
  private final Clock clock;
  private int preferred;

  Rotation(Gateways gateways, Clock clock) {
    this.gateways = gateways;
    this.clock = clock;
  }

  Clock clock() {
    return clock;
  }

  int count() {
    return gateways.count();
  }

  int preferred() {
    return preferred % Math.max(1, count());
  }

  void prefer(int gateway) {
    preferred = gateway;
  }

  /**
   * Sends one request. {@code failed} runs at most once: when the link fails, the reader throws, or
   * {@code patienceMs} has passed. A reply that comes later than that is still read.
   */
  void ask(
      int gateway, ClientRequest request, long patienceMs, Reader reader, Consumer<String> failed) {
    Call call = new Call(reader, failed);
    Clock.Timer timer =
        clock.after(
            patienceMs,
            () -> {
              // Or every later errand would spend its time on the same silent gateways.
              if (preferred() == gateway) {
                prefer(gateway + 1);
              }
              call.fail(LATE);
            });
    gateways.send(
        gateway,
        request,
        reply -> {
          timer.cancel();
          call.read(reply);
        });
  }

  private static final class Call {
    private final Reader reader;
    private final Consumer<String> failed;
    private boolean hasFailed;

    Call(Reader reader, Consumer<String> failed) {
      this.reader = reader;
      this.failed = failed;
    }

    void read(@Nullable ClientReply reply) {
      if (reply == null) {
        fail("a peer could not be reached");
        return;
      }
      try {
        reader.read(reply);
      } catch (Malformed e) {
        fail(String.valueOf(e.getMessage()));
      }
    }

    void fail(String why) {
      if (!hasFailed) {
        hasFailed = true;
        failed.accept(why);
      }
    }
  }
}
