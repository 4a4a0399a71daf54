package quarry.wasm.machine;

import java.nio.ByteBuffer;

/** Running code as the host's functions see it. A word is an address, a size or a handle. */
public interface Caller {
  /** A part of the memory, paid for. It traps if that lies outside. */
  ByteBuffer range(int address, long bytes);

  /** Pays for the host's work. */
  void spend(int fuel);

  long wordBytes();

  default int getWord(ByteBuffer from) {
    return wordBytes() == Long.BYTES ? narrow(from.getLong()) : from.getInt();
  }

  /** Writes them in a row. */
  default void putWords(int address, int... words) {
    ByteBuffer to = range(address, wordBytes() * words.length);
    for (int word : words) {
      var _ = wordBytes() == Long.BYTES ? to.putLong(word) : to.putInt(word);
    }
  }

  static int narrow(long word) {
    if (word != (int) word) {
      throw new Trap("an address, a size, an index or a handle is far out of range");
    }
    return (int) word;
  }
}
