package quarry.core.work;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.core.facts.Recall;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.model.Hash;

/**
 * Who has passed one specimen, as far as one keeper knows. Many of those peers have left by the
 * job's end, and a keeper that is new or has restarted never heard from them. So it also believes
 * what more than f keepers say.
 */
final class SpecimenPasses {
  /** Of one member's machines, who could otherwise fill the list with new keys. */
  private static final int MAX_PER_MEMBER = 1024;

  /** The machines that have said that they give the convict's answer. */
  final Set<PeerId> failures = new HashSet<>(0);

  private final Hash specimen;
  private final int collusion;
  private final Set<Integer> digests = new LinkedHashSet<>();
  private final Map<Person, Integer> told = new HashMap<>();

  /** Each keeper's last answer, until they have been counted. */
  private final Map<PeerId, Set<Integer>> answers = new HashMap<>(0);

  SpecimenPasses(Hash specimen, int collusion) {
    this.specimen = specimen;
    this.collusion = collusion;
  }

  void add(Identity from, boolean hasFailed) {
    if (has(from.peer())
        || failures.contains(from.peer())
        || told.merge(from.person(), 1, Integer::sum) > MAX_PER_MEMBER) {
      return;
    } else if (hasFailed) {
      failures.add(from.peer());
    } else {
      add(Recall.digest(specimen, from.peer()));
    }
  }

  /** {@code from} is one of the {@code keepers}. A member may have had another machine's seat. */
  void hear(PeerId from, List<Integer> passes, List<PeerId> keepers) {
    answers.keySet().retainAll(keepers);
    answers.put(from, new HashSet<>(passes.subList(0, Math.min(passes.size(), Recall.MAX_PASSES))));
    passes.stream()
        .limit(Recall.MAX_PASSES)
        .filter(
            pass -> answers.values().stream().filter(it -> it.contains(pass)).count() > collusion)
        .forEach(this::add);
    answers.values().forEach(it -> it.removeIf(digests::contains));
  }

  private void add(int digest) {
    if (digests.size() < Recall.MAX_PASSES) {
      digests.add(digest);
    }
  }

  boolean has(PeerId machine) {
    return digests.contains(Recall.digest(specimen, machine));
  }

  List<Integer> all() {
    return List.copyOf(digests);
  }
}
