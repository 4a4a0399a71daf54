package quarry.core.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.core.facts.Conviction;
import quarry.core.job.Job;
import quarry.core.job.SourceJobs;
import quarry.core.kernel.Clock;
import quarry.model.Hash;

/**
 * Looks through a job's {@link SourceJobs}, and theirs, for one that may rest on convicted members.
 * A source that has expired, or is out of reach, casts no doubt.
 */
final class InheritedDoubt {
  private static final int MAX_ASKING = 16;

  private final BiConsumer<Hash, Consumer<Answer<JobStatus>>> grid;
  private final Consumer<List<Conviction>> done;
  private final Set<Hash> met = new HashSet<>();
  private final Deque<Hash> unasked = new ArrayDeque<>();
  private Clock.Timer deadline = () -> {};
  private int asking;
  private boolean isOver;

  /** {@code grid} answers in a later event, with the convicts of that one job. */
  InheritedDoubt(
      BiConsumer<Hash, Consumer<Answer<JobStatus>>> grid, Consumer<List<Conviction>> done) {
    this.grid = grid;
    this.done = done;
  }

  void start(Job job, Clock clock, long limitMs) {
    deadline = clock.after(limitMs, () -> finish(List.of()));
    meet(job);
    askMore();
  }

  private void meet(Job job) {
    SourceJobs.of(job.body()).stream().filter(met::add).forEach(unasked::add);
  }

  private void askMore() {
    while (!isOver && asking < MAX_ASKING && !unasked.isEmpty()) {
      asking++;
      grid.accept(unasked.remove(), this::answered);
    }
    if (asking == 0) {
      finish(List.of());
    }
  }

  private void answered(Answer<JobStatus> answer) {
    asking--;
    if (answer instanceof Answer.Got<JobStatus>(JobStatus source)) {
      meet(source.chain().job());
      if (!source.convicted().isEmpty()) {
        finish(source.convicted());
      }
    }
    askMore();
  }

  private void finish(List<Conviction> convicted) {
    if (!isOver) {
      isOver = true;
      deadline.cancel();
      done.accept(convicted);
    }
  }
}
