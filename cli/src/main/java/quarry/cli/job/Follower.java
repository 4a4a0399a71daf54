package quarry.cli.job;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.Units;
import quarry.core.client.JobStatus;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.JobTimes;

/** Follows a job to its end: one live line on a terminal, and plain lines in a pipe or a log. */
public final class Follower {
  public static final Duration FOR_EVER = Duration.ofDays(36_500);

  private static final long POLL_MS = 700;
  private static final long SHORTEST_GAP_MS = 2000;
  private static final long LONGEST_GAP_MS = 60_000;

  /** An outcome that is not final is told only at the end of a wait. */
  private static final long LONGEST_WAIT_MS = 15_000;

  /** Counted in tries of about nine seconds, not by a clock that leaps when a laptop sleeps. */
  private static final int SILENCES_BORNE = 10;

  static final String ERASE_LINE = "\r\033[K";
  private static final String CLIP = "\033[?7l";
  private static final String WRAP = "\033[?7h";

  private interface Question<T> {
    T ask() throws IOException;
  }

  private final GridClient client;
  private final Output output;

  /** Java cannot tell whether standard error is a terminal, so the launcher says. */
  private final boolean live = Boolean.getBoolean("quarry.terminal");

  private final long startNanos = System.nanoTime();

  /** How old the job was when this began to follow it. */
  private long jobAgeMs;

  private long nextLineMs = SHORTEST_GAP_MS;
  private String lead = "";

  public Follower(GridClient client, Output output) {
    this.client = client;
    this.output = output;
  }

  /** Finds the job that a person means, and bears silence as {@link #follow} does. */
  Hash find(JobReference job, Duration limit) throws IOException {
    try {
      return patiently(() -> job.resolve(client), limit);
    } finally {
      erase();
    }
  }

  /**
   * Returns once the job has an outcome, final or not, or has been cancelled, or the time is up.
   */
  public JobStatus follow(Hash id, Duration limit, Consumer<JobStatus> watcher) throws IOException {
    return follow(id, limit, watcher, true);
  }

  /** Returns the job's end, or where it stands when the time is up. */
  JobStatus followToItsEnd(Hash id, Duration limit) throws IOException {
    return follow(id, limit, _ -> {}, false);
  }

  private JobStatus follow(
      Hash id, Duration limit, Consumer<JobStatus> watcher, boolean takesNotFinal)
      throws IOException {
    return explained(
        id,
        "To ask again: quarry result --wait " + id.hex(),
        () -> {
          JobStatus status = watch(id, limit, watcher, takesNotFinal);
          return patiently(() -> client.withValue(status), limit);
        });
  }

  /**
   * As {@link #follow}, but leaves the value on the grid. {@code advice} follows a long silence.
   */
  JobStatus await(Hash id, String advice, Consumer<JobStatus> watcher) throws IOException {
    return explained(id, advice, () -> watch(id, FOR_EVER, watcher, true));
  }

  /** Later lines of progress begin with this. */
  void lead(String text) {
    lead = text;
  }

  private JobStatus watch(
      Hash id, Duration limit, Consumer<JobStatus> watcher, boolean takesNotFinal)
      throws IOException {
    while (true) {
      JobStatus status = patiently(() -> client.status(id, nextWait(limit)), limit);
      if (status.chain().hasEnded()
          || (takesNotFinal && status.notFinal() != null)
          || elapsedMs() >= limit.toMillis()) {
        return status;
      }
      jobAgeMs = JobTimes.of(status).elapsedMs() - elapsedMs();
      watcher.accept(status);
      show(lead + ProgressText.line(status));
    }
  }

  private JobStatus explained(Hash id, String advice, Question<JobStatus> question)
      throws IOException {
    try {
      return question.ask();
    } catch (GridException.NoAnswer e) {
      throw new Problem(Exit.NO_ANSWER, e.getMessage() + ". " + advice).with("id", id.hex());
    } finally {
      erase();
    }
  }

  /** Each answer asks all the keepers, so few are fetched that would not be shown. */
  private Duration nextWait(Duration limit) {
    long gapMs = live ? 0 : Math.min(nextLineMs, limit.toMillis()) - elapsedMs();
    return Duration.ofMillis(Math.clamp(gapMs, POLL_MS, LONGEST_WAIT_MS));
  }

  private <T> T patiently(Question<T> question, Duration limit) throws IOException {
    for (int silences = 1; ; silences++) {
      try {
        return question.ask();
      } catch (GridException.NoAnswer e) {
        if (silences == SILENCES_BORNE || elapsedMs() >= limit.toMillis()) {
          throw e;
        }
        show(e.getMessage() + "; still trying");
      }
    }
  }

  /** Prints a line that stays, above the live one. */
  public void note(String text) {
    erase();
    output.note(text);
  }

  private void show(String text) {
    long elapsedMs = elapsedMs();
    String line = Output.harmless("[" + Units.time(jobAgeMs + elapsedMs) + "] " + text);
    if (live) {
      output.err().print(ERASE_LINE + CLIP + line + WRAP);
      output.err().flush();
    } else if (elapsedMs >= nextLineMs) {
      output.note(line);
      nextLineMs = elapsedMs + Math.clamp(elapsedMs / 4, SHORTEST_GAP_MS, LONGEST_GAP_MS);
    }
  }

  private void erase() {
    if (live) {
      output.err().print(ERASE_LINE);
      output.err().flush();
    }
  }

  private long elapsedMs() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }
}
