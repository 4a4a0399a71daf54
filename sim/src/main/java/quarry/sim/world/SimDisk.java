package quarry.sim.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.BlobStore;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Heap;
import quarry.core.transport.DefaultCaps;
import quarry.wire.Payload;
import quarry.wire.Pinned;

/** A machine's disk. A write takes a few milliseconds to sync, and nothing sees it until then. */
public final class SimDisk implements Disk {
  private static final long MIN_SYNC_US = 500;
  private static final long MAX_SYNC_US = 5000;
  private static final long BYTES_PER_US = 200;
  private static final long NO_QUOTA = Long.MAX_VALUE;

  /** The tables and kept jobs' files at one moment. It leaves out values. */
  public static final class Snapshot {
    public static final Snapshot EMPTY = new Snapshot(Map.of(), Map.of(), 0);

    private final Map<String, SortedMap<ByteString, Row>> tables;
    private final Map<Payload, SimPayloads.File> files;
    private final long lineage;

    private Snapshot(
        Map<String, SortedMap<ByteString, Row>> tables,
        Map<Payload, SimPayloads.File> files,
        long lineage) {
      this.files = files;
      this.tables = copy(tables);
      this.lineage = lineage;
    }
  }

  private record Write(List<Change> changes, Consumer<Boolean> done) {}

  private final Machine machine;
  private final RandomGenerator random;
  private final ArrayDeque<Write> unsynced = new ArrayDeque<>(1);
  private Map<String, SortedMap<ByteString, Row>> tables = new TreeMap<>();
  private final SimPayloads payloads;
  private boolean full;
  private boolean stampless;
  private boolean hung;
  private boolean readOnly;
  private boolean atLimit;
  private long extraSyncUs;
  private long lineage;
  private long usedBytes;
  private long quotaBytes = NO_QUOTA;

  SimDisk(Machine machine, RandomGenerator random) {
    this.machine = machine;
    this.random = random;
    payloads = new SimPayloads(machine);
  }

  public SimPayloads payloads() {
    return payloads;
  }

  @Override
  public @Nullable ByteString get(String table, ByteString key) {
    Row row = row(table, key);
    return row == null ? null : row.value();
  }

  private @Nullable Row row(String table, ByteString key) {
    Map<ByteString, Row> rows = tables.get(table);
    return rows == null ? null : rows.get(key);
  }

  @Override
  public List<ByteString> keys(String table) {
    Map<ByteString, Row> rows = tables.get(table);
    return rows == null ? List.of() : List.copyOf(rows.keySet());
  }

  @Override
  public void write(List<Change> changes, Consumer<Boolean> done) {
    unsynced.add(new Write(List.copyOf(changes), done));
    if (unsynced.size() == 1) {
      syncLater();
    }
  }

  @Override
  public void pledge(List<Change> changes, Consumer<Boolean> done) {
    write(changes, written -> done.accept(written && !stampless));
  }

  @Override
  public void rehearse(List<Change> changes, Consumer<Boolean> done) {
    pledge(changes, written -> done.accept(written && growthBytes() >= REHEARSED_BYTES));
  }

  /** While it has no inodes, pledges are stored and yet fail. */
  public void setStampless(boolean stampless) {
    this.stampless = stampless;
  }

  @Override
  public boolean hasRoom() {
    return !full && !atLimit && spareBytes() >= 0;
  }

  @Override
  public long freeBytes() {
    return quotaBytes == NO_QUOTA ? payloads.roomBytes() : quotaBytes - usedBytes;
  }

  /** Of the tables' values. */
  public long usedBytes() {
    return usedBytes;
  }

  /** A write that would grow the tables beyond it fails. */
  public void setQuotaBytes(long quotaBytes) {
    this.quotaBytes = quotaBytes;
  }

  /** What the tables leave for payloads, beside the reserve. */
  public long spareBytes() {
    return quotaBytes / 100 * (100 - DefaultCaps.RESERVED_DISK_PERCENT) - usedBytes;
  }

  @Override
  public long lineage() {
    return lineage;
  }

  /** No write returns meanwhile. */
  public void setHung(boolean hung) {
    this.hung = hung;
    payloads.setHung(hung);
  }

  /** Not even a deletion succeeds meanwhile, though there is room. */
  public void setReadOnly(boolean readOnly) {
    this.readOnly = readOnly;
    payloads.setFull(readOnly);
  }

