package quarry.core.members;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;

/**
 * Keeps the segments from which this peer draws unlisted peers. Of the whole grid it holds a few,
 * and replaces them one by one. Of an arc it holds just enough for the draw. Each segment is as
 * likely to be held as any other, and so is each owner.
 */
final class Samples {
  private static final int OF_GRID = 8;
  private static final int MAX_PER_ARC = 16;
  private static final int MAX_OF_ARCS = 64;
  private static final int SPARE_OWNERS = 4;

  /** Each new segment costs two registrars a handshake, and there are 20 peers for each of them. */
  private static final long FETCH_GAP_MS = 4000;

  private static final int FETCH_BURST = 16;

  /** A caller that finds nobody may try ever wider arcs, which must wait for the first. */
  private static final int MAX_AWAITED = 5;

  /** At most one segment is renewed in this time, however many arcs are in use. */
  private static final long RENEWAL_GAP_MS = 45_000;

  /** A search pauses for this part of its age, from a tick up to the gap between renewals. */
  private static final int AGE_PER_SEARCH_GAP = 16;

  private static final long FRESH_MS = 120_000;
  private static final long OUTDATED_MS = 3_600_000;
  private static final long RETRY_MS = 10_000;

  /**
   * Unlisted owners to draw from.
   *
   * @param weight how many of the arc's owners each stands for
   */
  record Sample(List<List<Listing>> owners, double weight) {
    static final Sample NOBODY = new Sample(List.of(), 0);
  }

  private final Env env;
  private final MemberList list;
  private final UnlistedEstimate unlistedEstimate;
  private final SegmentQueries queries;
  private final List<Segment> ofGrid = new ArrayList<>();
  private final Lru<Arc, Segment> ofArcs = new Lru<>(MAX_OF_ARCS);
  private final Sweep sweep;
  private long salt;
  private int awaited;
  private long fetchesPaidMs = Long.MIN_VALUE;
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
  @Nullable Sample of(Arc arc, int count, boolean mayFetch) {
    if (!isNeeded()) {
      return Sample.NOBODY;
    } else if (arc.last() + 1 != arc.first()) {
      return mayFetch ? ofArc(arc, count + SPARE_OWNERS) : null;
    }
    int segments = Registrars.count(list.roster());
    if (mayFetch) {
      ofGrid.removeIf(segment -> segment.state == Segment.State.UNANSWERED);
      if (count(ofGrid, Segment.State.KNOWN) == OF_GRID) {
        renew(ofGrid, ofGrid::remove);
      }
      while (ofGrid.size() < OF_GRID) {
        ofGrid.add(fetch(randomSegment()));
      }
    }
    return isMostlyIn(ofGrid)
        ? sample(arc, ofGrid, (double) segments / count(ofGrid, Segment.State.KNOWN))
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

  private @Nullable Sample ofArc(Arc arc, int owners) {
    Roster roster = list.roster();
    int spanned = Math.min(Registrars.count(roster), roster.ownersIn(Group.REGISTRARS, arc) + 1);
    int first = Registrars.rankAt(roster, arc.first());
    int start = startIn(arc, spanned);
    List<Segment> held = new ArrayList<>();
    long found = 0;
    while (found < owners && held.size() < Math.min(spanned, MAX_PER_ARC)) {
      Segment segment = hold(Registrars.segment(roster, first + (start + held.size()) % spanned));
      if (segment == null) {
        return null;
      }
      held.add(segment);
      // Its registrar is an owner too.
      found +=
          1
              + (segment.state == Segment.State.AWAITED
                  ? unlistedEstimate.unlisted() / Registrars.count(roster)
                  : segment.owners.stream()
                      .filter(it -> arc.contains(it.getFirst().position))
                      .count());
    }
    renew(held, this::fetch);
    return count(held, Segment.State.AWAITED) > 0
        ? null
        : sample(arc, held, (double) spanned / held.size());
  }

  long lot() {
    salt = salt == 0 ? env.random().nextLong() : salt;
    return salt;
  }

  /** A random one of the arc's segments, which mostly stays the same while the arc grows. */
  private int startIn(Arc arc, int spanned) {
    SplittableRandom lots = new SplittableRandom(lot() ^ arc.first());
    int start = 0;
    // Jump consistent hashing.
    for (double next = 0; next < spanned; next = (start + 1) / (1 - lots.nextDouble())) {
      start = (int) next;
    }
    return start;
  }

  /** Null if the segment is not held, and may not be fetched yet. */
  private @Nullable Segment hold(Arc arc) {
    Segment segment = ofArcs.get(arc);
    if (segment != null
        && !(segment.state == Segment.State.UNANSWERED && ageMs(segment) > RETRY_MS)) {
      return segment;
    }
    long nowMs = env.clock().nowMs();
    fetchesPaidMs = Math.max(fetchesPaidMs, nowMs - FETCH_BURST * FETCH_GAP_MS);
    if (awaited < MAX_AWAITED && fetchesPaidMs + FETCH_GAP_MS <= nowMs) {
      fetchesPaidMs += FETCH_GAP_MS;
      segment = fetch(ofArcs.computeIfAbsent(arc, Segment::new));
    }
    return segment;
  }

  private void renew(List<Segment> segments, Consumer<Segment> renewal) {
    Segment oldest = segments.getFirst();
    for (Segment segment : segments) {
      if (segment.state == Segment.State.KNOWN
          && (ageMs(segment) > OUTDATED_MS
              || unlistedEstimate.unlisted() > 2 * segment.askedAmong)) {
        fetch(segment);
      }
      oldest = segment.askedMs < oldest.askedMs ? segment : oldest;
    }
    if (ageMs(oldest) > FRESH_MS && env.clock().nowMs() >= renewalDueMs) {
      renewalDueMs = env.clock().nowMs() + RENEWAL_GAP_MS;
      renewal.accept(oldest);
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
    awaited++;
    env.monitor().count("members_segments_fetched", 1);
    queries.fetch(
        segment,
        () -> {
          awaited--;
          done.run();
        });
    return segment;
  }

  private static Sample sample(Arc arc, List<Segment> segments, double weight) {
    List<List<Listing>> owners = new ArrayList<>();
    for (Segment segment : segments) {
      for (List<Listing> machines : segment.owners) {
        if (arc.contains(machines.getFirst().position)) {
          owners.add(machines);
        }
      }
    }
    return new Sample(owners, weight);
  }
}
