package quarry.jdk;

import org.jspecify.annotations.Nullable;

/** See {@link Reference}. */
public class WeakReference<T> extends Reference<T> {
  public WeakReference(@Nullable T referent) {
    super(referent);
  }
}
