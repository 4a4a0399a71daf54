package quarry.core.work;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import quarry.core.facts.Recall;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.model.Hash;
import quarry.wire.SpecimenMessage.Tested;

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

  /** A liar can make up an endless item, so these count, but only until a machine has failed. */
  private final Set<Integer> outlasting = new LinkedHashSet<>();

  private final Map<Person, Integer> told = new HashMap<>();

  /** Each keeper's last answer, until they have been counted. */
  private final Map<PeerId, Set<Integer>> answers = new HashMap<>(0);

  SpecimenPasses(Hash specimen, int collusion) {
    this.specimen = specimen;
    this.collusion = collusion;
  }

  void add(Identity from, Tested word) {
    PeerId machine = from.peer();
    int digest = Recall.digest(specimen, machine);
    boolean isKnown = digests.contains(digest) || outlasting.contains(digest);
    if (failures.contains(machine)
        || (!isKnown && told.merge(from.person(), 1, Integer::sum) > MAX_PER_MEMBER)) {
      return;
    } else if (word.getFailed()) {
      failures.add(machine);
    } else if (word.getOutlasted()) {
      outlasting.add(digest);
    } else {
      add(digest);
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
    int digest = Recall.digest(specimen, machine);
    return digests.contains(digest) || (failures.isEmpty() && outlasting.contains(digest));
  }

  /** For an alarm. */
  List<Integer> all() {
    return Stream.concat(digests.stream(), outlasting.stream().filter(_ -> failures.isEmpty()))
        .distinct()
        .limit(Recall.MAX_PASSES)
        .toList();
  }

  /** For another keeper, which may know of a failure. */
  List<Integer> finished() {
    return List.copyOf(digests);
  }
}
