package quarry.core.cores;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Blobs;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.job.Runtimes;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.wire.Submission;

/** The jobs whose code and inputs this peer has at hand. One stays a while after its last use. */
public final class LoadedJobs {

  private final Env env;
  private final Blobs blobs;
  private final Runnable settle;
  private final Map<Hash, Entry> entries = new HashMap<>();

  /** {@code settle} ends each event that begins here. */
  public LoadedJobs(Env env, Blobs blobs, Runnable settle) {
    this.env = env;
    this.blobs = blobs;
    this.settle = settle;
  }

  /** The job, or null if this peer may not or cannot run it. Throws on a forgery. */
  public @Nullable Job admit(Submission submission) {
    Job job = Job.verify(submission, env.trust().signatures());
    Identity submitter = env.trust().signatures().identify(submission.getSignature().getSigner());
    boolean runnable =
        env.workers().canRun(job) && !Runtimes.isRetired(job.runtime(), env.trust().inForce());
    return runnable && !env.trust().isRevoked(submitter) ? job : null;
  }

  /** Whether opening the job would fetch nothing. */
  public boolean has(Job job) {
    return blobs.has(job);
  }

  /** Says, at once if it can, whether the job can run. Pair every call with {@link #close}. */
  public void open(Job job, PeerId source, Consumer<Boolean> ready) {
    Entry entry = entries.computeIfAbsent(job.id(), _ -> new Entry());
    entry.users++;
    // A file may have been found damaged since.
    entry.stored &= blobs.has(job);
    if (entry.stored) {
      ready.accept(true);
      return;
    }
    blobs.fetch(
        job,
        Blobs.Use.WORKING,
        List.of(source),
        result -> {
          entry.stored |= result == Blobs.Result.STORED;
          ready.accept(entry.stored);
          settle.run();
        });
  }

  public void close(Job job) {
    Entry entry = Objects.requireNonNull(entries.get(job.id()));
    entry.users--;
    entry.usedMs = env.clock().nowMs();
    if (!entry.lingering) {
      linger(job, entry);
    }
  }

  /** As {@link #close}, but a fetch that nothing else waits for stops now. */
  public void abandon(Job job) {
    close(job);
    Entry entry = Objects.requireNonNull(entries.get(job.id()));
    if (entry.users == 0 && !entry.stored) {
      blobs.release(job, Blobs.Use.WORKING);
    }
  }

  private void linger(Job job, Entry entry) {
    entry.lingering = true;
    long usedMs = entry.usedMs;
    env.clock()
        .after(
            Timings.LINGER_MS,
            () -> {
              entry.lingering = false;
              if (entry.users == 0 && entry.usedMs != usedMs) {
                linger(job, entry);
              } else if (entry.users == 0) {
                entries.remove(job.id());
                env.workers().forget(job);
                blobs.release(job, Blobs.Use.WORKING);
              }
            });
  }

  private static final class Entry {
    int users;
    boolean stored;
    boolean lingering;
    long usedMs;
  }
}
