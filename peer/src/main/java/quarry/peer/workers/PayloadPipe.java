package quarry.peer.workers;

import com.google.protobuf.UnsafeByteOperations;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.model.Named;
import quarry.model.Piece;
import quarry.peer.disk.PayloadFiles;
import quarry.runtime.worker.Frames;
import quarry.wire.FromWorker;
import quarry.wire.Payload;
import quarry.wire.StepReport;
import quarry.wire.ToWorker;

/**
 * Passes payloads between a worker's pipes and the disk, a block at a time and never on the peer's
 * thread.
 */
final class PayloadPipe {
  private final PayloadFiles files;
  private final Outbox outbox;
  private String lastFailure = "they were dropped to make room";

  PayloadPipe(PayloadFiles files, Outbox outbox) {
    this.files = files;
    this.outbox = outbox;
  }

  Path folder() {
    return files.folder();
  }

  /** Takes in the bytes that follow. They are stored under their true name. */
  Optional<Payload> store(Payload made, DataInputStream in) throws IOException {
    Following bytes = new Following(in, sizeOf(made));
    try {
      return Optional.of(files.write(bytes, made.getSize()));
    } catch (IOException e) {
      lastFailure = String.valueOf(e.getMessage());
      bytes.drain();
      return Optional.empty();
    }
  }

  void storeAndName(FromWorker.Store store, DataInputStream in) throws IOException {
    ToWorker.Stored.Builder answer = ToWorker.Stored.newBuilder().setRun(store.getRun());
    store(Payload.newBuilder().setSize(store.getSize()).build(), in).ifPresent(answer::setPayload);
    outbox.send(ToWorker.newBuilder().setStored(answer).build());
  }

  /** The report, or trouble if the disk lacks what it names. */
  StepReport backed(StepReport report) {
    return Named.by(report).stream().allMatch(files::has)
        ? report
        : StepReport.newBuilder()
            .setTrouble("this machine's disk did not keep the step's data: " + lastFailure)
            .build();
  }

  void serve(FromWorker.Fetch fetch) throws IOException {
    int size = sizeOf(fetch.getPayload());
    ToWorker.Fetched.Builder answer = ToWorker.Fetched.newBuilder().setRun(fetch.getRun());
    PayloadFiles.Location location = fetch.getInPlace() ? files.locate(fetch.getPayload()) : null;
    if (location != null) {
      answer.setFile(String.valueOf(location.file().getFileName()));
      answer.addAllChecksums(location.checksum().ofChunks());
      outbox.send(ToWorker.newBuilder().setFetched(answer).build());
      return;
    }
    FileChannel file;
    try {
      file = files.open(fetch.getPayload());
    } catch (IOException missing) {
      outbox.send(ToWorker.newBuilder().setFetched(answer).build());
      return;
    }
    ToWorker message = ToWorker.newBuilder().setFetched(answer.setSize(size)).build();
    outbox.send(message, size, out -> copy(file, size, out));
  }

  void sendChunk(long program, @Nullable Payload chunk) {
    ToWorker.Chunk.Builder answer = ToWorker.Chunk.newBuilder().setProgram(program);
    try {
      if (chunk != null) {
        ByteBuffer bytes = ByteBuffer.allocate((int) chunk.getSize());
        files.read(chunk, 0, bytes);
        answer.setData(UnsafeByteOperations.unsafeWrap(bytes.array()));
      }
    } catch (IOException missing) {
      // The empty answer says so.
    }
    outbox.send(ToWorker.newBuilder().setChunk(answer).build());
  }

  private static void copy(FileChannel file, int size, OutputStream out) throws IOException {
    try (file) {
      ByteBuffer block = ByteBuffer.allocate(Math.min(size, Frames.BLOCK_BYTES));
      for (int left = size; left > 0; left -= block.position()) {
        if (file.read(block.clear().limit(Math.min(left, block.capacity()))) < 0) {
          throw new IOException("a payload's file ends early");
        }
        out.write(block.array(), 0, block.position());
      }
    }
  }

  private static int sizeOf(Payload payload) throws IOException {
    if (payload.getSize() <= 0 || payload.getSize() > Piece.MAX_BYTES) {
      throw new IOException("the worker names a payload of " + payload.getSize() + " bytes");
    }
    return (int) payload.getSize();
  }

  /** So many bytes of the pipe, which are all taken whatever the disk does. */
  private static final class Following implements ReadableByteChannel {
    private final DataInputStream in;
    private final byte[] block;
    private int left;

    Following(DataInputStream in, int size) {
      this.in = in;
      block = new byte[Math.min(size, Frames.BLOCK_BYTES)];
      left = size;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      int size = take(into.remaining());
      into.put(block, 0, size);
      return size > 0 ? size : -1;
    }

    void drain() throws IOException {
      while (left > 0) {
        take(left);
      }
    }

    private int take(int most) throws IOException {
      int size = Math.min(most, Math.min(left, block.length));
      in.readFully(block, 0, size);
      left -= size;
      return size;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
