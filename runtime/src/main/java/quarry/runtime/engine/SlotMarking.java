package quarry.runtime.engine;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Holders;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.SlotMark;
import quarry.runtime.codec.Traits;
import quarry.wire.Vertex;

/**
 * Puts a {@link SlotMark} on each value that several nodes of one step wait for. A list of the mark
 * and the value does that, so it takes no task, and any join can make it.
 */
final class SlotMarking {
  /** A node waits for the value as its input with that index. */
  private record Use(Node node, int index) {}

  private final Planner planner;
  private final IdentityHashMap<Node, Holders.@Nullable Scope> scopes;
  private final Map<Node, List<Use>> uses = new LinkedHashMap<>();

  SlotMarking(Planner planner, IdentityHashMap<Node, Holders.@Nullable Scope> scopes) {
    this.planner = planner;
    this.scopes = scopes;
  }

  void mark(Node root, int depth) {
    findUses(root);
    uses.forEach((value, all) -> {
      int slot = planner.taskCodec.holders().addSlot(scopes.get(value));
      Parcel mark = SlotMark.of(depth, slot);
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
    List<Node> open = new ArrayList<>(List.of(root));
    IdentityHashMap<Node, Boolean> visited = new IdentityHashMap<>();
    while (!open.isEmpty()) {
      Node node = open.removeLast();
      for (int i = 0; i < node.inputs.length; i++) {
        if (!(node.inputs[i] instanceof Node input)) {
          continue;
        }
        if (visited.put(input, true) == null) {
          open.add(input);
        }
        if (input.shared && node.kind != Vertex.Kind.ANY && mayHoldObjects(input)) {
          uses.computeIfAbsent(input, _ -> new ArrayList<>()).add(new Use(node, i));
        }
      }
    }
  }

  private static boolean mayHoldObjects(Node node) {
    return node.kind != Vertex.Kind.ANY && !(node.resolved && Traits.hasNoIdentity(node.value));
  }
}
