package quarry.runtime.sandbox.support;

import java.io.PrintStream;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.StepStopped.Reason;

/**
 * Counts the fuel, allocation and call depth of the steps that one thread runs. One unit of fuel is
 * about one bytecode instruction, or two bytes allocated.
 */
public final class Meter {
  /** Roughly the fuel that compiled code burns in a millisecond on a slow laptop. */
  public static final long FUEL_PER_MILLI = 5_000_000;

  /** For a JVM that runs job code. All but the first change only its speed. */
  public static final List<String> JVM_FLAGS =
      List.of(
          Thrown.JVM_FLAG,
          // Without these, one step's long loop holds up a collection and so every other step.
          "-XX:+UseCountedLoopSafepoints",
          "-XX:LoopStripMiningIter=1000",
          // The rare call to refill causes spills, and to vector registers they can triple a loop.
          "-XX:-UseFPUForSpilling",
          // A C function such as malloc passes the 8,000 bytes above which nothing is compiled.
          "-XX:-DontCompileHugeMethods",
          // A young profile can make these look cold in a lambda, and they then stay calls.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=inline,quarry.runtime.sandbox.support.Meter::current",
          "-XX:CompileCommand=inline,quarry.runtime.sandbox.support.Meter::tick",
          "-XX:CompileCommand=inline,quarry.runtime.sandbox.support.Meter::enter",
          "-XX:CompileCommand=inline,quarry.runtime.sandbox.support.Meter::leave",
          // These have seen the keys of the runtime and of every job. Only a caller knows its own.
          "-XX:CompileCommand=inline,java.util.HashMap::hash",
          "-XX:CompileCommand=inline,java.util.HashMap::getNode",
          "-XX:CompileCommand=inline,java.util.HashMap::putVal",
          "-XX:CompileCommand=inline,java.util.HashMap::computeIfAbsent",
          "-XX:CompileCommand=inline,java.util.HashMap::merge");

  static final int MAX_CALL_DEPTH = 50_000;
  static final long MAX_ALLOCATION_BYTES = 512L << 20;

  private static final long CANCEL_POLL_FUEL = FUEL_PER_MILLI;
  private static final long EMPTY_TANK = Long.MIN_VALUE / 4;
  private static final long MAX_CHARGE_FUEL = 1L << 50;
  private static final int COVERED_BYTES = 256;
  private static final int CATCH_FUEL = 500;
  private static final long FREE_EQUALS_FUEL = 100_000;
  private static final long NESTED_EQUALS = Long.MIN_VALUE;

  /** Far from the tasks' sequence, so that a frozen object and a new one do not print alike. */
  private static final int FIRST_HASH_OF_INITIALISERS = 1 << 28;

  /** Decides what happens when a step has used its allowance. */
  public interface Hook {
    /**
     * Returns the step's new total allowance, or throws an error that job code cannot catch. It
     * runs on the step's thread, at the same point of the step on every peer, and may block.
     */
    long allowanceSpent(long usedFuel);
  }

  public final HashSequence hashes = new HashSequence();

  final Frozen frozen;

  /** Only the meter that loads the job has them. */
  final @Nullable Initialisers initialisers;

  /** What the job's classes are a bridge to, if they are one. */
  public @Nullable ForeignCode foreign;

  @Nullable PerTaskState perTask;

  /** The numbers in the texts of the arrays that this task has shown. */
  @Nullable IdentityHashMap<Object, Integer> shownArrays;

  /** How often an identity hash code has been given out. Only differences mean anything. */
  int identityCodes;

  /** What open streams owe. One that is dropped never pays. */
  @Nullable StreamDebts debts;

  /** Bit {@code n % 64} is set if an array of length {@code n} is read-only. */
  long frozenLengthBits;

  @Nullable ProblemArrays problem;

  /** The task has made a NaN that carries bits of its own. */
  boolean madeOddNan;

  /** How often a hash code has stood in for one that shows an address. */
  int addressesHidden;

  private final Hook hook;
  private final Consumer<String> printed;
  private @Nullable PrintStream out;

  /** What is left of {@code granted}. Job code looks no further until this is negative. */
  private long tank;

