package quarry.core.members;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.kernel.Env;
import quarry.model.Hash;

/**
 * The grid as the other protocols see it: the list, and what is known of the unlisted.
 *
 * @param isForWork whether it picks only those who {@linkplain Members#sharesWork share work}
 */
record View(
    Env env,
    MemberList list,
    Contacts contacts,
    Neighbours links,
    ListSync repair,
    Lookups lookups,
    UnlistedPeerCache acquaintances,
    UnlistedEstimate headcount,
    Samples samples,
    Pages pages,
    boolean isForWork)
    implements Members {
  private static final List<Tier> BY_DUTY = List.of(Tier.ON_DUTY, Tier.STEADY, Tier.CASUAL);
  private static final List<Tier> BY_SURETY = List.of(Tier.ALWAYS_ON, Tier.STEADY, Tier.CASUAL);

  /** A peer that was found absent is not drawn for this long. */
  private static final long ABSENCE_MS = 120_000;

  View forWork() {
    return new View(
        env,
        list,
        contacts,
        links,
        repair,
        lookups,
        acquaintances,
        headcount,
        samples,
        pages,
        true);
  }

  @Override
  public boolean sharesWork(Member member) {
    int protocol = member.abilities().protocol();
    return protocol == 0 || protocol == env.network().newestProtocol();
  }

  private Predicate<Member> narrowed(Predicate<Member> wanted) {
    return isForWork ? member -> sharesWork(member) && wanted.test(member) : wanted;
  }

  @Override
  public boolean hasOtherThan(Person person) {
    return !draw("", 1, member -> !member.person().equals(person)).isEmpty();
  }

  @Override
  public @Nullable Member find(PeerId peer) {
    Member known = lookups.find(peer);
    Member contact =
        known == null || known.presence().equals(Member.Presence.UNKNOWN)
            ? contacts.find(peer)
            : null;
    return contact == null || list.standing(peer) != null ? known : contact;
  }

  @Override
  public boolean isAlive(PeerId peer) {
    Listing listing = lookups.atHand(peer);
    if (listing != null) {
      return listing.alive || listing.isUnlisted();
    }
    return list.mayOmitPeers()
        && (headcount.unlisted() > 0 || acquaintances.get(peer) != null)
        && lookups.seemsAwake(peer);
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
    return repair.settled() && samples.isReady();
  }

  @Override
  public boolean knowsWhoIsOnDuty() {
    return repair.isRecent();
  }

  @Override
  public int size() {
    return list.roster().live + headcount.unlisted();
  }

  @Override
  public List<Member> all() {
    return listed(it -> it.alive);
  }

  @Override
  public List<Member> offline() {
    return listed(it -> !it.alive && it.kind != Listing.Kind.WITHDRAWN);
  }

  @Override
  public List<Member> gone() {
    return listed(it -> it.kind == Listing.Kind.GONE);
  }

  @Override
  public int shutDown() {
    return list.roster().leavers;
  }

  private List<Member> listed(Predicate<Listing> wanted) {
    List<Member> found = new ArrayList<>();
    list.roster()
        .forEach(listing -> {
          if (wanted.test(listing)) {
            found.add(listing.member());
          }
        });
    return found;
  }

  @Override
  public boolean mayOmitPeers() {
    return list.mayOmitPeers();
  }

  @Override
  public void unlisted(long from, Consumer<@Nullable Page> done) {
    pages.page(from, done);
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
    return draw(runtime, count, narrowed(wanted));
  }

  private List<Member> draw(String runtime, int count, Predicate<Member> wanted) {
    Samples.Sample unlisted = samples.get(repair.settled());
    if (unlisted == null) {
      return new ArrayList<>();
    }
    Draw draw = new Draw(env, list.roster(), unlisted);
    Predicate<Member> fit = member -> !isAbsent(member.peer()) && wanted.test(member);
    List<Member> drawn = draw.take(runtime, count, fit);
    if (drawn.isEmpty()) {
      drawn = draw.takeFrom(samples.further(), runtime, count, fit);
    }
    if (!unlisted.owners().isEmpty() || !samples.further().isEmpty()) {
      drawn.stream().filter(it -> list.standing(it.peer()) == null).forEach(acquaintances::drawn);
    }
    return drawn;
  }

  @Override
  public void sampleFurther() {
    samples.search();
  }

  private boolean isAbsent(PeerId peer) {
    Listing listing = list.standing(peer);
    if (listing != null) {
      return !listing.alive;
    }
    UnlistedPeerCache.Acquaintance known = acquaintances.get(peer);
    return known != null && known.absent && env.clock().nowMs() - known.soughtMs < ABSENCE_MS;
  }

  @Override
  public List<Member> sampleListed(int count, Predicate<Member> wanted) {
    return list.sample(count, narrowed(wanted));
  }

  @Override
  public List<Member> closest(Hash key, int count, Predicate<Member> wanted) {
    return list.picker(key, count, narrowed(wanted)).anywhere(List.of(Tier.STEADY, Tier.CASUAL));
  }

  @Override
  public List<Member> closestOnDuty(Hash key, int count, Predicate<Member> wanted) {
    return list.picker(key, count, narrowed(wanted)).anywhere(BY_DUTY);
  }

  @Override
  public List<Member> closestAcrossCampuses(Hash key, int count, Predicate<Member> wanted) {
    return list.picker(key, count, narrowed(wanted)).across(list.liveByCampus().keySet(), BY_DUTY);
  }

  @Override
  public List<Member> surest(Hash key, int count) {
    return list.picker(key, count, _ -> true).across(list.liveByCampus().keySet(), BY_SURETY);
  }

  @Override
  public int sizeOf(String campus) {
    int listed = list.liveByCampus().getOrDefault(campus, 0);
    long seen =
        listed
            + samples.ofGrid().filter(it -> it.member().identity().campus().equals(campus)).count();
    long seenInAll = Math.max(1, list.roster().live + samples.ofGrid().count());
    return listed + (int) (headcount.unlisted() * seen / seenInAll);
  }

  @Override
  public List<PeerId> neighbours() {
    Predicate<Member> wanted = narrowed(_ -> true);
    return links.neighbours().stream()
        .filter(peer -> Optional.ofNullable(lookups.find(peer)).map(wanted::test).orElse(true))
        .toList();
  }
}
