package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.util.function.IntSupplier;
import quarry.model.Hasher;
import quarry.runtime.codec.Codec;

/** Lets different tasks draw different identity hash codes, by a digest of each one's bytes. */
final class HashStart implements IntSupplier {
  private final Codec codec;
  private Object call = "";
  private byte use;
  private int depth;

  HashStart(Codec codec) {
    this.codec = codec;
  }

  HashStart of(Object nextCall, byte itsUse, int itsDepth) {
    call = nextCall;
    use = itsUse;
    depth = itsDepth;
    return this;
  }

  @Override
  public int getAsInt() {
    ByteString body = Body.rope(call, use, codec).wire();
    return (int) Hasher.of("identity codes").add(depth).add(body).hash().a();
  }
}
