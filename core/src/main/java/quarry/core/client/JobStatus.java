package quarry.core.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Conviction;
import quarry.core.identity.OperatorStop;
import quarry.core.keepers.record.Chain;
import quarry.wire.JobListing;
import quarry.wire.Outcome;
import quarry.wire.Payload;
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
 *     result, or of one that has gone into it
 * @param notFinal verified; null unless the job has not ended, and its keepers have been unable to
 *     decide on its certified outcome for half a minute or more
 * @param isAccepted whether the user takes the result in spite of those proofs
 */
public record JobStatus(
    Chain chain,
    Progress progress,
    int keepersAnswering,
    int keepersCatchingUp,
    int keepersDelayed,
    List<Conviction> convicted,
    @Nullable NotFinal notFinal,
    boolean isAccepted) {
  /** Every way to a value goes through a status, so code that forgets to ask fails. */
  public JobStatus {
    chain = convicted.isEmpty() ? chain : chain.withheld(!isAccepted);
  }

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
    this(
        chain,
        progress,
        keepersAnswering,
        keepersCatchingUp,
        keepersDelayed,
        convicted,
        null,
        false);
  }

  public JobStatus withNotFinal(@Nullable NotFinal outcome) {
    return new JobStatus(
        chain,
        progress,
        keepersAnswering,
        keepersCatchingUp,
        keepersDelayed,
        convicted,
        outcome,
        isAccepted);
  }

  public JobStatus withChain(Chain whole) {
    return with(whole, convicted, isAccepted);
  }

  JobStatus withConvicted(List<Conviction> proofs) {
    return with(chain, proofs, isAccepted);
  }

  /** The same, with a value that is given even if it may rest on convicted members. */
  public JobStatus accepting() {
    return with(chain, convicted, true);
  }

  private JobStatus with(Chain record, List<Conviction> proofs, boolean accepts) {
    return new JobStatus(
        record,
        progress,
        keepersAnswering,
        keepersCatchingUp,
        keepersDelayed,
        proofs,
        notFinal,
        accepts);
  }

  /** Whether no client may show its value, its failure, or any of its parts. */
  public boolean isWithheld() {
    return !convicted.isEmpty() && !isAccepted;
  }

  /** The outcome of the job's end, or else the one that is not final; null if there is neither. */
  public @Nullable Outcome outcomeFinalOrNot() {
    return notFinal == null ? chain.outcome() : notFinal.outcome();
  }

  /** Whether that is a value. */
  public boolean hasValue() {
    return notFinal == null
        ? chain.state() == JobListing.State.DONE
        : !notFinal.fact().getOutcome().hasFailure();
  }

  /** What that value takes when encoded and whole; 0 if there is none. */
  public int valueBytes() {
    return notFinal == null ? chain.valueBytes() : notFinal.valueBytes();
  }

  /** What that outcome names and does not hold. */
  public List<Payload> payloads() {
    return notFinal == null ? chain.payloads() : notFinal.payloads();
  }

  /** Whether the bytes of those are at hand. */
  public boolean isWhole() {
    return notFinal == null ? chain.isWhole() : notFinal.isWhole();
  }

  /** The operator's reason, which may be empty, if it is the operator who has cancelled it. */
  public Optional<String> stopReason() {
    return OperatorStop.reasonFor(chain.id(), chain.record().getEnd().getMotion().getCancellation())
        .map(GatewayRetry::plain);
  }

  /** The names of the convicted members. */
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
    return !hasValue() && chain.state() != JobListing.State.FAILED && notFinal == null
        ? GatewayRetry.plain(progress.getBest().getText())
        : "";
  }
}
