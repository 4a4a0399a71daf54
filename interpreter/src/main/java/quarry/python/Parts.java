package quarry.python;

import java.util.List;
import java.util.stream.IntStream;

/** A list that {@link Marshal} has read. A job may have made it, so each access checks its type. */
record Parts(List<?> all) {
  static Parts of(Object value) {
    return new Parts(as(List.class, value));
  }

  private static <T> T as(Class<T> type, Object value) {
    if (!type.isInstance(value)) {
      throw Marshal.malformed();
    }
    return type.cast(value);
  }

  Object get(int index) {
    if (index >= all.size()) {
      throw Marshal.malformed();
    }
    return all.get(index);
  }

  String text(int index) {
    return as(String.class, get(index));
  }

  byte[] bytes(int index) {
    return as(byte[].class, get(index));
  }

  boolean isTrue(int index) {
    return as(Boolean.class, get(index));
  }

  Parts list(int index) {
    return of(get(index));
  }

  List<Parts> each() {
    return IntStream.range(0, all.size()).mapToObj(this::list).toList();
  }

  List<String> texts() {
    return IntStream.range(0, all.size()).mapToObj(this::text).toList();
  }
}
