package quarry.peer.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static quarry.peer.keys.MemberNames.plain;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Additions;
import quarry.core.identity.Certificates;
import quarry.core.identity.Charters;
import quarry.core.identity.Identity;
import quarry.core.identity.OperatorStop;
import quarry.core.identity.Signer;
import quarry.core.identity.SigningKey;
import quarry.core.identity.Successions;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.CertificateAdditions;
import quarry.wire.Charter;
import quarry.wire.CooperativeFile;
import quarry.wire.InvitationFile;
import quarry.wire.MemberCertificate;

/**
 * The operator's folder: the root key, the charter and who was invited. No peer needs it. A changed
 * charter reaches the grid when a profile that has adopted it connects to any peer.
 */
public final class Cooperative {
  private static final String FILE_NAME = "cooperative.key";

  /** After the last rotation, a member takes about 900 bytes. */
  private static final MessageFile<CooperativeFile> FILE =
      new MessageFile<>("cooperative", CooperativeFile.parser(), 512 << 20);

  private static final String LOCK_NAME = "cooperative.lock";
  private static final int FIRST_WITNESSES = 3;

  /** What a command does with the folder, while no other can change it. */
  public interface Work<T> {
    T run(Cooperative cooperative) throws IOException;
  }

  private interface Change {
    CooperativeFile.Builder make() throws IOException;
  }

  private final Path folder;
  private final Path file;
  private Ed25519Key root;
  private CooperativeFile state;
  private Set<ByteString> revoked;

  private Cooperative(Path folder, CooperativeFile state) {
    this.folder = folder;
    this.file = folder.resolve(FILE_NAME);
    setState(state);
  }

  private void setState(CooperativeFile next) {
    state = next;
    root = new Ed25519Key(next.getRootSeed());
    revoked = Set.copyOf(next.getCharter().getBody().getRevokedList());
  }

  /** Makes a new cooperative, whose default charter {@code settings} may change. */
  public static Cooperative create(
      Path folder, String name, Consumer<Charter.Body.Builder> settings) throws IOException {
    Ed25519Key root = Ed25519Key.generate();
    Charter.Body.Builder body = Certificates.newCharter(root.publicKey(), plain(name, "name"));
    settings.accept(body);
    PrivateFiles.createFolder(folder);
    return FileTurn.take(
        folder,
        LOCK_NAME,
        () -> {
          if (Presence.exists(folder.resolve(FILE_NAME), folder)) {
            throw new IOException(folder + " already holds a cooperative");
          }
          FILE.write(
              folder.resolve(FILE_NAME),
              CooperativeFile.newBuilder()
                  .setRootSeed(root.seed())
                  .setCharter(Certificates.charter(root, body.build()))
                  .build());
          return open(folder);
        });
  }

  /** To decide on a change from what is read, use {@link #inTurn}. */
  public static Cooperative open(Path folder) throws IOException {
    return new Cooperative(folder, FILE.read(fileIn(folder)));
  }

  /** Waits for other commands, and only then reads the folder. */
  public static <T> T inTurn(Path folder, Work<T> work) throws IOException {
    Path file = fileIn(folder);
    return FileTurn.take(
        folder, LOCK_NAME, () -> work.run(new Cooperative(folder, FILE.read(file))));
  }

  private static Path fileIn(Path folder) throws IOException {
    if (!Presence.exists(folder.resolve(FILE_NAME))) {
      throw new IOException(folder + " holds no cooperative; `quarry init` makes one");
    }
    return folder.resolve(FILE_NAME);
  }

  public Charter charter() {
    return state.getCharter();
  }

  /** Everyone who was invited, revoked or not. */
  public List<MemberCertificate.Body> members() {
    return state.getMembersList().stream().map(MemberCertificate::getBody).toList();
  }

  /**
   * Of the first three who were invited as always on, those who have had that right and one key
   * ever since. Nobody takes another's place, so an older copy that had three names all of these.
   */
  public List<MemberCertificate.Body> firstWitnesses() {
    List<ByteString> keys = firstWitnessesWith(List.of());
    return members().stream().filter(it -> keys.contains(it.getOwnerKey())).toList();
  }

