package quarry.runtime.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished top of one probe, as a graph in which equal positions are one node. It finds the
 * chance that a search on one thread would come to each leaf, from how often moves like it have
 * refuted. See journal/teams.md.
 */
final class Top {
  /** A leaf that is less likely to be needed gets no core. */
  private static final double LEAST_NEED = 0.01;

  /** A move that has been begun goes before one that seems up to so many times as good. */
  private static final double LOYALTY = 1.5;

  /** The chance that a claim of an earlier term is true. */
  private static final double TRUST = 0.97;

  private static final double LEARNING_RATE = 0.01;
  private static final int MAX_LINE = 32;
  private static final int PASSES_PER_SWEEP = 256;

  // Moves are told apart by their player, and by their own place and that of the move before them.
  private static final int PLACES = 8;
  private static final int EARLIER_PLACES = 3;

  /** Whether a position's score is above a number. */
  static final class Node {
    final Object position;
    final long key;
    final int above;
    final int ply;

    /** The first to lead here, and by which move. */
    final @Nullable Node parent;

    final int move;
    Node @Nullable [] children;
    @Nullable Claim answer;
    boolean isRunning;

    /** How often hands have come to grief here. */
    int mishaps;

    /** The time that was spent at or below it, and the marks of those who worked close below. */
    long micros;

    long marks;
    double need;

    /** The chance that the score is not above, if the node is open or was once claimed. */
    private double refutes = Double.NaN;

    private int pass;

    private Node(Object position, long key, int above, int ply, @Nullable Node parent, int move) {
      this.position = position;
      this.key = key;
      this.above = above;
      this.ply = ply;
      this.parent = parent;
      this.move = move;
    }

    /** Whether only the captain's own worker is to search it. */
    boolean isBaffling() {
      return mishaps > 1;
    }

    boolean isFreeLeaf() {
      return answer == null && children == null && !isRunning;
    }

    /** From 0 to 1: how much of what lies below it that hand's table is likely to hold. */
    double warmth(long mark) {
      double warmth = 1;
      for (Node node = this; node != null && warmth > 0.15; node = node.parent) {
        if ((node.marks & mark) != 0) {
          return warmth;
        }
        warmth *= 0.7;
      }
      return 0;
    }

    void workedOn(long mark, long tookMicros) {
      int levels = 0;
      for (Node node = this; node != null; node = node.parent) {
        node.micros += tookMicros;
        node.marks |= levels++ < 3 ? mark : 0;
      }
    }
  }

  final Node root;

  /** Whether the rules have failed for a node. */
  boolean isStuck;

  private final Claims claims;
  private final Consumer<Claim> derived;
  private final Map<Long, Node> unanswered = new HashMap<>();
  private final double[] odds = new double[2 * PLACES * EARLIER_PLACES];

  /** Of the latest pass: the nodes with no answer, each after all of its children. */
  private final List<Node> walked = new ArrayList<>();

  private int pass;

  /** {@code derived} takes the claims that follow from those of a node's children. */
  Top(Object position, int above, int ply, Claims claims, Consumer<Claim> derived, Rules rules) {
    this.claims = claims;
    this.derived = derived;
    Arrays.setAll(odds, kind -> 1 / (1 + Math.exp(0.6 * (kind / EARLIER_PLACES % PLACES))));
    root = node(position, above, ply, null, 0, rules);
  }

  /** What a step lends the top, which outlasts it. */
  record Rules(Guessing guessing, Hearsay hearsay) {}

  /** Answers the node that the claim decides, if there is one, and adds it to the list. */
  void hear(Claim claim, List<Node> answered) {
    for (int above : new int[] {root.above, -root.above - 1}) {
      Node node = claim.decides(above) ? unanswered.get(Answers.asked(claim.key(), above)) : null;
      if (node != null) {
        answer(node, claim);
        answered.add(node);
      }
    }
  }

  /** Opens the positions on a line from the leaf, as far as it makes sense. */
  void open(Node leaf, List<Integer> line, long mark, long micros, Rules rules) {
    Node node = leaf;
    for (int move : line.subList(0, Math.min(line.size(), MAX_LINE))) {
      Node[] children = node.answer == null ? childrenOf(node, rules) : new Node[0];
      if (move < 0 || move >= children.length) {
        return;
      }
      node = children[move];
      node.marks |= mark;
      node.micros = Math.max(node.micros, micros / 4);
    }
  }

  /** Passes answers up, and gives the free leaves that may be needed, the likeliest first. */
  List<Node> pass() {
    pass++;
    walked.clear();
    if (root.answer == null) {
      weigh(root);
    }
    root.need = 1;
    List<Node> leaves = new ArrayList<>();
    for (Node node : walked.reversed()) {
      if (node.children != null) {
        spread(node, node.children);
      } else if (!node.isRunning && node.need > LEAST_NEED) {
        leaves.add(node);
      }
    }
    if (pass % PASSES_PER_SWEEP == 0) {
      unanswered.values().removeIf(node -> node.pass != pass);
    }
    leaves.sort(Comparator.comparingDouble(leaf -> -leaf.need));
    return leaves;
  }

