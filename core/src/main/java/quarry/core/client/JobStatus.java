package quarry.core.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Conviction;
import quarry.core.keepers.Chain;
import quarry.wire.Progress;

/**
 * Where a job stands.
 *
 * @param chain verified. It has the state, the outcome, the submission and the record to export
 * @param progress as peers report it, with the reason for any wait; of an ended job, the last
 * @param keepersAnswering as the gateway reports it; 0 once the job has ended
 * @param keepersCatchingUp those of them that cannot vote yet
 * @param keepersDelayed others, which seem alive behind a link that is full
 * @param convicted verified proofs against members who may be the only voters on a part of its
 *     result
 * @param notFinal verified; null unless the job has not ended, and its keepers have been unable to
 *     decide on its certified outcome for half a minute or more
 */
public record JobStatus(
    Chain chain,
    Progress progress,
    int keepersAnswering,
    int keepersCatchingUp,
    int keepersDelayed,
    List<Conviction> convicted,
    @Nullable NotFinal notFinal) {
  public JobStatus(Chain chain, Progress progress, int keepersAnswering) {
    this(chain, progress, keepersAnswering, 0, 0, List.of());
  }

  public JobStatus(
      Chain chain,
      Progress progress,
      int keepersAnswering,
      int keepersCatchingUp,
      int keepersDelayed,
      List<Conviction> convicted) {
    this(chain, progress, keepersAnswering, keepersCatchingUp, keepersDelayed, convicted, null);
  }

  public JobStatus withNotFinal(@Nullable NotFinal outcome) {
    return new JobStatus(
        chain, progress, keepersAnswering, keepersCatchingUp, keepersDelayed, convicted, outcome);
  }

  /** The names of those members. */
  public List<String> convictedNames() {
    return convicted.stream().map(it -> it.liar().ownerName()).toList();
  }

  /** Whether it runs, but too few of its keepers can vote for it to end. */
  public boolean isStranded() {
    return !chain.hasEnded()
        && keepersAnswering - keepersCatchingUp + keepersDelayed
            < chain.committee().shape().quorum();
  }

  /**
   * What a search that is running, or was cancelled, has found. It is unchecked, and may be empty.
   */
  public String bestSoFar() {
    return chain.outcome() == null && notFinal == null
        ? Errand.plain(progress.getBest().getText())
        : "";
  }
}