  private long granted;
  private long allowance;
  private long ceiling = Long.MAX_VALUE;
  private int depthLeft;
  private boolean inEquals;
  private @Nullable Throwable stopped;
  private volatile boolean cancelled;

  private Meter(
      Frozen frozen, @Nullable Initialisers initialisers, Hook hook, Consumer<String> printed) {
    this.frozen = frozen;
    this.initialisers = initialisers;
    this.frozenLengthBits = frozen.arrays.lengthBits();
    this.hook = hook;
    this.printed = printed;
  }

  /** Gives the calling {@link StepThread} a new meter, in place of its last one. */
  public static Meter install(
      Frozen frozen, @Nullable Initialisers initialisers, Hook hook, Consumer<String> printed) {
    var meter = new Meter(frozen, initialisers, hook, printed);
    ((StepThread) Thread.currentThread()).meter = meter;
    return meter;
  }

  /** The meter of the calling {@link StepThread}. */
  @SuppressWarnings("NullAway") // Job code runs only after install; a check would cost every call.
  public static Meter current() {
    return ((StepThread) Thread.currentThread()).meter;
  }

  /** Starts a task: no fuel is used yet, and no {@code PerTask} field. */
  public void begin(long allowanceFuel) {
    allowance = allowanceFuel;
    ceiling = Long.MAX_VALUE;
    granted = Math.min(allowanceFuel, CANCEL_POLL_FUEL);
    tank = cancelled ? EMPTY_TANK : granted;
    depthLeft = MAX_CALL_DEPTH;
    hashes.beginAt(initialisers == null ? 0 : FIRST_HASH_OF_INITIALISERS);
    debts = null;
    inEquals = false;
    perTask = null;
    shownArrays = null;
    madeOddNan = false;
    stopped = null;
  }

  /** Stops the task that has begun, at the first call of the hook past so much fuel. */
  public void stopAfter(long fuel) {
    ceiling = fuel;
  }

  /** Makes the arrays of a search's problem read-only, in place of the last ones. */
  public void freeze(List<Object> arrays) {
    problem = arrays.isEmpty() ? null : new ProblemArrays(arrays);
    updateFrozenLengths();
  }

  void updateFrozenLengths() {
    frozenLengthBits = frozen.arrays.lengthBits() | (problem == null ? 0 : problem.lengthBits());
  }

  /** What runs next counts as another task, and runs the initialisers of {@code PerTask} fields. */
  public void forgetPerTask() {
    perTask = null;
  }

  /** Does work that neither sees the task's {@code PerTask} fields nor leaves any. */
  public <T> T apartFromTask(Supplier<T> work) {
    PerTaskState own = perTask;
    perTask = null;
    T result = work.get();
    perTask = own;
    return result;
  }

  /** The fuel used since {@link #begin}. It means nothing once the meter is cancelled. */
  public long used() {
    return granted - tank;
  }

  /** Charges the step for work done on its behalf. */
  public void charge(long fuel) {
    tank -= Math.clamp(fuel, 0, MAX_CHARGE_FUEL);
    if (tank < 0) {
      refill();
    }
  }

  /** Throws whatever stopped this step, if anything did, even if library code swallowed it. */
  public void throwIfStopped() {
    if (stopped instanceof Error error) {
      throw error;
    }
    if (stopped instanceof RuntimeException exception) {
      throw exception;
    }
  }

  /** Why the step failed: what stopped it, if anything did, or else what it threw. */
  public Throwable causeOf(Throwable caught) {
    if (stopped instanceof RuntimeException inHook) {
      throw inHook;
    }
    return stopped == null || MachineErrors.includes(caught) ? caught : stopped;
  }

  /** From any thread: the running step, and each later one on this meter, stops as cancelled. */
  public void cancel() {
    cancelled = true;
    // The step's own write may undo this one; then its next refill sees the flag. It is for steps
    // that sit in JDK calls, which burn little fuel for their time.
    tank = EMPTY_TANK;
  }

  /** As {@link #cancel}, on the step's own thread, with the stop that it is about to throw. */
  public void cancelWith(StepStopped stop) {
    cancelled = true;
    throwIfStopped();
    remember(stop);
  }

  /** For rewritten code: pays for instructions. */
  public void tick(int fuel) {
    if ((tank -= fuel) < 0) {
      refill();
    }
  }

