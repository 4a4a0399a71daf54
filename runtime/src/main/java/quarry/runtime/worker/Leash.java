package quarry.runtime.worker;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import quarry.runtime.sandbox.support.StepStopped;

/**
 * Pauses and cancels a thread that runs job code. One long library call heeds neither, and only
 * ending the process stops it. That waits while the other threads would lose more than the call has
 * wasted.
 */
final class Leash implements AutoCloseable {
  static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final Executor SOON =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS, Runnable::run);

  /** CPU time, not wall time: a worker at low priority may wait long for a core. */
  private static final long AFTER_CANCEL_NANOS = 1_000_000_000L;

  /** It doubles each time that the step starts again, so an honest long call ends some time. */
  private static final long AFTER_PAUSE_NANOS = 4_000_000_000L;

  private static final int MAX_DOUBLINGS = 20;
  private static final Set<Leash> ALL = ConcurrentHashMap.newKeySet();

  private final long threadId = Thread.currentThread().threadId();

  /** The thread's CPU time when the work began that it would have to do again. */
  private volatile long beganCpuNanos = cpuNanos();

  private volatile boolean paused;
  private volatile boolean cancelled;
  private volatile boolean waiting;
  private long waitedNanos;
  private int restarts;

  /** Counts pauses and cancellations. Only the latest is watched. */
  private long orders;

  /** Make it on the thread that it holds. */
  Leash() {
    ALL.add(this);
  }

  /** What the thread has done so far is safe with the peer. */
  void beginsAnew() {
    beganCpuNanos = cpuNanos();
  }

  /** Its CPU time since then. */
  long workedNanos() {
    return Math.max(0, cpuNanos() - beganCpuNanos);
  }

  synchronized void setRestarts(int times) {
    restarts = Math.clamp(times, restarts, MAX_DOUBLINGS);
  }

  synchronized void setPaused(boolean pause) {
    if (pause != paused && !cancelled) {
      paused = pause;
      ordered(AFTER_PAUSE_NANOS << restarts);
    }
  }

  synchronized void cancel() {
    if (!cancelled) {
      cancelled = true;
      ordered(AFTER_CANCEL_NANOS);
    }
  }

  static boolean isAnyPauseUnheeded() {
    return ALL.stream().anyMatch(it -> it.paused && !it.waiting);
  }

  boolean isHeld() {
    return paused || cancelled;
  }

  /** On its thread: waits out a pause, or throws the cancellation. */
  void heed() {
    if (isHeld()) {
      await(() -> !paused);
    }
  }

  /** On its thread. Whoever makes the condition true calls {@link #wake}. */
  synchronized void await(BooleanSupplier condition) {
    long fromNanos = System.nanoTime();
    waiting = true;
    try {
      while (!cancelled && !condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      cancelled = true;
    } finally {
      waiting = false;
    }
    if (cancelled) {
      throw new StepStopped(StepStopped.Reason.CANCELLED, "the step was cancelled");
    }
    waitedNanos += System.nanoTime() - fromNanos;
  }

  synchronized void wake() {
    notifyAll();
  }

  /** On its thread: how long it has waited in all. */
  long waitedNanos() {
    return waitedNanos;
  }

  /** The thread goes on to other work. */
  @Override
  public synchronized void close() {
    ALL.remove(this);
  }

  private void ordered(long patienceNanos) {
    notifyAll();
    long order = ++orders;
    long fromCpuNanos = cpuNanos();
    if (isHeld()) {
      SOON.execute(() -> watch(order, fromCpuNanos, patienceNanos));
    }
  }

  private synchronized void watch(long order, long fromCpuNanos, long patienceNanos) {
    if (order != orders || !ALL.contains(this)) {
      return;
    }
    long wastedNanos = cpuNanos() - fromCpuNanos;
    if (wastedNanos > patienceNanos
        && wastedNanos > ALL.stream().mapToLong(Leash::atStakeNanos).sum()) {
      Runtime.getRuntime().halt(ChildProtocol.STUCK);
    }
    SOON.execute(() -> watch(order, fromCpuNanos, patienceNanos));
  }

  private long atStakeNanos() {
    return cancelled || (paused && !waiting) ? 0 : workedNanos();
  }

  private long cpuNanos() {
    return THREADS.getThreadCpuTime(threadId);
  }
}
