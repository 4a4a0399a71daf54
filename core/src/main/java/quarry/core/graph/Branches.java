package quarry.core.graph;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Derivation;
import quarry.core.facts.Evidence;
import quarry.core.facts.OwnEvidence;
import quarry.core.job.TaskIds;
import quarry.core.tiles.Tile;
import quarry.model.Hash;
import quarry.model.Join;
import quarry.model.Malformed;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** What a task spawned: its join, and an edge for each task of the graph that has become ready. */
final class Branches implements Join.Listener {
  private static final int FIRST_INPUTS_AT_ONCE = 3;

  /** Folding makes each list once more. */
  private static final int COPIES = 2;

  /** What a finished task's node and certificate take, beside its value. */
  private static final int RESULT_BYTES = 1024;

  final Node node;
  final Join join;
  final boolean hasAny;
  final boolean hasFirst;
  final boolean isInTurn;

  /** How many tasks it spawns, with all those of its ranges. */
  final long width;

  /** Where its step was cut, if that ran here. */
  final @Nullable ByteString cut;

  Evidence spawn;

  /** The path up to the end of the step that spawned them. */
  Path path;

  /** The path up to the outcomes that are part of the graph. */
  private Path folded = Path.NONE;

  /** The vertex that last kept the node from being folded, where the next attempt starts. */
  int blocker;

  /** Whether one other member alone may have made it up, as at f = 0. */
  final boolean isUnproven;

  /** Whether what is left of it, with its values, is too large for a check. */
  boolean isUncheckable;

  /** Whether any smaller graph is worth a check now, since it cannot end without one. */
  boolean isShortcutDue;

  /** Whether its join takes only sound outcomes, since on others it {@link #wouldCancelOnHints}. */
  boolean refusesHints;

  /** Whether its tasks have gone to another peer, so that its join will hear no more. */
  boolean isHandedOn;

  final GraphMemory.Share memory;
  private long listBytes;

  /** The IDs of its tasks, which are often equal. */
  final TaskIds ids = new TaskIds();

  // While it takes the place of another graph: the tasks that have nodes in that one.
  private @Nullable TaskIds earlierIds;
  private Set<ByteString> earlierBodies = Set.of();
  private final Map<Node, Edge> retracted = new HashMap<>(0);

  private final Graph graph;
  private final @Nullable Edge[] edges;

  /** The vertices that the result needs whatever any ANY or CHECK turns out to be. */
  private final BitSet certain = new BitSet();

  /** Inputs of a certain ANY, and of an ANY that is the result, through any further ANYs. */
  private final BitSet ofCertainAny = new BitSet();

  private final BitSet ofResultAny = new BitSet();
  private final LinkedHashMap<Integer, Task> readied = new LinkedHashMap<>();

  /** Ready tasks that get their nodes later, so that a huge graph costs little at any one time. */
  private final BitSet deferred = new BitSet();

  /** Those of them that have waited, with their inputs. */
  private final Map<Integer, Task> fired = new HashMap<>();

  /**
   * The vertices that have only been told what their tasks are {@link TaskGraph#expect}ed to give.
   */
  final BitSet expected = new BitSet(0);

  private final List<Edge> needless = new ArrayList<>();

