package quarry.core.members;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;

/** Peers to try without a list: the first contacts, and some that the disk remembers. */
final class Contacts {
  private static final String TABLE = "contacts_1";
  private static final int REMEMBERED = 48;
  private static final int MAX_CONTACTS = 256;
  private static final long SAVE_EVERY_MS = 600_000;

  private final Env env;
  private final MemberList list;
  private final List<Member> contacts = new ArrayList<>();
  private List<Listing> remembered = new ArrayList<>();
  private int turn;
  private int savedAtSize;
  private long savedDigest;
  private long savedMs;

  Contacts(Env env, MemberList list) {
    this.env = env;
    this.list = list;
  }

  void start(List<Member> given) {
    given.forEach(this::add);
    turn = contacts.isEmpty() ? 0 : env.random().nextInt(contacts.size());
    ByteString saved = env.disk().get(TABLE, ByteString.EMPTY);
    try {
      if (saved != null) {
        for (var entry : Incoming.parse(MembersMessage.Entries.parser(), saved).getEntriesList()) {
          Listing listing = list.verify(entry);
          remembered.add(listing);
          if (find(listing.peer()) == null) {
            add(listing.member());
          }
        }
      }
    } catch (InvalidProtocolBufferException | Malformed e) {
      env.monitor().event("members_damaged_records", "contacts: " + e.getMessage());
    }
    // An enrolled list would make 30,000 simulated peers write at once.
    savedAtSize = list.isSmall() ? 1 : list.roster().live;
    savedMs = env.clock().nowMs();
  }

  /** Says whether it was taken. It replaces what was known of the same peer. */
  boolean add(Member member) {
    contacts.removeIf(other -> other.peer().equals(member.peer()));
    return !member.peer().equals(env.self().peer())
        && contacts.size() < MAX_CONTACTS
        && contacts.add(member);
  }

  List<Member> all() {
    return List.copyOf(contacts);
  }

  List<Member> unlisted() {
    return remembered.stream()
        .filter(it -> it.kind != Listing.Kind.GONE && list.get(it.peer()) == null)
        .map(Listing::member)
        .filter(it -> env.trust().admits(it.identity()))
        .toList();
  }

  boolean isEmpty() {
    return contacts.isEmpty();
  }

  @Nullable Member find(PeerId peer) {
    return contacts.stream().filter(member -> member.peer().equals(peer)).findAny().orElse(null);
  }

  /** Each in turn. There must be one. */
  PeerId next() {
    turn = (turn + 1) % contacts.size();
    return contacts.get(turn).peer();
  }

  /** Saves a fresh draw when the list has grown by half, or has changed and a while has passed. */
  void saveIfDue() {
    Roster roster = list.roster();
    long waitMs = list.isSmall() ? SAVE_EVERY_MS / 60 : SAVE_EVERY_MS;
    boolean isOld = env.clock().nowMs() - savedMs >= waitMs && roster.digest != savedDigest;
    if (isOld || 2 * roster.live >= 3 * savedAtSize) {
      save();
    }
  }

  void save() {
    Roster roster = list.roster();
    savedAtSize = Math.max(1, roster.live);
    savedDigest = roster.digest;
    savedMs = env.clock().nowMs();
    remembered = choose();
    if (!remembered.isEmpty()) {
      var entries = MembersMessage.Entries.newBuilder();
      remembered.forEach(listing -> entries.addEntries(listing.entry()));
      ByteString saved = entries.build().toByteString();
      // If this fails, the peers saved before are still there.
      env.disk().write(List.of(new Disk.Change(TABLE, ByteString.EMPTY, saved)), _ -> {});
    }
  }

  /** Steady peers, then others that can be dialled, then gone ones, which may come back first. */
  private List<Listing> choose() {
    List<Member> members = list.sample(REMEMBERED, m -> m.isDialable() && m.presence().steady());
    members.addAll(
        list.sample(REMEMBERED - members.size(), m -> m.isDialable() && !m.presence().steady()));
    List<Listing> chosen = new ArrayList<>();
    for (Member member : members) {
      Listing listing = list.get(member.peer());
      if (listing != null) {
        chosen.add(listing);
      }
    }
    // A peer that has found only an island must not forget the grid that it knew.
    for (Listing old : remembered) {
      if (chosen.size() < REMEMBERED
          && list.get(old.peer()) == null
          && env.trust().admits(old.member().identity())) {
        chosen.add(old);
      }
    }
    Roster roster = list.roster();
    for (int i = 0; i < roster.size - roster.live && chosen.size() < REMEMBERED; i++) {
      Listing gone = roster.at(i, false);
      if (gone.member().isDialable() && !gone.peer().equals(env.self().peer())) {
        chosen.add(gone.withVerdict(List.of()));
      }
    }
    return chosen;
  }
}
