package quarry.core.identity;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Charter;

/** Whom this peer deals with today: the newest charter that it has seen, and whom it shuns. */
public final class Trust {
  private final Signatures signatures;
  private final LongSupplier wallMs;
  private final Set<Hash> revoked = new HashSet<>();
  private final Set<OwnerId> shunned = new HashSet<>();
  private Charter charter = Charter.getDefaultInstance();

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
   * of root keys that parts from the known one, as a retired key could sign.
   */
  public boolean update(Charter offered) {
    Charter.Body body = signatures.verify(offered);
    Malformed.unless(
        Successions.agree(body, charter.getBody()),
        "a charter follows another succession of root keys");
    if (body.getSerial() <= charter.getBody().getSerial()) {
      return false;
    }
    charter = offered;
    revoked.clear();
    body.getRevokedList().forEach(key -> revoked.add(Hash.from(key)));
    return true;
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

  /** Whether the machine may be given work or a role. */
  public boolean reliesOn(Identity who) {
    return admits(who) && !isShunned(who.owner());
  }

  public boolean isShunned(OwnerId owner) {
    return shunned.contains(owner);
  }

  public void setShunned(OwnerId owner, boolean shun) {
    if (shun) {
      shunned.add(owner);
    } else {
      shunned.remove(owner);
    }
  }
}
