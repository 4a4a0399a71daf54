package quarry.peer.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.Set;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Tells a damaged database from a full or forbidden disk, and puts it out of the way. */
final class Damage {
  private static final Set<SQLiteErrorCode> CODES =
      Set.of(
          SQLiteErrorCode.SQLITE_CORRUPT,
          SQLiteErrorCode.SQLITE_CORRUPT_INDEX,
          SQLiteErrorCode.SQLITE_NOTADB,
          SQLiteErrorCode.SQLITE_IOERR_READ,
          SQLiteErrorCode.SQLITE_IOERR_SHORT_READ,
          SQLiteErrorCode.SQLITE_IOERR_CORRUPTFS);

  private static final int WRITE_VERSION_AT = 18;

  private Damage() {}

  static SQLException found(String what) {
    return new SQLiteException(what, SQLiteErrorCode.SQLITE_CORRUPT);
  }

  static boolean caused(SQLException failure) {
    return failure instanceof SQLiteException e && CODES.contains(e.getResultCode());
  }

  /** On opening, a plain error too: the SQL is fixed, so the schema is not what was written. */
  static boolean preventsOpening(SQLException failure) {
    return caused(failure) || failure.getErrorCode() == SQLiteErrorCode.SQLITE_ERROR.code;
  }

  /**
   * SQLite would take a wrong "write version" for a later format's, and open the file read-only.
   */
  static void checkHeader(Path file) throws IOException, SQLException {
    if (Files.isRegularFile(file)) {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] header = in.readNBytes(WRITE_VERSION_AT + 1);
        if (header.length > WRITE_VERSION_AT && Byte.toUnsignedInt(header[WRITE_VERSION_AT]) > 2) {
          throw found("its header is wrong");
        }
      }
    }
  }

  /** Replaces any earlier one. The log goes last, since SQLite drops a log that has no file. */
  static void setAside(Path folder) throws IOException {
    Path aside = folder.resolve(SqliteDisk.DAMAGED_FILE_NAME);
    Files.deleteIfExists(Path.of(aside + "-wal"));
    Files.move(folder.resolve(SqliteDisk.FILE_NAME), aside, StandardCopyOption.REPLACE_EXISTING);
    Path log = folder.resolve(SqliteDisk.FILE_NAME + "-wal");
    if (Files.exists(log)) {
      Files.move(log, Path.of(aside + "-wal"));
    }
    Files.deleteIfExists(folder.resolve(SqliteDisk.FILE_NAME + "-shm"));
  }
}
