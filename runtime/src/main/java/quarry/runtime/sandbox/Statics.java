package quarry.runtime.sandbox;

import java.util.BitSet;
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
  static final int SETS = 2;

  /** To see whether it has been set. */
  static final int TESTS = 3;

  /**
   * What the survey found, by slot.
   *
   * @param copied the values of slots that are not shared, by identity
   * @param unusable the class that keeps such a value from being copied
   * @param flat collections of shared things, in which lookups need no copy
   * @param entangled those that hold something mutable which another holds too
   * @param shared what all tasks share, since nothing can change it
   * @param homes for the objects that tasks copy and only read: where each is
   */
  record Survey(
      Set<Object> copied,
      Map<Object, String> unusable,
      BitSet holdsCopied,
      BitSet flat,
      BitSet entangled,
      Set<Object> shared,
      Map<Object, Home> homes) {}

  /** A field, and what it holds. */
  record Home(Slot slot, Object value) {}

  final @Nullable Initialising initialising;
  final FrozenArrays tables;
  final List<Slot> slots;
  final Survey survey;
  final StaticCopier copier;
  final StaticChanges changes;

  private final boolean[] shared;
  private final boolean[] flat;
  private final boolean[] mustBeSet;

  /** For the initialisers, which may write anything. */
  Statics(Initialising initialising, List<Slot> slots) {
    this(
        initialising,
        slots,
        new FrozenArrays(List.of()),
        new Survey(
            Set.of(), Map.of(), new BitSet(), new BitSet(), new BitSet(), Set.of(), Map.of()),
        new StaticCopier(Set.of(), Map.of()),
        new StaticChanges(Set.of(), Map.of()));
  }

  Statics(
      @Nullable Initialising initialising,
      List<Slot> slots,
      FrozenArrays tables,
      Survey survey,
      StaticCopier copier,
      StaticChanges changes) {
    this.initialising = initialising;
    this.slots = slots;
    this.tables = tables;
    this.survey = survey;
    this.copier = copier;
    this.changes = changes;
    shared = new boolean[slots.size()];
    flat = new boolean[slots.size()];
    mustBeSet = new boolean[slots.size()];
    for (Slot slot : slots) {
      int i = slot.index();
      shared[i] = initialising != null || !(slot.isAssigned() || survey.holdsCopied().get(i));
      flat[i] = survey.flat().get(i);
      mustBeSet[i] = initialising == null && slot.discipline() == Discipline.SET_FIRST;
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
    if (own != null && own.isSet[slot]) {
      return own.objects[slot];
    } else if (mode == LOOKS_UP && statics.flat[slot]) {
      return own == null ? real : own.copyIfAny(real);
    }
    statics.readingUnset(meter, slot, mode);
    boolean settles = !statics.mustBeSet[slot] || mode == SETS || statics.isFirstUser(meter, slot);
    return own(meter).take(real, statics.slots.get(slot), settles);
  }

  /** For rewritten code: the same for the bits of a primitive field. */
  public static long number(long real, int slot, int mode) {
    Meter meter = Meter.current();
    OwnStatics own = meter.own;
    if (own != null && own.isSet[slot]) {
      return own.numbers[slot];
    }
    meter.statics.readingUnset(meter, slot, mode);
    return real;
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

  /** The first task is spared: what it fills and hands out is mostly its own. */
  boolean isScratch(Object object) {
    Meter meter = meterHere();
    Object original =
        meter == null || meter.own == null || meter.isFirstTask
            ? null
            : meter.own.originalOf(object);
    return original != null && !survey.homes().containsKey(original);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Meter meterHere() {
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
    return meter.isFirstTask && !slots.get(slot).precedesRoot();
  }

  private void readingUnset(Meter meter, int slot, int mode) {
    if (mustBeSet[slot] && mode < SETS && !isFirstUser(meter, slot)) {
      throw Guards.forbiddenHere(
          "reads "
              + slots.get(slot).field().id()
              + " before this task has set it, as "
              + slots.get(slot).changedAt()
              + " does"
              + OwnStatics.ADVICE);
    }
  }

  static OwnStatics own(Meter meter) {
    if (meter.own == null) {
      meter.own = new OwnStatics(meter);
    }
    return meter.own;
  }
}
