package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.StaticPlan.Discipline;
import quarry.runtime.sandbox.StaticPlan.Slot;

/** One task's versions of the static fields, by slot. They are made when it first needs one. */
final class OwnStatics {
  static final String ADVICE =
      ": no task sees what another leaves in a static field. Pass the data as arguments and results,"
          + " make it a local variable, or set all of it at the start of each task that uses it";

  /** What a real field holds, which the task has copied or replaced. */
  private record Original(Slot slot, @Nullable Object value, boolean replaced) {}

  final boolean[] isSet;
  final long[] numbers;
  final @Nullable Object[] objects;
  final WrittenElements elements = new WrittenElements();

  /** Set once a memo's key has lost something that its value depends on. */
  @Nullable String lostKey;

  private final Meter meter;
  private final Statics statics;
  private final boolean[] isAssigned;
  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Slot> taken = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Object> byCopy = new IdentityHashMap<>();
  private final List<Original> originals = new ArrayList<>();

  OwnStatics(Meter meter) {
    this.meter = meter;
    statics = meter.statics;
    int slots = statics.slots.size();
    meter.charge(slots);
    isSet = new boolean[slots];
    isAssigned = new boolean[slots];
    numbers = new long[slots];
    objects = new Object[slots];
  }

  @Nullable Object copyIfAny(@Nullable Object real) {
    return copies.getOrDefault(real, real);
  }

  @Nullable Object originalOf(Object copy) {
    if (byCopy.size() < copies.size()) {
      copies.forEach((original, own) -> byCopy.put(own, original));
    }
    return byCopy.get(copy);
  }

  List<@Nullable Object> memoTables() {
    List<@Nullable Object> tables = new ArrayList<>();
    for (Original original : originals) {
      if (original.slot().isMemo()) {
        tables.add(
            original.replaced() ? objects[original.slot().index()] : copyIfAny(original.value()));
      }
    }
    return tables;
  }

  /** {@code settles} if later reads of the field need no check. */
  @Nullable Object take(@Nullable Object real, Slot slot, boolean settles) {
    Object own = real != null && statics.survey.copied().contains(real) ? copy(real, slot) : real;
    // The field of an enum has a value for each constant.
    if (settles && slot.field().isStatic()) {
      isSet[slot.index()] = true;
      objects[slot.index()] = own;
    }
    return own;
  }

  void assign(int slot, @Nullable Object value, @Nullable Object real) {
    if (!isAssigned[slot]) {
      replace(slot, real);
    }
    objects[slot] = value;
  }

  void assign(int slot, long value, long real) {
    if (!isAssigned[slot]) {
      replace(slot, real);
    }
    numbers[slot] = value;
  }

  /** Fails the task if it has left a change that another task would see in plain Java. */
  void end(boolean isOnlyTask) {
    if (lostKey != null && !isOnlyTask) {
      throw Guards.forbidden(lostKey);
    }
    for (Original original : List.copyOf(originals)) {
      Slot slot = original.slot();
      boolean checked =
          slot.discipline() == Discipline.RESTORE
              || (slot.isMemo() && mergesKeys(original.value()))
              || statics.survey.entangled().get(slot.index());
      // A lookup that was given the real collection may have missed the task's own change.
      if (checked
          && (!isOnlyTask || statics.survey.flat().get(slot.index()))
          && differs(original)) {
        throw Guards.forbidden(
            slot.changedAt()
                + " changes "
                + slot.field().id()
                + ", and the task leaves it changed"
                + ADVICE);
      }
    }
  }

  /** Its comparator may take two keys for one. */
  private static boolean mergesKeys(@Nullable Object table) {
    return table instanceof SortedMap<?, ?> map && map.comparator() != null;
  }

  private boolean differs(Original original) {
    Slot slot = original.slot();
    if (slot.field().type().isPrimitive()) {
      return !Long.valueOf(numbers[slot.index()]).equals(original.value());
    }
    Object now = original.replaced() ? objects[slot.index()] : copyIfAny(original.value());
    return statics.changes.differ(original.value(), now, copies, !slot.isKnownCache());
  }

  private @Nullable Object copy(Object real, Slot slot) {
    String unusable = statics.survey.unusable().get(real);
    if (unusable != null) {
      throw Guards.forbiddenHere(
          "reads "
              + slot.field().id()
              + ", which holds a "
              + unusable
              + " that could carry state between tasks; create it inside the task instead");
    }
    Object copy = statics.copier.copy(real, copies);
    if (taken.put(real, slot) == null) {
      originals.add(new Original(slot, real, false));
      if (slot.discipline() == Discipline.WRITE_FIRST
          && !statics.isFirstUser(meter, slot.index())) {
        elements.watch(copy, slot);
      }
    }
    return copy;
  }

  private void replace(int slot, @Nullable Object real) {
    isAssigned[slot] = true;
    isSet[slot] = true;
    originals.add(new Original(statics.slots.get(slot), real, true));
  }
}
