package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import quarry.model.Hasher;
import quarry.runtime.codec.Codec;
import quarry.runtime.sandbox.support.HashSequence;

/** Lets different tasks draw different identity hash codes, by a digest of each one's bytes. */
final class HashStart implements HashSequence.Start {
  private final Codec codec;
  private Object call = "";
  private byte use;
  private int depth;
  private boolean givesTheResult;

  HashStart(Codec codec) {
    this.codec = codec;
  }

  HashStart of(Object nextCall, byte itsUse, int itsDepth, boolean itGivesTheResult) {
    call = nextCall;
    use = itsUse;
    depth = itsDepth;
    givesTheResult = itGivesTheResult;
    return this;
  }

  @Override
  public int place() {
    ByteString body = Body.rope(call, use, codec).wire();
    return (int) Hasher.of("identity codes").add(depth).add(body).hash().a();
  }

  /** Each depth has only one such run. */
  @Override
  public boolean isUnique() {
    return givesTheResult;
  }
}
