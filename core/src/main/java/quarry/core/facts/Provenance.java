package quarry.core.facts;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import quarry.core.job.Job;
import quarry.core.members.Standing;
import quarry.wire.Fact;

/**
 * Remembers whose word each fact rests on, until its job ends. Liars who merely agree sometimes
 * check each other, and get a false fact certified. Once they are caught at other lies, whatever
 * rests on their word alone is done again. This goes beyond the promise.
 */
public final class Provenance {
  private final LieProofs lies;
  private final Standing standing;
  private final boolean redo;
  private Predicate<Job> hasOutbreak = _ -> false;

  public Provenance(Standing standing, LieProofs lies, Defences defences) {
    redo = defences.redo();
    this.standing = standing;
    this.lies = lies;
  }

  /** In the jobs that pass the test, only screened facts count. */
  public void screenBy(Predicate<Job> hasOutbreak) {
    this.hasOutbreak = hasOutbreak;
  }

  /**
   * The fact with the {@link Sources} and marks of those that it was built on, in place of any it
   * had. In an outbreak, its host must have passed the specimen.
   */
  public Certified stamp(Job job, Certified fact, Collection<Certified> builtOn) {
    return fact.withSources(
            Sources.above(job, builtOn, lies.caught(), it -> lies.shuns(it, job.researcher())))
        .withVotersBelow(Voters.of(job, builtOn.stream().map(Certified::fact).toList()))
        .marked(
            hasOutbreak.test(job) && builtOn.stream().allMatch(it -> it.fact().getScreened()),
            fact.fact().getContested()
                || builtOn.stream().anyMatch(it -> it.fact().getContested()));
  }

  /**
   * Whether a verified fact was kept from witnesses, or some part of it may have no voter who is
   * not shunned, or none who is known to be free of a bug that has broken out.
   */
  public boolean isDiscredited(Job job, Fact fact) {
    return (!Facts.isSeconded(job, fact) && !standing.isAlone())
        || (redo && !fact.getScreened() && hasOutbreak.test(job))
        || (redo && !liarsBehind(job, fact).isEmpty());
  }

  /** Proofs against members who may be the only voters on some part of the fact, if any are. */
  public List<Conviction> against(Job job, Fact fact) {
    return liarsBehind(job, fact).stream()
        .flatMap(liar ->
            lies.convictions().stream()
                .filter(conviction -> Sources.shortName(conviction.liar().owner()) == liar)
                .limit(1))
        .toList();
  }

  private List<Long> liarsBehind(Job job, Fact fact) {
    return lies.caught().isEmpty()
        ? List.of()
        : Sources.liarsBehind(job, fact, lies.caught(), it -> lies.shuns(it, job.researcher()));
  }
}
