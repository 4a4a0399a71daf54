package quarry.runtime.worker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import quarry.runtime.confine.Confinement;
import quarry.runtime.confine.SelfTest;

/** What a worker and the rewriter do before they hear from the peer. */
final class ChildStart {
  private ChildStart() {}

  /**
   * From now on the process ends at any exception that is not caught. Returns the report of its
   * confinement.
   */
  static String confine(Path... unlisted) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      try {
        System.err.println("worker: " + error);
      } finally {
        Runtime.getRuntime().halt(1);
      }
    });
    System.setOut(System.err);
    HeapTrimmer.start();
    Supplier<String> confine =
        Confinement.isOnTrial() && System.getenv(ChildProtocol.UNCONFINED_VARIABLE) != null
            ? () -> "nothing, since a confined worker did not start"
            : () -> Confinement.apply(unlisted);
    String scratch = System.getenv(ChildProtocol.SCRATCH_VARIABLE);
    return scratch == null ? confine.get() : SelfTest.around(confine, Path.of(scratch));
  }
}
