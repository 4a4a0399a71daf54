package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import quarry.runtime.engine.Language;
import quarry.runtime.sandbox.Rewritten;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.StepThread;
import quarry.warmup.Practice;
import quarry.wire.FromWorker;
import quarry.wire.Rewriting;
import quarry.wire.ToWorker;

/**
 * The process that checks and rewrites jobs' classes for all of a peer's workers, each of which
 * would otherwise load and compile the code that does so. It is confined like them, loads none of a
 * job's classes, and keeps nothing of a job. It ends at any failure, a refusal included, since that
 * might have left something half made. The workers that wait then do the work themselves.
 */
public final class SharedRewriter {
  /** The peer holds an answer in its memory. */
  private static final int MAX_ANSWER_BYTES = 16 << 20;

  private final PeerPipe peer = new PeerPipe();
  private final Map<Long, PipedCode> fetching = new ConcurrentHashMap<>();

  private SharedRewriter() {}

  public static void main(String[] args) throws IOException, Refusal {
    String confinement = ChildStart.confine();
    // The first job finds the code loaded, and the peer knows that it works so confined.
    var _ =
        Rewritten.of(ClassPath.jarOf(Practice.class), ByteBuffer.wrap(Rewritten.termsOf(Map.of())))
            .toBytes();
    new SharedRewriter().serve(confinement);
  }

  private void serve(String confinement) {
    peer.greet(confinement);
    CpuGauge.report(() -> false, cores -> peer.send(FromWorker.newBuilder().setBusyCores(cores)));
    while (true) {
      ToWorker message = peer.read();
      if (message.hasChunk()) {
        ToWorker.Chunk chunk = message.getChunk();
        Objects.requireNonNull(fetching.get(chunk.getProgram())).deliver(chunk.getData());
      } else {
        ToWorker.Define order = message.getDefine();
        PipedCode code = new PipedCode(order, peer::send);
        fetching.put(order.getProgram(), code);
        new StepThread(() -> answer(order, code), "rewriting").start();
      }
    }
  }

  private void answer(ToWorker.Define order, PipedCode code) {
    try {
      byte[] classes = make(order.getRewriting(), code);
      fetching.remove(order.getProgram());
      ByteString data =
          classes.length <= MAX_ANSWER_BYTES
              ? UnsafeByteOperations.unsafeWrap(classes)
              : ByteString.EMPTY;
      peer.send(
          FromWorker.newBuilder()
              .setRewritten(
                  ToWorker.Chunk.newBuilder().setProgram(order.getProgram()).setData(data)));
    } catch (IOException | Refusal e) {
      Runtime.getRuntime().halt(ChildProtocol.SPOILT);
    }
  }

  private static byte[] make(Rewriting order, PipedCode code) throws IOException, Refusal {
    byte[] bytes = order.getBridge().isEmpty() ? code.fetch() : order.getBridge().toByteArray();
    return order.getTranslate()
        ? Language.of(bytes).orElseThrow().translate(bytes).toBytes()
        : Rewritten.of(bytes, order.getLeftOut().asReadOnlyByteBuffer()).toBytes();
  }
}
