package quarry.runtime.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.model.Values;

/**
 * Makes a tree of a plain value that holds the objects of plain classes. Without a cycle, each is
 * written out wherever it is reached. With one, each is written once, and is then mentioned as
 * {@code {"$ref": "#/children/0"}}, by a JSON Pointer from the top of the value.
 */
final class Unfolding {
  /** The fields of one object, which may lead back to it. */
  @SuppressWarnings("serial")
  static final class Fields extends LinkedHashMap<String, @Nullable Object> {}

  /** A list that holds no list or map, and may be too long to walk. */
  static final class Flat extends AbstractList<Object> {
    private final IntFunction<Object> element;
    private final int size;

    Flat(IntFunction<Object> element, int size) {
      this.element = element;
      this.size = size;
    }

    @Override
    public Object get(int index) {
      return element.apply(index);
    }

    @Override
    public int size() {
      return size;
    }
  }

  /** How much a part is once it is written out. */
  private record Extent(long bytes, int height) {}

  private static final Extent OPEN = new Extent(0, 0);
  private static final long MAX_BYTES = (long) Values.MAX_BYTES + Values.MAX_REPEATED_BYTES;

  private final IdentityHashMap<Object, Extent> extents = new IdentityHashMap<>();
  private final IdentityHashMap<Fields, Map<String, String>> mentions = new IdentityHashMap<>();
  private final List<String> path = new ArrayList<>(List.of("#"));
  private boolean hasCycle;
  private long pointerBytes;

  private Unfolding() {}

  /** Throws {@link Malformed} if the tree is too deep or too large. */
  static @Nullable Object of(@Nullable Object value) {
    Unfolding first = new Unfolding();
    Extent extent = first.measure(value, 1);
    Object tree = value;
    if (first.hasCycle) {
      tree = first.withMentions(value);
      extent = new Unfolding().measure(tree, 1);
    }
    Malformed.unless(extent.height <= Sizes.MAX_DEPTH, Sizes.TOO_DEEP);
    Malformed.unless(extent.bytes <= MAX_BYTES, PlainValues.TOO_MANY_REPEATS);
    return tree;
  }

  private Extent measure(@Nullable Object value, int depth) {
    if (value instanceof Flat list) {
      return new Extent(1L + list.size(), 1);
    } else if (hasCycle || !(value instanceof List || value instanceof Map)) {
      return new Extent(1 + bytesOfAtom(value), 1);
    }
    Extent known = extents.putIfAbsent(value, OPEN);
    if (known != null) {
      hasCycle = known.equals(OPEN);
      return known;
    }
    Malformed.unless(depth <= Sizes.MAX_DEPTH, Sizes.TOO_DEEP);
    long bytes = 1;
    int height = 0;
    for (Object part : partsOf(value)) {
      Extent extent = measure(part, depth + 1);
      bytes = Math.min(bytes + extent.bytes, MAX_BYTES + 1);
      height = Math.max(height, extent.height);
    }
    Extent extent = new Extent(bytes, height + 1);
    extents.put(value, extent);
    return extent;
  }

  private static long bytesOfAtom(@Nullable Object atom) {
    return switch (atom) {
      case String text -> text.length();
      case BigInteger number -> number.bitLength() / 8;
      case BigDecimal number -> Math.max(Long.BYTES, number.unscaledValue().bitLength() / 8);
      case null, default -> 0;
    };
  }

  private static Collection<?> partsOf(Object value) {
    if (!(value instanceof Map<?, ?> map)) {
      return (List<?>) value;
    }
    List<Object> parts = new ArrayList<>(map.keySet());
    parts.addAll(map.values());
    return parts;
  }

  private @Nullable Object withMentions(@Nullable Object value) {
    Malformed.unless(path.size() <= Sizes.MAX_DEPTH, Sizes.TOO_DEEP);
    if (value instanceof Fields fields) {
      if (mentions.containsKey(fields)) {
        return mentions.get(fields);
      }
      String pointer = String.join("/", path);
      pointerBytes += pointer.length();
      Malformed.unless(pointerBytes <= Values.MAX_REPEATED_BYTES, PlainValues.TOO_MANY_REPEATS);
      mentions.put(fields, Map.of("$ref", pointer));
    }
    if (value instanceof Map<?, ?> map) {
      Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        copy.put(entry.getKey(), below(String.valueOf(entry.getKey()), entry.getValue()));
      }
      return copy;
    } else if (value instanceof List<?> list && !(value instanceof Flat)) {
      List<@Nullable Object> copy = new ArrayList<>();
      for (Object element : list) {
        copy.add(below(String.valueOf(copy.size()), element));
      }
      return copy;
    }
    return value;
  }

  private @Nullable Object below(String key, @Nullable Object part) {
    path.add(key.replace("~", "~0").replace("/", "~1"));
    Object tree = withMentions(part);
    path.removeLast();
    return tree;
  }
}
