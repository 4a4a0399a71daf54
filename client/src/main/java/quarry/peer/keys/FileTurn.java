package quarry.peer.keys;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** Has threads and processes take turns at a folder. A thread may take a turn within its own. */
final class FileTurn {
  /** A lock on a file keeps out only other processes. */
  private static final Map<Path, ReentrantLock> THREADS = new ConcurrentHashMap<>();

  /** What is done in a turn. */
  interface Work<T> {
    T run() throws IOException;
  }

  private FileTurn() {}

  static <T> T take(Path folder, String lockName, Work<T> work) throws IOException {
    Path file = folder.toRealPath().resolve(lockName);
    ReentrantLock threads = THREADS.computeIfAbsent(file, _ -> new ReentrantLock());
    if (threads.isHeldByCurrentThread()) {
      return work.run();
    }
    threads.lock();
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE);
        var _ = channel.lock()) {
      return work.run();
    } finally {
      threads.unlock();
    }
  }
}
