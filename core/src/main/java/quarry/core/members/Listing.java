package quarry.core.members;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Additions;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Announcement;
import quarry.wire.MembersMessage.AnnouncementAdditions;
import quarry.wire.MembersMessage.Entry;
import quarry.wire.MembersMessage.Notices;
import quarry.wire.MembersMessage.ShortEntry;
import quarry.wire.MembersMessage.ShortSignature;
import quarry.wire.MembersMessage.Verdict;
import quarry.wire.Signature;

/** A verified entry of the member list: a machine's announcement, and any verdict on it. */
final class Listing {
  /** A casual peer stays out of a list of this many live peers. */
  static final int ENOUGH = 192;

  /** The same for one that could not be a registrar, so that those who could take the places. */
  private static final int ENOUGH_WITHOUT_ADDRESS = 160;

  static final int MAX_WITNESSES = 3;

  private static final int MAX_ENTRY_BYTES = 8 << 10;
  private static final int MAX_ADDRESS_CHARS = 300;
  private static final int MAX_RELAYS = 8;
  private static final long MAX_INCARNATION = 1L << 60;
  private static final byte[] NOT_PACKED = {};
  private static final ByteString GONE_MARK =
      AnnouncementAdditions.newBuilder().setGone(true).build().toByteString();

  /** What an announcement says of its peer's place. */
  enum Kind {
    LISTED,
    LEFT,
    /** It has left for good, with no job or result that others lack. */
    GONE,
    /** For registrars only. */
    UNLISTED,
    /** The last that the list hears of a peer that goes on unlisted. */
    WITHDRAWN;

    static Kind of(Announcement said) {
      if (said.getUnlisted()) {
        return said.getLeft() ? WITHDRAWN : UNLISTED;
      }
      return !said.getLeft() ? LISTED : said.getAdditions().startsWith(GONE_MARK) ? GONE : LEFT;
    }
  }

  final Kind kind;

  /** Where the owner stands in the list. All of an owner's machines share it. */
  final long position;

  /** Tells an owner's machines apart. */
  final int tag;

  /** Twice the incarnation, plus one under a verdict. The greater version wins. */
  final long version;

  final int witnesses;
  final boolean alive;

  /** Whether unlisted peers may register with it while it is alive. */
  final boolean registers;

  final boolean onDuty;
  final Tier tier;
  final long fingerprint;
  final long campusBit;

  private final PeerId peer;

  /** The encoded entry of a {@link #packed} listing, which has none of the fields below. */
  private final byte[] encoded;

  private final @Nullable Entry entry;
  private final @Nullable Member member;
  private @Nullable ShortEntry shortEntry;

  private Listing(Entry entry, Member member, int witnesses) {
    this(entry, member, witnesses, NOT_PACKED);
  }

  private Listing(Entry entry, Member member, int witnesses, byte[] encoded) {
    this.encoded = encoded;
    this.entry = encoded.length == 0 ? entry : null;
    this.member = encoded.length == 0 ? member : null;
    this.witnesses = witnesses;
    peer = member.peer();
    position = positionOf(member.owner());
    tag = tagOf(peer);
    version = 2 * entry.getAnnouncement().getIncarnation() + (witnesses > 0 ? 1 : 0);
    kind = Kind.of(entry.getAnnouncement());
    alive = witnesses == 0 && kind == Kind.LISTED;
    registers = member.isDialable() && member.presence().duty() != Member.Duty.EXCUSED;
    onDuty = member.presence().isOnDuty();
    tier = Tier.of(member);
    // Leaves out who testified, so that two verdicts on one death make equal lists.
    fingerprint =
        Hasher.of("listing 1").add(entry.getSignature().getBytes()).add(version).hash().a();
    campusBit = campusBit(member.identity().campus());
  }

  /** How many more live peers a list of so many should have before this peer stays out of it. */
  int shortfall(int live) {
    return (registers ? ENOUGH : ENOUGH_WITHOUT_ADDRESS) - live;
  }

