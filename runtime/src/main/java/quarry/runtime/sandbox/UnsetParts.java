package quarry.runtime.sandbox;

import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.ScratchParts.Part;
import quarry.runtime.sandbox.StaticPlan.Slot;

/** Fails a task that uses one of the {@link ScratchParts} before it has set that itself. */
public final class UnsetParts {
  /** One part of what the initialisers made, and the field by which tasks set it. */
  sealed interface Unset {
    Object object();

    Slot slot();

    boolean precedesRoot();
  }

  /** A field of the object. */
  record Variable(Object object, Slot slot, Part part) implements Unset {
    @Override
    public boolean precedesRoot() {
      return part.precedesRoot();
    }
  }

  /** All that the object holds. It may be an element of a {@code table}. */
  record Contents(Object object, @Nullable Object table, Slot slot, boolean precedesRoot)
      implements Unset {}

  /** Each element of the array, which is that of a field or one of its rows. */
  record Elements(Object object, Object whole, Slot slot, Part part) implements Unset {
    @Override
    public boolean precedesRoot() {
      return part.precedesRoot();
    }
  }

  /** What a task has yet to set in one of its copies. */
  private static final class State {
    final Slot slot;
    final BitSet scratchFields = new BitSet();
    final BitSet unsetFields = new BitSet();
    boolean isUnset;
    int unsetElements;
    @Nullable State table;

    State(Slot slot) {
      this.slot = slot;
    }
  }

  private final OwnStatics own;
  private final IdentityHashMap<Object, State> states = new IdentityHashMap<>(0);
  private final IdentityHashMap<Unset, Unset> watched = new IdentityHashMap<>(0);

  /** How many fields and contents are yet to be set. */
  private int unset;

  UnsetParts(OwnStatics own) {
    this.own = own;
  }

  /** The task has got its copy of the part. Nothing is unset for the job's first task. */
  void watch(Unset part, IdentityHashMap<Object, Object> copies, boolean isFirstTask) {
    if (watched.put(part, part) != null || (isFirstTask && !part.precedesRoot())) {
      return;
    }
    switch (part) {
      case Variable variable -> {
        State state = stateOf(part.object(), part, copies);
        state.scratchFields.set(variable.part().number());
        state.unsetFields.set(variable.part().number());
        unset++;
      }
      case Contents contents -> {
        State state = stateOf(part.object(), part, copies);
        state.isUnset = true;
        unset++;
        if (contents.table() != null) {
          state.table = stateOf(contents.table(), part, copies);
          state.table.unsetElements++;
        }
      }
      case Elements elements -> {
        stateOf(elements.whole(), part, copies);
        own.elements.watch(copies.get(part.object()), part.slot());
      }
    }
  }

  private State stateOf(Object original, Unset part, IdentityHashMap<Object, Object> copies) {
    return states.computeIfAbsent(
        Objects.requireNonNull(copies.get(original)), _ -> new State(part.slot()));
  }

  /** For rewritten code: precedes an assignment to the scratch field with that number. */
  public static void assigning(@Nullable Object holder, int field) {
    UnsetParts parts = ifAnyMatter();
    State state = parts == null ? null : parts.states.get(holder);
    if (parts != null && state != null && state.scratchFields.get(field)) {
      parts.refuseInAMiss(state);
      parts.unset -= state.unsetFields.get(field) ? 1 : 0;
      state.unsetFields.clear(field);
    }
  }

  /** For rewritten code: precedes a read of it. */
  public static void reading(@Nullable Object holder, int field, String id) {
    UnsetParts parts = ifAnyMatter();
    State state = parts == null ? null : parts.states.get(holder);
    if (parts != null && state != null && state.scratchFields.get(field)) {
      parts.refuseInAMiss(state);
      if (state.unsetFields.get(field)) {
        throw unsetHere(id + " of an object in ", state);
      }
    }
  }

  /** For rewritten code: the task has got hold of an object, and not just to clear or fill it. */
  public static void using(@Nullable Object object) {
    UnsetParts parts = ifAnyMatter();
    State state = parts == null ? null : parts.states.get(object);
    if (parts != null && state != null && state.scratchFields.isEmpty()) {
      parts.refuseInAMiss(state);
      if (state.isUnset || state.unsetElements > 0) {
        throw unsetHere("a part of ", state);
      }
    }
  }

  void wasReset(Object copy) {
    State state = states.get(copy);
    if (state != null) {
      refuseInAMiss(state);
      if (state.isUnset) {
        state.isUnset = false;
        unset--;
        if (state.table != null) {
          state.table.unsetElements--;
        }
      }
    }
  }

  private static StepStopped unsetHere(String what, State state) {
    return Guards.forbiddenHere(
        "reads "
            + what
            + state.slot.field().id()
            + " before this task has set it, as "
            + state.slot.changedAt()
            + " may"
            + OwnStatics.ADVICE);
  }

  private void refuseInAMiss(State state) {
    if (own.misses.depth > 0) {
      own.blameMissFor(state.slot);
    }
  }

  private static @Nullable UnsetParts ifAnyMatter() {
    OwnStatics own = Meter.current().own;
    return own != null && (own.parts.unset > 0 || own.misses.depth > 0) ? own.parts : null;
  }
}
