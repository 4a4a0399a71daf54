package quarry.core.members;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Entry;
import quarry.wire.MembersMessage.SegmentAnswer;
import quarry.wire.MembersMessage.SegmentQuery;

/**
 * Asks both registrars of a segment who is in it, and unites their answers. An entry shows its own
 * position, so a registrar can add nobody from elsewhere, and it takes both to hide someone.
 */
final class SegmentQueries {
  private static final long ANSWER_MS = 1500;

  private record Query(
      Segment segment, Set<PeerId> awaited, Map<PeerId, Listing> found, Runnable done) {}

  private final Env env;
  private final MemberList list;
  private final Map<Integer, Query> open = new LinkedHashMap<>();
  private final Set<Integer> answered = new HashSet<>();
  private int numbers;

  SegmentQueries(Env env, MemberList list) {
    this.env = env;
    this.list = list;
  }

  /** Brings the segment up to date, or leaves it as it is if nobody answers. Calls back later. */
  void fetch(Segment segment, Runnable done) {
    int number = ++numbers;
    List<PeerId> registrars = Registrars.byPosition(list.roster(), segment.arc.last());
    open.put(number, new Query(segment, new HashSet<>(registrars), new LinkedHashMap<>(), done));
    segment.askedMs = env.clock().nowMs();
    SegmentQuery.Builder query =
        SegmentQuery.newBuilder()
            .setNumber(number)
            .setFirst(segment.arc.first())
            .setLast(segment.arc.last());
    segment.listings().forEach(listing -> query.addHeld(listing.fingerprint));
    registrars.forEach(
        to -> MembershipMessages.send(env, to, MembersMessage.newBuilder().setSegmentQuery(query)));
    env.clock().after(ANSWER_MS, () -> end(number));
  }

  void receive(PeerId from, SegmentAnswer answer) {
    Query query = open.get(answer.getNumber());
    if (query == null || !query.awaited.remove(from)) {
      return;
    }
    Registry.check(answer);
    Set<Long> kept = new HashSet<>(answer.getKeptList());
    query
        .segment
        .listings()
        .filter(it -> kept.contains(it.fingerprint))
        .forEach(it -> add(query, it));
    for (Entry entry : answer.getEntriesList()) {
      Listing same = query.found.get(PeerId.from(entry.getSignature().getSigner().getMachineKey()));
      if (same == null || !same.entry().equals(entry)) {
        Listing listing = list.verifyUnlisted(entry);
        Malformed.unless(
            query.segment.arc.contains(listing.position), "a peer is of another segment");
        add(query, listing);
      }
    }
    answered.add(answer.getNumber());
    if (query.awaited.isEmpty()) {
      end(answer.getNumber());
    }
  }

  private static void add(Query query, Listing listing) {
    query.found.merge(listing.peer(), listing, (a, b) -> a.version >= b.version ? a : b);
  }

  private void end(int number) {
    Query query = open.remove(number);
    if (query == null) {
      return;
    }
    Segment segment = query.segment;
    if (answered.remove(number)) {
      Map<Long, List<Listing>> byOwner = new TreeMap<>();
      query
          .found
          .values()
          .forEach(it -> byOwner.computeIfAbsent(it.position, _ -> new ArrayList<>()).add(it));
      segment.owners = byOwner.values().stream().map(List::copyOf).toList();
      segment.state = Segment.State.KNOWN;
    } else if (segment.state == Segment.State.AWAITED) {
      segment.state = Segment.State.UNANSWERED;
    }
    query.done.run();
  }
}
