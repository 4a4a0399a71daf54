package quarry.core.members;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of listings: a 16-way trie over their positions. Each node sums up what is below
 * it, which serves comparison (the digest), random draws (the counts) and searches (the masks).
 */
final class Roster {
  static final int WAYS = 16;
  static final int MAX_DEPTH = 15;
  static final Roster EMPTY = new Roster(new Listing[0]);

  private static final int LEAF_SIZE = 16;
  private static final Comparator<Listing> ORDER =
      Comparator.<Listing, Long>comparing(l -> l.position, Long::compareUnsigned)
          .thenComparingInt(l -> l.tag);

  /** Is shown live listings in order of distance, and may narrow its search as it goes. */
  interface Search {
    Tier tier();

    /** The bits of the campuses that still matter, or 0 to stop. */
    long campuses();

    void offer(Listing listing);
  }

  final long digest;
  final int size;
  final int live;
  final int liveOwners;

  /** Those that have said goodbye, for a while or for good. */
  final int leavers;

  private final int registrarOwners;
  private final int onDutyOwners;
  private final int steadyOwners;
  private final int alwaysOnOwners;

  /** Campus bits of live peers. In a branch they may include those of peers that have gone. */
  private final long steadyCampuses;

  private final long alwaysOnCampuses;
  private final long casualCampuses;
  private final long onDutyCampuses;
  private final Roster @Nullable [] children;
  private final Listing[] listings;

  /** The listings' tags, side by side, so that a look-up touches only the one that it finds. */
  private final int[] tags;

  private Roster(Listing[] sorted) {
    long sum = 0;
    long alwaysOn = 0;
    long steady = 0;
    long casual = 0;
    long onDuty = 0;
    int alive = 0;
    int left = 0;
    for (Listing listing : sorted) {
      sum += listing.fingerprint;
      left += listing.kind == Listing.Kind.LEFT || listing.kind == Listing.Kind.GONE ? 1 : 0;
      if (listing.alive) {
        alive++;
        alwaysOn |= listing.tier == Tier.ALWAYS_ON ? listing.campusBit : 0;
        steady |= Tier.STEADY.includes(listing.tier) ? listing.campusBit : 0;
        onDuty |= listing.onDuty ? listing.campusBit : 0;
        casual |= listing.tier == Tier.CASUAL ? listing.campusBit : 0;
      }
    }
    digest = sum;
    size = sorted.length;
    live = alive;
    leavers = left;
    liveOwners = countOwners(Group.LIVE, sorted, sorted.length);
    registrarOwners = countOwners(Group.REGISTRARS, sorted, sorted.length);
    onDutyOwners = countOwners(Group.ON_DUTY, sorted, sorted.length);
    steadyOwners = countOwners(Group.STEADY, sorted, sorted.length);
    alwaysOnOwners = countOwners(Group.ALWAYS_ON, sorted, sorted.length);
    alwaysOnCampuses = alwaysOn;
    steadyCampuses = steady;
    casualCampuses = casual;
    onDutyCampuses = onDuty;
    children = null;
    listings = sorted;
    tags = new int[sorted.length];
    Arrays.setAll(tags, i -> sorted[i].tag);
  }

  /** A branch that has the sums of {@code base}, with one child's exchanged for another's. */
  private Roster(Roster base, Roster[] children, Roster removed, Roster added) {
    digest = base.digest - removed.digest + added.digest;
    size = base.size - removed.size + added.size;
    live = base.live - removed.live + added.live;
    leavers = base.leavers - removed.leavers + added.leavers;
    liveOwners = base.liveOwners - removed.liveOwners + added.liveOwners;
    registrarOwners = base.registrarOwners - removed.registrarOwners + added.registrarOwners;
    onDutyOwners = base.onDutyOwners - removed.onDutyOwners + added.onDutyOwners;
    steadyOwners = base.steadyOwners - removed.steadyOwners + added.steadyOwners;
    alwaysOnOwners = base.alwaysOnOwners - removed.alwaysOnOwners + added.alwaysOnOwners;
    alwaysOnCampuses = base.alwaysOnCampuses | added.alwaysOnCampuses;
    steadyCampuses = base.steadyCampuses | added.steadyCampuses;
    casualCampuses = base.casualCampuses | added.casualCampuses;
    onDutyCampuses = base.onDutyCampuses | added.onDutyCampuses;
    this.children = children;
    listings = EMPTY.listings;
    tags = EMPTY.tags;
  }

