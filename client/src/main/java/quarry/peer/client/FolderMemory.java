package quarry.peer.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.core.client.Answer;
import quarry.core.client.ProfileMemory;
import quarry.model.Hash;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Profile;

/** A profile's memory of ends and names: a folder with one file for each key. */
public final class FolderMemory implements ProfileMemory {
  public static final String FOLDER_NAME = "seen";

  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** More than any record, so a larger file is damaged. */
  private static final long MAX_FILE_BYTES = 64 << 20;

  /** Writes to different keys seldom wait for each other's syncs. */
  private static final int STRIPES = 32;

  /** A lock on a file keeps out only other processes. */
  private static final List<Lock> TURNS =
      Stream.<Lock>generate(ReentrantLock::new).limit(STRIPES).toList();

  private final Path witness;
  private final Path folder;
  private final Executor client;

  FolderMemory(Path profile, Executor client) {
    this.folder = profile.resolve(FOLDER_NAME);
    this.witness = Profile.keyFile(profile);
    this.client = client;
  }

  @Override
  public void read(List<Hash> keys, int maxBytes, Consumer<Answer<Map<Hash, ByteString>>> done) {
    inTime(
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
        () -> {
          Lock turn = TURNS.get(stripeOf(key));
          take(turn);
          try {
            return replace(key, expected, value);
          } finally {
            turn.unlock();
          }
        },
        done);
  }

  /** Gives up before the limit, so that a queue of writes does not count as a disk that hangs. */
  private static void take(Lock turn) throws IOException {
    try {
      if (!turn.tryLock(LIMIT.toMillis() * 3 / 4, TimeUnit.MILLISECONDS)) {
        throw new IOException("earlier writes take too long");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static int stripeOf(Hash key) {
    return Math.floorMod(key.b(), STRIPES);
  }

  private ByteString replace(Hash key, ByteString expected, ByteString value) throws IOException {
    // A profile that is unmounted must not be made anew.
    if (!Presence.exists(folder, witness)) {
      PrivateFiles.createFolder(folder);
    }
    try (FileChannel lock =
            FileChannel.open(folder.resolve("lock-" + stripeOf(key)), CREATE, WRITE);
        var _ = lock.lock()) {
      ByteString present = read(key, Integer.MAX_VALUE);
      if (!present.equals(expected)) {
        return present;
      }
      PrivateFiles.write(fileOf(key), value::writeTo);
      PrivateFiles.syncName(fileOf(key));
      return value;
    }
  }

  private ByteString read(Hash key, int maxBytes) throws IOException {
    if (!Presence.exists(fileOf(key), witness) || Files.size(fileOf(key)) > MAX_FILE_BYTES) {
      return ByteString.EMPTY;
    }
    return ByteString.copyFrom(PrivateFiles.readBytes(fileOf(key), maxBytes));
  }

  private Path fileOf(Hash key) {
    return folder.resolve(key.hex() + ".1");
  }

  /** Work that is late still goes on, so a slow disk remembers in the end. */
  private <T> void inTime(DiskWait.Call<T> work, Consumer<Answer<T>> done) {
    Thread.startVirtualThread(() -> {
      Answer<T> answer = answerOf(work);
      client.execute(() -> done.accept(answer));
    });
  }

  private <T> Answer<T> answerOf(DiskWait.Call<T> work) {
    try {
      return new Answer.Got<>(DiskWait.get(LIMIT, folder, work));
    } catch (IOException e) {
      return new Answer.Unknown<>(
          "cannot use what this profile remembers in " + folder + ": " + e.getMessage());
    }
  }
}
