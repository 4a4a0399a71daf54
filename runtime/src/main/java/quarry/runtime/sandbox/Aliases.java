package quarry.runtime.sandbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.WriteTarget.Source;
import quarry.runtime.sandbox.classes.JobClass;

/** Works out which objects each variable may hold, from rules on how they flow. */
final class Aliases {
  /** The keys of slots, besides the job's fields and the type parameters of functions. */
  enum Part {
    ELEMENTS,
    KEYS,

    /** What a view writes through to. */
    SHOWN
  }

  /** The code is too large to follow, or does what cannot be followed. */
  static final class Lost extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** All the objects that one instruction makes, or that come from one source. */
  final class Thing {
    /** Null if it is the JDK's, or not known. */
    final @Nullable JobClass type;

    /** Null if the code has made it. */
    final @Nullable Source source;

    private final Map<Object, Cell> slots = new HashMap<>();

    /** Puts into a slot what was there from the start. Null for a new object. */
    @Nullable BiConsumer<Object, Cell> filler;

    private Thing(@Nullable JobClass type, @Nullable Source source) {
      this.type = type;
      this.source = source;
    }

    Cell slot(Object key) {
      Cell slot = slots.get(key);
      if (slot == null) {
        Cell added = cell();
        slots.put(key, added);
        BiConsumer<Object, Cell> fills = filler;
        if (fills != null && key != Part.SHOWN) {
          later(() -> fills.accept(key, added));
        }
        return added;
      }
      return slot;
    }
  }

  /** A variable or a slot. */
  final class Cell {
    private final Set<Thing> things = new LinkedHashSet<>();
    private final List<Consumer<Thing>> rules = new ArrayList<>();
    private final Set<Cell> followers = new HashSet<>();

    void add(Thing thing) {
      if (things.add(thing)) {
        rules.forEach(rule -> later(() -> rule.accept(thing)));
      }
    }

    /** For those that it holds now or later. */
    void forEach(Consumer<Thing> rule) {
      rules.add(rule);
      things.forEach(thing -> later(() -> rule.accept(thing)));
    }

    void flowTo(Cell other) {
      if (followers.add(other)) {
        forEach(other::add);
      }
    }

    Cell load(Object key) {
      Cell loaded = cell();
      forEach(thing -> thing.slot(key).flowTo(loaded));
      return loaded;
    }

    void store(Object key, Cell value) {
      (key instanceof Part ? withShown() : this).forEach(thing -> value.flowTo(thing.slot(key)));
    }

    /** Its objects, and all that they are views of. */
    Cell withShown() {
      Cell all = cell();
      flowTo(all);
      all.forEach(thing -> thing.slot(Part.SHOWN).flowTo(all));
      return all;
    }
  }

  private final ArrayDeque<Runnable> open = new ArrayDeque<>();
  private final int maxSteps;

  /** The same on every peer. */
  int steps;

  Aliases(int maxSteps) {
    this.maxSteps = maxSteps;
  }

  Cell cell(Thing... things) {
    Cell cell = new Cell();
    for (Thing thing : things) {
      cell.add(thing);
    }
    return cell;
  }

  Thing thing(@Nullable JobClass type, @Nullable Source source) {
    return new Thing(type, source);
  }

  /** A shallow copy of any of those, but for the slots that are replaced. */
  Thing copyOf(Cell originals, Set<Object> replaced) {
    Thing copy = thing(null, null);
    copy.filler =
        (key, slot) -> {
          if (!replaced.contains(key)) {
            originals.load(key).flowTo(slot);
          }
        };
    return copy;
  }

  void later(Runnable work) {
    if (++steps > maxSteps) {
      throw new Lost();
    }
    open.add(work);
  }

  void solve() {
    while (!open.isEmpty()) {
      open.remove().run();
    }
  }
}
