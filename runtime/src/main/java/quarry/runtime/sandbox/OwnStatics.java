package quarry.runtime.sandbox;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.StaticPlan.Discipline;
import quarry.runtime.sandbox.StaticPlan.Slot;
import quarry.runtime.sandbox.Statics.Scratch;

/** One task's versions of the static fields, by slot. They are made when it first needs one. */
final class OwnStatics {
  static final String ADVICE =
      ": no task sees what another leaves in a static field. Pass the data as arguments and results,"
          + " make it a local variable, or set all of it at the start of each task that uses it";

  /** A comparison that costs no more than this is made for every miss. */
  private static final int CHEAP_FUEL = 2_000;

  /** A costlier one waits for a write, or until the task has done this many times as much work. */
  private static final int WORK_PER_COMPARISON = 8;

  /** What a real field holds, which the task has copied or replaced. */
  private record Original(Slot slot, @Nullable Object value, boolean replaced) {}

  final boolean[] isSet;
  final long[] numbers;
  final @Nullable Object[] objects;
  final WrittenElements elements = new WrittenElements();
  final UnsetParts parts = new UnsetParts(this);
  final Misses misses;
  final LastingWrites writes;

  /** The strings that the task has interned, if {@code ==} could tell them from their copies. */
  final Set<Object> interned = Collections.newSetFromMap(new IdentityHashMap<>(0));

  private final Meter meter;
  private final Statics statics;
  private final boolean[] isAssigned;
  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Slot> taken = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Object> byCopy = new IdentityHashMap<>();
  private final List<Original> originals = new ArrayList<>();

  /** The real scratch objects whose copies the task has cleared or filled. */
  private final Set<Object> reset = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** The real objects of libraries that the task has copies of, and that later tasks reset. */
  private final List<Object> resettable = new ArrayList<>(0);

  /**
   * By slot, the last miss that found it unchanged, and the fuel from which to look again. The last
   * place stands for all that memos hold.
   */
  private final long[] comparedIn;

  private final long[] compareFrom;

  /** The count of {@link #writes} at that time. */
  private final long[] writesBefore;

  /** By slot, the classes that the task has used whose initialisers use it. */
  private final Map<Integer, Set<String>> overwriters = new HashMap<>(0);

  /** By slot, the last of those that came after the task had set it. */
  private final Map<Integer, String> overwrittenBy = new HashMap<>(0);

  private boolean hasKeyed;

  /** What the task has done that is wrong, unless no other task follows. */
  private @Nullable String fault;

  /** Where a miss ran while a remembered value was changed. */
  private @Nullable String missAmidChange;

