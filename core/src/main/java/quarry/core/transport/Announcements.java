package quarry.core.transport;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.core.kernel.SlowSenderDetector;
import quarry.model.Hash;

/**
 * The long messages that are on their way through relays. A relay passes one on only when it has
 * all of it, and its packets name no sender, so the sender says beforehand that it is coming.
 */
public final class Announcements {
  private static final int SENDERS_REMEMBERED = 256;

  /** No byte of it is seen until it has all come, and it may have been lost. */
  private static final long AWAITED_MS = 30_000;

  private static final class Sender {
    final SlowSenderDetector trickle = new SlowSenderDetector(AWAITED_MS);
    @Nullable Hash latest;
    int missingBytes;
  }

  private final Lru<PeerId, Sender> senders = new Lru<>(SENDERS_REMEMBERED);

  public void announced(PeerId from, Hash message, int bytes, long nowMs) {
    Sender sender = senders.computeIfAbsent(from, _ -> new Sender());
    sender.latest = message;
    long missing = sender.missingBytes + Math.max(1L, bytes);
    sender.missingBytes = (int) Math.min(missing, Network.MAX_MESSAGE_BYTES);
    sender.trickle.note(sender.missingBytes, nowMs);
  }

  /** Once the latest has come, any before it that has not is lost. */
  public void arrived(PeerId from, Hash message, int bytes, long nowMs) {
    Sender sender = senders.get(from);
    if (sender != null && sender.missingBytes > 0) {
      sender.missingBytes =
          message.equals(sender.latest) ? 0 : Math.max(1, sender.missingBytes - bytes);
      sender.trickle.note(sender.missingBytes, nowMs);
    }
  }

  public Set<PeerId> slowSenders(long nowMs) {
    return senders.entrySet().stream()
        .filter(it -> it.getValue().trickle.isSlow(nowMs))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
