package quarry.sim.world;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.LastTries;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Tenants;
import quarry.core.kernel.Workers;
import quarry.wire.InputRange;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * A process's cores. A step takes its fuel over the machine's speed, while the machine is awake.
 */
final class SimWorkers implements Workers {
  /** The trip to the worker process and back. */
  private static final long STEP_OVERHEAD_US = 150;

  /** A step with this much fuel has come to a leaf, and filled the heap if that is too small. */
  private static final long FATAL_FUEL = 50_000 * Engine.FUEL_PER_US;

  /** The collections of a full heap, and the start of the next worker. */
  private static final long DYING_FUEL = 1_000_000 * Engine.FUEL_PER_US;

  private final SimProcess process;
  private final Machine machine;
  private final SimInputs inputs;
  private final List<Run> runs = new ArrayList<>();

  private final SimTenants tenants;
  private final Set<Payload> awaited = new HashSet<>();

  long started;

  /** During a report's callback, the step whose begun task the worker carries on with. */
  private Engine.@Nullable Step reporting;

  SimWorkers(SimProcess process) {
    this.process = process;
    this.machine = process.machine;
    SimPayloads payloads = machine.disk().payloads();
    inputs = new SimInputs(payloads::has, payloads::bytesOf);
    tenants = new SimTenants(machine, this::hasStepOf, this::shareCoresWithStart);
  }

  @Override
  public Tenants tenants() {
    return tenants;
  }

  @Override
  public boolean canRun(Job job) {
    return Integer.compareUnsigned(job.body().getMemoryMib(), heapMib()) <= 0;
  }

  @Override
  public int heapMib() {
    return machine.heap().mib();
  }

  @Override
  public boolean hasRoom(Job job) {
    return !takesRoom(job) || machine.heap().needMib(job) <= freeMib();
  }

  @Override
  public boolean takesRoom(Job job) {
    return machine.heap().needMib(job) > 0;
  }

  @Override
  public int stepsThatFit(Job job) {
    return machine.heap().stepsThatFit(job);
  }

  @Override
  public int freeMib() {
    int usedMib = 0;
    for (Run run : runs) {
      usedMib += machine.heap().needMib(run.job);
    }
    return machine.heap().freeMib(usedMib);
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    if (!order.getTask().getPayloadsList().stream().allMatch(machine.disk().payloads()::has)) {
      throw new IllegalStateException("a step was started without its payloads");
    }
    long headFuel = 0;
    if (reporting != null
        && !order.hasMaxFuel()
        && Engine.hasBegun(reporting.report(), order.getTask())) {
      headFuel = reporting.begunFuel();
      reporting = null;
    }
    tenants.load(job);
    Run run = new Run(job, order, headFuel, done);
    runs.add(run);
    started++;
    return run;
  }

  @Override
  public void prepare(Job job) {
    tenants.load(job);
  }

  @Override
  public void forget(Job job) {
    tenants.forget(job);
  }

  private boolean hasStepOf(OwnerId researcher) {
    return runs.stream().anyMatch(run -> run.job.owner().equals(researcher));
  }

  /** A start that finds no core free takes its time from the steps. */
  private void shareCoresWithStart() {
    for (Run run : runs) {
      if (run.end != null) {
        run.suspend();
        run.resume(0);
      }
    }
  }

  int loading() {
    return (int)
        runs.stream().filter(run -> run.end != null && tenants.loadingUs(run.job) > 0).count();
  }

  int running() {
    return runs.size();
  }

  int busy() {
    return (int) runs.stream().filter(run -> run.end != null).count();
  }

  void stop() {
    List.copyOf(runs).forEach(Run::cancel);
  }

  private final class Run implements Step {
    private final Job job;
    private final StepOrder order;
    private final Consumer<StepReport> done;
    private final double fuelPerUs = Engine.FUEL_PER_US * machine.speed();
    private Engine.Step step;
    private boolean eager;
    private InputSupply supply = InputSupply.NONE;
    private boolean paused;
    private boolean awaitsInput;
    private int readsDone;
    private final Set<InputRange> given = new HashSet<>();
    private long burntFuel;
    private long resumedUs;
    private @Nullable End end;

    Run(Job job, StepOrder order, long headFuel, Consumer<StepReport> done) {
      this.job = job;
      this.order = order;
      this.done = done;
      eager = order.getEager();
      burntFuel = headFuel;
      step = plan(eager ? 0 : Long.MAX_VALUE);
      resume(STEP_OVERHEAD_US);
    }

    @Override
    public void setPaused(boolean pause) {
      paused = pause;
      if (runs.contains(this)) {
        suspend();
        if (!pause && !awaitsInput) {
          resume(0);
        }
      }
    }

    /** Its first task reads at once. The others' reads are put at its end, where they are known. */
    @Override
    public void supplyFrom(InputSupply given) {
      supply = given;
      hasRead(1);
    }

