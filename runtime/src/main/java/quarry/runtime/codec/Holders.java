package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects that one run gives to more than one task, and has each of them {@linkplain
 * Labels labelled}. The first parcel that holds one is packed before that is known, so it gets its
 * marks when the run ends.
 */
@SuppressWarnings("ReferenceEquality")
public final class Holders {
  /** A continuation, and the tasks that it waits for. */
  public static final class Scope {
    private final @Nullable Scope outer;
    private final List<Integer> released = new ArrayList<>();
    private boolean ended;

    /** Something else waits for one of its tasks too, and may so get any of its objects. */
    private boolean leaks;

    private Scope(@Nullable Scope outer) {
      this.outer = outer;
    }

    /** Whether its continuation is the last to hold some labelled object. */
    public boolean releases() {
      return !released.isEmpty();
    }
  }

  /** A parcel that a run gives away. */
  static final class Draft {
    final Use use;
    final List<Parcel.Insertion> marks = new ArrayList<>();
    @Nullable Parcel parcel;

    /** If it has one, that marks its objects, and the run does not count as giving them away. */
    @Nullable Loan loan;

    private int lentBefore;

    /** If it is set, it gets each object as the encoding counts it. */
    @Nullable List<Object> written;

    /** The objects that were first written in it. */
    private final List<Held> firsts = new ArrayList<>();

    /** For a continuation, until its first object: the code, and then what it cannot read. */
    private @Nullable Object waiter;

    private Set<Object> hidden = Set.of();

    Draft(Use use, @Nullable Object waiter) {
      this.use = use;
      this.waiter = waiter;
    }

    Draft(Loan loan) {
      this(Use.UNLABELLED, null);
      this.loan = loan;
      lentBefore = loan.objects.size();
    }

    /** It is written again from its start. */
    void restart() {
      if (loan != null) {
        loan.objects.subList(lentBefore, loan.objects.size()).clear();
      }
      if (written != null) {
        written.clear();
      }
      firsts.forEach(held -> held.place = null);
      firsts.clear();
    }
  }

  /** Who gets a parcel. */
  public enum Use {
    /** One task, continuation or join. */
    ONCE,
    /** Any number of tasks, each of which may hand out any of its objects. */
    REPEATED,
    /** A task that is known by its contents, so its bytes must not say where it was made. */
    UNLABELLED
  }

  /** Where an object is written. The copy of a view has an original, and may have a route. */
  private record Place(Draft draft, int at, @Nullable Held original, @Nullable String route) {}

  /** An object that the run gives away, whole or through a view. */
  private static final class Held {
    final Draft firstHolder;

    /** Where it was first written, if it was. */
    @Nullable Place place;

    boolean shared;

    /** The innermost that takes in all holders, or null for the whole run. */
    @Nullable Scope scope;

    int number = -1;

    Held(Draft firstHolder, @Nullable Scope scope) {
      this.firstHolder = firstHolder;
      this.scope = scope;
    }
  }

  private final Codec codec;
  private final List<Held> all = new ArrayList<>();
  private Numbering index = new Numbering();
  private @Nullable Scope scope;
  private int depth;
  private int labels;
  private int slots;
  private boolean anyLeft;

  Holders(Codec codec) {
    this.codec = codec;
  }

  /** For a run whose tasks have that depth. */
  void begin(int childDepth) {
    depth = childDepth;
    scope = null;
    labels = 0;
    slots = 0;
    anyLeft = false;
    if (!all.isEmpty()) {
      all.clear();
      index = new Numbering();
    }
  }

  /** Precedes the tasks that a continuation waits for, unless it is the run's last. */
  public Scope enter() {
    scope = new Scope(scope);
    return scope;
  }

  /** Follows that continuation. */
  public void leave(Scope inner) {
    inner.ended = true;
    scope = inner.outer;
  }

  /** Null stands for the whole run. */
  public @Nullable Scope scope() {
    return scope;
  }

