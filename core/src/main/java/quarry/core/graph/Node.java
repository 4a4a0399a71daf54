package quarry.core.graph;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Cost;
import quarry.core.facts.Evidence;
import quarry.core.facts.OwnEvidence;
import quarry.core.facts.RemainingGraph;
import quarry.model.Hash;
import quarry.wire.Outcome;
import quarry.wire.Progress;
import quarry.wire.ProgressOrBuilder;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** One task, however many others wait for it. {@link TaskGraph} alone changes it. */
public final class Node {
  final Hash id;
  final Task task;
  final Vertex.Kind kind;
  final long bornMs;

  /** One graph may have a hundred thousand edges to it. */
  final SequencedSet<Edge> parents = new LinkedHashSet<>(2);

  /** The task that this peer took on, and under which this one counts. */
  Root root;

  /** Whether its certificate is needed. If not, a hint will do. */
  boolean wanted;

  boolean dropped;

  /** The nearest task at or above it that was begun here ahead of a leftmost search. */
  @Nullable Node runAhead;

  /**
   * Of one job's tasks, those of the greatest get cores first. A child begins with its parent's.
   */
  long lead;

  /** Whether homes hold ledgers of it, which only its own certificate can clear. */
  boolean stored;

  /** From its step until its outcome is sound: what it spawned. */
  @Nullable Branches branches;

  long openedMs;
  @Nullable Outcome outcome;
  @Nullable Evidence evidence;

  /** The path that leads to its task. */
  Path start = Path.NONE;

  /** The chain of tasks from the root up to this one's start, its step's end, or its outcome. */
  Path path = Path.NONE;

  /** What earlier holders had noted of the paths at and below it. */
  @Nullable EarlierPaths earlier;

  /** The CPU time of its step, and of what was done for it and is no longer in the graph. */
  long spentMicros;

  /** Of its own step or loan, and of the children that it no longer has. */
  Cost cost = Cost.NONE;

  Node(Hash id, Task task, Vertex.Kind kind, Function<Node, Root> root, long bornMs) {
    this.id = id;
    this.task = task;
    this.kind = kind;
    this.bornMs = bornMs;
    this.root = root.apply(this);
  }

  public Hash id() {
    return id;
  }

  public Task task() {
    return task;
  }

  public Vertex.Kind kind() {
    return kind;
  }

  public long bornMs() {
    return bornMs;
  }

  /** When it last spawned. */
  public long openedMs() {
    return openedMs;
  }

  public Root root() {
    return root;
  }

  public boolean isRoot() {
    return root.node == this;
  }

  public boolean isWanted() {
    return wanted;
  }

  /** Whether it has an outcome, and nobody wants more. */
  public boolean isParked() {
    return outcome != null && !wanted;
  }

  public boolean isDropped() {
    return dropped;
  }

  /** Whether it has spawned, and still has its children. */
  public boolean isOpen() {
    return branches != null;
  }

  /** What it is believed to come to, for the reason that {@link #evidence} gives. */
  public @Nullable Outcome outcome() {
    return outcome;
  }

  public @Nullable Evidence evidence() {
    return evidence;
  }

  /** Where its step was cut, while it is open and if that ran here. */
  public @Nullable ByteString cut() {
    return branches == null ? null : branches.cut;
  }

  /** What shows its graph, while it is open. */
  public @Nullable Evidence spawn() {
    return branches == null ? null : branches.spawn;
  }

  /** The most that is soundly known of it: its outcome, or else its graph. */
  public Evidence.@Nullable Sound sound() {
    Evidence best =
        evidence instanceof Evidence.Sound || branches == null ? evidence : branches.spawn;
    return best instanceof Evidence.Sound sound ? sound : null;
  }

  /** Whether it is a check that has accepted its input. It is then proved within its parent. */
  public boolean isVouched() {
    return kind == Vertex.Kind.CHECK && evidence instanceof OwnEvidence own && own.isVouched();
  }

  public long lead() {
    return lead;
  }

  public void setLead(long lead) {
    this.lead = lead;
  }

  public boolean isStored() {
    return stored;
  }

  public void setStored() {
    stored = true;
  }

  public long spentMicros() {
    return spentMicros;
  }

  public Path path() {
    return path;
  }

  /** The longest chain of tasks from its root's task to its own. */
  public long spanBefore() {
    return start.spanMicros() - root.node.start.spanMicros();
  }

  /** The same, up to its outcome or its graph. */
  public long spanMicros() {
    Path reached = branches != null && outcome == null ? branches.path : path;
    return reached.spanMicros() - root.node.start.spanMicros();
  }

  /** Begins a reading of what earlier holders had. */
  public EarlierPaths awaitEarlier() {
    earlier = new EarlierPaths(start.spanMicros());
    return earlier;
  }

  /** Takes up the path that an earlier holder had noted: to its task, or else through it. */
  public void recallPath(boolean isThrough) {
    if (earlier != null) {
      long micros = earlier.take(id);
      path = path.atLeast(micros);
      start = isThrough ? start : start.atLeast(micros);
    }
  }

  /** Adds to what it has cost, beside the path through it. */
  public void charge(ProgressOrBuilder work, long nowMs) {
    cost = cost.plus(Cost.of(work));
    root.add(work, nowMs);
  }

  /** Adds to what it has cost, and to the path through it. */
  public void spent(ProgressOrBuilder work, long nowMs) {
    cost = cost.plus(Cost.of(work));
    lentFor(work, nowMs);
  }

  /** The same for a loan, whose cost comes with its fact. */
  public void lentFor(ProgressOrBuilder work, long nowMs) {
    path = count(work, nowMs);
  }

