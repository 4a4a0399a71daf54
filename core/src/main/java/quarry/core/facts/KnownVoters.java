package quarry.core.facts;

import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Fact;

/**
 * The machines whose votes this peer has lately verified. Keepers of protocol 4 raise no alarm over
 * an untested voter unless some such peer confirms it.
 */
public final class KnownVoters {
  private static final int REMEMBERED = 256;

  private record Key(Hash scope, Fact.Voter voter) {}

  private final Lru<Key, Person> people = new Lru<>(REMEMBERED);

  void add(Job job, Certified fact) {
    for (Identity voter : fact.voters()) {
      people.put(new Key(job.scope(), FactSources.entryOf(voter)), voter.person());
    }
  }

  /** The digests of the job's voters, without the machines of one person. */
  public List<Long> in(Job job, Person except) {
    return people.entrySet().stream()
        .filter(it -> it.getKey().scope().equals(job.scope()) && !it.getValue().equals(except))
        .map(it -> digest(it.getKey().voter()))
        .toList();
  }

  public static long digest(Fact.Voter voter) {
    return Hasher.of("voter 1").add(voter.getMember()).add(voter.getMachine()).hash().a();
  }
}
