package quarry.core.facts;

import quarry.core.job.Job;
import quarry.model.Attempts;
import quarry.wire.Fact;
import quarry.wire.Failure;
import quarry.wire.Outcome;

/**
 * The failure of a task that needs more memory than a grid gives. It is certified like any outcome,
 * but holds for one job only: a job that resumes it may declare more.
 */
public final class MemoryFailures {
  private MemoryFailures() {}

  public static Outcome of(Job job, String why) {
    Failure.Builder failure =
        Failure.newBuilder().setKind(Attempts.NO_MEMORY).setMessage(why + markOf(job));
    return Outcome.newBuilder().setFailure(failure).build();
  }

  /** Whether the fact holds such a failure of another job's. */
  static boolean isInherited(Job job, Fact fact) {
    return isInherited(job, fact.getOutcome())
        || (fact.hasGraph()
            && fact.getGraph().getVerticesList().stream()
                .anyMatch(vertex -> isInherited(job, vertex.getOutcome())));
  }

  private static boolean isInherited(Job job, Outcome outcome) {
    return outcome.getFailure().getKind().equals(Attempts.NO_MEMORY)
        && !outcome.getFailure().getMessage().endsWith(markOf(job));
  }

  private static String markOf(Job job) {
    return " (in job " + job.id().hex().substring(0, 10) + ")";
  }
}
