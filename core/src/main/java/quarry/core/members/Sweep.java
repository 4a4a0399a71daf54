package quarry.core.members;

import java.util.ArrayList;
import java.util.List;
import quarry.core.kernel.Env;

/**
 * Goes through the registrars in turn, for a draw that no listed or sampled peer would do for.
 * Where few peers are unlisted most segments are empty, and random ones would take minutes to show
 * them.
 */
final class Sweep {
  private static final int AT_ONCE = 16;
  private static final int MAX_SEGMENTS = 256;
  private static final int ENOUGH_OWNERS = 128;
  private static final long GAP_MS = 120_000;

  private final Env env;
  private final MemberList list;
  private final SegmentQueries queries;
  private final List<List<Listing>> owners = new ArrayList<>();
  private long dueMs = Long.MIN_VALUE;
  private int nextRank;
  private int segmentsLeft;

  Sweep(Env env, MemberList list, SegmentQueries queries) {
    this.env = env;
    this.list = list;
    this.queries = queries;
  }

  /** The machines of each owner that it has lately found. */
  List<List<Listing>> owners() {
    return env.clock().nowMs() < dueMs ? owners : List.of();
  }

  void startIfDue() {
    int segments = Registrars.count(list.roster());
    if (env.clock().nowMs() >= dueMs && list.mayOmitPeers() && segments > 0) {
      dueMs = env.clock().nowMs() + GAP_MS;
      owners.clear();
      nextRank = env.random().nextInt(segments);
      segmentsLeft = Math.min(segments, MAX_SEGMENTS);
      for (int i = 0; i < AT_ONCE; i++) {
        fetchNext();
      }
    }
  }

  private void fetchNext() {
    int segments = Registrars.count(list.roster());
    if (segmentsLeft > 0 && segments > 0 && owners.size() < ENOUGH_OWNERS) {
      segmentsLeft--;
      Segment segment = new Segment(Registrars.segment(list.roster(), nextRank++ % segments));
      queries.fetch(
          segment,
          () -> {
            owners.addAll(segment.owners);
            fetchNext();
          });
    }
  }
}
