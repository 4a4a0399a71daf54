package quarry.jdk;

import org.jspecify.annotations.Nullable;

/** No other thread ever holds it. */
public class ReentrantLock implements Lock {
  /** Null while it is free. It is listed in per-task.txt, so a static lock needs no mark. */
  private @Nullable Integer holds;

  @Override
  public void lock() {
    acquire();
  }

  @Override
  public boolean tryLock() {
    acquire();
    return true;
  }

  @Override
  public void unlock() {
    if (holds == null) {
      throw new IllegalMonitorStateException();
    }
    holds = holds == 1 ? null : Integer.valueOf(holds - 1);
  }

  private void acquire() {
    holds = holds == null ? 1 : holds + 1;
  }
}