  /** Throws {@link Malformed} if the graph is not one, or could lead back to the node. */
  Branches(Node node, Evidence spawn, Path path, GraphMemory heap, boolean isUnproven) {
    this.isUnproven = isUnproven;
    this.node = node;
    this.spawn = spawn;
    this.path = path;
    cut = spawn instanceof OwnEvidence own ? own.cuts().get(node.id) : null;
    graph = spawn.fact().getGraph();
    edges = new Edge[graph.getVerticesCount()];
    long spawned = 0;
    boolean any = false;
    boolean first = false;
    for (Vertex vertex : graph.getVerticesList()) {
      any |= vertex.getKind() == Vertex.Kind.ANY;
      spawned += vertex.getKind() == Vertex.Kind.SPAWN ? Math.max(1, vertex.getWidth()) : 0;
      first |= vertex.getKind() == Vertex.Kind.FIRST;
      Malformed.unless(
          !Join.hasTask(vertex) || Tile.isAbove(node.task, vertex.getTask()),
          "a task is no deeper than its spawner");
    }
    width = spawned;
    hasAny = any;
    isInTurn = any && graph.getVerticesList().getLast().getInTurn();
    hasFirst = first;
    memory = heap.new Share(graph);
    try {
      join = new Join(graph, this);
    } catch (Malformed e) {
      memory.release();
      throw e;
    }
    certain.set(last());
    spread(certain, kind -> kind != Vertex.Kind.ANY && kind != Vertex.Kind.CHECK);
    ofCertainAny.or(certain);
    ofResultAny.set(last());
    spread(ofCertainAny, kind -> kind == Vertex.Kind.ANY);
    spread(ofResultAny, kind -> kind == Vertex.Kind.ANY);
  }

  Graph graph() {
    return graph;
  }

  /** Null once that is done. */
  void replace(@Nullable Branches old) {
    earlierIds = old == null ? null : old.ids;
    earlierBodies =
        old == null
            ? Set.of()
            : old.edges().stream().map(it -> it.child.task.getBody()).collect(Collectors.toSet());
    retracted.clear();
    // The same graph is opened again only to be rid of what it was told.
    if (old != null && !old.spawn.equals(spawn)) {
      old.edges().stream()
          .filter(edge -> edge.told != null && edge.child.outcome == null)
          .forEach(edge -> retracted.put(edge.child, edge));
      // A shortcut has the graph of a later link, and all the rounds after that hang on these.
      for (Branches link = old.nextLink(); link != null; link = link.nextLink()) {
        link.edges().stream()
            .filter(edge -> edge.from.expected.get(edge.vertex))
            .forEach(edge -> retracted.put(edge.child, edge));
      }
    }
  }

  private @Nullable Branches nextLink() {
    Edge tail = edges[last()];
    return tail == null ? null : tail.child.branches;
  }

  /** Its edge in the graph that this one replaces, if it has told that an outcome and lost it. */
  @Nullable Edge retractedEdgeTo(Node child) {
    return retracted.get(child);
  }

  @Nullable Hash knownId(Task task) {
    Hash id = ids.find(task);
    return id != null || earlierIds == null ? id : earlierIds.find(task);
  }

  /** Whether the graph that it is replacing may have a node for the task, which is to live on. */
  boolean mayHaveHad(Task task) {
    return earlierIds != null
        && earlierBodies.contains(task.getBody())
        && !earlierIds.isSurelyNew(task);
  }

  int last() {
    return edges.length - 1;
  }

  @Nullable Edge edge(int vertex) {
    return vertex >= 0 && vertex < edges.length ? edges[vertex] : null;
  }

  void setEdge(int vertex, @Nullable Edge edge) {
    edges[vertex] = edge;
    expected.clear(vertex);
  }

  List<Edge> edges() {
    List<Edge> present = new ArrayList<>();
    for (Edge edge : edges) {
      if (edge != null) {
        present.add(edge);
      }
    }
    return present;
  }

  /** The leftmost edge whose child has given no outcome yet. */
  @Nullable Edge firstUntold() {
    for (Edge edge : edges) {
      if (edge != null && edge.told == null) {
        return edge;
      }
    }
    return null;
  }

  /** The next task that has become ready and has no edge yet. */
  Map.@Nullable Entry<Integer, Task> takeReadied() {
    return readied.pollFirstEntry();
  }

  int readied() {
    return readied.size();
  }

  void defer(int vertex, Task task) {
    deferred.set(vertex);
    if (graph.getVertices(vertex).getKind() != Vertex.Kind.SPAWN) {
      fired.put(vertex, task);
    }
  }

