package quarry.jdk;

/** A solver's time limit. It needs the still clock, by which no delay ever passes. */
@SuppressWarnings("unused")
public class Timer {
  public Timer() {}

  public Timer(boolean isDaemon) {}

  public void schedule(TimerTask task, long delayMs) {
    long _ = System.currentTimeMillis();
    if (delayMs <= 0) {
      new java.lang.Thread(task).start(); // The sandbox refuses this, with its advice on threads.
    }
  }

  public void cancel() {}
}
