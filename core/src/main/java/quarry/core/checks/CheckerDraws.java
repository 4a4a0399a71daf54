package quarry.core.checks;

import java.util.function.Function;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.core.stealing.Crew;

/**
 * A deck for each runtime. In a shared one, the cards of members without the runtime in use would
 * pile up, and those put back for a rare runtime would be drawn first for all others.
 */
final class CheckerDraws {
  /** As many as a peer may announce. */
  private static final int MAX_RUNTIMES = 8;

  private static final int MAX_CREWS = 16;

  private record Key(OwnerId researcher, String runtime, boolean hasLargeInputs) {}

  private final Env env;
  private final Members members;
  private final Lru<String, CheckerDraw> byRuntime = new Lru<>(MAX_RUNTIMES);

  private final Lru<Key, CheckerDraw> byCrew = new Lru<>(MAX_CREWS);
  private Function<Job, Crew> crews = _ -> Crew.WHOLE_GRID;

  CheckerDraws(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  void drawFrom(Function<Job, Crew> crews) {
    this.crews = crews;
  }

  /**
   * Whether this peer is one of the few that check the job. Hosts size a crew a little differently.
   */
  boolean isInCrewOf(Job job) {
    Crew crew = crews.apply(job).times(2);
    return !crew.isWholeGrid() && crew.contains(env.self().owner());
  }

  /** Whether the job has a crew, and this peer is clearly not in it. */
  boolean isOutsideCrewOf(Job job) {
    return !crews.apply(job).times(2).isWholeGrid() && !isInCrewOf(job);
  }

  /** That of the job's crew. */
  CheckerDraw of(Job job) {
    Crew crew = crews.apply(job);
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
