package quarry.runtime.worker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import quarry.model.Checksum;
import quarry.model.PayloadHash;
import quarry.model.PayloadReader;
import quarry.wire.Payload;
import quarry.wire.ToWorker;

/**
 * Reads payloads straight from the files that the peer has named, for any thread. A chunk is passed
 * on only once it matches its checksum, so a file that has rotted, moved or gone is just not read.
 */
public final class PeerFiles {
  private static final int MAX_NAMED = 8192;

  private final Path folder;
  private final LinkedHashMap<Payload, ToWorker.Fetched> named =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Queue<ByteBuffer> buffers = new ConcurrentLinkedQueue<>();

  PeerFiles(Path folder) {
    this.folder = folder;
  }

  synchronized void named(Payload payload, ToWorker.Fetched answer) {
    named.put(payload, answer);
    if (named.size() > MAX_NAMED) {
      named.pollFirstEntry();
    }
  }

  /** Says whether the sink got all of it. */
  boolean stream(Payload payload, PayloadReader.Sink sink) {
    ToWorker.Fetched file = find(payload);
    if (file == null) {
      return false;
    }
    ByteBuffer spare = buffers.poll();
    ByteBuffer chunk = spare != null ? spare : ByteBuffer.allocateDirect(PayloadHash.CHUNK_BYTES);
    try (FileChannel in = FileChannel.open(folder.resolve(file.getFile()))) {
      for (int at = 0; at < payload.getSize(); at += chunk.capacity()) {
        chunk.clear().limit((int) Math.min(chunk.capacity(), payload.getSize() - at));
        while (chunk.hasRemaining() && in.read(chunk) >= 0) {}
        if (chunk.hasRemaining()
            || Checksum.of(chunk.flip()) != file.getChecksums(at / chunk.capacity())) {
          return false;
        }
        sink.take(at, chunk);
      }
      return true;
    } catch (IOException unreadable) {
      return false;
    } finally {
      buffers.add(chunk);
    }
  }

  private synchronized ToWorker.@Nullable Fetched find(Payload payload) {
    return named.get(payload);
  }
}
