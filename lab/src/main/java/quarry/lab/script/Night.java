package quarry.lab.script;

import static quarry.sim.scenarios.Hazards.ALWAYS_ON_PERCENT;
import static quarry.sim.scenarios.Hazards.EVENING_SHARE;
import static quarry.sim.scenarios.Hazards.LECTURE_CAMPUSES;
import static quarry.sim.scenarios.Hazards.LECTURE_SHARE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import quarry.lab.script.Fault.Kind;

/** The simulator's night, in minutes. Every laptop calls itself steady, and none warns of sleep. */
final class Night {
  /** A committee, where 5% of a small fleet would be less. */
  private static final int FEWEST_ALWAYS_ON = 8;

  private Night() {}

  static void write(Author author) {
    Setup setup = author.setup;
    int alwaysOn =
        Math.min(
            setup.peers(), Math.max(FEWEST_ALWAYS_ON, setup.peers() * ALWAYS_ON_PERCENT / 100));
    IntStream.range(0, alwaysOn).forEach(author.script.alwaysOn()::add);
    List<Integer> laptops =
        new ArrayList<>(IntStream.range(alwaysOn, setup.peers()).boxed().toList());
    long eighthMs = setup.durationMs() / 8;

    Collections.shuffle(laptops, author.random);
    List<Integer> inLectures =
        laptops.stream().filter(peer -> setup.campusOf(peer) < LECTURE_CAMPUSES).toList();
    for (int peer : inLectures.subList(0, (int) (inLectures.size() * LECTURE_SHARE))) {
      long atMs = eighthMs + author.random.nextLong(eighthMs / 2);
      author.script.faults().add(new Fault(atMs, Kind.PAUSE, peer, eighthMs));
    }

    Collections.shuffle(laptops, author.random);
    int sleepers = Math.min(laptops.size(), (int) (setup.peers() * EVENING_SHARE));
    for (int peer : laptops.subList(0, sleepers)) {
      long atMs = 3 * eighthMs + author.random.nextLong(2 * eighthMs);
      author.script.faults().add(new Fault(atMs, Kind.PAUSE, peer, setup.durationMs() - atMs));
    }

    // As much work arrives as the peers that are awake can do.
    long gapMs = eighthMs / 8;
    for (long atMs = 0; atMs < 7 * eighthMs; atMs += gapMs) {
      double awake =
          1
              - (double) sleepers
                  / setup.peers()
                  * Math.clamp((atMs - 3.0 * eighthMs) / (2 * eighthMs), 0, 1);
      author.order(
          atMs, author.random.nextInt(8), setup.treeThatFills(Math.round(awake * (double) gapMs)));
    }
    author.note(
        "%d peers are always on. %d sleep, from the run's fourth or fifth eighth to its end."
            .formatted(alwaysOn, sleepers));
  }
}
