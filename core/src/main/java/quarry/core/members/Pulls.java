package quarry.core.members;

import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Entries;
import quarry.wire.MembersMessage.Notices;
import quarry.wire.MembersMessage.ShortEntry;
import quarry.wire.MembersMessage.ShortSignature;

/** News travels as short notices on every link, and each peer pulls an entry once. */
final class Pulls {
  private static final byte PAGE_BURST = 127;
  private static final long PAGE_REFILL_MS = 20;
  private final Env env;
  private final MemberList list;
  private final Gossip gossip;

  /** Pages served, which cost bytes, and pages taken, which cost signature checks. */
  private final MemberRateLimit pages;

  Pulls(Env env, MemberList list, Gossip gossip) {
    this.env = env;
    this.list = list;
    this.gossip = gossip;
    pages = new MemberRateLimit(env, PAGE_BURST, PAGE_REFILL_MS);
  }

  /** Asks for the entries that are new to this peer, and says whether there were any. */
  boolean pull(PeerId from, Notices notices) {
    int count = Listing.count(notices, Gossip.MAX_NEWS_PER_BEAT);
    if (count == 0) {
      return false;
    }
    Notices.Builder wants = Notices.newBuilder();
    for (int i = 0; i < count; i++) {
      want(notices.getPositions(i), notices.getTags(i), notices.getVersions(i), wants);
    }
    return ask(from, wants);
  }

  /** Adds the entry to the wants if it is new to this peer. */
  void want(long position, int tag, long version, Notices.Builder wants) {
    Listing held = list.roster().get(position, tag);
    if (held == null || gossip.replaces(version, held)) {
      wants.addPositions(position).addTags(tag).addVersions(held == null ? 0 : held.version);
    }
  }

  private boolean ask(PeerId peer, Notices.Builder wants) {
    if (wants.getTagsCount() > 0) {
      MembershipMessages.send(env, peer, MembersMessage.newBuilder().setWant(wants));
    }
    return wants.getTagsCount() > 0;
  }

  void serve(Identity to, Notices wants) {
    int count = Listing.count(wants, Gossip.MAX_NEWS_PER_BEAT);
    for (int from = 0; from < count && pages.take(to.owner()); from += Gossip.MAX_ENTRIES) {
      Entries page = entries(wants, from, Math.min(count, from + Gossip.MAX_ENTRIES));
      MembershipMessages.send(env, to.peer(), MembersMessage.newBuilder().setEntries(page));
    }
  }

  Entries entries(Notices wants, int from, int to) {
    Entries.Builder page = Entries.newBuilder();
    for (int i = from; i < to; i++) {
      Listing listing = list.roster().get(wants.getPositions(i), wants.getTags(i));
      if (listing != null && wants.getVersions(i) == 0) {
        page.addEntries(listing.entry());
      } else if (listing != null) {
        page.addShortEntries(listing.shortEntry());
      }
    }
    return page.build();
  }

  static void check(Entries page, int most) {
    List<ShortEntry> shortEntries = page.getShortEntriesList();
    Malformed.unless(
        page.getEntriesCount() + shortEntries.size() <= most, "too many entries at once");
    for (ShortEntry entry : shortEntries) {
      int signers = entry.getSignaturesCount();
      Malformed.unless(
          signers >= 1 && signers <= 1 + Listing.MAX_WITNESSES,
          "an entry has too few or too many signers");
    }
  }

  /** Takes in a checked page, and adds wants for the whole of those that it cannot make whole. */
  Notices.Builder take(Entries page, Gossip.Source source, Notices.Builder again) {
    gossip.accept(page.getEntriesList(), source);
    for (ShortEntry entry : page.getShortEntriesList()) {
      Listing listing = list.verify(entry);
      if (listing == null) {
        ShortSignature own = entry.getSignatures(0);
        again.addPositions(own.getPosition()).addTags(own.getTag()).addVersions(0);
      } else {
        gossip.accept(listing, source);
      }
    }
    return again;
  }

  void receive(Identity from, Entries page) {
    if (pages.take(from.owner())) {
      check(page, Gossip.MAX_ENTRIES);
      ask(from.peer(), take(page, Gossip.Source.NEWS, Notices.newBuilder()));
    }
  }
}
