package quarry.core.stealing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Person;
import quarry.core.members.Arc;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hasher;

/**
 * The members who check a researcher's jobs, and are the first to be asked to run them: those on a
 * few arcs of the ring. Where the arcs begin follows from the researcher's key and the day, and the
 * operator makes all keys. So neither a member nor the author of a job can choose a crew.
 *
 * @param fraction the part of the grid that the arcs cover together
 */
public record Crew(List<Long> starts, double fraction) {
  public static final Crew WHOLE_GRID = new Crew(List.of(0L), 1);

  /** With one arc, two crews that met would share nearly all their members. */
  private static final int ARCS = 3;

  private static final int ENOUGH_TO_DRAW_FROM = 16;

  /** Each arc moves once in this time, at an hour of its own. */
  static final long TERM_MS = 24 * 3_600_000;

  /** A larger crew would spare few peers a job. */
  static final double MAX_FRACTION = 0.5;

  public static Crew of(OwnerId researcher, long wallMs, double fraction) {
    if (fraction > MAX_FRACTION) {
      return WHOLE_GRID;
    }
    List<Long> starts = new ArrayList<>(ARCS);
    long ownMs = wallMs + Math.floorMod(researcher.key().b(), TERM_MS);
    for (int arc = 0; arc < ARCS; arc++) {
      long term = Math.floorDiv(ownMs + arc * TERM_MS / ARCS, TERM_MS);
      starts.add(Hasher.of("crew 1").add(researcher.key()).add(arc).add(term).hash().a());
    }
    return new Crew(List.copyOf(starts), fraction);
  }

  public boolean isWholeGrid() {
    return fraction >= 1;
  }

  public boolean contains(OwnerId member) {
    return starts.stream().anyMatch(start -> arc(start).contains(member));
  }

  /** These members and the next ones, who stand in when these are too few. */
  public Crew times(double factor) {
    return fraction * factor > MAX_FRACTION ? WHOLE_GRID : new Crew(starts, fraction * factor);
  }

  /** Up to {@code count} of its peers that have the runtime, as {@link Members#sample} draws. */
  public List<Member> sample(
      Members members,
      RandomGenerator random,
      String runtime,
      int count,
      Predicate<Member> wanted) {
    if (isWholeGrid()) {
      return members.sampleWith(runtime, count, wanted);
    }
    Map<Person, Member> found = new LinkedHashMap<>();
    for (long start : drawnStarts(members)) {
      // With only `count` from each, a member who is alone on an arc would be drawn more often.
      members
          .sampleIn(arc(start), runtime, count == 0 ? 0 : Math.max(count, 8), wanted)
          .forEach(member -> found.putIfAbsent(member.person(), member));
    }
    List<Member> drawn = new ArrayList<>(found.values());
    Collections.shuffle(drawn, random);
    return drawn.subList(0, Math.min(count, drawn.size()));
  }

  /**
   * Each arc costs links to its registrars, so of a large crew a peer keeps to one or two, by lot.
   * Every member still has the same odds.
   */
  private List<Long> drawnStarts(Members members) {
    if (!members.mayOmitPeers()) {
      return starts;
    }
    List<Long> inTurn = new ArrayList<>(starts);
    Collections.rotate(inTurn, Math.floorMod(members.lot() ^ starts.getFirst(), starts.size()));
    double onEach = fraction * members.size() / starts.size();
    return inTurn.subList(
        0, (int) Math.min(starts.size(), Math.ceil(ENOUGH_TO_DRAW_FROM / onEach)));
  }

  private Arc arc(long start) {
    return Arc.of(start, fraction / starts.size());
  }
}
