package quarry.runtime.sandbox.support;

import org.jspecify.annotations.Nullable;

/**
 * The only kind of thread that can run job code. It carries the meter, which is much faster to
 * reach than a thread-local, and a stack that the call depth limit cannot fill.
 */
public final class StepThread extends Thread {
  private static final long STACK_BYTES = 256L << 20;

  public @Nullable Meter meter;

  public StepThread(Runnable body, String name) {
    super(null, body, name, STACK_BYTES);
    setDaemon(true);
  }
}
