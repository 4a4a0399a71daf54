package quarry.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Charter;

/** Whom this peer deals with today: the newest charter that it has seen, and whom it shuns. */
public final class Trust {
  private final Signatures signatures;
  private final LongSupplier wallMs;
  private final Set<Hash> revoked = new HashSet<>();
  private final List<Charter> rivals = new ArrayList<>(0);

  /** For each proven liar, the researchers in whose jobs it was caught. */
  private final Map<OwnerId, Set<Person>> caught = new HashMap<>();

  private final Map<Long, Integer> shares = new HashMap<>(0);
  private Charter charter = Charter.getDefaultInstance();
  private Charter.Body inForce = Charter.Body.getDefaultInstance();

  public Trust(Signatures signatures, Charter charter, LongSupplier wallMs) {
    this.signatures = signatures;
    this.wallMs = wallMs;
    update(charter);
  }

  public Signatures signatures() {
    return signatures;
  }

  public Charter charter() {
    return charter;
  }

  /**
   * Adopts the charter if it is newer, and says whether it was. Throws on a forgery, and on a chain
   * of root keys that parts from the known one, as a retired key could sign. Copies of the
   * operator's folder can sign rival charters, so all that the present root key has revoked,
   * retired, lifted or replaced stays so. What an earlier key revoked in its time stays revoked.
   */
  public boolean update(Charter offered) {
    Charter.Body body = signatures.verify(offered);
    Malformed.unless(
        Successions.agree(body, charter.getBody()),
        "a charter follows another succession of root keys");
    boolean isNewer = body.getSerial() > charter.getBody().getSerial();
    if (isNewer) {
      rivals.add(charter);
      charter = offered;
      rivals.removeIf(it -> !isRival(it.getBody()));
    }
    if (isNewer || (hasPresentKey(body) && !Charters.keepsAllOf(inForce, body))) {
      if (!isNewer) {
        rivals.add(offered);
      }
      revoked.addAll(body.getRevokedList().stream().map(Hash::from).toList());
      inForce =
          Charters.merge(
              Stream.concat(Stream.of(charter), rivals.stream()).map(Charter::getBody).toList());
      shares.clear();
      inForce
          .getSharesList()
          .forEach(it -> shares.put(Shares.idOf(it), Math.max(1, it.getCount())));
    }
    return isNewer;
  }

  /**
   * The newest charter with the changes of its rivals. Nobody may have signed it, or its serial.
   */
  public Charter.Body inForce() {
    return inForce;
  }

  /** Whether that verified charter has a lasting change which the newest one lacks. */
  public boolean isRival(Charter.Body other) {
    return hasPresentKey(other) && !Charters.keepsAllOf(charter.getBody(), other);
  }

  /** The charters that have what is in force, and which the newest one lacks. */
  public List<Charter> rivals() {
    return List.copyOf(rivals);
  }

  /** How many shares of the grid a researcher has, by the first eight bytes of their key. */
  public int sharesOf(long researcher) {
    return shares.isEmpty() ? 1 : shares.getOrDefault(researcher, 1);
  }

  /** It only grows. */
  public Set<Hash> revoked() {
    return Collections.unmodifiableSet(revoked);
  }

  public int revokedKeys() {
    return revoked.size();
  }

  /** Adds keys that this peer has taken for revoked in an earlier life. */
  public void keepRevoked(Set<Hash> keys) {
    revoked.addAll(keys);
  }

  private boolean hasPresentKey(Charter.Body body) {
    return body.getSuccessionsCount() == charter.getBody().getSuccessionsCount();
  }

  public boolean isRevoked(Identity who) {
    return revoked.contains(who.owner().key()) || revoked.contains(who.peer().key());
  }

  public boolean isExpired(Identity who) {
    return who.expiresMs() < wallMs.getAsLong();
  }

  /** Whether the machine may talk to this peer at all. */
  public boolean admits(Identity who) {
    return !isRevoked(who) && !isExpired(who);
  }

  /** Whether the machine may be given a role. For work on a job, ask {@code Job.reliesOn}. */
  public boolean reliesOn(Identity who) {
    return admits(who) && !isShunned(who.owner());
  }

  /** Whether the owner is shunned in this researcher's jobs. */
  public boolean shuns(OwnerId owner, Person researcher) {
    return isShunned(owner) || caughtBy(owner).contains(researcher);
  }

  /**
   * Whether the owner is shunned in all jobs and roles. That takes the jobs of two researchers,
   * since one author may have found a way to make honest peers disagree.
   */
  public boolean isShunned(OwnerId owner) {
    return caughtBy(owner).size() > 1;
  }

  /** Whether the owner is shunned in anyone's jobs. */
  public boolean isCaught(OwnerId owner) {
    return caught.containsKey(owner);
  }

  /** Notes that a proof from a job of this researcher has come into force, or has lapsed. */
  public void setCaught(OwnerId owner, Person researcher, boolean inForce) {
    Set<Person> researchers = new HashSet<>(caughtBy(owner));
    if (inForce) {
      researchers.add(researcher);
    } else {
      researchers.remove(researcher);
    }
    // A copy takes an eighth of the room, and every peer has one for each of the grid's liars.
    caught.compute(owner, (_, _) -> researchers.isEmpty() ? null : Set.copyOf(researchers));
  }

  private Set<Person> caughtBy(OwnerId owner) {
    return caught.getOrDefault(owner, Set.of());
  }
}
