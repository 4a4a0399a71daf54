package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Fingerprint;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.Problem;
import quarry.runtime.codec.SimpleNodes;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.JobRecord;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;

/**
 * Runs the author's code on one node at a time. Each visit is like a task: it has its own fuel,
 * static fields and copy of the node, but for the {@link Problem}'s objects, so it cannot tell
 * which nodes were visited before it. Between visits a node is held as itself if it cannot change,
 * and otherwise as a copy or an encoding.
 */
final class Calls {
  private static final long FIRST_ALLOWANCE = 250_000;

  /** The runtime's own work for a visit. */
  private static final long VISIT_FUEL = 100;

  private static final int MAX_NODE_BYTES = 64 << 10;
  static final int MAX_BRANCHES = 1 << 20;

  final Fingerprint print;

  /** Of all visits that have ended. */
  long fuel;

  long visits;

  private final Codec codec;
  private final JobRecord.Copier copier;
  private final Meter meter = Meter.current();
  private Problem problem;
  private SimpleNodes simple;

  @SuppressWarnings("NullAway.Init") // A step that has nodes has a problem.
  Calls(Codec codec, Memory memory) {
    this.codec = codec;
    TaskCodec taskCodec = new TaskCodec(codec);
    copier =
        part -> {
          Object copy = SimpleNodes.copyOf(part);
          return copy == null ? taskCodec.copy(part) : copy;
        };
    print = memory.fingerprint(codec);
  }

  Fingerprint printWith(Fingerprint.Secret secret) {
    return new Fingerprint(codec, secret);
  }

  /** Precedes all that is done with nodes. */
  void serve(Problem unpacked) {
    problem = unpacked;
    simple = new SimpleNodes(codec, unpacked);
  }

  void begin() {
    meter.begin(FIRST_ALLOWANCE);
    visits++;
  }

  /** A copy of a held node, for the visit that has begun. */
  @SuppressWarnings("NullAway") // A job's nodes may be null.
  Object open(Object held) {
    if (held instanceof JobRecord record) {
      return record.quarry$copy(copier);
    }
    Object node = new TaskCodec(codec, problem).node((ByteString) held);
    // Decoding may have run the job's hash codes and comparators.
    meter.forgetPerTask();
    return node;
  }

  Object[] holdAll(@Nullable List<?> nodes) {
    if (nodes == null || nodes.size() > MAX_BRANCHES) {
      throw TaskFailure.mistake("a search needs a list of at most 1,048,576 branches or moves");
    }
    Object[] held = nodes.toArray(new Object[nodes.size()]);
    codec.leavesItsTask(held);
    for (int i = 0; i < held.length; i++) {
      if (!print.isFlat(held[i]) || problem.has(held[i])) {
        held[i] = hold(held[i]);
      }
    }
    return held;
  }

  /** Holds a node in the one way that its contents call for. */
  Object hold(@Nullable Object node) {
    JobRecord snapshot =
        node instanceof JobRecord record && !problem.has(node) ? simple.snapshot(record) : null;
    if (snapshot != null) {
      meter.charge(2L * simple.elements());
      return snapshot;
    } else if (node instanceof JobRecord
        && codec.smallBytes(node, Style.TASK) >= 0
        && !problem.isIn(node)) {
      return node;
    }
    ByteString bytes = bytesOfNode(new TaskCodec(codec, problem).pack(node, Style.TASK));
    meter.charge(bytes.size());
    return bytes;
  }

  ByteString bytesOf(Object held) {
    return held instanceof ByteString bytes ? bytes : codec.encode(held, Style.TASK);
  }

  boolean isHeldAs(@Nullable Object node, Object held) {
    return bytesOf(hold(node)).equals(bytesOf(held));
  }

  /** Whether no code can tell the held node, or any part of it, from a copy. */
  boolean hasNothingToShare(Object held) {
    return !codec.comparesObjects && print.isFlat(held);
  }

  static ByteString bytesOfNode(Parcel node) {
    ByteString bytes = node.rope().bytes();
    if (bytes.size() > MAX_NODE_BYTES) {
      throw TaskFailure.limit(
          "a search's node or position takes more than 64 KiB: keep fixed data in the problem");
    }
    return bytes;
  }

  /** Ends a visit, or throws why it fails. */
  void end() {
    meter.throwIfStopped();
    fuel += VISIT_FUEL + meter.used();
  }

  /** Ends a visit that threw, and gives the cause. Throws what is this machine's own trouble. */
  Throwable failed(Throwable caught) {
    Throwable cause = meter.causeOf(caught);
    if (MachineErrors.includes(cause)
        || (cause instanceof StepStopped stop && stop.reason() == StepStopped.Reason.CANCELLED)) {
      throw (Error) cause;
    }
    fuel += VISIT_FUEL + meter.used();
    meter.begin(FIRST_ALLOWANCE);
    return cause;
  }
}
