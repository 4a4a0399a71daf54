package quarry.core.checks;

import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.cores.JobQueue;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.core.stealing.Crew;
import quarry.core.stealing.WorkMatcher;
import quarry.model.Hash;

/**
 * A deck for each runtime. In a shared one, the cards of members without the runtime in use would
 * pile up, and those put back for a rare runtime would be drawn first for all others.
 */
final class CheckerDraws {
  /** As many as a peer may announce. */
  private static final int MAX_RUNTIMES = 8;

  private static final int MAX_CREWS = 16;

  /**
   * If the same f + 1 members did all of a job, nobody would contradict a bug that they share. So a
   * job that has had this much draws another, and again each time that it has had twice as much.
   */
  private static final long FEW_VOTERS_MICROS = 4_000_000;

  private record Key(OwnerId researcher, String runtime, boolean hasLargeInputs) {}

  private final Env env;
  private final Members members;
  private final Lru<String, CheckerDraw> byRuntime = new Lru<>(MAX_RUNTIMES);

  private final Lru<Key, CheckerDraw> byCrew = new Lru<>(MAX_CREWS);
  private final Lru<Key, CheckerDraw> byWorkers = new Lru<>(MAX_CREWS);
  private final Lru<Hash, Long> strangerDueMicros = new Lru<>(MAX_CREWS);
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

  /**
   * That of the peers who have a worker for the job's researcher, if one of them is wanted. Else it
   * is the crew's, whose member will have to start one.
   */
  CheckerDraw forCheck(JobQueue account, Predicate<Identity> wanted) {
    Job job = account.job();
    CheckerDraw warm = warmFor(job);
    if (account.attainedMicros() >= strangerDueMicros.getOrDefault(job.id(), FEW_VOTERS_MICROS)
        && warm.count(job.collusion() + 1, _ -> true) <= job.collusion()) {
      strangerDueMicros.put(job.id(), 2 * account.attainedMicros());
      return of(job);
    }
    return warm.count(1, wanted) > 0 ? warm : of(job);
  }

  private CheckerDraw warmFor(Job job) {
    return byWorkers.computeIfAbsent(
        new Key(job.owner(), job.runtime(), job.hasLargeInputs() && job.collusion() == 1),
        key ->
            new CheckerDraw(env, members, key.runtime(), key.hasLargeInputs())
                .among(() -> matcher().warmFor(key.researcher())));
  }

  /**
   * Whether this peer is one of the few that check the job. Hosts size a crew a little differently.
   */
  boolean isInCrewOf(Job job) {
    Crew crew = matcher().crewOf(job).times(2);
    return !crew.isWholeGrid() && crew.contains(env.self().owner());
  }

  /** Whether the job has a crew, and this peer is clearly not in it. */
  boolean isOutsideCrewOf(Job job) {
    return !matcher().crewOf(job).times(2).isWholeGrid() && !isInCrewOf(job);
  }

  /** That of the job's crew. */
  CheckerDraw of(Job job) {
    Crew crew = matcher().crewOf(job);
    boolean hasLargeInputs = job.hasLargeInputs() && job.collusion() == 1;
    return crew.isWholeGrid() && !hasLargeInputs
        ? of(job.runtime())
        : byCrew
            .computeIfAbsent(
                new Key(job.owner(), job.runtime(), hasLargeInputs),
                key -> new CheckerDraw(env, members, key.runtime(), hasLargeInputs))
            .from(crew);
  }

  /** That of the whole grid. */
  CheckerDraw of(String runtime) {
    return byRuntime.computeIfAbsent(runtime, _ -> new CheckerDraw(env, members, runtime));
  }
}
