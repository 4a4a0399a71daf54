package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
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
  private record Answer(ToWorker.Fetched message, ByteString bytes) {}

  private final long run;
  private final PeerPipe peer;
  private final PayloadCache cache;
  private final PeerFiles files;
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
  private final BlockingQueue<ToWorker.Stored> names = new LinkedBlockingQueue<>();

  PipedDepot(long run, PeerPipe peer, PayloadCache cache, PeerFiles files) {
    this.files = files;
    this.run = run;
    this.peer = peer;
    this.cache = cache;
  }

  void deliver(ToWorker.Fetched message, ByteString bytes) {
    answers.add(new Answer(message, bytes));
  }

  @Override
  public ByteString read(Payload payload) {
    ByteString bytes = readIfHere(payload);
    if (bytes.size() != payload.getSize()) {
      throw missing();
    }
    return bytes;
  }

  @Override
  public void stream(Payload payload, Sink sink) {
    if (!streamIfHere(payload, sink)) {
      throw missing();
    }
  }

  /** Empty if the peer's disk lacks it. */
  ByteString readIfHere(Payload payload) {
    List<byte[]> whole = new ArrayList<>(1);
    Sink sink =
        (offset, bytes) -> {
          if (whole.isEmpty()) {
            whole.add(new byte[(int) payload.getSize()]);
          }
          bytes.get(whole.getFirst(), offset, bytes.remaining());
        };
    return streamIfHere(payload, sink)
        ? UnsafeByteOperations.unsafeWrap(whole.getFirst())
        : ByteString.EMPTY;
  }

  /** A file that will not do is left to the peer, who judges it, and sends it if it is whole. */
  boolean streamIfHere(Payload payload, Sink sink) {
    if (files.stream(payload, sink)) {
      return true;
    }
    Answer answer = ask(payload, !payload.getUnsplit());
    if (!answer.message().getFile().isEmpty()) {
      files.named(payload, answer.message());
      if (files.stream(payload, sink)) {
        return true;
      }
      answer = ask(payload, false);
    }
    if (!answer.bytes().isEmpty()) {
      sink.take(0, answer.bytes().asReadOnlyByteBuffer());
    }
    return !answer.bytes().isEmpty();
  }

  private Answer ask(Payload payload, boolean inPlace) {
    FromWorker.Fetch.Builder fetch = FromWorker.Fetch.newBuilder().setRun(run).setPayload(payload);
    peer.send(FromWorker.newBuilder().setFetch(fetch.setInPlace(inPlace)));
    try {
      return answers.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new Answer(ToWorker.Fetched.getDefaultInstance(), ByteString.EMPTY);
    }
  }

  private static StepStopped missing() {
    return new StepStopped(
        StepStopped.Reason.CANCELLED, "the task's data is not on this machine's disk");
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
