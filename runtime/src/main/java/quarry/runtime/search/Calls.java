package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Fingerprint;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.Problem;
import quarry.runtime.codec.SimpleNodes;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.codec.Traits;
import quarry.runtime.sandbox.support.JobRecord;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;

/**
 * Runs the author's code on one node at a time. Each visit is like a task: it has its own fuel and
 * static fields, and each call in it a copy of the node, but for the {@link Problem}'s objects. So
 * it cannot tell which nodes were visited before it. Between visits a node is held as itself if it
 * cannot change, and otherwise as a copy or an encoding.
 */
final class Calls {
  /**
   * What a visit may use if one thread might never have made it: some 50 ms, in which it cannot
   * allocate more than 512 MiB. One that needs more is <i>heavy</i>.
   */
  static final long LIGHT_FUEL = 1 << 28;

  static final long ANY_FUEL = Long.MAX_VALUE / 2;

  /** Ends the work that has come to a heavy visit. */
  static final class Heavy extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Heavy() {
      super(null, null, false, false);
    }
  }

  private static final long FIRST_ALLOWANCE = 250_000;

  /** The runtime's own work for a visit. */
  private static final long VISIT_FUEL = 100;

  private static final int MAX_NODE_BYTES = 64 << 10;
  static final int MAX_BRANCHES = 1 << 20;

  final Fingerprint print;

  /** Of all visits that have ended. */
  long fuel;

  long visits;

  /** Whether the latest visit to fail did so for using more than it was allowed. */
  boolean wasHeavy;

  private long fuelEach = ANY_FUEL;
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

  /** Does work in which a visit fails if it uses more than so much. */
  <T extends @Nullable Object> T allowing(long fuelOfVisit, Supplier<T> work) {
    long before = fuelEach;
    fuelEach = fuelOfVisit;
    try {
      return work.get();
    } finally {
      fuelEach = before;
      meter.stopAfter(before);
    }
  }

  void begin() {
    meter.begin(FIRST_ALLOWANCE);
    // The margin is for an equals method that throws, which leaves less used than was seen.
    meter.stopAfter(fuelEach + FIRST_ALLOWANCE);
    visits++;
  }

  /** A copy of a held node, for the visit that has begun. */
  @SuppressWarnings("NullAway") // A job's nodes may be null.
  Object open(Object held) {
    if (held instanceof JobRecord record) {
      return record.quarry$copy(copier);
    }
    // Decoding may run the job's hash codes and comparators.
    return meter.apartFromTask(() -> new TaskCodec(codec, problem).node((ByteString) held));
  }

  /** A copy for the visit's next call. It is the last one's, if no call can have changed that. */
  Object reopen(Object held, Object used) {
    return print.isFlat(held) || Traits.hasNoIdentity(used) ? used : open(held);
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
    if (meter.used() > fuelEach) {
      throw new Heavy();
    }
    fuel += VISIT_FUEL + meter.used();
  }

  /** Ends a visit that threw, and gives the cause. Throws what is this machine's own trouble. */
  Throwable failed(Throwable caught) {
    Throwable cause = meter.causeOf(caught);
    if (MachineErrors.includes(cause)
        || (cause instanceof StepStopped stop && stop.reason() == StepStopped.Reason.CANCELLED)) {
      throw (Error) cause;
    }
    wasHeavy = meter.used() > fuelEach;
    fuel += VISIT_FUEL + meter.used();
    meter.begin(FIRST_ALLOWANCE);
    return cause;
  }
}
