package quarry.cli;

import quarry.peer.OnExit;

/** Runs an action if Ctrl-C or SIGTERM ends the process before this is closed. */
public final class OnInterrupt implements AutoCloseable {
  private final OnExit hook;

  public OnInterrupt(Runnable action) {
    hook = new OnExit(action);
  }

  @Override
  public void close() throws InterruptedException {
    if (!hook.cancel()) {
      // The action has the last word: the command must not go on to report what that undoes.
      Thread.currentThread().join();
    }
  }
}
