package quarry.peer.keys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.core.identity.Certificates;
import quarry.core.identity.Identity;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.identity.Trust;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Charter;
import quarry.wire.Credential;
import quarry.wire.MachineFile;
import quarry.wire.MemberCertificate;

/** The folder with one machine's key, charter and first contacts, for its peer and its clients. */
public final class Profile {
  private static final String MACHINE_NAME = "machine.key";
  private static final String CHARTER_NAME = "charter";
  private static final String CONTACTS_NAME = "contacts.txt";
  static final String JOIN_LOCK_NAME = ".join.lock";
  public static final List<String> FILE_NAMES =
      List.of(MACHINE_NAME, CHARTER_NAME, CONTACTS_NAME, JOIN_LOCK_NAME);

  private static final MessageFile<MachineFile> MACHINE =
      new MessageFile<>("machine", MachineFile.parser());
  private static final MessageFile<Charter> CHARTER =
      new MessageFile<>("charter", Charter.parser());
  private static final Pattern NO_USERS_FILE =
      Pattern.compile("\\.draft\\d+|\\.join\\.lock|lost\\+found|\\.DS_Store|desktop\\.ini|@eaDir");
  private static final Duration EXPIRY_NOTICE = Duration.ofDays(30);
  private static final int SIGNATURES_REMEMBERED = 4096;

  private final Path folder;
  private final MachineFile machine;
  private final Signer signer;
  private volatile Charter charter;

  private Profile(Path folder, MachineFile machine, Charter charter) {
    this.folder = folder;
    this.machine = machine;
    this.charter = charter;
    signer = new Signer(new Ed25519Key(machine.getMachineSeed()), machine.getCredential());
  }

  public static boolean exists(Path folder) throws IOException {
    return Presence.exists(keyFile(folder));
  }

  /** It is there whenever the profile is. */
  public static Path keyFile(Path folder) {
    return folder.resolve(MACHINE_NAME);
  }

  public static Profile open(Path folder) throws IOException {
    if (!exists(folder)) {
      throw new IOException(folder + " holds no profile; `quarry join FILE` makes one");
    }
    MachineFile machine = MACHINE.read(folder.resolve(MACHINE_NAME));
    Charter charter =
        charterIn(folder)
            .orElseThrow(() ->
                new IOException(
                    folder.resolve(CHARTER_NAME)
                        + " is missing or damaged, or a newer Quarry wrote it. `quarry join FILE`, with this member's invitation, replaces it"));
    return new Profile(folder, machine, charter);
  }

  /** As {@link #open}, with that charter in place of one that is missing or damaged. */
  static Profile openToRenew(Path folder, Charter spare) throws IOException {
    MachineFile machine = MACHINE.read(folder.resolve(MACHINE_NAME));
    return new Profile(folder, machine, charterIn(folder).orElse(spare));
  }

  private static Optional<Charter> charterIn(Path folder) throws IOException {
    return CHARTER.readIfSound(folder.resolve(CHARTER_NAME), folder.resolve(MACHINE_NAME));
  }

  /** Throws if its folder is gone, as a drive or a file server may be for a while. */
  public void requirePresent() throws IOException {
    if (!exists(folder)) {
      throw new IOException("the profile in " + folder + " is gone");
    }
  }

  /**
   * A peer overwrites and deletes files by their names, so it shares no folder with a user's. What
   * file systems and file managers put into every folder is no user's, nor is a half-made profile.
   */
  static void requireVacant(Path folder) throws IOException {
    Set<String> names = new TreeSet<>();
    try (Stream<Path> files = Files.list(folder)) {
      files.forEach(it -> names.add(String.valueOf(it.getFileName())));
    }
    names.removeIf(NO_USERS_FILE.asMatchPredicate());
    if (names.contains(CHARTER_NAME)
        && CHARTER.readIfSound(folder.resolve(CHARTER_NAME), folder).isPresent()) {
      FILE_NAMES.forEach(names::remove);
    }
    // Whoever sets machines up for others may give the service its options beforehand.
    if (Files.isRegularFile(folder.resolve("service/options-1.txt"))) {
      names.remove("service");
    }
    // The `leave` of 0.4.0 does not know the files that later releases keep there.
    String[] workers = folder.resolve("releases").toFile().list();
    if (workers != null
        && Stream.of(workers)
            .allMatch(it -> it.matches("restored|[a-z]+-[\\d.]+\\.(start|kept)"))) {
      names.remove("releases");
    }
    if (!names.isEmpty()) {
      throw new IOException(
          "%s holds other files, such as %s, and a profile needs a folder of its own. Move them away, or name a new folder with --profile"
              .formatted(folder, names.iterator().next()));
    }
  }

