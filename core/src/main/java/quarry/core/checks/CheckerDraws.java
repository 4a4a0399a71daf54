package quarry.core.checks;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.cores.JobQueue;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.core.stealing.WorkMatcher;
import quarry.model.Hash;

/**
 * A deck of each job's hosts, one of each researcher's, and one of the whole grid. Each runtime has
 * its own: in a shared one, the cards of members without the runtime in use would pile up, and
 * those put back for a rare runtime would be drawn first for all others.
 */
final class CheckerDraws {
  private static final int MAX_DECKS = 64;

  /**
   * If the same f + 1 members did all of a job, nobody would contradict a bug that they share. So a
   * job that has had this much draws another, and again each time that it has had twice as much.
   */
  private static final long FEW_VOTERS_MICROS = 4_000_000;

  /** A job's own deck must have a further peer each time that it has had twice that, up to this. */
  private static final int ENOUGH_OF_A_JOB = 8;

  /** It is {@code of} a job's ID, a researcher's key or, with neither, the whole grid. */
  private record Key(@Nullable Hash of, String runtime, boolean hasLargeInputs) {}

  private final Env env;
  private final Members members;
  private final Lru<Key, CheckerDraw> decks = new Lru<>(MAX_DECKS);
  private final Lru<Hash, Long> strangerDueMicros = new Lru<>(MAX_DECKS);
  private @Nullable WorkMatcher matcher;

  CheckerDraws(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  void drawFrom(WorkMatcher matcher) {
    this.matcher = matcher;
  }

  WorkMatcher matcher() {
    return Objects.requireNonNull(matcher, "the work core has not been started");
  }

  /** Whether a stranger must start a worker for a check, or fetch a job that it has no part in. */
  boolean areStrangersCostly() {
    return env.workers().tenants().startMs() > 0 || matcher().isGridLarge();
  }

  /**
   * The first of the three in which a wanted peer has room. It is null if the batch {@code
   * mayWait}, and there are hosts to wait for.
   */
  @Nullable CheckerDraw forCheck(JobQueue jobQueue, Predicate<Identity> wanted, boolean mayWait) {
    Job job = jobQueue.job();
    if (!areStrangersCostly()) {
      return ofGrid(job);
    }
    int known = matcher().warmFor(job.owner()).size();
    CheckerDraw hosts = deck(job.owner().key(), job, () -> matcher().warmFor(job.owner()));
    if (jobQueue.attainedMicros() >= strangerDueMicros.getOrDefault(job.id(), FEW_VOTERS_MICROS)
        && !(mayWait && known > job.collusion())
        && hosts.count(job.collusion() + 1, _ -> true) <= job.collusion()) {
      strangerDueMicros.put(job.id(), 2 * jobQueue.attainedMicros());
      return ofGrid(job);
    }
    CheckerDraw own = deck(job.id(), job, () -> matcher().loadedFor(job));
    int doublings =
        Long.SIZE - Long.numberOfLeadingZeros(jobQueue.attainedMicros() / FEW_VOTERS_MICROS);
    int enough = Math.min(job.collusion() + doublings, ENOUGH_OF_A_JOB);
    if (matcher().loadedFor(job).size() >= enough && own.count(1, wanted) > 0) {
      return own;
    }
    return hosts.count(1, wanted) > 0
        ? hosts
        : mayWait && known >= job.collusion() ? null : ofGrid(job);
  }

  CheckerDraw ofGrid(Job job) {
    return deck(null, job, List::of);
  }

  private CheckerDraw deck(@Nullable Hash of, Job job, Supplier<List<PeerId>> hosts) {
    return decks.computeIfAbsent(
        new Key(of, job.runtime(), job.hasLargeInputs() && job.collusion() == 1),
        key -> {
          CheckerDraw deck = new CheckerDraw(env, members, key.runtime(), key.hasLargeInputs());
          return of == null ? deck : deck.among(hosts);
        });
  }
}
