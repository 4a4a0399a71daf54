package quarry.runtime.sandbox;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What jobs get for {@code ==}, which does not show where an object lives. */
public final class Identity {
  /** What jobs get for {@code new Object()}. */
  public static final class Plain {
    private final int hash = Hashes.nextHash();

    @Override
    @SuppressWarnings("EqualsHashCode") // Equal only to itself.
    public int hashCode() {
      return hash;
    }
  }

  private Identity() {}

  /**
   * Compares values by content, since a task may get the very object that its parent made or one
   * decoded from bytes. It charges no fuel, which would differ between the two.
   */
  @SuppressWarnings("ReferenceEquality")
  public static boolean same(@Nullable Object a, @Nullable Object b) {
    return a == b || (a != null && b != null && !(a instanceof Enum) && sameValue(a, b));
  }

  private static boolean sameValue(Object a, Object b) {
    if (a instanceof JobObject) {
      return false;
    }
    if (a instanceof JobRecord record) {
      Meter.current().stopIfCancelled();
      return a.getClass() == b.getClass() && record.quarry$same(b);
    }
    if (isPlainValue(a)) {
      return a.equals(b);
    }
    if (a instanceof Optional<?> x && b instanceof Optional<?> y) {
      return same(x.orElse(null), y.orElse(null));
    }
    if (a instanceof Throwable x && b instanceof Throwable y) {
      // Hot code throws one preallocated exception again and again.
      return x.getClass() == y.getClass() && !Thrown.isAuthored(x) && !Thrown.isAuthored(y);
    }
    Meter.current().stopIfCancelled();
    return StaticCopier.isImmutableList(a)
        && StaticCopier.isImmutableList(b)
        && Arrays.equals(
            ((List<?>) a).toArray(), ((List<?>) b).toArray(), (x, y) -> same(x, y) ? 0 : 1);
  }

  static boolean isPlainValue(Object object) {
    return object instanceof String
        || object instanceof Integer
        || object instanceof Long
        || object instanceof Double
        || object instanceof Boolean
        || object instanceof Character
        || object instanceof Float
        || object instanceof Short
        || object instanceof Byte
        || object instanceof BigInteger
        || object instanceof BigDecimal;
  }

  public static boolean compareAndSet(
      AtomicReference<@Nullable Object> reference, Object expected, Object next) {
    boolean matches = same(reference.get(), expected);
    if (matches) {
      reference.set(next);
    }
    return matches;
  }
}
