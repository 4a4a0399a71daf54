package quarry.sim.jobs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import quarry.model.Cuts;
import quarry.model.Values;
import quarry.sim.jobs.Node.Op;
import quarry.sim.world.Mix;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.Vertex.Kind;

/** The code of the synthetic jobs: what each node costs, and what it returns. */
final class Tasks {
  static final Outcome NO_TASK = failure("mistake", "not a task of this job").outcome();

  private static final long INNER_US = 2;
  private static final int MOVES = 3;

  /** A plain run of a shared tree does twice the work for each of these. */
  private static final List<Long> TWIN_SIZES = List.of(2L, 32L);

  /** Solves p = (1 - p)^3, so that positions are as open at every level of a game as at its end. */
  private static final double WINNING_SHARE = 0.3177;

  /** The number of a leaf of wide rounds has its round, then some of the state, then its place. */
  private static final int ROUND_SHIFT = 48;

  private static final long STATE_MASK = 0xffffL << Integer.SIZE;

  private Tasks() {}

  static Node root(JobSpec spec) {
    long moves = Math.round(StrictMath.log(spec.leaves()) / StrictMath.log(MOVES));
    return switch (spec.shape()) {
      case SPINE -> new Node(spec, Op.SPINE, 0, 0, 0);
      case WIDE -> new Node(spec, Op.WIDE, 0, 0, spec.leaves());
      case CHAIN -> new Node(spec, Op.LINK, 0, 0, 0);
      case SEGMENTS ->
          spec.depth() == 1
              ? new Node(spec, Op.LINK, 0, 0, 0)
              : new Node(spec, Op.WIDE, 0, 0, spec.depth());
      case ROUNDS, WIDE_ROUNDS, BULKY_ROUNDS -> new Node(spec, Op.ROUND, 0, 0, 0);
      case COLUMNS, STENCIL, SCATTERED -> new Node(spec, Op.MESH, 0, 0, 0);
      case GAME -> new Node(spec, Op.POSITION, 0, 0, moves);
      default -> new Node(spec, Op.TREE, 0, 0, spec.leaves());
    };
  }

  static boolean takesTime(Node node) {
    return switch (node.op()) {
      case LEAF, LINK, REFINE, CHECK -> true;
      default -> false;
    };
  }

  static long costUs(Node node) {
    return switch (node.op()) {
      case LEAF, LINK, REFINE -> node.spec().timeOfLeafUs(node.a());
      case CHECK -> node.spec().timeOfLeafUs(node.a()) / 100;
      default -> INNER_US;
    };
  }

  /** Where a task that takes time stands among those of its job or its round, from 0 to 1. */
  static double placeOf(Node node) {
    JobSpec spec = node.spec();
    return spec.shape() == Shape.WIDE_ROUNDS
        ? (double) (int) node.a() / widthOfRounds(spec)
        : (double) Math.floorMod(leafOf(node), spec.leaves()) / spec.leaves();
  }

  /**
   * Whether a step that takes time is the task, or is spawned below it. For spines, chains, games
   * and plain rounds it goes by depth alone, and may say yes too often.
   */
  static boolean leadsTo(Node task, Node step) {
    return switch (task.op()) {
      case LEAF, REFINE, CHECK -> task.equals(step);
      case TREE, WIDE, RANGE, TWIN ->
          step.op() == Op.LINK || (leafOf(task) <= leafOf(step) && leafOf(step) < task.b());
      case ROUND ->
          task.spec().shape() == Shape.WIDE_ROUNDS
              ? step.a() >>> ROUND_SHIFT >= task.a()
              : step.depth() > task.depth();
      case SPINE, LINK, POSITION, MESH, CELL -> step.depth() >= task.depth();
      case COMBINE, NEGATE -> false;
    };
  }

  /** The second side of a diamond, and the second twin, have the complement of theirs. */
  private static long leafOf(Node node) {
    return Math.max(node.a(), ~node.a());
  }

  /** Whether the node is a check that accepts the input. */
  static boolean vouches(Node node, ByteString input) {
    return node.op() == Op.CHECK && input.equals(number(Mix.of(node.spec().salt(), node.a())));
  }

