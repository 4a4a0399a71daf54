package quarry.core.facts;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import quarry.model.Incoming;
import quarry.wire.Fact;

/**
 * The groups of members who have signed one fact together, for all the facts below another. A step
 * can be false only if its whole group is, so two convicts who never met cast no doubt. See
 * journal/who-signed-together.md.
 */
final class SignerGroups {
  /** With these a list takes about 12 KB at most, at f = 1. The groups nearest the top stay. */
  static final int MAX_MEMBERS = 512;

  static final int MAX_GROUPS = 2048;

  /**
   * In a list of voters, marks the entry that has the groups. As their first member, it says that
   * an earlier release has made some of the facts below.
   */
  private static final long NO_MEMBER = -1;

  private SignerGroups() {}

  /** For a fact that rests on these: who signed each, and then the groups below them. */
  static Fact.Voter above(List<Fact> facts) {
    Map<Long, Integer> places = new LinkedHashMap<>();
    Set<List<Long>> listed = new LinkedHashSet<>();
    if (facts.stream().anyMatch(it -> it.getVotersBelowCount() > 0 && !areKnownFor(it))) {
      places.put(NO_MEMBER, 0);
    }
    facts.forEach(fact -> add(signersOf(fact), places, listed));
    for (int i = 0; i < facts.size() && listed.size() < MAX_GROUPS; i++) {
      groupsOf(listIn(facts.get(i))).forEach(group -> add(group, places, listed));
    }
    Fact.Groups.Builder groups = Fact.Groups.newBuilder().addAllMembers(places.keySet());
    for (List<Long> group : listed) {
      for (int i = 0; i < group.size(); i++) {
        groups.addPlaces(2 * places.getOrDefault(group.get(i), 0) + (i + 1) / group.size());
      }
    }
    return entryOf(groups.build());
  }

  static Fact.Voter entryOf(Fact.Groups groups) {
    return Fact.Voter.newBuilder().setMember(NO_MEMBER).setMachine(groups.toByteString()).build();
  }

  private static void add(List<Long> group, Map<Long, Integer> places, Set<List<Long>> listed) {
    long newcomers = group.stream().filter(it -> !places.containsKey(it)).count();
    if (!group.isEmpty()
        && listed.size() < MAX_GROUPS
        && places.size() + newcomers <= MAX_MEMBERS
        && listed.add(group)) {
      group.forEach(member -> places.putIfAbsent(member, places.size()));
    }
  }

  /** Whether the fact lists any groups. None of release 0.6.0 or before does. */
  static boolean areListedIn(Fact fact) {
    return fact.getVotersBelowCount() > 0 && fact.getVotersBelow(0).getMember() == NO_MEMBER;
  }

  /** Whether the facts below it list theirs too, unlike in a job that has outlasted an upgrade. */
  static boolean areKnownFor(Fact fact) {
    return areKnownIn(listIn(fact));
  }

  private static boolean areKnownIn(Fact.Groups list) {
    return list.getMembersCount() > 0 && list.getMembers(0) != NO_MEMBER;
  }

  /** The smallest group below the fact that has only liars in it, or else none. */
  static List<Long> ofLiarsBelow(Fact fact, LongPredicate isLiar) {
    Fact.Groups list = listIn(fact);
    if (list.getMembersList().stream().filter(isLiar::test).limit(2).count() < 2) {
      return List.of();
    }
    return groupsOf(list).stream()
        .filter(group -> group.stream().allMatch(isLiar::test))
        .min(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  /** Whether the fact lists every group below it, and none has more than so many of those. */
  static boolean showAtMost(int count, Fact fact, LongPredicate among) {
    Fact.Groups list = listIn(fact);
    List<List<Long>> groups = groupsOf(list);
    return areKnownIn(list)
        && groups.size() < MAX_GROUPS
        && list.getMembersCount() + Facts.MAX_VOTES <= MAX_MEMBERS
        && groups.stream().allMatch(group -> group.stream().filter(among::test).count() <= count);
  }

  /** A list that no honest peer made ends at its first fault. */
  private static List<List<Long>> groupsOf(Fact.Groups list) {
    List<List<Long>> groups = new ArrayList<>();
    List<Long> group = new ArrayList<>(2);
    for (int i = 0; i < list.getPlacesCount() && groups.size() < MAX_GROUPS; i++) {
      int place = list.getPlaces(i) >>> 1;
      if (place >= list.getMembersCount() || group.size() == Facts.MAX_VOTES) {
        break;
      }
      group.add(list.getMembers(place));
      if ((list.getPlaces(i) & 1) == 1) {
        groups.add(group);
        group = new ArrayList<>(2);
      }
    }
    return groups;
  }

  private static Fact.Groups listIn(Fact fact) {
    try {
      return areListedIn(fact)
          ? Incoming.parse(Fact.Groups.parser(), fact.getVotersBelow(0).getMachine())
          : Fact.Groups.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      return Fact.Groups.getDefaultInstance();
    }
  }

  private static List<Long> signersOf(Fact fact) {
    return FactSources.ownVoters(fact).map(Fact.Voter::getMember).distinct().sorted().toList();
  }
}
