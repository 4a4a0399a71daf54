package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import quarry.model.PayloadReader;
import quarry.model.Piece;
import quarry.runtime.codec.PayloadCache;
import quarry.wire.Payload;

/**
 * Where a step's payloads come from and go to. One that is missing says nothing about the task, so
 * reading it throws a cancelling {@link quarry.runtime.sandbox.support.StepStopped}.
 */
public interface Depot extends PayloadReader {
  /** Called before the report that names it. */
  void write(Payload payload, ByteString bytes);

  /** The same for a piece of an array. A depot that hashes it anyway may give it its name. */
  default void write(Piece piece) {
    write(piece.name(), piece.bytes());
  }

  /** Is asked before {@link #read}. */
  PayloadCache cache();
}
