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

  private final Site site;
  private final Shelf shelf;
  private final Set<Place> beingTiled = new HashSet<>(0);
  private Clock.Timer timer = () -> {};
  private final Tiler tiler;
  private int idlePeers;
  private long countedMs;

  RangeDealer(Site site, Tiler tiler, Shelf shelf) {
    this.shelf = shelf;
    this.tiler = tiler;
    this.site = site;
    countedMs = site.nowMs();
  }

  /** Tiles are lent before single tasks, or a peer would get one of each, and the round wait. */
  void awaitTilesOf(Place range) {
    if (beingTiled.isEmpty()) {
      shelf.setClosed(true);
      timer = site.env().clock().after(TILES_MS, this::open);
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
    shelf.setClosed(false);
  }

  /** A cut at which the node's step only splits it, or null if it is best lent or run whole. */
  @Nullable ByteString splitting(Node node) {
    if (node.width() <= 1 || !node.isWanted()) {
      return null;
    }
    int pledging = site.services().pledgingPeers().getAsInt();
    if (pledging >= idlePeers || site.nowMs() - countedMs > DEAL_MS) {
      idlePeers = pledging;
      countedMs = site.nowMs();
    }
    long share = Math.ceilDiv(node.joinWidth(), idlePeers + 1);
    if (site.job().hasLargeInputs()
        && node.joinWidth() <= Locality.MAX_CHOICES
        && site.times().longestMs() >= Cuts.GRAIN_MS) {
      // Only a lender that has all the tasks can give each thief the one whose inputs it has.
      return Cuts.after(1);
    } else if (idlePeers == 0
        || (node.width() <= 2 * share && share > site.services().scheduler().slots().count())) {
      return null;
    }
    boolean tiles =
        share > 1
            && !tiler.hasGivenUp()
            && node.width() <= Cuts.FAN_OUT
            && site.times().hasSeenOutcome()
            && share * site.times().longestMs() < Tiler.WHOLE_TILE_MS;
    return tiles ? new Tiling(1, (int) share).before(Cuts.after(1)) : Cuts.after(1);
  }
}