  /** The same in under half the memory. It takes microseconds to give its entry or its member. */
  Listing packed() {
    Entry whole = entry();
    return new Listing(whole, member(), witnesses, whole.toByteArray());
  }

  Entry entry() {
    try {
      return entry != null
          ? entry
          : Incoming.parse(Entry.parser(), UnsafeByteOperations.unsafeWrap(encoded));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("an entry that this peer encoded cannot be read", e);
    }
  }

  Member member() {
    return member != null ? member : memberOf(entry());
  }

  static Listing announce(
      Signer signer, Member.Presence presence, Abilities abilities, long incarnation, Kind kind) {
    Announcement announcement =
        Announcement.newBuilder()
            .setIncarnation(incarnation)
            .setAddress(presence.address())
            .addAllRelays(presence.relays().stream().limit(MAX_RELAYS).map(PeerId::bytes).toList())
            .setSteady(presence.steady())
            .setDeputy(presence.duty() == Member.Duty.DEPUTY)
            .setExcused(presence.duty() == Member.Duty.EXCUSED)
            .setLeft(kind == Kind.LEFT || kind == Kind.GONE || kind == Kind.WITHDRAWN)
            .setAdditions(kind == Kind.GONE ? GONE_MARK : ByteString.EMPTY)
            .setUnlisted(kind == Kind.UNLISTED || kind == Kind.WITHDRAWN)
            .setCertificate(certificateOf(signer.identity()))
            .setProtocol(abilities.protocol())
            .addAllRuntimes(abilities.runtimes())
            .setRelease(abilities.release())
            .build();
    Signature signature = signer.sign(digest(announcement));
    Entry entry = Entry.newBuilder().setAnnouncement(announcement).setSignature(signature).build();
    return new Listing(entry, new Member(signer.identity(), presence, abilities), 0);
  }

  /** Throws {@link Malformed} unless every signature in the entry holds. */
  static Listing verify(Entry entry, Signatures signatures) {
    Announcement said = entry.getAnnouncement();
    Malformed.unless(
        entry.getSerializedSize() <= MAX_ENTRY_BYTES
            && said.getAddress().length() <= MAX_ADDRESS_CHARS
            && said.getRelaysCount() <= MAX_RELAYS,
        "an announcement is too large");
    Abilities.check(said);
    Additions.ANNOUNCEMENT.check(said.getAdditions());
    Malformed.unless(
        said.getIncarnation() > 0 && said.getIncarnation() < MAX_INCARNATION,
        "an incarnation is out of range");
    Identity who = signatures.signer(digest(said), entry.getSignature());
    Malformed.unless(
        said.getCertificate() == 0 || said.getCertificate() == certificateOf(who),
        "an announcement was made under another certificate");
    Set<OwnerId> owners = new HashSet<>();
    for (Signature witness : witnessesOf(entry)) {
      Identity signer = signatures.signer(silence(who.peer(), said.getIncarnation()), witness);
      Malformed.unless(owners.add(signer.owner()), "an owner testifies twice");
    }
    return new Listing(entry, memberOf(who, said), owners.size());
  }

  /** For an entry that this peer has verified and kept on its own disk. */
  static Listing verifiedBefore(Entry entry) {
    return new Listing(entry, memberOf(entry), witnessesOf(entry).size());
  }

  private static Member memberOf(Entry entry) {
    return memberOf(Identity.of(entry.getSignature().getSigner()), entry.getAnnouncement());
  }

  private static Member memberOf(Identity who, Announcement said) {
    List<PeerId> relays = List.copyOf(said.getRelaysList().stream().map(PeerId::from).toList());
    Member.Duty duty =
        said.getExcused()
            ? Member.Duty.EXCUSED
            : said.getDeputy() ? Member.Duty.DEPUTY : Member.Duty.USUAL;
    return new Member(
        who,
        new Member.Presence(said.getAddress(), relays, said.getSteady(), duty),
        Abilities.of(said));
  }

