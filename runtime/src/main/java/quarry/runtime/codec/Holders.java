package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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

    /** For a continuation, until its first object: the code, and then all that it can read. */
    private @Nullable Object waiter;

    private @Nullable Set<Object> reads;

    Draft(Use use, @Nullable Object waiter) {
      this.use = use;
      this.waiter = waiter;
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

  /** An object, and where it was first written. */
  private static final class Held {
    Draft draft;

    /** Negative if the object was only seen through a view. */
    int at = -1;

    /** What the object is a view of, or else itself. That one has the next two fields. */
    Held original = this;

    boolean shared;

    /** The innermost that takes in all holders, or null for the whole run. */
    @Nullable Scope scope;

    int number = -1;

    Held(Draft draft, @Nullable Scope scope) {
      this.draft = draft;
      this.scope = scope;
    }
  }

  /** As a place in an input, all of it. */
  public static final int WHOLE_INPUT = Integer.MAX_VALUE;

  private final Codec codec;
  private final List<Held> all = new ArrayList<>();
  private Numbering index = new Numbering();
  private @Nullable Scope scope;
  private int labels;
  private boolean anyLeft;

  Holders(Codec codec) {
    this.codec = codec;
  }

  void clear() {
    scope = null;
    if (!all.isEmpty()) {
      all.clear();
      index = new Numbering();
      labels = 0;
      anyLeft = false;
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

  /** How many objects the run has given away so far. */
  public int count() {
    return all.size();
  }

  /** Notes that the draft holds the object there. Gives the label's number, or -1 if none yet. */
  @SuppressWarnings("ReferenceEquality")
  int add(Object object, Draft draft, int at) {
    if (draft.waiter != null) {
      draft.reads = Reading.by(draft.waiter, codec);
      draft.waiter = null;
    }
    if (draft.reads != null && !draft.reads.contains(object)) {
      return -1;
    }
    Held held = find(object, draft);
    Object original = Views.original(object);
    held.original = original == object ? held : find(original, draft);
    Held root = held.original;
    root.shared |= root.draft != draft || draft.use == Use.REPEATED;
    while (root.scope != null && root.scope.ended) {
      root.scope = root.scope.outer;
    }
    if (held.at < 0 || held.draft == draft) {
      held.draft = draft;
      held.at = at;
      return -1;
    }
    return numberOf(held);
  }

  private Held find(Object object, Draft draft) {
    int known = index.find(object);
    if (known >= 0) {
      return all.get(known);
    }
    index.add(object);
    all.add(new Held(draft, scope));
    return all.getLast();
  }

  private int numberOf(Held held) {
    if (held.number < 0) {
      held.number = labels++;
    }
    return held.number;
  }

  /** Ends the run: marks each shared object where it was first written. Gives the bytes added. */
  public long finish(int depth) {
    List<Draft> changed = new ArrayList<>();
    for (Held held : all) {
      if (held.at >= 0 && held.original.shared) {
        int number = numberOf(held);
        Scope last = held.original.scope;
        anyLeft |= last == null;
        if (last != null) {
          last.released.add(number);
        }
        if (held.draft.marks.isEmpty()) {
          changed.add(held.draft);
        }
        held.draft.marks.add(
            new Parcel.Insertion(held.at, Labels.mark(Labels.of(depth, number), held.draft)));
      }
    }
    long bytes = 0;
    for (Draft draft : changed) {
      bytes += draft.parcel == null ? 0 : draft.parcel.insert(draft.marks);
    }
    return bytes;
  }

  /** After {@link #finish}: whether the run has labelled anything. */
  public boolean hasLabels() {
    return labels > 0;
  }

  /** The same, for labels that no {@link Scope} releases. */
  public boolean hasLabelsLeft() {
    return anyLeft;
  }

  /**
   * Tells a continuation which labels end with it: those of its scope, or with none, all.
   *
   * @param sharedInputs the places in its input of values that other continuations get too
   */
  public static int release(
      Parcel continuation, @Nullable Scope scope, List<Integer> sharedInputs) {
    List<Integer> numbers = new ArrayList<>(scope == null ? List.of() : scope.released);
    sharedInputs.forEach(place -> numbers.add(~place));
    var header = new Parcel.Insertion(0, Labels.release(numbers));
    return continuation.insert(new ArrayList<>(List.of(header)));
  }
}
