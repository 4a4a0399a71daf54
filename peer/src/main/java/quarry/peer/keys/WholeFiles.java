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
import java.util.UUID;

/** Replaces files whole, so that a failure or a crash leaves the old content or the new. */
public final class WholeFiles {
  /** Writes a file's bytes, and leaves the stream open. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private WholeFiles() {}

  /** For a file that the user named. It keeps its permissions, and a link stays a link. */
  public static void write(Path file, Content content) throws IOException {
    boolean exists = Files.exists(file);
    if (exists ? !Files.isRegularFile(file) || isOpenElsewhere(file) : Files.isSymbolicLink(file)) {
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
    Path draft = Files.createFile(target.resolveSibling(".draft" + UUID.randomUUID()));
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

  /** Such a name stands for a descriptor, like that of a script's log. */
  private static boolean isOpenElsewhere(Path file) {
    return file.toString().matches("/dev/std(out|err)|/(dev|proc/[^/]+)/fd/\\d+");
  }

  /** {@code draft} is an empty file in the same folder, and is gone afterwards. */
  static void replace(Path file, Path draft, Content content) throws IOException {
    try {
      try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel));
        content.writeTo(out);
        out.flush();
        channel.force(true);
      }
      PrivateFiles.retryWhileDenied(() -> Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException e) {
      throw naming(file, e);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static IOException naming(Path file, IOException failure) {
    return failure instanceof FileSystemException
        ? failure
        : new IOException("cannot write " + file + ": " + failure.getMessage(), failure);
  }
}
