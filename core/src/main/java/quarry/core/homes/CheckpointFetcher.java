package quarry.core.homes;

import java.util.HashMap;
import java.util.Map;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Weight;
import quarry.wire.HomeMessage;

/** Gets the states of checkpoints for a home, which stores one only when all its bytes are here. */
final class CheckpointFetcher {
  /** A fetch that takes longer is given up. */
  static final long LIMIT_MS = 120_000;

  /** What one member may have this peer fetch within that time. */
  private static final long MAX_STATE_BYTES = 512 << 20;

  // The heap that the checkpoints take whose states are on their way, and the least for each.
  private static final long MAX_WEIGHT = 64 << 20;
  private static final long MAX_WEIGHT_PER_OWNER = 8 << 20;
  private static final long LEAST_WEIGHT = 128 << 10;

  private record Arrival(OwnerId owner, long weight, Payloads.Hold hold, Clock.Timer timer) {}

  private final Env env;
  private final Payloads payloads;
  private final ByteQuota quota;
  private final Map<LedgerStore.Key, Arrival> arrivals = new HashMap<>();

  CheckpointFetcher(Env env, Payloads payloads) {
    this.env = env;
    this.payloads = payloads;
    quota = new ByteQuota(env.clock(), MAX_STATE_BYTES, LIMIT_MS);
  }

  /** It takes the place of the writer's fetch that is under way. {@code store} runs if all came. */
  void fetch(
      Identity from, LedgerStore.Key key, HomeMessage.Checkpoint checkpoint, Runnable store) {
    Hash job = Hash.from(checkpoint.getJobId());
    long bytes = payloads.missingBytes(checkpoint.getLinks().getStateList());
    long weight = Math.max(LEAST_WEIGHT, Weight.of(checkpoint));
    if (bytes > MAX_STATE_BYTES || !env.trust().reliesOn(from) || !hasRoom(from.owner(), weight)) {
      env.monitor().count("homes_checkpoints_refused", 1);
      answer(from, checkpoint);
      return;
    }
    quota.charge(from.owner(), bytes + weight);
    Payloads.Hold hold =
        payloads.fetchTold(
            job,
            checkpoint.getLinks().getStateList(),
            from.peer(),
            checkpoint.getLinks().getStockList(),
            fetched -> {
              if (fetched.missing().isEmpty()) {
                env.monitor().count("homes_checkpoints", 1);
                store.run();
              }
              end(key);
              answer(from, checkpoint);
            });
    // Only now, so that the payloads which both have go on arriving.
    end(key);
    Clock.Timer timer = env.clock().after(LIMIT_MS, () -> end(key));
    arrivals.put(key, new Arrival(from.owner(), weight, hold, timer));
  }

  private boolean hasRoom(OwnerId owner, long weight) {
    long all = weight;
    long own = weight;
    for (Arrival arrival : arrivals.values()) {
      all += arrival.weight();
      own += arrival.owner().equals(owner) ? arrival.weight() : 0;
    }
    return all <= MAX_WEIGHT && own <= MAX_WEIGHT_PER_OWNER && !quota.isSpent(owner);
  }

  private void end(LedgerStore.Key key) {
    Arrival arrival = arrivals.remove(key);
    if (arrival != null) {
      arrival.timer().cancel();
      arrival.hold().release();
    }
  }

  private void answer(Identity to, HomeMessage.Checkpoint checkpoint) {
    WorkMessages.send(
        env, to.peer(), HomeMessage.newBuilder().setFetched(checkpoint.toBuilder().clearLinks()));
  }
}
