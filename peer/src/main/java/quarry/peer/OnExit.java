package quarry.peer;

/**
 * Runs an action if the process exits before this is closed. A hook that stayed would keep a peer
 * that has restarted itself in the heap for good.
 */
public final class OnExit implements AutoCloseable {
  private final Thread hook;

  public OnExit(Runnable action) {
    hook = new Thread(action);
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /** False if the process is exiting, and the action runs. */
  public boolean cancel() {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
      return true;
    } catch (IllegalStateException exiting) {
      return false;
    }
  }

  @Override
  public void close() {
    boolean _ = cancel();
  }
}
