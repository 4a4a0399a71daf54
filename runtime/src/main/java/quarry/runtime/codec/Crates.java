package quarry.runtime.codec;

import java.lang.ref.SoftReference;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Identity;

/**
 * The elements of a task's large collection, if none of them can change, are encoded by themselves
 * as an array of bytes: a crate. Like any {@link Bulk} that is hashed once and kept by the worker,
 * and so are the elements once they are decoded. Each task gets a collection of its own around
 * them. One run uses this.
 */
final class Crates {
  static final int MIN_ELEMENTS = 256;

  /** A collection's elements when it arrived or was packed. Null stands for no crate. */
  private record Known(List<@Nullable Object> elements, @Nullable Bulk crate, boolean packed) {}

  private final IdentityHashMap<Object, Known> known = new IdentityHashMap<>();
  private final Set<Bulk> opened = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Whether the latest crate had been packed by this run before. */
  boolean repeated;

  /** Null if {@code encoder} gives null, since some element can change. */
  @Nullable Bulk pack(
      Object collection, List<@Nullable Object> elements, Supplier<byte @Nullable []> encoder) {
    Known last = known.get(collection);
    boolean same = last != null && areSame(last.elements, elements);
    repeated = same && last != null && last.packed;
    Bulk crate = same && last != null ? last.crate : crateOf(encoder.get());
    known.put(collection, new Known(elements, crate, true));
    return crate;
  }

  private static @Nullable Bulk crateOf(byte @Nullable [] bytes) {
    return bytes == null ? null : Bulk.of(bytes);
  }

  /** A run that is given one crate twice must get other objects, as it would from two. */
  List<@Nullable Object> open(Bulk crate, Supplier<List<@Nullable Object>> decoder) {
    if (!opened.add(crate)) {
      return decoder.get();
    }
    List<@Nullable Object> elements = crate.decoded.get();
    if (elements == null) {
      elements = decoder.get();
      crate.decoded = new SoftReference<>(elements);
    }
    return elements;
  }

  /** Nothing changes the list. */
  void arrived(Object collection, List<@Nullable Object> elements, Bulk crate) {
    known.put(collection, new Known(elements, crate, false));
  }

  private static boolean areSame(List<@Nullable Object> these, List<@Nullable Object> those) {
    boolean same = these.size() == those.size();
    for (int i = 0; same && i < these.size(); i++) {
      same = Identity.same(these.get(i), those.get(i));
    }
    return same;
  }
}
