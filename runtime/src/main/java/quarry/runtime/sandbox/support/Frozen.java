package quarry.runtime.sandbox.support;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * All that a job's static fields reach, and the failure of a write to it. Only the loading thread
 * adds to it, before any task runs.
 */
public final class Frozen {
  private static final String PER_TASK =
      ": each task then runs the initialiser again and sees nothing that another wrote, so a tally"
          + " would restart in each task. Return"
          + " tallies as values, and pass settings as arguments. To share a table, use"
          + " SharedTask or Minimax";

  private static final String FOR_GENERATORS =
      ". With @PerTask it would give every task the same numbers, so "
          + Generators.ADVICE
          + ". One that only fills a table can be a local variable of the static block";

  /**
   * The static field by which an object was first reached.
   *
   * @param advice the sentences that say how to let it change
   */
  record Home(String field, String advice) {}

  final FrozenArrays arrays = new FrozenArrays();

  /** The numbers in the texts of the frozen arrays, and of those that an initialiser has shown. */
  final IdentityHashMap<Object, Integer> shownArrays = new IdentityHashMap<>();

  private final IdentityHashMap<Object, Home> homes = new IdentityHashMap<>();
  private final List<Object> inOrder = new ArrayList<>();
  private final Predicate<String> isAuthors;

  /** {@code isAuthors} tells the author's classes from libraries' by their names. */
  public Frozen(Predicate<String> isAuthors) {
    this.isAuthors = isAuthors;
  }

  /** Each frozen object but the boxes, in an order that follows from the job alone. */
  public List<Object> objects() {
    return Collections.unmodifiableList(inOrder);
  }

  boolean contains(Object object) {
    return homes.containsKey(object);
  }

  void add(Object object, Home home) {
    homes.put(object, home);
    inOrder.add(object);
    if (object instanceof JobInstance instance) {
      // A hash code is given on first use, which would be a write by a task.
      int hash = instance.quarry$word() & Integer.MAX_VALUE;
      instance.quarry$word((hash == 0 ? Hashes.nextHash() : hash) | JobInstance.MAY_BE_FROZEN);
    } else if (object.getClass().isArray()) {
      arrays.add(object);
      shownArrays.computeIfAbsent(object, _ -> Hashes.nextHash());
    }
  }

  /** The static field by which it was first reached, or nothing for a literal. */
  public String fieldOf(Object object) {
    return homes.getOrDefault(object, new Home("", "")).field;
  }

  Home homeOf(Field field) {
    String className = field.getDeclaringClass().getName();
    if (!field.isEnumConstant()) {
      return homeOf(className + "." + field.getName());
    } else if (!isAuthors.test(className)) {
      return new Home(className + "." + field.getName(), ". A library's enum cannot be marked");
    }
    return new Home(
        className + "." + field.getName(),
        ". Keep what changes outside the enum, in a static field with @PerTask" + PER_TASK);
  }

  Home homeOf(String field) {
    String className = field.substring(0, field.lastIndexOf('.'));
    String how =
        isAuthors.test(className)
            ? "write @PerTask on that field or its class"
            : "add --per-task " + className.replace('$', '.');
    return new Home(field, ". For a memo or scratch space, " + how + PER_TASK);
  }

  /** The home of an object of that class. No mark helps a generator of the author's. */
  Home homeOf(Class<?> type, Home home) {
    return Generators.include(type)
            && isAuthors.test(home.field.substring(0, Math.max(0, home.field.lastIndexOf('.'))))
        ? new Home(home.field, FOR_GENERATORS)
        : home;
  }

  /** Whether the running job has frozen this object. */
  public static boolean holds(Object object) {
    return (!(object instanceof JobInstance instance) || instance.quarry$word() < 0)
        && Meter.current().frozen.contains(object);
  }

  /** Whether the array is frozen, or belongs to the problem that is being searched. */
  static boolean isReadOnly(Object array) {
    int length = Costs.arrayLength(array);
    return Meter.current().frozen.arrays.contains(array, length)
        || ProblemArrays.has(array, length);
  }

  /** For rewritten code: precedes a write to a field of an object that may be frozen. */
  public static void writingField(JobInstance object) {
    if (holds(object)) {
      throw refuseWrite(object);
    }
    // It is a clone, which was given its original's word.
    object.quarry$word(object.quarry$word() & ~JobInstance.MAY_BE_FROZEN);
  }

  /** Stops the task, which is about to change this frozen object. */
  public static StepStopped refuseWrite(Object object) {
    Home home = Meter.current().frozen.homes.get(object);
    String what =
        object.getClass().isArray()
            ? "an array"
            : "the " + Texts.getName(HashTables.getClass(object));
    return refusal(
        (object instanceof Freezable ? "may change " : "changes ") + what + " in",
        home == null ? new Home("a static field", "") : home);
  }

  static StepStopped refusal(String deed, Home home) {
    String rule =
        Initialisers.areRunning()
            ? ", and an initialiser may not change another class, nor what a @PerTask initialiser"
                + " reads: make the change in that class's own initialiser, above its marked fields"
            : ", which is read-only once its class is initialised";
    return Guards.forbiddenHere(deed + " " + home.field() + rule + home.advice());
  }
}
