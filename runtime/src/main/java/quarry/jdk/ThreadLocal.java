package quarry.jdk;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread's value is just a field, so a static one needs {@code @PerTask}. */
@SuppressWarnings("AvoidCommonTypeNames") // A stand-in is found by this name.
public class ThreadLocal<T> {
  private @Nullable Supplier<? extends T> initial;
  private @Nullable T value;
  private boolean isSet;

  public static <S> ThreadLocal<S> withInitial(Supplier<? extends S> initial) {
    ThreadLocal<S> local = new ThreadLocal<>();
    local.initial = initial;
    return local;
  }

  protected @Nullable T initialValue() {
    return initial == null ? null : initial.get();
  }

  public @Nullable T get() {
    if (!isSet) {
      value = initialValue();
      isSet = true;
    }
    return value;
  }

  public void set(@Nullable T next) {
    value = next;
    isSet = true;
  }

  public void remove() {
    value = null;
    isSet = false;
  }
}
