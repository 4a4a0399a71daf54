package quarry.peer.http;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.Peer;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.peer.Daemon;

/**
 * Every live peer, for the page. The unlisted ones must be fetched from all over the grid, so each
 * request goes on with that for a moment, and is answered from what has come so far.
 */
final class LivePeers {
  private static final Duration FETCH_FOR = Duration.ofSeconds(3);

  /** A page of peers is fetched again once it is so old. */
  private static final Duration FRESH_FOR = Duration.ofMinutes(1);

  /** It is complete once every registrar has been asked. */
  record Snapshot(Collection<Member> members, boolean complete) {}

  private final Daemon daemon;
  private final Function<Peer, Members> members;
  private final SortedMap<Long, List<Member>> pages = new TreeMap<>(Long::compareUnsigned);
  private long next;
  private @Nullable Instant completed;

  LivePeers(Daemon daemon, Function<Peer, Members> members) {
    this.daemon = daemon;
    this.members = members;
  }

  Snapshot look() throws IOException {
    List<Member> listed = daemon.ask(peer -> members.apply(peer).all());
    return daemon.ask(peer -> members.apply(peer).size()) <= listed.size()
        ? new Snapshot(listed, true)
        : withUnlisted(listed, Instant.now().plus(FETCH_FOR));
  }

  private synchronized Snapshot withUnlisted(List<Member> listed, Instant until)
      throws IOException {
    boolean isServed = true;
    while (isServed
        && Instant.now().isBefore(until)
        && (completed == null || Instant.now().isAfter(completed.plus(FRESH_FOR)))) {
      isServed = fetchNext();
    }
    Map<PeerId, Member> all = new HashMap<>();
    pages.values().forEach(page -> page.forEach(member -> all.put(member.peer(), member)));
    listed.forEach(member -> all.put(member.peer(), member));
    return new Snapshot(all.values(), completed != null);
  }

  private boolean fetchNext() throws IOException {
    long from = next;
    CompletableFuture<Optional<Members.Page>> coming = new CompletableFuture<>();
    daemon.execute(peer ->
        members.apply(peer).unlisted(from, page -> coming.complete(Optional.ofNullable(page))));
    Optional<Members.Page> page =
        coming
            .completeOnTimeout(Optional.empty(), FETCH_FOR.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    page.ifPresent(it -> {
      next = it.next().orElse(0);
      (it.next().isPresent() ? pages.subMap(from, next) : pages.tailMap(from)).clear();
      pages.put(from, it.members());
      completed = it.next().isPresent() ? completed : Instant.now();
    });
    return page.isPresent();
  }
}
