package quarry.core.members;

import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Entries;
import quarry.wire.MembersMessage.Notices;

/** Verifies a page of entries in slices, so that the peer stays quick to answer meanwhile. */
final class EntryVerifier {
  static final int PAGE = 256;

  /** A few milliseconds of signature checks. */
  private static final int SLICE = 8;

  /** Hears how it ended. */
  interface Listener {
    /** {@code again} names the entries that must be fetched whole. */
    void taken(boolean sound, boolean gained, Notices.Builder again);
  }

  private final Env env;
  private final MemberList list;
  private final Pulls pulls;
  private Runnable cancel = () -> {};
  private boolean busy;
  private boolean gained;

  EntryVerifier(Env env, MemberList list, Pulls pulls) {
    this.env = env;
    this.list = list;
    this.pulls = pulls;
  }

  boolean isBusy() {
    return busy;
  }

  /** Takes one checked page at a time. It may call back before it returns. */
  void take(PeerId from, Entries page, Gossip.Source source, Listener listener) {
    busy = true;
    gained = false;
    take(from, page, 0, source, Notices.newBuilder(), listener);
  }

  private void take(
      PeerId from,
      Entries page,
      int first,
      Gossip.Source source,
      Notices.Builder again,
      Listener listener) {
    Entries slice =
        Entries.newBuilder()
            .addAllEntries(slice(page.getEntriesList(), first))
            .addAllShortEntries(slice(page.getShortEntriesList(), first))
            .build();
    long before = list.roster().digest;
    boolean sound = true;
    try {
      pulls.take(slice, source, again);
      gained |= list.roster().digest != before;
    } catch (Malformed e) {
      env.monitor().event("peer_messages_malformed", from + ": " + e.getMessage());
      sound = false;
    }
    int next = first + SLICE;
    busy = sound && next < Math.max(page.getEntriesCount(), page.getShortEntriesCount());
    if (busy) {
      cancel = env.clock().after(0, () -> take(from, page, next, source, again, listener))::cancel;
    } else {
      listener.taken(sound, gained, again);
    }
  }

  private static <T> List<T> slice(List<T> all, int from) {
    return all.subList(Math.min(from, all.size()), Math.min(from + SLICE, all.size()));
  }

  void cancel() {
    cancel.run();
  }
}
