package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.StaticPlan.Discipline;
import quarry.runtime.sandbox.StaticPlan.Slot;

/**
 * Keeps a job's static fields from carrying state between tasks. The real fields never change after
 * the initialisers. What is immutable is shared, with its arrays frozen; of anything else a task
 * gets its {@link OwnStatics own version}.
 */
public final class Statics {
  /** How an instruction reads a field: for any purpose. */
  static final int READS = 0;

  /** Only to call methods that neither change a collection nor hand out a way to. */
  static final int LOOKS_UP = 1;

  /** To clear or fill what it holds. */
  static final int RESETS = 2;

  /** To see whether it has been set. */
  static final int TESTS = 3;

  /**
   * What the survey found. The bits are by slot.
   *
   * @param copied the values of slots that are not shared, by identity
   * @param unusable the class that keeps such a value from being copied
   * @param flat collections of shared things, in which lookups need no copy
   * @param entangled those that hold something mutable which another holds too
   * @param rootsOwn those that only the job's first task can read
   * @param shared what all tasks share, since nothing can change it
   * @param homes for the objects that tasks copy and only read: where each is
   * @param scratch for the values of slots: the scratch space that each is or holds
   * @param overwritten scratch space and memo tables, which tasks may leave changed
   * @param resets for scratch space that is a library's object: how tasks set it
   * @param parts for the values of slots: the scratch space within each
   * @param scratchFields the fields of each object that tasks may leave changed
   * @param keyed the values of entangled slots that hash or sort what tasks may change
   * @param memoFields those of static objects, each with its {@link Memos#depthOf depth}
   * @param lateFields what an initialiser reads that plain Java may run in the midst of a task
   */
  record Survey(
      Set<Object> copied,
      Map<Object, String> unusable,
      BitSet holdsCopied,
      BitSet flat,
      BitSet entangled,
      BitSet rootsOwn,
      Set<Object> shared,
      Map<Object, Home> homes,
      Map<Object, List<Scratch>> scratch,
      Set<Object> overwritten,
      Map<Object, Reset> resets,
      Map<Object, List<UnsetParts.Unset>> parts,
      Map<Object, List<Field>> scratchFields,
      List<Object> keyed,
      Map<Field, Integer> memoFields,
      Set<String> lateFields,
      Map<Object, Object[]> composedParts,
      Comparands comparands) {
    /** With nothing found yet. */
    Survey(
        Map<Field, Integer> memoFields,
        Set<String> lateFields,
        Map<Object, Object[]> composedParts,
        Comparands comparands) {
      this(
          StaticSurvey.identitySet(),
          new IdentityHashMap<>(),
          new BitSet(),
          new BitSet(),
          new BitSet(),
          new BitSet(),
          StaticSurvey.identitySet(),
          new IdentityHashMap<>(),
          new IdentityHashMap<>(),
          StaticSurvey.identitySet(),
          new IdentityHashMap<>(),
          new IdentityHashMap<>(),
          new IdentityHashMap<>(),
          new ArrayList<>(),
          memoFields,
          lateFields,
          composedParts,
          comparands);
    }

    List<Scratch> scratchIn(@Nullable Object value) {
      return scratch.getOrDefault(value, List.of());
    }
  }

  /** A field, and what it holds. */
  record Home(Slot slot, Object value) {}

  /** An object that each task must set before it reads it: at once, or element by element. */
  record Scratch(Object object, Slot slot, boolean isByElement) {}

  final @Nullable Initialising initialising;
  final FrozenArrays tables;
  final List<Slot> slots;
  final List<Memos.Table> memos;
  final Survey survey;
  final KeyClasses keyClasses;
  final StaticCopier copier;
  final FixedOrder order;
  final StandIns standIns = new StandIns();
  final boolean watchesBytes;
  final boolean emptiesAMemo;

  /** By slot, whether what a memo works out from it may differ from one task to the next. */
  final boolean[] varies;

  private final boolean[] shared;
  private final boolean[] flat;
  private final boolean[] mustBeSet;
  private final boolean[] mayPrecedeRoot;

  /** For the initialisers, which may write anything. */
  Statics(Initialising initialising, StaticPlan plan) {
    this(
        initialising,
        plan,
        new FrozenArrays(List.of()),
        new Survey(Map.of(), Set.of(), Map.of(), new Comparands()));
  }

