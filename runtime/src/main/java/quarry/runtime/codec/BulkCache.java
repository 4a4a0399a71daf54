package quarry.runtime.codec;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The large arrays, tables and crates of one run, so that each is copied and hashed once. */
final class BulkCache {
  /** Keeping a larger array beside its copy would cost more memory than hashing it costs time. */
  private static final int MAX_COMPARED_BYTES = 32 << 20;

  /** The large arrays that were unpacked or packed, with what each held then. */
  private @Nullable IdentityHashMap<Object, Bulk> bulks;

  /** Those that this run has packed, and that cannot have changed since. */
  private @Nullable Set<Object> packed;

  /** The tables that were unpacked or packed, by their first rows. */
  private @Nullable IdentityHashMap<Object, Table> tables;

  /** How much of the latest parcel is arrays that were {@link #packed} already. */
  long repeatedBytes;

  private @Nullable Crates crates;

  void clear() {
    bulks = null;
    tables = null;
    packed = null;
    crates = null;
  }

  /** Code has run that may have written to the arrays that pass the test. */
  void mayHaveChanged(Predicate<Object> isWritten) {
    if (packed != null) {
      packed.removeIf(isWritten);
    }
    if (tables != null) {
      tables.forEach((row, table) -> table.packed &= !isWritten.test(row));
    }
  }

  /** An array that is as it was keeps its bulk, and with that its hash. */
  Bulk bulkOf(Object array) {
    if (packed == null) {
      packed = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    boolean repeated = !packed.add(array);
    repeatedBytes += repeated ? Bulk.bytesOf(array) : 0;
    Bulk bulk = bulks().get(array);
    if (bulk == null || !(repeated || Objects.deepEquals(array, bulk.array))) {
      bulk = Bulk.of(Bulk.copyOf(array));
      bulks().put(array, bulk);
    }
    return bulk;
  }

  /** The same for the rows of a table, which have so many elements. */
  Bulk bulkOf(List<Object> rows, Class<?> element, int length) {
    Table table = tables == null ? null : tables.get(rows.getFirst());
    if (table == null || !table.holds(rows)) {
      table = remember(rows, Bulk.of(Table.flatten(rows, element, length)));
    }
    repeatedBytes += table.packed ? Bulk.bytesOf(table.bulk.array) : 0;
    table.packed = true;
    return table.bulk;
  }

  Table remember(List<Object> rows, Bulk bulk) {
    tables = tables == null ? new IdentityHashMap<>() : tables;
    Table table = new Table(rows, bulk);
    tables.put(rows.getFirst(), table);
    return table;
  }

  /** Two parcels may hold one array, and a run that is given both must still see two. */
  Object arrayOf(Bulk bulk, boolean mayBeWritten) {
    if (!mayBeWritten && bulks().putIfAbsent(bulk.array, bulk) == null) {
      return bulk.array;
    }
    Object copy = Bulk.copyOf(bulk.array);
    if (Bulk.bytesOf(copy) <= MAX_COMPARED_BYTES) {
      bulks().put(copy, bulk);
    }
    return copy;
  }

  /** The crate of the collection's elements, unless one of them can change. */
  @Nullable Bulk crateOf(
      Object collection, List<@Nullable Object> elements, Supplier<byte @Nullable []> encoder) {
    Bulk crate = crates().pack(collection, elements, encoder);
    repeatedBytes += crate != null && crates().repeated ? Bulk.bytesOf(crate.array) : 0;
    return crate;
  }

  Crates crates() {
    if (crates == null) {
      crates = new Crates();
    }
    return crates;
  }

  private IdentityHashMap<Object, Bulk> bulks() {
    if (bulks == null) {
      bulks = new IdentityHashMap<>();
    }
    return bulks;
  }
}
