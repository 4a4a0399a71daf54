package quarry.peer.net;

import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.wire.Frame;

/**
 * Notices two running processes with one machine key. They have one vote whatever they do, so this
 * only tells the people concerned.
 */
final class Clones {
  private static final long REMEMBERED_MS = 600_000;

  private final Host host;
  private final long instance;
  private final Lru<PeerId, Long> reportedMs = new Lru<>(256);
  private @Nullable String ownCloneAt;
  private long ownCloneSeenMs;

  Clones(Host host, long instance) {
    this.host = host;
    this.instance = instance;
  }

  @Nullable String ownCloneAt() {
    return host.loop().nowMs() - ownCloneSeenMs < REMEMBERED_MS ? ownCloneAt : null;
  }

  /** Looks at a new link, and at the one to the same key that it is about to replace. */
  void check(Link link, @Nullable Link old) {
    long theirs = link.hello().getInstance();
    if (link.peer().equals(host.self()) && theirs != instance) {
      told(link, link.remote().host());
    } else if (old != null && old.hello().getInstance() != theirs) {
      // After a mere restart, the old process answers no more.
      old.ping();
      old.onNextSign(() -> report(old, link));
    }
  }

  void told(Link by, String where) {
    boolean news = ownCloneAt() == null;
    ownCloneAt = where.matches("[\\w.:%]{1,64}") ? where : "another address";
    ownCloneSeenMs = host.loop().nowMs();
    if (news) {
      host.monitor()
          .event(
              "net_clones",
              by.other() + " says that a copy of this data folder runs at " + ownCloneAt);
    }
  }

  private void report(Link one, Link another) {
    String first = one.remote().host();
    String second = another.remote().host();
    Long lastMs = reportedMs.get(one.peer());
    if (lastMs == null || host.loop().nowMs() - lastMs >= REMEMBERED_MS) {
      reportedMs.put(one.peer(), host.loop().nowMs());
      host.monitor()
          .event("net_clones", one.other() + " runs twice, at " + first + " and " + second);
    }
    one.send(Frame.newBuilder().setClonedAt(second).build());
    another.send(Frame.newBuilder().setClonedAt(first).build());
  }
}
