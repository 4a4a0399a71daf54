package quarry.sim.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Tick;

/** One run of a program, from boot to crash: its thread, its clocks and its workers. */
final class SimProcess implements Clock {
  private static final long EVENT_COST_US = 5;
  private static final long LONGEST_DELAY_MS = 1L << 40;

  final Machine machine;
  final SimWorkers workers;
  final List<InvariantCheck> invariants = new ArrayList<>();
  Program program = (_, _) -> {};
  boolean alive = true;

  private final Lane lane;
  private final Tick tick = new Tick(Clock.super::atTick);
  private final ArrayDeque<ProcessEvent> waiting = new ArrayDeque<>(2);

  /** A monotonic clock's zero means nothing, so it differs from boot to boot. */
  private final long clockOriginUs;

  private long busyUntilUs;
  private long awokeUs;
  private boolean draining;
  private int uncheckedEvents;

  SimProcess(Machine machine, long clockOriginUs) {
    this.machine = machine;
    this.lane = machine.lane;
    this.clockOriginUs = clockOriginUs;
    workers = new SimWorkers(this);
  }

  @Override
  public long nowMs() {
    return (clockOriginUs + machine.clocks.monotonicUs()) / 1000;
  }

  @Override
  public long wallMs() {
    return machine.clocks.wallMs();
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    return afterUs(Math.clamp(delayMs, 0, LONGEST_DELAY_MS) * 1000, action);
  }

  @Override
  public long period(long aboutMs) {
    return machine.world().keepsBeat ? Clock.untilBeat(wallMs(), aboutMs) : aboutMs;
  }

  @Override
  public long ownPeriod(long aboutMs) {
    return machine.world().keepsBeat ? Clock.untilBeat(nowMs(), aboutMs) : aboutMs;
  }

  @Override
  public Timer atTick(Runnable action) {
    return machine.world().keepsBeat ? tick.add(action) : Clock.super.atTick(action);
  }

  Timer afterUs(long delayUs, Runnable action) {
    Alarm alarm = new Alarm(this, machine.clocks.monotonicUs() + delayUs, action);
    lane.schedule(alarm, lane.nowUs + delayUs);
    return alarm;
  }

  /** Keeps the thread busy for that much longer, and says until when. */
  long spend(long cpuUs) {
    machine.thread().spend(cpuUs);
    busyUntilUs = Math.max(busyUntilUs, lane.nowUs) + cpuUs;
    return busyUntilUs;
  }

  void offer(ProcessEvent event) {
    if (!alive) {
      return;
    }
    if (waiting.isEmpty() && busyUntilUs <= lane.nowUs && !machine.isPaused()) {
      handle(event);
    } else {
      waiting.add(event);
      drainLater();
    }
  }

  void awake() {
    awokeUs = lane.nowUs;
    drainLater();
  }

  private void drainLater() {
    if (!draining && !waiting.isEmpty() && !machine.isPaused()) {
      draining = true;
      lane.afterUs(busyUntilUs - lane.nowUs, this::drain);
    }
  }

  void stop() {
    alive = false;
    waiting.clear();
    invariants.clear();
    workers.stop();
    program = (_, _) -> {};
  }

  private void drain() {
    draining = false;
    while (!waiting.isEmpty() && busyUntilUs <= lane.nowUs && !machine.isPaused()) {
      ProcessEvent event = waiting.remove();
      machine.thread().lagged(lane.nowUs - Math.max(event.atUs, awokeUs));
      handle(event);
    }
    drainLater();
  }

  private void handle(ProcessEvent event) {
    if (event.cancelled) {
      return;
    }
    long remainingUs = event.remainingUs();
    if (remainingUs > 0) {
      lane.schedule(event, lane.nowUs + remainingUs);
      return;
    }
    lane.running = machine;
    lane.trace(machine.index());
    spend(EVENT_COST_US);
    event.handle();
    machine.afterEvent.run();
    if (++uncheckedEvents >= machine.world().eventsPerInvariantCheck) {
      uncheckedEvents = 0;
      if (alive && machine.monitor().keepsInvariants) {
        invariants.forEach(check -> check.after(machine.world().eventsPerInvariantCheck));
      }
    }
  }

  private static final class Alarm extends ProcessEvent {
    private final long dueUs;
    private Runnable action;

    Alarm(SimProcess process, long dueUs, Runnable action) {
      super(process);
      this.dueUs = dueUs;
      this.action = action;
    }

    @Override
    long remainingUs() {
      return dueUs - process.machine.clocks.monotonicUs();
    }

    @Override
    void handle() {
      action.run();
    }

    /** Lets go of the action, since a cancelled event stays queued until its time. */
    @Override
    public void cancel() {
      cancelled = true;
      action = () -> {};
    }
  }
}