  /** A step that was first reached in that scope has another waiter. */
  public static void reachedAgain(@Nullable Scope first) {
    for (Scope left = first; left != null && left.ended; left = left.outer) {
      left.leaks = true;
    }
  }

  /** How many objects the run has given away so far. */
  public int count() {
    return all.size();
  }

  /**
   * Notes that the draft holds the object there, and through it that original. Gives the marks that
   * are known already.
   */
  ByteString add(Object object, Object original, @Nullable String route, Draft draft, int at) {
    if (draft.waiter != null) {
      draft.hidden = Reading.hiddenFrom(draft.waiter, codec);
      draft.waiter = null;
    }
    if (!draft.hidden.isEmpty() && draft.hidden.contains(object)) {
      return ByteString.EMPTY;
    }
    Held held = hold(object, draft);
    Place place = new Place(draft, at, original == object ? null : hold(original, draft), route);
    if (held.place != null) {
      return marksOf(held, place);
    }
    held.place = place;
    draft.firsts.add(held);
    return ByteString.EMPTY;
  }

  private Held hold(Object object, Draft draft) {
    int known = index.find(object);
    if (known < 0) {
      index.add(object);
      all.add(new Held(draft, scope));
    }
    Held held = known < 0 ? all.getLast() : all.get(known);
    held.shared |= held.firstHolder != draft || draft.use == Use.REPEATED;
    widenScope(held);
    return held;
  }

  /** Whether the run has given the object away, which is then read here too. */
  boolean shareIfHeld(Object object) {
    int known = index.find(object);
    if (known >= 0) {
      all.get(known).shared = true;
      widenScope(all.get(known));
    }
    return known >= 0;
  }

  private static void widenScope(Held held) {
    while (held.scope != null && held.scope.ended) {
      held.scope = held.scope.outer;
    }
  }

  private ByteString marksOf(Held held, Place place) {
    Held original = place.original;
    var shown =
        original != null && original.shared
            ? new Families.Shown(labelOf(original), place.route)
            : null;
    return held.shared || shown != null
        ? Labels.mark(held.shared ? labelOf(held) : Labels.NONE, shown, place.draft)
        : ByteString.EMPTY;
  }

  private long labelOf(Held held) {
    if (held.number < 0) {
      held.number = labels++;
    }
    return Labels.of(depth, held.number);
  }

  /** Numbers a slot whose step was first reached in that scope. Call it once all are reached. */
  public int addSlot(@Nullable Scope first) {
    releaseAfter(first, - ++slots);
    return slots;
  }

  private void releaseAfter(@Nullable Scope holders, int number) {
    Scope last = holders;
    while (last != null && last.leaks) {
      last = last.outer;
    }
    anyLeft |= last == null;
    if (last != null) {
      last.released.add(number);
    }
  }

  /** Ends the run: marks each shared object where it was first written. Gives the bytes added. */
  public long finish() {
    List<Draft> changed = new ArrayList<>();
    for (Held held : all) {
      Place place = held.place;
      ByteString marks = place == null ? ByteString.EMPTY : marksOf(held, place);
      if (place != null && !marks.isEmpty()) {
        if (place.draft.marks.isEmpty()) {
          changed.add(place.draft);
        }
        place.draft.marks.add(new Parcel.Insertion(place.at, marks));
      }
    }
    for (Held held : all) {
      if (held.number >= 0) {
        releaseAfter(held.scope, held.number);
      }
    }
    long bytes = 0;
    for (Draft draft : changed) {
      bytes += draft.parcel == null ? 0 : draft.parcel.insert(draft.marks);
    }
    return bytes;
  }

  /** After {@link #finish}: whether there are labels that no {@link Scope} releases. */
  public boolean hasLabelsLeft() {
    return anyLeft;
  }

  /** Tells a continuation which labels end with it: those of its scope, or with none, all. */
  public static int release(Parcel continuation, @Nullable Scope scope) {
    var header =
        new Parcel.Insertion(0, Labels.release(scope == null ? List.of() : scope.released));
    return continuation.insert(new ArrayList<>(List.of(header)));
  }
}
