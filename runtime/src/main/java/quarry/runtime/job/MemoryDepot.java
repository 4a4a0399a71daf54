package quarry.runtime.job;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import quarry.runtime.codec.PayloadCache;
import quarry.runtime.engine.Depot;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.Payload;

/** The payloads of a run that has no peer. */
public final class MemoryDepot implements Depot {
  private static final long CACHE_BYTES = 64 << 20;

  private final Map<Payload, ByteString> payloads = new HashMap<>();
  private final PayloadCache cache = new PayloadCache(CACHE_BYTES);
  private long newBytes;

  @Override
  public ByteString read(Payload payload) {
    ByteString bytes = payloads.get(payload);
    if (bytes == null) {
      throw new StepStopped(StepStopped.Reason.CANCELLED, "a task names data that is not here");
    }
    return bytes;
  }

  @Override
  public void write(Payload payload, ByteString bytes) {
    newBytes += payloads.putIfAbsent(payload, bytes) == null ? bytes.size() : 0;
  }

  @Override
  public PayloadCache cache() {
    return cache;
  }

  /** Now and then drops all that is not needed. */
  void tidy(Supplier<Set<Payload>> needed) {
    if (newBytes > CACHE_BYTES) {
      payloads.keySet().retainAll(needed.get());
      newBytes = 0;
    }
  }
}
