package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JobRecord;

/**
 * A shared task is known by its bytes, so equal hash tables in it should have one order. They are
 * written sorted, but only where no code can tell.
 */
final class EqualTables {
  private record Row(ByteString key, List<@Nullable Object> parts) {}

  private final Schema schema;
  private final Set<Object> unseen = Collections.newSetFromMap(new IdentityHashMap<>());

  EqualTables(Object task, Schema schema) {
    this.schema = schema;
    Set<Object> reached = Reachable.from(task, schema.constants);
    IdentityHashMap<Object, Integer> holders = new IdentityHashMap<>();
    reached.stream()
        .flatMap(Reachable::partsOf)
        .filter(part -> part instanceof Collection || part instanceof Map)
        .forEach(part -> holders.merge(part, 1, Integer::sum));
    for (Object object : reached) {
      if (object instanceof JobRecord record) {
        for (int component : schema.typeOf(record).withUnseenOrder) {
          Object table = record.quarry$fields()[component];
          // Any other holder might look.
          while (table != null && holders.getOrDefault(table, 0) == 1 && reached.contains(table)) {
            unseen.add(table);
            table = Kinds.of(table) == Kind.WRAPPER ? Views.shownBy(table) : null;
          }
        }
      }
    }
  }

  static boolean maySort(Kind kind) {
    return kind.isHashed() && kind != Kind.LINKED_SET && kind != Kind.LINKED_MAP;
  }

  /** The parts of a hash table in the task, in the order in which to write them. */
  List<@Nullable Object> inOrder(Object table, Kind kind, List<@Nullable Object> parts) {
    if (!unseen.contains(table)) {
      return parts;
    }
    RunState run = new RunState(schema);
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < parts.size(); i += kind.partsPerElement()) {
      Object key = parts.get(i);
      // A copy into a tree would keep the first of two that compare as equal.
      if (!ChangedKeys.isFixed(key) || (key instanceof JobRecord && key instanceof Comparable)) {
        return parts;
      }
      Parcel bytes = new Encoder(Style.CONTENTS, run, null).encode(key);
      rows.add(new Row(bytes.rope().bytes(), parts.subList(i, i + kind.partsPerElement())));
    }
    rows.sort(Comparator.comparing(Row::key, ByteString.unsignedLexicographicalComparator()));
    return rows.stream().flatMap(row -> row.parts.stream()).toList();
  }
}
