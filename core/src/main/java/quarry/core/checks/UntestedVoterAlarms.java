package quarry.core.checks;

import java.util.List;
import quarry.core.facts.Facts;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.Vote;

/**
 * A keeper's signed word that a job's result rests on machines that could not be tested after a
 * lie. Two of them count as an outbreak.
 */
public final class UntestedVoterAlarms {
  /** No item has it as its basis or its answer, so such a vote proves nothing else. */
  private static final Hash ALARM = Hasher.of("alarm 1").hash();

  private UntestedVoterAlarms() {}

  public static Vote sign(Job job, Env env) {
    var claim = new Facts.Claim(job.scope(), ALARM, Facts.mask(ALARM, env.self().peer()));
    return Facts.sign(List.of(claim), env.signer()).getFirst();
  }

  /** Throws {@link Malformed} if any of the votes is no alarm in this job. */
  public static boolean areEnough(Job job, List<Vote> votes, Env env) {
    return job.electorate().count(Facts.voters(job.scope(), ALARM, votes, env.trust().signatures()))
        >= NondeterminismReports.leastSide(job);
  }
}
