package quarry.core.members;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import quarry.core.identity.Person;
import quarry.model.Hash;

/** Picks the peers closest to a key, one for each person, tier by tier. */
final class ClosestPeers implements Roster.Search {
  private static final long EVERY_CAMPUS = -1;

  private final Roster roster;
  private final Hash key;
  private final int count;
  private final Predicate<Member> wanted;
  private final List<Member> picked = new ArrayList<>();
  private final Set<Person> people = new HashSet<>();

  /** The campuses that may give a peer in this round; none if campuses take no turns. */
  private final Set<String> due = new HashSet<>();

  private Tier tier = Tier.STEADY;
  private long campuses;

  ClosestPeers(Roster roster, Hash key, int count, Predicate<Member> wanted) {
    this.roster = roster;
    this.key = key;
    this.count = count;
    this.wanted = wanted;
  }

  List<Member> anywhere(List<Tier> tiers) {
    campuses = EVERY_CAMPUS;
    tiers.forEach(this::search);
    return picked;
  }

  /** Every campus gives its closest peer before any gives a second. */
  List<Member> across(Collection<String> all, List<Tier> tiers) {
    for (Tier next : tiers) {
      int before;
      do {
        before = picked.size();
        due.addAll(all);
        if (next != tiers.getFirst() && before < all.size()) {
          picked.forEach(member -> due.remove(member.identity().campus()));
          round(next);
          due.addAll(all);
        }
        round(next);
      } while (picked.size() > before && picked.size() < count);
    }
    return picked;
  }

  private void round(Tier next) {
    campuses = dueBits();
    search(next);
  }

  private long dueBits() {
    long bits = 0;
    for (String campus : due) {
      bits |= Listing.campusBit(campus);
    }
    return bits;
  }

  private void search(Tier next) {
    tier = next;
    roster.search(0, key.a(), (int) key.b(), this);
  }

  @Override
  public Tier tier() {
    return tier;
  }

  @Override
  public long campuses() {
    return picked.size() < count ? campuses : 0;
  }

  @Override
  public void offer(Listing listing) {
    Member member = listing.member();
    String campus = member.identity().campus();
    if ((due.isEmpty() || due.contains(campus))
        && !people.contains(member.person())
        && wanted.test(member)) {
      people.add(member.person());
      picked.add(member);
      if (due.remove(campus)) {
        campuses = dueBits();
      }
    }
  }
}
