package quarry.core.members;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.model.Hash;

/** The member list as the other protocols see it. */
record View(MemberList list, Contacts contacts, Links links, Repair repair) implements Members {
  @Override
  public @Nullable Member find(PeerId peer) {
    Listing listing = list.get(peer);
    return listing == null ? contacts.find(peer) : listing.member();
  }

  @Override
  public boolean isAlive(PeerId peer) {
    return list.isAlive(peer);
  }

  @Override
  public long incarnation(PeerId peer) {
    Listing listing = list.get(peer);
    return listing == null ? 0 : listing.incarnation();
  }

  @Override
  public long digest() {
    return list.roster().digest;
  }

  @Override
  public boolean settled() {
    return repair.settled();
  }

  @Override
  public int size() {
    return list.roster().live;
  }

  @Override
  public List<Member> all() {
    List<Member> live = new ArrayList<>();
    list.roster()
        .forEach(listing -> {
          if (listing.alive) {
            live.add(listing.member());
          }
        });
    return live;
  }

  @Override
  public List<String> campuses() {
    return List.copyOf(list.liveByCampus().keySet());
  }

  @Override
  public List<Member> sample(int count, Predicate<Member> wanted) {
    return sampleWith("", count, wanted);
  }

  @Override
  public List<Member> sampleWith(String runtime, int count, Predicate<Member> wanted) {
    return sampleIn(Arc.ALL, runtime, count, wanted);
  }

  @Override
  public List<Member> sampleIn(Arc arc, String runtime, int count, Predicate<Member> wanted) {
    return list.sample(arc, runtime, count, wanted);
  }

  @Override
  public List<Member> closest(Hash key, int count, Predicate<Member> wanted) {
    return list.picker(key, count, wanted).anywhere();
  }

  @Override
  public List<Member> closestAcrossCampuses(Hash key, int count, Predicate<Member> wanted) {
    return list.picker(key, count, wanted)
        .across(list.liveByCampus().keySet(), List.of(Tier.STEADY, Tier.CASUAL));
  }

  @Override
  public List<Member> surest(Hash key, int count) {
    return list.picker(key, count, _ -> true)
        .across(list.liveByCampus().keySet(), List.of(Tier.values()));
  }

  @Override
  public int sizeOf(String campus) {
    return list.liveByCampus().getOrDefault(campus, 0);
  }

  @Override
  public List<PeerId> neighbours() {
    return links.neighbours();
  }
}