  static List<Signature> witnessesOf(Entry entry) {
    try {
      List<Signature> witnesses =
          Incoming.parse(Verdict.parser(), entry.getVerdict()).getWitnessesList();
      Malformed.unless(witnesses.size() <= MAX_WITNESSES, "a verdict has too many witnesses");
      return witnesses;
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a verdict cannot be read");
    }
  }

  /** What a witness signs: "this incarnation of this peer did not answer me". */
  static Hash silence(PeerId peer, long incarnation) {
    return Hasher.of("silence 1").add(peer.key()).add(incarnation).hash();
  }

  static long positionOf(OwnerId owner) {
    return Hasher.of("position 1").add(owner.key()).hash().a();
  }

  private static int tagOf(PeerId peer) {
    return (int) peer.key().b();
  }

  /** Two campuses may share a bit, which only makes a search look at more entries. */
  static long campusBit(String campus) {
    return 1L << campus.hashCode();
  }

  private static long certificateOf(Identity who) {
    return Hasher.of("certificate 1")
        .add(who.credential().getMember().getRootSignature())
        .hash()
        .a();
  }

  private static Hash digest(Announcement announcement) {
    return Hasher.of("announcement 1").add(announcement).hash();
  }

  /** This announcement under the verified testimonies of different owners, or under none. */
  Listing withVerdict(Collection<Signature> testimonies) {
    ByteString verdict = Verdict.newBuilder().addAllWitnesses(testimonies).build().toByteString();
    return new Listing(
        entry().toBuilder().setVerdict(verdict).build(), member(), testimonies.size());
  }

  /** Credentials are most of an entry, and a peer that has the list has them already. */
  ShortEntry shortEntry() {
    if (shortEntry != null) {
      return shortEntry;
    }
    Entry whole = entry();
    var builder = ShortEntry.newBuilder().setAnnouncement(whole.getAnnouncement());
    builder.addSignatures(shorten(whole.getSignature()));
    witnessesOf(whole).forEach(witness -> builder.addSignatures(shorten(witness)));
    ShortEntry built = builder.build();
    shortEntry = entry == null ? null : built;
    return built;
  }

  private static ShortSignature shorten(Signature signature) {
    OwnerId owner = OwnerId.from(signature.getSigner().getMember().getBody().getOwnerKey());
    return ShortSignature.newBuilder()
        .setPosition(positionOf(owner))
        .setTag(tagOf(PeerId.from(signature.getSigner().getMachineKey())))
        .setBytes(signature.getBytes())
        .build();
  }

  /** The entry, not yet verified, or null if the roster lacks one of its signers. */
  static @Nullable Entry expand(ShortEntry entry, Roster roster) {
    List<Signature> signatures = new ArrayList<>();
    for (ShortSignature signature : entry.getSignaturesList()) {
      Listing signer = roster.get(signature.getPosition(), signature.getTag());
      if (signer == null) {
        return null;
      }
      signatures.add(
          signer.entry().getSignature().toBuilder().setBytes(signature.getBytes()).build());
    }
    return Entry.newBuilder()
        .setAnnouncement(entry.getAnnouncement())
        .setSignature(signatures.removeFirst())
        .setVerdict(Verdict.newBuilder().addAllWitnesses(signatures).build().toByteString())
        .build();
  }

  PeerId peer() {
    return peer;
  }

  boolean isUnlisted() {
    return kind == Kind.UNLISTED;
  }

  long incarnation() {
    return version / 2;
  }

  void addTo(Notices.Builder notices) {
    notices.addPositions(position).addTags(tag).addVersions(version);
  }

  /** How many entries the notices name. Throws {@link Malformed} if that is over the limit. */
  static int count(Notices notices, int limit) {
    int count = notices.getPositionsCount();
    Malformed.unless(
        count <= limit && notices.getTagsCount() == count && notices.getVersionsCount() == count,
        "notices are too many or incomplete");
    return count;
  }
}
