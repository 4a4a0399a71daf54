package quarry.core.kernel;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** All that waits for a clock's next tick, under one timer. */
public final class Tick {
  private static final class Waiter implements Clock.Timer {
    Runnable action;

    Waiter(Runnable action) {
      this.action = action;
    }

    @Override
    public void cancel() {
      action = () -> {};
    }
  }

  private final Consumer<Runnable> setTimer;
  private Queue<Waiter> waiting = new ArrayDeque<>(0);

  public Tick(Consumer<Runnable> setTimer) {
    this.setTimer = setTimer;
  }

  public Clock.Timer add(Runnable action) {
    if (waiting.isEmpty()) {
      setTimer.accept(this::ring);
    }
    Waiter waiter = new Waiter(action);
    waiting.add(waiter);
    return waiter;
  }

  private void ring() {
    Queue<Waiter> due = waiting;
    waiting = new ArrayDeque<>(due.size());
    try {
      while (!due.isEmpty()) {
        due.remove().action.run();
      }
    } finally {
      // Those behind one that has thrown get the next tick.
      if (!due.isEmpty() && waiting.isEmpty()) {
        setTimer.accept(this::ring);
      }
      waiting.addAll(due);
    }
  }
}
