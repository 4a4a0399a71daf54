package quarry.runtime.sandbox.support;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What jobs get for {@code ==}, which does not show where an object lives. */
public final class Identity {
  /** What jobs get for {@code new Object()}. */
  public static final class Plain {
    private final int number = Hashes.nextHash();

    @Override
    @SuppressWarnings("EqualsHashCode") // Equal only to itself.
    public int hashCode() {
      return IdentityHashes.given(number);
    }
  }

  /** Marks a lambda that captures nothing. The JVM makes one object for each. */
  public interface Single extends JobRecord {}

  private Identity() {}

  /**
   * Java's {@code ==}, but for the objects whose identity the JVM or its compilers choose: boxes,
   * lambdas that capture nothing, and the guards around one view.
   */
  @SuppressWarnings("ReferenceEquality")
  public static boolean same(@Nullable Object a, @Nullable Object b) {
    return a == b || (a != null && b != null && a.getClass() == b.getClass() && sameValue(a, b));
  }

  private static boolean sameValue(Object a, Object b) {
    if (a instanceof JobRecord) {
      return a instanceof Single;
    }
    return isBox(a) ? a.equals(b) : a instanceof GuardedView view && GuardedViews.isSame(view, b);
  }

  static boolean isBox(Object object) {
    return object instanceof Integer
        || object instanceof Long
        || object instanceof Double
        || object instanceof Boolean
        || object instanceof Character
        || object instanceof Float
        || object instanceof Short
        || object instanceof Byte;
  }

  /** The sandbox makes a record of each lambda, which the job must not see. */
  public static boolean isRecord(Class<?> type) {
    return type.isRecord() && !Shape.isLambda(type);
  }

  // The JDK spares a comparator two arguments that are ==, which for boxes must be our ==.

  public static <T> int compare(T a, T b, Comparator<T> order) {
    return same(a, b) ? 0 : order.compare(a, b);
  }

  public static <T> int compare(T[] a, T[] b, Comparator<T> order) {
    return Arrays.compare(a, b, sparing(order));
  }

  public static <T> int compare(
      T[] a, int aFrom, int aTo, T[] b, int bFrom, int bTo, Comparator<T> order) {
    return Arrays.compare(a, aFrom, aTo, b, bFrom, bTo, sparing(order));
  }

  public static <T> int mismatch(T[] a, T[] b, Comparator<T> order) {
    return Arrays.mismatch(a, b, sparing(order));
  }

  public static <T> int mismatch(
      T[] a, int aFrom, int aTo, T[] b, int bFrom, int bTo, Comparator<T> order) {
    return Arrays.mismatch(a, aFrom, aTo, b, bFrom, bTo, sparing(order));
  }

  private static <T> Comparator<T> sparing(Comparator<T> order) {
    Objects.requireNonNull(order);
    return (a, b) -> compare(a, b, order);
  }

  /** Whether it is one of the immutable values of {@code java.time}. */
  static boolean isTime(Object object) {
    return object.getClass().getPackageName().equals("java.time")
        && !object.getClass().isArray()
        && !(object instanceof Enum || object instanceof Throwable);
  }

  static boolean isPlainValue(Object object) {
    return object instanceof String
        || isBox(object)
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
