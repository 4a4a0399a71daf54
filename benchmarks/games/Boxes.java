import java.util.ArrayList;
import java.util.List;
import quarry.api.*;

/**
 * Dots and Boxes, in which who closes a box moves again. The score is the lead in boxes: {@code
 * quarry run Boxes.java 3 3}.
 */
public record Boxes(int rows, int columns) implements Task<Integer> {
  /** A player who {@code passes} only gives the turn back. {@code lead} is the mover's. */
  record Position(long lines, int lead, boolean passes) {}

  /** Each box is the set of its four lines. */
  record Rules(long[] boxes, int lines) implements Minimax<Position> {
    public List<Position> moves(Position p) {
      if (p.passes) return List.of(new Position(p.lines, -p.lead, false));
      List<Position> closing = new ArrayList<>();
      List<Position> others = new ArrayList<>();
      int before = closed(p.lines);
      for (int line = 0; line < lines; line++) {
        long after = p.lines | 1L << line;
        if (after == p.lines) continue;
        int gain = closed(after) - before;
        (gain > 0 ? closing : others).add(new Position(after, -p.lead - gain, gain > 0));
      }
      closing.addAll(others);
      return closing;
    }

    int closed(long drawn) {
      int count = 0;
      for (long box : boxes) count += (drawn & box) == box ? 1 : 0;
      return count;
    }

    public int score(Position p) {
      return p.lead;
    }

    public int atLeast(Position p) {
      return p.lead - (boxes.length - closed(p.lines));
    }

    public int atMost(Position p) {
      return p.lead + (boxes.length - closed(p.lines));
    }
  }

  public Step<Integer> run() {
    int across = (rows + 1) * columns;
    long[] boxes = new long[rows * columns];
    for (int box = 0; box < boxes.length; box++) {
      int left = across + box + box / columns;
      boxes[box] = 1L << box | 1L << box + columns | 3L << left;
    }
    return Step.score(new Rules(boxes, across + rows * (columns + 1)), new Position(0, 0, false));
  }
}
