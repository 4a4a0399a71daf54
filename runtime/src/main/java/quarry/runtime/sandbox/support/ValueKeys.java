package quarry.runtime.sandbox.support;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys in which nothing hashes by identity. They collide in plain Java just as in a job. */
final class ValueKeys {
  private static final int MAX_PARTS = 256;

  private ValueKeys() {}

  static boolean include(Object key, int hashCode) {
    List<@Nullable Object> parts = new ArrayList<>();
    parts.add(key);
    for (int i = 0; i < parts.size(); i++) {
      Object part = parts.get(i);
      if (part == null || part instanceof Enum || Identity.isPlainValue(part)) {
        continue;
      }
      if (!hashesByItsParts(part)) {
        return false;
      }
      PerTaskObjects.partsOf(part).limit(MAX_PARTS).forEach(parts::add);
      if (parts.size() > MAX_PARTS) {
        return false;
      }
    }
    return !(key instanceof JobRecord) || hashCode != IdentityHashes.lastingCodeOf(key);
  }

  private static boolean hashesByItsParts(Object part) {
    return switch (part) {
      case Collection<?> _, Map<?, ?> _ -> !(part instanceof JobInstance) && Counts.of(part) > 0;
      case JobInstance own -> (own.quarry$word() & ~JobInstance.MAY_BE_FROZEN) == 0;
      case JobRecord _ -> !Shape.isLambda(part.getClass());
      default -> false;
    };
  }
}