  Statics(
      @Nullable Initialising initialising, StaticPlan plan, FrozenArrays tables, Survey survey) {
    this.initialising = initialising;
    this.tables = tables;
    this.survey = survey;
    slots = plan.slots;
    memos = plan.tables;
    keyClasses = plan.keyClasses;
    emptiesAMemo = plan.memoSites.emptiesATable;
    order = new FixedOrder(plan.reach);
    watchesBytes = plan.scratchSites.watchesBytes;
    copier = new StaticCopier(survey.shared(), survey.composedParts());
    shared = new boolean[slots.size()];
    flat = new boolean[slots.size()];
    mustBeSet = new boolean[slots.size()];
    mayPrecedeRoot = new boolean[slots.size()];
    varies = new boolean[slots.size()];
    for (Slot slot : slots) {
      int i = slot.index();
      shared[i] = initialising == null && !(slot.isAssigned() || survey.holdsCopied().get(i));
      flat[i] = survey.flat().get(i);
      mustBeSet[i] = initialising == null && slot.discipline().mustBeSet();
      mayPrecedeRoot[i] = slot.precedesRoot() || plan.initialiserSites.isOverwritten(slot);
      varies[i] =
          plan.isChangedByTasks(slot)
              && slot.discipline() != Discipline.FREE
              && !slot.discipline().isRemembered();
    }
  }

  /** For rewritten code: the running task's version of what the real field holds. */
  public static @Nullable Object object(@Nullable Object real, int slot, int mode) {
    Meter meter = Meter.current();
    Statics statics = meter.statics;
    if (statics.shared[slot]) {
      return real;
    }
    OwnStatics own = meter.own;
    if (statics.isUsedByAnInitialiser(slot)) {
      return real;
    } else if (own != null && own.misses.depth > 0) {
      own.usedByMiss(statics.slots.get(slot), real);
    }
    if (own != null && own.isSet[slot]) {
      return own.objects[slot];
    } else if (mode == LOOKS_UP && statics.flat[slot]) {
      return own == null ? real : own.copyIfAny(real);
    }
    boolean settles = statics.readingUnset(meter, slot, mode, real);
    if (mode != RESETS) {
      own(meter).requireScratchSet(real, statics.slots.get(slot));
    }
    return own(meter).take(real, statics.slots.get(slot), settles);
  }

  /** For rewritten code: the same for the bits of a primitive field. */
  public static long number(long real, int slot, int mode) {
    Meter meter = Meter.current();
    OwnStatics own = meter.own;
    if (own != null && own.misses.depth > 0) {
      own.usedByMiss(meter.statics.slots.get(slot), null);
    }
    if (own != null && own.isSet[slot]) {
      return own.numbers[slot];
    }
    if (!meter.statics.isUsedByAnInitialiser(slot)) {
      meter.statics.readingUnset(meter, slot, mode, null);
    }
    return real;
  }

  /** Notes such a use, which reading the initialiser's code may not have shown. */
  private boolean isUsedByAnInitialiser(int slot) {
    if (initialising != null) {
      initialising.writes.used(initialising.running, slots.get(slot).field());
    }
    return initialising != null;
  }

  /** For rewritten code: precedes a use of a class whose initialiser uses that scratch space. */
  public static void mayOverwrite(String className, int slot) {
    Meter meter = Meter.current();
    if (meter.statics.initialising == null) {
      own(meter).mayOverwrite(className, meter.statics.slots.get(slot));
    }
  }

  /** For rewritten code: a call that clears or fills the object has returned. */
  public static void wasReset(Object object) {
    OwnStatics own = Meter.current().own;
    if (own != null) {
      own.wasReset(object);
    }
  }

  /** For rewritten code: a task assigns to a static field. */
  public static void setObject(@Nullable Object value, @Nullable Object real, int slot) {
    own(Meter.current()).assign(slot, value, real);
  }

  /** For rewritten code: the same for the bits of a primitive field. */
  public static void setNumber(long value, long real, int slot) {
    own(Meter.current()).assign(slot, value, real);
  }

  /** For rewritten code: whether an assignment goes to the real field. */
  public static boolean isInitialising() {
    return Meter.current().statics.initialising != null;
  }

  /** The object of a static field that this is the running task's copy of, or else itself. */
  Object originalOf(Object object) {
    Meter meter = survey.homes().isEmpty() ? null : meterHere();
    Object original = meter == null || meter.own == null ? null : meter.own.originalOf(object);
    return original != null && survey.homes().containsKey(original) ? original : object;
  }

