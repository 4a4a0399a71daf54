package quarry.core.transfer;

/**
 * How hard one kind of bytes is asked for.
 *
 * @param tries how many failures in a row a source is allowed
 * @param insistsAfterMs how long an asker lets itself be sent elsewhere
 * @param patienceMs how long a fetch goes on while nothing comes
 * @param crowdPatienceMs the same, while its sources are busy with a crowd
 */
public record RetryPolicy(int tries, long insistsAfterMs, long patienceMs, long crowdPatienceMs) {
  /** Nothing replaces a job's code and inputs. */
  public static final RetryPolicy FILES = new RetryPolicy(6, 4000, 35_000, 70_000);

  /** A value can be made again, which is often quicker than waiting. */
  public static final RetryPolicy VALUES = new RetryPolicy(3, 1000, 2500, 15_000);
}
