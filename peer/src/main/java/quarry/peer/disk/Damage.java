package quarry.peer.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import quarry.peer.keys.Presence;

/**
 * Tells a damaged database from a disk that fails. SQLite cannot: it reports EIO, and a read that
 * ends early, as corruption. So its verdict is believed only if it repeats on fresh connections,
 * and every page can be read without it in between.
 */
final class Damage {
  /** Reads that fail at random, at the worst rate, pass one round in four. */
  private static final int ROUNDS = 8;

  private static final Set<SQLiteErrorCode> SIGNS =
      Set.of(
          SQLiteErrorCode.SQLITE_CORRUPT,
          SQLiteErrorCode.SQLITE_CORRUPT_INDEX,
          SQLiteErrorCode.SQLITE_NOTADB,
          SQLiteErrorCode.SQLITE_IOERR_SHORT_READ);

  private static final int WRITE_VERSION_AT = 18;

  /** Opens a connection of its own, reads, and closes it. */
  interface Examination {
    void run() throws IOException, SQLException;
  }

  private Damage() {}

  static SQLException found(String what) {
    return new SQLiteException(what, SQLiteErrorCode.SQLITE_CORRUPT);
  }

  static boolean isSuspected(SQLException failure) {
    return failure instanceof SQLiteException e && SIGNS.contains(e.getResultCode());
  }

  /** A plain error too: the SQL is fixed, so the schema is not what was written. */
  static boolean mayExplain(SQLException failure) {
    return isSuspected(failure) || failure.getErrorCode() == SQLiteErrorCode.SQLITE_ERROR.code;
  }

  /**
   * What is proven to be wrong with the file, or nothing once the examination passes. Throws if the
   * disk has let it prove neither. This process must have no other connection to the file.
   */
  static Optional<String> prove(Path file, Examination examination)
      throws IOException, SQLException {
    for (int round = 1; ; round++) {
      try {
        checkHeader(file);
        examination.run();
        return Optional.empty();
      } catch (SQLException e) {
        if (!mayExplain(e)) {
          throw e;
        }
        readEveryPage(file);
        if (round == ROUNDS) {
          return Optional.of(String.valueOf(e.getMessage()));
        }
      }
    }
  }

  /**
   * SQLite would take a wrong "write version" for a later format's, and open the file read-only.
   */
  private static void checkHeader(Path file) throws IOException, SQLException {
    if (Presence.exists(file)) {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] header = in.readNBytes(WRITE_VERSION_AT + 1);
        if (header.length > WRITE_VERSION_AT && Byte.toUnsignedInt(header[WRITE_VERSION_AT]) > 2) {
          throw found("its header is wrong");
        }
      }
    }
  }

  /** With the calls that SQLite makes, so that what fails for it fails here too. */
  private static void readEveryPage(Path file) throws IOException {
    Path log = Database.logOf(file);
    ByteBuffer page = ByteBuffer.allocate(Database.PAGE_BYTES);
    for (Path each : Presence.exists(log, file) ? List.of(file, log) : List.of(file)) {
      try (FileChannel channel = FileChannel.open(each)) {
        for (long at = 0, size = channel.size(); at < size; at += page.position()) {
          if (channel.read(page.clear(), at) <= 0) {
            throw new EOFException("the disk gives only part of " + each);
          }
        }
      }
    }
  }
}
