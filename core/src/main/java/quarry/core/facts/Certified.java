package quarry.core.facts;

import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Fact;

/** A fact whose votes this peer has verified. */
public final class Certified implements Evidence.Sound {
  private final Hash taskId;
  private final Fact fact;
  private final List<Identity> voters;
  private final Cost cost;

  private Certified(Fact fact, List<Identity> voters, Cost cost) {
    this.cost = cost;
    this.voters = List.copyOf(voters);
    taskId = Hash.from(fact.getTaskId());
    this.fact = fact;
  }

  /** Throws {@link Malformed} unless f + 1 people who may vote in the job have signed the fact. */
  public static Certified verify(Job job, Fact fact, Signatures signatures) {
    List<Identity> voters = Facts.requireVotes(job, job.electorate(), fact, signatures);
    Malformed.unless(SignedNotes.areTrueOf(job, fact), "a fact's voters did not sign its notes");
    return new Certified(fact, voters, Cost.NONE);
  }

  public Hash taskId() {
    return taskId;
  }

  /** In the order of the votes. */
  public List<Identity> voters() {
    return voters;
  }

  public Cost cost() {
    return cost;
  }

  public Certified costing(Cost other) {
    return new Certified(fact, voters, other);
  }

  @Override
  public Fact fact() {
    return fact;
  }

  /** {@code notes} takes the place of the fact's own, and must repeat those that are signed. */
  Certified annotated(Fact notes) {
    Fact.Builder signed =
        fact.toBuilder()
            .clearSources()
            .clearVotersBelow()
            .clearScreened()
            .clearScreenedFor()
            .clearContested()
            .clearCut();
    return new Certified(signed.mergeFrom(notes).build(), voters, cost);
  }
}