  /** A folder of an earlier release has no such record, and begins it in the members' order. */
  private List<ByteString> firstWitnessesWith(List<MemberCertificate> latest) {
    List<ByteString> keys = new ArrayList<>(state.getFirstWitnessesList());
    for (List<MemberCertificate> members : List.of(state.getMembersList(), latest)) {
      for (MemberCertificate member : members) {
        ByteString key = member.getBody().getOwnerKey();
        if (!member.getBody().getAlwaysOn()) {
          keys.replaceAll(it -> it.equals(key) ? ByteString.EMPTY : it);
        } else if (keys.size() < FIRST_WITNESSES && !keys.contains(key)) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  /** The latest certificates of those who are neither revoked nor expired. */
  public List<MemberCertificate> certificatesInForce() {
    return state.getMembersList().stream().filter(it -> isInForce(it.getBody())).toList();
  }

  /**
   * Each member's longest, with no right that the latest lacks. A short invitation must not
   * withdraw a renewal that a sleeping machine has yet to take.
   */
  public List<MemberCertificate> longestCertificates() {
    Map<String, MemberCertificate> latest = membersByName();
    Map<String, MemberCertificate> longest = membersByName();
    for (MemberCertificate.Body earlier : outstanding()) {
      MemberCertificate.Body last = requireNonNull(latest.get(earlier.getName())).getBody();
      long untilMs = requireNonNull(longest.get(earlier.getName())).getBody().getExpiresMs();
      if (earlier.getOwnerKey().equals(last.getOwnerKey()) && earlier.getExpiresMs() > untilMs) {
        Terms terms = Terms.of(earlier).withinRightsOf(Terms.of(last));
        var body =
            earlier.toBuilder()
                .setMaySubmit(terms.maySubmit())
                .setAlwaysOn(terms.alwaysOn())
                .setMachines(terms.machines())
                .clearSuccessions()
                .addAllSuccessions(charter().getBody().getSuccessionsList());
        longest.put(earlier.getName(), Certificates.member(root, body.build()));
      }
    }
    return longest.values().stream().filter(it -> isInForce(it.getBody())).toList();
  }

  /** By name, the latest terms of all who have not expired, less the rights that have. */
  public Map<String, Terms> termsInForce() {
    Map<String, Terms> held = new LinkedHashMap<>();
    Stream.concat(members().stream().filter(this::isInForce), outstanding().stream())
        .forEach(it -> held.merge(it.getName(), Terms.of(it), Terms::withRightsOf));
    for (MemberCertificate.Body latest : members()) {
      held.computeIfPresent(latest.getName(), (_, it) -> Terms.of(latest).withinRightsOf(it));
    }
    return held;
  }

  /** The longest, and after them any renewal that is shorter since it has a further right. */
  public List<MemberCertificate> certificatesToPublish() {
    Stream<MemberCertificate> renewals =
        certificatesInForce().stream()
            .filter(it -> Certificates.additionsOf(it.getBody()).getRenewedMs() != 0);
    return Stream.concat(longestCertificates().stream(), renewals).distinct().toList();
  }

  private boolean isInForce(MemberCertificate.Body member) {
    return !isRevoked(member.getOwnerKey()) && member.getExpiresMs() > System.currentTimeMillis();
  }

  public SigningKey rootKey() {
    return root;
  }

  /** The first contacts that new invitations name. */
  public List<Contact> contacts() {
    return state.getContactsList().stream().map(Contact::parse).toList();
  }

  public void setContacts(List<Contact> contacts) throws IOException {
    List<String> lines = contacts.stream().map(Contact::toString).toList();
    change(() -> state.toBuilder().clearContacts().addAllContacts(lines));
  }

  /**
   * Invites a member. One name has one vote. It gets the same key until that key is revoked, so
   * inviting again renews a membership.
   */
  public Invitation invite(String name, String campus, boolean maySubmit, Instant expires)
      throws IOException {
    return invite(name, campus, maySubmit, false, expires);
  }

  /** With {@code alwaysOn}, the member's steady machines are the first to keep jobs. */
  public Invitation invite(
      String name, String campus, boolean maySubmit, boolean alwaysOn, Instant expires)
      throws IOException {
    return invite(List.of(new Terms(name.strip(), campus, maySubmit, alwaysOn, expires)))
        .getFirst();
  }

  /** Invites all of them, or throws and invites none. */
  public List<Invitation> invite(List<Terms> people) throws IOException {
    return admit(people, CertificateAdditions.getDefaultInstance());
  }

  /** Signs certificates that the members' running peers take in turn, within that time. */
  public void renew(List<Terms> people, Duration over) throws IOException {
    var turns = CertificateAdditions.newBuilder().setRenewedMs(System.currentTimeMillis());
    admit(people, turns.setSpreadMs(over.toMillis()).build());
  }

  private List<Invitation> admit(List<Terms> people, CertificateAdditions turns)
      throws IOException {
    List<InvitationFile.Builder> invitations = new ArrayList<>();
    change(() -> {
      MemberNames names = names();
      CampusNames campuses = campuses();
      Map<String, MemberCertificate> earlier = membersByName();
      List<MemberCertificate> signed = new ArrayList<>();
      for (Terms terms : people) {
        names.add(terms.name());
        Ed25519Key key = currentKeyOf(terms.name());
        MemberCertificate member =
            certify(terms.spelt(campuses), key, earlier.get(terms.name()), turns);
        signed.add(member);
        invitations.add(InvitationFile.newBuilder().setOwnerSeed(key.seed()).setMember(member));
      }
      return withMembers(signed);
    });
    return invitations.stream()
        .map(it -> it.setCharter(charter()).addAllContacts(state.getContactsList()).build())
        .map(Invitation::new)
        .toList();
  }

  private CooperativeFile.Builder withMembers(List<MemberCertificate> latest) {
    Map<String, MemberCertificate> members = membersByName();
    List<MemberCertificate.Body> outstanding = new ArrayList<>(state.getOutstandingList());
    for (MemberCertificate member : latest) {
      MemberCertificate replaced = members.put(member.getBody().getName(), member);
      if (replaced != null) {
        outstanding.add(replaced.getBody());
      }
    }
    outstanding.removeIf(it ->
        !isInForce(it)
            || !Terms.of(requireNonNull(members.get(it.getName())).getBody())
                .withdrawsFrom(Terms.of(it)));
    return state.toBuilder()
        .clearMembers()
        .addAllMembers(members.values())
        .clearFirstWitnesses()
        .addAllFirstWitnesses(firstWitnessesWith(latest))
        .clearOutstanding()
        .addAllOutstanding(outstanding);
  }

  private Map<String, MemberCertificate> membersByName() {
    Map<String, MemberCertificate> members = new LinkedHashMap<>();
    state.getMembersList().forEach(it -> members.put(it.getBody().getName(), it));
    return members;
  }

  /** Replaced certificates that still give a right which the member's latest lacks. */
  public List<MemberCertificate.Body> outstanding() {
    return state.getOutstandingList().stream().filter(this::isInForce).toList();
  }

  public boolean knowsRenewals(Hash edition) {
    return state.getRenewalsId().equals(edition.bytes());
  }

  /**
   * Takes in the published certificates that a member's machine would prefer to the recorded. A
   * right that the record lacks may have been taken away since, so it is left out. Returns whom
   * that concerns.
   */
  public List<String> learnRenewals(Hash edition, List<MemberCertificate> published)
      throws IOException {
    List<String> lesser = new ArrayList<>();
    change(() -> {
      Map<String, MemberCertificate> members = membersByName();
      List<MemberCertificate> later = new ArrayList<>();
      for (MemberCertificate theirs : published) {
        MemberCertificate own = members.get(theirs.getBody().getName());
        if (own == null || supersedes(theirs.getBody(), own.getBody())) {
          Terms given = Terms.of(theirs.getBody());
          boolean isSameKey =
              own != null && own.getBody().getOwnerKey().equals(theirs.getBody().getOwnerKey());
          Terms kept =
              own != null && isSameKey ? given.withinRightsOf(Terms.of(own.getBody())) : given;
          if (kept.equals(given)) {
            later.add(theirs);
          } else {
            CertificateAdditions turns = Certificates.additionsOf(theirs.getBody());
            later.addAll(List.of(theirs, certify(kept, currentKeyOf(kept.name()), theirs, turns)));
            lesser.add(kept.name());
          }
        }
      }
      return withMembers(later).setRenewalsId(edition.bytes());
    });
    return lesser;
  }

  private boolean supersedes(MemberCertificate.Body one, MemberCertificate.Body other) {
    return !isRevoked(one.getOwnerKey())
        && (isRevoked(other.getOwnerKey())
            || Certificates.rankMs(one) > Certificates.rankMs(other));
  }

  private MemberCertificate certify(
      Terms terms, Ed25519Key key, @Nullable MemberCertificate replaced, CertificateAdditions turns)
      throws IOException {
    MemberCertificate.Body body =
        MemberCertificate.Body.newBuilder()
            .setOwnerKey(key.publicKey().bytes())
            .setName(terms.name())
            .setCampus(plain(terms.campus(), "campus"))
            .setMaySubmit(terms.maySubmit())
            .setAlwaysOn(terms.alwaysOn())
            .setMachines(terms.machines())
            .setExpiresMs(terms.expires().toEpochMilli())
            .addAllSuccessions(charter().getBody().getSuccessionsList())
            .setAdditions(turns.toByteString())
            .build();
    return Certificates.member(
        root, replaced == null ? body : Replacement.of(replaced.getBody(), body));
  }

  /** A copy of the members' names, against which new ones can be tried. */
  public MemberNames names() {
    return new MemberNames(members().stream().map(MemberCertificate.Body::getName).toList());
  }

  /** A copy of the campuses' spellings. */
  public CampusNames campuses() {
    return new CampusNames(members().stream().map(MemberCertificate.Body::getCampus).toList());
  }

  /** The terms on which someone was last invited. */
  public Optional<MemberCertificate.Body> member(String name) {
    return members().stream().filter(it -> it.getName().equals(name.strip())).findFirst();
  }

  /** Revokes a member, with all their machines. */
  public Charter revoke(String name) throws IOException {
    if (member(name).isEmpty()) {
      throw new IOException("nobody named \"" + name + "\" was invited from " + folder);
    }
    // A copy of this folder may have given out a later key than is on record, under any root key.
    String member = name.strip();
    return amend(body -> {
      Set<ByteString> keys = new LinkedHashSet<>();
      keys.add(currentKeyOf(member).publicKey().bytes());
      state
          .getEarlierRootSeedsList()
          .forEach(seed -> keys.add(derivedKey(seed, member).publicKey().bytes()));
      keys.add(derivedKey(root.seed(), member).publicKey().bytes());
      body.addAllRevoked(keys);
    });
  }

  /** Revokes the key of a member or of one machine. */
  public Charter revoke(Hash key) throws IOException {
    return isRevoked(key.bytes()) ? charter() : amend(body -> body.addRevoked(key.bytes()));
  }

  /** Signs for that owner the cancellation of one job, in a way that names the operator. */
  public Signer stopper(Hash job, Identity owner, String reason) throws IOException {
    String name = owner.ownerName();
    Ed25519Key key =
        Stream.concat(
                Stream.of(currentKeyOf(name)),
                state.getEarlierRootSeedsList().stream().map(seed -> derivedKey(seed, name)))
            .filter(it -> it.publicKey().equals(owner.owner().key()))
            .findFirst()
            .orElseThrow(() ->
                new IOException(
                    "%s cannot sign for %s: the member is revoked, or that folder is an old copy or another cooperative's"
                        .formatted(folder, name)));
    return OperatorStop.signer(root, charter(), key, name, job, reason);
  }

  /** Ends the shunning that these lie proofs caused. */
  public Charter lift(List<Hash> proofIds) throws IOException {
    return amend(body -> proofIds.forEach(id -> body.addLifted(id.bytes())));
  }

  /** Signs a changed charter with the next serial. */
  public Charter amend(Consumer<Charter.Body.Builder> change) throws IOException {
    change(() -> {
      Charter.Body.Builder body = charter().getBody().toBuilder();
      change.accept(body);
      return signed(body.setSerial(charter().getBody().getSerial() + 1));
    });
    return charter();
  }

  /**
   * Takes in the changes of verified charters, which copies may have signed. They must come all at
   * once: what is signed for one could pass for newer than the next.
   */
  public void catchUp(List<Charter> theirs) throws IOException {
    change(() -> {
      Charter.Body own = charter().getBody();
      List<Charter.Body> all = new ArrayList<>(List.of(own));
      for (Charter other : theirs) {
        if (!Successions.agree(own, other.getBody())
            || own.getSuccessionsCount() < other.getBody().getSuccessionsCount()) {
          throw new IOException("the grid's charter has another root key than " + file);
        }
        boolean isRetired = other.getBody().getSuccessionsCount() < own.getSuccessionsCount();
        all.add(
            isRetired
                ? Charters.withFirstReleaseKey(other.getBody(), ByteString.EMPTY)
                : other.getBody());
      }
      return signed(Charters.merge(all).toBuilder());
    });
  }

  private CooperativeFile.Builder signed(Charter.Body.Builder body) {
    return state.toBuilder().setCharter(Certificates.charter(root, body.build()));
  }

  /** Notes that the operator holds that release key. */
  public void vouchForReleaseKey(Hash key) throws IOException {
    change(() -> state.toBuilder().setOwnReleaseKey(key.bytes()));
  }

  /** Whether the charter's release key is known to be the operator's. */
  public boolean vouchesForReleaseKey() {
    return state.getOwnReleaseKey().equals(charter().getBody().getReleaseKey());
  }

  /** Has a member keep the key that another copy of this folder gave out before a rotation. */
  public void vouchForMember(String name, Hash key) throws IOException {
    change(() -> {
      Ed25519Key given =
          state.getEarlierRootSeedsList().stream()
              .map(seed -> derivedKey(seed, name))
              .filter(it -> it.publicKey().equals(key))
              .findFirst()
              .orElseThrow(() ->
                  new IOException(
                      "nobody was invited: no earlier root key gave that key to "
                          + name
                          + ", or it is revoked"));
      return state.toBuilder().putEarlierOwnerSeeds(name, given.seed());
    });
  }

  /**
   * Replaces the root key. Members keep their keys, and the release key stays if it is vouched for.
   */
  public Charter rotate() throws IOException {
    change(this::rotated);
    return charter();
  }

  private CooperativeFile.Builder rotated() throws IOException {
    if (charter().getBody().getSuccessionsCount() >= Successions.MAX) {
      throw new IOException(
          "a root key can be rotated " + Successions.MAX + " times; found a new cooperative");
    }
    CooperativeFile.Builder changed =
        state.toBuilder().clearEarlierOwnerSeeds().addEarlierRootSeeds(root.seed());
    for (MemberCertificate.Body member : members()) {
      if (!isRevoked(member.getOwnerKey())) {
        changed.putEarlierOwnerSeeds(member.getName(), currentKeyOf(member.getName()).seed());
      }
    }
    Ed25519Key next = Ed25519Key.generate();
    ByteString named = charter().getBody().getReleaseKey();
    ByteString kept = named.equals(state.getOwnReleaseKey()) ? named : ByteString.EMPTY;
    Charter.Body body =
        Successions.handOver(
            Charters.withFirstReleaseKey(charter().getBody(), kept), root, next.publicKey());
    return changed.setRootSeed(next.seed()).setCharter(Certificates.charter(next, body));
  }

  private Ed25519Key currentKeyOf(String name) {
    if (state.containsEarlierOwnerSeeds(name)) {
      Ed25519Key earlier = new Ed25519Key(state.getEarlierOwnerSeedsOrThrow(name));
      if (!isRevoked(earlier.publicKey().bytes())) {
        return earlier;
      }
    }
    return derivedKey(root.seed(), name);
  }

  /** The member's first key under this root that is not revoked. */
  private Ed25519Key derivedKey(ByteString rootSeed, String name) {
    for (int generation = 0; ; generation++) {
      Ed25519Key key = keyOf(rootSeed, name, generation);
      if (!isRevoked(key.publicKey().bytes())) {
        return key;
      }
    }
  }

  /**
   * Whether any key of that name was revoked, even if only another copy of the folder gave it out.
   */
  public boolean wasEverRevoked(String name) {
    return !revoked.isEmpty()
        && Stream.concat(Stream.of(root.seed()), state.getEarlierRootSeedsList().stream())
            .anyMatch(seed -> isRevoked(keyOf(seed, name, 0).publicKey().bytes()));
  }

  private static Ed25519Key keyOf(ByteString rootSeed, String name, int generation) {
    Hasher seed = Hasher.of("member seed 1").add(rootSeed).add(name.getBytes(UTF_8));
    return new Ed25519Key(seed.add(generation).hash().bytes());
  }

  public boolean isRevoked(ByteString key) {
    return revoked.contains(key);
  }

  /** Commands take turns, and each starts from what the one before it wrote. */
  private void change(Change change) throws IOException {
    setState(FileTurn.take(folder, LOCK_NAME, () -> write(change)));
  }

  private CooperativeFile write(Change change) throws IOException {
    CooperativeFile latest = FILE.read(file);
    if (!latest.getRootSeed().equals(root.seed())) {
      throw new IOException("another command has just changed the root key in " + file);
    }
    setState(latest);
    CooperativeFile changed = change.make().build();
    int room = Math.max(Bulletins.MAX_NEWS_BYTES, latest.getCharter().getSerializedSize());
    if (changed.getCharter().getSerializedSize() > room) {
      throw new IOException(
          "nothing was changed: peers take no charter over 1 MiB, which is about 30,000 revoked keys and lifted proofs");
    }
    Additions.CHARTER.check(changed.getCharter().getBody().getAdditions());
    if (!changed.equals(latest)) {
      FILE.write(file, changed);
    }
    return changed;
  }
}
