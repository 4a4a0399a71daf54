package quarry.peer.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;

/**
 * Tells a damaged database from a disk that fails. SQLite cannot: it reports EIO, and a read that
 * ends early, as corruption. So its verdict is believed only if it repeats on fresh connections,
 * and every page can be read without it in between, or all but the same few on a disk that takes
 * writes.
 */
final class Damage {
  /** Reads that fail at random, at the worst rate, pass one round in four. */
  private static final int ROUNDS = 16;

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

  /** More unreadable pages than this are a failing disk, which may recover. */
  private static final int MAX_BAD_PAGES = 32;

  private record Page(Path file, long at) {}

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
    List<Page> firstUnreadable = List.of();
    for (int round = 1; ; round++) {
      try {
        checkHeader(file);
        examination.run();
        return Optional.empty();
      } catch (IOException | SQLException e) {
        List<Page> unreadable = unreadablePages(file);
        if (unreadable.isEmpty() && !(e instanceof SQLException verdict && mayExplain(verdict))) {
          throw e;
        }
        firstUnreadable = round == 1 ? unreadable : firstUnreadable;
        if (!unreadable.equals(firstUnreadable)) {
          throw new IOException("reads of " + file + " fail now and then", e);
        } else if (round == ROUNDS) {
          return Optional.of(
              unreadable.isEmpty()
                  ? String.valueOf(e.getMessage())
                  : "a sector of it cannot be read");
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
  private static List<Page> unreadablePages(Path file) throws IOException {
    List<Page> unreadable = new ArrayList<>();
    IOException failure = null;
    long readable = 0;
    Path log = Database.logOf(file);
    ByteBuffer page = ByteBuffer.allocate(Database.PAGE_BYTES);
    for (Path each : Presence.exists(log, file) ? List.of(file, log) : List.of(file)) {
      try (FileChannel channel = FileChannel.open(each)) {
        for (long at = 0, size = channel.size(); at < size; at += page.position()) {
          try {
            channel.read(page.clear(), at);
            readable++;
          } catch (IOException e) {
            failure = e;
            unreadable.add(new Page(each, at));
            page.position(page.limit());
            if (unreadable.size() > MAX_BAD_PAGES) {
              throw e;
            }
          }
          if (page.position() == 0) {
            throw new EOFException("the disk gives only part of " + each);
          }
        }
      }
    }
    if (failure != null && unreadable.size() >= readable) {
      throw failure;
    } else if (failure != null) {
      // The rest may have come from memory, while the whole drive is away.
      TrialWrite.make(file.resolveSibling(PrivateFiles.DRAFT_PREFIX + 0));
    }
    return unreadable;
  }
}
