package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.engine.Program;
import quarry.runtime.sandbox.Refusal;
import quarry.wire.FromWorker;
import quarry.wire.ToWorker;

/**
 * A job's code and inputs, loaded by the first step that needs them. It asks for one chunk at a
 * time, so a large input never fills the peer's memory or holds up its other steps.
 */
final class PipedProgram {
  private final ToWorker.Define definition;
  private final Consumer<FromWorker.Builder> peer;
  private final BlockingQueue<ByteString> chunks = new LinkedBlockingQueue<>();
  private volatile boolean dropped;
  private @Nullable Program program;
  private @Nullable Refusal refusal;

  PipedProgram(ToWorker.Define definition, Consumer<FromWorker.Builder> peer) {
    this.definition = definition;
    this.peer = peer;
  }

  void deliver(ByteString chunk) {
    chunks.add(chunk);
  }

  /** Wakes a cancelled step that is still loading, since no more chunks will come. */
  void drop() {
    dropped = true;
    chunks.add(ByteString.EMPTY);
  }

  /** Call it on a step thread. */
  void load() {
    try {
      get();
    } catch (Refusal | IOException | InterruptedException | StackOverflowError e) {
      // The first step meets the same, and reports it.
    }
  }

  synchronized Program get() throws Refusal, IOException, InterruptedException {
    if (refusal != null) {
      throw refusal;
    }
    if (program == null) {
      Map<String, byte[]> inputs = new HashMap<>();
      for (int file = 1; file < definition.getFilesCount(); file++) {
        inputs.put(definition.getFiles(file).getName(), fetch(file));
      }
      try {
        program = Program.load(fetch(0), inputs);
      } catch (Refusal e) {
        refusal = e;
        throw e;
      }
    }
    return program;
  }

  private byte[] fetch(int file) throws IOException, InterruptedException {
    byte[] bytes = new byte[definition.getFiles(file).getSize()];
    FromWorker.Need.Builder need =
        FromWorker.Need.newBuilder().setProgram(definition.getProgram()).setFile(file);
    for (int at = 0, index = 0; at < bytes.length; index++) {
      peer.accept(FromWorker.newBuilder().setNeed(need.setChunk(index)));
      ByteString chunk = dropped ? ByteString.EMPTY : chunks.take();
      if (chunk.isEmpty() || chunk.size() > bytes.length - at) {
        throw new IOException("the job's code or inputs are not on this machine's disk");
      }
      chunk.copyTo(bytes, at);
      at += chunk.size();
    }
    return bytes;
  }
}
