package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import quarry.runtime.codec.PayloadCache;
import quarry.runtime.engine.Depot;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.FromWorker;
import quarry.wire.Payload;

/** One run's way to the payloads on its peer's disk. The peer answers every request. */
final class PipedDepot implements Depot {
  private final long run;
  private final PeerPipe peer;
  private final PayloadCache cache;
  private final BlockingQueue<ByteString> answers = new LinkedBlockingQueue<>();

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
    peer.send(FromWorker.newBuilder().setMade(payload), bytes);
  }

  @Override
  public PayloadCache cache() {
    return cache;
  }
}
