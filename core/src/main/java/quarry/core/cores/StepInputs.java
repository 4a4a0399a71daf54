package quarry.core.cores;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.inputs.BlockTree;
import quarry.wire.InputRange;
import quarry.wire.Payload;

/**
 * Fetches the chunks that one running step reads. A step that has to wait keeps its state in the
 * worker, and gives up its slot.
 */
final class StepInputs implements Workers.InputSupply {
  /** A shorter wait is not worth starting another step for. */
  private static final long BRIEF_MS = 5;

  /** A worker asks for half a window at a time, so older ones have been read. */
  private static final int MAX_PREFETCHES = 4;

  /** A disk that loses a chunk so often between its arrival and its reading will not keep it. */
  private static final int MAX_REPEATS = 3;

  /** Each range costs a round trip, so a step that reads more often than this gets whole chunks. */
  private static final long RAN_MS_PER_RANGE = 20;

  private static final int FIRST_RANGES = 4;

  /** The scheduler's side. Each call ends an event. */
  interface Listener {
    void waits(boolean waits);

    /** For how long the step has had a core. This ends no event. */
    long ranMs();

    /** The step cannot go on here. That is never its outcome. */
    void lacks(String trouble);
  }

  private final Env env;
  private final Payloads payloads;
  private final InputFetcher fetcher;
  private final Hash job;
  private final List<PeerId> readers;
  private final Listener listener;
  private final Deque<Payloads.Hold> prefetches = new ArrayDeque<>(0);
  private Payloads.Hold awaited = () -> {};
  private Clock.Timer brief = () -> {};
  private @Nullable Payload last;
  private int repeats;
  private int ranges;
  private boolean closed;

  StepInputs(
      Env env,
      Payloads payloads,
      InputFetcher fetcher,
      Hash job,
      List<PeerId> readers,
      Listener listener) {
    this.readers = readers;
    this.fetcher = fetcher;
    this.env = env;
    this.payloads = payloads;
    this.job = job;
    this.listener = listener;
  }

  @Override
  public void prefetch(List<Payload> chunks) {
    if (!closed && payloads.missingBytes(chunks) > 0) {
      prefetches.add(fetcher.fetch(job, chunks, readers, _ -> {}));
      if (prefetches.size() > MAX_PREFETCHES) {
        prefetches.remove().release();
      }
    }
  }

  @Override
  public void await(InputRange range, Consumer<ByteString> arrived) {
    if (closed) {
      return;
    }
    brief.cancel();
    brief = env.clock().after(BRIEF_MS, () -> listener.waits(true));
    Runnable whole = () -> awaitChunk(range.getChunk(), arrived);
    if (range.getResultOf().size() == Hash.BYTES) {
      awaitResult(Hash.from(range.getResultOf()), arrived);
    } else if (BlockTree.isSound(range)
        && range.getSize() <= InputFetcher.MAX_RANGE_BYTES
        && ranges < FIRST_RANGES + listener.ranMs() / RAN_MS_PER_RANGE) {
      ranges++;
      awaited.release();
      awaited =
          fetcher.fetchRange(
              job,
              range,
              readers,
              bytes -> {
                if (bytes.isEmpty()) {
                  whole.run();
                } else {
                  goOn(arrived, bytes);
                }
              });
    } else {
      whole.run();
    }
  }

  private void goOn(Consumer<ByteString> arrived, ByteString range) {
    brief.cancel();
    arrived.accept(range);
    listener.waits(false);
  }

  private void awaitResult(Hash other, Consumer<ByteString> arrived) {
    Payloads.Hold before = awaited;
    awaited =
        fetcher.fetchResult(
            other,
            outcome -> {
              if (outcome.isEmpty()) {
                listener.lacks("no peer in reach serves the result of job " + other);
              } else {
                goOn(arrived, outcome);
              }
            });
    before.release();
  }

  private void awaitChunk(Payload chunk, Consumer<ByteString> arrived) {
    repeats = chunk.equals(last) ? repeats + 1 : 0;
    last = chunk;
    Payloads.Hold before = awaited;
    awaited = fetcher.fetch(job, List.of(chunk), readers, fetched -> ended(fetched, arrived));
    before.release();
  }

  void close() {
    closed = true;
    brief.cancel();
    awaited.release();
    prefetches.forEach(Payloads.Hold::release);
  }

  private void ended(Payloads.Fetched fetched, Consumer<ByteString> arrived) {
    if (repeats == MAX_REPEATS || payloads.lackedRoomFor(fetched.missing())) {
      listener.lacks("this machine's disk does not keep the job's inputs");
    } else if (fetched.missing().isEmpty()) {
      goOn(arrived, ByteString.EMPTY);
    } else {
      listener.lacks("no peer in reach serves a part of the job's inputs");
    }
  }
}
