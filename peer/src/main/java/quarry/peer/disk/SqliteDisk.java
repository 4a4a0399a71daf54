package quarry.peer.disk;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Monitor;
import quarry.core.transport.DefaultCaps;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;

/**
 * A peer's tables in one SQLite file. The peer's thread waits for each read, but not for ever.
 * Writes run on a thread of their own, where all that queued up during one fsync share the next.
 *
 * <p>A file that is proven damaged on opening is set aside whole. The protocols recover from an
 * empty disk, but not from one that has lost some rows and kept others. Later trouble proves
 * nothing, and at worst has the peer {@linkplain #needsReopening open the file again}.
 */
public final class SqliteDisk implements Disk, AutoCloseable {
  public static final String FILE_NAME = "peer.db";

  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final long MAX_GROUP_BYTES = 4 << 20;
  private static final int CHANGE_OVERHEAD_BYTES = 64;

  /** What is kept back on the drive for the votes and results of saved jobs. */
  static final long RESERVED_DRIVE_BYTES = 64 << 20;

  private static final int OPENINGS = 3;
  private static final Duration BETWEEN_OPENINGS = Duration.ofMillis(500);
  private static final int HUNG_READ_S = 15;
  private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private record Opened(
      Database writer,
      Database reader,
      Checkpoints checkpoints,
      Stamps stamps,
      OpenFiles files,
      long usedBytes) {}

  private enum Kind {
    PLAIN,
    REHEARSAL,
    PLEDGE
  }

  private record Write(List<Change> changes, long bytes, Kind kind, Consumer<Boolean> done) {}

  private final Path folder;
  private final FileStore drive;
  private final Database reader;
  private final Database writer;
  private final Checkpoints checkpoints;
  private final Stamps stamps;
  private final Executor loop;
  private final Monitor monitor;
  private final Queue<Write> queue = new ConcurrentLinkedQueue<>();
  private final OpenFiles openFiles;
  private final ExecutorService thread;
  private final ExecutorService readingThread;
  private final AtomicBoolean isLooking = new AtomicBoolean();
  private volatile long quotaBytes;
  private volatile boolean hasRoom = true;
  private volatile boolean needsReopening;
  private volatile boolean hasHungRead;
  private volatile long driveBytes = Long.MAX_VALUE;
  private volatile long usedBytes;
  private long queuedBytes;

  public SqliteDisk(Path folder, long quotaBytes, Executor loop, Monitor monitor)
      throws IOException {
    this(folder, quotaBytes, loop, monitor, BETWEEN_OPENINGS);
  }

  SqliteDisk(Path folder, long quotaBytes, Executor loop, Monitor monitor, Duration pause)
      throws IOException {
    this.folder = folder;
    this.quotaBytes = quotaBytes;
    this.loop = loop;
    this.monitor = monitor;
    SqliteLibrary.load();
    drive = Files.getFileStore(folder);
    Opened opened = openPatiently(pause);
    writer = opened.writer();
    reader = opened.reader();
    checkpoints = opened.checkpoints();
    stamps = opened.stamps();
    usedBytes = opened.usedBytes();
    monitor.gauge("disk_bytes", usedBytes);
    if (stamps.isRestored()) {
      monitor.event("disk_restored", FILE_NAME + " is a copy, or has taken another's place");
    }
    openFiles = opened.files();
    tidy(false);
    if (!needsReopening) {
      stamp(Kind.PLEDGE);
    }
    openFiles.noteWrite();
    thread = DiskThreads.start("quarry-disk", 1, monitor);
    readingThread = DiskThreads.start("quarry-disk-reads", 1, monitor);
  }

