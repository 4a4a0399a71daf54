package quarry.runtime.inputs;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.wire.Payload;

/** What a process keeps of all jobs' inputs. Every entry follows from its key. For any thread. */
public final class InputCache {
  /** The inputs of a job with no more than this can all stay here as whole files. */
  static final long WHOLE_FILES_BYTES = 257L << 20;

  private static final long PARTS_BYTES = 24 << 20;
  private static final long MAX_CHECKED_CHUNKS = 8192;
  private static final long ENTRY_BYTES = 256;
  private static final long MAX_REMEMBERED_FILES = 4096;

  private record FileKey(Payload root, String name) {}

  /** A whole file. All its readers fill it with the same bytes, so none waits for another. */
  static final class WholeFile {
    final byte[] bytes;
    final AtomicInteger filled = new AtomicInteger();

    private WholeFile(int size) {
      bytes = new byte[size];
    }
  }

  private final Bounded<Boolean> checked = new Bounded<>(MAX_CHECKED_CHUNKS * ENTRY_BYTES);
  private final Bounded<Object> parts = new Bounded<>(PARTS_BYTES);
  private final Bounded<WeakReference<WholeFile>> readOnce =
      new Bounded<>(MAX_REMEMBERED_FILES * ENTRY_BYTES);
  private final Bounded<WholeFile> readAgain =
      new Bounded<>(Math.min(WHOLE_FILES_BYTES, Runtime.getRuntime().maxMemory() / 3));

  /** A chunk or a parsed page. Keys of different types never give one another's values. */
  @SuppressWarnings("unchecked")
  <T> T part(Object key, long bytes, Supplier<T> load) {
    T part = (T) parts.get(key);
    if (part == null) {
      part = load.get();
      parts.put(key, part, bytes);
    }
    return part;
  }

  @Nullable ByteString bytes(Object key) {
    return (ByteString) parts.get(key);
  }

  ByteString keep(Object key, ByteString bytes) {
    parts.put(key, bytes, bytes.size());
    return bytes;
  }

  /** Runs the check unless it has lately passed under that key. */
  void checkOnce(Object key, Runnable check) {
    if (checked.get(key) == null) {
      check.run();
      checked.put(key, true, 0);
    }
  }

  /** A file that only one task reads is left to the collector, and one that is read again stays. */
  synchronized WholeFile wholeFile(Payload root, String name, int size) {
    FileKey key = new FileKey(root, name);
    WholeFile file = readAgain.get(key);
    if (file != null) {
      return file;
    }
    WeakReference<WholeFile> earlier = readOnce.get(key);
    file = earlier == null ? null : earlier.get();
    if (file == null) {
      file = new WholeFile(size);
      readOnce.put(key, new WeakReference<>(file), 0);
    }
    if (earlier != null) {
      readAgain.put(key, file, size);
    }
    return file;
  }

  /** Leaves the files under that root to the collector, since their job has gone. */
  public void release(Payload root) {
    readAgain.removeIf(key -> ((FileKey) key).root.equals(root));
  }

  /** Drops the least recently used entries, by their sizes. */
  private static final class Bounded<V> {
    private record Sized<V>(V value, long bytes) {}

    private final LinkedHashMap<Object, Sized<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long freeBytes;

    Bounded(long roomBytes) {
      freeBytes = roomBytes;
    }

    synchronized @Nullable V get(Object key) {
      Sized<V> entry = entries.get(key);
      return entry == null ? null : entry.value();
    }

    synchronized void removeIf(Predicate<Object> isDropped) {
      for (Object key : entries.keySet().stream().filter(isDropped).toList()) {
        freeBytes += Objects.requireNonNull(entries.remove(key)).bytes();
      }
    }

    synchronized void put(Object key, V value, long bytes) {
      if (entries.putIfAbsent(key, new Sized<>(value, bytes + ENTRY_BYTES)) == null) {
        freeBytes -= bytes + ENTRY_BYTES;
      }
      while (freeBytes < 0) {
        freeBytes += entries.pollFirstEntry().getValue().bytes();
      }
    }
  }
}
