package quarry.core.identity;

import com.google.protobuf.ByteString;

/**
 * A member, by the name under which the operator invited them. Unlike an {@link OwnerId}, it stays
 * the same when they are revoked and invited again.
 */
public record Person(String name) {
  public ByteString bytes() {
    return ByteString.copyFromUtf8(name);
  }

  @Override
  public String toString() {
    return name;
  }
}
