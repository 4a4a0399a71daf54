package quarry.core.homes;

import java.util.ArrayDeque;
import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Members;
import quarry.wire.HomeMessage;
import quarry.wire.StoredLedger;

/**
 * Passes a ledger on once newcomers have pushed this peer out of the homes that readers ask. A live
 * holder writes to the new homes itself, but a cancelled or waiting job has none.
 */
final class LedgerMover {
  /** A holder at work has written by then. */
  private static final long IDLE_MS = 30_000;

  private static final long PERIOD_MS = 10_000;
  private static final int LOOKS_IN_PERIOD = 256;
  private static final int BYTES_PER_SECOND = 10_000;
  private static final int COPIES = 2;

  private final Env env;
  private final Members members;
  private final LedgerStore store;
  private final Repeater looks;
  private final RateLimit traffic = new RateLimit(1000.0 / BYTES_PER_SECOND, 6 * PERIOD_MS);
  private final ArrayDeque<LedgerStore.Key> unseen = new ArrayDeque<>(0);

  LedgerMover(Env env, Members members, LedgerStore store) {
    this.env = env;
    this.members = members;
    this.store = store;
    looks = new Repeater(env.clock(), () -> PERIOD_MS, () -> !store.isEmpty(), this::look);
  }

  /** For whenever the store may have ceased to be empty. */
  void keepGoing() {
    looks.keepGoing();
  }

  private void look() {
    if (unseen.isEmpty()) {
      unseen.addAll(store.keys());
    }
    for (int i = 0; i < LOOKS_IN_PERIOD && !unseen.isEmpty(); i++) {
      if (!traffic.hasRoom(env.clock().nowMs())) {
        return;
      }
      LedgerStore.Key key = unseen.removeFirst();
      if (store.isUnmovedFor(key, IDLE_MS)) {
        moveIfDisplaced(key);
      }
    }
  }

  /** It stays here too, since the newcomers may go again. */
  private void moveIfDisplaced(LedgerStore.Key key) {
    List<PeerId> homes = LedgerWriter.homes(members, key.taskId(), store.isOfRoot(key), 1);
    if (homes.contains(env.self().peer())) {
      return;
    }
    store.setMoved(key);
    StoredLedger stored = store.get(key);
    // A checkpoint is of no use without its state.
    if (stored == null || stored.getLedger().getStateCount() > 0) {
      return;
    }
    var message = HomeMessage.newBuilder();
    message.getMovedBuilder().setTaskId(key.taskId().bytes()).setStored(stored);
    env.monitor().count("homes_ledgers_moved", 1);
    traffic.charge(env.clock().nowMs(), (double) COPIES * stored.getSerializedSize());
    homes.stream().limit(COPIES).forEach(home -> WorkMessages.send(env, home, message));
  }
}
