package quarry.core.facts;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Fact;

/** The machines whose votes a fact rests on, so that they can be asked to run a specimen. */
public final class Voters {
  /** Among more than these, so many share any common bug that one of them shows it unasked. */
  private static final int MAX_LISTED = 256;

  private Voters() {}

  /** Those of these facts and of all below them. Empty if they are too many to list. */
  public static List<Fact.Voter> of(Job job, List<Fact> facts) {
    Set<Fact.Voter> all = new LinkedHashSet<>();
    for (Fact fact : facts) {
      fact.getVotesList().stream()
          .map(Facts::signerOf)
          .map(it ->
              Fact.Voter.newBuilder()
                  .setMember(Sources.shortName(it.owner()))
                  .setMachine(it.peer().bytes())
                  .build())
          .forEach(all::add);
      fact.getVotersBelowList().stream()
          .limit(MAX_LISTED + 1)
          .filter(it -> it.getMachine().size() == Hash.BYTES)
          .forEach(all::add);
      boolean isUnlisted = fact.getSourcesCount() > 0 && fact.getVotersBelowCount() == 0;
      if (isUnlisted || all.size() > MAX_LISTED || job.collusion() == 0) {
        return List.of();
      }
    }
    return List.copyOf(all);
  }

  /** Whether some part of the fact may have no voters but these. */
  public static boolean mayBeAlone(Job job, Fact fact, List<Fact.Voter> some) {
    Set<Long> members = some.stream().map(Fact.Voter::getMember).collect(Collectors.toSet());
    return !Sources.liarsBehind(job, fact, members, members::contains).isEmpty();
  }
}
