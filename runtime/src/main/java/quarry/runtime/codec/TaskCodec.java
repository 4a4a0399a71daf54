package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.JobRecord;

/**
 * Unpacks what one run of the job's code is given, and packs what it gives. A job cannot tell
 * whether a task travelled, because each run gets objects of its own, built as the {@link Decoder}
 * builds them. Only what no code can tell from such a copy is handed over as it is: numbers, enums,
 * {@link Constants}, and large arrays that the run cannot write to.
 *
 * <p>One thread uses it, for one run after another.
 */
public final class TaskCodec implements JobRecord.Copier {
  /** Keeping a larger array beside its copy would cost more memory than hashing it costs time. */
  private static final int MAX_TWIN_BYTES = 32 << 20;

  public final Holders holders = new Holders();
  private final Watch watch;
  final Labels labels = new Labels();

  /** Whether the running code has the mark of {@link Parcel#markAsLast}. */
  public boolean isLast;

  /** The one whose nodes it packs and unpacks. */
  @Nullable Problem problem;

  private final Codec codec;

  /** The objects of the {@link Loan} that the run ends. */
  private List<?> lent = List.of();

  /** The class of the running code, once that is known. */
  private @Nullable Class<?> running;

  /** The large arrays that were unpacked or packed, with what each held then. */
  private @Nullable IdentityHashMap<Object, Bulk> bulks;

  /** Those that this run has packed, and that cannot have changed since. */
  private @Nullable Set<Object> packed;

  /** The tables that were unpacked or packed, by their first rows. */
  private @Nullable IdentityHashMap<Object, Table> tables;

  /** How much of the latest parcel is arrays that were {@link #packed} already. */
  long repeatedBytes;

  private @Nullable Crates crates;

  public TaskCodec(Codec codec) {
    this.codec = codec;
    watch = new Watch(codec.comparesObjects);
  }

  /** For one node of a search. */
  public TaskCodec(Codec codec, Problem problem) {
    this(codec);
    this.problem = problem;
  }

  /** Unpacks a search's problem, which must be of that type. */
  public Problem beginSearch(Parcel parcel, Class<?> type) {
    Decoder decoder = new Decoder(codec, Style.TASK, parcel, 0, this);
    Object value = decoder.readWhole();
    if (!type.isInstance(value)) {
      throw new Malformed("a search has no problem");
    }
    problem = new Problem(value, decoder.built, codec);
    return problem;
  }

  @SuppressWarnings("NullAway") // A job's nodes may be null.
  public Object node(ByteString bytes) {
    return new Decoder(codec, Style.TASK, Parcel.of(bytes), 0, this).readWhole();
  }

  /** The run's input is the value of a task that was lent these. */
  public void takesBack(List<?> objects) {
    lent = objects;
  }

  /** The object that was lent with that label, if any. */
  @Nullable Object lentAs(long label) {
    long number = label - Labels.lent(0);
    return number >= 0 && number < lent.size() ? lent.get((int) number) : null;
  }

  /** Packs objects for one of the runtime's continuations, which has no problem. */
  public Parcel packOwn(List<Object> objects) {
    problem = null;
    return pack(objects, Style.TASK);
  }

  /**
   * Forgets the last run, and unpacks the code of the next.
   *
   * @param held a {@link Parcel}, or what {@link Codec#smallBytes} accepts
   */
  public @Nullable Object begin(Object held, int runDepth) {
    bulks = null;
    tables = null;
    packed = null;
    crates = null;
    watch.clear();
    labels.begin(runDepth);
    holders.begin(runDepth + 1);
    isLast = false;
    problem = null;
    lent = List.of();
    if (!(held instanceof Parcel parcel)) {
      running = held.getClass();
      return ((JobRecord) held).quarry$copy(this);
    }
    running = parcel.type;
    Object code = new Decoder(codec, Style.TASK, parcel, 0, this).readWhole();
    running = code == null ? null : code.getClass();
    return code;
  }

  /**
   * A join's function is about to be called. The tasks to its left may not change what it captures,
   * nor it what they hold: which of them comes first is open.
   */
  public void makesTasks(Object maker) {
    if (holders.count() > 0) {
      for (Object object : Reachable.from(maker, codec.constants)) {
        if (holders.shareIfHeld(object)) {
          watch.add(object, null, codec.holderOf(maker.getClass()), 0);
        }
      }
    }
  }

  /** Whether the code may change anything that it holds. If in doubt, it may. */
  public boolean mayLeaveAChange(Object code) {
    return Reachable.from(code, codec.constants).stream()
        .anyMatch(it -> Traits.canChange(it) && codec.mayWrite(code.getClass(), it));
  }

