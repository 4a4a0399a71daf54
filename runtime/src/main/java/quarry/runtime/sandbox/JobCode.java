package quarry.runtime.sandbox;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.ForeignCode;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepThread;

/** A job's classes: checked, rewritten and initialised. Any number of threads may share it. */
public final class JobCode {
  private final Handover handover;
  private final Class<?> mainClass;
  private final List<Class<?>> classes;
  private @Nullable ForeignCode foreign;

  JobCode(Class<?> mainClass, List<Class<?>> classes, Handover handover) {
    this.handover = handover;
    this.mainClass = mainClass;
    this.classes = List.copyOf(classes);
  }

  /**
   * Loads a jar with a {@code Main-Class}. The initialisers run on the calling {@link StepThread}.
   *
   * @param checkpoint runs before the job's code, and about every millisecond of it. It may block,
   *     or throw a cancellation
   * @throws VirtualMachineError if this machine has too little memory, which is not the job's fault
   */
  public static JobCode load(byte[] jar, Runnable checkpoint) throws Refusal {
    var thread = (StepThread) Thread.currentThread();
    Meter before = thread.meter;
    try {
      return new Loading(jar, checkpoint).load();
    } finally {
      thread.meter = before;
    }
  }

  /**
   * Gives the calling {@link StepThread} a new meter for this job, in place of its last one.
   *
   * @param printed receives what the job writes to {@code System.out} and {@code System.err}
   */
  public Meter installMeter(Meter.Hook hook, Consumer<String> printed) {
    Meter meter = Meter.install(handover.frozen, null, hook, printed);
    meter.foreign = foreign;
    return meter;
  }

  /** The same classes, as the bridge to that code. */
  public JobCode bridgeTo(ForeignCode code) {
    JobCode bridge = new JobCode(mainClass, classes, handover);
    bridge.foreign = code;
    return bridge;
  }

  /** Null for a Java job. */
  public @Nullable ForeignCode foreign() {
    return foreign;
  }

  /** All of the job's classes that its main class can reach, lambdas included, in name order. */
  public List<Class<?>> classes() {
    return classes;
  }

  public Handover handover() {
    return handover;
  }

  public Class<?> mainClass() {
    return mainClass;
  }
}
