package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.OpenOrder;

/**
 * A shared task is known by its bytes, so equal hash tables in it should have one order. A table is
 * sorted in place, so that all who hold it see that order, and only if nobody has seen another.
 */
final class EqualTables {
  private record Row(ByteString bytes, @Nullable Object key, @Nullable Object value) {}

  private EqualTables() {}

  @SuppressWarnings("unchecked")
  static void sortIfUnseen(Object table, Schema schema) {
    if (schema.constants.contains(table) || !OpenOrder.Looks.allowSorting(table)) {
      return;
    }
    var map = (LinkedHashMap<@Nullable Object, @Nullable Object>) HashTables.mapOf(table);
    if (!map.keySet().stream().allMatch(ChangedKeys::isFixed)) {
      return;
    }
    RunState run = new RunState(schema);
    List<Row> rows = new ArrayList<>();
    for (Map.Entry<@Nullable Object, @Nullable Object> entry : map.entrySet()) {
      Parcel key = new Encoder(Style.CONTENTS, run, null).encode(entry.getKey());
      rows.add(new Row(key.rope().bytes(), entry.getKey(), entry.getValue()));
    }
    rows.sort(Comparator.comparing(Row::bytes, ByteString.unsignedLexicographicalComparator()));
    rows.forEach(row -> map.putLast(row.key, row.value));
  }
}