  static Profile create(Path folder, MachineFile machine, Charter charter, List<Contact> contacts)
      throws IOException {
    Profile profile = new Profile(folder, machine, charter);
    CHARTER.write(folder.resolve(CHARTER_NAME), charter);
    profile.setContacts(contacts);
    // Last, because it marks the folder as a profile.
    MACHINE.write(folder.resolve(MACHINE_NAME), machine);
    return profile;
  }

  public Path folder() {
    return folder;
  }

  public Signer signer() {
    return signer;
  }

  public Identity identity() {
    return signer.identity();
  }

  public Charter charter() {
    return charter;
  }

  public TlsKey tlsKey() throws IOException {
    return TlsKey.read(machine);
  }

  MachineFile machine() {
    return machine;
  }

  /** A new view of whom to trust, for use by one thread. */
  public Trust trust() {
    Hash rootKey = Hash.from(charter.getBody().getRootKey());
    return new Trust(
        new Signatures(rootKey, Ed25519Key.VERIFIER, SIGNATURES_REMEMBERED),
        charter,
        System::currentTimeMillis);
  }

  /** Saves the charter if it is newer. */
  public synchronized void adopt(Charter offered) throws IOException {
    try {
      if (trust().update(offered)) {
        CHARTER.write(folder.resolve(CHARTER_NAME), offered);
        charter = offered;
      }
    } catch (Malformed e) {
      throw new IOException(
          "that charter is not from " + charter.getBody().getName() + ": " + e.getMessage(), e);
    }
  }

  /**
   * Saves the certificate if it is a sound one of this member that lasts longer, unless the present
   * one has replaced it.
   */
  public Profile renew(MemberCertificate offered) throws IOException {
    MemberCertificate.Body own = machine.getCredential().getMember().getBody();
    boolean isReplaced = Certificates.rankMs(offered.getBody()) < Certificates.rankMs(own);
    if (isReplaced
        || !offered.getBody().getOwnerKey().equals(identity().owner().bytes())
        || offered.getBody().getExpiresMs() <= identity().expiresMs()) {
      return this;
    }
    Credential credential = machine.getCredential().toBuilder().setMember(offered).build();
    try {
      trust().signatures().identify(credential);
    } catch (Malformed forged) {
      return this;
    }
    MachineFile renewed = machine.toBuilder().setCredential(credential).build();
    requirePresent();
    MACHINE.write(keyFile(folder), renewed);
    return new Profile(folder, renewed, charter);
  }

  /** Read afresh each time, since the user may edit the file. */
  public List<Contact> contacts() throws IOException {
    return SettingLines.read(folder.resolve(CONTACTS_NAME), Contact::parse);
  }

  public void setContacts(List<Contact> contacts) throws IOException {
    PrivateFiles.write(
        folder.resolve(CONTACTS_NAME),
        "# quarry contacts 1: peers to dial first, one HOST:PORT or KEY@HOST:PORT a line\n"
            + contacts.stream().map(contact -> contact + "\n").collect(Collectors.joining()));
  }

  /** What to tell the user from 30 days before the membership ends. */
  public Optional<String> expiryWarning(Instant now) {
    Instant expires =
        Instant.ofEpochMilli(machine.getCredential().getMember().getBody().getExpiresMs());
    if (now.plus(EXPIRY_NOTICE).isBefore(expires)) {
      return Optional.empty();
    }
    return Optional.of(
        "Your membership %s on %s. Ask the operator to renew it, or for a new invitation for `quarry join FILE`."
            .formatted(
                expires.isBefore(now) ? "expired" : "expires",
                expires.atOffset(ZoneOffset.UTC).toLocalDate()));
  }
}
