package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.classes.PerTaskFields;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.classes.UnpackedJar;
import quarry.runtime.sandbox.support.EnumHashes;
import quarry.runtime.sandbox.support.Frozen;
import quarry.runtime.sandbox.support.Initialisers;
import quarry.runtime.sandbox.support.JobClassLoader;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.sandbox.support.StepStopped.Reason;
import quarry.runtime.sandbox.support.StepThread;
import quarry.runtime.sandbox.support.Thrown;

/** Takes a jar through check, rewrite and initialisation. It needs a {@link StepThread}. */
final class Loading {
  static final long INITIALISER_FUEL = 10_000 * Meter.FUEL_PER_MILLI;
  private static final int MAX_ROUNDS = 8;
  private static final int MAX_REFUSALS = 20;
  private static final int MAX_REASON_LENGTH = 1000;
  private static final long CHECKPOINT_FUEL = Meter.FUEL_PER_MILLI;
  private static final String LOST_CLASS = "Could not initialize class ";

  private final byte[] jar;
  private final Runnable checkpoint;

  /** Library classes whose initialisers failed, and why. The load starts again without those. */
  private final Map<String, String> uninitialised = new TreeMap<>();

  /** All of the author's initialisers that have failed. */
  private @Nullable Refusal refusal;

  /** Only once this process has had to rewrite it. */
  private @Nullable UnpackedJar unpacked;

  /** That of the latest round. */
  private @Nullable Rewritten code;

  private int refusals;
  private long fuelLeft = INITIALISER_FUEL;

  Loading(byte[] jar, Runnable checkpoint) {
    this.jar = jar;
    this.checkpoint = checkpoint;
    EnumHashes.settleJdks();
  }

  JobCode load() throws Refusal {
    try {
      for (int round = 0; round < MAX_ROUNDS; round++) {
        JobCode loaded = attempt();
        if (loaded != null) {
          return loaded;
        }
      }
      throw new Refusal(
          "too many library initialisers cannot run in a job: " + uninitialised.keySet());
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
  private void rethrowIfLocal(Throwable thrown) throws Refusal {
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

  private boolean namesJobClass(NoClassDefFoundError lost) throws Refusal {
    String name = firstLine(lost).replace(LOST_CLASS, "");
    return (code != null && code.classFiles.containsKey(name.replace('/', '.')))
        || unpacked().classFiles().containsKey(name.replace('.', '/'));
  }

  private UnpackedJar unpacked() throws Refusal {
    if (unpacked == null) {
      unpacked = UnpackedJar.read(jar);
    }
    return unpacked;
  }

  /** Each round parses the classes afresh, so it gives the same wherever it is rewritten. */
  private @Nullable JobCode attempt() throws Refusal, ClassNotFoundException {
    Rewritten.Rewriting anew = () -> new Rewritten(new JobClasses(unpacked()), uninitialised);
    Rewritten code = Rewritten.CACHE.orElse((_, _, it) -> it.call()).get(jar, uninitialised, anew);
    this.code = code;
    var loader = new JobClassLoader(new HashMap<>(code.classFiles));
    List<Class<?>> loaded = new ArrayList<>();
    for (String name : code.classFiles.keySet()) {
      loaded.add(Class.forName(name, false, loader));
    }
    String main = code.mainClass;
    Class<?> mainClass = loader.loadClass(main.replace('/', '.'));
    var frozen = new Frozen(name -> UnpackedJar.isAuthors(name.replace('.', '/'), main));
    var initialisers = new Initialisers(frozen, code.withReviewedCaches);
    Meter meter = Meter.install(frozen, initialisers, this::allowanceSpent, _ -> {});
    checkpoint.run();
    List<Class<?>> order = new ArrayList<>(loaded);
    order.sort(Comparator.comparing(type -> type != mainClass));
    if (!initialise(order, initialisers, meter)) {
      return null;
    }
    loaded.removeIf(type -> type.getName().endsWith(PerTaskFields.HOLDER_SUFFIX));
    return new JobCode(mainClass, loaded, new Handover(code, frozen));
  }

  /** False if a library's initialiser failed. */
  private boolean initialise(List<Class<?>> order, Initialisers initialisers, Meter meter)
      throws Refusal, ClassNotFoundException {
    int failedBefore = uninitialised.size();
    meter.begin(Math.min(fuelLeft, CHECKPOINT_FUEL));
    for (Class<?> type : order) {
      try {
        Class.forName(type.getName(), true, type.getClassLoader());
        meter.throwIfStopped();
      } catch (Error e) {
        rethrowIfLocal(meter.causeOf(e));
        String failed = initialisers.abandon();
        // Classes that need one which failed fail too, and get their turn in the next round.
        if (!(e instanceof NoClassDefFoundError
            && (refusal != null || uninitialised.size() > failedBefore))) {
          leaveOut(failed, meter.causeOf(e) instanceof StepStopped stop ? stop : e);
        }
        fuelLeft -= meter.used();
        meter.begin(Math.min(fuelLeft, CHECKPOINT_FUEL));
      }
    }
    if (refusal != null) {
      throw refusal;
    }
    boolean isWhole = uninitialised.size() == failedBefore;
    if (isWhole) {
      order.stream()
          .filter(type -> !uninitialised.containsKey(type.getName().replace('.', '/')))
          .forEach(initialisers::settleConstants);
      meter.throwIfStopped();
    }
    fuelLeft -= meter.used();
    return isWhole;
  }

  private void leaveOut(@Nullable String className, Error error) throws Refusal {
    if (className == null) {
      throw error;
    }
    Throwable cause =
        error instanceof ExceptionInInitializerError && error.getCause() != null
            ? error.getCause()
            : error;
    String name = className.replace('.', '/');
    String why = describe(cause);
    // The reason becomes a constant of each class that uses the failed one.
    String brief = why.substring(0, Math.min(why.length(), MAX_REASON_LENGTH));
    boolean outOfFuel = error instanceof StepStopped stop && stop.reason() == Reason.FUEL;
    boolean isAuthors = UnpackedJar.isAuthors(name, Objects.requireNonNull(code).mainClass);
    if (outOfFuel || isAuthors || uninitialised.put(name, brief) != null) {
      String complaint = "the static initialiser of " + className + " failed: " + why;
      refusal =
          refusal == null
              ? new Refusal(complaint, cause)
              : new Refusal(
                  refusal.getMessage() + "\n" + complaint,
                  Objects.requireNonNull(refusal.getCause()));
      if (outOfFuel || ++refusals == MAX_REFUSALS) {
        throw refusal;
      }
    }
  }

  private static String describe(Throwable thrown) {
    boolean isRuntimes = Loading.class.getClassLoader().equals(thrown.getClass().getClassLoader());
    return isRuntimes || thrown instanceof LinkageError
        ? firstLine(thrown)
        : (thrown.getClass().getName() + " " + Thrown.messageOf(thrown)).strip();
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
