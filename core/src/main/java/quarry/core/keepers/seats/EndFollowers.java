package quarry.core.keepers.seats;

import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.model.Hash;
import quarry.wire.KeepersMessage;

/** The peers to tell, once, when a job ends or is handed over. Each has an {@link EndWatch}. */
public final class EndFollowers {
  private static final int MAX_JOBS = 4_096;
  private static final int MAX_PER_JOB = 128;

  private record Followers(int rank, Lru<PeerId, Boolean> peers) {}

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final Lru<Hash, Followers> jobs = new Lru<>(MAX_JOBS);

  public EndFollowers(KeeperContext keeperContext, RecordStore recordStore) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
  }

  public void receive(PeerId from, KeepersMessage.Follow follow) {
    Hash id = Hash.from(follow.getJobId());
    int rank = recordStore.rank(id);
    if (rank > follow.getRank()) {
      tell(from, id);
    } else if (rank > 0) {
      changed(id);
      jobs.computeIfAbsent(id, _ -> new Followers(rank, new Lru<>(MAX_PER_JOB)))
          .peers
          .put(from, true);
    }
  }

  public void changed(Hash id) {
    Followers followers = jobs.get(id);
    if (followers != null && followers.rank != recordStore.rank(id)) {
      jobs.remove(id);
      followers.peers.keySet().forEach(peer -> tell(peer, id));
    }
  }

  private void tell(PeerId follower, Hash id) {
    keeperContext.send(follower, KeepersMessage.newBuilder().setMovedOn(id.bytes()));
  }
}
