package quarry.core.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Clock;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** A client's gateways, and which one to start with: the last that gave a good answer. */
final class GatewayRotation {
  static final String LATE = "a peer did not answer in time";

  private static final String UNREACHED = "a peer could not be reached";

  /** How long a part or a chunk is waited for while it arrives. It leaves time for a second try. */
  private static final long SLOW_REPLY_MS = 30_000;

  private static final long LOOK_AGAIN_MS = 500;

  /** Reads a reply. Throws {@link Malformed} if it is a lie or of no use. */
  interface Reader {
    void read(ClientReply reply);
  }

  private final Gateways gateways;
  private final Clock clock;
  private final RollCall roll;
  private int preferred;

  GatewayRotation(Gateways gateways, Clock clock) {
    this.gateways = gateways;
    this.clock = clock;
    roll = new RollCall(gateways, clock);
  }

  Clock clock() {
    return clock;
  }

  RollCall roll() {
    return roll;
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
    Call call = new Call(gateway, reader, failed);
    boolean isForBytes = request.hasGetPart() || request.hasGetChunk();
    call.await(patienceMs, isForBytes ? clock.nowMs() + SLOW_REPLY_MS : Long.MIN_VALUE);
    if (request.hasFind() && !gateways.isConnected(gateway)) {
      clock.after(GatewayRetry.PATIENCE_MS, call::requireLink);
    }
    gateways.send(gateway, request, call::read);
  }

  private final class Call {
    private final int gateway;
    private final Reader reader;
    private final Consumer<String> failed;
    private final long sentMs = clock.nowMs();
    private Clock.Timer timer = () -> {};
    private boolean isOver;
    private boolean wasSlow;
    private boolean hasFailed;

    Call(int gateway, Reader reader, Consumer<String> failed) {
      this.gateway = gateway;
      this.reader = reader;
      this.failed = failed;
    }

    void await(long patienceMs, long slowUntilMs) {
      timer =
          clock.after(
              patienceMs,
              () -> {
                // A copy from the next gateway would share the link with the bytes that flow.
                if (clock.nowMs() < slowUntilMs && gateways.sendsSlowly(gateway)) {
                  wasSlow = true;
                  await(LOOK_AGAIN_MS, slowUntilMs);
                } else {
                  miss(LATE);
                }
              });
    }

    /** A poll's patience is for the job's end, not for a dial. */
    void requireLink() {
      if (!isOver && !gateways.isConnected(gateway)) {
        timer.cancel();
        miss(LATE);
      }
    }

    private void miss(String why) {
      if (!hasFailed) {
        passOver();
        roll.missed(gateway);
        fail(why);
      }
    }

    /** Or every later errand would spend its time on the same silent or slow gateways. */
    private void passOver() {
      if (preferred() == gateway) {
        prefer(gateway + 1);
      }
    }

    void read(@Nullable ClientReply reply) {
      timer.cancel();
      isOver = true;
      if (reply == null) {
        if (clock.nowMs() - sentMs < RollCall.GRACE_MS) {
          fail(UNREACHED);
        } else {
          miss(UNREACHED);
        }
        return;
      }
      roll.heard(gateway);
      try {
        reader.read(reply);
        if (wasSlow && !hasFailed) {
          passOver();
        }
      } catch (Malformed e) {
        fail(String.valueOf(e.getMessage()));
      }
    }

    void fail(String why) {
      if (!hasFailed) {
        hasFailed = true;
        roll.recallSilent();
        failed.accept(why);
      }
    }
  }
}
