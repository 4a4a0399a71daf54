package quarry.wasm.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import quarry.wasm.files.Node;

/** A program's output, or a file that it has made. */
final class WrittenFile implements Node {
  /** It stays the same under another name. */
  final long number;

  boolean isOpen;
  boolean isRemoved;
  private byte[] bytes = new byte[0];
  private int size;

  WrittenFile(long number) {
    this.number = number;
  }

  ByteString contents() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public boolean hasName() {
    return !isRemoved;
  }

  @Override
  public void read(long offset, ByteBuffer to) {
    new Held(ByteBuffer.wrap(bytes, 0, size)).read(offset, to);
  }

  /** Within its size. */
  void write(int offset, ByteBuffer from) {
    from.get(bytes, offset, from.remaining());
  }

  void resize(int wanted) {
    if (wanted > bytes.length || wanted < size) {
      bytes = Arrays.copyOf(bytes, wanted < size ? wanted : wanted + size / 2);
    }
    size = wanted;
  }
}
