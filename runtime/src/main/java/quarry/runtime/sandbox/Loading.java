package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.StepStopped.Reason;

/** Takes a jar through check, rewrite and initialisation. It needs a {@link StepThread}. */
final class Loading {
  static final long INITIALISER_FUEL = 10_000 * Meter.FUEL_PER_MILLI;
  private static final int MAX_ROUNDS = 8;
  private static final long CHECKPOINT_FUEL = Meter.FUEL_PER_MILLI;
  private static final String LOST_CLASS = "Could not initialize class ";

  private final JobClasses classes;
  private final Runnable checkpoint;

  /** Library classes whose initialisers failed. They are left out, and the load starts again. */
  private final Set<String> uninitialised = new TreeSet<>();

  /** Those of them that would have changed other classes. */
  private final Set<String> barred = new TreeSet<>();

  /** Fields that turn out not to hold what the plan took them to. The load starts again. */
  private final Set<String> doubted = new TreeSet<>();

  private final Set<InitialiserOrder.ScratchUse> scratchUses = new HashSet<>();

  private long fuelLeft = INITIALISER_FUEL;

  Loading(UnpackedJar jar, Runnable checkpoint) {
    this.checkpoint = checkpoint;
    classes = new JobClasses(jar);
    EnumHashes.settleJdks();
  }

  JobCode load() throws Refusal {
    try {
      for (int round = 0; round < MAX_ROUNDS; round++) {
        JobCode code = attempt();
        if (code != null) {
          return code;
        }
      }
      throw new Refusal("too many library initialisers cannot run in a job: " + uninitialised);
    } catch (StepStopped e) {
      rethrowIfLocal(e);
      throw new Refusal("the static fields cannot be prepared: " + e.getMessage());
    } catch (RuntimeException | LinkageError | ClassNotFoundException | AssertionError e) {
      rethrowIfLocal(e);
      // The ClassFile API and the JVM report malformed input in all of these ways.
      throw new Refusal("the job's classes are not valid: " + firstLine(e), e);
    }
  }

  /** A refusal is signed, so it must not come from the state of this process. */
  private void rethrowIfLocal(Throwable thrown) {
    boolean isLocal =
        switch (thrown) {
          case StepStopped stop -> stop.reason() == Reason.CANCELLED;
          case ExceptionInInitializerError _ -> false;
          case NoClassDefFoundError lost when namesJobClass(lost) -> false;
          default -> MachineErrors.includes(thrown);
        };
    if (isLocal) {
      throw (Error) thrown;
    }
  }

  private boolean namesJobClass(NoClassDefFoundError lost) {
    String name = firstLine(lost).replace(LOST_CLASS, "");
    return classes.find(name.replace('.', '/')) != null;
  }

