package quarry.peer.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;
import org.sqlite.SQLiteErrorCode;
import quarry.core.kernel.Disk;
import quarry.peer.keys.Presence;

/** One connection to a peer's SQLite file, for one thread. All the SQL is here. */
final class Database implements AutoCloseable {
  static final int PAGE_BYTES = 4096;

  static final int SCHEMA_VERSION = 4;
  private static final int LAST_LIKELY_VERSION = 31;
  private static final int SPARE_PAGES = 1024;

  /** Shrinking reads all of the file, so a large one does it less often. */
  private static final int PAGES_PER_SPARE = 16;

  private static final String SELECT_ROWS = "SELECT * FROM entries";
  private static final int CHECKSUM_COLUMN = 4;

  private static final int TRIES = 3;

  interface Query<T> {
    T run() throws SQLException;
  }

  /** How a file is opened. Only {@code WRITING} changes it, or its log. */
  enum Access {
    WRITING(""),
    READING("?mode=ro"),
    WITHOUT_LOG("?mode=ro&immutable=1");

    private final String options;

    Access(String options) {
      this.options = options;
    }
  }

  /** SQLite's kinds of checkpoint. {@code FULL} waits for readers, and {@code NOOP} only counts. */
  enum Effort {
    NOOP,
    PASSIVE,
    FULL,
    TRUNCATE
  }

  /** How many frames the log has, and how many of those the file has too. */
  record Log(int frames, int moved) {}

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  Database(Path file) throws SQLException {
    this(file, Access.WRITING);
  }

