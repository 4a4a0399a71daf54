package quarry.core.keepers.depots;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Payload;

/**
 * Says who a job's depots are, from the member list alone. They stand in rows, and the depots of a
 * row divide the chunks among them. A wider job has more rows, which form a tree, so a depot's load
 * does not grow with its job.
 */
final class Rows {
  /** Together they have as much of a line as the keepers. */
  private static final int DEPOTS = 8;

  private static final int LEAST_DEPOTS = 4;
  private static final int CORES_PER_ROW = 512;

  /** One peer in twenty is on duty, so further rows would only have the same depots again. */
  private static final int PEERS_PER_ROW = 20 * DEPOTS;

  /** A committee and its spares. */
  private static final int LIKELY_KEEPERS = 14;

  private static final int MAX_REMEMBERED = 64;

  private record Row(long listDigest, List<PeerId> depots) {}

  private final KeeperContext context;
  private final Lru<Route, Row> rows = new Lru<>(MAX_REMEMBERED);

  Rows(KeeperContext context) {
    this.context = context;
  }

  /** For this peer's own steps, in a job that has about so many cores. */
  Route routeFor(Hash job, int cores) {
    if (!context.members().mayOmitPeers()) {
      return Route.toKeepers(job);
    }
    int count = Math.clamp(Math.ceilDiv(cores, CORES_PER_ROW), 1, mostRows());
    return usable(new Route(job, ownRow(count)));
  }

  /** For a depot that has been asked as one of this row. */
  Route above(Route route) {
    return usable(new Route(route.job(), Math.clamp(route.row(), 0, mostRows())).above());
  }

  /** The same for everyone. */
  List<PeerId> depots(Route route) {
    Row row = rows.get(route);
    if (row == null || row.listDigest != context.members().digest()) {
      row = new Row(context.members().digest(), choose(route));
      rows.put(route, row);
    }
    return row.depots;
  }

  /** The chunk's own depot first. A change of one depot moves only that one's chunks. */
  List<PeerId> depotsFor(Route route, Payload chunk) {
    long place = Hash.from(chunk.getHash()).a();
    return depots(route).stream()
        .sorted(
            Comparator.comparingLong(it -> new SplittableRandom(place ^ it.key().a()).nextLong()))
        .toList();
  }

  private Route usable(Route route) {
    return route.isToKeepers() || depots(route).size() < LEAST_DEPOTS
        ? Route.toKeepers(route.job())
        : route;
  }

  private List<PeerId> choose(Route route) {
    List<PeerId> keepers =
        context.closest(route.job().a(), LIKELY_KEEPERS).stream()
            .filter(Member::isAlwaysOn)
            .map(Member::peer)
            .toList();
    Hash key = Hasher.of("depots 1").add(route.job()).add(route.row()).hash();
    Members members = context.members();
    return members
        .closestOnDuty(key, DEPOTS, it -> members.sharesWork(it) && !keepers.contains(it.peer()))
        .stream()
        .filter(it -> it.presence().isOnDuty())
        .map(Member::peer)
        .toList();
  }

  private int mostRows() {
    return 1 + context.members().size() / PEERS_PER_ROW;
  }

  /** A jump hash: when a row is added, only those who go to it move. */
  private int ownRow(int count) {
    SplittableRandom random = new SplittableRandom(context.self().key().a());
    int row = 0;
    for (double next = 0; next < count; next = (row + 1) / random.nextDouble()) {
      row = (int) next;
    }
    return row;
  }
}
