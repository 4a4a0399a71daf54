package quarry.peer.disk;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import quarry.core.kernel.Disk;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;

/**
 * Tells a database that was restored from a backup from one that was only switched off. The
 * database names an empty file, its stamp, and the time at which the file system made it, which no
 * copy of the file keeps. Each new stamp replaces the last, so a database that is put back alone
 * names one that is gone. An image of the whole file system cannot be told from the original.
 */
public final class Stamps {
  public static final String FOLDER_NAME = "stamps";

  private static final String TABLE = "disk_stamp_1";
  private static final int ROW_BYTES = 4 * Long.BYTES;

  /** The name of a database's first stamp, which a crash can leave before any row names it. */
  private static final long FIRST = -1;

  /** A stamp's time of writing, so that a true time of birth stands out. */
  private static final FileTime LONG_AGO = FileTime.from(Instant.parse("2000-01-01T00:00:00Z"));

  private final SecureRandom random = new SecureRandom();
  private final Path folder;
  private final Path databaseFile;
  private final Database database;
  private final boolean restored;
  private final long lineage;
  private long next;
  private boolean worked;

  Stamps(Path profile, Database database) throws IOException, SQLException {
    folder = profile.resolve(FOLDER_NAME);
    databaseFile = profile.resolve(SqliteDisk.FILE_NAME);
    this.database = database;
    ByteString row = database.get(TABLE, ByteString.EMPTY);
    if (row == null) {
      // It is new, or an earlier release's. Beside a later stamp it has taken another's place.
      restored = files().stream().anyMatch(stamp -> !stamp.equals(file(FIRST)));
      lineage = restored ? random.nextLong() : 0;
      next = FIRST;
    } else {
      ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(row.toByteArray(), ROW_BYTES));
      Path stamp = file(fields.getLong());
      long madeAtNanos = fields.getLong();
      long noted = fields.getLong();
      restored =
          !Presence.exists(stamp, databaseFile)
              || !isOriginal(stamp, madeAtNanos, fields.getLong());
      lineage = restored ? random.nextLong() : noted;
      next = random.nextLong();
    }
  }

  /** Whether the database is a backup, in a folder that still has a later run's stamp. */
  static boolean isUnpackedOverLater(Path profile, Database database)
      throws IOException, SQLException {
    Stamps stamps = new Stamps(profile, database);
    ByteString row = database.get(TABLE, ByteString.EMPTY);
    if (row == null || row.size() < Long.BYTES) {
      // A release that made no stamps wrote it, or its first stamp is still in the log.
      return false;
    }
    Path own = stamps.file(row.asReadOnlyByteBuffer().getLong());
    List<Path> all = stamps.files();
    return stamps.restored && all.contains(own) && all.size() > 1;
  }

  /** Has the folder's database count as restored, whichever stamp it names. */
  static void outdateAll(Path profile) throws IOException {
    try (Stream<Path> files = Files.list(profile.resolve(FOLDER_NAME))) {
      for (Path stamp : files.filter(Stamps::isOwn).toList()) {
        Files.delete(stamp);
        PrivateFiles.syncName(stamp);
      }
    }
  }

  /** Whether this opening found it restored, copied or replaced. */
  boolean isRestored() {
    return restored;
  }

  long lineage() {
    return lineage;
  }

  /** Outdates all backups so far. A crash at any point leaves a database whose stamp is there. */
  void renew() throws IOException, SQLException {
    worked = false;
    if (next == FIRST) {
      replace();
    }
    replace();
    worked = true;
  }

  /** Throws if no stamp can be made. It syncs nothing, unless the last try failed. */
  void rehearse() throws IOException, SQLException {
    if (worked) {
      worked = false;
      Files.delete(Files.createFile(file(next)));
      worked = true;
    } else {
      renew();
    }
  }

  private void replace() throws IOException, SQLException {
    if (!Presence.exists(folder, databaseFile)) {
      PrivateFiles.createFolder(folder);
      PrivateFiles.syncName(folder);
    }
    // The same one is tried until it is named, so that none pile up on a full drive.
    Path stamp = file(next);
    try (FileChannel made =
        FileChannel.open(stamp, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      // Only once, since a commit that has failed may yet have stored its times.
      if (!Files.getLastModifiedTime(stamp).equals(LONG_AGO)) {
        Files.setLastModifiedTime(stamp, LONG_AGO);
      }
      made.force(true);
    }
    PrivateFiles.syncName(stamp);
    ByteBuffer row = ByteBuffer.allocate(ROW_BYTES).putLong(next).putLong(madeAtNanos(stamp));
    row.putLong(lineage).putLong(changedAtNanos(stamp));
    database.commit(
        List.of(new Disk.Change(TABLE, ByteString.EMPTY, ByteString.copyFrom(row.array()))),
        Long.MAX_VALUE);
    next = random.nextLong();
    for (Path file : files()) {
      if (!file.equals(stamp)) {
        Files.delete(file);
      }
    }
    PrivateFiles.syncName(stamp);
  }

  private Path file(long name) {
    return folder.resolve(HexFormat.of().toHexDigits(name));
  }

  /** File servers and desktops put entries of their own into any folder. */
  private static boolean isOwn(Path file) {
    return String.valueOf(file.getFileName()).matches("[0-9a-f]{16}");
  }

  private List<Path> files() throws IOException {
    if (!Presence.exists(folder, databaseFile)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(Stamps::isOwn).toList();
    }
  }

  /**
   * No copy keeps either time, so one is enough. A change of owner or mode moves the last change of
   * status, and some kernels' btrfs loses the time of birth in a power cut.
   */
  private static boolean isOriginal(Path stamp, long madeAtNanos, long changedAtNanos)
      throws IOException {
    // Some file systems give the time of writing for it, which a copy does keep.
    boolean hasOwnChange = changedAtNanos != LONG_AGO.to(TimeUnit.NANOSECONDS);
    return madeAtNanos(stamp) == madeAtNanos
        || (hasOwnChange && changedAtNanos(stamp) == changedAtNanos);
  }

  /** The last change of status stands in for a birth that is not kept, or follows the writing. */
  private static long madeAtNanos(Path file) throws IOException {
    BasicFileAttributes times = Files.readAttributes(file, BasicFileAttributes.class);
    FileTime birth = times.creationTime();
    return birth.compareTo(LONG_AGO) > 0 && !birth.equals(times.lastModifiedTime())
        ? birth.to(TimeUnit.NANOSECONDS)
        : changedAtNanos(file);
  }

  private static long changedAtNanos(Path file) throws IOException {
    boolean isUnix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
    return ((FileTime) Files.getAttribute(file, isUnix ? "unix:ctime" : "creationTime"))
        .to(TimeUnit.NANOSECONDS);
  }
}