  Database(Path file, Access access) throws SQLException {
    // As a URI, so that a "?" in a folder's name is not read as an option.
    connection =
        JDBC.createConnection(JDBC.PREFIX + file.toUri() + access.options, new Properties());
    try {
      execute("PRAGMA cache_size = -512");
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Leaves a log as it is, and none where there was none. */
  static Database toLookAt(Path file) throws IOException, SQLException {
    return new Database(file, Presence.exists(logOf(file)) ? Access.READING : Access.WRITING);
  }

  static Path logOf(Path file) {
    return Path.of(file + "-wal");
  }

  /** Makes the schema of a new file, and sets this connection up to write. */
  void prepareToWrite() throws SQLException {
    // Checkpoints makes them.
    execute("PRAGMA wal_autocheckpoint = 0");
    if (knownVersion() == 0) {
      execute("PRAGMA page_size = " + PAGE_BYTES);
      execute("PRAGMA auto_vacuum = INCREMENTAL");
      useLog();
      execute(
          "CREATE TABLE IF NOT EXISTS entries"
              + " (name TEXT NOT NULL, key BLOB NOT NULL, value BLOB NOT NULL, UNIQUE (name, key))");
      upgrade(List.of());
    }
    execute("PRAGMA synchronous = FULL");
    // On macOS a plain fsync stops at the drive's cache.
    execute("PRAGMA fullfsync = ON");
    execute("PRAGMA journal_size_limit = " + SPARE_PAGES * PAGE_BYTES);
  }

  void useLog() throws SQLException {
    execute("PRAGMA journal_mode = WAL");
  }

  void copyTo(Path newFile) throws SQLException {
    bind("VACUUM INTO ?", newFile.toUri().toString()).execute();
  }

  private long knownVersion() throws SQLException {
    long version = version();
    if (version < 0 || version > LAST_LIKELY_VERSION) {
      throw Damage.found("its version is " + version);
    }
    if (version > SCHEMA_VERSION) {
      throw new SQLException("it was written by a newer Quarry; install the latest release");
    }
    return version;
  }

  long version() throws SQLException {
    return number("PRAGMA user_version");
  }

  /** Raises the version in one transaction with the changes, so a failure leaves the old format. */
  void upgrade(List<Disk.Change> changes) throws SQLException {
    long version = version();
    if (version == SCHEMA_VERSION && changes.isEmpty()) {
      return;
    }
    execute("BEGIN IMMEDIATE");
    if (version < 2) {
      // Null in the rows of version 1.
      execute("ALTER TABLE entries ADD COLUMN checksum INTEGER");
    }
    for (Disk.Change change : changes) {
      apply(change);
    }
    // Later versions have the same columns, with rows that earlier releases would misread.
    execute("PRAGMA user_version = " + SCHEMA_VERSION);
    execute("COMMIT");
  }

  /** Reads the whole file, and throws if any of it is damaged. */
  void check() throws SQLException {
    long version = knownVersion();
    // This fails if a name in the schema is damaged.
    execute(
        "SELECT name, key, value" + (version < 2 ? "" : ", checksum") + " FROM entries LIMIT 0");
    try (Statement statement = connection.createStatement()) {
      try (ResultSet verdict = statement.executeQuery("PRAGMA integrity_check(1)")) {
        if (verdict.next() && !verdict.getString(1).equals("ok")) {
          throw Damage.found(verdict.getString(1));
        }
      }
      try (ResultSet rows = statement.executeQuery(SELECT_ROWS)) {
        if (hasChecksums(rows) != (version >= 2)) {
          throw Damage.found("its columns are not those of version " + version);
        }
        while (rows.next()) {
          ByteString _ = valueOf(rows);
        }
      }
    }
  }

  @Nullable ByteString get(String table, ByteString key) throws SQLException {
    return retrying(() -> Optional.ofNullable(getOnce(table, key))).orElse(null);
  }

  private @Nullable ByteString getOnce(String table, ByteString key) throws SQLException {
    try (ResultSet row =
        bind(SELECT_ROWS + " WHERE name = ? AND key = ?", table, key).executeQuery()) {
      return row.next() ? valueOf(row) : null;
    }
  }

  private static ByteString valueOf(ResultSet row) throws SQLException {
    String table = row.getString(1);
    byte[] key = row.getBytes(2);
    byte[] bytes = row.getBytes(3);
    if (table == null || key == null || bytes == null) {
      throw Damage.found("a row is cut short");
    }
    ByteString value = UnsafeByteOperations.unsafeWrap(bytes);
    if (hasChecksums(row)
        && row.getObject(CHECKSUM_COLUMN) != null
        && row.getLong(CHECKSUM_COLUMN) != checksum(table, ByteString.copyFrom(key), value)) {
      throw Damage.found("a row's checksum is wrong");
    }
    return value;
  }

  private static boolean hasChecksums(ResultSet rows) throws SQLException {
    return rows.getMetaData().getColumnCount() >= CHECKSUM_COLUMN;
  }

  /** SQLite notices only damage to its own structure. */
  private static long checksum(String table, ByteString key, ByteString value) {
    CRC32C crc = new CRC32C();
    crc.update(table.getBytes(UTF_8));
    key.concat(value).asReadOnlyByteBufferList().forEach(crc::update);
    return crc.getValue();
  }

  List<ByteString> keys(String table) throws SQLException {
    return retrying(() -> keysOnce(table));
  }

  private List<ByteString> keysOnce(String table) throws SQLException {
    List<ByteString> keys = new ArrayList<>();
    try (ResultSet rows =
        bind("SELECT key FROM entries WHERE name = ? ORDER BY key", table).executeQuery()) {
      while (rows.next()) {
        byte[] key = rows.getBytes(1);
        if (key == null) {
          throw Damage.found("a row is cut short");
        }
        keys.add(ByteString.copyFrom(key));
      }
    }
    return keys;
  }

  /** One transaction. False if it would grow the data beyond the quota. */
  boolean commit(List<Disk.Change> changes, long quotaBytes) throws SQLException {
    return retrying(() -> commitOnce(changes, quotaBytes));
  }

  private boolean commitOnce(List<Disk.Change> changes, long quotaBytes) throws SQLException {
    return transact(() -> {
      long before = usedBytes();
      for (Disk.Change change : changes) {
        apply(change);
      }
      return usedBytes() <= Math.max(before, quotaBytes);
    });
  }

  /** Commits if the work says so, and gives its word. */
  private boolean transact(Query<Boolean> work) throws SQLException {
    execute("BEGIN IMMEDIATE");
    try {
      boolean commits = work.run();
      execute(commits ? "COMMIT" : "ROLLBACK");
      return commits;
    } catch (SQLException e) {
      try {
        execute("ROLLBACK");
      } catch (SQLException rolledBackAlready) {
        e.addSuppressed(rolledBackAlready);
      }
      throw e;
    }
  }

  /** The smallest commit that reaches the disk. */
  void touch() throws SQLException {
    execute("PRAGMA user_version = " + SCHEMA_VERSION);
  }

  static boolean isFull(SQLException failure) {
    return failure.getErrorCode() == SQLiteErrorCode.SQLITE_FULL.code;
  }

  /** Tries again after an error that may pass. */
  private <T> T retrying(Query<T> query) throws SQLException {
    for (int tries = 1; ; tries++) {
      try {
        return query.run();
      } catch (SQLException e) {
        forgetCached(e);
        if (tries == TRIES || isFull(e)) {
          throw e;
        }
      }
    }
  }

  /** The driver may have closed a statement, and a page in memory may be half read. */
  private void forgetCached(SQLException failure) {
    List<PreparedStatement> stale = List.copyOf(statements.values());
    statements.clear();
    try {
      for (PreparedStatement statement : stale) {
        statement.close();
      }
      execute("PRAGMA shrink_memory");
    } catch (SQLException e) {
      failure.addSuppressed(e);
    }
  }

  long usedBytes() throws SQLException {
    return (number("PRAGMA page_count") - number("PRAGMA freelist_count")) * PAGE_BYTES;
  }

  /** Shrinks the data once deletions have left much of the file unused, and says if it has. */
  boolean giveSpaceBack() throws SQLException {
    long freePages = number("PRAGMA freelist_count");
    return freePages > SPARE_PAGES
        && freePages > number("PRAGMA page_count") / PAGES_PER_SPARE
        && transact(() -> {
          try (Statement statement = connection.createStatement()) {
            statement.executeUpdate("PRAGMA incremental_vacuum");
          }
          // It has moved pages as the disk gave them.
          check();
          return true;
        });
  }

  /** Only for {@link Checkpoints}. */
  Log checkpoint(Effort effort) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("PRAGMA wal_checkpoint(" + effort + ")")) {
      if (!row.next() || row.getInt(2) < 0) {
        throw new SQLException("the log is locked");
      }
      return new Log(row.getInt(2), row.getInt(3));
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void apply(Disk.Change change) throws SQLException {
    ByteString value = change.value();
    if (value == null) {
      bind("DELETE FROM entries WHERE name = ? AND key = ?", change.table(), change.key())
          .executeUpdate();
    } else {
      PreparedStatement put =
          bind(
              "INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)",
              change.table(),
              change.key(),
              value);
      put.setLong(4, checksum(change.table(), change.key(), value));
      put.executeUpdate();
      put.clearParameters();
    }
  }

  private PreparedStatement bind(String sql, String table, ByteString... blobs)
      throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    statement.setString(1, table);
    for (int i = 0; i < blobs.length; i++) {
      statement.setBytes(i + 2, blobs[i].toByteArray());
    }
    return statement;
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private long number(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    }
  }
}
