package quarry.runtime.engine;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Parcel;
import quarry.runtime.sandbox.Meter;
import quarry.runtime.sandbox.StepStopped;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Runs a step: a task, and then its subtree inline, depth first, until it has finished a large
 * subtree or spent a slice of fuel. Where it stops depends on fuel and sizes alone, so every peer
 * reports the same graph.
 *
 * <p>An inlined task that turns out to be long cannot be paused and sent away. Instead the frontier
 * is reported from inside that task, naming it as begun, and the task carries on as the next step.
 *
 * <p>It is made and run on one {@link quarry.runtime.sandbox.StepThread}.
 */
public final class StepRunner {
  /** What a step's caller decides while it runs. Called on the step's thread. */
  public interface Host {
    /** A report with a begun vertex. The run goes on, as the step of that vertex's task. */
    void cut(StepReport report);

    /** The fuel that the current step may use. Asked every few milliseconds. */
    default long maxFuel() {
      return Long.MAX_VALUE;
    }

    /** Called every few milliseconds of a long task. It blocks while the step is paused. */
    default void running(long usedFuel) {}
  }

  private static final long POLL_FUEL = 2 * Meter.FUEL_PER_MILLI;

  /** A failure's path is rewritten at each task that it passes. */
  private static final long FUEL_PER_PATH_ENTRY = Meter.FUEL_PER_MILLI / 200;

  private final Program program;
  private final Codec codec;
  private final Limits limits;
  private final Host host;
  private final Meter meter;
  private final Caller caller;

  private @Nullable Node top;
  private int frames;

  /** About the size of the graph that the stack would make, but for shared values. */
  private long frontierBytes;

  private long sharedBytes;

  /** The size of the outcome that is being passed up. */
  private long bytes;

  private long fuel;
  private long tasks;
  private double workDone;
  private boolean outOfFuel;

  public StepRunner(Program program, Limits limits, Host host, Consumer<String> printed) {
    this.program = program;
    this.codec = program.codec();
    this.limits = limits;
    this.host = host;
    meter = Meter.install(program.code(), this::allowanceSpent, printed);
    caller = new Caller(codec, meter, limits);
  }

  /**
   * Runs the task's step, and after each {@link Host#cut} the next. Returns the last one's report.
   *
   * @throws StepStopped if it is cancelled
   * @throws VirtualMachineError if this machine cannot run it
   */
  public StepReport run(Task task) {
    startStep();
    caller.vouched = false;
    outOfFuel = false;
    try {
      return program.withInputs(() -> evaluate(task)).build();
    } catch (StepStopped stop) {
      if (!outOfFuel) {
        throw stop;
      }
      return StepReport.newBuilder().setOutOfFuel(true).setFuel(fuel + meter.used()).build();
    }
  }

  /** From any thread: stops this run and any later one. */
  public void cancel() {
    meter.cancel();
  }

  /** What the latest task to fail threw, with its stack trace. */
  public @Nullable Throwable thrown() {
    return caller.thrown;
  }

  private void startStep() {
    top = null;
    frames = 0;
    frontierBytes = 0;
    sharedBytes = 0;
    fuel = 0;
    tasks = 0;
    workDone = 0;
  }

  private StepReport.Builder evaluate(Task task) {
    Object current =
        call(Body.parse(task.getBody()), Body.RUN, task.getDepth(), Parcel.of(task.getInput()));
    while (true) {
      Node node = top;
      if (current instanceof Node entered) {
        if (entered.resolved) {
          current = entered.value;
          bytes = entered.bytes;
          continue;
        }
        node = push(entered);
      } else if (node == null) {
        return report().setOutcome(Held.outcome(current, codec)).setVouched(caller.vouched);
      } else if (node.accept(current, bytes, codec)) {
        current = pop(node);
        continue;
      } else {
        frontierBytes += bytes;
      }
      if (mustStop(node)) {
        return report().setGraph(new Frontier(node, codec).graph());
      }
      node.fuelBeforeInput = fuel;
      Object input = node.inputs[node.next];
      current = input instanceof Node ? input : call(input, node.use, node.depth, node.value);
    }
  }

  /**
   * A checked task is never inlined, since then whoever checks this step would have to solve it.
   */
  private boolean mustStop(Node node) {
    return fuel >= limits.sliceFuel()
        || hasFinishedLargeInput(node)
        || frames > Limits.FRONTIER_FRAMES
        || frontierBytes + sharedBytes > Limits.FRONTIER_BYTES
        || node.next == node.inputs.length
        || Body.isChecked(node.inputs[node.next]);
  }

  /** A cut at any other point would leave a trail of small siblings, each a step of its own. */
  private boolean hasFinishedLargeInput(Node node) {
    return fuel - node.fuelBeforeInput >= limits.grainFuel()
        && node.next > 0
        && node.kind != Vertex.Kind.THEN;
  }

  private @Nullable Object call(Object call, byte use, int depth, @Nullable Object input) {
    Object result = caller.call(call, use, depth, input);
    bytes = caller.bytes;
    fuel += caller.fuel;
    tasks += caller.ranJobTask ? 1 : 0;
    workDone += caller.workDone;
    return result;
  }

  private Node push(Node node) {
    node.parent = top;
    node.frontierBytesBelow = frontierBytes;
    frontierBytes += node.spawnedBytes;
    frames++;
    top = node;
    return node;
  }

  private @Nullable Object pop(Node node) {
    if (node.value instanceof Held.Failed failed && node.owner != null) {
      Held.Failed longer = Failures.through(node.owner, failed);
      node.resolve(longer, longer.outcome.getSerializedSize());
      node.owner = null;
      fuel += FUEL_PER_PATH_ENTRY;
    }
    top = node.parent;
    frames--;
    frontierBytes = node.frontierBytesBelow;
    sharedBytes += node.shared ? node.bytes : 0;
    bytes = node.bytes;
    return node.value;
  }

  private StepReport.Builder report() {
    return StepReport.newBuilder().setFuel(fuel).setTasks(tasks).setWorkDone(workDone);
  }

  private long allowanceSpent(long usedFuel) {
    if (top != null) {
      Frontier frontier = new Frontier(top, codec);
      host.cut(report().setGraph(frontier.graph()).setBegun(frontier.nextCall()).build());
      startStep();
    }
    if (usedFuel > limits.taskFuel()) {
      throw new StepStopped(
          StepStopped.Reason.FUEL,
          "one task ran for more than about 10 minutes' worth of instructions: split it into"
              + " smaller tasks");
    }
    host.running(usedFuel);
    if (usedFuel > host.maxFuel()) {
      outOfFuel = true;
      throw new StepStopped(StepStopped.Reason.CANCELLED, "out of fuel");
    }
    return Math.min(usedFuel + POLL_FUEL, limits.taskFuel());
  }
}
