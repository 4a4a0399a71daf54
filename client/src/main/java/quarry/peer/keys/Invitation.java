package quarry.peer.keys;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.core.identity.Certificates;
import quarry.model.Hash;
import quarry.wire.Charter;
import quarry.wire.InvitationFile;
import quarry.wire.MachineFile;
import quarry.wire.MemberCertificate;

/** The one file that a member needs. It holds their key, with which they admit their machines. */
public final class Invitation {
  private static final MessageFile<InvitationFile> FILE =
      new MessageFile<>("invitation", InvitationFile.parser());

  private final InvitationFile content;

  Invitation(InvitationFile content) {
    this.content = content;
  }

  public static Invitation read(Path file) throws IOException {
    return new Invitation(FILE.read(file));
  }

  /** From the bytes of its file, or of an e-mail that holds it. */
  public static Invitation parse(byte[] bytes) throws IOException {
    String source = "the invitation";
    return new Invitation(FILE.parse(PrivateFiles.decode(bytes, source), source));
  }

  public void write(Path file) throws IOException {
    FILE.write(file, content);
  }

  public MemberCertificate.Body member() {
    return content.getMember().getBody();
  }

  public Charter charter() {
    return content.getCharter();
  }

  /** Whether joining with either gives the same membership and first contacts. */
  public boolean admitsAs(Invitation other) {
    return content.getMember().equals(other.content.getMember())
        && content.getContactsList().equals(other.content.getContactsList());
  }

  /**
   * Makes this machine's profile, which does not hold the member's key. If the folder already holds
   * a profile of this member, the machine keeps its identity and gets the new certificate.
   */
  public Profile join(Path folder) throws IOException {
    Instant expires = Instant.ofEpochMilli(member().getExpiresMs());
    if (expires.isBefore(Instant.now())) {
      throw new IOException("the invitation expired at " + expires + "; ask for a new one");
    }
    PrivateFiles.createFolder(folder);
    if (!Presence.exists(Profile.keyFile(folder), folder)) {
      Profile.requireVacant(folder);
      try {
        PrivateFiles.closeToOthers(folder);
      } catch (FileSystemException anotherUsers) {
        // As a container's volume is. The peer closes each of its files instead.
      }
    }
    return FileTurn.take(folder, Profile.JOIN_LOCK_NAME, () -> joinInTurn(folder));
  }

  private Profile joinInTurn(Path folder) throws IOException {
    Set<Contact> contacts =
        new LinkedHashSet<>(content.getContactsList().stream().map(Contact::parse).toList());
    if (!Presence.exists(Profile.keyFile(folder), folder)) {
      Ed25519Key key = Ed25519Key.generate();
      MachineFile machine =
          certify(TlsKey.generate(key).setMachineSeed(key.seed()), key.publicKey());
      return Profile.create(folder, machine, charter(), List.copyOf(contacts));
    }
    Profile old = Profile.openToRenew(folder, charter());
    if (old.charter().getBody().getRevokedList().contains(member().getOwnerKey())) {
      throw new IOException(
          "this invitation's key was revoked, so keep the profile and ask for a new one. If the operator's folder is an old copy, `quarry revoke %s` brings it up to date"
              .formatted(Hash.from(member().getOwnerKey()).hex()));
    }
    if (!old.identity().owner().bytes().equals(member().getOwnerKey())) {
      requireNoForgottenKey(old);
      // This invitation's charter may stand in for a damaged one.
      String cooperative = old.charter().getBody().getName();
      throw new IOException(
          folder
              + " already belongs to another membership, "
              + old.identity().ownerName()
              + (cooperative.equals(charter().getBody().getName()) ? "" : " of " + cooperative)
              + "; use another folder, or `quarry leave` first, with --force if that membership was revoked");
    }
    old.adopt(charter());
    if (old.trust().isRevoked(old.identity())) {
      throw new IOException(
          "the key in "
              + folder
              + " was revoked. If the operator agrees, run `quarry leave --force`, and then join again");
    }
    contacts.addAll(old.contacts());
    MachineFile machine = certify(old.machine().toBuilder(), old.identity().peer().key());
    return Profile.create(folder, machine, old.charter(), List.copyOf(contacts));
  }

  /** An old copy of the operator's folder, once rotated, takes a later member for a new one. */
  private void requireNoForgottenKey(Profile old) throws IOException {
    MemberCertificate.Body own = old.identity().credential().getMember().getBody();
    Charter.Body offered = charter().getBody();
    if (own.getName().equals(member().getName())
        && own.getSuccessionsCount() < member().getSuccessionsCount()
        && offered.getRootKey().equals(old.charter().getBody().getRootKey())
        && !offered.getRevokedList().contains(own.getOwnerKey())
        && !old.trust().isRevoked(old.identity())) {
      throw new IOException(
          "this invitation has another key than your membership, which the operator's folder has forgotten. Keep the profile, and ask for an invitation that is made with --member-key "
              + Hash.from(own.getOwnerKey()).hex());
    }
  }

  private MachineFile certify(MachineFile.Builder machine, Hash machineKey) {
    Ed25519Key owner = new Ed25519Key(content.getOwnerSeed());
    return machine
        .setCredential(Certificates.machine(owner, content.getMember(), machineKey))
        .build();
  }
}
