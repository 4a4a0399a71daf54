package quarry.peer.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quarry.core.client.Answer;
import quarry.core.client.Memory;
import quarry.model.Hash;
import quarry.peer.keys.PrivateFiles;

/** A profile's memory of ends and names: a folder with one file for each key. */
public final class FolderMemory implements Memory {
  public static final String FOLDER_NAME = "seen";

  private static final long LIMIT_MS = 2_000;
  private static final int MAX_WAITING = 4_096;

  /** One thread for the process, which may not take a file's lock twice. */
  private static final Executor WRITER = threads(1);

  private static final Executor READERS = threads(4);

  private final Path folder;
  private final Executor client;

  FolderMemory(Path profile, Executor client) {
    this.folder = profile.resolve(FOLDER_NAME);
    this.client = client;
  }

  @Override
  public void read(List<Hash> keys, int maxBytes, Consumer<Answer<Map<Hash, ByteString>>> done) {
    inTime(
        READERS,
        () -> {
          Map<Hash, ByteString> values = new HashMap<>();
          for (Hash key : keys) {
            ByteString value = read(key, maxBytes);
            if (!value.isEmpty()) {
              values.put(key, value);
            }
          }
          return values;
        },
        done);
  }

  @Override
  public void compareAndSet(
      Hash key, ByteString expected, ByteString value, Consumer<Answer<ByteString>> done) {
    inTime(
        WRITER,
        () -> {
          PrivateFiles.createFolder(folder);
          try (FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
              var _ = lock.lock()) {
            ByteString present = read(key, Integer.MAX_VALUE);
            if (!present.equals(expected)) {
              return present;
            }
            PrivateFiles.write(fileOf(key), value::writeTo);
            PrivateFiles.syncName(fileOf(key));
            return value;
          }
        },
        done);
  }

  private ByteString read(Hash key, int maxBytes) throws IOException {
    try (InputStream in = Files.newInputStream(fileOf(key))) {
      return ByteString.copyFrom(in.readNBytes(maxBytes));
    } catch (NoSuchFileException absent) {
      return ByteString.EMPTY;
    }
  }

  private Path fileOf(Hash key) {
    return folder.resolve(key.hex() + ".1");
  }

  /** Work that is late still goes on, so a slow disk remembers in the end. */
  private <T> void inTime(Executor threads, Callable<T> work, Consumer<Answer<T>> done) {
    String trouble = "this profile's folder " + folder;
    CompletableFuture<Answer<T>> answer = new CompletableFuture<>();
    var _ =
        answer
            .completeOnTimeout(
                new Answer.Unknown<>(trouble + " does not answer"), LIMIT_MS, TimeUnit.MILLISECONDS)
            .thenAccept(it -> client.execute(() -> done.accept(it)));
    threads.execute(() -> {
      try {
        answer.complete(new Answer.Got<>(work.call()));
      } catch (Exception e) {
        answer.complete(new Answer.Unknown<>(trouble + " cannot be used: " + e));
      }
    });
  }

  private static Executor threads(int count) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            count,
            count,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().daemon().name("quarry-memory").factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
