package quarry.core.members;

/**
 * A stretch of the ring of members, from {@code first} up to and including {@code last}. A member's
 * position is a hash of a key that the operator made, so anyone can check it and nobody picks it.
 */
record Arc(long first, long last) {
  boolean contains(long position) {
    return Long.compareUnsigned(position - first, last - first) <= 0;
  }

  boolean wraps() {
    return Long.compareUnsigned(last, first) < 0;
  }
}
