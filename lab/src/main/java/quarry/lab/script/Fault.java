package quarry.lab.script;

/**
 * One injected fault, which ends after {@code forMs}.
 *
 * @param target a peer; for {@link Kind#CUT} how many campuses, and for {@link Kind#BEHEAD} how
 *     many peers
 */
public record Fault(long atMs, Kind kind, int target, long forMs) {
  public static final long DELAY_MS = 200;

  public boolean isUnderWayAt(long timeMs) {
    return atMs <= timeMs && timeMs <= atMs + forMs;
  }

  /** What happens. */
  public enum Kind {
    /** SIGKILL, then a start from the same folder. */
    CRASH,
    /** SIGKILL and the loss of the folder; then a machine of a new owner joins. */
    REPLACE,
    /** SIGSTOP, then SIGCONT. */
    PAUSE,
    /** A pause, from which it wakes on another port. */
    SLEEP,
    /** The same, after a warning. */
    SUSPEND,
    /** A liar begins to lie only now. */
    BETRAY,
    /** It loses its links and listens on another port. */
    ROAM,
    /** All that it sends arrives {@link #DELAY_MS} late. */
    DELAY,
    /** A copy is made of its disk; at the end it crashes, and starts from that copy. */
    OLD_DISK,
    /** It crashes, and starts with its key and nothing else. */
    EMPTY_DISK,
    /** No message passes between the first campuses and the others. */
    CUT,
    /** The peers that have hosted the shallowest tasks crash. */
    BEHEAD
  }
}
