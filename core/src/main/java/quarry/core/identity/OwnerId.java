package quarry.core.identity;

import com.google.protobuf.ByteString;
import quarry.model.Hash;

/** A member's key, which admits their machines. Votes count the {@link Person} who holds it. */
public record OwnerId(Hash key) {
  public static OwnerId from(ByteString bytes) {
    return new OwnerId(Hash.from(bytes));
  }

  public ByteString bytes() {
    return key.bytes();
  }

  // As in Hash: a record's own two are slow without the optimising compiler, which peers lack.
  @Override
  public boolean equals(Object other) {
    return other instanceof OwnerId that && key.equals(that.key);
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
