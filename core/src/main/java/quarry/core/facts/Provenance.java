package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import quarry.core.identity.Identity;
import quarry.core.job.Job;
import quarry.core.members.Eligibility;
import quarry.wire.Fact;
import quarry.wire.Motion;

/**
 * Says which certified facts no longer count: those that convicts alone have signed, and those that
 * a {@link Recall} does not spare. This goes beyond the promise.
 */
public final class Provenance {
  private final LieProofs lies;
  private final Eligibility eligibility;
  private final boolean redo;
  private Function<Job, List<Recall>> recalls = _ -> List.of();
  private BiConsumer<Job, Fact> onUnscreened = (_, _) -> {};

  public Provenance(Eligibility eligibility, LieProofs lies, Defences defences) {
    redo = defences.redo();
    this.eligibility = eligibility;
    this.lies = lies;
  }

  public void screenBy(Function<Job, List<Recall>> recalls, BiConsumer<Job, Fact> onUnscreened) {
    this.recalls = recalls;
    this.onUnscreened = onUnscreened;
  }

  /** The names of the job's recalls that spare all of these verified facts. */
  public List<Long> recallsSparing(Job job, List<Fact> facts) {
    return recalls.apply(job).stream()
        .filter(recall -> facts.stream().allMatch(it -> recall.spares(job, it)))
        .map(Recall::name)
        .toList();
  }

  /** This peer's new certificate, with what is unsigned. It must have passed the job's recalls. */
  public Certified stamp(Job job, Certified fact, OwnEvidence evidence) {
    ByteString cut = evidence.cuts().getOrDefault(fact.taskId(), ByteString.EMPTY);
    boolean isOfOneStep = fact.fact().hasGraph() && evidence.facts().isEmpty();
    return stamp(
        job,
        fact,
        evidence.facts(),
        isOfOneStep && cut.size() <= Facts.MAX_CUT_BYTES ? cut : ByteString.EMPTY);
  }

  /**
   * The fact with the {@link FactSources} and marks of those that it was built on, in place of any
   * unsigned ones that it had.
   */
  public Certified stamp(Job job, Certified fact, Collection<Certified> builtOn) {
    return stamp(job, fact, builtOn, ByteString.EMPTY);
  }

  private Certified stamp(Job job, Certified fact, Collection<Certified> builtOn, ByteString cut) {
    List<Fact> parts = builtOn.stream().map(Certified::fact).toList();
    Fact.Builder notes =
        Fact.newBuilder()
            .setCut(cut)
            .setContested(
                fact.fact().getContested() || parts.stream().anyMatch(Fact::getContested));
    if (job.collusion() == 0) {
      notes
          .addAllSources(FactSources.uncheckedHosts(job, parts))
          .addAllScreenedFor(recallsSparing(job, parts));
    } else {
      notes
          .addAllVotersBelow(fact.fact().getVotersBelowList())
          .addAllScreenedFor(fact.fact().getScreenedForList());
    }
    return fact.annotated(notes.build());
  }

  /**
   * Whether a verified fact was kept from witnesses, rests on shunned members alone, has another
   * job's lack of memory, or may have a step with no voter who has passed a recalled specimen.
   */
  public boolean isDiscredited(Job job, Fact fact) {
    return (!Facts.isSeconded(job, fact) && !eligibility.isAlone())
        || MemoryFailures.isInherited(job, fact)
        || (redo && isUnscreened(job, fact))
        || (redo && lies.hasAny() && !FactSources.liarsBehind(job, fact, shunnedIn(job)).isEmpty());
  }

  /**
   * The same, or whether convicts alone have signed any step below it. A job builds on such a fact
   * until it has an outcome, so that one repair serves for all its convictions.
   */
  public boolean needsRepair(Job job, Fact fact) {
    return isDiscredited(job, fact)
        || (redo && lies.hasAny() && !SignerGroups.ofLiarsBelow(fact, shunnedIn(job)).isEmpty());
  }

  /** Whether a running job may take a verified fact in. */
  public boolean isFitForUse(Job job, Certified fact) {
    return !isDiscredited(job, fact.fact()) && !needsRevokedVote(job, fact.fact());
  }

  /** A revoked key may be a thief's. */
  public boolean needsRevokedVote(Job job, Fact verified) {
    List<Identity> left =
        verified.getVotesList().stream()
            .map(Facts::signerOf)
            .filter(it -> !lies.isRevoked(it))
            .toList();
    return left.size() < verified.getVotesCount()
        && job.electorate().count(left) <= Math.max(1, job.collusion());
  }

  /** Proofs against members who may be the only voters on some part of a job's result. */
  public List<Conviction> against(Job job, Motion end) {
    if (!lies.hasAny()) {
      return List.of();
    }
    return FactSources.liarsInvolved(job, end.getOutcome(), shunnedIn(job)).stream()
        .flatMap(liar ->
            lies.convictions().stream()
                .filter(conviction -> FactSources.shortName(conviction.liar().owner()) == liar)
                .max(Comparator.comparingLong(Conviction::foundMs))
                .stream())
        .sorted(Comparator.comparingLong(Conviction::foundMs).reversed())
        .toList();
  }

  private boolean isUnscreened(Job job, Fact fact) {
    if (recalls.apply(job).stream().allMatch(it -> it.spares(job, fact))) {
      return false;
    }
    onUnscreened.accept(job, fact);
    return true;
  }

  private LongPredicate shunnedIn(Job job) {
    return member -> lies.shuns(member, job.researcher());
  }
}
