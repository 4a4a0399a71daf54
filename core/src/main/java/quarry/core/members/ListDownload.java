package quarry.core.members;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Entries;
import quarry.wire.MembersMessage.Span;

/**
 * Fetches most of a large list in portions, each from another peer, so that a newcomer costs none
 * of them much. It need not be complete or current: a comparison with the guide follows.
 */
final class ListDownload {
  /** A peer that lacks fewer entries gets them all from its guide. */
  static final int WORTH_SHARING = 1024;

  private static final int DEPTH = 3;
  private static final int RANGES = 1 << (4 * DEPTH);
  private static final int ENTRIES_EACH = EntryVerifier.PAGE / 2;
  private static final int MAX_PORTIONS = 2048;
  private static final int AT_ONCE = 8;
  private static final int MAX_TRIES = 3;
  private static final long MIN_PATIENCE_MS = 1000;
  private static final long MAX_PATIENCE_MS = 8000;

  /** Then this peer can probably reach nobody but its guide. */
  private static final int MAX_FAILURES_IN_A_ROW = 2 * AT_ONCE;

  private record Request(Span span, int tries, long sentMs) {}

  private record Answer(PeerId from, Request request, Entries entries) {}

  private final Env env;
  private final MemberList list;
  private final EntryVerifier entryVerifier;
  private final PeerId guide;
  private final int listSize;
  private final Runnable done;
  private final Deque<Request> due = new ArrayDeque<>();
  private final Set<PeerId> asked = new HashSet<>();
  private final Map<PeerId, Request> unanswered = new HashMap<>();

  /** The unanswered that are not late yet. A late answer is still taken. */
  private final Set<PeerId> awaited = new HashSet<>();

  private final Deque<Answer> unverified = new ArrayDeque<>();
  private long patienceMs = MAX_PATIENCE_MS / 2;
  private int failuresInARow;
  private boolean ended;

  /** The list's size is the guide's word. Calls back once, later. */
  ListDownload(Env env, MemberList list, Pulls pulls, PeerId guide, int listSize, Runnable done) {
    this.env = env;
    this.list = list;
    this.guide = guide;
    this.listSize = listSize;
    this.done = done;
    entryVerifier = new EntryVerifier(env, list, pulls);
    int count = Math.min(MAX_PORTIONS, Math.ceilDiv(listSize, ENTRIES_EACH));
    // The first portions name the peers who are asked next, so each newcomer begins elsewhere.
    int start = env.random().nextInt(count);
    for (int i = start; i < start + count; i++) {
      int first = i % count * RANGES / count;
      int end = (i % count + 1) * RANGES / count;
      due.add(new Request(Span.newBuilder().setFirst(first).setEnd(end).build(), 0, 0));
    }
    env.clock().after(0, this::advance);
  }

  static Entries answer(Span span, Roster roster) {
    Malformed.unless(span.getFirst() >= 0 && span.getEnd() <= RANGES, "a span is out of range");
    Entries.Builder page = Entries.newBuilder();
    for (int i = span.getFirst();
        i < span.getEnd() && page.getEntriesCount() < EntryVerifier.PAGE;
        i++) {
      range(roster, i)
          .forEach(listing -> {
            if (page.getEntriesCount() < EntryVerifier.PAGE) {
              page.addEntries(listing.entry());
            }
          });
    }
    return page.build();
  }

  private static Roster range(Roster roster, long index) {
    return roster.range(DEPTH, index << (Long.SIZE - 4 * DEPTH));
  }

  void receive(PeerId from, Entries entries) {
    Pulls.check(entries, EntryVerifier.PAGE);
    Request request = unanswered.remove(from);
    if (request != null) {
      // On a slow line every answer takes long, and asking more peers would only crowd it.
      long tookMs = env.clock().nowMs() - request.sentMs;
      patienceMs = Math.clamp(2 * tookMs, MIN_PATIENCE_MS, MAX_PATIENCE_MS);
      awaited.remove(from);
      unverified.add(new Answer(from, request, entries));
      advance();
    }
  }

  /** The peer cannot be reached, or is late. */
  void passOver(PeerId peer) {
    Request request = unanswered.get(peer);
    if (request != null && awaited.remove(peer)) {
      retry(request);
      advance();
    }
  }

  private void retry(Request request) {
    failuresInARow++;
    if (request.tries < MAX_TRIES) {
      due.add(request);
    }
  }

  private void advance() {
    if (ended) {
      return;
    }
    askMore();
    if (entryVerifier.isBusy()) {
      return;
    }
    Answer answer = unverified.poll();
    if (answer != null) {
      entryVerifier.take(
          answer.from, answer.entries, Gossip.Source.CATCH_UP, (_, _, _) -> taken(answer));
    } else if (awaited.isEmpty()) {
      ended = true;
      done.run();
    }
  }

  private void taken(Answer answer) {
    if (isHeld(answer.request.span)) {
      failuresInARow = 0;
    } else {
      retry(answer.request);
    }
    env.clock().after(0, this::advance);
  }

  private void askMore() {
    while (!due.isEmpty()
        && failuresInARow < MAX_FAILURES_IN_A_ROW
        && awaited.size() + unverified.size() < AT_ONCE) {
      if (isHeld(due.getFirst().span)) {
        due.remove();
        continue;
      }
      PeerId source = nextSource();
      if (source == null) {
        return;
      }
      Request next = due.remove();
      asked.add(source);
      awaited.add(source);
      unanswered.put(source, new Request(next.span, next.tries + 1, env.clock().nowMs()));
      MembershipMessages.send(env, source, MembersMessage.newBuilder().setPortionWant(next.span));
      env.clock().after(patienceMs, () -> passOver(source));
    }
  }

  /** Whether the list has over half of what such a span should hold. */
  private boolean isHeld(Span span) {
    long held = 0;
    for (int i = span.getFirst(); i < span.getEnd(); i++) {
      held += range(list.roster(), i).size;
    }
    return 2 * held * RANGES > (long) listSize * (span.getEnd() - span.getFirst());
  }

  /** Peers of its own campus answer soonest. */
  private @Nullable PeerId nextSource() {
    if (!asked.contains(guide)) {
      return guide;
    }
    Predicate<Member> fresh = peer -> peer.isDialable() && !asked.contains(peer.peer());
    String campus = env.self().campus();
    List<Member> near = list.sample(1, fresh.and(peer -> peer.identity().campus().equals(campus)));
    List<Member> drawn = near.isEmpty() ? list.sample(1, fresh) : near;
    return drawn.isEmpty() ? null : drawn.getFirst().peer();
  }
}