  /** The other way. */
  Object versionOf(Object original) {
    Home home = survey.homes().get(original);
    Meter meter = home == null ? null : meterHere();
    if (home == null || meter == null) {
      return original;
    }
    own(meter).take(home.value(), home.slot(), false);
    return Objects.requireNonNull(own(meter).copyIfAny(original));
  }

  List<@Nullable Object> memoTables() {
    Meter meter = meterHere();
    return meter == null || meter.own == null ? List.of() : meter.own.memoTables();
  }

  /** The first task fails for passing such a thing on only if another task follows it. */
  boolean isScratch(Object object) {
    Meter meter = meterHere();
    OwnStatics own = meter == null ? null : meter.own;
    Object original = own == null ? null : own.originalOf(object);
    if (own != null && original == null) {
      own.blameIfViewOfScratch(object);
    }
    if (meter == null || own == null || original == null || survey.homes().containsKey(original)) {
      return false;
    }
    for (Scratch scratch : survey.scratchIn(original)) {
      if (!survey.rootsOwn().get(scratch.slot().index())) {
        own.blame(
            scratch.slot().changedAt()
                + " overwrites "
                + scratch.slot().field().id()
                + ", which the root passes on to other tasks: pass on a copy");
      }
    }
    return !meter.isFirstTask;
  }

  /** Whether {@link #leaves} may object to anything. */
  boolean watchesWhatLeaves() {
    Comparands comparands = survey.comparands();
    return comparands.isEmpty()
        ? !memos.isEmpty() && !comparands.equalities.isEmpty()
        : !memos.isEmpty() || comparands.interns;
  }

  /**
   * An object leaves the running task. If a memo or {@code intern} gave it, the same gives another
   * task an object of its own, which the job might tell from this one.
   */
  void leaves(Object object) {
    Meter meter = meterHere();
    OwnStatics own = meter == null ? null : meter.own;
    if (own == null) {
      return;
    }
    String comparison = survey.comparands().placeOf(object.getClass());
    if (own.interned.contains(object)) {
      own.blame(
          "a task passes on a string that it has interned, and "
              + comparison
              + " may compare it with ==, though it arrives as a copy: compare with equals");
    }
    // A task that is given an array sees for itself whether it has a twin.
    String equality =
        object.getClass().isArray()
            ? null
            : survey.comparands().equalities.placeOf(object.getClass(), true);
    Memos.Table table = comparison == null && equality == null ? null : own.misses.tableOf(object);
    if (table != null && !survey.homes().containsKey(originalOf(object))) {
      own.blame(
          table.place()
              + " keeps a value in "
              + table.id()
              + " that the task passes on, and "
              + (comparison != null
                  ? comparison + " may compare it with =="
                  : equality + " may ask whether it is the same lambda as another")
              + ": each task fills that field anew, with objects of its own. Compare contents, pass"
              + " on a copy, or make the objects in a static initialiser");
    }
  }

  @SuppressWarnings("ReferenceEquality")
  @Nullable Meter meterHere() {
    return Thread.currentThread() instanceof StepThread thread
            && thread.meter != null
            && thread.meter.statics == this
        ? thread.meter
        : null;
  }

  static boolean isFrozen(Object array) {
    int length = Costs.arrayLength(array);
    return Meter.current().statics.tables.contains(array, length)
        || ProblemArrays.has(array, length);
  }

  /** Whether plain Java would show this task the field as the initialisers left it. */
  boolean isFirstUser(Meter meter, int slot) {
    return meter.isFirstTask && !mayPrecedeRoot[slot];
  }

  /** Fails a task that must not read the field yet. Gives whether later reads need no check. */
  private boolean readingUnset(Meter meter, int index, int mode, @Nullable Object real) {
    if (!mustBeSet[index] || isFirstUser(meter, index)) {
      return true;
    }
    Slot slot = slots.get(index);
    OwnStatics own = meter.own;
    boolean isSet =
        own != null
            && (slot.filledBy() >= 0
                ? own.misses.isRunning(slot.filledBy())
                : slot.discipline() == Discipline.RESET_FIRST && own.hasReset(real));
    if (!isSet && mode < RESETS) {
      if (own != null) {
        own.failIfOverwritten(slot);
      }
      throw Guards.forbiddenHere(
          "reads "
              + slot.field().id()
              + " before this task has set it, as "
              + slot.changedAt()
              + " does"
              + OwnStatics.ADVICE);
    }
    return isSet;
  }

  static OwnStatics own(Meter meter) {
    if (meter.own == null) {
      meter.own = new OwnStatics(meter);
    }
    return meter.own;
  }
}
