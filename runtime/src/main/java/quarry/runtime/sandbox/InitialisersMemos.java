package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sees whether an initialiser changes a value that a static memo or lazy field holds. */
final class InitialisersMemos {
  /** A value that its miss may yet fill in. */
  private record Unfinished(int table, int depth, @Nullable Object value) {}

  /** How many calls from a miss are running. */
  int depth;

  private final Supplier<Snapshot> snapshots;
  private final List<Unfinished> unfinished = new ArrayList<>();
  private final Map<Integer, List<@Nullable Object>> values = new HashMap<>();

  /** For each running initialiser, the values of the tables that it has used, as it found them. */
  private final Map<String, Map<Integer, Snapshot>> used = new HashMap<>();

  InitialisersMemos(Supplier<Snapshot> snapshots) {
    this.snapshots = snapshots;
  }

  void stored(int table, @Nullable Object value) {
    unfinished.add(new Unfinished(table, depth, value));
  }

  /** The table's misses at this depth are over. */
  void finish(int table) {
    while (!unfinished.isEmpty()
        && unfinished.getLast().table == table
        && unfinished.getLast().depth >= depth) {
      Object value = unfinished.removeLast().value;
      values.computeIfAbsent(table, _ -> new ArrayList<>()).add(value);
      used.values().stream()
          .flatMap(tables -> Stream.ofNullable(tables.get(table)))
          .forEach(snapshot -> snapshot.add(value));
    }
  }

  void usedBy(String className, int table) {
    used.computeIfAbsent(className, _ -> new TreeMap<>())
        .computeIfAbsent(
            table,
            _ -> {
              Snapshot snapshot = snapshots.get();
              values.getOrDefault(table, List.of()).forEach(snapshot::add);
              return snapshot;
            });
  }

  /** That initialiser has ended. Gives the tables whose values it has changed. */
  List<Integer> changedBy(String className) {
    Map<Integer, Snapshot> tables = used.remove(className);
    return tables == null
        ? List.of()
        : tables.entrySet().stream()
            .filter(it -> it.getValue().hasChanged())
            .map(Map.Entry::getKey)
            .toList();
  }
}
