package quarry.sim.history;

/** A broken promise. */
public record Violation(Kind kind, String id, String detail) {
  /** Which promise. */
  public enum Kind {
    /** The result is not that of a sequential run, or a job was cancelled unasked. */
    WRONG,
    /** A saved or running job never reached a result, or it or its result could not be read. */
    LOST,
    /** A job that had a whole copy and enough workers, but no quorum, gave no outcome. */
    STRANDED,
    /** Clients saw two different results. */
    CHANGED,
    /** A submission was turned away, and ran all the same. */
    BUSY_BUT_RAN,
    /** A submission went unanswered for more than 10 seconds. */
    LATE,
    /** An honest peer in the simulator signed what is not true. */
    FALSE_VOTE,
    /** A peer shunned an owner who told no lie. */
    HONEST_PEERS_SHUNNED,
    /** An honest peer swallowed an exception, or stopped unasked. */
    PEER_BUGS,
    /** A healed grid never took a job that its researcher kept submitting. */
    SHUT_OUT,
    /** A peer kept a job's state after its end, or its record after the retention. */
    NOT_FREED,
    /** A job was saved or ran again after its retention. */
    REPLAYED
  }

  @Override
  public String toString() {
    return kind + " " + id + ": " + detail;
  }
}
