package quarry.core.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.wire.Part;

/**
 * The peers that ask here on one topic, and whom each is told of: mostly of its own campus. The
 * first few of each campus are its {@linkplain RemoteFetchPolicy importers}, and hear of all the
 * other ones.
 */
final class Swarm {
  static final int MAX_NAMED = 8;

  /** Fewer askers are served side by side, with no receipts. */
  private static final int MIN_SIZE = 4;

  private static final int IMPORTERS = 4;
  private static final int SAMPLE = 16;
  private static final int MAX_CAMPUSES = 64;
  private static final int REMEMBERED_ASKERS = 64;
  private static final int REMEMBERED_PARTS = 256;

  /** An asker is told of others again after so long, as those may have left. */
  private static final long NAME_AGAIN_MS = 3000;

  /** A peer that waits to hear what this one has stored. */
  record Poll(Identity by, int seen) {}

  private record Served(PeerId to, boolean isHidden, long atMs) {}

  /** Some askers: the first ones, and then a random sample. */
  private static final class Sample {
    final List<PeerId> peers = new ArrayList<>(2);
    int offered;

    void offer(PeerId peer, RandomGenerator random) {
      if (peers.contains(peer)) {
        return;
      } else if (peers.size() < SAMPLE) {
        peers.add(peer);
        return;
      }
      // The odds stay above a floor, so that those who have left are replaced in time.
      int place = IMPORTERS + random.nextInt(SAMPLE + Math.min(++offered, 16 * SAMPLE));
      if (place < SAMPLE) {
        peers.set(place, peer);
      }
    }

    List<PeerId> importers() {
      return peers.subList(0, Math.min(IMPORTERS, peers.size()));
    }
  }

  private final RandomGenerator random;
  private final Lru<String, Sample> campuses = new Lru<>(MAX_CAMPUSES);

  /** Those that cannot be dialled. */
  private final Sample hidden = new Sample();

  private final Lru<PeerId, Long> namesDueMs = new Lru<>(REMEMBERED_ASKERS);
  private final Map<PeerId, Poll> polls = new LinkedHashMap<>();
  private final Lru<Integer, Served> lastServed = new Lru<>(REMEMBERED_PARTS);
  private final long begunMs;
  long askedMs;

  Swarm(RandomGenerator random, long nowMs) {
    begunMs = nowMs;
    this.random = random;
  }

  void note(Identity asker, boolean isHidden, long nowMs) {
    askedMs = nowMs;
    if (namesDueMs.putIfAbsent(asker.peer(), nowMs) == null) {
      (isHidden ? hidden : campusOf(asker)).offer(asker.peer(), random);
    }
  }

  boolean isLarge() {
    return namesDueMs.size() >= MIN_SIZE;
  }

  boolean isImporter(Identity asker) {
    return campusOf(asker).importers().contains(asker.peer());
  }

  void hold(Poll poll) {
    if (polls.size() < REMEMBERED_ASKERS) {
      polls.put(poll.by().peer(), poll);
    }
  }

  List<Poll> takePolls() {
    List<Poll> held = List.copyOf(polls.values());
    polls.clear();
    return held;
  }

  void served(Part part, PeerId to, boolean isHidden, long nowMs) {
    lastServed.put(Wanted.shortName(part), new Served(to, isHidden, nowMs));
  }

  boolean wasServedSince(Part part, long sinceMs) {
    Served last = lastServed.get(Wanted.shortName(part));
    return last != null && last.atMs >= sinceMs;
  }

  /** Who was last sent that part, if that peer can be dialled. The part must be here. */
  Optional<PeerId> lastReceiverOf(Part part) {
    return Optional.ofNullable(lastServed.get(Wanted.shortName(part)))
        .filter(it -> !it.isHidden)
        .map(Served::to);
  }

  List<PeerId> namesFor(Identity asker, boolean imports, long nowMs) {
    List<PeerId> names = new ArrayList<>();
    if (namesDueMs.size() < 2 || nowMs < namesDueMs.getOrDefault(asker.peer(), nowMs)) {
      return names;
    }
    namesDueMs.replace(asker.peer(), nowMs + Math.min(NAME_AGAIN_MS, nowMs - begunMs));
    Sample own = campusOf(asker);
    draw(imports ? own.importers() : own.peers, asker, MAX_NAMED / 2, names);
    List<PeerId> far = new ArrayList<>();
    for (Sample other : campuses.values()) {
      if (!other.equals(own)) {
        far.addAll(imports ? other.importers() : other.peers);
      }
    }
    draw(far, asker, imports ? MAX_NAMED - 1 : MAX_NAMED / 2 + 1, names);
    draw(hidden.peers, asker, 2, names);
    return names;
  }

  private void draw(List<PeerId> from, Identity asker, int upTo, List<PeerId> names) {
    if (names.size() < upTo) {
      List<PeerId> others = new ArrayList<>(from);
      others.remove(asker.peer());
      Collections.shuffle(others, random);
      names.addAll(others.subList(0, Math.min(others.size(), upTo - names.size())));
    }
  }

  private Sample campusOf(Identity asker) {
    return campuses.computeIfAbsent(asker.campus(), _ -> new Sample());
  }
}
