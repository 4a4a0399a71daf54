package quarry.runtime.codec;

import java.util.AbstractMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JdkViews;

/** Finds what one of the JDK's views shows, such as the list behind a {@code subList}. */
final class Views {
  private Views() {}

  /** A read-only wrapper is none: it travels around what it wraps. */
  static boolean isView(Object object) {
    if (shownBy(object) == null) {
      return isLiveEntry(object);
    }
    Kind kind = Kind.of(object);
    Object bottom = bottom(object);
    return kind != null
        && kind != Kind.WRAPPER
        && (bottom instanceof Record || Watch.canChange(bottom));
  }

  /** Whether it is an entry that is part of a map, as against one that holds a key and a value. */
  static boolean isLiveEntry(Object object) {
    return object instanceof Map.Entry
        && object.getClass().getClassLoader() == null
        && !(object instanceof AbstractMap.SimpleEntry
            || object instanceof AbstractMap.SimpleImmutableEntry
            || object.getClass().getName().endsWith("KeyValueHolder"));
  }

  /** Where the chain of views ends, which is at the object itself if it is no view. */
  static Object bottom(Object object) {
    Object shown = shownBy(object);
    return shown == null ? object : bottom(shown);
  }

  /** What the object is directly a view of, if anything. */
  static @Nullable Object shownBy(Object object) {
    Object inner = JdkViews.inside(object);
    return object instanceof TreeSet && inner instanceof TreeMap ? null : inner;
  }
}
