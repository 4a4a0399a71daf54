package quarry.core.cores;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import quarry.core.identity.OwnerId;

/**
 * Who gets a free core. Each researcher's steps are put in order, and the researchers by their
 * first steps. So a priority moves a job only among its researcher's own.
 */
final class RunOrder {
  /**
   * One job's next step, with all that decides its place.
   *
   * @param rank its researcher's, by their share of the grid
   * @param servedMicros what the job counts as having had, beside its researcher's other jobs
   * @param isFresh whether it is its researcher's latest job, and has had little
   * @param order among steps of its kind
   * @param serial when it was queued. No two are alike
   * @param jobSerial when its job came here, likewise
   */
  record Rival(
      OwnerId researcher,
      long rank,
      int priority,
      long attainedMicros,
      long servedMicros,
      boolean isSmall,
      boolean isFresh,
      QueuedStep.Kind kind,
      long order,
      long serial,
      long jobSerial) {}

  /** Small jobs are in tier 0, and the kinds of step follow. */
  record Place(int tier, long major, long minor, long serial) implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparingInt(Place::tier)
            .thenComparingLong(Place::major)
            .thenComparingLong(Place::minor)
            .thenComparingLong(Place::serial);

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  /** The least goes first. */
  record Key(Place ofResearcher, Place amongOwn) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      int byResearcher = ofResearcher.compareTo(other.ofResearcher);
      return byResearcher != 0 ? byResearcher : amongOwn.compareTo(other.amongOwn);
    }
  }

  private static final Comparator<Rival> FOREMOST_LAST =
      Comparator.comparingInt(Rival::priority)
          .thenComparing(Rival::isFresh)
          .thenComparingLong(Rival::servedMicros);

  private RunOrder() {}

  /** One for each rival, whatever the order in which they are given. */
  static List<Key> keys(List<Rival> rivals) {
    Map<OwnerId, Rival> foremost = leastOfEach(rivals, FOREMOST_LAST.reversed());
    Map<OwnerId, Rival> first =
        leastOfEach(rivals, Comparator.comparing(it -> amongOwn(it, foremost)));
    return rivals.stream()
        .map(it ->
            new Key(amongAll(first.getOrDefault(it.researcher(), it)), amongOwn(it, foremost)))
        .toList();
  }

  private static Map<OwnerId, Rival> leastOfEach(List<Rival> rivals, Comparator<Rival> order) {
    Map<OwnerId, Rival> least = new HashMap<>();
    rivals.forEach(it -> least.merge(it.researcher(), it, BinaryOperator.minBy(order)));
    return least;
  }

  /** A fresh job of the highest priority counts as small here, with those that have had less. */
  private static Place amongOwn(Rival it, Map<OwnerId, Rival> foremost) {
    Rival top = foremost.getOrDefault(it.researcher(), it);
    boolean isAhead =
        top.isFresh() && it.priority() == top.priority() && it.servedMicros() <= top.servedMicros();
    return it.isSmall() || isAhead
        ? new Place(0, -(long) it.priority(), it.servedMicros(), it.jobSerial())
        : byKind(it, -(long) it.priority(), it.servedMicros());
  }

  private static Place amongAll(Rival it) {
    return it.isSmall()
        ? new Place(0, it.attainedMicros(), 0, it.jobSerial())
        : byKind(it, it.rank(), it.attainedMicros());
  }

  /** The two figures put ordinary steps in order. The other kinds have an order of their own. */
  private static Place byKind(Rival it, long major, long minor) {
    int tier =
        switch (it.kind()) {
          case URGENT -> 1;
          case CHECK -> 2;
          case ORDINARY -> 3;
        };
    return it.kind() == QueuedStep.Kind.ORDINARY
        ? new Place(tier, major, minor, it.jobSerial())
        : new Place(tier, it.order(), 0, it.serial());
  }
}
