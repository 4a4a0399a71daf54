package quarry.runtime.confine;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds out what a confinement really denies, since a system may accept a limit and ignore it. An
 * act counts as denied only if it worked just before, and fails after. It tries only a scratch
 * file, a loopback socket of its own, and its own Java.
 */
public final class SelfTest {
  /** The findings where nothing is lacking. */
  public static final String ALL_DENIED =
      "denied: reading files, writing files, the network, starting programs";

  private static final String BEFORE_MEANS = " (asked for: ";

  private enum Finding {
    DENIED,
    NOT_DENIED,
    NOT_TESTED
  }

  private interface Act {
    void run() throws IOException;
  }

  private record Probe(String name, Act act) {
    Finding attempt() {
      try {
        act.run();
        return Finding.NOT_DENIED;
      } catch (NoSuchFileException gone) {
        return Finding.NOT_TESTED;
      } catch (IOException | RuntimeException | LinkageError e) {
        return Finding.DENIED;
      }
    }
  }

  private SelfTest() {}

  /** Runs {@code confine}, and reports in one line the findings, and then what that returned. */
  public static String around(Supplier<String> confine, Path scratchFile) throws IOException {
    try (ServerSocket listener = new ServerSocket()) {
      List<Probe> probes =
          List.of(
              new Probe("reading files", () -> FileChannel.open(scratchFile).close()),
              new Probe(
                  "writing files",
                  () -> FileChannel.open(scratchFile, StandardOpenOption.WRITE).close()),
              new Probe("the network", () -> connect(listener)),
              new Probe("starting programs", SelfTest::startJava));
      List<String> possible =
          probes.stream()
              .filter(it -> it.attempt() == Finding.NOT_DENIED)
              .map(Probe::name)
              .toList();
      String means = confine.get();
      Map<Finding, List<String>> names = new EnumMap<>(Finding.class);
      for (Probe probe : probes) {
        Finding finding = possible.contains(probe.name()) ? probe.attempt() : Finding.NOT_TESTED;
        names.computeIfAbsent(finding, _ -> new ArrayList<>()).add(probe.name());
      }
      return names.entrySet().stream()
          .map(it -> words(it.getKey()) + ": " + String.join(", ", it.getValue()))
          .collect(joining("; ", "", BEFORE_MEANS + means + ")"));
    }
  }

  /** A report without what was only asked for. Empty if it is of a release that made no test. */
  public static Optional<String> findings(String report) {
    int end = report.indexOf(BEFORE_MEANS);
    return end < 0 ? Optional.empty() : Optional.of(report.substring(0, end));
  }

  private static String words(Finding finding) {
    return finding.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** Does not wait for an answer, which a firewall may swallow. */
  private static void connect(ServerSocket listener) throws IOException {
    if (!listener.isBound()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }
    // A channel would first search the class path for its provider.
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(listener.getLocalSocketAddress(), 1);
    } catch (SocketTimeoutException unanswered) {
      // It was allowed to ask.
    }
  }

  /** With this option the launcher ends without starting a JVM. */
  private static void startJava() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process child = new ProcessBuilder(java, "-fullversion").start();
    try {
      // Once confined, this process could not collect it.
      child.waitFor();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
