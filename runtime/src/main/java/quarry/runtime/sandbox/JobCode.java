package quarry.runtime.sandbox;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.classes.UnpackedJar;
import quarry.runtime.sandbox.support.Frozen;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepThread;

/** A job's classes: checked, rewritten and initialised. Any number of threads may share it. */
public final class JobCode {
  private final Frozen frozen;
  private final Handover handover;
  private final Class<?> mainClass;
  private final List<Class<?>> classes;

  JobCode(Class<?> mainClass, List<Class<?>> classes, Frozen frozen, Handover handover) {
    this.handover = handover;
    this.mainClass = mainClass;
    this.classes = List.copyOf(classes);
    this.frozen = frozen;
  }

  /**
   * Loads a jar with a {@code Main-Class}. The initialisers run on the calling {@link StepThread}.
   *
   * @throws VirtualMachineError if this machine has too little memory, which is not the job's fault
   */
  public static JobCode load(byte[] jar) throws Refusal {
    return load(jar, () -> {});
  }

  /**
   * The same, with a checkpoint that runs before any of the job's code, and then about every
   * millisecond of it. It may block, or throw a cancellation.
   */
  public static JobCode load(byte[] jar, Runnable checkpoint) throws Refusal {
    var thread = (StepThread) Thread.currentThread();
    Meter before = thread.meter;
    try {
      return new Loading(UnpackedJar.read(jar), checkpoint).load();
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
    return Meter.install(frozen, null, hook, printed);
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

  /** The job's own class with this {@link Class#getName() name}. Never a class of the JDK. */
  public Optional<Class<?>> find(String name) {
    return classes.stream().filter(type -> type.getName().equals(name)).findFirst();
  }
}