  /** The task of a vertex that {@link #takeDeferred} has given. */
  Task takeTask(int vertex) {
    return Objects.requireNonNullElse(fired.remove(vertex), graph.getVertices(vertex).getTask());
  }

  int deferred() {
    return deferred.cardinality();
  }

  void forgetDeferred() {
    deferred.clear();
  }

  /**
   * Takes the leftmost so many deferred tasks, the promising ones before any others. With little
   * memory, only those that use values up.
   */
  List<Integer> takeDeferred(int count, boolean orSpeculative) {
    if (!memory.mayGrow()) {
      List<Integer> users =
          memory.mayUseUp()
              ? deferred.stream().filter(fired::containsKey).limit(count).boxed().toList()
              : List.of();
      users.forEach(deferred::clear);
      return users;
    }
    BitSet choice = (BitSet) deferred.clone();
    if (hasAny || hasFirst) {
      choice.and(promising());
    }
    List<Integer> taken =
        (choice.isEmpty() && orSpeculative && !isInTurn ? deferred : choice)
            .stream().limit(count).boxed().toList();
    taken.forEach(deferred::clear);
    return taken;
  }

  /**
   * Whether the join would drop tasks while it has taken values that nothing proves yet. Outside a
   * search that follows only from a failure, which a false value can bring about.
   */
  boolean wouldCancelOnHints() {
    if (!node.wanted || hasAny || hasFirst || (needless.isEmpty() && join.result() == null)) {
      return false;
    }
    List<Edge> edges = edges();
    return edges.stream().anyMatch(it -> it.told != null && isUnsound(it.child))
        && (!needless.isEmpty() || isAnyOutside(edges, proof(last())));
  }

  private static boolean isAnyOutside(List<Edge> edges, BitSet vertices) {
    return edges.stream().anyMatch(it -> !vertices.get(it.vertex));
  }

  /** In a search, a false value would cancel work. */
  boolean takesExpectations(int vertex) {
    return node.wanted && isCertain(vertex) && !hasAny && !hasFirst && !refusesHints;
  }

  boolean refuses(Node child) {
    return refusesHints && isUnsound(child);
  }

  /** The input of a check gets no certificate until that is asked for. */
  private static boolean isUnsound(Node child) {
    return child.wanted && !(child.evidence instanceof Evidence.Sound);
  }

  /** The leftmost edge whose child is only believed to have its outcome. */
  @Nullable Edge firstHinted() {
    return edges().stream().filter(it -> isUnsound(it.child)).findFirst().orElse(null);
  }

  @Nullable Edge takeNeedless() {
    return needless.isEmpty() ? null : needless.removeLast();
  }

  /** Whether the task of this vertex is sure to need a certificate if its parent does. */
  boolean isCertain(int vertex) {
    return certain.get(vertex) && graph.getVertices(vertex).getKind() != Vertex.Kind.CHECK;
  }

  /**
   * Whether a true outcome of this vertex makes the result true or, if that is wanted, is needed.
   */
  boolean decidesIfTrue(int vertex, boolean wanted) {
    return (wanted ? ofCertainAny : ofResultAny).get(vertex);
  }

  /** The vertices whose tasks the outcome of this resolved vertex rests on. */
  BitSet proof(int vertex) {
    BitSet proof = new BitSet();
    proof.set(vertex);
    for (int v = vertex; v >= 0; v = proof.previousSetBit(v - 1)) {
      Edge edge = edges[v];
      if (edge == null || !edge.child.isVouched()) {
        join.reasons(v).forEach(proof::set);
      }
    }
    return proof;
  }

  /** The edges that give these vertices their outcomes, directly or through gates. */
  List<Edge> feeding(List<Integer> vertices) {
    List<Edge> feeding = new ArrayList<>();
    Set<Integer> seen = new HashSet<>(vertices);
    ArrayDeque<Integer> open = new ArrayDeque<>(vertices);
    while (!open.isEmpty()) {
      int v = open.pop();
      Edge edge = edges[v];
      if (edge != null) {
        feeding.add(edge);
      } else if (join.outcome(v) != null) {
        join.reasons(v).stream().filter(seen::add).forEach(open::push);
      }
    }
    return feeding;
  }

