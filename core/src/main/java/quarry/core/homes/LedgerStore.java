package quarry.core.homes;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.Invariant;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.wire.StoredLedger;

/**
 * The ledgers at a home: a capped cache on its disk. Only those that have changed lately are in
 * memory. An old or empty disk is harmless, since readers verify every fact.
 */
final class LedgerStore {
  private static final String TABLE = "ledgers_1";
  private static final long MAX_BYTES = 32 << 20;
  private static final long MAX_BYTES_PER_OWNER = 8 << 20;

  /** What a row costs beside its own bytes. */
  private static final int OVERHEAD_BYTES = 256;

  record Key(Hash taskId, PeerId writer) {
    ByteString bytes() {
      return taskId.bytes().concat(writer.bytes());
    }
  }

  private static final class Row {
    final ByteString ownerKey;
    final ByteString jobId;
    final boolean isOfRoot;
    final int bytes;
    final long sinceMs;
    final long untilMs;

    /** One that is kept for less than the retention is never written. */
    boolean isPassing;

    /** Encoded, since parsed it may take many times its length. */
    @Nullable ByteString unwritten;

    boolean onDisk;
    boolean isMoved;

    Row(StoredLedger stored, long sinceMs, long untilMs) {
      ownerKey = stored.getOwnerKey();
      jobId = stored.getJobId();
      isOfRoot = stored.getOfRoot();
      bytes = stored.getSerializedSize() + OVERHEAD_BYTES;
      this.sinceMs = sinceMs;
      this.untilMs = untilMs;
    }
  }

  private final Env env;

  /** Least recently written first. */
  private final LinkedHashMap<Key, Row> rows = new LinkedHashMap<>();

  private final Map<Hash, Set<Key>> byTask = new HashMap<>();
  private final Map<ByteString, Long> bytesByOwner = new HashMap<>();

  /** When each row that has gone leaves the disk. */
  private final Map<Key, Long> toDelete = new LinkedHashMap<>();

  private long bytes;
  private final Repeater flushes;

  LedgerStore(Env env) {
    this.env = env;
    flushes =
        new Repeater(
            env.clock(),
            () -> Timings.FLUSH_MS,
            () -> !rows.isEmpty() || !toDelete.isEmpty(),
            () -> flush(() -> {}));
    env.monitor().watchInvariants(this::checkInvariants, rows::size);
  }

  void load() {
    List<Map.Entry<Key, StoredLedger>> found = new ArrayList<>();
    for (ByteString name : env.disk().keys(TABLE)) {
      Key key =
          new Key(
              Hash.from(name.substring(0, Hash.BYTES)), PeerId.from(name.substring(Hash.BYTES)));
      StoredLedger stored = read(key);
      found.add(Map.entry(key, stored == null ? StoredLedger.getDefaultInstance() : stored));
    }
    found.sort(Comparator.comparingLong(entry -> entry.getValue().getWrittenMs()));
    for (Map.Entry<Key, StoredLedger> entry : found) {
      add(entry.getKey(), entry.getValue(), retentionMs()).onDisk = true;
    }
  }

