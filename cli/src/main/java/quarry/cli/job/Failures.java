package quarry.cli.job;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import quarry.model.inputs.InputData;
import quarry.peer.client.JobJson;
import quarry.runtime.engine.RowTasks;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.Replay;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.Trace;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** Explains a failed job: the error, its stack trace, and the path of tasks. */
final class Failures {
  private static final long QUICK_MS = 3000;
  private static final int PATH_ENDS = 25;
  private static final PrintStream SILENT = new PrintStream(OutputStream.nullOutputStream());

  /** What it takes to run one of a job's tasks. */
  @SuppressWarnings("ArrayRecordComponent")
  record Code(byte[] jar, InputData inputs) {
    /** Of a sweep, from 0. */
    Task taskOfRow(int index) throws IOException {
      return RowTasks.taskOf(index, JobInputs.unmetered(inputs));
    }

    /** Runs the task and all that it spawns, here. */
    Outcome run(Task task, PrintStream printed) throws RefusedJob {
      return SequentialRun.run(new JobPackage(jar, inputs, task, "", 0), printed).outcome();
    }

    /** What the failure's task throws here, however long that takes. */
    List<Trace> traceOf(Failure failure) throws RefusedJob {
      return failure.hasTask()
          ? Replay.run(jar, inputs, failure.getTask(), SILENT).thrown()
          : List.of();
    }
  }

  private Failures() {}

  /** A signed failure holds no stack trace, so the task is run again here if that is quick. */
  static List<Trace> replayQuickly(Callable<Failure> whole, Callable<Code> source)
      throws InterruptedException {
    return quickly(
        () -> {
          Failure failure = whole.call();
          return failure.hasTask() ? source.call().traceOf(failure) : List.of();
        },
        List.of());
  }

  /** The same for a sweep's row, whose failure is only a text. Empty if that takes too long. */
  static String describeRowQuickly(Code code, int index) throws InterruptedException {
    return quickly(
        () -> {
          Outcome outcome = code.run(code.taskOfRow(index), SILENT);
          return outcome.hasFailure()
              ? describe(outcome.getFailure(), code.traceOf(outcome.getFailure()))
              : "";
        },
        "");
  }

  private static <T> T quickly(Callable<T> work, T otherwise) throws InterruptedException {
    FutureTask<T> replay = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(replay);
    try {
      return replay.get(QUICK_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return otherwise;
    }
  }

  static String describe(Failure failure, List<Trace> thrown) {
    StringBuilder text = new StringBuilder(JobJson.headline(failure));
    if (!thrown.isEmpty()) {
      Trace first = thrown.getFirst();
      // The JVM's message for a null pointer is not part of a signed failure.
      if (failure.getMessage().isEmpty() && first.type().equals(failure.getKind())) {
        text = new StringBuilder(first.headline());
      }
      text.append(first.lines());
      for (Trace cause : thrown.subList(1, thrown.size())) {
        text.append("\nCaused by: ").append(cause.headline()).append(cause.lines());
      }
    }
    appendPath(failure.getPathList(), text);
    return text.toString();
  }

  private static void appendPath(List<String> path, StringBuilder text) {
    if (!path.isEmpty()) {
      text.append("\nThe path of tasks, down to the one that failed:");
    }
    for (int i = 0; i < path.size(); i++) {
      if (i < PATH_ENDS || i >= path.size() - PATH_ENDS) {
        text.append("\n  ").append(path.get(i));
      } else if (i == PATH_ENDS) {
        text.append("\n  ... ").append(path.size() - 2 * PATH_ENDS).append(" more");
      }
    }
  }
}
