package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.model.Cuts;
import quarry.model.Malformed;
import quarry.runtime.codec.Codec;
import quarry.wire.Vertex;

/**
 * Part of a wide join, as a task. The tree of ranges depends only on the join, never on where a
 * step was cut, so every run finds the same ranges.
 */
abstract sealed class Range {
  final Vertex.Kind gate;
  final int from;
  final int to;

  private Range(Vertex.Kind gate, int from, int to) {
    this.gate = gate;
    this.from = from;
    this.to = to;
  }

  abstract Range part(int partFrom, int partTo);

  abstract int fanOut();

  /** The most tasks in a range that is not split. */
  int batch() {
    return fanOut();
  }

  /** What the parts add to the size of a frontier. */
  abstract long bytes();

  abstract void writeRest(CodedOutputStream out, Codec codec) throws IOException;

  /** Holds its tasks. Each level of the tree copies them once, when it travels. */
  static final class Listed extends Range {
    private final Object[] tasks;
    private final long bytes;

    Listed(Vertex.Kind gate, Object[] tasks, int from, int to, long bytes) {
      super(gate, from, to);
      this.tasks = tasks;
      this.bytes = bytes;
    }

    Object[] tasks() {
      return Arrays.copyOfRange(tasks, from, to);
    }

    @Override
    Range part(int partFrom, int partTo) {
      return new Listed(gate, tasks, partFrom, partTo, 0);
    }

    @Override
    int fanOut() {
      return Limits.FAN_OUT;
    }

    @Override
    long bytes() {
      return bytes;
    }

    @Override
    void writeRest(CodedOutputStream out, Codec codec) throws IOException {
      for (int i = from; i < to; i++) {
        out.writeBytesNoTag(Body.bytes(tasks[i], Body.RUN, codec));
      }
    }
  }

  /** Holds the function that makes its tasks, which only the smallest ranges call. */
  static final class Indexed extends Range {
    /** Each part carries the function, so a large one is split in two only. */
    private static final int LARGE_MAKER_BYTES = 4096;

    final Body maker;
    private final int batch;

    Indexed(Vertex.Kind gate, Body maker, int from, int to, int batch) {
      super(gate, from, to);
      this.maker = maker;
      this.batch = batch;
    }

    @Override
    Range part(int partFrom, int partTo) {
      return new Indexed(gate, maker, partFrom, partTo, batch);
    }

    @Override
    int batch() {
      return batch;
    }

    @Override
    int fanOut() {
      return maker.size() > LARGE_MAKER_BYTES ? 2 : Cuts.INDEXED_FAN_OUT;
    }

    @Override
    long bytes() {
      return fanOut() * (maker.size() + 16L);
    }

    @Override
    void writeRest(CodedOutputStream out, Codec codec) throws IOException {
      out.writeUInt32NoTag(from);
      out.writeUInt32NoTag(to);
      out.writeUInt32NoTag(batch);
      out.writeBytesNoTag(maker.bytes());
    }
  }

  boolean isWide() {
    return to - from > batch();
  }

  /** The gate over the parts of a wide range. */
  Node split(int depth) {
    int size = batch();
    while (Math.ceilDiv(to - from, size) > fanOut()) {
      size *= fanOut();
    }
    Object[] parts = new Object[Math.ceilDiv(to - from, size)];
    for (int i = 0; i < parts.length; i++) {
      int start = from + i * size;
      parts[i] = part(start, start + Math.min(size, to - start));
    }
    return new Node(gate == Vertex.Kind.ALL ? Vertex.Kind.CONCAT : gate, parts, depth);
  }

  ByteString encode(Codec codec) {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 256);
    try {
      out.writeRawByte(this instanceof Listed ? Body.LISTED_RANGE : Body.INDEXED_RANGE);
      out.writeEnumNoTag(gate.getNumber());
      writeRest(out, codec);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory", e);
    }
    return bytes.toByteString();
  }

  static Range decode(Body body) {
    CodedInputStream in = body.parcel().bytes().newCodedInput();
    try {
      Vertex.Kind gate = Vertex.Kind.forNumber(in.readEnum());
      if (gate != Vertex.Kind.ALL && gate != Vertex.Kind.ANY && gate != Vertex.Kind.FIRST) {
        throw new Malformed("a range has no gate");
      }
      if (body.kind() == Body.INDEXED_RANGE) {
        int from = in.readUInt32();
        int to = in.readUInt32();
        int batch = in.readUInt32();
        Malformed.unless(from >= 0 && from < to && batch > 0, "a range is empty");
        return new Indexed(gate, Body.parse(in.readBytes()), from, to, batch);
      }
      List<Body> tasks = new ArrayList<>();
      while (!in.isAtEnd()) {
        tasks.add(Body.parse(in.readBytes()));
        Malformed.unless(tasks.getLast().size() >= 4, "a range holds no task");
      }
      Malformed.unless(!tasks.isEmpty(), "a range is empty");
      return new Listed(gate, tasks.toArray(), 0, tasks.size(), body.size());
    } catch (IOException e) {
      throw new Malformed("a range is cut short");
    }
  }
}
