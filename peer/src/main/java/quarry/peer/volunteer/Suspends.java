package quarry.peer.volunteer;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.confine.NativeLibrary;
import quarry.runtime.worker.ClassPath;

/**
 * Holds up a suspend for the few seconds that the system allows, so that the peer can hand over. A
 * child process holds it up and prints the warning, and ending that process lets go.
 */
public final class Suspends implements AutoCloseable {
  private static final Path SYSTEM_BUS = Path.of("/run/dbus/system_bus_socket");
  private static final List<String> LOGIND =
      List.of(
          "systemd-inhibit",
          "--what=sleep",
          "--mode=delay",
          "--who=Quarry",
          "--why=Handing work over",
          "gdbus",
          "monitor",
          "--system",
          "--dest=org.freedesktop.login1");

  /** In the words of logind. */
  static final String WARNING = "PrepareForSleep (true";

  /** What logind waits for by default. */
  static final Duration HAND_OVER = Duration.ofSeconds(5);

  /** This clock stands still in a sleep, so it ends just after one, or after one that failed. */
  private static final Duration FALLING_ASLEEP = Duration.ofSeconds(15);

  /** Who is warned. Both are called on this class's thread. */
  public interface Sleeper {
    void doze(Runnable handedOver);

    void wake();
  }

  private final Thread thread;
  private @Nullable Process monitor;
  private boolean closed;

  Suspends(List<String> command, Duration fallingAsleep, Sleeper sleeper) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("quarry-suspends")
            .unstarted(() -> watch(command, fallingAsleep, sleeper));
  }

  /** Empty where the system gives no warning that this class can hear. */
  public static Optional<Suspends> watch(Sleeper sleeper) {
    Optional<List<String>> command =
        switch (Platform.current()) {
          case WINDOWS, MAC -> Optional.of(sleepMonitor());
          case LINUX, OTHER -> Files.exists(SYSTEM_BUS) ? Optional.of(LOGIND) : Optional.empty();
        };
    return command.map(it -> new Suspends(it, FALLING_ASLEEP, sleeper).start());
  }

  private static List<String> sleepMonitor() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xint",
        "-Xmx16m",
        "-XX:+UseSerialGC",
        "-XX:-UsePerfData",
        "-XX:+ErrorFileToStderr",
        "--enable-native-access=ALL-UNNAMED",
        "--class-path=" + ClassPath.ofAll(Stream.of(SleepMonitor.class, NativeLibrary.class)),
        SleepMonitor.class.getName());
  }

  Suspends start() {
    thread.start();
    return this;
  }

  @Override
  public synchronized void close() {
    closed = true;
    thread.interrupt();
    letGo();
  }

  private void watch(List<String> command, Duration fallingAsleep, Sleeper sleeper) {
    try {
      while (awaitWarning(command)) {
        CountDownLatch handedOver = new CountDownLatch(1);
        sleeper.doze(handedOver::countDown);
        boolean _ = handedOver.await(HAND_OVER.toMillis(), TimeUnit.MILLISECONDS);
        letGo();
        Thread.sleep(fallingAsleep);
        sleeper.wake();
      }
    } catch (IOException | InterruptedException unwarned) {
      // To the grid, a sleep without a warning is one more silent loss.
    } finally {
      letGo();
    }
  }

  /** False if the monitor has ended by itself, as where this user may not take the lock. */
  private boolean awaitWarning(List<String> command) throws IOException {
    BufferedReader signals;
    synchronized (this) {
      if (closed) {
        return false;
      }
      ProcessBuilder builder = new ProcessBuilder(command);
      // These are meant for other programs. One that names a collector would stop a JVM of ours.
      builder.environment().keySet().removeIf(name -> name.matches(".*JAVA.*_OPTIONS"));
      monitor = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
      signals = monitor.inputReader();
    }
    for (String line; (line = signals.readLine()) != null; ) {
      if (line.contains(WARNING)) {
        return true;
      }
    }
    return false;
  }

  private synchronized void letGo() {
    if (monitor != null) {
      monitor.descendants().forEach(ProcessHandle::destroy);
      monitor.destroy();
      monitor = null;
    }
  }
}
