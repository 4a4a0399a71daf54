package quarry.core.identity;

import java.util.List;
import quarry.wire.Credential;

/** A machine whose credential has been verified. */
public record Identity(PeerId peer, OwnerId owner, Credential credential) {
  public static final int USUAL_MACHINES = 64;
  public static final int MAX_MACHINES = 1024;

  /** Checks nothing: {@link Signatures#identify} does. */
  public static Identity of(Credential credential) {
    return new Identity(
        PeerId.from(credential.getMachineKey()),
        OwnerId.from(credential.getMember().getBody().getOwnerKey()),
        credential);
  }

  public String ownerName() {
    return credential.getMember().getBody().getName();
  }

  public Person person() {
    return new Person(ownerName());
  }

  /** The member's last revoked keys. */
  public List<OwnerId> earlierKeys() {
    return Certificates.additionsOf(credential.getMember().getBody()).getEarlierKeysList().stream()
        .map(OwnerId::from)
        .toList();
  }

  /** Unix milliseconds. */
  public long expiresMs() {
    return credential.getMember().getBody().getExpiresMs();
  }

  public String campus() {
    return credential.getMember().getBody().getCampus();
  }

  /** How many machines its member may have in the list. They share one vote. */
  public int maxMachines() {
    return Math.clamp(credential.getMember().getBody().getMachines(), USUAL_MACHINES, MAX_MACHINES);
  }

  public boolean maySubmit() {
    return credential.getMember().getBody().getMaySubmit();
  }

  @Override
  public String toString() {
    return ownerName() + "/" + peer;
  }
}
