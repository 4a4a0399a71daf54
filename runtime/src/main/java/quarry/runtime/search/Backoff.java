package quarry.runtime.search;

/** Passes up twice as many chances after each try in a row that fails. */
public final class Backoff {
  private static final int MAX_DOUBLINGS = 6;

  private int failures;
  private int toPass;

  public synchronized boolean takeChance() {
    toPass = Math.max(-1, toPass - 1);
    return toPass < 0;
  }

  public synchronized void tried(boolean succeeded) {
    failures = succeeded ? 0 : Math.min(failures + 1, MAX_DOUBLINGS);
    toPass = (1 << failures) - 1;
  }
}
