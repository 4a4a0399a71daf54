package quarry.runtime.sandbox.support;

import java.util.Scanner;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The only kind of thread that can run job code. It carries the meter, which is much faster to
 * reach than a thread-local, and a stack that the call depth limit cannot fill.
 */
public final class StepThread extends Thread implements ObjIntConsumer<@Nullable Object> {
  /** An event beside those of {@link Nesting}. */
  static final int NEW_BUFFER = 3;

  private static final long STACK_BYTES = 256L << 20;

  public @Nullable Meter meter;

  private final Nesting nesting = new Nesting();

  public StepThread(Runnable body, String name) {
    super(null, body, name, STACK_BYTES);
    setDaemon(true);
  }

  /** For {@link JdkRecursion}. */
  @Override
  public void accept(@Nullable Object receiver, int event) {
    if (event == NEW_BUFFER && receiver instanceof Scanner scanner) {
      Regexes.meter(scanner);
    } else if (meter != null) {
      nesting.note(receiver, event, meter);
    }
  }
}
