package quarry.core.members;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.kernel.Env;

/**
 * Keeps the segments from which this peer draws unlisted peers. A short arc is held whole. Of a
 * long one a few segments are held, each as likely as any other, so every owner on it is as likely
 * to be among them. They are replaced one by one while they are in use.
 */
final class Samples {
  private static final int MAX_WHOLE = 24;
  private static final int PER_LONG_ARC = 8;
  private static final int MAX_LONG_ARCS = 32;
  private static final int MAX_OF_SHORT_ARCS = 512;

  /** At most one segment is renewed in this time, however many arcs are in use. */
  private static final long RENEWAL_GAP_MS = 45_000;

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
  private final Headcount headcount;
  private final SegmentQueries queries;
  private final List<Segment> ofGrid = new ArrayList<>();
  private final Lru<Arc, List<Segment>> ofLongArcs = new Lru<>(MAX_LONG_ARCS);
  private final Lru<Arc, Segment> ofShortArcs = new Lru<>(MAX_OF_SHORT_ARCS);
  private long renewalDueMs = Long.MIN_VALUE;

  Samples(Env env, MemberList list, Headcount headcount, SegmentQueries queries) {
    this.env = env;
    this.list = list;
    this.headcount = headcount;
    this.queries = queries;
  }

  /** Whether a draw from the whole grid can be made now. */
  boolean isReady() {
    return !isNeeded() || isMostlyIn(ofGrid);
  }

  private boolean isNeeded() {
    return headcount.unlisted() > 0 && Registrars.count(list.roster()) > 0;
  }

  private static boolean isMostlyIn(List<Segment> drawn) {
    return 4 * count(drawn, Segment.State.KNOWN) >= 3 * PER_LONG_ARC;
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
  @Nullable Sample of(Arc arc, boolean mayFetch) {
    if (!isNeeded()) {
      return Sample.NOBODY;
    }
    Roster roster = list.roster();
    int spanned = Math.min(Registrars.count(roster), roster.ownersIn(Group.REGISTRARS, arc) + 1);
    if (spanned <= MAX_WHOLE && !arc.equals(Arc.ALL)) {
      return mayFetch ? ofShortArc(arc, spanned) : null;
    }
    List<Segment> drawn = drawnFor(arc);
    if (mayFetch) {
      drawn.removeIf(segment -> segment.state == Segment.State.UNANSWERED);
      if (count(drawn, Segment.State.KNOWN) == PER_LONG_ARC) {
        renew(drawn, drawn::remove);
      }
      while (drawn.size() < PER_LONG_ARC) {
        int rank = Registrars.rankAt(roster, arc.first()) + env.random().nextInt(spanned);
        drawn.add(fetch(new Segment(Registrars.segment(roster, rank))));
      }
    }
    return isMostlyIn(drawn)
        ? sample(arc, drawn, (double) spanned / count(drawn, Segment.State.KNOWN))
        : null;
  }

  private @Nullable Sample ofShortArc(Arc arc, int spanned) {
    List<Segment> all = new ArrayList<>();
    int first = Registrars.rankAt(list.roster(), arc.first());
    for (int rank = first; rank < first + spanned; rank++) {
      Segment segment =
          ofShortArcs.computeIfAbsent(
              Registrars.segment(list.roster(), rank), part -> fetch(new Segment(part)));
      if (segment.state == Segment.State.UNANSWERED && ageMs(segment) > RETRY_MS) {
        fetch(segment);
      }
      all.add(segment);
    }
    renew(all, this::fetch);
    return 4 * count(all, Segment.State.AWAITED) > spanned ? null : sample(arc, all, 1);
  }

  /** An arc that has moved or grown a little keeps its segments. */
  private List<Segment> drawnFor(Arc arc) {
    if (arc.last() + 1 == arc.first()) {
      return ofGrid;
    }
    Arc key = ofLongArcs.keySet().stream().filter(arc::resembles).findFirst().orElse(arc);
    return ofLongArcs.computeIfAbsent(key, _ -> new ArrayList<>());
  }

  private void renew(List<Segment> segments, Consumer<Segment> renewal) {
    Segment oldest = segments.getFirst();
    for (Segment segment : segments) {
      if (segment.state == Segment.State.KNOWN
          && (ageMs(segment) > OUTDATED_MS || headcount.unlisted() > 2 * segment.askedAmong)) {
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
    segment.askedAmong = headcount.unlisted();
    queries.fetch(segment, () -> {});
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
