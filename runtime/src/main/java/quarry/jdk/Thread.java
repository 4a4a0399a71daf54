package quarry.jdk;

/** The one thread of a task, which nobody interrupts. */
@SuppressWarnings("AvoidCommonTypeNames") // A stand-in is found by this name.
public class Thread {
  /** The JDK's class has no such constructor, so a job can call none. */
  private Thread(boolean unused) {}

  public static Thread currentThread() {
    return Current.THREAD;
  }

  public static boolean interrupted() {
    return false;
  }

  public boolean isInterrupted() {
    return false;
  }

  private static final class Current {
    static final Thread THREAD = new Thread(true);
  }
}
