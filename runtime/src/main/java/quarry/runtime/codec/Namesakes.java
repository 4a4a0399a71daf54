package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.Meter;

/**
 * Finds which of this job's constants are the same as those in another job's value, so that {@code
 * node == EMPTY} still holds if both jobs declare it. Each has the field, the class and the
 * contents of the copy that it replaces. A string needs only its text.
 */
final class Namesakes {
  private final Schema schema;

  /** This job's constant strings, by their text. Empty if no code could tell them from copies. */
  private final Map<Object, List<Object>> strings;

  Namesakes(Schema schema) {
    this.schema = schema;
    strings =
        (schema.comparesObjects ? schema.constants.stream() : Stream.empty())
            .filter(String.class::isInstance)
            .collect(Collectors.groupingBy(text -> text));
  }

  /** Takes and gives objects by their names in the other job. Throws {@link Malformed}. */
  Map<Integer, Object> of(Map<Integer, Object> copies) {
    Map<Integer, Object> found = new LinkedHashMap<>();
    copies.forEach((name, copy) -> {
      if (!schema.needsIdentity(copy)) {
        return;
      }
      Class<?> type = copy.getClass();
      if (!Constants.isByField(name) && schema.owns(type) && schema.constants.hasAny(type)) {
        throw new Malformed(
            "it holds a static "
                + Names.ofClass(type)
                + ", and the release that gave it did not say which: run that job again");
      }
      Object own = copy instanceof String text ? withText(name, text) : schema.constants.find(name);
      if (own != null && HashTables.getClass(own) == HashTables.getClass(copy)) {
        ByteString contents = contentsOf(own);
        if (contents != null && contents.equals(contentsOf(copy))) {
          found.put(name, own);
        }
      }
    });
    if (found.size() < copies.size()) {
      refuseTwins(copies, found);
    }
    return found;
  }

  /** A string's number depends on all of its job's literals, so it counts only among equal ones. */
  private @Nullable Object withText(int number, String text) {
    List<Object> equal = strings.getOrDefault(text, List.of());
    if (equal.size() <= 1) {
      return equal.isEmpty() ? null : equal.getFirst();
    }
    Object own = schema.constants.find(number);
    Malformed.unless(
        text.equals(own),
        "it holds a static String that may or may not be this job's: compare strings with equals");
    return own;
  }

  /** A constant that is just like an unmatched copy may be that one, under another name. */
  private void refuseTwins(Map<Integer, Object> copies, Map<Integer, Object> found) {
    Map<Class<?>, Set<@Nullable ByteString>> unmatched = new HashMap<>();
    copies.forEach((name, copy) -> {
      if (!found.containsKey(name) && schema.needsIdentity(copy) && schema.owns(copy.getClass())) {
        unmatched.computeIfAbsent(copy.getClass(), _ -> new HashSet<>()).add(contentsOf(copy));
      }
    });
    Set<Object> matched = Collections.newSetFromMap(new IdentityHashMap<>());
    matched.addAll(found.values());
    for (Object own : schema.constants.stream().toList()) {
      Set<@Nullable ByteString> alike = unmatched.get(own.getClass());
      if (alike != null && !matched.contains(own) && alike.contains(contentsOf(own))) {
        throw new Malformed(
            "it holds a static %s that may or may not be this job's: declare the same static fields as that job, or let it give numbers"
                .formatted(Names.ofClass(own.getClass())));
      }
    }
  }

  private @Nullable ByteString contentsOf(Object object) {
    try {
      ByteString bytes = Encoder.unnumbered(object, schema);
      Meter.current().charge(bytes.size());
      return bytes;
    } catch (TaskFailure travelsOnlyByNumber) {
      return null;
    }
  }
}
