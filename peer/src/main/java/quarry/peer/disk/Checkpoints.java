package quarry.peer.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.peer.disk.WriteAheadLog.Frame;

/**
 * Moves the log into the database, for the thread that writes. SQLite copies whatever the disk
 * gives it, and then overwrites the log. So the log is verified before, and the copy after.
 *
 * <p>After a failure that {@linkplain Damage#isSuspected suggests damage}, nothing more may be
 * written, since the log may have the only sound copy of a page.
 */
final class Checkpoints implements AutoCloseable {
  /** SQLite's own default. */
  private static final int DUE_FRAMES = 1000;

  private final Database writer;

  /** It stays open, since closing a file drops all the locks that the process has on it. */
  private final FileChannel pages;

  private final FileChannel log;
  private long framesAtFailedTry;

  Checkpoints(Path file, Database writer) throws IOException {
    this.writer = writer;
    log = FileChannel.open(Database.logOf(file));
    try {
      pages = FileChannel.open(file, READ, WRITE);
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  /** Before the first write, which would overwrite any commits that SQLite has missed. */
  void requireRecovered() throws IOException, SQLException {
    WriteAheadLog found = WriteAheadLog.read(log);
    if (found.hasGap()
        || found.frames().size() > writer.checkpoint(Database.Effort.NOOP).frames()) {
      throw new IOException("reads of its log differ");
    }
  }

  void makeIfDue() throws IOException, SQLException {
    Database.Log now = writer.checkpoint(Database.Effort.NOOP);
    if (now.frames() - Math.max(now.moved(), framesAtFailedTry) >= DUE_FRAMES) {
      boolean _ = make(Database.Effort.PASSIVE);
    }
  }

  /** Also frees the log's space. */
  void emptyLog() throws IOException, SQLException {
    if (make(Database.Effort.FULL)) {
      Database.Log _ = writer.checkpoint(Database.Effort.TRUNCATE);
    }
  }

  /** Says whether the database now has all of the log. A reader can prevent that. */
  boolean make(Database.Effort effort) throws IOException, SQLException {
    int count = writer.checkpoint(Database.Effort.NOOP).frames();
    framesAtFailedTry = count;
    List<Frame> frames = WriteAheadLog.read(log).frames();
    if (frames.size() < count) {
      throw Damage.found("its log does not read as it was written");
    }
    if (writer.checkpoint(effort).moved() < count) {
      return false;
    }
    try {
      mend(frames.subList(0, count));
    } catch (IOException e) {
      throw Damage.found("a checkpoint cannot be verified: " + e.getMessage());
    }
    framesAtFailedTry = 0;
    return true;
  }

  private void mend(List<Frame> frames) throws IOException {
    SortedMap<Long, Frame> latest = new TreeMap<>();
    frames.forEach(frame -> latest.put(frame.fileAt(), frame));
    ByteBuffer page = ByteBuffer.allocate(Database.PAGE_BYTES);
    boolean hasMended = false;
    for (Frame frame : latest.headMap(pages.size()).values()) {
      if (digestOf(pages, frame.fileAt(), page) != frame.digest()) {
        if (digestOf(log, frame.logAt(), page) != frame.digest()) {
          throw new IOException("reads of the log differ");
        }
        PayloadFiles.writeAll(pages.position(frame.fileAt()), page);
        hasMended = true;
      }
    }
    if (hasMended) {
      pages.force(true);
    }
  }

  private static long digestOf(FileChannel file, long at, ByteBuffer page) throws IOException {
    PayloadFiles.fill(file.position(at), page.clear());
    return WriteAheadLog.digest(page.flip());
  }

  @Override
  public void close() throws IOException {
    try (pages;
        log) {
      // Both close, even if one fails.
    }
  }
}
