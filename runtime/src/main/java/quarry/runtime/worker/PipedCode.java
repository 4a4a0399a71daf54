package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.FromWorker;
import quarry.wire.Rewriting;
import quarry.wire.ToWorker;

/**
 * Gets a job's code from the peer, for one thread at a time. It asks for one chunk after another,
 * so a large jar never fills the peer's memory or holds up its other steps.
 */
final class PipedCode {
  private final ToWorker.Define definition;
  private final Consumer<FromWorker.Builder> peer;
  private final BlockingQueue<ByteString> chunks = new LinkedBlockingQueue<>();
  private volatile boolean dropped;

  PipedCode(ToWorker.Define definition, Consumer<FromWorker.Builder> peer) {
    this.definition = definition;
    this.peer = peer;
  }

  void deliver(ByteString chunk) {
    chunks.add(chunk);
  }

  /** No more chunks will come. */
  void drop() {
    dropped = true;
    chunks.add(ByteString.EMPTY);
  }

  boolean isDropped() {
    return dropped;
  }

  byte[] fetch() throws IOException {
    byte[] bytes = new byte[definition.getCodeBytes()];
    for (int at = 0, index = 0; at < bytes.length; index++) {
      ByteString chunk = ask(FromWorker.Need.newBuilder().setChunk(index));
      if (chunk.isEmpty() || chunk.size() > bytes.length - at) {
        throw new IOException("the job's code is not on this machine's disk");
      }
      chunk.copyTo(bytes, at);
      at += chunk.size();
    }
    return bytes;
  }

  /** What the {@link SharedRewriter} makes of it, if anything. */
  Optional<ByteBuffer> rewritten(Rewriting.Builder rewriting) {
    ByteString made =
        definition.getHasRewriter()
            ? ask(FromWorker.Need.newBuilder().setRewriting(rewriting))
            : ByteString.EMPTY;
    if (dropped) {
      throw cancellation();
    }
    return made.isEmpty() ? Optional.empty() : Optional.of(made.asReadOnlyByteBuffer());
  }

  private ByteString ask(FromWorker.Need.Builder need) {
    peer.accept(FromWorker.newBuilder().setNeed(need.setProgram(definition.getProgram())));
    try {
      return dropped ? ByteString.EMPTY : chunks.take();
    } catch (InterruptedException e) {
      throw cancellation();
    }
  }

  private static StepStopped cancellation() {
    return new StepStopped(StepStopped.Reason.CANCELLED, "the load was cancelled");
  }
}
