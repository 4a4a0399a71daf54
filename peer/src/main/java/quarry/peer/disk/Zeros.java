package quarry.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;

/**
 * Some disks and file servers give zeros in place of an error. That looks just like lasting damage,
 * so a start gives it time to pass before it does without what cannot be read.
 */
final class Zeros {
  private static final int PAUSES = 60;

  /** Other wrong bytes are only read again, since the peer answers nobody meanwhile. */
  private static final int PAUSES_IF_GARBLED = 4;

  private static final ByteBuffer PAGE = ByteBuffer.allocate(Database.PAGE_BYTES);

  private Zeros() {}

  /** How many of these bytes' pages are all zeros. The last may be short. */
  static int pagesIn(ByteBuffer bytes) {
    int pages = 0;
    for (int at = bytes.position(); at < bytes.limit(); at += Database.PAGE_BYTES) {
      int length = Math.min(Database.PAGE_BYTES, bytes.limit() - at);
      pages += bytes.slice(at, length).equals(PAGE.slice(0, length)) ? 1 : 0;
    }
    return pages;
  }

  /** Returns once the file has fewer pages of zeros, or none, or they seem to be its own. */
  static void awaitFewer(Path file, Duration pause) throws IOException {
    long atFirst = pagesIn(file);
    if (lasts(() -> atFirst > 0 && pagesIn(file) >= atFirst, pause, PAUSES)) {
      requireTrueReads(file);
    }
  }

  /** Sets aside a log whose gap lasts, and goes on with a copy of what comes before that. */
  static boolean cutLogAtGap(Path folder, Duration pause) throws IOException {
    Path file = folder.resolve(SqliteDisk.FILE_NAME);
    Path log = Database.logOf(file);
    if (!Presence.exists(log) || !hasLastingGap(log, pause)) {
      return false;
    }
    long zeroPages = pagesIn(file);
    if (zeroPages > 0 && zeroPages == Files.size(file) / Database.PAGE_BYTES) {
      // Damage would hardly take all of one file and a part of another.
      throw new IOException("the disk gives only zeros for it");
    }
    requireTrueReads(file);
    long soundBytes = read(log).bytes();
    if (Presence.exists(folder.resolve(Stamps.FOLDER_NAME), log)) {
      Stamps.outdateAll(folder);
    }
    try (FileChannel whole = FileChannel.open(SetAside.log(file));
        FileChannel cut = FileChannel.open(log, CREATE_NEW, WRITE)) {
      cut.transferFrom(whole, 0, soundBytes);
    }
    return true;
  }

  private static boolean hasLastingGap(Path log, Duration pause) throws IOException {
    DiskWait.Call<Boolean> hasGap = () -> read(log).hasGap();
    return lasts(hasGap, pause, PAUSES_IF_GARBLED)
        && (read(log).gap() == WriteAheadLog.Gap.GARBLED || lasts(hasGap, pause, PAUSES));
  }

  private static void requireTrueReads(Path file) throws IOException {
    TrialWrite.make(file.resolveSibling(PrivateFiles.DRAFT_PREFIX + 0));
  }

  private static boolean lasts(DiskWait.Call<Boolean> trouble, Duration pause, int pauses)
      throws IOException {
    long endNanos = System.nanoTime() + pauses * pause.toNanos();
    while (trouble.make()) {
      if (System.nanoTime() - endNanos >= 0) {
        return true;
      }
      LockSupport.parkNanos(pause.toNanos());
    }
    return false;
  }

  private static WriteAheadLog read(Path log) throws IOException {
    try (FileChannel channel = FileChannel.open(log)) {
      return WriteAheadLog.read(channel);
    }
  }

  private static long pagesIn(Path file) throws IOException {
    long pages = 0;
    ByteBuffer page = ByteBuffer.allocate(Database.PAGE_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      for (long at = 0, size = channel.size();
          at + page.capacity() <= size;
          at += page.capacity()) {
        try {
          channel.read(page.clear(), at);
          pages += pagesIn(page.flip());
        } catch (IOException badSector) {
          // Damage judges those.
        }
      }
    }
    return pages;
  }
}
