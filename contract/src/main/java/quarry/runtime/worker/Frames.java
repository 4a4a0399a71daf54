package quarry.runtime.worker;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Messages on a worker's pipes: four bytes of length, then the message. */
public final class Frames {
  /** Of {@code worker.proto}. Raise it when a worker of the release before would misread a peer. */
  public static final int PIPE_VERSION = 1;

  /** The bytes of a payload are written this many at a time, which is what a pipe holds. */
  public static final int BLOCK_BYTES = 64 << 10;

  /** Room for the largest graph. */
  private static final int MAX_BYTES = 48 << 20;

  private Frames() {}

  /** One array, so that sending it takes one system call. */
  public static byte[] of(MessageLite message) throws IOException {
    int size = message.getSerializedSize();
    byte[] frame = ByteBuffer.allocate(Integer.BYTES + size).putInt(size).array();
    message.writeTo(CodedOutputStream.newInstance(frame, Integer.BYTES, size));
    return frame;
  }

  /** For a large message, of which it makes no copy. */
  public static void write(MessageLite message, OutputStream out) throws IOException {
    CodedOutputStream coded = CodedOutputStream.newInstance(out, BLOCK_BYTES);
    coded.writeFixed32NoTag(Integer.reverseBytes(message.getSerializedSize()));
    message.writeTo(coded);
    coded.flush();
  }

  public static byte[] read(DataInputStream in) throws IOException {
    return read(in, MAX_BYTES);
  }

  public static byte[] read(DataInputStream in, int maxBytes) throws IOException {
    int size = in.readInt();
    if (size < 0 || size > maxBytes) {
      throw new IOException("a frame claims " + size + " bytes");
    }
    byte[] message = new byte[size];
    in.readFully(message);
    return message;
  }
}
