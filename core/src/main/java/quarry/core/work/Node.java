package quarry.core.work;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Cores;
import quarry.core.facts.Question;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Outcome;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** One task in this peer's part of a job. It is state alone: {@link Tree} moves it along. */
final class Node {
  enum State {
    /** Not placed yet, or between two places. */
    NEW,
    READY,
    RUNNING,
    LENT,
    /** Its homes and earlier holders are being asked what they have. */
    RECOVERING,
    /** It brought a worker down, and waits to be tried again. */
    HELD,
    /** It has spawned, and waits for its children. */
    OPEN,
    /** It has an outcome: certified, found here, or hinted by a thief. */
    DONE,
    DROPPED
  }

  final Hash id;
  final Task task;
  final Vertex.Kind kind;
  final int vertex;

  /** Orders nodes of equal depth by birth. */
  final long serial;

  final long bornMs;
  Holding holding;
  @Nullable Node parent;
  private State state = State.NEW;

  /** Whether its certificate is needed. If not, its outcome is only a hint so far. */
  boolean wanted;

  /** What is known of tasks below it is here, so its step must run here. */
  boolean pinned;

  /** Its thief was lost, and whoever runs it next must first read its homes. */
  boolean unread;

  /** The cost of the small children that wait to be folded into its plan. */
  long crumbMicros;

  /** An elder sibling may yet make it needless. */
  boolean speculative;

  int troubles;
  String trouble = "";
  long heldSinceMs;
  Cores.@Nullable Run step;
  long stepStartedMs;
  long fuel;
  long cpuMicros;
  boolean vouched;

  @Nullable Branches branches;
  @Nullable Fact certifiedSpawn;
  @Nullable Outcome outcome;

  /** The outcome that the parent's join was given, which a certificate may yet overturn. */
  @Nullable Outcome told;

  /** Who hinted at the outcome that the parent was given, if anyone did. */
  @Nullable PeerId hinter;

  /** Set while the outcome is this peer's own, and rests on nothing uncertified from elsewhere. */
  @Nullable Plan plan;

  /** A smaller graph for it, whose check is under way. */
  @Nullable Rewrite rewrite;

  @Nullable Question question;
  @Nullable Fact certificate;
  @Nullable Lending lending;

  Node(Holding holding, @Nullable Node parent, int vertex, Task task, long nowMs) {
    this.holding = holding;
    this.parent = parent;
    this.vertex = vertex;
    this.task = task;
    id = holding.job().taskId(task);
    kind =
        parent == null || parent.branches == null
            ? Vertex.Kind.SPAWN
            : parent.branches.graph().getVertices(vertex).getKind();
    serial = holding.share.nextSerial();
    bornMs = nowMs;
    holding.count(state, 1);
  }

  State state() {
    return state;
  }

  boolean is(State other) {
    return state == other;
  }

  void become(State next) {
    holding.count(state, -1);
    state = next;
    holding.count(state, 1);
  }

  void moveTo(Holding other) {
    holding.count(state, -1);
    holding = other;
    holding.count(state, 1);
  }

  List<Node> children() {
    return branches == null ? List.of() : branches.children();
  }

  List<Loan> loans() {
    return lending == null ? List.of() : List.copyOf(lending.loans);
  }

  /** This node and those below it, parents first, not descending where the test fails. */
  List<Node> subtree(Predicate<Node> descend) {
    List<Node> nodes = new ArrayList<>();
    nodes.add(this);
    for (int i = 0; i < nodes.size(); i++) {
      if (descend.test(nodes.get(i))) {
        nodes.addAll(nodes.get(i).children());
      }
    }
    return nodes;
  }
}
