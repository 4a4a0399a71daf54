package quarry.model;

import com.google.protobuf.ByteString;
import quarry.wire.Payload;

/** Gives a payload's bytes, or throws. */
public interface PayloadReader {
  ByteString read(Payload payload);
}
