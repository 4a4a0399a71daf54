package quarry.lab.script;

import java.util.List;
import java.util.stream.Stream;

/**
 * One of the examples, with its arguments.
 *
 * @param nominalMs roughly its sequential CPU time. It sizes workloads, and no figure rests on it
 */
public record Recipe(String example, List<String> args, long nominalMs) {
  private static final String TREE = "Tree";
  private static final String GAME = "Game";
  private static final String CHAIN = "Chain";
  private static final String QUIRKS = "Quirks";

  /** About how many times as many leaves a sequential search visits for each further move. */
  private static final double GAME_GROWTH = 2.2;

  public static Recipe tree(String shape, int leaves, int leafMs) {
    return new Recipe(TREE, List.of(shape, "" + leaves, "" + leafMs), (long) leaves * leafMs);
  }

  static Recipe game(int moves, int seed, int leafMs) {
    long leaves = Math.round(StrictMath.pow(GAME_GROWTH, moves));
    return of(leaves * leafMs, GAME, "" + moves, "" + seed, "" + leafMs);
  }

  static Recipe chain(int rounds, int width, int taskMs) {
    return of((long) rounds * width * taskMs, CHAIN, "" + rounds, "" + width, "" + taskMs);
  }

  /** The lab's own job, which has no meaning as plain Java. */
  public static Recipe quirks(String end, int leaves, long burn) {
    return of(0, QUIRKS, end, "" + leaves, "" + burn);
  }

  static Recipe of(long nominalMs, String example, Object... args) {
    return new Recipe(example, Stream.of(args).map(Object::toString).toList(), nominalMs);
  }

  public boolean isTree() {
    return example.equals(TREE);
  }

  public boolean needsSandbox() {
    return example.equals(QUIRKS);
  }

  /** Whether only its plain program can run it without the runtime. */
  public boolean isSearch() {
    return List.of("Tsp", "Score", "Perft", "Workshop", "Reversi", "Lattice").contains(example);
  }

  /** Whether its last argument is the length of a leaf, which does not change the answer. */
  public boolean hasLeafMs() {
    return List.of(TREE, GAME, CHAIN).contains(example);
  }

  /** The same job with leaves that are so many times shorter. */
  public Recipe shortened(int times) {
    return of(nominalMs / times, example, args.get(0), args.get(1), "" + 1.0 * leafMs() / times);
  }

  /** How many leaves lie on its critical path. */
  public int pathLeaves() {
    return example.equals(CHAIN) ? Integer.parseInt(args.getFirst()) : 1;
  }

  /** How many leaves any proof of a game's answer has, or 0 for another job. */
  public long proofLeaves() {
    return example.equals(GAME) ? Math.powExact(3L, Integer.parseInt(args.getFirst()) / 2) : 0;
  }

  public String shape() {
    return args.get(0);
  }

  public int leaves() {
    return Integer.parseInt(args.get(1));
  }

  public int leafMs() {
    return Integer.parseInt(args.get(2));
  }

  @Override
  public String toString() {
    return example + " " + String.join(" ", args);
  }
}