  static Expr run(Node node, ByteString input) {
    return switch (node.op()) {
      case LEAF -> leaf(node.spec(), node.a());
      case TREE -> tree(node);
      case TWIN ->
          combine(node, new Expr.Gate(Kind.ALL, halves(node, Math.max(node.a(), ~node.a()))));
      case SPINE -> spine(node);
      case WIDE -> combine(node, range(node));
      case RANGE -> range(node);
      case MESH -> combine(node, new Mesh(node));
      case CELL -> new Expr.Spawn(node.child(Op.LEAF, Mix.of(node.a(), input), 0));
      case LINK -> link(node);
      case ROUND -> round(node, Mix.of(node.a(), input));
      case POSITION -> position(node);
      case COMBINE, REFINE -> Expr.value(number(Mix.of(node.a(), input)));
      case NEGATE -> truth(!input.equals(Values.TRUE));
      case CHECK -> Expr.value(input);
    };
  }

  static ByteString number(long value) {
    ByteBuffer out = ByteBuffer.allocate(1 + Long.BYTES);
    return UnsafeByteOperations.unsafeWrap(
        out.put(Values.FIRST_RUNTIME_TAG).putLong(value).array());
  }

  private static Expr.Done failure(String kind, String message) {
    Failure.Builder failure = Failure.newBuilder().setKind(kind).setMessage(message);
    return new Expr.Done(Outcome.newBuilder().setFailure(failure).build());
  }

  private static Expr leaf(JobSpec spec, long leaf) {
    long value = Mix.of(spec.salt(), leaf);
    if (spec.shape() == Shape.GAME) {
      return truth(Mix.unit(value) < WINNING_SHARE);
    } else if (spec.shape() == Shape.SEARCH) {
      return truth(isMarked(spec, leaf, 1));
    } else if (spec.shape() == Shape.FIRST && !isMarked(spec, leaf, 3)) {
      return Expr.value(Values.EMPTY_OPTIONAL);
    } else if (spec.shape() == Shape.FAILING && isMarked(spec, leaf, 2)) {
      return failure("java.lang.ArithmeticException", "leaf " + leaf);
    }
    return Expr.value(number(value));
  }

  private static boolean isMarked(JobSpec spec, long leaf, int marks) {
    for (int mark = 1; mark <= marks; mark++) {
      if (Math.floorMod(Mix.of(spec.salt(), -mark), spec.leaves()) == leaf) {
        return true;
      }
    }
    return false;
  }

  private static Expr tree(Node node) {
    long size = node.b() - node.a();
    if (node.spec().shape() == Shape.LENT_WIDE) {
      Expr wide = new Expr.Spawn(node.child(Op.WIDE, 0, size));
      return combine(node, new Expr.Gate(Kind.ALL, List.of(subtree(node, size, size + 1), wide)));
    } else if (size <= 1) {
      return subtree(node, node.a(), node.b());
    } else if (node.spec().shape() == Shape.SHARED
        && TWIN_SIZES.contains(Long.highestOneBit(size))) {
      Expr one = new Expr.Spawn(node.child(Op.TWIN, node.a(), node.b()));
      Expr other = new Expr.Spawn(node.child(Op.TWIN, ~node.a(), node.b()));
      return combine(node, new Expr.Gate(Kind.ALL, List.of(one, other)));
    }
    List<Expr> halves = halves(node, node.a());
    return switch (node.spec().shape()) {
      case SEARCH -> new Expr.Gate(Kind.ANY, halves);
      case FIRST -> new Expr.Gate(Kind.FIRST, halves);
      default -> combine(node, new Expr.Gate(Kind.ALL, halves));
    };
  }

  private static List<Expr> halves(Node node, long from) {
    long size = node.b() - from;
    long middle = from + (node.spec().shape() == Shape.SKEWED ? skew(node, size) : size / 2);
    return List.of(subtree(node, from, middle), subtree(node, middle, node.b()));
  }

  /** The left part's size: a fixed share, bent so that the tree has just the depth asked for. */
  private static long skew(Node node, long size) {
    if (node.depth() >= node.spec().depth()) {
      // A liar lends the root at any depth. One leaf a level would overflow the oracle's stack.
      return size / 2;
    }
    double share = Math.max(0.5, StrictMath.pow(node.spec().leaves(), -1.0 / node.spec().depth()));
    int levels = Math.clamp(node.spec().depth() - node.depth() - 1L, 0, 62);
    long wanted = Math.max((long) Math.ceil(size * share), node.a() == 0 ? levels + 1 : 0);
    return Math.min(wanted, Math.min(size - 1, 1L << levels));
  }

