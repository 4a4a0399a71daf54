package quarry.runtime.codec;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Identity;
import quarry.runtime.sandbox.support.JobRecord;

/** What a job's code could tell of an object, in any job: whether it changes, and which it is. */
public final class Traits {
  private Traits() {}

  /** Whether a copy of it is as good as itself, to {@code ==} too. */
  public static boolean hasNoIdentity(@Nullable Object value) {
    return isScalar(value) || (value instanceof Optional<?> some && some.isEmpty());
  }

  /** Whether it is null, a boxed primitive or an enum constant. */
  static boolean isScalar(@Nullable Object object) {
    return object == null || boxBytes(object) > 0 || object instanceof Enum;
  }

  /** The encoded size of a boxed primitive, or else 0. */
  @SuppressWarnings("IfChainToSwitch") // A type switch costs more than these compares.
  static int boxBytes(Object value) {
    if (value instanceof Long || value instanceof Double) {
      return 9;
    } else if (value instanceof Integer || value instanceof Float) {
      return 5;
    } else if (value instanceof Boolean) {
      return 1;
    } else if (value instanceof Short || value instanceof Character) {
      return 3;
    }
    return value instanceof Byte ? 2 : 0;
  }

  static boolean isPrimitiveArray(Object object) {
    return object.getClass().isArray() && !(object instanceof Object[]);
  }

  /** Whether its own parts can be replaced, unless it is frozen. */
  static boolean canChange(Object object) {
    Kind kind = kindOf(object);
    return kind != null ? kind.canChange : object.getClass().isArray();
  }

  /** Whether it can change, or is a view through which another object can. */
  static boolean isWritable(Object object) {
    Kind kind = kindOf(object);
    return kind != null ? kind.canChange || kind.writesThrough() : object.getClass().isArray();
  }

  /**
   * For an object that is not writable: whether any of the JDK's collections can tell it from a
   * copy, with no {@code ==}.
   */
  static boolean equalsOnlyItself(Object object) {
    if (object instanceof JobRecord) {
      return object.getClass().isSynthetic() && !(object instanceof Identity.Single);
    }
    return switch (kindOf(object)) {
      case COMPARATOR -> Orders.equalsOnlyItself(object);
      case COMBINATOR -> true;
      case WRAPPER -> !(object instanceof List || object instanceof Set || object instanceof Map);
      case null, default -> false;
    };
  }

  /** Spares the commonest objects the lookup. */
  private static @Nullable Kind kindOf(Object object) {
    return object instanceof JobRecord || object instanceof String ? null : Kinds.of(object);
  }
}
