package quarry.core.job;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.model.Hash;
import quarry.wire.Charter;
import quarry.wire.Submission;

/**
 * Who may vote in one job, and as whom. It reads only the signed submission, so it says the same on
 * every peer and for ever. One person has one vote, whatever keys and machines they hold.
 */
public final class Electorate {
  /** The rule of release 0.1.0, in which every owner's key had a vote. */
  static final Electorate BY_KEY = new Electorate(Long.MIN_VALUE, List.of(), true);

  private final long createdMs;
  private final List<Long> revoked;
  private final boolean byKey;

  private Electorate(long createdMs, List<Long> revoked, boolean byKey) {
    this.createdMs = createdMs;
    this.revoked = revoked;
    this.byKey = byKey;
  }

  public static Electorate of(Submission.Body body) {
    return new Electorate(body.getCreatedMs(), body.getRoll().getRevokedList(), false);
  }

  /** Members whose certificates had not expired by then, whoever has been revoked. */
  public static Electorate asOf(long createdMs) {
    return new Electorate(createdMs, List.of(), false);
  }

  /** What a new submission records of the charter. */
  public static Submission.Roll roll(Charter.Body charter) {
    Submission.Roll.Builder roll = Submission.Roll.newBuilder().setSerial(charter.getSerial());
    for (ByteString key : charter.getRevokedList()) {
      roll.addRevoked(Hash.from(key).a());
    }
    return roll.build();
  }

  /** The person as whom a verified signer counts, or null if the signer has no vote in this job. */
  public @Nullable Person voter(Identity signer) {
    if (signer.expiresMs() < createdMs
        || revoked.contains(signer.owner().key().a())
        || revoked.contains(signer.peer().key().a())) {
      return null;
    }
    return byKey ? new Person(signer.owner().key().hex()) : signer.person();
  }

  public boolean admits(Identity signer) {
    return voter(signer) != null;
  }

  /** How many votes these verified signers have between them. */
  public int count(Collection<Identity> signers) {
    return (int) signers.stream().map(this::voter).filter(Objects::nonNull).distinct().count();
  }
}
