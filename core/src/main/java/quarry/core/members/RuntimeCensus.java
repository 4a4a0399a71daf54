package quarry.core.members;

import java.util.HashSet;
import java.util.Set;
import quarry.core.identity.Person;
import quarry.core.kernel.Env;

/**
 * How many people have a runtime: of all in a small grid, and of a sample in a large one. It counts
 * people, so nobody gains by having many machines.
 */
public record RuntimeCensus(int people, int having) {
  /** A runtime that a quarter of the members have passes for half once in 70,000 samples. */
  private static final int SAMPLE = 64;

  public static RuntimeCensus take(Env env, Members members, String runtime) {
    Set<Person> people = new HashSet<>(Set.of(env.self().person()));
    Set<Person> having = new HashSet<>(Abilities.of(env).has(runtime) ? people : Set.of());
    for (Member member : members.sample(SAMPLE, _ -> true)) {
      people.add(member.person());
      if (member.abilities().has(runtime)) {
        having.add(member.person());
      }
    }
    return new RuntimeCensus(people.size(), having.size());
  }

  /** How many people with the runtime a draw can find, however rare it is. */
  public static int countUpTo(int most, Env env, Members members, String runtime) {
    Set<Person> having = new HashSet<>();
    if (Abilities.of(env).has(runtime)) {
      having.add(env.self().person());
    }
    members.sampleWith(runtime, most, member -> having.add(member.person()));
    return Math.min(most, having.size());
  }

  /**
   * How many a new job needs. Liars may claim every runtime, so where half have it, their odds in a
   * draw are at most doubled. A grid that is no larger than a panel may do without one member.
   */
  public int neededToStart(int collusion, int panel) {
    int toCertify = Math.min(people, Math.max(2, collusion + 1));
    int forPanel = Math.min(panel, people - 1);
    return Math.max(toCertify, Math.max(forPanel, Math.ceilDiv(people, 2)));
  }
}
