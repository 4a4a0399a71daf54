package quarry.core.identity;

import com.google.protobuf.ByteString;
import quarry.model.Hash;

/** A machine, named by its public key. Its address may change. */
public record PeerId(Hash key) {
  public static PeerId from(ByteString bytes) {
    return new PeerId(Hash.from(bytes));
  }

  public ByteString bytes() {
    return key.bytes();
  }

  // As in Hash: a record's own two are slow without the optimising compiler, which peers lack.
  @Override
  public boolean equals(Object other) {
    return other instanceof PeerId that && key.equals(that.key);
  }

  @Override
  public int hashCode() {
    return key.hashCode();
  }

  @Override
  public String toString() {
    return key.toString();
  }
}
