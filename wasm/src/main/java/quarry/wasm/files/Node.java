package quarry.wasm.files;

import java.nio.ByteBuffer;
import quarry.api.Inputs;

/** What a name or a descriptor stands for. Only its {@link Tree} changes it. */
public interface Node {
  /** With WASI's numbers. */
  enum Kind {
    PIPE(0),
    DEVICE(2),
    FOLDER(3),
    FILE(4);

    final byte number;

    Kind(int number) {
      this.number = (byte) number;
    }
  }

  static Node folder() {
    return new Empty(Kind.FOLDER);
  }

  default Kind kind() {
    return Kind.FILE;
  }

  long size();

  /** False if it has been removed, and is still open. */
  default boolean hasName() {
    return true;
  }

  /** Fills the buffer as far as the file goes. */
  void read(long offset, ByteBuffer to);

  /** One with nothing to read. */
  record Empty(Kind kind) implements Node {
    @Override
    public long size() {
      return 0;
    }

    @Override
    public void read(long offset, ByteBuffer to) {}
  }

  /** One of the job's inputs. */
  record Input(String name) implements Node {
    @Override
    public long size() {
      return Inputs.size(name);
    }

    @Override
    public void read(long offset, ByteBuffer to) {
      long left = size() - offset;
      if (left > 0) {
        to.put(Inputs.bytes(name, offset, (int) Math.min(to.remaining(), left)));
      }
    }
  }

  /** Bytes in memory, which may be shared. */
  record Held(ByteBuffer bytes) implements Node {
    @Override
    public long size() {
      return bytes.limit();
    }

    @Override
    public void read(long offset, ByteBuffer to) {
      if (offset < size()) {
        to.put(bytes.slice((int) offset, (int) Math.min(to.remaining(), size() - offset)));
      }
    }
  }
}
