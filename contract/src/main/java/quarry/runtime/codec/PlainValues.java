package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quarry.api.BestMove;
import quarry.api.Solution;
import quarry.model.Malformed;
import quarry.model.Values;

/** Reads a value as the objects that JSON has, without the job's classes. */
public final class PlainValues extends Reader {
  /** An object, and how much it is once it is written out. */
  private record Built(@Nullable Object value, long bytes, int height) {}

  @SuppressWarnings("serial")
  private static final class Attempted extends LinkedHashMap<String, @Nullable Object> {}

  static final String TOO_MANY_REPEATS = "it repeats more than 256 MiB of its parts";

  /** A sweep puts each value in an attempt and in its list, after the value was proofread. */
  private static final int LEVELS_AROUND_A_ROW = 2;

  private boolean hasPlainObjects;
  private final List<Built> built = new ArrayList<>();

  /** Plain values have no identities, so an object is written out each time that it is reached. */
  private long repeatedBytes;

  /** Of the highest part so far of the value that is being read. */
  private int height;

  /** No limit stops the reading, as for what lies behind a face, which is not written out. */
  private boolean isHidden;

  private final int maxHeight;

  PlainValues(Parcel value) {
    this(value, LEVELS_AROUND_A_ROW);
  }

  private PlainValues(Parcel value, int spareLevels) {
    super(value, -spareLevels);
    maxHeight = Sizes.MAX_DEPTH + spareLevels;
  }

  /**
   * Null, a boolean, a number, a string, a list, or a map with string keys. A record becomes a map,
   * an enum its name, and an optional its contents or null. Its payloads must have been {@linkplain
   * quarry.model.Named#readInto read in}. Throws {@link Malformed}.
   */
  public static @Nullable Object decode(ByteString value) {
    return new PlainValues(Parcel.of(value)).readTree();
  }

  /** Throws {@link TaskFailure} unless {@link #decode} can read it, as it must a job's value. */
  public static void proofread(Parcel value) {
    try {
      new PlainValues(value, 0).readTree();
    } catch (Malformed e) {
      throw TaskFailure.limit(
          "the job's value cannot be written out, since "
              + e.getMessage()
              + ": return a flat list, whose elements refer to each other by number");
    }
  }

  /** Reads the next of several values, none of which refers to another. */
  @Nullable Object readElement() {
    built.clear();
    repeatedBytes = 0;
    height = 0;
    // One that is past a limit is still read to its end, where the next begins.
    isHidden = true;
    Object value = readValue();
    return height > maxHeight || repeatedBytes > Values.MAX_REPEATED_BYTES
        ? PlainElements.UNPRINTABLE
        : unfoldedPart(value);
  }

  /** Reads a list whose elements may refer to each other. Each is written out as if alone. */
  Iterator<?> readSettled() {
    return ((List<?>) Objects.requireNonNull(readWhole()))
        .stream().map(this::unfoldedPart).iterator();
  }

  /** A sweep's row is an attempt, and its value must read as that of a job of its own. */
  private @Nullable Object unfoldedPart(@Nullable Object part) {
    try {
      return hasPlainObjects && part instanceof Attempted row
          ? attempt(unfolded(row.get("value")), (String) row.get("error"))
          : unfolded(part);
    } catch (Malformed pastLimit) {
      return PlainElements.UNPRINTABLE;
    }
  }

  private @Nullable Object readTree() {
    return unfolded(readWhole());
  }

  private @Nullable Object unfolded(@Nullable Object value) {
    return hasPlainObjects ? Unfolding.of(value) : value;
  }

  @Override
  @Nullable Object read(byte tag) {
    long start = position() + repeatedBytes;
    int highestSibling = height;
    height = 0;
    Object value = super.read(tag);
    // A mark is no level.
    height += Tag.rank(tag) == 0 || Tag.startsObject(tag) ? 1 : 0;
    Malformed.unless(height <= maxHeight || isHidden, Sizes.TOO_DEEP);
    if (Tag.startsObject(tag)) {
      long bytes = Math.min(position() + repeatedBytes - start, Values.MAX_REPEATED_BYTES);
      built.add(new Built(value, bytes, height));
    }
    height = Math.max(height, highestSibling);
    return value;
  }

  /** Skips the marks that only the results of releases up to 0.3.0 hold. */
  @Override
  @Nullable Object other(byte tag) {
    switch (tag) {
      case Tag.STORED_TIED, Tag.STORED_KEPT, Tag.STORED_REBUILT -> {}
      case Tag.STORED_SHOWING -> label();
      case Tag.STORED_ROUTED -> {
        label();
        text();
      }
      case Tag.STORED_STAND_IN -> {
        numbers();
        return readParts();
      }
      default -> {
        return super.other(tag);
      }
    }
    return marked(tag);
  }

  /** A part of a top join may be, or hold, the value of a slot that other parts wait for too. */
  @Override
  @Nullable Object slot(long label) {
    return readValue();
  }

  @Override
  @Nullable Object earlier(int distance) {
    Malformed.unless(distance >= 0 && distance < built.size(), NO_SUCH_OBJECT);
    Built earlier = built.get(built.size() - 1 - distance);
    height = earlier.height - 1;
    repeatedBytes += earlier.bytes + 1;
    Malformed.unless(repeatedBytes <= Values.MAX_REPEATED_BYTES || isHidden, TOO_MANY_REPEATS);
    return earlier.value;
  }

  @Override
  @Nullable Object faced() {
    readParts();
    Built face = built.getLast();
    long repeatedBefore = repeatedBytes;
    boolean wasHidden = isHidden;
    isHidden = true;
    readParts();
    isHidden = wasHidden;
    repeatedBytes = repeatedBefore;
    height = face.height;
    built.set(built.size() - 1, face);
    return face.value;
  }

