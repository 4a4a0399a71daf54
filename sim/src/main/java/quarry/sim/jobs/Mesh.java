package quarry.sim.jobs;

import java.util.stream.IntStream;
import quarry.sim.world.Mix;

/**
 * The graph of slots that the root of a {@linkplain Shape#isMesh mesh} returns: {@code depth} rows
 * of cells, each of which waits for some of the row before and then forwards to a leaf.
 */
record Mesh(Node root) implements Expr {
  private static final int SCATTERED_INPUTS = 4;

  int cells() {
    return width() * root.spec().depth();
  }

  /** The cells whose values are the mesh's. */
  int[] ends() {
    return IntStream.range(cells() - width(), cells()).toArray();
  }

  /** They all come before the cell. */
  int[] needs(int cell) {
    int width = width();
    int row = cell / width;
    int x = cell % width;
    IntStream columns =
        switch (root.spec().shape()) {
          case STENCIL -> IntStream.of(x - 1, x, x + 1);
          case SCATTERED ->
              IntStream.range(0, SCATTERED_INPUTS).map(i -> i == 0 ? x : (int) Mix.of(cell, i));
          default -> IntStream.of(x);
        };
    return row == 0
        ? new int[0]
        : columns.map(column -> (row - 1) * width + Math.floorMod(column, width)).toArray();
  }

  /** A leaf in the first row, and a continuation in the others. */
  Node task(int cell) {
    return root.child(cell < width() ? Node.Op.LEAF : Node.Op.CELL, cell, 0);
  }

  private int width() {
    return Math.max(1, root.spec().leaves() / root.spec().depth());
  }
}
