package quarry.runtime.sandbox;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.classes.UnpackedJar;

/** Finds the classes of a job's libraries that loading it never reads. It runs none of its code. */
public final class UnusedClasses {
  private UnusedClasses() {}

  /** Their internal names. None for a job that is refused, so that loading it can say why. */
  public static Set<String> of(byte[] jar) {
    try {
      UnpackedJar unpacked = UnpackedJar.read(jar);
      JobClasses classes = new JobClasses(unpacked);
      Set<String> unused = new HashSet<>(unpacked.classFiles().keySet());
      unused.removeIf(classes::isAuthors);
      unused.removeAll(unpacked.perTaskClasses());
      if (!unused.isEmpty()) {
        var _ = new Rewritten(classes, Map.of());
        unused.removeIf(classes::hasParsed);
      }
      return unused;
    } catch (Refusal | RuntimeException | AssertionError refused) {
      return Set.of();
    }
  }
}
