package quarry.wasm.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import quarry.api.Inputs;
import quarry.runtime.codec.TaskFailure;

/** What a name or a descriptor of a program stands for. */
sealed interface ProgramFile {
  default long size() {
    return 0;
  }

  /** Fills the buffer as far as the file goes. */
  default void read(long offset, ByteBuffer to) {
    throw new Errno(Errno.IS_FOLDER);
  }

  default void write(long offset, ByteBuffer from) {
    resize(0);
  }

  default void resize(long size) {
    throw new Errno(Errno.IS_FOLDER);
  }

  record Folder() implements ProgramFile {}

  /** {@code /dev/null}. */
  record Sink() implements ProgramFile {
    @Override
    public void read(long offset, ByteBuffer to) {}

    @Override
    public void write(long offset, ByteBuffer from) {
      from.position(from.limit());
    }

    @Override
    public void resize(long size) {}
  }

  /** Standard input, if none was given. An empty one would hide that a pipe's data is lost. */
  record Missing() implements ProgramFile {
    @Override
    public void read(long offset, ByteBuffer to) {
      throw TaskFailure.mistake("the program reads standard input: give it with --stdin FILE");
    }
  }

  record Input(String name) implements ProgramFile {
    @Override
    public long size() {
      return Inputs.size(name);
    }

    @Override
    public void read(long offset, ByteBuffer to) {
      if (offset < size()) {
        to.put(Inputs.bytes(name, offset, (int) Math.min(to.remaining(), size() - offset)));
      }
    }

    /** Programs seldom look whether a write has failed. */
    @Override
    public void resize(long size) {
      throw TaskFailure.mistake("the program changes its input " + name + ", which is read-only");
    }
  }

  final class Written implements ProgramFile {
    boolean isRemoved;
    private final LongConsumer grown;
    private byte[] bytes = new byte[0];
    private int size;

    /** {@code grown} hears by how much it is about to grow, and throws if that is too much. */
    Written(LongConsumer grown) {
      this.grown = grown;
    }

    ByteString contents() {
      return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void read(long offset, ByteBuffer to) {
      if (offset < size) {
        to.put(bytes, (int) offset, (int) Math.min(to.remaining(), size - offset));
      }
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      if (from.hasRemaining()) {
        resize(Math.max(size, Math.min(offset, Integer.MAX_VALUE) + from.remaining()));
        from.get(bytes, (int) offset, from.remaining());
      }
    }

    @Override
    public void resize(long wanted) {
      grown.accept(wanted - size);
      if (wanted > bytes.length || wanted < size) {
        bytes = Arrays.copyOf(bytes, (int) (wanted < size ? wanted : wanted + size / 2));
      }
      size = (int) wanted;
    }
  }
}
