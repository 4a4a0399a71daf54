package quarry.runtime.inputs;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.model.Hash;
import quarry.model.PayloadReader;
import quarry.model.inputs.InputData;
import quarry.wire.InputRange;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/** Gives the payloads of a job's inputs. A read waits until its bytes have come. */
public interface ChunkSource extends PayloadReader {
  /** Whether {@link #stream} is about as quick as a copy, so that a cache would gain nothing. */
  default boolean streamsInPlace() {
    return false;
  }

  /** These will be read soon, in this order. */
  default void prefetch(List<Payload> chunks) {}

  /** The range's bytes, or else those of its whole chunk. */
  default ByteString readRange(InputRange range) {
    return read(range.getChunk());
  }

  /** As {@link InputData#resultOf}. */
  default Outcome resultOf(Hash job) {
    return InputData.notAtHand(job);
  }
}