  /** Its owner has lowered the quota to what it holds. A row can still be replaced. */
  public void setAtLimit(boolean atLimit) {
    this.atLimit = atLimit;
  }

  private long growthBytes() {
    return atLimit ? 0 : quotaBytes - usedBytes;
  }

  /** Each sync takes so much longer. */
  public void setExtraSyncMs(long extraMs) {
    extraSyncUs = extraMs * 1000;
    payloads.setExtraSyncUs(extraSyncUs);
  }

  /** While it is full, only writes that just delete succeed. */
  public void setFull(boolean full) {
    this.full = full;
    payloads.setFull(full);
  }

  public Snapshot snapshot() {
    return new Snapshot(tables, keptFiles(), lineage);
  }

  /** Deletes all payloads but kept jobs' files. */
  public void loseValues() {
    payloads.restore(keptFiles());
  }

  private Map<Payload, SimPayloads.File> keptFiles() {
    List<Payload> kept = new ArrayList<>();
    for (ByteString key : keys(BlobStore.TABLE)) {
      try {
        kept.addAll(Pinned.parseFrom(get(BlobStore.TABLE, key)).getPayloadsList());
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }
    return payloads.copyOf(kept);
  }

  /** Copies a backup's files into the data folder, which a real disk notices. */
  public void restoreFiles(Snapshot snapshot) {
    restore(snapshot);
    lineage = random.nextLong();
  }

  /**
   * Swaps in an empty disk or an old image, which nothing tells from the original. The machine must
   * be down.
   */
  public void restore(Snapshot snapshot) {
    if (machine.isUp()) {
      throw new IllegalStateException(machine + " is running");
    }
    tables = copy(snapshot.tables);
    usedBytes =
        tables.values().stream()
            .flatMap(rows -> rows.values().stream())
            .mapToLong(row -> row.size)
            .sum();
    lineage = snapshot.lineage;
    payloads.restore(snapshot.files);
  }

  /** Of the writes that were not yet reported, some first ones made it and the rest are lost. */
  void loseUnsynced() {
    for (int kept = random.nextInt(unsynced.size() + 1); kept > 0; kept--) {
      apply(unsynced.remove().changes());
    }
    unsynced.clear();
    payloads.loseUnsynced();
  }

  /** Writes that queue up behind a sync share the next one, as in a group commit. */
  private void syncLater() {
    int count = unsynced.size();
    long bytes = 0;
    for (Write write : unsynced) {
      for (Change change : write.changes()) {
        bytes += change.value() == null ? 0 : change.value().size();
      }
    }
    long delayUs = random.nextLong(MIN_SYNC_US, MAX_SYNC_US) + bytes / BYTES_PER_US;
    machine.process().afterUs(delayUs + extraSyncUs, () -> sync(count));
  }

  private void sync(int count) {
    if (hung) {
      machine.process().afterUs(MAX_SYNC_US, () -> sync(count));
      return;
    }
    SimProcess writer = machine.process();
    for (int i = 0; i < count; i++) {
      Write write = unsynced.remove();
      boolean stored = apply(write.changes());
      writer.afterUs(0, () -> write.done().accept(stored));
    }
    if (!unsynced.isEmpty()) {
      syncLater();
    }
  }

  private boolean apply(List<Change> changes) {
    if (readOnly || (full && changes.stream().anyMatch(change -> change.value() != null))) {
      return false;
    }
    long growth = changes.stream().mapToLong(this::growthBy).sum();
    if (growth > 0 && growth > growthBytes()) {
      return false;
    }
    for (Change change : changes) {
      usedBytes += growthBy(change);
      Map<ByteString, Row> rows =
          tables.computeIfAbsent(
              change.table(), _ -> new TreeMap<>(ByteString.unsignedLexicographicalComparator()));
      if (change.value() == null) {
        rows.remove(change.key());
      } else {
        Heap heap = machine.world().heap;
        rows.put(heap.shared(change.key()), new Row(change.value(), heap));
      }
    }
    return true;
  }

  private long growthBy(Change change) {
    ByteString value = change.value();
    Row old = row(change.table(), change.key());
    return (value == null ? 0L : value.size()) - (old == null ? 0 : old.size);
  }

  private static Map<String, SortedMap<ByteString, Row>> copy(
      Map<String, SortedMap<ByteString, Row>> tables) {
    Map<String, SortedMap<ByteString, Row>> copy = new TreeMap<>();
    tables.forEach((name, rows) -> copy.put(name, new TreeMap<>(rows)));
    return copy;
  }
}
