package quarry.peer.disk;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Monitor;

/**
 * A peer's tables in one SQLite file. Reads run on the peer's thread. Writes run on a thread of
 * their own, where all that queued up during one fsync share the next.
 *
 * <p>A file that is found damaged, on opening or later, is set aside whole. The protocols recover
 * from an empty disk, but not from one that has lost some rows and kept others.
 */
public final class SqliteDisk implements Disk, AutoCloseable {
  public static final String FILE_NAME = "peer.db";
  public static final String DAMAGED_FILE_NAME = "damaged.db";

  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final long MAX_GROUP_BYTES = 4 << 20;
  private static final int CHANGE_OVERHEAD_BYTES = 64;

  /** What is kept back for the votes and results of saved jobs: of the quota, and of the drive. */
  private static final int RESERVED_PERCENT = 10;

  private static final long RESERVED_DRIVE_BYTES = 64 << 20;

  private enum Kind {
    PLAIN,
    REHEARSAL,
    PLEDGE
  }

  private record Write(List<Change> changes, long bytes, Kind kind, Consumer<Boolean> done) {}

  private final Path folder;
  private final Database reader;
  private final Database writer;
  private final Stamps stamps;
  private final Executor loop;
  private final Monitor monitor;
  private final Queue<Write> queue = new ConcurrentLinkedQueue<>();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("quarry-disk").factory());
  private volatile long quotaBytes;
  private volatile boolean hasRoom = true;
  private volatile boolean damaged;
  private volatile long usedBytes;
  private long queuedBytes;

  public SqliteDisk(Path folder, long quotaBytes, Executor loop, Monitor monitor)
      throws IOException {
    this.folder = folder;
    this.quotaBytes = quotaBytes;
    this.loop = loop;
    this.monitor = monitor;
    SqliteLibrary.load();
    Path file = folder.resolve(FILE_NAME);
    try {
      checkOrSetAside(file);
      writer = new Database(file);
      writer.prepareToWrite();
      reader = new Database(file);
      stamps = new Stamps(folder, writer);
      usedBytes = writer.usedBytes();
      monitor.gauge("disk_bytes", usedBytes);
    } catch (SQLException e) {
      throw new IOException("cannot open " + file + ": " + e.getMessage(), e);
    }
    if (stamps.isRestored()) {
      monitor.event("disk_restored", FILE_NAME + " is a copy, or has taken another's place");
    }
    stamp(Kind.PLEDGE);
  }

  /** How many rows a table has, in a folder whose peer is not running. */
  public static int countRows(Path folder, String table) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return 0;
    }
    SqliteLibrary.load();
    try (Database database = new Database(file)) {
      return database.keys(table).size();
    } catch (SQLException e) {
      if (Damage.preventsOpening(e)) {
        // A peer would set it aside too.
        return 0;
      }
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  private void checkOrSetAside(Path file) throws SQLException, IOException {
    try {
      Damage.checkHeader(file);
      try (Database database = new Database(file)) {
        database.prepareToWrite();
        database.check();
      }
    } catch (SQLException e) {
      if (!Damage.preventsOpening(e)) {
        throw e;
      }
      report(e);
      Damage.setAside(folder);
    }
  }

  private void report(SQLException damage) {
    monitor.event(
        "disk_damaged", FILE_NAME + " becomes " + DAMAGED_FILE_NAME + ": " + damage.getMessage());
  }

  private void note(SQLException failure) {
    if (Damage.caused(failure) && !damaged) {
      damaged = true;
      report(failure);
    }
  }

  /** Once it is, no write succeeds, and the peer must start again. Closing sets the file aside. */
  public boolean isDamaged() {
    return damaged;
  }

  /** Writes that would take the data beyond this fail. Deleting always works. */
  public void setQuotaBytes(long quotaBytes) {
    this.quotaBytes = quotaBytes;
  }

  /** What a cache may take of the quota. It shrinks as jobs are saved, and leaves the reserve. */
  public long spareBytes() {
    return quotaBytes / 100 * (100 - RESERVED_PERCENT) - usedBytes;
  }

  @Override
  public @Nullable ByteString get(String table, ByteString key) {
    try {
      return reader.get(table, key);
    } catch (SQLException e) {
      note(e);
      // Null would say "never written", and a keeper might then vote twice.
      throw new UnreadableDisk(e);
    }
  }

  @Override
  public List<ByteString> keys(String table) {
    try {
      return reader.keys(table);
    } catch (SQLException e) {
      note(e);
      throw new UnreadableDisk(e);
    }
  }

  @Override
  public void write(List<Change> changes, Consumer<Boolean> done) {
    enqueue(changes, Kind.PLAIN, done);
  }

  @Override
  public void pledge(List<Change> changes, Consumer<Boolean> done) {
    enqueue(changes, Kind.PLEDGE, done);
  }

  @Override
  public void rehearse(List<Change> changes, Consumer<Boolean> done) {
    enqueue(changes, Kind.REHEARSAL, done);
  }

  private void enqueue(List<Change> changes, Kind kind, Consumer<Boolean> done) {
    long bytes = 0;
    for (Change change : changes) {
      ByteString value = change.value();
      bytes += CHANGE_OVERHEAD_BYTES + change.key().size() + (value == null ? 0 : value.size());
    }
    if (queuedBytes > MAX_QUEUED_BYTES) {
      monitor.event("disk_writes_failed", "the disk cannot keep up");
      loop.execute(() -> done.accept(false));
      return;
    }
    queuedBytes += bytes;
    queue.add(new Write(List.copyOf(changes), bytes, kind, done));
    thread.execute(this::commitGroup);
  }

  @Override
  public boolean hasRoom() {
    return hasRoom;
  }

  @Override
  public long freeBytes() {
    return quotaBytes - usedBytes;
  }

  @Override
  public long lineage() {
    return stamps.lineage();
  }

  /** Finishes the queued writes. The peer's thread must have stopped. */
  @Override
  public void close() throws IOException {
    thread.close();
    try {
      reader.close();
      writer.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
    if (damaged) {
      Damage.setAside(folder);
    }
  }

  private void commitGroup() {
    List<Write> group = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    long bytes = 0;
    Write next;
    while (bytes < MAX_GROUP_BYTES && (next = queue.poll()) != null) {
      group.add(next);
      changes.addAll(next.changes());
      bytes += next.bytes();
    }
    if (group.isEmpty()) {
      return;
    }
    boolean together = problemWith(changes) == null;
    boolean stamped = false;
    for (Write write : group) {
      // One write that does not fit must not fail the rest, least of all a deletion.
      String problem = together ? null : problemWith(write.changes());
      if (problem == null && write.kind() != Kind.PLAIN && !stamped) {
        problem = stamp(write.kind());
        stamped = together && problem == null && write.kind() == Kind.PLEDGE;
      }
      if (problem != null) {
        monitor.event("disk_writes_failed", problem);
      }
      boolean written = problem == null;
      loop.execute(() -> {
        queuedBytes -= write.bytes();
        write.done().accept(written);
      });
    }
    tidy(together);
  }

  /** Replaces the stamp, or says why it could not. The last one then holds, and no pledge does. */
  private @Nullable String stamp(Kind kind) {
    try {
      if (damaged) {
        return null;
      } else if (kind == Kind.PLEDGE) {
        stamps.renew();
      } else {
        stamps.rehearse();
      }
      return null;
    } catch (IOException | SQLException e) {
      monitor.count("disk_tidying_failed", 1);
      return "a new stamp cannot be made: " + e;
    }
  }

  /** Commits the changes, or says why it could not. */
  private @Nullable String problemWith(List<Change> changes) {
    if (damaged) {
      return "the database is damaged";
    }
    try {
      monitor.count("disk_commits", 1);
      boolean fits = writer.commit(changes, quotaBytes);
      hasRoom =
          writer.usedBytes() <= quotaBytes / 100 * (100 - RESERVED_PERCENT)
              && folder.toFile().getUsableSpace() >= RESERVED_DRIVE_BYTES;
      return fits ? null : "the data folder has reached its limit of " + (quotaBytes >> 20) + " MB";
    } catch (SQLException e) {
      note(e);
      return String.valueOf(e.getMessage());
    }
  }

  private void tidy(boolean hadRoom) {
    try {
      if (!hadRoom) {
        writer.emptyLog();
      }
      writer.giveSpaceBack();
      usedBytes = writer.usedBytes();
      monitor.gauge("disk_bytes", usedBytes);
    } catch (SQLException e) {
      note(e);
      monitor.count("disk_tidying_failed", 1);
    }
  }
}
