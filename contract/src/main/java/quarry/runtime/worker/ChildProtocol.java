package quarry.runtime.worker;

/** What a peer and the runtime's processes agree on, apart from the messages on their pipes. */
public final class ChildProtocol {
  /** The exit status after job code that was cancelled or paused would not stop. */
  public static final int STUCK = 4;

  /** The exit status after a stack overflow. */
  public static final int SPOILT = 5;

  /**
   * In a worker's environment: an empty file beside the peer's keys, to test its confinement on.
   */
  public static final String SCRATCH_VARIABLE = "QUARRY_SCRATCH";

  /** Is set after a worker could not start under a confinement that is on trial. */
  public static final String UNCONFINED_VARIABLE = "QUARRY_UNCONFINED";

  /** In a worker's environment: a folder whose files it may read by name, and cannot list. */
  public static final String PAYLOADS_VARIABLE = "QUARRY_PAYLOADS";

  /** The longest request to the compiler or the starter, and the longest reply. */
  public static final int MAX_PACKAGING_BYTES = 128 << 20;

  private ChildProtocol() {}
}
