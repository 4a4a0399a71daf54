package quarry.lab.solvers;

/** Connect Four on bits: one for each cell, column by column, and a spare one above each column. */
final class Board {
  final int cells;

  /** From the middle outwards. */
  final long[] columns;

  private final int height;
  private final long bottom;
  private final long all;

  Board(int width, int height) {
    this.height = height;
    cells = width * height;
    columns = new long[width];
    long lowest = 0;
    for (int i = 0; i < width; i++) {
      lowest |= Long.lowestOneBit(column(i));
      columns[i] = column(width / 2 + (i % 2 == 0 ? i / 2 : -(i + 1) / 2));
    }
    bottom = lowest;
    all = bottom * column(0);
  }

  long column(int x) {
    return ((1L << height) - 1) << (x * (height + 1));
  }

  long playable(long taken) {
    return (taken + bottom) & all;
  }

  /** The empty cells that would give these stones four in a row. */
  long threats(long stones, long taken) {
    long found = (stones << 1) & (stones << 2) & (stones << 3);
    for (int step = height; step <= height + 2; step++) {
      long left = stones << step;
      long right = stones >>> step;
      found |= left & (left << step) & ((left << (2 * step)) | right);
      found |= right & (right >>> step) & ((right >>> (2 * step)) | left);
    }
    return found & all & ~taken;
  }
}
