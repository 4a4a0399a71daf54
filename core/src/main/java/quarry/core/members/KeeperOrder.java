package quarry.core.members;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import quarry.core.identity.Person;
import quarry.model.Hash;

/**
 * The order in which peers are asked to keep a job. Anyone can call itself steady, and only the
 * operator can call a member always on, so those go first. Where steady members far outnumber them,
 * they are spaced out, down to every third place. A committee of eight then has three: enough for
 * one to outlive two crashes, and few enough that the other five are a quorum.
 *
 * <p>The spacing grows smoothly, so peers whose lists differ a little choose nearly alike.
 */
final class KeeperOrder {
  /** Up to this many steady members for each that is always on, the latter keep every job. */
  private static final double STEADY_PER_ALWAYS_ON = 4;

  private static final double WIDEST_SPACING = 3;

  private KeeperOrder() {}

  static List<Member> of(MemberList list, Hash key, int count) {
    List<Member> surest =
        pick(list, key, count, _ -> true, Tier.ALWAYS_ON, Tier.STEADY, Tier.CASUAL);
    int alwaysOn = list.roster().owners(Group.ALWAYS_ON);
    double crowding = list.roster().owners(Group.STEADY) / (STEADY_PER_ALWAYS_ON * alwaysOn);
    if (alwaysOn == 0 || crowding <= 1) {
      return surest;
    }
    double spacing = Math.min(crowding, WIDEST_SPACING);
    Queue<Member> vouched = new ArrayDeque<>(surest.stream().filter(Member::isAlwaysOn).toList());
    Queue<Member> steady =
        new ArrayDeque<>(pick(list, key, count, it -> !it.isAlwaysOn(), Tier.STEADY, Tier.CASUAL));
    List<Member> order = new ArrayList<>();
    Set<Person> people = new HashSet<>();
    int placed = 0;
    while (order.size() < count && !(vouched.isEmpty() && steady.isEmpty())) {
      boolean isTheirPlace =
          !vouched.isEmpty() && (steady.isEmpty() || order.size() >= (int) (placed * spacing));
      Member next = (isTheirPlace ? vouched : steady).remove();
      placed += isTheirPlace ? 1 : 0;
      if (people.add(next.person())) {
        order.add(next);
      }
    }
    return order;
  }

  private static List<Member> pick(
      MemberList list, Hash key, int count, Predicate<Member> wanted, Tier... tiers) {
    return list.picker(key, count, wanted).across(list.liveByCampus().keySet(), List.of(tiers));
  }
}
