package quarry.core.members;

import quarry.core.identity.OwnerId;

/**
 * A stretch of the ring of members, from {@code first} up to and including {@code last}. A member's
 * position is a hash of a key that the operator made, so anyone can check it and nobody picks it.
 */
public record Arc(long first, long last) {
  public static final Arc ALL = new Arc(0, -1);

  /** The arc that covers this fraction of the ring. */
  public static Arc of(long first, double fraction) {
    return new Arc(first, fraction >= 1 ? first - 1 : first + 2 * (long) (fraction * 0x1p63));
  }

  public boolean contains(OwnerId owner) {
    return contains(Listing.positionOf(owner));
  }

  boolean contains(long position) {
    return Long.compareUnsigned(position - first, last - first) <= 0;
  }

  boolean wraps() {
    return Long.compareUnsigned(last, first) < 0;
  }
}
