package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.runtime.sandbox.support.HashTables;

/** Where a job's static fields hold its constants. Only that tells equal ones apart. */
final class StaticPlaces {
  /** Of the constants that lead to the equal ones, the nth that this field was first to reach. */
  private record Place(String field, int index) {}

  private final Schema schema;
  private final IdentityHashMap<Object, List<Object>> holders = new IdentityHashMap<>();
  private final IdentityHashMap<@Nullable Object, Optional<Hash>> digests = new IdentityHashMap<>();

  /** By the first of some equal constants. */
  private final IdentityHashMap<Object, Boolean> agreed = new IdentityHashMap<>();

  StaticPlaces(Schema schema) {
    this.schema = schema;
  }

  List<Object> like(Object object) {
    return like(object, Encoder.unnumbered(object, schema));
  }

  /** The constants of that object's class that have those bytes. */
  List<Object> like(Object object, ByteString bytes) {
    Optional<Hash> wanted = digest(bytes);
    return schema.constants.stream()
        .filter(it -> HashTables.getClass(it) == HashTables.getClass(object))
        .filter(it -> digestOf(it).equals(wanted))
        .toList();
  }

  private Optional<Hash> digestOf(@Nullable Object object) {
    return digests.computeIfAbsent(
        object,
        it -> {
          try {
            return digest(it == null ? ByteString.EMPTY : Encoder.unnumbered(it, schema));
          } catch (TaskFailure travelsOnlyByNumber) {
            return Optional.empty();
          }
        });
  }

  private static Optional<Hash> digest(ByteString bytes) {
    return Optional.of(Hasher.of("constant").add(bytes).hash());
  }

  /** Whether each of mine lies where the other's of that number does, in the fields of both. */
  boolean agree(List<Object> mine, StaticPlaces other, List<Object> theirs) {
    return !mine.isEmpty()
        && agreed.computeIfAbsent(mine.getFirst(), _ -> compare(mine, other, theirs));
  }

  private boolean compare(List<Object> mine, StaticPlaces other, List<Object> theirs) {
    Map<String, List<List<Object>>> here = layoutOf(mine);
    Map<String, List<List<Object>>> there = other.layoutOf(theirs);
    here.keySet().retainAll(there.keySet());
    return there.entrySet().containsAll(here.entrySet());
  }

  /**
   * By field, the places or else the contents of the parts of each constant that leads to these.
   */
  private Map<String, List<List<Object>>> layoutOf(List<Object> constants) {
    Map<String, List<Object>> byField = new HashMap<>();
    IdentityHashMap<Object, Place> places = new IdentityHashMap<>();
    schema.constants.stream()
        .filter(leadingTo(constants)::contains)
        .forEach(it -> {
          String field = schema.handover.fieldOf(it);
          List<Object> inField = byField.computeIfAbsent(field, _ -> new ArrayList<>());
          places.put(it, new Place(field, inField.size()));
          inField.add(it);
        });
    Map<String, List<List<Object>>> layout = new HashMap<>();
    byField.forEach((field, all) ->
        layout.put(
            field,
            all.stream()
                .map(it ->
                    Reachable.partsOf(it)
                        .<Object>map(
                            part -> places.containsKey(part) ? places.get(part) : digestOf(part))
                        .toList())
                .toList()));
    return layout;
  }

  private Set<Object> leadingTo(List<Object> constants) {
    if (holders.isEmpty()) {
      schema.constants.stream()
          .forEach(it ->
              Reachable.partsOf(it)
                  .forEach(part -> holders.computeIfAbsent(part, _ -> new ArrayList<>()).add(it)));
    }
    Set<Object> found = Collections.newSetFromMap(new IdentityHashMap<>());
    for (List<Object> open = new ArrayList<>(constants); !open.isEmpty(); ) {
      Object next = open.removeLast();
      if (found.add(next)) {
        open.addAll(holders.getOrDefault(next, List.of()));
      }
    }
    return found;
  }
}
