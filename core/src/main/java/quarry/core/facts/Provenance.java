package quarry.core.facts;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Standing;
import quarry.wire.Fact;

/**
 * Remembers, for a while, whose word each fact rests on. Liars who merely agree sometimes check
 * each other, and get a false fact certified. They are soon caught at other lies, and then whatever
 * rests on their word alone is done again. This goes beyond the promise, and no result depends on
 * it.
 */
public final class Provenance {
  private static final int MAX_SOURCES = 512;

  /** How long it takes to catch a steady liar, beside a few of the job's steps. */
  private static final long WINDOW_MS = 15_000;

  /** With audits alone, a liar has told many lies by the time that one is found. */
  private static final long AUDITED_WINDOW_MS = 24 * 3_600_000;

  private static final int WINDOW_STEPS = 5;

  private final Env env;
  private final LieProofs lies;
  private final Standing standing;
  private final boolean redo;

  public Provenance(Env env, Standing standing, LieProofs lies, Defences defences) {
    redo = defences.redo();
    this.env = env;
    this.standing = standing;
    this.lies = lies;
  }

  /** The fact with its own voters, and the recent sources of the facts that it was built on. */
  public Certified stamp(
      Job job, Certified fact, Collection<Certified> builtOn, long longestStepMs) {
    long nowS = env.clock().wallMs() / 1000;
    long windowMs = job.collusion() == 0 ? AUDITED_WINDOW_MS : WINDOW_MS;
    long untilS = nowS + (windowMs + WINDOW_STEPS * longestStepMs) / 1000;
    Map<List<Long>, Long> sources = new LinkedHashMap<>();
    sources.put(voters(job, fact.fact()), untilS);
    for (Certified part : builtOn) {
      Fact below = part.fact();
      // Sources are unsigned, so a liar can leave itself out of them, but not out of its votes.
      sources.put(voters(job, below), untilS);
      for (Fact.Source source : below.getSourcesList()) {
        if (source.getUntilS() >= nowS && source.getOwnersCount() <= Facts.MAX_VOTES) {
          sources.merge(source.getOwnersList(), Math.min(source.getUntilS(), untilS), Math::max);
        }
      }
    }
    return fact.withSources(
        sources.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(MAX_SOURCES)
            .map(it ->
                Fact.Source.newBuilder().addAllOwners(it.getKey()).setUntilS(it.getValue()).build())
            .toList());
  }

  /**
   * Whether a verified fact was kept from witnesses, or some part of it has no voter left who is
   * not shunned.
   */
  public boolean isDiscredited(Job job, Fact fact) {
    if (!Facts.isSeconded(job, fact) && !standing.isAlone()) {
      return true;
    }
    if (!redo || !lies.shunsAnyone()) {
      return false;
    }
    long nowS = env.clock().wallMs() / 1000;
    return allShunned(job, voters(job, fact))
        || fact.getSourcesList().stream()
            .anyMatch(
                source -> source.getUntilS() >= nowS && allShunned(job, source.getOwnersList()));
  }

  /** Eight bytes of a key tell the members of one cooperative apart. */
  static long shortName(OwnerId owner) {
    return owner.key().a();
  }

  private boolean allShunned(Job job, List<Long> owners) {
    return !owners.isEmpty()
        && owners.stream().allMatch(owner -> lies.shuns(owner, job.researcher()));
  }

  private static List<Long> voters(Job job, Fact fact) {
    return fact.getVotesList().stream()
        .filter(vote -> !Facts.isWitness(vote))
        .map(Facts::signerOf)
        .filter(job.electorate()::admits)
        .map(voter -> shortName(voter.owner()))
        .sorted()
        .toList();
  }
}
