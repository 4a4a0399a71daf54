package quarry.peer.net;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Monitor;

/**
 * The one thread on which the links and the protocols run, so no message changes threads. A second
 * does nothing but {@linkplain Handshake handshakes}.
 */
public final class Loop implements Clock, Executor, AutoCloseable {
  private final EventLoop thread = newThread("quarry-peer");
  private final EventLoop handshakes = newThread("quarry-handshakes");
  private final long startNanos = System.nanoTime();
  private final Monitor monitor;
  private volatile boolean isBroken;

  public Loop(Monitor monitor) {
    this.monitor = monitor;
  }

  private static EventLoop newThread(String name) {
    return new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(name), NioIoHandler.newFactory())
        .next();
  }

  @Override
  public long nowMs() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    Future<?> timer = thread.schedule(() -> runOwn(action), delayMs, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public long period(long aboutMs) {
    return Clock.untilBeat(wallMs(), aboutMs);
  }

  @Override
  public long ownPeriod(long aboutMs) {
    return Clock.untilBeat(nowMs(), aboutMs);
  }

  /** Repeats for ever. After a sleep it runs once, and does not catch up. */
  public void every(long periodMs, Runnable action) {
    after(
        period(periodMs),
        () -> {
          every(periodMs, action);
          action.run();
        });
  }

  /** For any thread. Once the loop has stopped, actions are dropped. */
  @Override
  public void execute(Runnable action) {
    executeOn(thread, action);
  }

  void executeWithHandshakes(Runnable action) {
    executeOn(handshakes, action);
  }

  private void executeOn(EventLoop which, Runnable action) {
    try {
      which.execute(() -> runOwn(action));
    } catch (RejectedExecutionException stopped) {
      monitor.count("peer_actions_after_stop", 1);
    }
  }

  /** Runs the function on the loop, and waits for its result or its exception. */
  public <T> T call(Supplier<T> function) {
    return thread.inEventLoop()
        ? function.get()
        : thread.submit(function::get).syncUninterruptibly().getNow();
  }

  /** For what comes from the network, whose sender must not be able to restart this peer. */
  public void guard(Runnable action) {
    if (Bugs.caught(monitor, action).orElse(null) instanceof OutOfMemoryError) {
      isBroken = true;
    }
  }

  /** Whether a timer or a callback has been left half done, so that something may wait for ever. */
  public boolean isBroken() {
    return isBroken;
  }

  private void runOwn(Runnable action) {
    if (Bugs.caught(monitor, action).isPresent()) {
      isBroken = true;
    }
  }

  EventLoop eventLoop() {
    return thread;
  }

  EventLoop handshakes() {
    return handshakes;
  }

  /** Closes every socket, and waits until the threads have ended. */
  @Override
  public void close() {
    for (EventLoop each : List.of(handshakes, thread)) {
      each.parent().shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
