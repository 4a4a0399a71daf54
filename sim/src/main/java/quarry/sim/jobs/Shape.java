package quarry.sim.jobs;

import java.util.EnumSet;
import java.util.List;

/** The kinds of synthetic job. Leaves take time; everything above them is nearly free. */
public enum Shape {
  /** A balanced tree of two-way joins. */
  BINARY,
  /** Two-way joins split so unevenly that the leftmost leaf is {@code depth} levels down. */
  SKEWED,
  /** {@code depth} nested joins, each of a balanced side tree and the rest of the spine. */
  SPINE,
  /** One join of all the leaves, as a tree of ranges. */
  WIDE,
  /** A wide join beside one more leaf, which the root's host runs while it lends the join. */
  LENT_WIDE,
  /** Each leaf forwards to the next: no parallelism at all. */
  CHAIN,
  /** {@code depth} rounds of leaves, each spawned by the continuation of the one before. */
  ROUNDS,
  /** A balanced tree of diamonds: one leaf feeds two, which meet again. */
  DIAMOND,
  /** A three-way and/or tree, in which a true child makes its siblings needless. */
  GAME,
  /** An {@code any} tree with exactly one true leaf. */
  SEARCH,
  /** A {@code first} tree with up to three answers, of which the leftmost counts. */
  FIRST,
  /** A balanced tree whose leaves can be checked for a hundredth of their cost. */
  CHECKED,
  /** A balanced tree with up to two failing leaves, of which the leftmost counts. */
  FAILING,
  /** A balanced tree whose tasks capture one payload, and whose every value is another. */
  BULKY,
  /** A balanced tree in which, at two levels, each subtree has two parents. */
  SHARED,
  /** As {@link #ROUNDS}, but each round is a tree of ranges, as a real wide join is. */
  WIDE_ROUNDS,
  /** A mesh whose cells each need only the one above. With one row it is a wide {@code allOf}. */
  COLUMNS,
  /** A mesh whose cells each need the three nearest of the row before. */
  STENCIL,
  /** A mesh whose cells each need the one above, and three others at random. */
  SCATTERED,
  /** {@code depth} chains side by side, whose every link is given a state that is a payload. */
  SEGMENTS,
  /** As {@link #ROUNDS}, but the tasks of each round capture its state, which is a payload. */
  BULKY_ROUNDS;

  /** Those that random tests draw from. What a seed does depends on this list. */
  public static final List<Shape> DRAWN = List.copyOf(EnumSet.range(BINARY, SHARED));

  /** Whether its root returns one graph of slots, in {@code depth} rows. */
  public boolean isMesh() {
    return this == COLUMNS || this == STENCIL || this == SCATTERED;
  }

  /** Whether a grid may run tasks that the sequential run never comes to. */
  public boolean speculates() {
    return this == GAME || this == SEARCH || this == FIRST || this == FAILING;
  }
}
