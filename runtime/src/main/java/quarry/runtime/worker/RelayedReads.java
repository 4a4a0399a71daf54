package quarry.runtime.worker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.runtime.inputs.ChunkSource;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.InputRange;
import quarry.wire.Payload;

/**
 * The initialisers' way to the job's inputs. Each run that waits for them makes their reads as its
 * own, so the peer knows that none of those runs needs a core meanwhile.
 */
final class RelayedReads implements ChunkSource {
  private static final class Read {
    final Payload chunk;
    final List<Payload> ahead;
    final Leash reader;
    volatile @Nullable ByteString bytes;

    Read(Payload chunk, List<Payload> ahead, Leash reader) {
      this.chunk = chunk;
      this.ahead = ahead;
      this.reader = reader;
    }
  }

  private final Supplier<Leash> leash;
  private final Runnable wakeRuns;
  private volatile @Nullable Read latest;
  private List<Payload> ahead = List.of();

  RelayedReads(Supplier<Leash> leash, Runnable wakeRuns) {
    this.leash = leash;
    this.wakeRuns = wakeRuns;
  }

  @Override
  public void prefetch(List<Payload> chunks) {
    ahead = chunks;
  }

  @Override
  public ByteString read(Payload chunk) {
    Read read = new Read(chunk, ahead, leash.get());
    ahead = List.of();
    latest = read;
    wakeRuns.run();
    try {
      read.reader.await(() -> read.bytes != null);
    } catch (StepStopped stop) {
      throw JobInputs.uncatchable(stop);
    } finally {
      latest = null;
    }
    return requireNonNull(read.bytes);
  }

  boolean isWaiting() {
    Read read = latest;
    return read != null && read.bytes == null;
  }

  /** On a waiting run's thread. */
  void relay(PipedInputs source) {
    Read read = latest;
    if (read != null && read.bytes == null) {
      if (!read.ahead.isEmpty()) {
        source.prefetch(read.ahead);
      }
      read.bytes = source.fetch(InputRange.newBuilder().setChunk(read.chunk).build());
      read.reader.wake();
    }
  }
}