  private static int countOwners(Group group, Listing[] sorted, int end) {
    int owners = 0;
    Listing last = null;
    for (int i = 0; i < end; i++) {
      if (group.has(sorted[i])) {
        owners += last == null || last.position != sorted[i].position ? 1 : 0;
        last = sorted[i];
      }
    }
    return owners;
  }

  static int digit(long position, int depth) {
    return (int) (position >>> (60 - 4 * depth)) & (WAYS - 1);
  }

  static long extend(long prefix, int depth, int digit) {
    return prefix | (long) digit << (60 - 4 * depth);
  }

  @Nullable Listing get(long position, int tag) {
    Roster leaf = leafOf(position);
    for (int i = 0; i < leaf.tags.length; i++) {
      if (leaf.tags[i] == tag && leaf.listings[i].position == position) {
        return leaf.listings[i];
      }
    }
    return null;
  }

  List<Listing> machinesAt(long position) {
    return Arrays.stream(leafOf(position).listings).filter(l -> l.position == position).toList();
  }

  private Roster leafOf(long position) {
    Roster node = this;
    for (int depth = 0; node.children != null; depth++) {
      node = node.children[digit(position, depth)];
    }
    return node;
  }

  /** Takes out {@code old} and puts in {@code fresh}, which both stand at {@code position}. */
  Roster replace(long position, @Nullable Listing old, @Nullable Listing fresh, Rosters shared) {
    long change = (fresh == null ? 0 : fresh.fingerprint) - (old == null ? 0 : old.fingerprint);
    return replace(0, position, old, fresh, change, shared);
  }

  private Roster replace(
      int depth,
      long position,
      @Nullable Listing old,
      @Nullable Listing fresh,
      long digestChange,
      Rosters shared) {
    Roster result = shared.node(depth, digest + digestChange);
    if (result != null) {
      return result;
    }
    if (children == null) {
      List<Listing> changed = new ArrayList<>(Arrays.asList(listings));
      changed.remove(old);
      if (fresh != null) {
        changed.add(-1 - Collections.binarySearch(changed, fresh, ORDER), fresh);
      }
      result = of(depth, changed);
    } else {
      int digit = digit(position, depth);
      Roster[] copy = children.clone();
      copy[digit] = children[digit].replace(depth + 1, position, old, fresh, digestChange, shared);
      result = new Roster(this, copy, children[digit], copy[digit]);
    }
    shared.share(depth, result);
    return result;
  }

  private static Roster of(int depth, List<Listing> sorted) {
    Roster leaf = sorted.isEmpty() ? EMPTY : new Roster(sorted.toArray(Listing[]::new));
    if (sorted.size() <= LEAF_SIZE
        || depth == MAX_DEPTH
        || sorted.getFirst().position == sorted.getLast().position) {
      return leaf;
    }
    Roster[] children = new Roster[WAYS];
    Arrays.setAll(
        children,
        way ->
            of(depth + 1, sorted.stream().filter(l -> digit(l.position, depth) == way).toList()));
    return new Roster(leaf, children, EMPTY, EMPTY);
  }

  /** The listings whose positions share their first {@code depth} digits with the prefix. */
  Roster range(int depth, long prefix) {
    Roster node = this;
    for (int level = 0; level < depth; level++) {
      if (node.children == null) {
        return new Roster(
            Arrays.stream(node.listings)
                .filter(l -> Long.numberOfLeadingZeros(l.position ^ prefix) >= 4 * depth)
                .toArray(Listing[]::new));
      }
      node = node.children[digit(prefix, level)];
    }
    return node;
  }

