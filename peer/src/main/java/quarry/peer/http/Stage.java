package quarry.peer.http;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import quarry.model.PayloadReader;
import quarry.peer.http.Problem.Kind;
import quarry.peer.workers.ChildJvm;
import quarry.runtime.worker.ChildProtocol;
import quarry.runtime.worker.Frames;
import quarry.wire.PackagingReply;
import quarry.wire.PackagingRequest;

/** One of {@code Packaging}'s processes: started on demand, and ended when idle or too slow. */
final class Stage implements AutoCloseable {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(60);
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(5);
  private static final long QUEUE_LIMIT_S = 10;

  private final String activity;
  private final ProcessBuilder builder;
  private final Lock turn = new ReentrantLock(true);
  private @Nullable Process process;
  private CompletableFuture<Boolean> alarm = new CompletableFuture<>();
  private long alarms;

  /** The CPU time that the latest process had used, if it was ended for being too slow. */
  private Duration cpuAtAlarm = Duration.ZERO;

  Stage(String activity, ProcessBuilder builder) {
    this.activity = activity;
    this.builder = builder;
  }

  /** Starts the process if there is none, and does not wait for it. */
  synchronized void warm() throws IOException {
    if (process == null || !process.isAlive()) {
      arm(IDLE_LIMIT);
    }
  }

  /** Gives the job's rewritten classes without those named, or nothing. */
  interface Rewriter {
    ByteString without(ByteString terms) throws IOException, InterruptedException;
  }

  /** {@code inputs} gives what the process asks for meanwhile. */
  PackagingReply call(PackagingRequest request, PayloadReader inputs)
      throws IOException, InterruptedException {
    return call(request, inputs, _ -> ByteString.EMPTY);
  }

  PackagingReply call(PackagingRequest request, PayloadReader inputs, Rewriter rewriter)
      throws IOException, InterruptedException {
    if (!turn.tryLock(QUEUE_LIMIT_S, TimeUnit.SECONDS)) {
      throw Problem.busy("this peer is " + activity + " other jobs", QUEUE_LIMIT_S);
    }
    try {
      PackagingReply reply = exchange(arm(TIME_LIMIT), request, inputs, rewriter);
      arm(IDLE_LIMIT);
      if (reply.hasRefused()) {
        throw new Problem(Kind.REFUSED, reply.getRefused());
      }
      if (reply.hasTrouble()) {
        throw passingTrouble(reply.getTrouble());
      }
      return reply;
    } finally {
      turn.unlock();
    }
  }

  @Override
  public synchronized void close() {
    alarm.complete(false);
    if (process != null) {
      process.destroyForcibly();
      process = null;
    }
  }

  private PackagingReply exchange(
      Process child, PackagingRequest request, PayloadReader inputs, Rewriter rewriter)
      throws IOException, InterruptedException {
    Duration cpuBefore = cpuOf(child);
    try {
      DataInputStream in = new DataInputStream(child.getInputStream());
      for (PackagingRequest next = request; ; ) {
        child.getOutputStream().write(Frames.of(next));
        child.getOutputStream().flush();
        PackagingReply reply =
            PackagingReply.parseFrom(Frames.read(in, ChildProtocol.MAX_PACKAGING_BYTES));
        if (!reply.hasWanted() && !reply.hasRewriteWithout()) {
          return reply;
        }
        ByteString answer =
            reply.hasWanted()
                ? inputs.read(reply.getWanted())
                : rewriter.without(reply.getRewriteWithout());
        next = PackagingRequest.newBuilder().setAnswer(answer).build();
      }
    } catch (UncheckedIOException unreadable) {
      close();
      throw passingTrouble("an input cannot be read: " + unreadable.getMessage());
    } catch (IOException e) {
      boolean outOfMemory =
          child.waitFor(1, TimeUnit.SECONDS) && child.exitValue() == ChildJvm.OUT_OF_MEMORY;
      close();
      if (outOfMemory || hadItsTime(cpuBefore)) {
        String excess = outOfMemory ? "too much memory" : "more than a minute";
        throw new Problem(Kind.REFUSED, activity + " the job takes " + excess);
      }
      throw passingTrouble("its process was stopped or ended");
    }
  }

  /** A minute in which the machine slept, or gave it little CPU, says nothing about the job. */
  private synchronized boolean hadItsTime(Duration cpuBefore) {
    return cpuAtAlarm.minus(cpuBefore).compareTo(TIME_LIMIT.dividedBy(2)) >= 0;
  }

  private static Duration cpuOf(Process child) {
    return child.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private Problem passingTrouble(String cause) {
    return Problem.busy("this peer has trouble " + activity + " jobs: " + cause, QUEUE_LIMIT_S);
  }

  /** Returns a live process, which is ended after that long unless this is called again. */
  @SuppressWarnings("FutureReturnValueIgnored") // Ending a process cannot fail.
  private synchronized Process arm(Duration limit) throws IOException {
    alarm.complete(false);
    if (process == null || !process.isAlive()) {
      process = ChildJvm.start(builder);
      cpuAtAlarm = Duration.ZERO;
    }
    long number = ++alarms;
    alarm = new CompletableFuture<>();
    alarm
        .completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(rang -> closeIf(rang, number));
    return process;
  }

  private synchronized void closeIf(boolean rang, long alarmNumber) {
    if (rang && alarmNumber == alarms && process != null) {
      cpuAtAlarm = cpuOf(process);
      close();
    }
  }
}
