package quarry.sim.jobs;

import java.util.ArrayList;
import java.util.List;

/** The tasks of one job whose results peers threw away because they rested on a proven liar. */
final class Discredits {
  /** An era ends with a discredit. They are few, since discredits that come together share one. */
  private static final int MAX_ERA = 255;

  private static final long ERA_US = 5_000_000;

  private record Discredit(Node task, int era) {}

  private final List<Discredit> discredits = new ArrayList<>();

  /** The era of each step's first run, unless that was before any discredit. */
  private final RunCounts eras = new RunCounts();

  private int era;
  private long eraBeganUs;

  void add(Node task, long nowUs) {
    if (era == 0 || (nowUs - eraBeganUs >= ERA_US && era < MAX_ERA)) {
      era++;
      eraBeganUs = nowUs;
    }
    discredits.add(new Discredit(task, era));
  }

  void ranFirst(long key) {
    if (era > 0) {
      eras.put(key, era);
    }
  }

  /** Whether the step had run already when a task above it was discredited. */
  boolean explains(Node step, long key) {
    int firstEra = eras.get(key);
    return discredits.stream()
        .anyMatch(it -> it.era() > firstEra && Tasks.leadsTo(it.task(), step));
  }
}
