package quarry.core.keepers.seats;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.wire.KeepersMessage.Item;

/**
 * The ended jobs' records and listings that others have offered and this peer lacks. Each takes
 * milliseconds to verify, so it asks each peer for a few at a time, and hears other messages in
 * between. See journal/filling-a-newcomer.md.
 */
final class PullQueue {
  private static final int BATCH = 8;
  private static final long BATCH_KIBIBYTES = 4 << 10;

  /** Past this many in all, a peer has room only for a few. It offers the rest again. */
  private static final int MAX_WAITING = 65_536;

  private static final int ALWAYS_ROOM_FOR = 256;

  interface Wants {
    /** The request for the offered item, or null if it is no longer to be asked of that peer. */
    @Nullable Item request(PeerId from, Item offered);
  }

  private record Key(ByteString job, boolean isListing) {
    static Key of(Item item) {
      return new Key(item.getJobId(), !item.getOwnerKey().isEmpty());
    }
  }

  /** One that sends nothing holds up only its own offers. */
  private static final class Source {
    final LinkedHashMap<Key, Item> offered = new LinkedHashMap<>();
    final Set<Key> asked = new HashSet<>();
    Clock.Timer patience = () -> {};
  }

  private final Clock clock;
  private final Wants wants;
  private final BiConsumer<PeerId, List<Item>> ask;
  private final Map<PeerId, Source> sources = new HashMap<>();
  private int waiting;

  PullQueue(Clock clock, Wants wants, BiConsumer<PeerId, List<Item>> ask) {
    this.clock = clock;
    this.wants = wants;
    this.ask = ask;
  }

  /** Call {@link #goOn} after the last of a message. */
  void add(PeerId from, Item item) {
    Source source = sources.computeIfAbsent(from, _ -> new Source());
    if ((waiting < MAX_WAITING || source.offered.size() < ALWAYS_ROOM_FOR)
        && source.offered.put(Key.of(item), item) == null) {
      waiting++;
    }
  }

  void arrived(PeerId from, ByteString job, boolean isListing) {
    Source source = sources.get(from);
    if (source != null && source.asked.remove(new Key(job, isListing))) {
      goOn(from);
    }
  }

  /** Asks for the next batch, unless one is on its way. */
  void goOn(PeerId from) {
    Source source = sources.get(from);
    if (source == null || !source.asked.isEmpty()) {
      return;
    }
    source.patience.cancel();
    List<Item> batch = new ArrayList<>();
    long kibibytes = 0;
    while (!source.offered.isEmpty() && batch.size() < BATCH && kibibytes <= BATCH_KIBIBYTES) {
      Item offered = source.offered.pollFirstEntry().getValue();
      waiting--;
      Item request = wants.request(from, offered);
      if (request != null) {
        batch.add(request);
        source.asked.add(Key.of(offered));
        kibibytes += Integer.toUnsignedLong(offered.getKibibytes());
      }
    }
    if (batch.isEmpty()) {
      sources.remove(from);
      return;
    }
    ask.accept(from, batch);
    source.patience =
        clock.after(
            AntiEntropy.patienceMs(kibibytes),
            () -> {
              source.asked.clear();
              goOn(from);
            });
  }
}
