package quarry.core.members;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists the unlisted peers for a person who asks, a stretch of the ring at a time. */
final class Pages {
  /** Their registrars are about as many as may be dialled in a second. */
  private static final int SEGMENTS_PER_PAGE = 20;

  private static final int MAX_WAITING = 4;

  private record Request(long from, Consumer<Members.@Nullable Page> done) {}

  private final MemberList list;
  private final SegmentQueries queries;
  private final Deque<Request> requests = new ArrayDeque<>(0);

  Pages(MemberList list, SegmentQueries queries) {
    this.list = list;
    this.queries = queries;
  }

  void page(long from, Consumer<Members.@Nullable Page> done) {
    if (requests.size() >= MAX_WAITING) {
      done.accept(null);
      return;
    }
    requests.add(new Request(from, done));
    if (requests.size() == 1) {
      begin(from);
    }
  }

  private void begin(long from) {
    Roster roster = list.roster();
    List<Segment> segments = new ArrayList<>();
    long last = from - 1;
    while (Registrars.count(roster) > 0
        && segments.size() < SEGMENTS_PER_PAGE
        && (segments.isEmpty() || last != -1)) {
      Arc rest =
          new Arc(last + 1, Registrars.segment(roster, Registrars.rankAt(roster, last + 1)).last());
      last = rest.wraps() ? -1 : rest.last();
      segments.add(new Segment(new Arc(rest.first(), last)));
    }
    OptionalLong next =
        segments.isEmpty() || last == -1 ? OptionalLong.empty() : OptionalLong.of(last + 1);
    Runnable endIfAllIn =
        () -> {
          if (segments.stream().noneMatch(it -> it.state == Segment.State.AWAITED)) {
            end(
                new Members.Page(
                    segments.stream().flatMap(Segment::listings).map(Listing::member).toList(),
                    next));
          }
        };
    segments.forEach(segment -> queries.fetch(segment, endIfAllIn));
    endIfAllIn.run();
  }

  private void end(Members.Page page) {
    Request served = requests.remove();
    if (!requests.isEmpty()) {
      begin(requests.element().from);
    }
    served.done.accept(page);
  }
}
