package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects that one run gives to more than one task, and has each of them {@linkplain
 * Labels labelled}. The first parcel that holds one is packed before that is known, so it gets its
 * marks when the run ends.
 */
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

    /** For a loan: it gets the objects that are lent, which the run does not give away. */
    @Nullable List<Object> lent;

    /** If it is set, it gets each object as the encoding counts it. */
    @Nullable List<Object> written;

    Draft(Use use) {
      this.use = use;
    }

    Draft(List<Object> lent) {
      this(Use.UNLABELLED);
      this.lent = lent;
    }

    /** What precedes an object with that label. */
    ByteString mark(long label) {
      return use == Use.UNLABELLED ? WATCHED : Labels.mark(label);
    }
  }

  private static final ByteString WATCHED = ByteString.copyFrom(new byte[] {Tag.WATCHED});

  /** Who gets a parcel. */
  public enum Use {
    /** One task, continuation or join. */
    ONCE,
    /** Any number of tasks, each of which may hand out any of its objects. */
    REPEATED,
    /** A task that is known by its contents, so its bytes must not say where it was made. */
    UNLABELLED
  }

  /** An object that the run gives away. */
  private static final class Held {
    /** Where it was first written. */
    final Draft firstHolder;

    final int at;
    boolean shared;

    /** The innermost that takes in all holders, or null for the whole run. */
    @Nullable Scope scope;

    int number = -1;

    Held(Draft firstHolder, int at, @Nullable Scope scope) {
      this.at = at;
      this.firstHolder = firstHolder;
      this.scope = scope;
    }
  }

  private final List<Held> all = new ArrayList<>();
  private Numbering index = new Numbering();
  private @Nullable Scope scope;
  private int depth;
  private int labels;
  private int slots;
  private boolean anyLeft;

  Holders() {}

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

  /** Notes that the draft holds the object there. Gives its mark, if that is known already. */
  ByteString add(Object object, Draft draft, int at) {
    int known = index.find(object);
    if (known < 0) {
      index.add(object);
      all.add(new Held(draft, at, scope));
      all.getLast().shared = draft.use == Use.REPEATED;
      return ByteString.EMPTY;
    }
    Held held = all.get(known);
    share(held);
    return draft.mark(labelOf(held));
  }

  /** Whether the run has given the object away, which is then read here too. */
  boolean shareIfHeld(Object object) {
    int known = index.find(object);
    if (known >= 0) {
      share(all.get(known));
    }
    return known >= 0;
  }

  private static void share(Held held) {
    held.shared = true;
    while (held.scope != null && held.scope.ended) {
      held.scope = held.scope.outer;
    }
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
      if (held.shared) {
        Draft draft = held.firstHolder;
        if (draft.marks.isEmpty()) {
          changed.add(draft);
        }
        draft.marks.add(new Parcel.Insertion(held.at, draft.mark(labelOf(held))));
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
