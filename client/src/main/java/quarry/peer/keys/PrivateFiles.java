package quarry.peer.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import quarry.runtime.codec.ByteOrderMark;

/** Files that only their user may read. On Windows they inherit the user folder's access list. */
public final class PrivateFiles {
  /** Of a file that is being written, or whose writer died. */
  public static final String DRAFT_PREFIX = ".draft";

  static final int MAX_BYTES = 64 << 20;
  private static final long LONGEST_PAUSE_MS = 256;

  private PrivateFiles() {}

  /** Makes the folder if it is missing. One that exists keeps its permissions. */
  public static void createFolder(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      return;
    }
    Files.createDirectories(folder);
    closeToOthers(folder);
  }

  /** Leaves a file or a folder only its owner's permissions. */
  public static void closeToOthers(Path path) throws IOException {
    if (isPosix(path)) {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
      if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
        Files.setPosixFilePermissions(path, permissions);
      }
    }
  }

  /** Replaces the file whole, so that a crash leaves the old text or the new. */
  public static void write(Path file, String text) throws IOException {
    write(file, out -> out.write(text.getBytes(UTF_8)));
  }

  public static void write(Path file, WholeFiles.Content content) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    Path draft =
        DiskWait.get(
            DiskWait.PATIENT,
            file,
            () -> {
              createFolder(folder);
              // A temporary file is born with mode 600.
              return Files.createTempFile(folder, DRAFT_PREFIX, "");
            });
    WholeFiles.replace(file, draft, content);
  }

  /**
   * Windows denies a rename while a reader or a virus scanner has either file open. Its sharing
   * violations have no exception class of their own.
   */
  static void retryWhileDenied(DiskWait.Change change) throws IOException {
    for (long pauseMs = 1; ; pauseMs *= 2) {
      try {
        change.make();
        return;
      } catch (FileSystemException e) {
        if (pauseMs > LONGEST_PAUSE_MS) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMs));
      }
    }
  }

  /** Makes the last {@link #write} of the file outlast a power cut. Windows has no such call. */
  public static void syncName(Path file) throws IOException {
    if (isPosix(file)) {
      DiskWait.run(
          DiskWait.PATIENT,
          file,
          () -> {
            try (FileChannel folder = FileChannel.open(file.toAbsolutePath().resolveSibling(""))) {
              folder.force(true);
            }
          });
    }
  }

  static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  /**
   * The text of a file or a pipe, without a byte order mark. What cannot be decoded becomes U+FFFD,
   * which does no harm in a comment or a greeting.
   */
  public static String read(Path file) throws IOException {
    return read(file, MAX_BYTES);
  }

  static String read(Path file, int maxBytes) throws IOException {
    if (!Presence.exists(file)) {
      throw new IOException("there is no file " + file);
    }
    BasicFileAttributes kind =
        DiskWait.get(
            DiskWait.PATIENT, file, () -> Files.readAttributes(file, BasicFileAttributes.class));
    if (kind.isDirectory()) {
      throw new IOException("there is no file " + file);
    }
    // A pipe may wait for a person.
    byte[] bytes =
        kind.isRegularFile()
            ? DiskWait.get(DiskWait.PATIENT, file, () -> readBytes(file, maxBytes + 1))
            : readPipe(file, maxBytes + 1);
    if (bytes.length > maxBytes) {
      throw new Unintelligible(
          "%s is larger than %d MB, so Quarry did not write it".formatted(file, maxBytes >> 20));
    }
    return decode(bytes, file.toString());
  }

  /** {@code source} names the bytes in a refusal. */
  static String decode(byte[] bytes, String source) throws IOException {
    String text = new String(bytes, ByteOrderMark.charsetOf(bytes));
    if (ByteOrderMark.isMisread(text)) {
      throw new Unintelligible(source + " is damaged or is not UTF-8 text: save it as UTF-8");
    }
    return ByteOrderMark.strip(text);
  }

  /** The start of a file, or all of it. A read that ends early is no end of the file. */
  public static byte[] readBytes(Path file, int maxBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] bytes = Channels.newInputStream(channel).readNBytes(maxBytes);
      if (bytes.length < Math.min(channel.size(), maxBytes)) {
        throw new EOFException("the disk gives only part of " + file);
      }
      return bytes;
    }
  }

  private static byte[] readPipe(Path file, int maxBytes) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return in.readNBytes(maxBytes);
    }
  }
}
