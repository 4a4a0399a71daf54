package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.JobFields;
import quarry.runtime.sandbox.JobRecord;

/**
 * Finds writes that would be lost. In plain Java a task sees what the tasks before it did to an
 * object that they share, and a view shows what is done to its original; here each is a copy. So
 * such an object is marked in the bytes of each task that it is passed to, and a task that leaves
 * it changed fails.
 */
final class Watch {
  /** A marked object as it arrived. */
  private record Given(
      byte mark, Object object, Object state, @Nullable JobType holder, int component) {}

  private final Handover handover;
  private final Likeness likeness;
  private @Nullable Touches touches;

  private @Nullable Twins twins;

  /** What others hold too, in a job whose memos could keep it. */
  private final List<Object> held = new ArrayList<>();

  private final List<Given> given = new ArrayList<>();
  private @Nullable IdentityHashMap<Object, Byte> marks;

  /** Those of the marked objects that came as {@link Tag#REBUILT}, with what lies behind them. */
  private @Nullable Set<Object> rebuilt;

  /** Otherwise no array of primitives need be hashed. */
  private boolean marksPrimitives;

  Watch(Codec codec) {
    handover = codec.handover;
    likeness = new Likeness(codec.comparesObjects);
  }

  void clear() {
    held.clear();
    if (marks != null || !given.isEmpty()) {
      marks = null;
      touches = null;
      twins = null;
      marksPrimitives = false;
      given.clear();
      rebuilt = null;
    }
  }

  /** The mark that the object, or else the original that it is a view of, arrived with; or 0. */
  byte markOf(Object object, Object original) {
    if (marks == null || (!marksPrimitives && isPrimitiveArray(object))) {
      return 0;
    }
    return marks.getOrDefault(object, marks.getOrDefault(original, (byte) 0));
  }

  void rebuilt(Object object) {
    rebuilt = rebuilt == null ? Collections.newSetFromMap(new IdentityHashMap<>()) : rebuilt;
    rebuilt.add(Views.bottom(object));
  }

  /** Whether the object arrived as a copy of what a static field or a memo table holds. */
  boolean isLasting(Object object, Object original) {
    return markOf(object, original) == Tag.KEPT
        && (rebuilt == null || !rebuilt.contains(Views.bottom(object)));
  }

  /** A marked object has arrived. It needs no check if the running code cannot write to it. */
  void arrived(
      byte mark,
      Object object,
      Table.@Nullable Place source,
      boolean mayBeWritten,
      @Nullable JobType holder,
      int component) {
    // Its label marks it wherever it goes, and nothing can be a view of it.
    if (mark != Tag.LABELLED || !isPrimitiveArray(object)) {
      marks = marks == null ? new IdentityHashMap<>() : marks;
      byte kept = mark == Tag.LABELLED ? Tag.WATCHED : mark;
      marks.merge(Views.bottom(object), kept, Watch::stricter);
      marks.merge(object, kept, Watch::stricter);
      marksPrimitives |= isPrimitiveArray(object);
    }
    if (mark == Tag.KEPT && canChange(object)) {
      twins = twins == null ? new Twins(handover, touches()) : twins;
      twins.arrived(object);
    } else if (handover.hasMemos() && canChange(object)) {
      held.add(object);
    }
    if (mark == Tag.TIED) {
      holdStill(object, holder, component);
    } else if (mayBeWritten && canChange(object)) {
      if (mark == Tag.KEPT) {
        touches().watch(object);
      }
      given.add(
          new Given(mark, object, source != null ? source : stateOf(object), holder, component));
    }
  }

  /**
   * The run has a view that does not follow this object, so even a change that is undone counts.
   */
  void holdStill(Object object, @Nullable JobType holder, int component) {
    if (canChange(object)) {
      touches().watch(object);
      given.add(new Given(Tag.TIED, object, stateOf(object), holder, component));
    }
  }

  private Touches touches() {
    touches = touches == null ? new Touches(handover) : touches;
    return touches;
  }

  private static byte stricter(byte old, byte mark) {
    return old == Tag.WATCHED || mark == Tag.TIED ? mark : old;
  }

  /** See {@link Twins#failIfComparable()}. */
  void failIfComparable() {
    if (twins != null) {
      twins.failIfComparable();
    }
  }

  boolean hasTwins() {
    return twins != null;
  }

