package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.model.Piece;
import quarry.wire.FromWorker;
import quarry.wire.Note;
import quarry.wire.ToWorker;

/** The worker's standard streams. When the peer is gone, the process ends. */
final class PeerPipe {
  private final DataInputStream in =
      new DataInputStream(
          new BufferedInputStream(
              new FileInputStream(FileDescriptor.in) {
                // The buffer asks this during a long read, and a confined process may not find out.
                @Override
                public int available() {
                  return 0;
                }
              }));
  private final OutputStream out = new FileOutputStream(FileDescriptor.out);

  /** Fair, so that a report waits for one payload of another step, and not for all of them. */
  private final ReentrantLock writing = new ReentrantLock(true);

  private final AtomicLong readBytes = new AtomicLong();

  /** One thread at a time may read. */
  ToWorker read() {
    try {
      byte[] frame = Frames.read(in);
      readBytes.addAndGet(Integer.BYTES + frame.length);
      return ToWorker.parseFrom(frame);
    } catch (IOException e) {
      throw end();
    }
  }

  /** The bytes that follow the last message. */
  ByteString readBytes(int size) {
    byte[] bytes = new byte[size];
    try {
      in.readFully(bytes);
    } catch (IOException e) {
      throw end();
    }
    readBytes.addAndGet(size);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** The first message. */
  void greet(String confinement) {
    send(FromWorker.newBuilder().setConfinement(confinement).setPipeVersion(Frames.PIPE_VERSION));
  }

  /** What sends the job's notes. */
  Consumer<Note> postOf(ByteString job) {
    return note ->
        send(
            FromWorker.newBuilder()
                .setSaid(FromWorker.Said.newBuilder().setJob(job).setNote(note)));
  }

  void send(FromWorker.Builder message) {
    send(message, null);
  }

  void send(FromWorker.Builder message, @Nullable Piece following) {
    writing.lock();
    try {
      out.write(Frames.of(message.setReadBytes(readBytes.get()).build()));
      if (following != null) {
        following.writeTo(out, Frames.BLOCK_BYTES);
      }
    } catch (IOException e) {
      throw end();
    } finally {
      writing.unlock();
    }
  }

  private static Error end() {
    Runtime.getRuntime().halt(0);
    return new AssertionError("the process has ended");
  }
}
