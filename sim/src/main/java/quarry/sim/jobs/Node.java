package quarry.sim.jobs;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quarry.wire.Task;

/** A task or continuation of a synthetic job. For most, {@code a} to {@code b} are its leaves. */
public record Node(JobSpec spec, Op op, int depth, long a, long b) {
  private static final int BYTES = 2 + 4 * Integer.BYTES + 3 * Long.BYTES;
  private static final Shape[] SHAPES = Shape.values();
  private static final Op[] OPS = Op.values();

  /** What a node does; see {@link Tasks}. */
  public enum Op {
    LEAF,
    TREE,
    /** Level {@code a} of a spine. */
    SPINE,
    /** The task that owns a wide join. */
    WIDE,
    RANGE,
    /** Link {@code a} of a chain, which has come to the value {@code b}. */
    LINK,
    /** Round {@code a}, whose leaves depend on the values of the last. */
    ROUND,
    /** Position {@code a} of a game, with {@code b} moves to go. */
    POSITION,
    COMBINE,
    NEGATE,
    /** A side of a diamond: a continuation that takes as long as a leaf. */
    REFINE,
    CHECK,
    /** One of two tasks that spawn the same halves of a tree. The second has {@code ~a}. */
    TWIN,
    /** The task that returns a {@link Mesh}. */
    MESH,
    /** Cell {@code a} of a mesh: a continuation that forwards to a leaf. */
    CELL
  }

  /** Null for bytes that no honest step makes. */
  public static @Nullable Node of(Task task) {
    ByteBuffer in = task.getBody().asReadOnlyByteBuffer();
    if (in.remaining() != BYTES) {
      return null;
    }
    int shape = Byte.toUnsignedInt(in.get());
    int op = Byte.toUnsignedInt(in.get());
    if (shape >= SHAPES.length || op >= OPS.length) {
      return null;
    }
    JobSpec spec =
        new JobSpec(
            SHAPES[shape], in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getLong());
    return new Node(spec, OPS[op], task.getDepth(), in.getLong(), in.getLong());
  }

  @SuppressWarnings("EnumOrdinal") // These bytes never outlive the process.
  public Task task() {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.put((byte) spec.shape().ordinal()).put((byte) op.ordinal());
    out.putInt(spec.leaves()).putInt(spec.depth()).putInt(spec.leafUs()).putInt(spec.maxLeafUs());
    out.putLong(spec.salt()).putLong(a).putLong(b);
    return Task.newBuilder()
        .setBody(UnsafeByteOperations.unsafeWrap(out.array()))
        .setDepth(depth)
        .addAllPayloads(Bulk.capturedBy(this))
        .build();
  }

  Node child(Op op, long a, long b) {
    return new Node(spec, op, depth + 1, a, b);
  }

  /** Its entry in the path of a failure. */
  String name() {
    return op.name().toLowerCase(Locale.ROOT) + "[" + a + ", " + b + "]";
  }
}