  @Override
  Object compactConstant(int number) {
    return compactRecord(number);
  }

  @Override
  @Nullable Object namedConstant(int number, @Nullable Object contents) {
    return contents;
  }

  @Override
  @Nullable Object parts(Kind kind, List<@Nullable Object> parts) {
    Malformed.unless(parts.size() >= kind.header, "a value is cut short");
    List<@Nullable Object> rest = parts.subList(kind.header, parts.size());
    if (kind == Kind.WRAPPER) {
      Malformed.unless(!rest.isEmpty(), "a value is cut short");
      return rest.getLast();
    } else if (kind == Kind.BITS) {
      return SetBits.of(rest);
    } else if (kind.layout == Kind.Layout.PAIRS) {
      Malformed.unless(rest.size() % 2 == 0, "a value is cut short");
      return map(kind == Kind.HASH_MAP ? inOrder(rest, 2) : rest);
    } else if (kind == Kind.HASH_SET) {
      return inOrder(rest, 1);
    } else if (kind == Kind.SOLUTION || kind == Kind.BEST_MOVE) {
      RecordComponent[] components =
          (kind == Kind.SOLUTION ? Solution.class : BestMove.class).getRecordComponents();
      Malformed.unless(rest.size() == components.length, "a value is cut short");
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      for (int i = 0; i < components.length; i++) {
        fields.put(components[i].getName(), rest.get(i));
      }
      return fields;
    }
    return kind.layout == Kind.Layout.FIELDS && rest.size() == 1 ? rest.getFirst() : rest;
  }

  /** A hash table has no order of its own, so numbers and strings are shown in theirs. */
  @SuppressWarnings({"unchecked", "NullAway"}) // The keys are not null, and are of one class.
  private static List<@Nullable Object> inOrder(List<@Nullable Object> parts, int each) {
    List<List<@Nullable Object>> entries = new ArrayList<>();
    for (int i = 0; i < parts.size(); i += each) {
      if (!(parts.get(i) instanceof Comparable<?> key && key.getClass().isInstance(parts.get(0)))) {
        return parts;
      }
      entries.add(parts.subList(i, i + each));
    }
    entries.sort(Comparator.comparing(entry -> (Comparable<Object>) entry.getFirst()));
    return entries.stream().flatMap(List::stream).toList();
  }

  @Override
  Object character(char value) {
    return String.valueOf(value);
  }

  @Override
  @Nullable Object optional(@Nullable Object value) {
    return value;
  }

  @Override
  @Nullable Object optionalNumber(byte kind, @Nullable Object number) {
    return number;
  }

  @Override
  Object set(List<@Nullable Object> elements) {
    return elements;
  }

  /** A map whose keys do not make distinct strings becomes a list of pairs. */
  @Override
  Object map(List<@Nullable Object> keysAndValues) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    List<Object> pairs = new ArrayList<>();
    for (int i = 0; i < keysAndValues.size(); i += 2) {
      Object key = keysAndValues.get(i);
      if (!(key instanceof List || key instanceof Map)) {
        map.put(String.valueOf(key), keysAndValues.get(i + 1));
      }
      pairs.add(keysAndValues.subList(i, i + 2));
    }
    return map.size() == pairs.size() ? map : pairs;
  }

  @Override
  Object primitives(Object array) {
    // Boxed only as they are read, since there may be hundreds of millions.
    IntFunction<Object> element =
        switch (array) {
          case byte[] values -> i -> values[i];
          case short[] values -> i -> values[i];
          case char[] values -> i -> character(values[i]);
          case int[] values -> i -> values[i];
          case long[] values -> i -> values[i];
          case float[] values -> i -> values[i];
          case double[] values -> i -> values[i];
          default -> i -> ((boolean[]) array)[i];
        };
    return new Unfolding.Flat(element, Array.getLength(array));
  }

  @Override
  Object array(String elementClass, List<@Nullable Object> elements) {
    return elements;
  }

  @Override
  Object witnessed(@Nullable Object value, @Nullable Object witness) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("value", value);
    fields.put("witness", witness);
    return fields;
  }

  @Override
  Object attempt(@Nullable Object value, @Nullable String error) {
    Map<String, @Nullable Object> fields = new Attempted();
    fields.put("value", value);
    fields.put("error", error);
    return fields;
  }

  @Override
  Object namedEnum(String className, int ordinal, String name) {
    return name;
  }

  @Override
  Object namedRecord(String descriptor) {
    String[] names = descriptor.split(";", -1);
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (int i = 1; i < names.length; i++) {
      fields.put(names[i], read());
    }
    return fields;
  }

  /** An inner class's link to its outer object is not shown. */
  @Override
  Object namedObject(String descriptor, int hashCode) {
    String[] names = descriptor.split(";", -1);
    var fields = new Unfolding.Fields();
    fieldsFollow(
        names.length - 1,
        values -> {
          for (int i = 1; i < names.length; i++) {
            if (!names[i].startsWith("this$")) {
              fields.put(
                  fields.containsKey(names[i]) ? names[i] + "#" + i : names[i], values.get(i - 1));
            }
          }
        });
    hasPlainObjects = true;
    return fields;
  }

  @Override
  Object compactObject(int classIndex, int hashCode) {
    return compactRecord(classIndex);
  }

  @Override
  Object compactEnum(int classIndex, int ordinal) {
    return compactRecord(classIndex);
  }

  @Override
  Object compactRecord(int classIndex) {
    throw new Malformed("a value names a class by number");
  }
}