  /** As of the latest pass. */
  boolean mayNeed(Node node) {
    return node.answer == null && node.pass == pass && node.need > 0;
  }

  /** How many leaves are more likely to be needed than not. */
  long likelyLeaves() {
    return walked.stream().filter(node -> node.children == null && node.need >= 0.5).count();
  }

  private Node[] childrenOf(Node node, Rules rules) {
    Visit visit = rules.guessing.visit;
    if (node.children == null) {
      isStuck |= node.ply >= Guessing.MAX_PLIES || !visit.moves(node.position);
      if (isStuck || visit.moves.length == 0) {
        return new Node[0];
      }
      Object[] moves = visit.moves;
      Node[] children = new Node[moves.length];
      Arrays.setAll(children, i -> node(moves[i], -node.above - 1, node.ply + 1, node, i, rules));
      node.children = children;
    }
    return node.children;
  }

  private Node node(
      Object position, int above, int ply, @Nullable Node parent, int move, Rules rules) {
    long key = rules.guessing.keyOf(position);
    Node node = unanswered.get(Answers.asked(key, above));
    if (node != null) {
      return node;
    }
    node = new Node(position, key, above, ply, parent, move);
    Visit visit = rules.guessing.visit;
    Claims.Told told = claims.find(key, above);
    if (!visit.bounds(position)) {
      isStuck = true;
    } else if (visit.least > above || visit.most <= above) {
      boolean isLower = visit.least > above;
      node.answer = new Claim(key, isLower, isLower ? visit.least : visit.most, Ply.NONE, 0, 0);
    } else if (told != null) {
      node.answer = told.claim();
    } else {
      Hearsay hearsay = rules.hearsay;
      if (hearsay.find(key) && hearsay.decides(above)) {
        node.refutes = hearsay.least > above ? 1 - TRUST : TRUST;
      }
      unanswered.put(Answers.asked(key, above), node);
    }
    return node;
  }

  private void answer(Node node, Claim claim) {
    node.answer = claim;
    node.children = null;
    unanswered.remove(Answers.asked(node.key, node.above));
    if (node.parent != null && node.parent.answer == null) {
      int kind = kind(node.parent, node.move);
      odds[kind] += LEARNING_RATE * ((claim.isLower() ? 0 : 1) - odds[kind]);
    }
  }

  /** From the bottom up: answers, and else the chance that no move refutes. */
  private void weigh(Node node) {
    node.pass = pass;
    node.need = 0;
    Node[] children = node.children;
    double allFail = 1;
    int best = -Visit.BEYOND;
    int effort = claims.effort();
    boolean isOpen = children == null;
    for (int move = 0; children != null && move < children.length; move++) {
      Node child = children[move];
      if (child.answer == null && child.pass != pass) {
        weigh(child);
      }
      Claim reply = child.answer;
      if (reply == null) {
        isOpen = true;
        allFail *= 1 - refutes(node, move, child);
      } else if (reply.isLower()) {
        best = Math.max(best, -reply.bound());
        effort = Math.max(effort, reply.effort());
      } else {
        derive(node, true, -reply.bound(), move, Math.max(effort, reply.effort()));
        return;
      }
    }
    if (!isOpen) {
      derive(node, false, best, Ply.NONE, effort);
    } else {
      node.refutes = children == null ? node.refutes : allFail;
      walked.add(node);
    }
  }

  private void derive(Node node, boolean isLower, int bound, int move, int childsEffort) {
    int effort = Math.min(childsEffort + 1, Claim.MAX_EFFORT);
    Claim claim = new Claim(node.key, isLower, bound, move, effort, Claim.MAX_EFFORT);
    answer(node, claim);
    derived.accept(claim);
  }

  /** From the top down: a move is needed if all that seem better fail. */
  private void spread(Node node, Node[] children) {
    if (node.need == 0) {
      return;
    }
    int[] turns = new int[children.length];
    double[] merits = new double[children.length];
    int count = 0;
    for (int move = 0; move < children.length; move++) {
      Node child = children[move];
      if (child.answer == null) {
        merits[move] = refutes(node, move, child) * (child.micros > 0 ? LOYALTY : 1);
        int at = count++;
        for (; at > 0 && merits[turns[at - 1]] < merits[move]; at--) {
          turns[at] = turns[at - 1];
        }
        turns[at] = move;
      }
    }
    double need = node.need;
    for (int i = 0; i < count; i++) {
      Node child = children[turns[i]];
      child.need = Math.max(child.need, need);
      need *= 0.999 * Math.max(0.001, 1 - refutes(node, turns[i], child));
    }
  }

  private double refutes(Node node, int move, Node child) {
    return Double.isNaN(child.refutes) ? odds[kind(node, move)] : child.refutes;
  }

  private static int kind(Node node, int move) {
    int place = move < 5 ? move : move < 7 ? 5 : move < 11 ? 6 : 7;
    return (node.ply % 2 * PLACES + place) * EARLIER_PLACES
        + Math.min(node.move, EARLIER_PLACES - 1);
  }
}
