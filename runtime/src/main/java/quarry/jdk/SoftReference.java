package quarry.jdk;

import org.jspecify.annotations.Nullable;

/** See {@link Reference}. */
public class SoftReference<T> extends Reference<T> {
  public SoftReference(@Nullable T referent) {
    super(referent);
  }
}
