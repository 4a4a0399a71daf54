package quarry.peer.keys;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.UUID;

/** Replaces files whole, so that a failure or a crash leaves the old content or the new. */
public final class WholeFiles {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final long SLOW_BYTES_PER_S = 1 << 20;

  /** Writes a file's bytes, and leaves the stream open. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private WholeFiles() {}

  /** For a file that the user named. It keeps its permissions, and a link stays a link. */
  public static void write(Path file, Content content) throws IOException {
    boolean exists = Presence.exists(file);
    if (exists ? !isReplaceable(file) : Files.isSymbolicLink(file)) {
      // A pipe, a device or a link to no file has nothing to lose, and must not be replaced.
      try (OutputStream out = Files.newOutputStream(file, CREATE, APPEND)) {
        content.writeTo(out);
      } catch (IOException e) {
        throw naming(file, e);
      }
      return;
    }
    if (exists && !Files.isWritable(file)) {
      throw new AccessDeniedException(file.toString());
    }
    Path target = exists ? file.toRealPath() : file.toAbsolutePath();
    Path draft = target.resolveSibling(".draft" + UUID.randomUUID());
    DiskWait.run(DiskWait.PATIENT, file, () -> Files.createFile(draft));
    replace(
        target,
        draft,
        out -> {
          if (exists && PrivateFiles.isPosix(target)) {
            Files.setPosixFilePermissions(draft, Files.getPosixFilePermissions(target));
          }
          content.writeTo(out);
        });
  }

  /** Whether {@link #write} would replace a file that exists, and not add to it. */
  public static boolean isReplaceable(Path file) throws IOException {
    return isRegular(file) && !isOpenElsewhere(file);
  }

  private static boolean isRegular(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).isRegularFile();
  }

  /** Such a name stands for a descriptor, like that of a script's log. */
  private static boolean isOpenElsewhere(Path file) {
    return file.toString().matches("/dev/std(out|err)|/(dev|proc/[^/]+)/fd/\\d+");
  }

  /**
   * {@code draft} is an empty file in the same folder, and is gone afterwards. Each call to the
   * disk has a limit of its own, so a write that was given up goes no further, and replaces
   * nothing.
   */
  static void replace(Path file, Path draft, Content content) throws IOException {
    try {
      FileChannel channel = DiskWait.get(DiskWait.PATIENT, file, () -> open(draft));
      try {
        LimitedOutput limited = new LimitedOutput(file, Channels.newOutputStream(channel));
        OutputStream out = new BufferedOutputStream(limited, BUFFER_BYTES);
        content.writeTo(out);
        out.flush();
        Duration limit = DiskWait.PATIENT.plusSeconds(limited.written / SLOW_BYTES_PER_S);
        DiskWait.run(limit, file, () -> channel.force(true));
      } catch (DiskWait.Overdue e) {
        // Closing waits for the call that hangs.
        e.whenOver(() -> discard(channel, draft));
        throw e;
      } catch (IOException | RuntimeException | Error e) {
        discard(channel, draft);
        throw e;
      }
      DiskWait.run(DiskWait.PATIENT, file, () -> commit(channel, draft, file));
    } catch (IOException e) {
      throw naming(file, e);
    }
  }

  private static FileChannel open(Path draft) throws IOException {
    try {
      return FileChannel.open(draft, StandardOpenOption.WRITE);
    } catch (IOException e) {
      boolean _ = draft.toFile().delete();
      throw e;
    }
  }

  private static void commit(FileChannel channel, Path draft, Path file) throws IOException {
    try {
      channel.close();
      PrivateFiles.retryWhileDenied(() -> Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException e) {
      discard(channel, draft);
      throw e;
    }
  }

  private static void discard(FileChannel channel, Path draft) {
    try {
      channel.close();
    } catch (IOException e) {
      // The caller reports the first failure.
    }
    boolean _ = draft.toFile().delete();
  }

  private static final class LimitedOutput extends OutputStream {
    private final Path file;
    private final OutputStream out;
    private long written;

    LimitedOutput(Path file, OutputStream out) {
      this.file = file;
      this.out = out;
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int count) throws IOException {
      Duration limit = DiskWait.PATIENT.plusSeconds(count / SLOW_BYTES_PER_S);
      DiskWait.run(limit, file, () -> out.write(bytes, from, count));
      written += count;
    }
  }

  private static IOException naming(Path file, IOException failure) {
    return failure instanceof FileSystemException || failure instanceof DiskWait.Overdue
        ? failure
        : new IOException("cannot write " + file + ": " + failure.getMessage(), failure);
  }
}
