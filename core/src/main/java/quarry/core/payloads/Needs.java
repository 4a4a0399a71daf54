package quarry.core.payloads;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.wire.Message;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/**
 * Which payloads tasks still wait for, here and on other peers. A value stays with its maker until
 * its join fires, which may be long after it is the oldest in that peer's cache.
 */
final class Needs {
  private static final long LAPSE_MS = 15_000;
  private static final long REPEAT_MS = 4_000;
  private static final int HOLDERS_TOLD = 2;

  /** Of other peers' needs: in one member's word, and in all. */
  private static final int MAX_PER_OWNER = 1 << 15;

  private static final int MAX_HEARD = 1 << 20;

  private record Key(PeerId peer, Hash job) {}

  private record Word(List<Entry> entries, Clock.Timer lapse) {}

  private record Told(TransferMessage.Need need, long atMs) {}

  private final Env env;
  private final Members members;
  private final Cache cache;
  private final Map<Key, Word> words = new HashMap<>();
  private final Map<Hash, Map<PeerId, Told>> told = new HashMap<>();
  private final Map<OwnerId, Integer> heardByOwner = new HashMap<>();
  private int heard;

  Needs(Env env, Members members, Cache cache) {
    this.env = env;
    this.members = members;
    this.cache = cache;
  }

  void own(Hash job, Collection<Payload> payloads) {
    Interest interest = cache.interestOf(job);
    List<Entry> entries = new ArrayList<>();
    for (Payload payload : payloads) {
      Entry entry = cache.find(payload);
      if (entry != null || PayloadHash.isSound(payload)) {
        entries.add(entry != null ? entry : cache.named(payload, interest));
        cache.need(entries.getLast(), 1);
      }
    }
    Key key = new Key(env.self().peer(), job);
    Clock.Timer lapse =
        env.clock()
            .after(
                LAPSE_MS,
                () -> {
                  drop(key);
                  told.remove(job);
                });
    drop(key);
    words.put(key, new Word(entries, lapse));
  }

  /** It can only change which payloads go first when there is no room for all. */
  void hear(Identity from, TransferMessage.Need need) {
    Key key = new Key(from.peer(), Hash.from(need.getJobId()));
    OwnerId owner = from.owner();
    int before = words.containsKey(key) ? words.get(key).entries().size() : 0;
    int room =
        before + Math.min(MAX_HEARD - heard, MAX_PER_OWNER - heardByOwner.getOrDefault(owner, 0));
    List<Entry> entries =
        need.getPayloadsList().stream()
            .limit(room)
            .map(cache::find)
            .filter(entry -> entry != null && entry.here)
            .toList();
    entries.forEach(entry -> cache.need(entry, 1));
    count(owner, entries.size() - drop(key));
    if (!entries.isEmpty()) {
      words.put(
          key, new Word(entries, env.clock().after(LAPSE_MS, () -> count(owner, -drop(key)))));
    }
  }

  void tell(Hash job) {
    Word word = words.get(new Key(env.self().peer(), job));
    if (word == null) {
      return;
    }
    Map<PeerId, Told> before = told.getOrDefault(job, Map.of());
    Map<PeerId, TransferMessage.Need.Builder> byHolder = new LinkedHashMap<>();
    before.keySet().forEach(holder -> byHolder.put(holder, TransferMessage.Need.newBuilder()));
    for (Entry entry : word.entries()) {
      entry.holders.stream()
          .filter(members::isAlive)
          .limit(entry.here ? 0 : HOLDERS_TOLD)
          .map(holder -> byHolder.computeIfAbsent(holder, _ -> TransferMessage.Need.newBuilder()))
          .filter(need -> need.getPayloadsCount() < MAX_PER_OWNER)
          .forEach(need -> need.addPayloads(entry.payload));
    }
    long nowMs = env.clock().nowMs();
    Map<PeerId, Told> now = new LinkedHashMap<>();
    byHolder.forEach((holder, list) -> {
      TransferMessage.Need need = list.setJobId(job.bytes()).build();
      Told last = before.get(holder);
      if (last == null || !last.need().equals(need) || nowMs - last.atMs() >= REPEAT_MS) {
        last = new Told(need, nowMs);
        env.network()
            .send(
                holder,
                Message.newBuilder()
                    .setPayloads(TransferMessage.newBuilder().setNeed(need))
                    .build());
      }
      if (need.getPayloadsCount() > 0) {
        now.put(holder, last);
      }
    });
    told.put(job, now);
  }

  /** Says how many it named. */
  private int drop(Key key) {
    Word word = words.remove(key);
    if (word == null) {
      return 0;
    }
    word.lapse().cancel();
    word.entries().forEach(entry -> cache.need(entry, -1));
    return word.entries().size();
  }

  private void count(OwnerId owner, int change) {
    heard += change;
    heardByOwner.merge(owner, change, Integer::sum);
    heardByOwner.remove(owner, 0);
  }
}
