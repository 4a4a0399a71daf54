package quarry.runtime.codec;

import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Numbers objects by their identity, from 0. A few are searched, since a first hash is slow. */
final class Numbering {
  private static final int FEW = 32;

  private @Nullable Object[] few = new Object[4];
  private @Nullable IdentityHashMap<Object, Integer> many;
  private int size;

  int size() {
    return size;
  }

  /** The object's number, or -1. */
  @SuppressWarnings("ReferenceEquality")
  int find(Object object) {
    if (many != null) {
      return many.getOrDefault(object, -1);
    }
    for (int i = Math.min(size, few.length) - 1; i >= 0; i--) {
      if (few[i] == object) {
        return i;
      }
    }
    return -1;
  }

  /** Uses up a number, for an object that the caller will know again. */
  int skip() {
    return size++;
  }

  void add(Object object) {
    if (many == null && size >= FEW) {
      many = new IdentityHashMap<>(4 * FEW);
      for (int i = 0; i < few.length; i++) {
        if (few[i] != null) {
          many.put(few[i], i);
        }
      }
    }
    if (many != null) {
      many.put(object, size++);
      return;
    }
    if (size >= few.length) {
      few = Arrays.copyOf(few, FEW);
    }
    few[size++] = object;
  }
}
