package quarry.core.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Evidence;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Timings;

/**
 * The backstop against any lie. When nothing under a root has been certified for long, this peer
 * stops waiting on what it was only told, and goes on from certified facts. A large honest task
 * looks the same, so that loses little work, and each next time comes twice as late.
 *
 * <p>A search makes progress however wrong it has gone, so its hints are doubted by their age. So
 * do needless tasks, so the task that a sequential run would be at is watched by itself.
 */
public final class StallWatchdog {
  /** Each brings all the loans below it to this peer. */
  private static final int MAX_TAKEN_BACK = 2;

  private static final int STEPS_OF_PATIENCE = 4;

  /** So about a fiftieth of a search's work is checked for this reason. */
  private static final int AGE_PER_HINT = 50;

  private final Placement placement;
  private final JobContext jobContext;
  private final Root root;
  private long certificates;
  private long stillTicks;
  private int times;
  private @Nullable Place first;
  private long firstsTicks;

  public StallWatchdog(Placement placement, Root root) {
    this.placement = placement;
    this.root = root;
    jobContext = placement.jobContext;
  }

  /** {@code nodes} are the root's, and {@code ageMs} counts its earlier holders' time too. */
  public void tick(List<Node> nodes, long ageMs) {
    doubtOldHints(nodes, ageMs);
    long patienceTicks =
        Timings.STANDSTILL_TICKS
            + STEPS_OF_PATIENCE * jobContext.times().longestMs() / Timings.TICK_MS;
    watchFirst(nodes, patienceTicks);
    if (certificates != root.certificates()) {
      certificates = root.certificates();
      stillTicks = 0;
      times = 0;
    } else if (!root.isResting() && ++stillTicks >= patienceTicks << times) {
      stillTicks = 0;
      jobContext.env().monitor().event("work_standstills", "task " + root.node().id());
      dropHearsay(nodes);
      times++;
    }
  }

  /**
   * While the root has other work here, backups go only to idle cores. If that work is needless, it
   * may leave none for ever. Whoever sits on this task most likely sits on its other loans too.
   */
  private void watchFirst(List<Node> nodes, long patienceTicks) {
    Place place = placement.placeOf(root.node().firstUnfinished());
    firstsTicks = place == first ? firstsTicks : 0;
    first = place;
    if (place == null
        || !isOwnLoan(place)
        || !placement.isBusyUnder(root)
        || ++firstsTicks < patienceTicks) {
      return;
    }
    firstsTicks = 0;
    jobContext.env().monitor().event("work_first_tasks_taken_back", "task " + place.node.id());
    PeerId holder = place.loans.all().getLast().holder();
    List<Place> held =
        nodes.stream()
            .map(placement::placeOf)
            .filter(it -> it != null && isOwnLoan(it) && it.loans.lending().isHeldBy(holder))
            .toList();
    placement.graph.together(() -> held.forEach(Place::takeBack));
  }

  private boolean isOwnLoan(Place place) {
    return place.node.root() == root && place.state == Place.State.LENT && waitsOnOthers(place);
  }

  private void dropHearsay(List<Node> nodes) {
    jobContext.suspects().forgetHeard();
    // The first time, the holders that give their tasks up may still say who has the parts.
    if (times > 0) {
      jobContext.store().disbelieveNotes();
    }
    List<Place> waiting =
        nodes.stream()
            .filter(node -> node.root() == root)
            .map(placement::placeOf)
            .filter(Objects::nonNull)
            .filter(StallWatchdog::waitsOnOthers)
            .sorted(Comparator.comparingLong(place -> place.node.bornMs()))
            .limit(MAX_TAKEN_BACK)
            .toList();
    placement.graph.together(() -> waiting.forEach(Place::takeBack));
  }

  /** A false "no solution here" would otherwise stand until all else had been searched. */
  private void doubtOldHints(List<Node> nodes, long ageMs) {
    long lateMs = ageMs - Timings.STANDSTILL_TICKS * Timings.TICK_MS;
    long doubtedUntilMs = jobContext.nowMs() - ageMs + lateMs / AGE_PER_HINT;
    for (Node node : lateMs < 0 || root.isResting() ? List.<Node>of() : nodes) {
      Place place = placement.placeOf(node);
      if (place != null
          && node.evidence() instanceof Evidence.Hinted
          && place.loans.isParked()
          && place.loans.lending().placedMs() <= doubtedUntilMs) {
        if (node.isDecisive()) {
          root.setDoubted(node);
        }
        placement.graph.want(node);
      }
    }
  }

  private static boolean waitsOnOthers(Place place) {
    return place.state == Place.State.ASIDE
        || (place.state == Place.State.LENT
            && !place.loans.isEmpty()
            && !place.loans.isParked()
            && !place.loans.lending().isShownLong());
  }
}