  /** For rewritten code: pays while a throw passes, and leaves any stop to the catch. */
  public void owe(int fuel) {
    tank -= fuel;
  }

  /** For rewritten code: enters a method. Returns what to pass to {@link #leave}. */
  public int enter(int frames) {
    int before = depthLeft;
    if ((depthLeft = before - frames) < 0) {
      throw tooDeep();
    }
    return before;
  }

  /** For rewritten code: returns from a method. */
  public void leave(int depthBefore) {
    depthLeft = depthBefore;
  }

  /** For rewritten code: the depth of a method that does not call {@link #enter}. */
  public int depthLeft() {
    return depthLeft;
  }

  /** For rewritten code: runs before each catch or finally block, out of reach of all of them. */
  public void caught(Throwable thrown, int depthLeftHere) {
    if (stopped == null
        && (thrown instanceof VirtualMachineError || thrown instanceof LinkageError)) {
      remember(thrown);
    }
    throwIfStopped();
    int unwound = Math.max(0, depthLeftHere - depthLeft);
    depthLeft = depthLeftHere;
    tick(CATCH_FUEL * (1 + unwound));
  }

  /**
   * For rewritten code: enters an {@code equals} method. Short ones are free, because how often the
   * JDK calls them may depend on addresses, as for lists of arrays in a table. Returns what to pass
   * to {@link #leaveEquals}.
   */
  public long enterEquals() {
    if (inEquals) {
      return NESTED_EQUALS;
    }
    inEquals = true;
    long before = used();
    granted -= FREE_EQUALS_FUEL;
    return before;
  }

  /** For rewritten code: returns from an {@code equals} method. */
  public void leaveEquals(long usedBefore) {
    if (usedBefore != NESTED_EQUALS) {
      inEquals = false;
      granted += Math.max(0, usedBefore - used());
      if (granted > allowance) {
        tank -= granted - allowance;
        granted = allowance;
      }
    }
  }

  /** Pays for making or reading this much. The price of the instruction covers a little. */
  static void allocate(long bytes) {
    if (bytes > COVERED_BYTES) {
      current().allocateAll(bytes);
    }
  }

  void allocateAll(long bytes) {
    if (bytes > MAX_ALLOCATION_BYTES) {
      throw stop(
          Reason.ALLOCATION,
          "a step asked for an array, string or collection of more than "
              + (MAX_ALLOCATION_BYTES >> 20)
              + " MiB; split the work into smaller tasks");
    }
    charge(bytes >> 1);
  }

  /** A hash code for an object that has none of its own. */
  int nextHash() {
    return perTask != null && perTask.isInitialising() ? perTask.nextHash() : hashes.next();
  }

  /** Where the job prints. */
  public PrintStream out() {
    if (out == null) {
      out = Texts.printingTo(printed);
    }
    return out;
  }

  StepStopped stop(Reason reason, String message) {
    throwIfStopped();
    var stop = new StepStopped(reason, message);
    remember(stop);
    return stop;
  }

  void forgetStop() {
    stopped = null;
  }

  private StepStopped tooDeep() {
    return stop(
        Reason.CALL_DEPTH,
        "a step nested more than " + MAX_CALL_DEPTH + " calls; look for endless recursion");
  }

  /** For work that is free and yet may be long, or that relies on what {@link #used} gave. */
  public void stopIfCancelled() {
    if (cancelled) {
      throw stop(Reason.CANCELLED, "the step was cancelled");
    }
  }

  private void refill() {
    throwIfStopped();
    long used = used();
    stopIfCancelled();
    if (used > ceiling) {
      throw stop(Reason.FUEL, "work that may be needless is long");
    }
    // So Nesting takes none of the hook's calls for a part of the job's.
    depthLeft--;
    try {
      while (used > allowance) {
        allowance = hook.allowanceSpent(used);
      }
    } catch (RuntimeException | Error e) {
      remember(e);
      throw e;
    } finally {
      depthLeft++;
    }
    tank = Math.min(allowance - used, CANCEL_POLL_FUEL);
    granted = used + tank;
  }

  /** Empties the tank too, so that any job code that still runs stops at its first tick. */
  void remember(Throwable cause) {
    stopped = cause;
    granted = used() - 1;
    tank = -1;
  }
}