  /** How many rows a table has, in a folder whose peer is not running. */
  public static int countRows(Path folder, String table) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    if (!Presence.exists(file, folder)) {
      return 0;
    }
    SqliteLibrary.load();
    AtomicInteger rows = new AtomicInteger();
    Damage.Examination count =
        () -> {
          try (Database database = Database.toLookAt(file)) {
            rows.set(database.keys(table).size());
          }
        };
    try {
      LeftoverLog.separate(folder);
      if (Damage.prove(file, count).isPresent()) {
        throw new IOException(
            file
                + " is damaged, and may have the last copy of a result. Move peer.db* to another folder and try again, or give it up with --force");
      }
      return rows.get();
    } catch (SQLException e) {
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /**
   * The version of a folder's database. One that is earlier, damaged or missing counts as this
   * release's.
   */
  public static long formatOf(Path folder) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    if (!Presence.exists(file, folder)) {
      return Database.SCHEMA_VERSION;
    }
    SqliteLibrary.load();
    try (Database database = new Database(file, Database.Access.READING)) {
      return Math.max(database.version(), Database.SCHEMA_VERSION);
    } catch (SQLException e) {
      if (Damage.mayExplain(e)) {
        return Database.SCHEMA_VERSION;
      }
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  private Opened openPatiently(Duration pause) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    for (int tries = 1; ; tries++) {
      try {
        checkOrSetAside(file, pause);
        return open(file);
      } catch (IOException | UncheckedIOException | SQLException e) {
        if (tries == OPENINGS) {
          throw new IOException(
              "cannot open " + file + ", which is left as it is: " + e.getMessage(), e);
        }
        LockSupport.parkNanos(pause.toNanos());
      }
    }
  }

  private static void examine(Path file) throws SQLException, IOException {
    try (Database database = Database.toLookAt(file)) {
      if (database.version() != 0) {
        database.check();
        return;
      }
    }
    try (Database fresh = new Database(file)) {
      fresh.prepareToWrite();
      fresh.check();
    }
  }

  private void checkOrSetAside(Path file, Duration pause) throws SQLException, IOException {
    SetAside.strayLog(file);
    if (Zeros.cutLogAtGap(folder, pause)) {
      monitor.event("disk_damaged", "the log of " + FILE_NAME + " has a gap, and is set aside");
    }
    LeftoverLog.separate(folder);
    Optional<String> damage = Damage.prove(file, () -> examine(file));
    if (damage.isEmpty()) {
      return;
    }
    if (Rebuild.succeeds(file)) {
      monitor.event("disk_damaged", FILE_NAME + " is rebuilt whole: " + damage.get());
      return;
    }
    Zeros.awaitFewer(file, pause);
    damage = Damage.prove(file, () -> examine(file));
    if (damage.isPresent()) {
      Path aside = SetAside.database(file);
      monitor.event(
          "disk_damaged", FILE_NAME + " becomes " + aside.getFileName() + ": " + damage.get());
    }
  }

  private Opened open(Path file) throws SQLException, IOException {
    Database writing = new Database(file);
    Database reading = null;
    Checkpoints moves = null;
    try {
      writing.prepareToWrite();
      reading = new Database(file, Database.Access.READING);
      // From its first read on, it keeps a writer that closes from moving the log unchecked.
      long _ = reading.version();
      moves = new Checkpoints(file, writing);
      moves.requireRecovered();
      Stamps found = new Stamps(folder, writing);
      BlobMigration.run(writing, folder);
      long bytes = writing.usedBytes();
      OpenFiles files = new OpenFiles(file);
      return new Opened(writing, reading, moves, found, files, bytes);
    } catch (IOException | UncheckedIOException | SQLException e) {
      try (Checkpoints _ = moves;
          Database _ = reading;
          writing) {
        throw e;
      }
    }
  }

  /**
   * Whether the file may be damaged, is gone or replaced, or its handles have gone stale. No write
   * succeeds then, and the peer must start again, since a failed read leaves an event half handled.
   */
  public boolean needsReopening() {
    return needsReopening;
  }

  /** Once a second, since others count on the copies of a peer that writes nothing. */
  public void tick() {
    if (isLooking.compareAndSet(false, true)) {
      thread.execute(() -> {
        isLooking.set(false);
        noticeLoss();
      });
    }
  }

  private void noticeLoss() {
    if (!needsReopening && openFiles.areLost()) {
      needsReopening = true;
      monitor.event("disk_writes_failed", FILE_NAME + " was deleted or replaced while in use");
    }
  }

  /** Writes that would take the data beyond this fail. Deleting always works. */
  public void setQuotaBytes(long quotaBytes) {
    this.quotaBytes = quotaBytes;
  }

  /** What a cache may take of the quota. It shrinks as jobs are saved, and leaves the reserve. */
  public long spareBytes() {
    return quotaBytes / 100 * (100 - DefaultCaps.RESERVED_DISK_PERCENT) - usedBytes;
  }

  @Override
  public @Nullable ByteString get(String table, ByteString key) {
    return read(() -> Optional.ofNullable(reader.get(table, key))).orElse(null);
  }

  @Override
  public void getEach(
      String table, List<ByteString> keys, BiConsumer<ByteString, @Nullable ByteString> row) {
    for (int next = 0; next < keys.size(); ) {
      List<ByteString> rest = keys.subList(next, keys.size());
      for (Optional<ByteString> value : read(() -> getSome(table, rest))) {
        row.accept(keys.get(next++), value.orElse(null));
      }
    }
  }

  /** For a moment only, so that a slow disk does not seem to hang. */
  private List<Optional<ByteString>> getSome(String table, List<ByteString> keys)
      throws SQLException {
    List<Optional<ByteString>> values = new ArrayList<>();
    long beganNanos = System.nanoTime();
    do {
      values.add(Optional.ofNullable(reader.get(table, keys.get(values.size()))));
    } while (values.size() < keys.size() && System.nanoTime() - beganNanos < BATCH_NANOS);
    return values;
  }

  @Override
  public List<ByteString> keys(String table) {
    return read(() -> reader.keys(table));
  }

  private <T> T read(Database.Query<T> query) {
    try {
      return await(query);
    } catch (SQLException e) {
      needsReopening = true;
      // Null would say "never written", and a keeper might then vote twice.
      throw new UnreadableDisk(e);
    }
  }

  /** It counts waits, not time, so that a sleep in the middle of a read is no hang. */
  private <T> T await(Database.Query<T> query) throws SQLException {
    if (!hasHungRead) {
      Future<T> read = readingThread.submit(query::run);
      for (int waits = 0; waits < HUNG_READ_S; waits++) {
        try {
          return read.get(1, TimeUnit.SECONDS);
        } catch (TimeoutException notYet) {
          // Counted.
        } catch (InterruptedException | ExecutionException e) {
          if (e.getCause() instanceof SQLException failure) {
            throw failure;
          }
          throw new SQLException(e);
        }
      }
      hasHungRead = true;
    }
    throw new SQLException("a read has not returned in " + HUNG_READ_S + " s");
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
    if (thread.isShutdown()) {
      return;
    }
    thread.close();
    // A writer that closes last deletes the log.
    try (checkpoints;
        writer) {
      if (!hasHungRead && hasMovedLog()) {
        reader.close();
      }
    } catch (SQLException e) {
      throw new IOException(e);
    } finally {
      closeReader();
    }
  }

  private boolean hasMovedLog() {
    try {
      return checkpoints.make(Database.Effort.PASSIVE);
    } catch (IOException | SQLException e) {
      monitor.count("disk_tidying_failed", 1);
      return false;
    }
  }

  private void closeReader() {
    Future<?> _ =
        readingThread.submit(() -> {
          reader.close();
          return true;
        });
    readingThread.shutdown();
    if (!hasHungRead) {
      readingThread.close();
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
    Queue<Write> unanswered = new ArrayDeque<>(group);
    try {
      noticeLoss();
      commit(unanswered, changes);
    } finally {
      openFiles.noteWrite();
      if (!unanswered.isEmpty()) {
        // An error may have left a transaction open.
        needsReopening = true;
        unanswered.forEach(write -> answer(write, false));
      }
    }
  }

  /** Takes each write from the group as it answers it. */
  private void commit(Queue<Write> group, List<Change> changes) {
    boolean together = problemWith(changes) == null;
    boolean stamped = false;
    while (!group.isEmpty()) {
      Write write = group.element();
      // One write that does not fit must not fail the rest, least of all a deletion.
      String problem = together ? null : problemWith(write.changes());
      if (problem == null && write.kind() != Kind.PLAIN && !stamped) {
        problem = stamp(write.kind());
        stamped = together && problem == null && write.kind() == Kind.PLEDGE;
      }
      if (problem == null && write.kind() == Kind.REHEARSAL) {
        problem = problemWithGrowth();
      }
      if (problem != null) {
        monitor.event("disk_writes_failed", problem);
      }
      answer(group.remove(), problem == null);
    }
    if (!needsReopening) {
      tidy(together);
    }
  }

  private void answer(Write write, boolean written) {
    loop.execute(() -> {
      queuedBytes -= write.bytes();
      write.done().accept(written);
    });
  }

  /** Replaces the stamp, or says why it could not. The last one then holds, and no pledge does. */
  private @Nullable String stamp(Kind kind) {
    try {
      if (kind == Kind.PLEDGE) {
        stamps.renew();
      } else {
        stamps.rehearse();
      }
      return null;
    } catch (IOException | UncheckedIOException | SQLException e) {
      monitor.count("disk_tidying_failed", 1);
      return "a new stamp cannot be made: " + e;
    }
  }

  /** Commits the changes, or says why it could not. */
  private @Nullable String problemWith(List<Change> changes) {
    if (needsReopening) {
      return "the database has to be opened again";
    }
    try {
      monitor.count("disk_commits", 1);
      boolean fits = writer.commit(changes, quotaBytes);
      measure();
      return fits ? null : overLimit();
    } catch (SQLException e) {
      if (Damage.isSuspected(e) || hasStaleHandles(e)) {
        needsReopening = true;
      }
      return String.valueOf(e.getMessage());
    }
  }

  /** The last figures stand if it fails, since "no room" has caches emptied. */
  private void measure() {
    try {
      usedBytes = writer.usedBytes();
      driveBytes = drive.getUsableSpace();
    } catch (IOException | SQLException e) {
      monitor.count("disk_tidying_failed", 1);
    }
    hasRoom = spareBytes() >= 0 && driveBytes >= RESERVED_DRIVE_BYTES;
    monitor.gauge("disk_bytes", usedBytes);
  }

  private @Nullable String problemWithGrowth() {
    if (freeBytes() < REHEARSED_BYTES) {
      return overLimit();
    }
    return driveBytes < REHEARSED_BYTES ? "the drive is full" : null;
  }

  private String overLimit() {
    return "the data folder has reached its limit of " + (quotaBytes >> 20) + " MB";
  }

  /**
   * Whether the folder takes a new file, but this connection not the least commit. So it is after a
   * remount, and when SQLite has fallen back on opening the file read-only.
   */
  private boolean hasStaleHandles(SQLException failure) {
    if (Database.isFull(failure)) {
      return false;
    }
    try {
      TrialWrite.make(folder.resolve(PrivateFiles.DRAFT_PREFIX + 0));
      writer.touch();
      return false;
    } catch (IOException diskFails) {
      return false;
    } catch (SQLException e) {
      return !Database.isFull(e);
    }
  }

  private void tidy(boolean keepsLog) {
    try {
      if (!keepsLog) {
        checkpoints.emptyLog();
      }
      if (writer.giveSpaceBack()) {
        checkpoints.emptyLog();
      }
      checkpoints.makeIfDue();
    } catch (IOException | SQLException e) {
      monitor.count("disk_tidying_failed", 1);
      if (e instanceof SQLException failure && Damage.isSuspected(failure)) {
        needsReopening = true;
        monitor.event("disk_reads_failed", String.valueOf(e.getMessage()));
      }
    }
  }
}
