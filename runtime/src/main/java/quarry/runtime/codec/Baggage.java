package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Identity;
import quarry.runtime.sandbox.JobRecord;
import quarry.runtime.sandbox.Meter;

/**
 * Unpacks what one run of the job's code is given, and packs what it gives. A job cannot tell
 * whether a task travelled, because each run gets objects of its own, built as the {@link Decoder}
 * builds them. Only what no code can tell from such a copy is handed over as it is: numbers, enums,
 * {@link Constants}, and large arrays that the run cannot write to.
 *
 * <p>One thread uses it, for one run after another.
 */
public final class Baggage implements Identity.Origins, JobRecord.Copier {
  /** Keeping a larger array beside its copy would cost more memory than hashing it costs time. */
  private static final int MAX_TWIN_BYTES = 32 << 20;

  final Watch watch;

  private final Codec codec;

  /** The class of the running code, once that is known. */
  private @Nullable Class<?> running;

  /** The large arrays that were unpacked or packed, with what each held then. */
  private @Nullable IdentityHashMap<Object, Bulk> bulks;

  /** Those that this run has packed, and that cannot have changed since. */
  private @Nullable Set<Object> packed;

  /** How much of the latest parcel is arrays that were {@link #packed} already. */
  private long repeatedBytes;

  /** What a waiting task was given, with a null after the objects from each sender. */
  private final List<@Nullable Object> arrived = new ArrayList<>();

  private @Nullable IdentityHashMap<Object, Integer> senders;
  private boolean waited;

  public Baggage(Codec codec) {
    this.codec = codec;
    watch = new Watch(codec);
  }

  /**
   * Forgets the last run, and unpacks the code of the next.
   *
   * @param held a {@link Parcel}, or what {@link Codec#smallBytes} accepts
   * @param waited whether it will also be given other tasks' values
   */
  public @Nullable Object begin(Object held, boolean waited) {
    this.waited = waited;
    bulks = null;
    packed = null;
    senders = null;
    watch.clear();
    if (!arrived.isEmpty()) {
      arrived.clear();
    }
    if (!(held instanceof Parcel parcel)) {
      running = held.getClass();
      return ((JobRecord) held).quarry$copy(this);
    }
    running = parcel.type;
    Object code = new Decoder(codec, Style.TASK, parcel, 0, this).readWhole();
    running = code == null ? null : code.getClass();
    return code;
  }

  /** The tasks that are packed until {@link #leaveWaiter} run before this continuation does. */
  public void enterWaiter(Object continuation) {
    watch.push(continuation);
  }

  public void leaveWaiter() {
    watch.pop();
  }

  /** Ends a run. Throws {@link TaskFailure} if a waiting task would miss what it has written. */
  public void end() {
    watch.failIfChanged();
  }

  /**
   * Unpacks one task's value.
   *
   * @param held a {@link Parcel}, or what {@link Codec#smallBytes} accepts
   * @param depth 1 for an element of a join's list, else 0
   */
  public @Nullable Object value(@Nullable Object held, int depth) {
    if (Constants.isPlain(held)) {
      return held;
    }
    nextSender();
    return held instanceof Parcel parcel
        ? new Decoder(codec, Style.VALUE, parcel, depth, this).readWhole()
        : copy(held);
  }

  /** Copies a part of one of the {@link SmallTrees}. */
  @Override
  public @Nullable Object copy(@Nullable Object part) {
    Object copy;
    if (part instanceof Record) {
      copy = ((JobRecord) part).quarry$copy(this);
    } else if (part instanceof String text && codec.constants.numberOf(text) < 0) {
      copy = new String(text);
    } else if (part instanceof Optional<?> optional && optional.isPresent()) {
      copy = Optional.ofNullable(copy(optional.get()));
    } else {
      return part;
    }
    arrived(copy);
    return copy;
  }

  /** Throws {@link TaskFailure} if the value cannot travel or is too large. */
  public Parcel pack(@Nullable Object value, Style style) {
    repeatedBytes = 0;
    return new Encoder(codec, style, this).encode(value);
  }

  /** How much of the latest parcel it shares with earlier ones of this run. */
  public long repeatedBytes() {
    return repeatedBytes;
  }

  /** This code of the job has run, and may have changed arrays that were packed before. */
  public void ran(Object code) {
    if (packed != null) {
      packed.removeIf(array -> codec.mayWrite(code.getClass(), array));
    }
  }

  boolean mayWrite(Object object) {
    return codec.mayWrite(running, object);
  }

  /** An array that is as it was keeps its bulk, and with that its hash. */
  Bulk bulkOf(Object array) {
    if (packed == null) {
      packed = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    boolean repeated = !packed.add(array);
    repeatedBytes += repeated ? Bulk.bytesOf(array) : 0;
    Bulk bulk = bulks().get(array);
    if (bulk == null || !(repeated || Objects.deepEquals(array, bulk.array))) {
      bulk = Bulk.of(array);
      bulks().put(array, bulk);
    }
    return bulk;
  }

  /** Two parcels may hold one array, and a run that is given both must still see two. */
  Object arrayOf(Bulk bulk) {
    if (!mayWrite(bulk.array) && bulks().putIfAbsent(bulk.array, bulk) == null) {
      return bulk.array;
    }
    Object copy = Bulk.copyOf(bulk.array);
    if (Bulk.bytesOf(copy) <= MAX_TWIN_BYTES) {
      bulks().put(copy, bulk);
    }
    return copy;
  }

  private IdentityHashMap<Object, Bulk> bulks() {
    if (bulks == null) {
      bulks = new IdentityHashMap<>();
    }
    return bulks;
  }

  void arrived(Object object) {
    if (waited) {
      arrived.add(object);
    }
  }

  void nextSender() {
    if (!arrived.isEmpty() && arrived.getLast() != null) {
      arrived.add(null);
    }
  }

  @Override
  public boolean mayHaveBeenOne(Object a, Object b) {
    if (arrived.isEmpty()) {
      return false;
    }
    if (senders == null) {
      senders = new IdentityHashMap<>();
      int sender = 0;
      for (Object object : arrived) {
        sender += object == null ? 1 : 0;
        senders.put(object, sender);
      }
    }
    Integer first = senders.get(a);
    Integer second = first == null ? null : senders.get(b);
    return second != null && !second.equals(first) && haveSameContents(a, b);
  }

  private boolean haveSameContents(Object a, Object b) {
    try {
      var first = codec.encode(a, Style.TASK);
      Meter.current().charge(first.size());
      return first.equals(codec.encode(b, Style.TASK));
    } catch (TaskFailure changedSinceItArrived) {
      return false;
    }
  }
}