  /** Whether the edge's task has waited only for values that are part of the graph. */
  boolean holdsInputOf(Edge edge) {
    List<Integer> inputs = graph.getVertices(edge.vertex).getInputsList();
    return !inputs.isEmpty() && feeding(inputs).isEmpty();
  }

  /** Keeps the paths through the tails and the outcomes that were folded into this graph. */
  void takePathsOf(Branches old) {
    Branches link = old;
    for (Edge tail = old.edge(old.last());
        tail != null && tail.child.parents.size() == 1 && tail.child.branches != null;
        tail = link.edge(link.last())) {
      link = tail.child.branches;
    }
    path = path.atLeast(link.path.spanMicros());
    folded = link.folded;
    for (Edge edge : link.edges()) {
      folded = edge.told == null ? folded : folded.then(edge.child.path);
    }
  }

  /** The path up to the outcomes of these vertices. */
  Path pathTo(List<Integer> vertices) {
    Path longest = vertices.isEmpty() ? path : path.then(folded);
    for (Edge edge : vertices.isEmpty() ? List.<Edge>of() : feeding(vertices)) {
      longest = longest.then(edge.child.path);
    }
    return longest;
  }

  /**
   * The vertices that are worth running now: all but those that wait, in a search, behind a first
   * input that has not come. If that one of an ANY is false, the others most likely are too. A
   * FIRST needs an input only if all before it have no answer, so it goes on a few at a time.
   */
  BitSet promising() {
    BitSet promising = new BitSet();
    promising.set(last());
    for (int v = last(); v >= 0; v = promising.previousSetBit(v - 1)) {
      List<Integer> inputs = graph.getVertices(v).getInputsList();
      Vertex.Kind kind = graph.getVertices(v).getKind();
      boolean search = kind == Vertex.Kind.ANY || kind == Vertex.Kind.FIRST;
      int open = kind == Vertex.Kind.FIRST ? FIRST_INPUTS_AT_ONCE : inputs.size();
      if (search && !inputs.isEmpty() && join.outcome(inputs.getFirst()) == null) {
        open = 1;
      }
      for (int i = 0; i < inputs.size() && open > 0; i++) {
        promising.set(inputs.get(i));
        open -= join.outcome(inputs.get(i)) == null ? 1 : 0;
      }
    }
    return promising;
  }

  @Override
  public void ready(int vertex, Task task) {
    readied.put(vertex, task);
  }

  @Override
  public void needless(int vertex) {
    readied.remove(vertex);
    deferred.clear(vertex);
    Edge edge = edges[vertex];
    if (edge != null) {
      needless.add(edge);
    }
  }

  @Override
  public boolean mayCopy(long bytes, long heapBytes) {
    // More lists than its check makes would only fill the heap.
    boolean may =
        bytes <= Derivation.MAX_VALUE_BYTES
            && !Derivation.leavesUnmade(listBytes, heapBytes)
            && memory.take(COPIES * heapBytes);
    listBytes += may ? heapBytes : 0;
    return may;
  }

  /** An open child's outcome is counted with its own graph. */
  void resolve(Edge edge, Outcome outcome) {
    boolean isCounted = edge.child.isOpen() || edge.child.parents.getFirst() != edge;
    memory.add(isCounted ? 0 : RESULT_BYTES + (long) outcome.getSerializedSize());
    join.resolve(edge.vertex, outcome);
  }

  /** Adds the inputs of the vertices of these kinds, and theirs in turn. */
  private void spread(BitSet vertices, Predicate<Vertex.Kind> through) {
    for (int v = last(); v >= 0; v = vertices.previousSetBit(v - 1)) {
      if (through.test(graph.getVertices(v).getKind())) {
        graph.getVertices(v).getInputsList().forEach(vertices::set);
      }
    }
  }
}
