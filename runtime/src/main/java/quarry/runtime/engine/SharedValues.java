package quarry.runtime.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Holders;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.SlotMark;
import quarry.wire.Vertex;

/**
 * Puts a {@link SlotMark} on each value that several nodes of one step wait for. A list of the mark
 * and the value does that, so it takes no task, and any join can make it.
 */
final class SharedValues {
  /** A node waits for the value as its input with that index. */
  private record Use(Node node, int index, int reader) {}

  private final Planner planner;
  private final IdentityHashMap<Node, Holders.@Nullable Scope> scopes;
  private final Map<Node, List<Use>> uses = new LinkedHashMap<>();

  SharedValues(Planner planner, IdentityHashMap<Node, Holders.@Nullable Scope> scopes) {
    this.planner = planner;
    this.scopes = scopes;
  }

  void mark(Node root, int depth) {
    findUses(root);
    uses.forEach((value, all) -> {
      int slot = planner.baggage.holders.addSlot(scopes.get(value));
      // Any number may wait for a gate.
      List<Integer> readers =
          all.stream()
              .flatMap(use ->
                  Collections.nCopies(use.reader == SlotMark.ANY_READER ? 2 : 1, use.reader)
                      .stream())
              .toList();
      Parcel mark = SlotMark.of(depth, slot, readers);
      planner.add(mark.size() + 2L * Planner.VERTEX_BYTES);
      Node marked =
          new Node(Vertex.Kind.ALL, new Object[] {Node.done(mark, mark.size()), value}, depth);
      marked.marks = true;
      marked.woven = value.woven;
      for (Use use : all) {
        // A `first` looks at the value itself, so there the mark must have become labels.
        use.node.inputs[use.index] =
            use.node.kind == Vertex.Kind.FIRST ? planner.then(marked, Body.SETTLE) : marked;
      }
    });
  }

  private void findUses(Node root) {
    // Each node that is yet to be visited, with the continuation that takes its inputs as a pair.
    record Visit(Node node, @Nullable Node taker) {}
    List<Visit> open = new ArrayList<>(List.of(new Visit(root, null)));
    IdentityHashMap<Node, Boolean> visited = new IdentityHashMap<>();
    while (!open.isEmpty()) {
      Visit visit = open.removeLast();
      Node node = visit.node;
      for (int i = 0; i < node.inputs.length; i++) {
        if (!(node.inputs[i] instanceof Node input)) {
          continue;
        }
        if (visited.put(input, true) == null) {
          open.add(new Visit(input, node.use == Body.RESUME_TWO ? node : null));
        }
        if (input.shared && node.kind != Vertex.Kind.ANY && mayHoldObjects(input)) {
          Node taker = node.use == Body.RESUME ? node : visit.taker;
          uses.computeIfAbsent(input, _ -> new ArrayList<>())
              .add(new Use(node, i, taker == null ? SlotMark.ANY_READER : readerOf(taker, i)));
        }
      }
    }
  }

  private static boolean mayHoldObjects(Node node) {
    return node.kind != Vertex.Kind.ANY && !(node.resolved && Codec.hasNoIdentity(node.value));
  }

  private int readerOf(Node then, int parameter) {
    Object code = then.inputs[1];
    Class<?> type = code instanceof Body body ? body.parcel().type : code.getClass();
    return SlotMark.reader(planner.codec.indexOf(type), parameter);
  }
}
