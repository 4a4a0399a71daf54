package quarry.core.placement;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.graph.Node;
import quarry.core.kernel.Clock;
import quarry.core.tiles.Tiling;
import quarry.model.Cuts;

/**
 * Splits a wide join's ranges where the pledges are, into about one loan for each idle peer. A
 * range that is lent whole must find thieves of its own, which takes three trips at each level.
 */
final class RangeDealer {
  /**
   * The ranges of one join are split within this, and all go by the peers that were idle before.
   */
  private static final long DEAL_MS = 100;

  /** The most that single tasks wait for the tiles of their join. */
  private static final long TILES_MS = 10;

  private final JobContext jobContext;
  private final StealableTasks stealableTasks;
  private final Set<Place> beingTiled = new HashSet<>(0);
  private Clock.Timer timer = () -> {};
  private final Tiler tiler;
  private int idlePeers;
  private long countedMs;

  RangeDealer(JobContext jobContext, Tiler tiler, StealableTasks stealableTasks) {
    this.stealableTasks = stealableTasks;
    this.tiler = tiler;
    this.jobContext = jobContext;
    countedMs = jobContext.nowMs();
  }

  /** Tiles are lent before single tasks, or a peer would get one of each, and the round wait. */
  void awaitTilesOf(Place range) {
    if (beingTiled.isEmpty()) {
      stealableTasks.setClosed(true);
      timer = jobContext.env().clock().after(TILES_MS, this::open);
    }
    beingTiled.add(range);
  }

  void stepped(Place place) {
    if (beingTiled.remove(place) && beingTiled.isEmpty()) {
      timer.cancel();
      open();
    }
  }

  private void open() {
    beingTiled.clear();
    stealableTasks.setClosed(false);
  }

  /** A cut at which the node's step only splits it, or null if it is best lent or run whole. */
  @Nullable ByteString splitting(Node node) {
    if (node.width() <= 1 || !node.isWanted() || node.root().isOnTheSide()) {
      return null;
    }
    int pledging = jobContext.services().pledgingPeers().getAsInt();
    if (pledging >= idlePeers || jobContext.nowMs() - countedMs > DEAL_MS) {
      idlePeers = pledging;
      countedMs = jobContext.nowMs();
    }
    long share = Math.ceilDiv(node.joinWidth(), idlePeers + 1);
    boolean areLong = jobContext.times().longestMs() >= Cuts.GRAIN_MS;
    if (jobContext.job().hasLargeInputs() && node.joinWidth() <= Locality.MAX_CHOICES && areLong) {
      // Only a lender that has all the tasks can give each thief the one whose inputs it has.
      return Cuts.SPLIT_ONLY;
    } else if (idlePeers == 0
        || ((areLong || node.width() <= 2 * share)
            && share > jobContext.services().scheduler().slots().count())) {
      // Holders need thieves of their own in any case. The fewer they are, the less a hand-over
      // costs.
      return null;
    }
    boolean tiles =
        share > 1
            && !tiler.hasGivenUp()
            && node.width() <= Cuts.FAN_OUT
            && jobContext.times().hasSeenOutcome()
            && share * jobContext.times().longestMs() < Tiler.WHOLE_TILE_MS;
    return tiles ? new Tiling(1, (int) share).before(Cuts.SPLIT_ONLY) : Cuts.SPLIT_ONLY;
  }
}
