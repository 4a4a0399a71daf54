package quarry.sim.world;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import quarry.core.transport.LinkRules;

/**
 * A machine's line to the Internet: how fast it is each way, whether others can dial it, and a
 * meter that lets nothing pass beyond a ceiling. Small frames go ahead of bulk, and delay it.
 */
public final class Line {
  /** The kind of traffic between a gateway and researchers. */
  public static final String CLIENTS = "clients";

  /** TCP and IP take time on the line, but a peer cannot count them against its cap. */
  private static final int SEGMENT_BYTES = 1448;

  private static final int SEGMENT_HEADER_BYTES = 52;

  /** What passed in both directions. */
  public record Use(long frames, long bytes) {
    public static final Use NONE = new Use(0, 0);

    public Use plus(Use other) {
      return new Use(frames + other.frames, bytes + other.bytes);
    }

    public Use minus(Use other) {
      return new Use(frames - other.frames, bytes - other.bytes);
    }
  }

  /** Where each kind stands in every line's meters. A map for each line would miss the cache. */
  private static final Map<String, Integer> PLACES = new ConcurrentHashMap<>();

  private static final AtomicInteger NEXT_PLACE = new AtomicInteger();

  private final double usPerByte;
  private final boolean behindNat;

  /** For each kind its frames, and then its bytes. */
  private long[] meters = {};

  private long usedBytes;
  private long ceilingBytes = Long.MAX_VALUE;
  private long smallFreeUs;
  private long bulkFreeUs;
  private long downFreeUs;

  public Line(double mbitPerS, boolean behindNat) {
    usPerByte = Byte.SIZE / mbitPerS;
    this.behindNat = behindNat;
  }

  /** If so, it can dial but cannot be dialled. */
  public boolean isBehindNat() {
    return behindNat;
  }

  /** In and out, since the world began. */
  public long usedBytes() {
    return usedBytes;
  }

  /** The same by kind of traffic. */
  public Map<String, Use> uses() {
    Map<String, Use> uses = new TreeMap<>();
    PLACES.forEach((kind, at) -> {
      if (at < meters.length && meters[at] > 0) {
        uses.put(kind, new Use(meters[at], meters[at + 1]));
      }
    });
    return uses;
  }

  public long spareBytes() {
    return ceilingBytes - usedBytes;
  }

  public void setCeilingBytes(long ceilingBytes) {
    this.ceilingBytes = ceilingBytes;
  }

  public boolean isShut() {
    return usedBytes >= ceilingBytes;
  }

  void meter(String kind, int bytes) {
    usedBytes += bytes;
    // computeIfAbsent alone may lock a bin.
    Integer known = PLACES.get(kind);
    int at = known != null ? known : PLACES.computeIfAbsent(kind, _ -> NEXT_PLACE.getAndAdd(2));
    if (at >= meters.length) {
      meters = Arrays.copyOf(meters, NEXT_PLACE.get());
    }
    meters[at]++;
    meters[at + 1] += bytes;
  }

  boolean hasRoomToQueue(long nowUs) {
    return (double) (bulkFreeUs - nowUs) / usPerByte < (double) LinkRules.QUEUED_BYTES;
  }

  /** When the last byte has left. */
  public long sendSmall(long readyUs, int bytes) {
    bulkFreeUs = Math.max(bulkFreeUs, readyUs) + takesUs(bytes);
    smallFreeUs = Math.max(smallFreeUs, readyUs) + takesUs(bytes);
    return smallFreeUs;
  }

  public long sendBulk(long readyUs, int bytes) {
    bulkFreeUs = Math.max(bulkFreeUs, readyUs) + takesUs(bytes);
    return bulkFreeUs;
  }

  /** When the last byte can have come in, if the first is due now. */
  public long receive(long nowUs, int bytes) {
    downFreeUs = Math.max(downFreeUs, nowUs) + takesUs(bytes);
    return downFreeUs;
  }

  long takesUs(int bytes) {
    return (long) (usPerByte * (bytes + SEGMENT_HEADER_BYTES * Math.ceilDiv(bytes, SEGMENT_BYTES)));
  }
}
