package quarry.peer.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.Presence;

/** Keeps a second peer out of a data folder. The system frees the lock if the process dies. */
public final class FolderLock implements AutoCloseable {
  public static final String FILE_NAME = "peer.lock";

  /** On POSIX, closing any channel to a file drops all of the process's locks on it. */
  private static final Set<Path> HELD_HERE = ConcurrentHashMap.newKeySet();

  private static final int ATTEMPTS = 100;
  private static final long RETRY_NANOS = 20_000_000;

  private final Path file;
  private final FileChannel channel;

  private FolderLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Null if a peer is running there. */
  static @Nullable FolderLock tryAcquire(Path folder) throws IOException {
    return tryAcquire(folder, FILE_NAME);
  }

  private static @Nullable FolderLock tryAcquire(Path folder, String name) throws IOException {
    Path file = folder.toRealPath().resolve(name);
    if (!HELD_HERE.add(file)) {
      return null;
    }
    FolderLock lock = null;
    try {
      FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      try {
        lock = channel.tryLock() == null ? null : new FolderLock(file, channel);
      } finally {
        if (lock == null) {
          channel.close();
        }
      }
      return lock;
    } finally {
      if (lock == null) {
        HELD_HERE.remove(file);
      }
    }
  }

  /** Whether a peer is running there. */
  public static boolean isHeld(Path folder) {
    return isHeld(folder, FILE_NAME);
  }

  /** Whether a process has the folder's lock of that name. */
  public static boolean isHeld(Path folder, String name) {
    try {
      if (!Presence.exists(folder.resolve(name))) {
        return false;
      }
      return DiskWait.get(
          DiskWait.PATIENT,
          folder,
          () -> {
            try (FolderLock lock = tryAcquire(folder, name)) {
              return lock == null;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Waits a moment for the lock, since {@link #isHeld} takes it for an instant, and a killed peer
   * has it for a little longer than it seems to live.
   */
  public static FolderLock acquire(Path folder) throws IOException {
    return acquire(folder, FILE_NAME, "a peer is already running in " + folder);
  }

  /** The same for another use of the folder, which has a lock file of its own. */
  public static FolderLock acquire(Path folder, String name, String refusal) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      FolderLock lock = tryAcquire(folder, name);
      if (lock != null) {
        return lock;
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
    throw new IOException(refusal);
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      HELD_HERE.remove(file);
    }
  }
}