  OwnStatics(Meter meter) {
    this.meter = meter;
    statics = meter.statics;
    int slots = statics.slots.size();
    meter.charge(slots);
    isSet = new boolean[slots];
    isAssigned = new boolean[slots];
    numbers = new long[slots];
    objects = new Object[slots];
    comparedIn = new long[statics.memos.isEmpty() ? 0 : slots + 1];
    compareFrom = new long[comparedIn.length];
    writesBefore = new long[comparedIn.length];
    misses = new Misses(this, statics);
    writes = new LastingWrites(meter, misses, () -> {});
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

  /** In no fixed order. */
  Collection<Object> copies() {
    return copies.values();
  }

  /** Whether it is the task's copy of a static object that tasks must put back. */
  boolean isConstantsCopy(Object object) {
    Object original = originalOf(object);
    return original != null && statics.survey.homes().containsKey(original);
  }

  List<@Nullable Object> memoTables() {
    List<@Nullable Object> tables = new ArrayList<>(misses.values);
    for (Original original : originals) {
      if (original.slot().discipline().isRemembered()) {
        tables.add(versionOf(original));
      }
    }
    return tables;
  }

  /** {@code settles} if later reads of the field need no check. */
  @Nullable Object take(@Nullable Object real, Slot slot, boolean settles) {
    Object own = real != null && statics.survey.copied().contains(real) ? copy(real, slot) : real;
    if (settles) {
      isSet[slot.index()] = true;
      objects[slot.index()] = own;
    }
    return own;
  }

  void assign(int slot, @Nullable Object value, @Nullable Object real) {
    replace(slot, real);
    objects[slot] = value;
  }

  void assign(int slot, long value, long real) {
    replace(slot, real);
    numbers[slot] = value;
  }

  /**
   * Plain Java may run that initialiser now. A variable or an array must then be set again. The
   * task may have another object's contents in hand, and fails.
   */
  void mayOverwrite(String className, Slot slot) {
    int index = slot.index();
    if (!overwriters.computeIfAbsent(index, _ -> new HashSet<>()).add(className)) {
      return;
    }
    if (isAssigned[index]) {
      isSet[index] = false;
      overwrittenBy.put(index, className);
    } else if (slot.discipline() == Discipline.WRITE_FIRST) {
      originals.stream()
          .filter(it -> it.slot().index() == index)
          .flatMap(it -> statics.survey.scratchIn(it.value()).stream())
          .forEach(scratch -> elements.forget(copies.get(scratch.object())));
    } else if (originals.stream().anyMatch(it -> it.slot().index() == index)) {
      overwrittenBy.put(index, className);
      failIfOverwritten(slot);
    }
  }

  void failIfOverwritten(Slot slot) {
    String className = overwrittenBy.get(slot.index());
    if (className != null) {
      throw Guards.forbiddenHere(
          "has "
              + slot.field().id()
              + " in use when it first comes to "
              + className
              + ", whose initialiser plain Java may run just then, and which overwrites that field:"
              + " give the initialiser a variable of its own");
    }
  }

  void wasReset(Object copy) {
    parts.wasReset(copy);
    for (Original original : originals) {
      if (statics.survey.overwritten().contains(original.value())
          && Identity.same(copies.get(original.value()), copy)) {
        reset.add(original.value());
      }
    }
    if (copy.getClass().isArray()) {
      WrittenElements.writingRange(copy, 0, Integer.MAX_VALUE);
    }
  }

  /** Whether it is the task's copy of something that later tasks overwrite. */
  boolean isScratch(Object copy) {
    Object original = originalOf(copy);
    return statics.survey.overwritten().contains(original)
        && !statics.survey.scratchIn(original).isEmpty();
  }

  /** The object leaves the task. A library's view would show what later tasks put in its place. */
  void blameIfViewOfScratch(Object object) {
    if (resettable.isEmpty() || object.getClass().isArray() || StaticCopier.isMutableJdk(object)) {
      return;
    }
    Snapshot behind = misses.newSnapshot();
    behind.add(object);
    for (Object real : resettable) {
      if (behind.contains(Objects.requireNonNull(copies.get(real)))) {
        Slot slot = Objects.requireNonNull(statics.survey.resets().get(real)).slot();
        blame(
            slot.changedAt()
                + " overwrites "
                + slot.field().id()
                + ", and a task passes on a view of that: pass on a copy");
      }
    }
  }

  /** Whether a {@link Reset} checks all that the task leaves in this copy, even in its memos. */
  boolean isResettable(Object copy) {
    return resettable.stream().anyMatch(real -> Identity.same(copies.get(real), copy));
  }

  boolean hasReset(@Nullable Object real) {
    return reset.contains(real);
  }

  /** Fails the task if the value is a way round the checks of scratch space that is not yet set. */
  void requireScratchSet(@Nullable Object real, Slot slot) {
    for (Scratch scratch : statics.survey.scratchIn(real)) {
      boolean isChecked =
          scratch.slot().index() == slot.index()
              || (scratch.isByElement()
                  && statics.watchesBytes
                  && scratch.object() instanceof byte[]);
      if (!isChecked
          && !statics.isFirstUser(meter, scratch.slot().index())
          && !reset.contains(scratch.object())
          && !elements.isAllWritten(copies.get(scratch.object()))) {
        throw Guards.forbiddenHere(
            "reads "
                + slot.field().id()
                + ", which shows what "
                + scratch.slot().field().id()
                + " holds, before this task has set all of that"
                + ADVICE);
      }
    }
  }

  /** A memo's miss uses a field, which must be the same for whichever task misses first. */
  void usedByMiss(Slot slot, @Nullable Object real) {
    if (fault == null && (statics.varies[slot.index()] || isChangedNow(slot, real))) {
      blameMissFor(slot);
    } else {
      memosUsedByMiss();
    }
  }

  /** A miss may come upon what memos hold. */
  void memosUsedByMiss() {
    if (missAmidChange == null && compareIfDue(comparedIn.length - 1, misses::holdsAChangedValue)) {
      missAmidChange = Guards.here();
    }
  }

  void blameMissFor(Slot slot) {
    if (fault == null) {
      blame(
          Guards.here()
              + " uses "
              + slot.field().id()
              + ", which tasks change, for a value that a static memo table or a field that is set"
              + " on first use keeps for later tasks. Make it a part of the key, or work the value"
              + " out in each task");
    }
  }

  boolean isBlamed() {
    return fault != null;
  }

  /** Fails the task at its end, unless it is the job's only one. */
  void blame(String why) {
    fault = fault == null ? why : fault;
  }

  /** Fails the task if it has left a change that another task would see in plain Java. */
  void end(boolean isOnlyTask) {
    if (fault != null && !isOnlyTask) {
      throw Guards.forbidden(fault);
    }
    for (Original original : List.copyOf(originals)) {
      Slot slot = original.slot();
      // A lookup in the real collection, or an initialiser, may have missed the task's own change.
      boolean counts =
          !isOnlyTask
              || statics.survey.flat().get(slot.index())
              || statics.survey.lateFields().contains(slot.field().id());
      if (counts && mustStay(original) && differs(original)) {
        throw Guards.forbidden(
            slot.changedAt()
                + " changes "
                + slot.field().id()
                + ", and the task leaves it changed"
                + ADVICE);
      }
    }
    misses.end(isOnlyTask);
    if (missAmidChange != null && !isOnlyTask) {
      throw Guards.forbidden(
          missAmidChange
              + " works out a value to remember while the task has changed one that was remembered"
              + " before: change a copy of that");
    }
    for (Object real : isOnlyTask ? List.of() : List.copyOf(resettable)) {
      Objects.requireNonNull(statics.survey.resets().get(real))
          .requireForgets(real, Objects.requireNonNull(copies.get(real)), statics);
    }
  }

  /** But for those of its parts that are scratch space or memo tables. */
  private boolean mustStay(Original original) {
    Discipline discipline = original.slot().discipline();
    return (discipline == Discipline.RESTORE && !original.slot().isKnownCache())
        || (!original.replaced()
            && (discipline == Discipline.MEMO
                || discipline == Discipline.LAZY
                || original.value() instanceof ByteBuffer
                || statics.survey.entangled().get(original.slot().index())));
  }

  /** A task may change a constant by a way that the plan did not see, and later put it back. */
  private boolean isChangedNow(Slot slot, @Nullable Object real) {
    return slot.discipline() == Discipline.RESTORE
        && !slot.isKnownCache()
        && copies.containsKey(real)
        && compareIfDue(slot.index(), () -> watchAndCompare(real));
  }

  private boolean watchAndCompare(@Nullable Object real) {
    var changes = new StaticChanges(statics.survey, copies);
    boolean differs = changes.differ(real, copyIfAny(real));
    changes.compared().map(copies::get).forEach(writes::addCopy);
    return differs || changes.hasMoved;
  }

  private boolean compareIfDue(int index, BooleanSupplier comparison) {
    if (writesBefore[index] == writes.count
        && (comparedIn[index] == misses.begun || meter.used() < compareFrom[index])) {
      return false;
    }
    writes.begin();
    writesBefore[index] = writes.count;
    comparedIn[index] = misses.begun;
    long before = meter.used();
    boolean isChanged = comparison.getAsBoolean();
    long cost = meter.used() - before;
    compareFrom[index] = cost <= CHEAP_FUEL ? 0 : meter.used() + WORK_PER_COMPARISON * cost;
    return isChanged;
  }

  private boolean differs(Original original) {
    Slot slot = original.slot();
    if (slot.field().type().isPrimitive()) {
      return !Long.valueOf(numbers[slot.index()]).equals(original.value());
    }
    return new StaticChanges(statics.survey, copies).differ(original.value(), versionOf(original));
  }

  private @Nullable Object versionOf(Original original) {
    return original.replaced() ? objects[original.slot().index()] : copyIfAny(original.value());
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
    if (!hasKeyed && statics.survey.entangled().get(slot.index())) {
      // Copying hashes and sorts anew, so it must come before any key has changed.
      hasKeyed = true;
      statics.survey.keyed().forEach(value -> statics.copier.copy(value, copies));
    }
    if (taken.put(real, slot) == null) {
      originals.add(new Original(slot, real, false));
      if (slot.isConstant() && statics.survey.lateFields().contains(slot.field().id())) {
        refuseUndoneChanges(new Original(slot, real, false));
      }
      for (UnsetParts.Unset part : statics.survey.parts().getOrDefault(real, List.of())) {
        parts.watch(part, copies, meter.isFirstTask);
      }
      for (Scratch scratch : statics.survey.scratchIn(real)) {
        if (scratch.isByElement() && !statics.isFirstUser(meter, scratch.slot().index())) {
          elements.watch(copies.get(scratch.object()), scratch.slot());
        }
        if (statics.survey.resets().containsKey(scratch.object())
            && !statics.survey.rootsOwn().get(scratch.slot().index())
            && resettable.stream().noneMatch(known -> Identity.same(known, scratch.object()))) {
          resettable.add(scratch.object());
        }
      }
    }
    return copy;
  }

  /** In plain Java an initialiser may run, and read it, before a change is put back. */
  private void refuseUndoneChanges(Original original) {
    var undoing =
        new LastingWrites(
            meter,
            misses,
            () -> {
              if (differs(original)) {
                throw Guards.forbiddenHere(
                    "changes "
                        + original.slot().field().id()
                        + ", which another class's initialiser reads: a job runs its initialisers"
                        + " before its tasks; change a copy");
              }
            });
    var changes = new StaticChanges(statics.survey, copies);
    var _ = changes.differ(original.value(), versionOf(original));
    changes.compared().map(copies::get).forEach(undoing::addCopy);
    undoing.begin();
  }

  private void replace(int index, @Nullable Object real) {
    Slot slot = statics.slots.get(index);
    if (misses.depth > 0) {
      usedByMiss(slot, null);
    }
    if (slot.filledBy() >= 0 && !misses.isRunning(slot.filledBy())) {
      Memos.Table table = statics.memos.get(slot.filledBy());
      blame(
          Guards.here()
              + " changes "
              + slot.field().id()
              + ", which "
              + table.place()
              + " sets on first use"
              + ADVICE);
    }
    isSet[index] = true;
    if (!isAssigned[index]) {
      isAssigned[index] = true;
      originals.add(new Original(slot, real, true));
    }
  }
}
