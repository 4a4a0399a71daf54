package quarry.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import quarry.wire.Payload;

/** Gives a payload's bytes, or throws. */
public interface PayloadReader {
  /** Takes a stretch of a payload. The buffer is good only during the call. */
  interface Sink {
    void take(int offset, ByteBuffer bytes);
  }

  ByteString read(Payload payload);

  /** Gives all of it in stretches of whole chunks, and may give one twice. */
  default void stream(Payload payload, Sink sink) {
    sink.take(0, read(payload).asReadOnlyByteBuffer());
  }
}