  private static Expr subtree(Node parent, long from, long to) {
    if (to - from > 1) {
      return new Expr.Spawn(parent.child(Op.TREE, from, to));
    }
    Expr leaf = new Expr.Spawn(parent.child(Op.LEAF, from, to));
    return switch (parent.spec().shape()) {
      case CHECKED -> new Expr.Then(leaf, parent.child(Op.CHECK, from, to));
      case DIAMOND ->
          new Expr.Fork(
              leaf, List.of(parent.child(Op.REFINE, from, to), parent.child(Op.REFINE, ~from, to)));
      default -> leaf;
    };
  }

  private static Expr spine(Node node) {
    long side = Math.max(1, node.spec().leaves() / node.spec().depth());
    Expr here = subtree(node, node.a() * side, (node.a() + 1) * side);
    if (node.a() + 1 >= node.spec().depth()) {
      return here;
    }
    Expr below = new Expr.Spawn(node.child(Op.SPINE, node.a() + 1, 0));
    return combine(node, new Expr.Gate(Kind.ALL, List.of(here, below)));
  }

  private static Expr range(Node node) {
    long width = 1;
    while (width * Cuts.FAN_OUT < node.b() - node.a()) {
      width *= Cuts.FAN_OUT;
    }
    List<Expr> parts = new ArrayList<>();
    for (long from = node.a(); from < node.b(); from += width) {
      long to = Math.min(from + width, node.b());
      boolean isChain = width == 1 && node.spec().shape() == Shape.SEGMENTS;
      parts.add(
          new Expr.Spawn(
              isChain
                  ? node.child(Op.LINK, 0, from)
                  : node.child(width == 1 ? Op.LEAF : Op.RANGE, from, to)));
    }
    return new Expr.Gate(width == 1 ? Kind.ALL : Kind.CONCAT, parts);
  }

  private static Expr link(Node node) {
    long value = Mix.of(node.b(), node.spec().salt());
    JobSpec spec = node.spec();
    return node.a() + 1 >= (spec.shape() == Shape.SEGMENTS ? widthOfRounds(spec) : spec.leaves())
        ? Expr.value(number(value))
        : new Expr.Spawn(node.child(Op.LINK, node.a() + 1, value));
  }

  private static Expr round(Node node, long state) {
    if (node.a() >= node.spec().depth()) {
      return Expr.value(number(state));
    }
    int width = widthOfRounds(node.spec());
    if (node.spec().shape() == Shape.WIDE_ROUNDS) {
      long first = node.a() << ROUND_SHIFT | (state & STATE_MASK);
      Expr all = range(node.child(Op.RANGE, first, first + width));
      return new Expr.Then(all, node.child(Op.ROUND, node.a() + 1, 0));
    }
    long captured = node.spec().shape() == Shape.BULKY_ROUNDS ? state : 0;
    List<Expr> leaves = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      leaves.add(new Expr.Spawn(node.child(Op.LEAF, state + i, captured)));
    }
    return new Expr.Then(
        new Expr.Gate(Kind.ALL, leaves), node.child(Op.ROUND, node.a() + 1, captured));
  }

  private static int widthOfRounds(JobSpec spec) {
    return Math.max(1, spec.leaves() / spec.depth());
  }

  private static Expr position(Node node) {
    List<Expr> moves = new ArrayList<>();
    for (int move = 1; move <= MOVES; move++) {
      Op op = node.b() <= 1 ? Op.LEAF : Op.POSITION;
      moves.add(new Expr.Spawn(node.child(op, node.a() * MOVES + move, node.b() - 1)));
    }
    return new Expr.Then(new Expr.Gate(Kind.ANY, moves), node.child(Op.NEGATE, node.a(), node.b()));
  }

  private static Expr combine(Node node, Expr values) {
    return new Expr.Then(values, node.child(Op.COMBINE, node.a(), node.b()));
  }

  private static Expr truth(boolean value) {
    return Expr.value(value ? Values.TRUE : Values.FALSE);
  }
}
