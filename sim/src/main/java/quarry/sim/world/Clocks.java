package quarry.sim.world;

import quarry.sim.world.Machine.SleepClock;

/** A machine's own clocks, as pauses and faults have moved them from the true time. */
final class Clocks {
  private final Lane lane;
  private boolean paused;
  private SleepClock sleepClock = SleepClock.LEAPS;
  private long pausedAtUs;
  private long pausedTotalUs;
  private long monotonicOffsetUs;
  private long wallOffsetMs;

  Clocks(Lane lane) {
    this.lane = lane;
  }

  boolean isPaused() {
    return paused;
  }

  void pause(SleepClock clock) {
    paused = true;
    sleepClock = clock;
    pausedAtUs = lane.nowUs;
  }

  void resume() {
    monotonicOffsetUs = monotonicUs() - lane.nowUs;
    pausedTotalUs += lane.nowUs - pausedAtUs;
    paused = false;
  }

  void shiftWall(long byMs) {
    wallOffsetMs += byMs;
  }

  void leap(long byMs) {
    monotonicOffsetUs += byMs * 1000;
  }

  /** How long it has not been paused since the world began. */
  long awakeUs() {
    return (paused ? pausedAtUs : lane.nowUs) - pausedTotalUs;
  }

  long monotonicUs() {
    boolean still = paused && sleepClock == SleepClock.STANDS_STILL;
    return (still ? pausedAtUs : lane.nowUs) + monotonicOffsetUs;
  }

  long wallMs() {
    return World.START_WALL_MS + lane.nowUs / 1000 + wallOffsetMs;
  }

  /** Takes the world's time, since other lanes ask. */
  long pausedForUs(long nowUs) {
    return paused ? nowUs - pausedAtUs : 0;
  }
}
