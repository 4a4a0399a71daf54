package quarry.core.members;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.model.Hash;

/**
 * Who seems to be in the grid, this peer included. A hint: no safety rule rests on it. In a large
 * grid most casual peers are unlisted, and this peer knows only those that it draws or deals with.
 */
public interface Members {
  /** The peer's last announcement, even if it has since gone quiet; null if it is unknown. */
  @Nullable Member find(PeerId peer);

  /** An unlisted peer has the benefit of the doubt, until its registrars have been asked. */
  boolean isAlive(PeerId peer);

  /**
   * Whether the two peers exchange messages about work, which only those of one protocol do. So a
   * release may change those freely. See journal/mixed-releases.md.
   */
  default boolean sharesWork(Member member) {
    return true;
  }

  /** Whether anyone else is there, of whatever release. */
  default boolean hasOtherThan(Person person) {
    return !sample(1, member -> !member.person().equals(person)).isEmpty();
  }

  /** Grows whenever the peer starts or announces itself anew; 0 if it is unknown. */
  default long incarnation(PeerId peer) {
    return 0;
  }

  /** Changes whenever the list does. */
  default long digest() {
    return size();
  }

  /**
   * Whether this peer has the grid's list: it has caught up with a peer that had, or it knew nobody
   * to ask. False while it joins, and again after a sleep or a cut until it has caught up.
   */
  default boolean settled() {
    return true;
  }

  /** Whether its list names nearly all who are on duty. A short sleep does not change that. */
  default boolean knowsWhoIsOnDuty() {
    return settled();
  }

  /** How many peers are alive. The unlisted are estimated, so peers differ by a few percent. */
  int size();

  /**
   * Every live listed peer. It takes time in step with the grid, so it is for people, not
   * protocols.
   */
  List<Member> all();

  /** The listed peers that have left or gone silent. It too is for people. */
  default List<Member> offline() {
    return List.of();
  }

  /** How many of the {@link #offline} have said goodbye, the {@link #gone} among them. */
  default int shutDown() {
    return 0;
  }

  /** Those of the {@link #offline} that have handed everything over, and left for good. */
  default List<Member> gone() {
    return List.of();
  }

  /** Whether there may be live peers that {@link #all} lacks. */
  default boolean mayOmitPeers() {
    return false;
  }

  /** Some of the unlisted peers, and where the next page begins unless this is the last. */
  record Page(List<Member> members, OptionalLong next) {}

  /**
   * Asks the registrars for a page, of which the first is at 0. It too is for people. The page is
   * null if too many are being asked for.
   */
  default void unlisted(long from, Consumer<@Nullable Page> done) {
    done.accept(new Page(List.of(), OptionalLong.empty()));
  }

  /** The campuses that have live peers, in name order. */
  List<String> campuses();

  /** Up to {@code count} live, relied-on peers other than this one, drawn at random by owner. */
  List<Member> sample(int count, Predicate<Member> wanted);

  /** As {@link #sample}, among those that announce the runtime. */
  default List<Member> sampleWith(String runtime, int count, Predicate<Member> wanted) {
    return sample(count, wanted.and(member -> member.abilities().has(runtime)));
  }

  /** A draw from the whole grid has found nobody, so later ones should see other unlisted peers. */
  default void sampleFurther() {}

  /** As {@link #sample}, among the listed. Liars may crowd the list, so it is not for checks. */
  default List<Member> sampleListed(int count, Predicate<Member> wanted) {
    return sample(count, wanted);
  }

  /**
   * Up to {@code count} live, listed, relied-on peers of different owners, in an order that depends
   * only on the key and the list, and that changes little when the list does. Steady peers come
   * first, and an owner gains nothing from having many machines. The time taken does not grow with
   * the grid.
   */
  List<Member> closest(Hash key, int count, Predicate<Member> wanted);

  /** As {@link #closest}, but {@linkplain Member.Presence#isOnDuty those on duty} come first. */
  default List<Member> closestOnDuty(Hash key, int count, Predicate<Member> wanted) {
    return closest(key, count, wanted);
  }

  /** As {@link #closestOnDuty}, but spread over as many campuses as can be had. */
  List<Member> closestAcrossCampuses(Hash key, int count, Predicate<Member> wanted);

  /**
   * As {@link #closestAcrossCampuses}, but those that the operator vouches for come before those
   * that only call themselves steady, as every liar may. It is for keepers.
   */
  List<Member> surest(Hash key, int count);

  /** How many live peers a campus has. The unlisted are estimated. */
  int sizeOf(String campus);

  /** The few peers that this one gossips with. Links to them are open already. */
  List<PeerId> neighbours();
}
