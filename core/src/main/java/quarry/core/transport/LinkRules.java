package quarry.core.transport;

/** The numbers by which a real peer's transport keeps its links, and the simulator's does too. */
public final class LinkRules {
  /** The unit in which silence and idleness are counted. */
  public static final long TICK_MS = 1000;

  public static final int MAX_LINKS = 1024;

  /** Above this many, an idle peer closes those that were quiet for {@link #SPARE_AFTER_TICKS}. */
  public static final int IDLE_LINKS = 64;

  public static final int SPARE_AFTER_TICKS = 10;
  public static final int IDLE_AFTER_TICKS = 600;
  public static final int KEEP_ALIVE_TICKS = 10;
  public static final int PING_AFTER_TICKS = 2;
  public static final int BROKEN_AFTER_TICKS = 8;

  /** On a full link, lost packets stall each connection for many seconds at a time. */
  public static final int CROWDED_TICKS = 20;

  /** A crowded peer with more links says so on each only along with its next frame. */
  public static final int LINKS_TOLD_AT_ONCE = 16;

  public static final int SLOW_TICKS = 5;

  /** The most accepted connections that wait for their handshakes. */
  public static final int MAX_HANDSHAKES = 256;

  public static final int DIALS_PER_SECOND = 50;
  public static final long MAX_DIAL_DELAY_MS = 10_000;
  public static final int CONNECT_TIMEOUT_MS = 3000;
  public static final long HANDSHAKE_TIMEOUT_MS = 15_000;
  public static final long FIRST_BACKOFF_MS = 125;
  public static final long MAX_BACKOFF_MS = 2000;
  public static final long FAILURE_REMEMBERED_MS = 60_000;

  /** How long gossip gets to supply an address that is not known yet. */
  public static final long ADDRESS_WAIT_MS = 500;

  /** Links that open in opposite directions within this time are taken for crossed dials. */
  public static final long CROSSING_MS = 2000;

  /** How many relays a peer draws for itself. It announces them first, and then its spares. */
  public static final int DRAWN_RELAYS = 2;

  public static final long BOUNCE_REMEMBERED_MS = 2000;

  /** The most that waits to be sent, and the most that is half received. */
  public static final long QUEUED_BYTES = 192 << 20;

  /** With its header, a packet fills one TLS record at most. */
  public static final int PACKET_BYTES = 16 << 10;

  public static final int PACKET_HEADER_BYTES = 4;

  /** What a frame grows by when it asks for a sign of life. */
  public static final int ASK_BYTES = 2;

  /** How much of the credentials and submissions that it has sent a link can name by number. */
  public static final int GLOSSARY_BYTES = 64 << 10;

  /** Bounds the number of a glossary's entries, and so of the pieces of a frame. */
  public static final int MIN_ENTRY_BYTES = 128;

  private static final int KEPT_PER_USED = 8;

  private LinkRules() {}

  /** The links above which quiet ones close. A peer at work soon needs its quiet ones again. */
  public static int keeps(int idleLinks, int inUse) {
    return Math.clamp((long) KEPT_PER_USED * inUse, idleLinks, KEPT_PER_USED * idleLinks);
  }

  /** Above so many links, each new one retires another, since retiring takes a round trip. */
  public static int makesRoomAbove(int maxLinks) {
    return maxLinks - maxLinks / 4;
  }
}
