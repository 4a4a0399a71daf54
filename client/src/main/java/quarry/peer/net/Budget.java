package quarry.peer.net;

import org.jspecify.annotations.Nullable;

/** A cap on bytes held in memory, which may be a part of a larger cap. */
final class Budget {
  private final @Nullable Budget parent;
  private final long limitBytes;
  private long usedBytes;

  Budget(long limitBytes) {
    this(null, limitBytes);
  }

  private Budget(@Nullable Budget parent, long limitBytes) {
    this.parent = parent;
    this.limitBytes = limitBytes;
  }

  Budget part(long limitBytes) {
    return new Budget(this, limitBytes);
  }

  /** Takes all the bytes or none. */
  boolean take(long bytes) {
    if (usedBytes + bytes > limitBytes || (parent != null && !parent.take(bytes))) {
      return false;
    }
    usedBytes += bytes;
    return true;
  }

  void giveBack(long bytes) {
    usedBytes -= bytes;
    if (parent != null) {
      parent.giveBack(bytes);
    }
  }

  long usedBytes() {
    return usedBytes;
  }
}
