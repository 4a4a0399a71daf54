package quarry.runtime.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.support.Identity;
import quarry.runtime.sandbox.support.IdentityHashes;
import quarry.runtime.sandbox.support.JobInstance;

/**
 * Notices when a constant takes the place of another job's that had another identity hash code.
 * Only the JDK's tables are hashed again, so any other object may then hold a stale code.
 */
final class ChangedHashes {
  private @Nullable Class<?> changed;

  <T> T replace(Object old, T own) {
    boolean hasCode = old instanceof JobInstance || old instanceof Identity.Plain;
    if (hasCode && IdentityHashes.identityHashCode(old) != IdentityHashes.identityHashCode(own)) {
      changed = old.getClass();
    }
    return own;
  }

  /** Throws {@link Malformed} if the values, as the reader has them, may hold such a code. */
  void refuseStaleIn(Schema reader, String advice, @Nullable Object... values) {
    if (changed != null
        && Arrays.stream(values)
            .flatMap(value -> Reachable.from(value, reader.constants).stream())
            .anyMatch(JobInstance.class::isInstance)) {
      throw new Malformed(
          "it holds a static %s whose hash code has changed, beside objects that may remember the old one: %s"
              .formatted(Names.ofClass(changed), advice));
    }
  }
}