  /** The same for an earlier holder's work, whose path may include those below and is no prefix. */
  public Path count(ProgressOrBuilder work, long nowMs) {
    // A task that runs again is no longer for that.
    Path longer =
        path.plus(work.getWaits(), nowMs).atLeast(start.spanMicros() + work.getSpanMicros());
    spentMicros += work.getCpuMicros();
    root.reached(longer);
    root.add(work, nowMs);
    return longer;
  }

  /** A search has ended without it. If nothing else needs it, all that it has cost was in vain. */
  void wasted(long nowMs) {
    if (parents.size() == 1 && !isRoot()) {
      long micros = subtree(_ -> true).stream().mapToLong(it -> it.spentMicros).sum();
      root.add(Progress.newBuilder().setCancelledCpuMicros(micros), nowMs);
    }
  }

  public @Nullable Node parent() {
    return parents.isEmpty() ? null : parents.getFirst().parent();
  }

  /** How many of its ready tasks have no node yet. */
  public int deferred() {
    return branches == null ? 0 : branches.deferred();
  }

  /** Whether its graph cannot go on, for the memory that its values take. */
  public boolean lacksMemory() {
    return branches != null
        && (branches.join.isHeldUp()
            || branches.isUncheckable
            || (branches.deferred() > 0 && !branches.memory.mayGrow()));
  }

  public @Nullable Node child(int vertex) {
    Edge edge = branches == null ? null : branches.edge(vertex);
    return edge == null ? null : edge.child;
  }

  /** The task at or below this one that a sequential run would be at. */
  public Node firstUnfinished() {
    Node node = this;
    while (node.branches != null) {
      // A join that refuses hints waits for what its task's outcome rests on.
      Edge edge =
          node != this && node.outcome != null
              ? node.branches.firstHinted()
              : node.branches.firstUntold();
      if (edge == null) {
        break;
      }
      node = edge.child;
    }
    return node;
  }

  /** Whether an elder sibling may yet make it needless. */
  public boolean isSpeculative() {
    for (Edge edge : parents) {
      if (!edge.speculative) {
        return false;
      }
    }
    return !isRoot();
  }

  /** Whether it belongs to a task that was run ahead, and that one's elders have not all ended. */
  public boolean isAhead() {
    for (Node far = runAhead; far != null && !far.isRoot() && !far.parents.isEmpty(); ) {
      Branches siblings = far.parents.getFirst().from;
      Edge eldest = siblings.firstUntold();
      if (eldest != null && eldest.child != far) {
        return true;
      }
      far = siblings.node.runAhead;
    }
    return false;
  }

  /**
   * Whether it must not start until then. Such a task may be far larger than all that is needed.
   */
  public boolean isHeldBack() {
    return isSpeculative() && parents.stream().allMatch(edge -> edge.from.isInTurn);
  }

  /** How many tasks of a wide join it stands for, or 0 if it is no range of one. */
  public int width() {
    return parents.isEmpty()
        ? 0
        : parents.getFirst().from.graph().getVertices(parents.getFirst().vertex).getWidth();
  }

  /** Names its place in its join, which is the same in each round of an iterative job. */
  public long position() {
    if (isRoot() || parents.isEmpty()) {
      return 0;
    }
    Edge edge = parents.getFirst();
    return 1 + edge.vertex + (edge.parent().width() > 0 ? 1021 * edge.parent().position() : 0);
  }

  /** Of a range: how many tasks the graph stands for that its outermost range here is in. */
  public long joinWidth() {
    Branches from = parents.getFirst().from;
    return from.node.width() > width() && !from.node.isRoot() ? from.node.joinWidth() : from.width;
  }

  /** Whether it is one of the tasks of a tile. */
  public boolean isInTile() {
    return !parents.isEmpty() && parents.getFirst().parent().task.getTile();
  }

  /** Whether it is all that its parent still waits for. */
  public boolean isTail() {
    return !parents.isEmpty()
        && RemainingGraph.isTail(parents.getFirst().from.graph(), parents.getFirst().vertex);
  }

  /** Whether it is a tail whose parent has spawned nothing else, as in a loop. */
  public boolean isLink() {
    return isTail()
        && parents.getFirst().from.graph().getVerticesList().stream()
            .limit(parents.getFirst().vertex)
            .noneMatch(it -> it.getKind() == Vertex.Kind.SPAWN);
  }

  /** Whether it can be checked as a part of its one parent, and needs no certificate of its own. */
  public boolean isFoldable() {
    return isVouched()
        || (parents.size() == 1
            && !isRoot()
            && !stored
            && wanted == parents.getFirst().parent().wanted);
  }

  /**
   * Whether a true outcome would end a search whose outcome needs a certificate. Such a hint is
   * certified before it is believed. That costs nothing, and a false one drops no work.
   */
  public boolean isDecisive() {
    Node node = this;
    while (!node.wanted) {
      if (node.parents.isEmpty()) {
        return node.root.decisive;
      }
      Edge edge = node.parents.getFirst();
      node = edge.parent();
      if (!edge.from.decidesIfTrue(edge.vertex, node.wanted)) {
        return false;
      }
    }
    return true;
  }

  /** This node and those below it, each once and parents first, as far as the test descends. */
  public List<Node> subtree(Predicate<Node> descend) {
    List<Node> nodes = new ArrayList<>();
    Set<Node> shared = new HashSet<>();
    nodes.add(this);
    for (int i = 0; i < nodes.size(); i++) {
      Node node = nodes.get(i);
      if (node.branches != null && descend.test(node)) {
        for (Edge edge : node.branches.edges()) {
          if (edge.child.parents.size() == 1 || shared.add(edge.child)) {
            nodes.add(edge.child);
          }
        }
      }
    }
    return nodes;
  }
}