  /** Ends a run. Throws {@link TaskFailure} if another task would miss what it has written. */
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
    if (Traits.isScalar(held)) {
      return held;
    }
    if (!(held instanceof Parcel parcel)) {
      return copy(held);
    }
    return new Decoder(codec, Style.VALUE, parcel, depth, this).readWhole();
  }

  /** Copies a part of one of the {@link SmallTrees}. */
  @Override
  public @Nullable Object copy(@Nullable Object part) {
    if (part instanceof Record) {
      return ((JobRecord) part).quarry$copy(this);
    } else if (part instanceof String text && codec.constants.numberOf(text) < 0) {
      return new String(text);
    } else if (part instanceof Optional<?> optional && optional.isPresent()) {
      return Optional.ofNullable(copy(optional.get()));
    }
    return part;
  }

  /** Throws {@link TaskFailure} if the value cannot travel or is too large. */
  public Parcel pack(@Nullable Object value, Style style) {
    return new Encoder(codec, style, this, null).encode(value);
  }

  /** Packs one of the things that a run hands out, which may share objects with the others. */
  public Parcel handOut(@Nullable Object value, Style style, Holders.Use use) {
    var draft = new Holders.Draft(use);
    draft.parcel = new Encoder(codec, style, this, draft).encode(value);
    return draft.parcel;
  }

  /** Whether the run was given objects that must keep their labels though they cannot change. */
  public boolean hasLabelledValues() {
    return codec.comparesObjects && !labels.isEmpty();
  }

  /** How much of the latest parcel it shares with earlier ones of this run. */
  public long repeatedBytes() {
    return repeatedBytes;
  }

  /** This code of the job has run, and may have changed packed arrays. */
  public void ran(Object code) {
    if (packed != null) {
      packed.removeIf(array -> codec.mayWrite(code.getClass(), array));
    }
    if (tables != null) {
      tables.forEach((row, table) -> table.packed &= !codec.mayWrite(code.getClass(), row));
    }
  }

  /**
   * An object that others hold too has arrived in that component, or with no holder, as a value.
   */
  void watch(Object object, Table.@Nullable Place source, @Nullable JobType holder, int component) {
    if (mayWrite(object)) {
      JobType place = holder == null ? codec.holderOf(running) : holder;
      watch.add(object, source, place, holder == null ? -1 : component);
    }
  }

  /** Two copies of one object have arrived, the second in that place. */
  void mustBeAlike(Object first, Object second, @Nullable JobType holder, int component) {
    JobType place = holder == null ? codec.holderOf(running) : holder;
    Watch.mustBeAlike(first, second, place, holder == null ? -1 : component);
  }

  /** Where the running code is, for a value that lies in no record. */
  public String place() {
    JobType code = codec.holderOf(running);
    return code == null ? "" : " (from the task at " + code.line + ")";
  }

  private boolean mayWrite(Object object) {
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
      bulk = Bulk.of(Bulk.copyOf(array));
      bulks().put(array, bulk);
    }
    return bulk;
  }

  /** The same for the rows of a table, which have so many elements. */
  Bulk bulkOf(List<Object> rows, Class<?> element, int length) {
    Table table = tables == null ? null : tables.get(rows.getFirst());
    if (table == null || !table.holds(rows)) {
      table = remember(rows, Bulk.of(Table.flatten(rows, element, length)));
    }
    repeatedBytes += table.packed ? Bulk.bytesOf(table.bulk.array) : 0;
    table.packed = true;
    return table.bulk;
  }

  Table remember(List<Object> rows, Bulk bulk) {
    tables = tables == null ? new IdentityHashMap<>() : tables;
    Table table = new Table(rows, bulk);
    tables.put(rows.getFirst(), table);
    return table;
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

  /** The crate of the collection's elements, unless one of them can change. */
  @Nullable Bulk crateOf(
      Object collection, List<@Nullable Object> elements, Supplier<byte @Nullable []> encoder) {
    Bulk crate = crates().pack(collection, elements, encoder);
    repeatedBytes += crate != null && crates().repeated ? Bulk.bytesOf(crate.array) : 0;
    return crate;
  }

  Crates crates() {
    if (crates == null) {
      crates = new Crates();
    }
    return crates;
  }

  private IdentityHashMap<Object, Bulk> bulks() {
    if (bulks == null) {
      bulks = new IdentityHashMap<>();
    }
    return bulks;
  }
}
