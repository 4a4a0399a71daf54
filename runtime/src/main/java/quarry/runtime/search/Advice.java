package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a host tells its checker about a position: which move refuted the rest, and the same for the
 * larger positions below. The checker then walks the proof, and not the search that found it. False
 * advice only changes the order of moves.
 *
 * <p>On the wire it is the tree in the order of a walk, with two numbers for each move: its level,
 * and twice its index, plus one if it refutes.
 */
final class Advice {
  static final int MAX_MOVES = 16_000;

  int refutation = Ply.NONE;
  private final Map<Integer, Advice> below = new HashMap<>(4);

  @Nullable Advice below(int move) {
    return below.get(move);
  }

  /** Takes as much as makes sense. */
  static @Nullable Advice parse(ByteString wire) {
    int[] numbers = Paths.parse(wire, 2 * MAX_MOVES);
    if (numbers.length == 0) {
      return null;
    }
    List<Advice> path = new ArrayList<>(List.of(new Advice()));
    for (int i = 0; i + 1 < numbers.length && numbers[i] >= 0 && numbers[i] < path.size(); i += 2) {
      path.subList(numbers[i] + 1, path.size()).clear();
      Advice parent = path.getLast();
      int move = numbers[i + 1] >>> 1;
      parent.refutation = (numbers[i + 1] & 1) == 0 ? parent.refutation : move;
      path.add(parent.below.computeIfAbsent(move, _ -> new Advice()));
    }
    return path.getFirst();
  }

  /** Writes advice, from the top down. */
  static final class Writer {
    private final List<Integer> numbers = new ArrayList<>();

    boolean isFull() {
      return numbers.size() >= 2 * MAX_MOVES;
    }

    /** Adds a move, and then what {@code below} adds. If that says nothing, neither is kept. */
    void add(int level, int move, boolean refutes, Runnable below) {
      if (isFull()) {
        return;
      }
      numbers.add(level);
      numbers.add(2 * move + (refutes ? 1 : 0));
      int size = numbers.size();
      below.run();
      if (numbers.size() == size && !(refutes && move > 0)) {
        numbers.subList(size - 2, size).clear();
      }
    }

    ByteString wire() {
      return Paths.wire(Paths.of(numbers)).toByteString();
    }
  }
}