  private @Nullable JobCode attempt() throws Refusal, ClassNotFoundException {
    var reach =
        new Reach(classes, new Checker(classes, Set.copyOf(uninitialised), Set.copyOf(barred)));
    var callees = new Callees(reach);
    var plan = new StaticPlan(reach, callees, doubted);
    var initialisers = new InitialiserOrder(reach, callees, plan, scratchUses);
    List<JobClass> order = initialisers.classes();
    scratchUses.addAll(initialisers.scratchUses);
    barred.addAll(initialisers.barred);
    if (uninitialised.addAll(initialisers.spoilt)) {
      return null;
    }
    var rewriter = new ClassRewriter(reach, callees, plan);
    Map<String, byte[]> classFiles = new HashMap<>();
    for (JobClass type : reach.present()) {
      classFiles.put(type.displayName(), rewriter.rewrite(type));
    }
    var loader = new JobClassLoader(classFiles);
    List<Class<?>> loaded = new ArrayList<>();
    for (JobClass type : order) {
      loaded.add(Class.forName(type.displayName(), false, loader));
    }
    var notes = new Initialising(plan, initialisers, loaded, classes);
    long fuelBefore = fuelLeft;
    Meter meter = Meter.install(new Statics(notes, plan), this::allowanceSpent, _ -> {});
    checkpoint.run();
    Set<String> leftOutBefore = Set.copyOf(uninitialised);
    if (!initialise(loaded, notes, meter)) {
      uninitialised.stream()
          .filter(it -> !leftOutBefore.contains(it))
          .forEach(initialisers::leaveOut);
      barred.addAll(initialisers.barred);
      return null;
    }
    meter.begin(Math.min(fuelLeft, CHECKPOINT_FUEL));
    loaded.sort(Comparator.comparing(Class::getName));
    notes.writes.check();
    var survey = new StaticSurvey(notes, reach, plan, initialisers.lateFields);
    Statics statics = survey.survey(loaded);
    if (plan.memoSites.keysMayHaveOrders()) {
      loaded.forEach(statics.order::follow);
    }
    meter.throwIfStopped();
    barred.addAll(initialisers.barred);
    boolean isDoubted = doubted.addAll(survey.doubted);
    boolean needsChecks = scratchUses.addAll(initialisers.scratchUses);
    if (uninitialised.addAll(initialisers.spoilt) || isDoubted || needsChecks) {
      fuelLeft = fuelBefore;
      return null;
    }
    return new JobCode(
        loader.loadClass(classes.mainClass().replace('/', '.')),
        loaded,
        statics,
        new Handover(reach, plan, rewriter.statics, statics, loaded));
  }

  private boolean initialise(List<Class<?>> loaded, Initialising notes, Meter meter)
      throws Refusal, ClassNotFoundException {
    int failedBefore = uninitialised.size();
    meter.begin(Math.min(fuelLeft, CHECKPOINT_FUEL));
    for (Class<?> type : loaded) {
      try {
        Class.forName(type.getName(), true, type.getClassLoader());
        meter.throwIfStopped();
      } catch (Error e) {
        rethrowIfLocal(meter.causeOf(e));
        // Classes that need one which failed fail too, and get their turn in the next round.
        if (!(e instanceof NoClassDefFoundError && uninitialised.size() > failedBefore)) {
          leaveOut(notes.running.peek(), e);
        }
        notes.running.clear();
        fuelLeft -= meter.used();
        meter.begin(Math.min(fuelLeft, CHECKPOINT_FUEL));
      }
    }
    fuelLeft -= meter.used();
    return uninitialised.size() == failedBefore;
  }

  private void leaveOut(@Nullable String className, Error error) throws Refusal {
    if (className == null) {
      throw error;
    }
    boolean outOfFuel = error instanceof StepStopped stop && stop.reason() == Reason.FUEL;
    if (outOfFuel || classes.isAuthors(className) || !uninitialised.add(className)) {
      Throwable cause =
          error instanceof ExceptionInInitializerError && error.getCause() != null
              ? error.getCause()
              : error;
      throw new Refusal(
          "the static initialiser of "
              + className.replace('/', '.')
              + " failed: "
              + describe(cause),
          cause);
    }
  }

  private static String describe(Throwable thrown) {
    boolean isRuntimes = Loading.class.getClassLoader().equals(thrown.getClass().getClassLoader());
    return isRuntimes || thrown instanceof LinkageError
        ? firstLine(thrown)
        : (thrown.getClass().getName() + " " + JobCode.messageOf(thrown)).strip();
  }

  private static String firstLine(Throwable thrown) {
    String message = thrown.getMessage();
    return message == null ? thrown.getClass().getName() : message.lines().findFirst().orElse("");
  }

  private long allowanceSpent(long usedFuel) {
    if (usedFuel > fuelLeft) {
      throw new StepStopped(
          Reason.FUEL,
          "initialisers may compute for about 10 s in all; compute the table in a task");
    }
    checkpoint.run();
    return Math.min(fuelLeft, usedFuel + CHECKPOINT_FUEL);
  }
}
