package quarry.runtime.sandbox.support;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of the problem that a thread is searching. Scratch arrays are often as long as the
 * rows of a matrix, so the latest few that proved writable are remembered.
 */
final class ProblemArrays {
  private final FrozenArrays arrays = new FrozenArrays();
  private @Nullable Object latest;
  private @Nullable Object second;
  private @Nullable Object third;

  ProblemArrays(List<Object> arrays) {
    arrays.forEach(this.arrays::add);
  }

  long lengthBits() {
    return arrays.lengthBits();
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean has(Object array, int length) {
    ProblemArrays it = Meter.current().problem;
    return it != null
        && array != it.latest
        && array != it.second
        && array != it.third
        && it.lookUp(array, length);
  }

  private boolean lookUp(Object array, int length) {
    if (arrays.contains(array, length)) {
      return true;
    }
    third = second;
    second = latest;
    latest = array;
    return false;
  }
}
