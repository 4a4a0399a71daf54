package quarry.core.transfer;

/**
 * How hard one kind of bytes is asked for, and how freely it is served.
 *
 * @param name the start of its metrics' names
 * @param tries how many failures in a row a source is allowed
 * @param insistsAfterMs how long an asker lets itself be sent elsewhere
 * @param patienceMs how long a fetch goes on failing
 * @param ownerBytesPerS what one member is served; all together get twice that
 */
public record Terms(
    String name, int tries, long insistsAfterMs, long patienceMs, long ownerBytesPerS) {
  /** Nothing replaces a job's code and inputs. */
  public static final Terms BLOBS = new Terms("blobs", 6, 4000, 35_000, 64 << 20);

  /** A payload can be made again, which is often quicker than waiting. */
  public static final Terms PAYLOADS = new Terms("payloads", 3, 1000, 2500, 1L << 30);
}