    @Override
    public void hurry() {
      if (!eager && runs.contains(this)) {
        eager = true;
        boolean wasRunning = end != null;
        suspend();
        step = plan(burntFuel);
        if (wasRunning) {
          resume(0);
        }
      }
    }

    @Override
    public long cpuMicros() {
      long ranUs = end == null ? 0 : Math.max(0, machine.clocks.awakeUs() - resumedUs);
      return (long)
          Math.min(
              (double) step.fuel() / fuelPerUs, (double) burntFuel / fuelPerUs + (double) ranUs);
    }

    @Override
    public void cancel() {
      if (runs.remove(this)) {
        tenants.stepEnded(job);
        suspend();
        machine.alone(() -> machine.world().engine().abandoned(job, burntFuel));
      }
    }

    private Engine.Step plan(long eagerFromFuel) {
      Engine.Step planned =
          machine.world().engine().step(job, order, machine.speed(), eagerFromFuel);
      if (planned.report().getFuel() >= FATAL_FUEL && machine.heap().isTooSmallFor(job)) {
        StepReport.Builder death =
            StepReport.newBuilder()
                .setTrouble("a task needs more memory")
                .setFatal(LastTries.hasAllTheHeapFor(SimWorkers.this, job));
        return new Engine.Step(death.build(), DYING_FUEL, List.of());
      }
      return planned;
    }

    /** Makes up to so many of its reads, and waits if a payload is missing. */
    private boolean hasRead(int count) {
      List<Engine.Read> reads = machine.world().engine().reads(job, step);
      for (; readsDone < Math.min(count, reads.size()); readsDone++) {
        InputRange missing =
            inputs.firstMissing(job.body().getInputTree(), reads.get(readsDone), given);
        if (missing != null) {
          machine.disk().payloads().dropIfDamaged(missing.getChunk());
          suspend();
          awaitsInput = true;
          awaited.add(missing.getChunk());
          supply.await(missing, bytes -> arrived(missing, bytes.isEmpty(), count));
          return false;
        }
      }
      return true;
    }

    private void arrived(InputRange range, boolean isWhole, int count) {
      awaitsInput = false;
      given.add(range);
      if (awaited.remove(range.getChunk()) && isWhole) {
        machine.monitor().count(Engine.INPUT_BYTES_FETCHED, range.getChunk().getSize());
      }
      if (runs.contains(this) && hasRead(count) && !paused) {
        resume(0);
      }
    }

    private void suspend() {
      if (end != null) {
        end.cancelled = true;
        end = null;
        long ranUs = Math.max(0, machine.clocks.awakeUs() - resumedUs);
        burntFuel = Math.min(step.fuel(), burntFuel + (long) ((double) ranUs * fuelPerUs));
      }
    }

    private void resume(long afterUs) {
      long waitUs = Math.max(tenants.loadingUs(job), crowdedOutUs());
      resumedUs = machine.clocks.awakeUs() + waitUs + afterUs;
      End next =
          new End(resumedUs + (long) ((double) Math.max(0, step.fuel() - burntFuel) / fuelPerUs));
      end = next;
      machine.lane.schedule(next, machine.lane.nowUs + next.remainingUs());
    }

    private long crowdedOutUs() {
      return tenants.startMs() == 0 ? 0 : tenants.crowdedOutUs(busy() - loading());
    }

    private void finish() {
      if (!hasRead(Integer.MAX_VALUE)) {
        return;
      }
      runs.remove(this);
      tenants.stepEnded(job);
      Engine engine = machine.world().engine();
      StepReport report = step.report();
      if (report.hasTrouble() && machine.heap().isTooSmallFor(job)) {
        machine.heap().killedBy(job);
      } else if (report.hasOutOfFuel()) {
        machine.alone(() -> engine.abandoned(job, report.getFuel()));
      } else {
        machine.alone(() -> engine.finished(machine, job, step));
        long readBytes = engine.reads(job, step).stream().mapToLong(Engine.Read::length).sum();
        if (readBytes > 0) {
          machine.monitor().count(Engine.INPUT_BYTES_READ, readBytes);
        }
        engine.made(job, order.getTask(), report).forEach(machine.disk().payloads()::make);
      }
      reporting = step;
      done.accept(
          report.toBuilder().setCpuMicros((long) ((double) report.getFuel() / fuelPerUs)).build());
      reporting = null;
    }

    private final class End extends ProcessEvent {
      private final long awakeUs;

      End(long awakeUs) {
        super(SimWorkers.this.process);
        this.awakeUs = awakeUs;
      }

      @Override
      long remainingUs() {
        return awakeUs - machine.clocks.awakeUs();
      }

      @Override
      void handle() {
        finish();
      }
    }
  }
}
