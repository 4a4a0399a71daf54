package quarry.jdk;

import org.jspecify.annotations.Nullable;

/** The collector never clears it. */
public abstract class Reference<T> {
  private @Nullable T referent;

  Reference(@Nullable T referent) {
    this.referent = referent;
  }

  public @Nullable T get() {
    return referent;
  }

  public void clear() {
    referent = null;
  }
}
