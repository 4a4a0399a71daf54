package quarry.peer.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.function.Predicate.not;
import static quarry.peer.keys.MemberNames.plain;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.identity.Certificates;
import quarry.core.identity.SigningKey;
import quarry.core.identity.Successions;
import quarry.model.Hash;
import quarry.model.Hasher;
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
  private static final MessageFile<CooperativeFile> FILE =
      new MessageFile<>("cooperative", CooperativeFile.parser());
  private static final String LOCK_NAME = "cooperative.lock";

  private interface Change {
    CooperativeFile.Builder make() throws IOException;
  }

  private final Path file;
  private Ed25519Key root;
  private CooperativeFile state;

  private Cooperative(Path folder, CooperativeFile state) {
    this.file = folder.resolve(FILE_NAME);
    this.root = new Ed25519Key(state.getRootSeed());
    this.state = state;
  }

  /** Makes a new cooperative, whose default charter {@code settings} may change. */
  public static Cooperative create(
      Path folder, String name, Consumer<Charter.Body.Builder> settings) throws IOException {
    Ed25519Key root = Ed25519Key.generate();
    Charter.Body.Builder body = Certificates.newCharter(root.publicKey(), plain(name, "name"));
    settings.accept(body);
    PrivateFiles.createFolder(folder);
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
  }

  public static Cooperative open(Path folder) throws IOException {
    if (!Presence.exists(folder.resolve(FILE_NAME))) {
      throw new IOException(folder + " holds no cooperative; `quarry init` makes one");
    }
    return new Cooperative(folder, FILE.read(folder.resolve(FILE_NAME)));
  }

  public Charter charter() {
    return state.getCharter();
  }

  /** Everyone who was invited, revoked or not. */
  public List<MemberCertificate.Body> members() {
    return state.getMembersList().stream().map(MemberCertificate::getBody).toList();
  }

  /** The latest certificates of those who are neither revoked nor expired. */
  public List<MemberCertificate> certificatesInForce() {
    return state.getMembersList().stream()
        .filter(it ->
            !isRevoked(it.getBody().getOwnerKey())
                && it.getBody().getExpiresMs() > System.currentTimeMillis())
        .toList();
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
    List<InvitationFile.Builder> invitations = new ArrayList<>();
    change(() -> {
      MemberNames names = names();
      Map<String, MemberCertificate> members = new LinkedHashMap<>();
      state.getMembersList().forEach(old -> members.put(old.getBody().getName(), old));
      for (Terms terms : people) {
        names.add(terms.name());
        Ed25519Key key = currentKeyOf(terms.name());
        MemberCertificate member = certify(terms, key);
        members.put(terms.name(), member);
        invitations.add(InvitationFile.newBuilder().setOwnerSeed(key.seed()).setMember(member));
      }
      return state.toBuilder().clearMembers().addAllMembers(members.values());
    });
    return invitations.stream()
        .map(it -> it.setCharter(charter()).addAllContacts(state.getContactsList()).build())
        .map(Invitation::new)
        .toList();
  }

  private MemberCertificate certify(Terms terms, Ed25519Key key) throws IOException {
    return Certificates.member(
        root,
        MemberCertificate.Body.newBuilder()
            .setOwnerKey(key.publicKey().bytes())
            .setName(terms.name())
            .setCampus(plain(terms.campus(), "campus"))
            .setMaySubmit(terms.maySubmit())
            .setAlwaysOn(terms.alwaysOn())
            .setMachines(terms.machines())
            .setExpiresMs(terms.expires().toEpochMilli())
            .addAllSuccessions(charter().getBody().getSuccessionsList())
            .build());
  }

  /** A copy of the members' names, against which new ones can be tried. */
  public MemberNames names() {
    return new MemberNames(members().stream().map(MemberCertificate.Body::getName).toList());
  }

  /** The terms on which someone was last invited. */
  public Optional<MemberCertificate.Body> member(String name) {
    return members().stream().filter(it -> it.getName().equals(name.strip())).findFirst();
  }

  /** Revokes a member, with all their machines. */
  public Charter revoke(String name) throws IOException {
    if (member(name).isEmpty()) {
      throw new IOException("nobody named \"" + name + "\" was invited from " + file.getParent());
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

  /** Takes in the changes of a verified charter, which a copy may have signed. */
  public void catchUp(Charter theirs) throws IOException {
    change(() -> {
      Charter.Body own = charter().getBody();
      Charter.Body other = theirs.getBody();
      if (own.equals(other) || (own.getSerial() > other.getSerial() && covers(charter(), theirs))) {
        return state.toBuilder();
      }
      if (!Successions.agree(own, other)
          || own.getSuccessionsCount() < other.getSuccessionsCount()) {
        throw new IOException("the grid's charter has another root key than " + file);
      }
      Charter.Body newer = other.getSerial() > own.getSerial() ? other : own;
      return signed(
          own.toBuilder()
              .setSerial(Math.max(own.getSerial(), other.getSerial()) + 1)
              .addAllRevoked(without(other.getRevokedList(), own.getRevokedList()))
              .addAllLifted(without(other.getLiftedList(), own.getLiftedList()))
              .addAllRetiredRuntimes(
                  without(other.getRetiredRuntimesList(), own.getRetiredRuntimesList()))
              .setOldestProtocol(Math.max(own.getOldestProtocol(), other.getOldestProtocol()))
              .setReleaseKey(newer.getReleaseKey())
              .clearShares()
              .addAllShares(newer.getSharesList())
              .setAdditions(newer.getAdditions()));
    });
  }

  /** Whether one charter is at least as new as the other, and has all its changes. */
  public static boolean covers(Charter one, Charter other) {
    return one.getBody().getSerial() >= other.getBody().getSerial()
        && one.getBody().getOldestProtocol() >= other.getBody().getOldestProtocol()
        && one.getBody()
            .getRetiredRuntimesList()
            .containsAll(other.getBody().getRetiredRuntimesList())
        && without(other.getBody().getRevokedList(), one.getBody().getRevokedList()).isEmpty()
        && without(other.getBody().getLiftedList(), one.getBody().getLiftedList()).isEmpty();
  }

  private static <T> List<T> without(List<T> all, List<T> known) {
    return all.stream().filter(not(Set.copyOf(known)::contains)).toList();
  }

  private CooperativeFile.Builder signed(Charter.Body.Builder body) {
    return state.toBuilder().setCharter(Certificates.charter(root, body.build()));
  }

  /** Replaces the root key. Members keep their keys. */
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
    Charter.Body body = Successions.handOver(charter().getBody(), root, next.publicKey());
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
      Hasher seed = Hasher.of("member seed 1").add(rootSeed).add(name.getBytes(UTF_8));
      Ed25519Key key = new Ed25519Key(seed.add(generation).hash().bytes());
      if (!isRevoked(key.publicKey().bytes())) {
        return key;
      }
    }
  }

  public boolean isRevoked(ByteString key) {
    return charter().getBody().getRevokedList().contains(key);
  }

  /** Commands take turns, and each starts from what the one before it wrote. */
  private void change(Change change) throws IOException {
    // A lock on a file keeps out only other processes.
    synchronized (Cooperative.class) {
      try (FileChannel turn = FileChannel.open(file.resolveSibling(LOCK_NAME), CREATE, WRITE);
          var _ = turn.lock()) {
        CooperativeFile latest = FILE.read(file);
        if (!latest.getRootSeed().equals(root.seed())) {
          throw new IOException("another command has just changed the root key in " + file);
        }
        state = latest;
        CooperativeFile changed = change.make().build();
        if (!changed.equals(latest)) {
          FILE.write(file, changed);
        }
        state = changed;
        root = new Ed25519Key(state.getRootSeed());
      }
    }
  }
}
