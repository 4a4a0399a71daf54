package quarry.runtime.sandbox.support;

import static quarry.runtime.sandbox.support.FrozenCollections.writing;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.ListIterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Wraps the views of a collection that is frozen, or that may still be. The JDK's own views write
 * to its fields directly, past any subclass. Generated code calls the {@code of} methods.
 */
@SuppressWarnings({"unchecked", "ReferenceEquality"})
public final class GuardedViews {
  private static final String TREE_KEYS = "java.util.TreeMap$KeySet";

  private GuardedViews() {}

  /** The JDK's view inside a guarded one, or else the object itself. */
  public static Object unwrap(Object object) {
    return object instanceof GuardedView view ? view.shown() : object;
  }

  public static Object of(Object view, Object root) {
    if (!needsGuard(view, root)) {
      return view;
    }
    // A tree's keys cast their map to the JDK's class, and their ranges ask the tree for that map.
    return view.getClass().getName().equals(TREE_KEYS)
            && JdkViews.inside(view) instanceof GuardedView range
        ? of(((NavigableMap<?, ?>) range.shown()).navigableKeySet(), root)
        : CollectionClasses.view(view, root);
  }

  public static Object ofEntries(Object entries, Object root) {
    return !needsGuard(entries, root)
        ? entries
        : entries instanceof SequencedSet
            ? new SequencedEntries((SequencedSet<Object>) entries, root)
            : new Entries((Set<Object>) entries, root);
  }

  public static Iterator<Object> of(Iterator<Object> iterator, Object root) {
    return iterator instanceof ListIterator<Object> both
        ? of(both, root)
        : needsGuard(iterator, root) ? new Elements(iterator, root, false) : iterator;
  }

  public static ListIterator<Object> of(ListIterator<Object> iterator, Object root) {
    return needsGuard(iterator, root)
        ? (ListIterator<Object>) CollectionClasses.view(iterator, root)
        : iterator;
  }

  /** The spliterator of a tree's range is also an iterator, whose {@code remove} works. */
  public static Spliterator<Object> of(Spliterator<Object> source, Object root) {
    return needsGuard(source, root) && source instanceof Iterator
        ? new Traversal(source, root, UnaryOperator.identity())
        : source;
  }

  /** For generated code: a map's values equal only themselves. */
  public static boolean equals(GuardedView view, @Nullable Object other) {
    return view == other || isSame(view, other) || view.shown().equals(other);
  }

  /**
   * Whether plain Java has one object for the two. Of the views that the JDK caches, only those of
   * the root are settled before tasks can race to make them, so no others count.
   */
  static boolean isSame(GuardedView view, @Nullable Object other) {
    Object shown = view.shown();
    return other instanceof GuardedView twin
        && twin.shown() == shown
        && (shown instanceof Map.Entry
            || (shown instanceof Collection && JdkViews.inside(shown) == view.root()));
  }

  /** What a job's override returned can write only through views that are guarded already. */
  private static boolean needsGuard(@Nullable Object view, Object root) {
    return (!(root instanceof Freezable collection)
            || collection.isFrozen$()
            || Initialisers.areRunning())
        && view != null
        && view.getClass().getClassLoader() == null;
  }

  /** An {@code EnumMap} copies its entries into arrays, where other maps put the live ones. */
  private static Object entry(Object entry, Object root) {
    return entry instanceof AbstractMap.SimpleEntry
        ? FrozenCollections.adopt(entry)
        : needsGuard(entry, root) && !(entry instanceof AbstractMap.SimpleImmutableEntry)
            ? new LiveEntry((Map.Entry<Object, Object>) entry, root)
            : entry;
  }

  private record Elements(Iterator<Object> shown, Object root, boolean areEntries)
      implements Iterator<Object>, GuardedView {
    @Override
    public boolean hasNext() {
      return shown.hasNext();
    }

    @Override
    public Object next() {
      return areEntries ? entry(shown.next(), root) : shown.next();
    }

    @Override
    public void remove() {
      writing(root);
      shown.remove();
    }
  }

  private record Traversal(Spliterator<Object> shown, Object root, UnaryOperator<Object> guard)
      implements Spliterator<Object>, GuardedView {
    @Override
    public boolean tryAdvance(Consumer<Object> action) {
      return shown.tryAdvance(element -> action.accept(guard.apply(element)));
    }

    @Override
    public void forEachRemaining(Consumer<Object> action) {
      shown.forEachRemaining(element -> action.accept(guard.apply(element)));
    }

    @Override
    public @Nullable Spliterator<Object> trySplit() {
      Spliterator<Object> prefix = shown.trySplit();
      return prefix == null ? null : new Traversal(prefix, root, guard);
    }

    @Override
    public long estimateSize() {
      return shown.estimateSize();
    }

    @Override
    public int characteristics() {
      return shown.characteristics();
    }

    @Override
    public Comparator<Object> getComparator() {
      return shown.getComparator();
    }
  }

  private record LiveEntry(Map.Entry<Object, Object> shown, Object root)
      implements Map.Entry<Object, Object>, GuardedView {
    @Override
    public Object getKey() {
      return shown.getKey();
    }

    @Override
    public Object getValue() {
      return shown.getValue();
    }

    @Override
    public Object setValue(Object value) {
      writing(root);
      return shown.setValue(value);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return shown.equals(other);
    }

    @Override
    public int hashCode() {
      return shown.hashCode();
    }

    @Override
    public String toString() {
      return shown.toString();
    }
  }

  /** Whatever it inherits goes through its iterator or its spliterator. */
  private static class Entries extends AbstractSet<Object> implements GuardedView {
    private final Set<Object> shown;
    private final Object root;

    Entries(Set<Object> shown, Object root) {
      this.shown = shown;
      this.root = root;
    }

    @Override
    public Set<Object> shown() {
      return shown;
    }

    @Override
    public Object root() {
      return root;
    }

    @Override
    public int size() {
      return shown.size();
    }

    @Override
    public boolean contains(Object entry) {
      return shown.contains(entry);
    }

    @Override
    public boolean remove(Object entry) {
      writing(root);
      return shown.remove(entry);
    }

    @Override
    public Iterator<Object> iterator() {
      return new Elements(shown.iterator(), root, true);
    }

    @Override
    public Spliterator<Object> spliterator() {
      return new Traversal(shown.spliterator(), root, entry -> entry(entry, root));
    }

    @Override
    public Object[] toArray() {
      return toArray(new Object[0]);
    }

    @Override
    public <T> T[] toArray(T[] array) {
      T[] entries = shown.toArray(array);
      for (int i = size() - 1; i >= 0; i--) {
        entries[i] = (T) entry(entries[i], root);
      }
      return entries;
    }
  }

  private static final class SequencedEntries extends Entries implements SequencedSet<Object> {
    SequencedEntries(SequencedSet<Object> shown, Object root) {
      super(shown, root);
    }

    @Override
    public SequencedSet<Object> shown() {
      return (SequencedSet<Object>) super.shown();
    }

    @Override
    public Object getFirst() {
      return entry(shown().getFirst(), root());
    }

    @Override
    public Object getLast() {
      return entry(shown().getLast(), root());
    }

    @Override
    public SequencedSet<Object> reversed() {
      return (SequencedSet<Object>) ofEntries(shown().reversed(), root());
    }
  }
}
