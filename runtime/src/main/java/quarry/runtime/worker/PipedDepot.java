package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import quarry.model.PayloadHash;
import quarry.model.Piece;
import quarry.runtime.codec.PayloadCache;
import quarry.runtime.engine.Depot;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.FromWorker;
import quarry.wire.Payload;
import quarry.wire.ToWorker;

/** One run's way to the payloads on its peer's disk. The peer answers every request. */
final class PipedDepot implements Depot {
  private final long run;
  private final PeerPipe peer;
  private final PayloadCache cache;
  private final BlockingQueue<ByteString> answers = new LinkedBlockingQueue<>();
  private final BlockingQueue<ToWorker.Stored> names = new LinkedBlockingQueue<>();

  PipedDepot(long run, PeerPipe peer, PayloadCache cache) {
    this.run = run;
    this.peer = peer;
    this.cache = cache;
  }

  void deliver(ByteString bytes) {
    answers.add(bytes);
  }

  @Override
  public ByteString read(Payload payload) {
    ByteString bytes = readIfHere(payload);
    if (bytes.size() != payload.getSize()) {
      throw new StepStopped(
          StepStopped.Reason.CANCELLED, "the task's data is not on this machine's disk");
    }
    return bytes;
  }

  /** Empty if the peer's disk lacks it. */
  ByteString readIfHere(Payload payload) {
    peer.send(
        FromWorker.newBuilder()
            .setFetch(FromWorker.Fetch.newBuilder().setRun(run).setPayload(payload)));
    try {
      return answers.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return ByteString.EMPTY;
    }
  }

  @Override
  public void write(Payload payload, ByteString bytes) {
    peer.send(
        FromWorker.newBuilder().setMade(payload),
        new Piece(Piece.Role.STORED, bytes.size(), () -> bytes, payload));
  }

  @Override
  public void write(Piece piece) {
    // Hashing a small piece takes less time than waiting for the peer to.
    if (piece.hasName() || piece.size <= PayloadHash.CHUNK_BYTES) {
      peer.send(FromWorker.newBuilder().setMade(piece.name()), piece);
      return;
    }
    peer.send(
        FromWorker.newBuilder()
            .setStore(FromWorker.Store.newBuilder().setRun(run).setSize(piece.size)),
        piece);
    try {
      ToWorker.Stored answer = names.take();
      if (answer.hasPayload()) {
        piece.setName(answer.getPayload());
      }
    } catch (InterruptedException e) {
      // The step must end here, or the late answer would name its next piece.
      Thread.currentThread().interrupt();
      throw new StepStopped(StepStopped.Reason.CANCELLED, "the step was cancelled");
    }
  }

  void deliverName(ToWorker.Stored answer) {
    names.add(answer);
  }

  @Override
  public PayloadCache cache() {
    return cache;
  }
}
