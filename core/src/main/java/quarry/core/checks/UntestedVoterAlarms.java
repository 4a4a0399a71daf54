package quarry.core.checks;

import java.time.Duration;
import java.util.List;
import quarry.core.facts.Facts;
import quarry.core.job.Job;
import quarry.core.job.Runtimes;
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
  private static final long IN_FORCE_UNDER_PROTOCOL_4_MS = Duration.ofHours(12).toMillis();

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

  /** The Unix time from which the job's alarms count for nothing. All its hosts must agree. */
  public static long lapseMs(Job job) {
    return Runtimes.isOfProtocol4(job)
        ? job.body().getCreatedMs() + IN_FORCE_UNDER_PROTOCOL_4_MS
        : Long.MAX_VALUE;
  }
}
