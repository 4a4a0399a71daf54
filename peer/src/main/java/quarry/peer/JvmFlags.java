package quarry.peer;

import java.util.List;
import java.util.stream.Stream;
import quarry.peer.keys.Version;
import quarry.runtime.worker.HeapTrimmer;

/**
 * How to start a peer's JVM. Job code runs in another process, so this one is tuned to be small.
 */
public final class JvmFlags {
  /**
   * A launcher sets this to FORK where it uses the system's JDK, whose helper for starting programs
   * refuses once that is updated in place. A fork breaks up a peer's huge pages.
   */
  private static final String LAUNCH = "jdk.lang.Process.launchMechanism";

  private JvmFlags() {}

  /** For a peer on this JVM's own JDK. */
  public static List<String> forPeer() {
    Stream<String> launch =
        Stream.ofNullable(System.getProperty(LAUNCH)).map(way -> "-D" + LAUNCH + "=" + way);
    return Stream.concat(forPeerOn(Version.PLATFORM).stream(), launch).toList();
  }

  /** A JVM does not start with a flag that it has only on another system. */
  public static List<String> forPeerOn(String platform) {
    // Each event finds the processor's caches cold, and these save a tenth of its time.
    List<String> hugePages =
        platform.startsWith("linux-") ? List.of("-XX:+UseTransparentHugePages") : List.of();
    return Stream.of(HeapTrimmer.JVM_FLAGS, hugePages, own()).flatMap(List::stream).toList();
  }

  private static List<String> own() {
    return List.of(
        // A service may find another collector named in its user's JAVA_TOOL_OPTIONS.
        "-XX:-UseG1GC",
        "-XX:-UseParallelGC",
        "-XX:-UseZGC",
        "-XX:-UseShenandoahGC",
        // Room for the network's queues and a few messages of the largest size.
        "-Xmx1g",
        // It would grow with the member list, and even an idle peer touches all of it in time.
        "-XX:MaxNewSize=4m",
        // No job runs here, so each full collection may give back what is spare at once.
        "-XX:-ShrinkHeapInSteps",
        // With none left free, a growing graph sets off one full collection after another.
        "-XX:MinHeapFreeRatio=40",
        "-XX:MaxHeapFreeRatio=45",
        "-XX:MarkSweepDeadRatio=0",
        // Compiled, the reader of a value that is nested 400 deep needs over 512 KiB.
        "-Xss2m",
        "-XX:+UseCompactObjectHeaders",
        "-XX:-UsePerfData",
        // Moved to a random address, the class archive would be 60 MB of private memory.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:ArchiveRelocationMode=0",
        "-XX:TieredStopAtLevel=1",
        "-XX:CICompilerCount=1",
        // Most of a peer's code runs a few times a second, and would stay interpreted for minutes.
        "-XX:CompileThresholdScaling=0.1",
        // In the usual 48 MB, each few MB of new code set off a full collection.
        "-XX:ReservedCodeCacheSize=200m",
        "-XX:+ExitOnOutOfMemoryError",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Dio.netty.jfr.enabled=false",
        // Otherwise Netty looks for a network card, and complains if the machine is offline.
        "-Dio.netty.machineId=00:00:00:00:00:00",
        "-Dio.netty.leakDetection.level=disabled");
  }
}
