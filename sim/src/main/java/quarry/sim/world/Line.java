package quarry.sim.world;

import java.util.Map;
import java.util.TreeMap;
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

  private final double usPerByte;
  private final boolean behindNat;
  private final Tally frames = new Tally();
  private final Tally bytes = new Tally();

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
    Map<String, Long> sizes = bytes.byKind();
    frames
        .byKind()
        .forEach((kind, count) -> uses.put(kind, new Use(count, sizes.getOrDefault(kind, 0L))));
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

  void meter(String kind, int frameBytes) {
    usedBytes += frameBytes;
    int place = Tally.placeOf(kind);
    frames.add(place, 1);
    bytes.add(place, frameBytes);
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
