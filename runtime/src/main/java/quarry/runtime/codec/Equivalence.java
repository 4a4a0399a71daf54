package quarry.runtime.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Identity;

/**
 * Tells whether one object may stand for another, without running any of the job's code. Equal
 * records may, in a job that has no {@code ==} for them.
 *
 * @param byIdentity whether the job has one
 */
record Equivalence(boolean byIdentity) {
  private static final int HASHED_LEVELS = 3;

  /** Two objects, by their identities. */
  private record Pair(Object a, Object b) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Pair pair && pair.a == a && pair.b == b;
    }

    @Override
    public int hashCode() {
      return 31 * System.identityHashCode(a) + System.identityHashCode(b);
    }
  }

  boolean inOrder(List<@Nullable Object> these, List<@Nullable Object> those) {
    boolean alike = these.size() == those.size();
    for (int i = 0; alike && i < these.size(); i++) {
      alike = test(these.get(i), those.get(i));
    }
    return alike;
  }

  /** The same in any order, for groups of so many: a map has two. */
  boolean inAnyOrder(List<@Nullable Object> these, List<@Nullable Object> those, int each) {
    Map<Integer, List<List<@Nullable Object>>> unmatched = new HashMap<>();
    for (int i = 0; i < these.size(); i += each) {
      unmatched
          .computeIfAbsent(hash(these.get(i)), _ -> new ArrayList<>())
          .add(these.subList(i, i + each));
    }
    for (int i = 0; i < those.size(); i += each) {
      List<List<@Nullable Object>> rivals = unmatched.getOrDefault(hash(those.get(i)), List.of());
      int match = rivals.size() - 1;
      while (match >= 0 && !inOrder(rivals.get(match), those.subList(i, i + each))) {
        match--;
      }
      if (match < 0) {
        return false;
      }
      rivals.remove(match);
    }
    return these.size() == those.size();
  }

  boolean test(@Nullable Object first, @Nullable Object second) {
    if (Identity.same(first, second)) {
      return true;
    }
    Set<Pair> seen = new HashSet<>();
    List<@Nullable Object> these = new ArrayList<>();
    List<@Nullable Object> those = new ArrayList<>();
    these.add(first);
    those.add(second);
    while (!these.isEmpty() && these.size() == those.size()) {
      Object a = these.removeLast();
      Object b = those.removeLast();
      if (Identity.same(a, b)) {
        continue;
      }
      if (byIdentity || a == null || b == null || !isOnlyContents(a) || !isOfOneKind(a, b)) {
        return false;
      } else if (isAtom(a)) {
        if (!a.equals(b)) {
          return false;
        }
      } else if (seen.add(new Pair(a, b))) {
        Reachable.addParts(a, these);
        Reachable.addParts(b, those);
      }
    }
    return these.size() == those.size();
  }

  /** It is the same for all that are alike, and may differ between machines. */
  private static int hash(@Nullable Object object) {
    return hash(object, HASHED_LEVELS);
  }

  private static int hash(@Nullable Object object, int levels) {
    if (object == null || object instanceof Identity.Single) {
      return 0;
    } else if (isAtom(object)) {
      return object.hashCode();
    } else if (!isOnlyContents(object)) {
      return System.identityHashCode(object);
    }
    List<@Nullable Object> parts = new ArrayList<>();
    if (levels > 0) {
      Reachable.addParts(object, parts);
    }
    int hash = 1;
    for (Object part : parts) {
      hash = 0x9E3779B1 * hash + hash(part, levels - 1);
    }
    return hash;
  }

  private static boolean isOfOneKind(Object a, Object b) {
    return a.getClass() == b.getClass() && Kinds.of(a) == Kinds.of(b);
  }

  private static boolean isAtom(Object object) {
    return Traits.boxBytes(object) > 0
        || object instanceof String
        || Times.includes(object.getClass())
        || object.getClass() == BigInteger.class
        || object.getClass() == BigDecimal.class
        || object instanceof OptionalInt
        || object instanceof OptionalLong
        || object instanceof OptionalDouble;
  }

  private static boolean isOnlyContents(Object object) {
    boolean travels =
        isAtom(object)
            || object instanceof Record
            || object instanceof Optional
            || (!(object instanceof Enum) && Kinds.of(object) != null);
    return travels && !Traits.isWritable(object) && !Traits.equalsOnlyItself(object);
  }
}