  void failIfChanged() {
    held.forEach(handover::mustNotBeRemembered);
    if (twins != null) {
      twins.failIfCompared();
    }
    Set<Object> parted = twins == null ? Set.of() : twins.parted();
    for (int i = 0; i < given.size(); i++) {
      Given one = given.get(i);
      boolean isMissed =
          one.mark == Tag.TIED
              ? touches().include(one.object)
              : one.mark == Tag.KEPT && parted.contains(one.object);
      if (isMissed || !matches(one.state, one.object, likeness)) {
        throw TaskFailure.mistake(
            "a task changes "
                + (Kind.of(one.object) == Kind.OWN_COMPARATOR
                    ? "a comparator"
                    : "an array or collection")
                + Names.ofComponent(one.holder, one.component)
                + adviceFor(one.mark));
      }
    }
  }

  private static String adviceFor(byte mark) {
    return switch (mark) {
      case Tag.TIED ->
          " that travelled with a view of the same elements, or that a checked task may have"
              + " given back: change a copy of it, or make the view in the task that uses it";
      case Tag.KEPT ->
          " that a static memo table holds too, or that stands for part of a static collection,"
              + " for a reversed set or map, or for one of the job's own class: change a copy of it";
      default ->
          " that another task holds too, and that task would not see the change: change a copy of"
              + " it, and return the data as the task's value";
    };
  }

  /** Whether the action changes anything that the object holds. */
  static boolean isChangedBy(Object holder, Runnable action) {
    IdentityHashMap<Object, Object> states = new IdentityHashMap<>();
    Reading.allIn(Collections.singletonList(holder)).stream()
        .filter(object -> canChange(object) && !Views.isView(object))
        .forEach(object -> states.put(object, stateOf(object)));
    action.run();
    return states.entrySet().stream()
            .filter(it -> !matches(it.getValue(), it.getKey(), new Likeness(false)))
            .count()
        > 0;
  }

  /** Other tasks have the object as it is now, though it has no mark. */
  void handedOut(Object object, @Nullable JobType holder) {
    if (canChange(object) && !Views.isView(object)) {
      given.add(new Given(Tag.WATCHED, object, stateOf(object), holder, 0));
    }
  }

  /** Two copies of one object differ only if it was changed between the making of two tasks. */
  static void mustBeAlike(Object first, Object second, @Nullable JobType holder, int component) {
    if (canChange(first)
        && !matches(
            isPrimitiveArray(first) ? first : stateOf(first), second, new Likeness(false))) {
      throw TaskFailure.mistake(
          "an array or collection"
              + Names.ofComponent(holder, component)
              + " was changed after one task was made with it, and has come back from two: give"
              + " each task a copy");
    }
  }

  static boolean canChange(Object object) {
    if (object instanceof JobRecord || object instanceof String) {
      return false;
    }
    Kind kind = Kind.of(object);
    return kind != null ? kind.canChange() : object.getClass().isArray();
  }

  static boolean isPrimitiveArray(Object object) {
    return object.getClass().isArray() && !(object instanceof Object[]);
  }

  /** A list of parts, or else something for {@code deepEquals}. */
  private static Object stateOf(Object object) {
    if (object instanceof Object[] elements) {
      return Arrays.asList(elements.clone());
    }
    Kind kind = Kind.of(object);
    if (kind == null) {
      return Bulk.copyOf(object);
    } else if (kind.isOwn()) {
      return JobFields.stateOf(object);
    }
    List<@Nullable Object> parts = kind.parts(object);
    return kind == Kind.BITS || kind == Kind.TEXT
        ? parts.toArray()
        : parts.subList(kind.header(), parts.size());
  }

  @SuppressWarnings("unchecked")
  private static boolean matches(Object state, Object object, Likeness likeness) {
    if (state instanceof Table.Place source) {
      return source.holds(object);
    }
    Object now = isPrimitiveArray(object) ? object : stateOf(object);
    if (!(state instanceof List<?> && now instanceof List<?>)) {
      return Objects.deepEquals(state, now);
    }
    var before = (List<@Nullable Object>) state;
    var after = (List<@Nullable Object>) now;
    if (likeness.inOrder(before, after)) {
      return true;
    }
    Kind kind = Kind.of(object);
    return kind != null
        && kind.isUnordered()
        && before.size() == after.size()
        && likeness.inAnyOrder(before, after, kind.isMap() ? 2 : 1);
  }
}