  boolean isLeaf() {
    return children == null;
  }

  void forEach(Consumer<Listing> action) {
    if (children == null) {
      Arrays.asList(listings).forEach(action);
    } else {
      for (Roster child : children) {
        child.forEach(action);
      }
    }
  }

  /** How many owners have a machine in the group. */
  int owners(Group group) {
    return switch (group) {
      case LIVE -> liveOwners;
      case REGISTRARS -> registrarOwners;
      case ON_DUTY -> onDutyOwners;
      case STEADY -> steadyOwners;
      case ALWAYS_ON -> alwaysOnOwners;
    };
  }

  /** How many of the group's owners stand before the position. */
  int ownersBefore(Group group, long position) {
    int count = 0;
    Roster node = this;
    for (int depth = 0; node.children != null; depth++) {
      int digit = digit(position, depth);
      for (int way = 0; way < digit; way++) {
        count += node.children[way].owners(group);
      }
      node = node.children[digit];
    }
    int end = 0;
    while (end < node.size && Long.compareUnsigned(node.listings[end].position, position) < 0) {
      end++;
    }
    return count + countOwners(group, node.listings, end);
  }

  /** The group's machines of the owner that comes at this index among those who have any. */
  List<Listing> owner(Group group, int index) {
    int left = index;
    if (children != null) {
      int way = 0;
      while (left >= children[way].owners(group)) {
        left -= children[way++].owners(group);
      }
      return children[way].owner(group, left);
    }
    List<Listing> machines = new ArrayList<>(1);
    for (Listing listing : listings) {
      if (group.has(listing)) {
        if (!machines.isEmpty() && machines.getFirst().position != listing.position) {
          if (left-- == 0) {
            break;
          }
          machines.clear();
        }
        machines.add(listing);
      }
    }
    return machines;
  }

  /** The listing at this index among the live ones, or among the others. */
  Listing at(int index, boolean alive) {
    int left = index;
    if (children != null) {
      for (Roster child : children) {
        int count = alive ? child.live : child.size - child.live;
        if (left < count) {
          return child.at(left, alive);
        }
        left -= count;
      }
    }
    for (Listing listing : listings) {
      if (listing.alive == alive && left-- == 0) {
        return listing;
      }
    }
    throw new IndexOutOfBoundsException(index);
  }

  /** How many live listings come before this one or are it. */
  int liveUpTo(Listing last) {
    int count = 0;
    Roster node = this;
    for (int depth = 0; node.children != null; depth++) {
      int digit = digit(last.position, depth);
      for (int way = 0; way < digit; way++) {
        count += node.children[way].live;
      }
      node = node.children[digit];
    }
    for (Listing listing : node.listings) {
      count += listing.alive && ORDER.compare(listing, last) <= 0 ? 1 : 0;
    }
    return count;
  }

  private long campusesOf(Tier tier) {
    return switch (tier) {
      case ALWAYS_ON -> alwaysOnCampuses;
      case STEADY -> steadyCampuses;
      case CASUAL -> casualCampuses;
      case ON_DUTY -> onDutyCampuses;
    };
  }

  /** Distance is exclusive-or: of positions, and within one owner of tags. */
  void search(int depth, long position, int tag, Search search) {
    if (live == 0 || (campusesOf(search.tier()) & search.campuses()) == 0) {
      return;
    }
    if (children != null) {
      for (int distance = 0; distance < WAYS; distance++) {
        children[digit(position, depth) ^ distance].search(depth + 1, position, tag, search);
      }
      return;
    }
    Listing[] byDistance = listings.clone();
    Arrays.sort(
        byDistance,
        (a, b) ->
            a.position == b.position
                ? Integer.compare(a.tag ^ tag, b.tag ^ tag)
                : Long.compareUnsigned(a.position ^ position, b.position ^ position));
    for (Listing listing : byDistance) {
      if (listing.alive
          && (listing.campusBit & search.campuses()) != 0
          && search.tier().has(listing)) {
        search.offer(listing);
      }
    }
  }
}
