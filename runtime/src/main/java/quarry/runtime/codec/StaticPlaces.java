package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Where a job's static fields hold its constants. Only that tells equal ones apart. */
final class StaticPlaces {
  /** Of the constants that lead to the equal ones, the nth that this field was first to reach. */
  private record Place(String field, int index) {}

  private static final Place ELSEWHERE = new Place("", -1);

  private final Schema schema;
  private final IdentityHashMap<Object, List<Object>> holders = new IdentityHashMap<>();

  StaticPlaces(Schema schema) {
    this.schema = schema;
  }

  /** Whether each of mine lies where the other's of that number does, in the fields of both. */
  boolean agree(List<Object> mine, StaticPlaces other, List<Object> theirs) {
    Map<String, List<List<Place>>> here = layoutOf(mine);
    Map<String, List<List<Place>>> there = other.layoutOf(theirs);
    here.keySet().retainAll(there.keySet());
    return there.entrySet().containsAll(here.entrySet());
  }

  /** By field, the parts of each constant that leads to one of these. */
  private Map<String, List<List<Place>>> layoutOf(List<Object> constants) {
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
    Map<String, List<List<Place>>> layout = new HashMap<>();
    byField.forEach((field, all) ->
        layout.put(
            field,
            all.stream()
                .map(it ->
                    Reachable.partsOf(it)
                        .map(part -> places.getOrDefault(part, ELSEWHERE))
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