  /** As long as a job can be resumed. */
  long retentionMs() {
    return env.trust().charter().getBody().getRetentionMs();
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  List<Key> keys() {
    return List.copyOf(rows.keySet());
  }

  /** Whether the row has been here so long as it is, and has not been passed on. */
  boolean isUnmovedFor(Key key, long ms) {
    Row row = rows.get(key);
    return row != null && !row.isPassing && !row.isMoved && env.clock().nowMs() - row.sinceMs >= ms;
  }

  void setMoved(Key key) {
    Objects.requireNonNull(rows.get(key)).isMoved = true;
  }

  List<Key> keysOf(Hash taskId) {
    return List.copyOf(byTask.getOrDefault(taskId, Set.of()));
  }

  @Nullable StoredLedger get(Key key) {
    Row row = rows.get(key);
    return row == null ? null : row.unwritten != null ? parse(row.unwritten) : read(key);
  }

  boolean isOfJob(Key key, ByteString jobId) {
    return Objects.requireNonNull(rows.get(key)).jobId.equals(jobId);
  }

  boolean isOfRoot(Key key) {
    return Objects.requireNonNull(rows.get(key)).isOfRoot;
  }

  /** Replaces a row. If its owner has no room, that owner's oldest go. */
  void put(Key key, StoredLedger stored, long keepMs) {
    remove(key);
    Row row = add(key, stored, keepMs);
    row.isPassing = keepMs < retentionMs();
    row.unwritten = stored.toByteString();
    row.onDisk = toDelete.remove(key) != null;
    while (bytesByOwner.getOrDefault(row.ownerKey, 0L) > MAX_BYTES_PER_OWNER) {
      remove(
          rows.entrySet().stream()
              .filter(entry -> entry.getValue().ownerKey.equals(row.ownerKey))
              .findFirst()
              .orElseThrow()
              .getKey());
    }
    while (bytes > MAX_BYTES) {
      remove(rows.firstEntry().getKey());
    }
  }

  void remove(Key key) {
    Row row = rows.remove(key);
    if (row != null) {
      account(row, -1);
      Objects.requireNonNull(byTask.get(key.taskId())).remove(key);
      byTask.remove(key.taskId(), Set.of());
      if (row.onDisk) {
        toDelete.put(key, Long.MIN_VALUE);
      }
    }
  }

  /** Removes a row, but leaves it on the disk until what replaces it is on some other disk. */
  void supersede(Key key, long afterMs) {
    remove(key);
    toDelete.replace(key, env.clock().nowMs() + afterMs);
  }

  /** {@code keepMs} counts from when it was written. */
  private Row add(Key key, StoredLedger stored, long keepMs) {
    long ageMs = Math.max(0, env.clock().wallMs() - stored.getWrittenMs());
    Row row = new Row(stored, env.clock().nowMs(), env.clock().nowMs() + keepMs - ageMs);
    rows.put(key, row);
    byTask.computeIfAbsent(key.taskId(), _ -> new LinkedHashSet<>()).add(key);
    account(row, 1);
    flushes.keepGoing();
    return row;
  }

  /** Saved jobs need the room more, so a disk that is nearly full loses its rows. */
  void flush(Runnable done) {
    long nowMs = env.clock().nowMs();
    boolean hasRoom = env.disk().hasRoom();
    List<Disk.Change> changes = new ArrayList<>();
    Map<Row, ByteString> written = new LinkedHashMap<>();
    for (Map.Entry<Key, Row> entry : new ArrayList<>(rows.entrySet())) {
      Row row = entry.getValue();
      if (row.untilMs <= nowMs || (!hasRoom && row.unwritten == null)) {
        remove(entry.getKey());
      } else if (hasRoom && row.unwritten != null && !row.isPassing) {
        changes.add(new Disk.Change(TABLE, entry.getKey().bytes(), row.unwritten));
        written.put(row, row.unwritten);
        row.onDisk = true;
      }
    }
    for (Key key : List.copyOf(toDelete.keySet())) {
      if (!hasRoom || toDelete.getOrDefault(key, nowMs) <= nowMs) {
        toDelete.remove(key);
        changes.add(new Disk.Change(TABLE, key.bytes(), null));
      }
    }
    if (changes.isEmpty()) {
      done.run();
      return;
    }
    env.disk()
        .write(
            changes,
            ok -> {
              written.forEach((row, was) -> row.unwritten = ok ? null : was);
              done.run();
            });
  }

  private @Nullable StoredLedger read(Key key) {
    ByteString stored = env.disk().get(TABLE, key.bytes());
    return stored == null ? null : parse(stored);
  }

  private static @Nullable StoredLedger parse(ByteString stored) {
    try {
      return Incoming.parse(StoredLedger.parser(), stored);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  private void account(Row row, int sign) {
    long change = (long) sign * row.bytes;
    bytes += change;
    env.monitor().gauge("homes_bytes", bytes);
    bytesByOwner.merge(row.ownerKey, change, (old, add) -> old + add == 0 ? null : old + add);
  }

  private void checkInvariants() {
    long sum = rows.values().stream().mapToLong(row -> row.bytes).sum();
    Invariant.holds(sum == bytes, "all ledgers' bytes are counted");
    Invariant.holds(
        byTask.values().stream().mapToInt(Set::size).sum() == rows.size(),
        "each ledger is found by its task");
  }
}
