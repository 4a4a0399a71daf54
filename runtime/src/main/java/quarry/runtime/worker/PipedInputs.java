package quarry.runtime.worker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Named;
import quarry.runtime.inputs.ChunkSource;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.FromWorker;
import quarry.wire.InputRange;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/**
 * One run's way to its job's inputs. A chunk that the peer cannot get is never an answer: the peer
 * then cancels the run.
 */
final class PipedInputs implements ChunkSource {
  private final long run;
  private final PeerPipe peer;
  private final PipedDepot depot;
  private final Leash leash;

  /** The range that was awaited, or nothing if its whole chunk is on the disk. */
  private volatile @Nullable ByteString arrived;

  PipedInputs(long run, PeerPipe peer, PipedDepot depot, Leash leash) {
    this.run = run;
    this.peer = peer;
    this.depot = depot;
    this.leash = leash;
  }

  void arrived(ByteString range) {
    arrived = range;
    leash.wake();
  }

  @Override
  public ByteString read(Payload chunk) {
    return readRange(InputRange.newBuilder().setChunk(chunk).build());
  }

  @Override
  public ByteString readRange(InputRange range) {
    try {
      return fetch(range);
    } catch (StepStopped stop) {
      throw JobInputs.uncatchable(stop);
    }
  }

  @Override
  public Outcome resultOf(Hash job) {
    try {
      ByteString end = await(InputRange.newBuilder().setResultOf(job.bytes()).build());
      return Named.readInto(Outcome.parseFrom(end), this);
    } catch (StepStopped stop) {
      throw JobInputs.uncatchable(stop);
    } catch (InvalidProtocolBufferException e) {
      throw JobInputs.uncatchable(new StepStopped(StepStopped.Reason.CANCELLED, e.toString()));
    }
  }

  /** As {@link #readRange}, outside job code. */
  ByteString fetch(InputRange range) {
    while (true) {
      // A long read has no other checkpoint.
      leash.heed();
      ByteString bytes = depot.readIfHere(range.getChunk());
      if (!bytes.isEmpty()) {
        return bytes;
      }
      ByteString given = await(range);
      if (!given.isEmpty()) {
        return given;
      }
    }
  }

  @Override
  public boolean streamsInPlace() {
    return true;
  }

  @Override
  public void stream(Payload chunk, Sink sink) {
    try {
      for (leash.heed(); !depot.streamIfHere(chunk, sink); leash.heed()) {
        var _ = await(InputRange.newBuilder().setChunk(chunk).build());
      }
    } catch (StepStopped stop) {
      throw JobInputs.uncatchable(stop);
    }
  }

  private ByteString await(InputRange range) {
    arrived = null;
    want(FromWorker.Want.newBuilder().setAwaited(range));
    leash.await(() -> arrived != null);
    return requireNonNull(arrived);
  }

  @Override
  public void prefetch(List<Payload> chunks) {
    want(FromWorker.Want.newBuilder().addAllChunks(chunks));
  }

  private void want(FromWorker.Want.Builder want) {
    peer.send(FromWorker.newBuilder().setWant(want.setRun(run)));
  }
}
