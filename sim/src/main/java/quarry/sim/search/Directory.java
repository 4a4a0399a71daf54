package quarry.sim.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.sim.world.Machine;

/**
 * A member list that never changes. The dead stay on it and newcomers never reach it, so the search
 * for work gets no help from gossip.
 */
final class Directory {
  private static final int NEIGHBOURS = 6;

  private final List<Member> all;
  private final Map<PeerId, Member> byPeer = new HashMap<>();
  private final NavigableMap<Hash, Member> ring = new TreeMap<>();

  Directory(List<Machine> machines) {
    all = machines.stream().map(Machine::member).toList();
    for (Member member : all) {
      byPeer.put(member.peer(), member);
      ring.put(member.owner().key(), member);
    }
  }

  boolean lists(PeerId peer) {
    return byPeer.containsKey(peer);
  }

  Members seenFrom(Machine machine, RandomGenerator random) {
    return new View(machine, random);
  }

  private final class View implements Members {
    private final Machine self;
    private final RandomGenerator random;
    private final List<PeerId> neighbours;

    View(Machine self, RandomGenerator random) {
      this.self = self;
      this.random = random;
      neighbours = sample(NEIGHBOURS, _ -> true).stream().map(Member::peer).toList();
    }

    @Override
    public @Nullable Member find(PeerId peer) {
      return byPeer.get(peer);
    }

    @Override
    public boolean isAlive(PeerId peer) {
      return lists(peer);
    }

    @Override
    public int size() {
      return all.size();
    }

    @Override
    public List<Member> all() {
      return all;
    }

    @Override
    public List<String> campuses() {
      return all.stream().map(member -> member.identity().campus()).distinct().sorted().toList();
    }

    @Override
    public List<Member> sample(int count, Predicate<Member> wanted) {
      Set<Integer> drawn = new LinkedHashSet<>();
      List<Member> found = new ArrayList<>();
      while (found.size() < count && drawn.size() < all.size()) {
        int index = random.nextInt(all.size());
        if (drawn.add(index) && index != self.index() && wanted.test(all.get(index))) {
          found.add(all.get(index));
        }
      }
      return found;
    }

    @Override
    public List<Member> closest(Hash key, int count, Predicate<Member> wanted) {
      List<Member> found = new ArrayList<>();
      for (var arc : Stream.of(ring.tailMap(key, true), ring.headMap(key, false)).toList()) {
        for (var members = arc.values().iterator(); found.size() < count && members.hasNext(); ) {
          Member member = members.next();
          if (wanted.test(member)) {
            found.add(member);
          }
        }
      }
      return found;
    }

    @Override
    public List<Member> closestAcrossCampuses(Hash key, int count, Predicate<Member> wanted) {
      throw new UnsupportedOperationException("the search for work ignores campuses");
    }

    @Override
    public List<Member> surest(Hash key, int count) {
      throw new UnsupportedOperationException("the search for work has no keepers");
    }

    @Override
    public List<Member> nearest(Hash key, int count, long sinceMs, Predicate<Member> wanted) {
      throw new UnsupportedOperationException("the search for work has no checks");
    }

    @Override
    public int sizeOf(String campus) {
      return (int) all.stream().filter(member -> member.identity().campus().equals(campus)).count();
    }

    @Override
    public List<PeerId> neighbours() {
      return neighbours;
    }
  }
}
