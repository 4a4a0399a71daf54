package quarry.runtime.sandbox.support;

import org.jspecify.annotations.Nullable;

/** The hash codes that one task gives to objects that have none of their own. */
public final class HashSequence {
  /** Where in the cycle of all codes a task begins. It must follow from the task alone. */
  public interface Start {
    int place();

    /** Whether the job can have no equal task, which would begin there too. */
    boolean isUnique();
  }

  private static final int STEP = 0x9E3779B9;
  private static final int STEP_INVERSE = 0x144CBC89;

  /** Asked only at the first code, since few tasks need any. */
  private @Nullable Start start;

  private boolean isUnique;
  private int first;
  private int given;

  HashSequence() {}

  void beginAt(int place) {
    start = null;
    isUnique = false;
    first = place;
    given = 0;
  }

  /** Follows {@link Meter#begin}. */
  public void beginAt(Start own) {
    start = own;
  }

  int next() {
    if (start != null) {
      first = start.place();
      isUnique = start.isUnique();
      start = null;
    }
    return ((first + ++given) * STEP) >>> 1 | 1;
  }

  /** Whether this task has drawn the code, and another may draw it too. */
  boolean mayAlsoBeAnothers(int code) {
    // A code lacks two of its bits.
    for (int lost = 0; lost < 4 && !isUnique; lost++) {
      int place = ((code << 1) ^ lost) * STEP_INVERSE - first;
      if (place > 0 && place <= given) {
        return true;
      }
    }
    return false;
  }
}
