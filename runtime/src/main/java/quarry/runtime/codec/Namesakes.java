package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.Meter;

/**
 * Finds which of this job's constants are the same as those in another job's value, so that {@code
 * node == EMPTY} still holds if both jobs declare it. Each has the class and the contents of the
 * copy that it replaces.
 */
final class Namesakes {
  private final Schema schema;
  private final Map<Class<?>, Map<@Nullable Hash, List<Object>>> byContents = new HashMap<>();

  Namesakes(Schema schema) {
    this.schema = schema;
  }

  /** Takes and gives objects by their numbers in the other job. Throws {@link Malformed}. */
  Map<Integer, Object> of(Map<Integer, Object> copies) {
    Map<Integer, Object> found = new LinkedHashMap<>();
    Set<Object> taken = Collections.newSetFromMap(new IdentityHashMap<>());
    copies.forEach((number, copy) -> {
      List<Object> alike = schema.needsIdentity(copy) ? alike(number, copy) : List.of();
      if (!alike.isEmpty()) {
        if (alike.size() > 1 || !taken.add(alike.getFirst())) {
          throw new Malformed(
              "it holds a static "
                  + Names.ofClass(copy.getClass())
                  + " that only its identity tells from another: use an enum, or give each a name");
        }
        found.put(number, alike.getFirst());
      }
    });
    return found;
  }

  /** Two jobs have equal arrays or lists by chance, so those must also be in the same place. */
  private List<Object> alike(int number, Object copy) {
    if (schema.owns(copy.getClass())) {
      Hash contents = schema.constants.hasAny(copy.getClass()) ? contentsOf(copy) : null;
      return contents == null
          ? List.of()
          : byContents
              .computeIfAbsent(copy.getClass(), this::index)
              .getOrDefault(contents, List.of());
    } else if (number < 0 || number >= schema.constants.size()) {
      return List.of();
    }
    Object own = schema.constants.at(number);
    Hash contents = HashTables.getClass(own) == HashTables.getClass(copy) ? contentsOf(own) : null;
    return contents != null && contents.equals(contentsOf(copy)) ? List.of(own) : List.of();
  }

  private Map<@Nullable Hash, List<Object>> index(Class<?> type) {
    Map<@Nullable Hash, List<Object>> index = new HashMap<>();
    schema.constants.stream()
        .filter(it -> it.getClass() == type)
        .forEach(it -> index.computeIfAbsent(contentsOf(it), _ -> new ArrayList<>()).add(it));
    return index;
  }

  private @Nullable Hash contentsOf(Object object) {
    try {
      ByteString bytes = Encoder.unnumbered(object, schema);
      Meter.current().charge(bytes.size());
      return Hasher.of("contents").add(bytes).hash();
    } catch (TaskFailure travelsOnlyByNumber) {
      return null;
    }
  }
}
