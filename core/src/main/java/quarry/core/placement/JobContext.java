package quarry.core.placement;

import java.util.function.IntSupplier;
import java.util.function.Predicate;
import quarry.core.checks.FoldedItems;
import quarry.core.checks.VoteThreshold;
import quarry.core.cores.JobQueue;
import quarry.core.cores.Scheduler;
import quarry.core.facts.FactStore;
import quarry.core.homes.CheckpointWriter;
import quarry.core.homes.LedgerLookups;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.loans.Lender;
import quarry.core.loans.Suspects;
import quarry.core.members.Eligibility;
import quarry.core.payloads.Payloads;

/**
 * What one job's tasks have in common on this peer.
 *
 * @param store what is known of tasks that the graph has not reached
 */
public record JobContext(
    Services services, JobQueue jobQueue, FactStore store, Suspects suspects, StepTimes times) {
  /** The parts of this peer that all jobs share. */
  public record Services(
      Env env,
      Eligibility standing,
      Scheduler scheduler,
      Payloads payloads,
      Lender lender,
      LedgerLookups readings,
      CheckpointWriter checkpoints,
      FoldedItems foldedItems,
      VoteThreshold scrutiny,
      IntSupplier thievesWaiting,
      IntSupplier pledgingPeers,
      Predicate<Job> isOutrun) {}

  public Job job() {
    return jobQueue.job();
  }

  Env env() {
    return services.env();
  }

  long nowMs() {
    return services.env().clock().nowMs();
  }
}
