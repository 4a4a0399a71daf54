package quarry.core.members;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;

/**
 * Keeps the segments from which this peer draws unlisted peers. It holds a few, and replaces them
 * one by one. Each segment is as likely to be held as any other, and so is each owner.
 */
final class Samples {
  private static final int OF_GRID = 8;

  /** At most one segment is renewed in this time. */
  private static final long RENEWAL_GAP_MS = 45_000;

  /** A search pauses for this part of its age, from a tick up to the gap between renewals. */
  private static final int AGE_PER_SEARCH_GAP = 16;

  private static final long FRESH_MS = 120_000;
  private static final long OUTDATED_MS = 3_600_000;

  /**
   * Unlisted owners to draw from.
   *
   * @param weight how many of the grid's owners each stands for
   */
  record Sample(List<List<Listing>> owners, double weight) {
    static final Sample NOBODY = new Sample(List.of(), 0);
  }

  private final Env env;
  private final MemberList list;
  private final UnlistedEstimate unlistedEstimate;
  private final SegmentQueries queries;
  private final List<Segment> ofGrid = new ArrayList<>();
  private final Sweep sweep;
  private long renewalDueMs = Long.MIN_VALUE;
  private long searchSinceMs;
  private long searchDueMs = Long.MIN_VALUE;

  Samples(Env env, MemberList list, UnlistedEstimate unlistedEstimate, SegmentQueries queries) {
    this.env = env;
    this.list = list;
    this.unlistedEstimate = unlistedEstimate;
    this.queries = queries;
    sweep = new Sweep(env, list, queries);
  }

  /** Whether a draw from the whole grid can be made now. */
  boolean isReady() {
    return !isNeeded() || isMostlyIn(ofGrid);
  }

  private boolean isNeeded() {
    return unlistedEstimate.unlisted() > 0 && Registrars.count(list.roster()) > 0;
  }

  private static boolean isMostlyIn(List<Segment> drawn) {
    return 4 * count(drawn, Segment.State.KNOWN) >= 3 * OF_GRID;
  }

  private static int count(List<Segment> segments, Segment.State state) {
    int count = 0;
    for (Segment segment : segments) {
      count += segment.state == state ? 1 : 0;
    }
    return count;
  }

  /** The unlisted peers that are held for draws from the whole grid. */
  Stream<Listing> ofGrid() {
    return ofGrid.stream().flatMap(Segment::listings);
  }

  /**
   * Null while too few segments have come. A draw from the list alone, or from the first to answer,
   * would favour liars who call themselves steady.
   *
   * @param mayFetch false while the list is too incomplete to say where the segments are
   */
  @Nullable Sample get(boolean mayFetch) {
    if (!isNeeded()) {
      return Sample.NOBODY;
    }
    int segments = Registrars.count(list.roster());
    if (mayFetch) {
      ofGrid.removeIf(segment -> segment.state == Segment.State.UNANSWERED);
      if (count(ofGrid, Segment.State.KNOWN) == OF_GRID) {
        renew();
      }
      while (ofGrid.size() < OF_GRID) {
        ofGrid.add(fetch(randomSegment()));
      }
    }
    return isMostlyIn(ofGrid)
        ? new Sample(
            ofGrid.stream().flatMap(it -> it.owners.stream()).toList(),
            (double) segments / count(ofGrid, Segment.State.KNOWN))
        : null;
  }

  /** Replaces all the segments of the whole grid, since nobody in them or in the list will do. */
  void search() {
    sweep.startIfDue();
    long nowMs = env.clock().nowMs();
    if (nowMs >= searchDueMs) {
      searchSinceMs = searchDueMs < nowMs - RENEWAL_GAP_MS ? nowMs : searchSinceMs;
      long gapMs = (nowMs - searchSinceMs) / AGE_PER_SEARCH_GAP;
      searchDueMs = nowMs + Math.clamp(gapMs, Timings.TICK_MS, RENEWAL_GAP_MS);
      replace(OF_GRID);
    }
  }

  /** Those to turn to when a draw from the whole grid finds nobody. */
  List<List<Listing>> further() {
    return sweep.owners();
  }

  /** One after another, so that draws can go on meanwhile. */
  private void replace(int segments) {
    if (segments > 0 && isNeeded() && count(ofGrid, Segment.State.KNOWN) == OF_GRID) {
      ofGrid.removeFirst();
      ofGrid.add(fetch(randomSegment(), () -> replace(segments - 1)));
    }
  }

  private Segment randomSegment() {
    Roster roster = list.roster();
    return new Segment(Registrars.segment(roster, env.random().nextInt(Registrars.count(roster))));
  }

  private void renew() {
    Segment oldest = ofGrid.getFirst();
    for (Segment segment : ofGrid) {
      if (segment.state == Segment.State.KNOWN
          && (ageMs(segment) > OUTDATED_MS
              || unlistedEstimate.unlisted() > 2 * segment.askedAmong)) {
        fetch(segment);
      }
      oldest = segment.askedMs < oldest.askedMs ? segment : oldest;
    }
    if (ageMs(oldest) > FRESH_MS && env.clock().nowMs() >= renewalDueMs) {
      renewalDueMs = env.clock().nowMs() + RENEWAL_GAP_MS;
      ofGrid.remove(oldest);
    }
  }

  private long ageMs(Segment segment) {
    return env.clock().nowMs() - segment.askedMs;
  }

  private Segment fetch(Segment segment) {
    return fetch(segment, () -> {});
  }

  private Segment fetch(Segment segment, Runnable done) {
    segment.askedAmong = unlistedEstimate.unlisted();
    env.monitor().count("members_segments_fetched", 1);
    queries.fetch(segment, done);
    return segment;
  }
}
