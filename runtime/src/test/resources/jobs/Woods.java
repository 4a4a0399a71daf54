import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quarry.api.BestMove;
import quarry.api.BranchAndBound;
import quarry.api.Minimax;
import quarry.api.SharedTask;
import quarry.api.Solution;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Random trees and games, with ties, wrong bounds, failures and cycles. Each is solved by the runtime
 * or, if {@code brute}, by looking at all of it. A failure's message names the node that failed.
 */
public record Woods(Kind kind, long seed, boolean brute) implements Task<String> {
  public enum Kind {
    TREE,
    GAME,
    CYCLIC_GAME,
    /** The same, after so many forced moves that only a few plies are left. */
    FAR_GAME,
    SHARED,
    LONG_SHARED,
    CYCLIC_SHARED,
    /** The same, for a root that lies {@code seed % 12 + 1} levels above the limit on depth. */
    DEEP_SHARED
  }

  @Override
  public Step<String> run() {
    if (kind == Kind.TREE) {
      Forest forest = new Forest(seed, new int[] {1, 2, 3});
      Twig root = new Twig(seed, 0, 0, seed % 4 == 3 ? new int[1] : null);
      double limit = seed % 5 == 0 ? 8 : Double.POSITIVE_INFINITY;
      if (brute) {
        Found best = forest.brute(root, Double.NEGATIVE_INFINITY, List.of());
        return Step.done(best == null || best.cost > limit ? "none" : best.text);
      }
      return (forest.sign() > 0 ? Step.minimum(forest, root, limit) : Step.maximum(forest, root, -limit))
          .then(best -> Step.done(best.map(forest::describe).orElse("none")));
    }
    if (kind == Kind.CYCLIC_SHARED || kind == Kind.DEEP_SHARED) {
      int levels = kind == Kind.DEEP_SHARED ? (int) (seed % 12) : Knot.SIZE + 1;
      return brute ? Step.done(Knot.brute(seed, levels)) : Step.forward(new Knot(seed, 0)).then(value -> Step.done("" + value));
    }
    if (kind == Kind.SHARED || kind == Kind.LONG_SHARED) {
      Web top = new Web(kind == Kind.SHARED ? seed : -1 - seed, 0, kind == Kind.SHARED ? 9 : 6);
      return brute ? Step.done(top.brute(new HashMap<>())) : Step.forward(top).then(value -> Step.done(Web.show(value)));
    }
    if (kind == Kind.FAR_GAME) {
      Board board = new Board(seed, 40);
      Square start = new Square(0, -1000 + 2 * (int) (seed % 7), null);
      return brute ? Step.done(board.bruteFromAfar(start)) : Step.score(board, start).then(score -> Step.done("" + score));
    }
    Board board = new Board(seed, kind == Kind.CYCLIC_GAME ? 7 : 0);
    Square start = new Square(0, 0, seed % 4 == 3 ? "text" : null);
    if (brute) {
      return Step.done(board.brute(start));
    }
    return Step.bestMove(board, start).then(best -> Step.done(describe(best)));
  }

  static String describe(BestMove<Square> best) {
    return best.score() + " " + best.move().map(Square::id).orElse(-1);
  }

  static int pick(long seed, long salt, int bound) {
    long mixed = (seed + salt * 0x632BE59BD9B4E019L) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
    return (int) ((mixed >>> 33) % bound);
  }

  /** Enough work that a step reads its clock every few nodes. */
  static void linger() {
    Arrays.fill(new long[4000], 1);
  }

  /** Every call writes to the scratch array, and none may see another's write. */
  record Twig(long id, int depth, int cost, int[] scratch) {}

  record Found(double cost, String text) {}

  record Forest(long seed, int[] steps) implements BranchAndBound<Twig> {
    int sign() {
      return seed % 2 == 0 ? 1 : -1;
    }

    @Override
    public double bound(Twig twig) {
      linger();
      if (seed % 3 == 0 && twig.depth > 2 && pick(twig.id, 1, 60) == 0) {
        throw new IllegalStateException("failed " + twig.id);
      }
      int error = seed % 7 < 3 ? pick(twig.id, 2, 5) - 2 : 0;
      return sign() * (twig.cost + error + (twig.scratch == null ? 0 : 100 * twig.scratch[0]));
    }

    @Override
    public boolean isSolution(Twig twig) {
      return twig.depth == 7 || (twig.depth > 4 && pick(twig.id, 3, 9) == 0);
    }

    @Override
    public List<Twig> branches(Twig twig) {
      if (seed % 3 == 0 && twig.depth > 2 && pick(twig.id, 4, 60) == 0) {
        throw new IllegalStateException("failed " + twig.id);
      }
      int[] scratch = twig.scratch == null ? null : new int[1];
      if (scratch != null) {
        twig.scratch[0]++;
      }
      List<Twig> twigs = new ArrayList<>();
      for (int i = twig.depth == 0 ? -9 : -pick(twig.id, 5, 5); i < 0; i++) {
        long id = twig.id * 31 + pick(twig.id, i, 1 << 30);
        twigs.add(new Twig(id, twig.depth + 1, twig.cost + steps[pick(id, 6, 3)] - 1, scratch));
      }
      return twigs;
    }

    String describe(Solution<Twig> best) {
      return (sign() * best.cost() + 0.0) + " " + best.path().stream().map(Twig::id).toList();
    }

    Found brute(Twig shared, double inherited, List<Long> above) {
      Twig twig = shared.scratch == null ? shared : new Twig(shared.id, shared.depth, shared.cost, new int[1]);
      List<Long> path = new ArrayList<>(above);
      path.add(twig.id);
      double cost = inherited;
      List<Twig> twigs;
      try {
        cost = Math.max(cost, sign() * bound(twig) + 0.0);
        if (isSolution(twig)) {
          return new Found(cost, cost + " " + path);
        }
        twigs = branches(twig);
      } catch (IllegalStateException e) {
        return new Found(cost, e.getMessage());
      }
      Found best = null;
      for (Twig next : twigs) {
        Found found = brute(next, cost, path);
        best = found != null && (best == null || found.cost < best.cost) ? found : best;
      }
      return best;
    }
  }

  record Square(int id, int ply, String note) {}

  /** What is known of a score. */
  record Range(int least, int most) {}

  /** Many lines lead to each square. In a cyclic game a move may lead to any of so many squares. A negative ply has one move. */
  record Board(long seed, int squares) implements Minimax<Square> {
    static final Range UNKNOWN = new Range(-MAX_SCORE, MAX_SCORE);
    static final Range DRAW = new Range(0, 0);

    int of(Square square, int salt, int bound) {
      return pick(seed * 1009 + square.id * 17L + square.ply, salt, bound);
    }

    @Override
    public List<Square> moves(Square square) {
      if (square.ply < 0) {
        return List.of(new Square(0, square.ply + 1, null));
      }
      linger();
      boolean cyclic = squares > 0;
      if (seed % 3 == 0 && square.ply > 1 && of(square, 1, 25) == 0) {
        throw new IllegalStateException("failed");
      }
      int count = square.ply == 9 ? 0 : cyclic ? of(square, 2, 3) : square.ply < 2 ? 11 : of(square, 2, 6);
      List<Square> moves = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        moves.add(new Square(of(square, 10 + i, cyclic ? squares : 40), cyclic ? 0 : square.ply + 1, square.note));
      }
      return moves;
    }

    @Override
    public int score(Square square) {
      return (of(square, 3, 9) - 4) * (seed % 5 == 0 ? 1234 : 1);
    }

    @Override
    public int atLeast(Square square) {
      return seed % 2 == 0 && square.ply >= 0 && of(square, 4, 4) == 0 ? of(square, 5, 6) - 4 : -MAX_SCORE;
    }

    @Override
    public int atMost(Square square) {
      return seed % 2 == 0 && square.ply >= 0 && of(square, 6, 4) == 0 ? 4 - of(square, 7, 6) : MAX_SCORE;
    }

    /** Endless play is a draw, but one player must be able to force the score. */
    String brute(Square start) {
      Map<String, Range> known = new HashMap<>();
      Range score = range(start, 0, DRAW, known);
      Range forced = range(start, 0, UNKNOWN, new HashMap<>());
      if (score.least < score.most || (forced.least < 0 && forced.most > 0)) {
        return "failed";
      }
      List<Square> moves = moves(start);
      for (int i = 0; i < moves.size(); i++) {
        Range reply = range(moves.get(i), 1, DRAW, known);
        if (-reply.most >= score.least) {
          return describe(new BestMove<>(score.least, Optional.of(moves.get(i))));
        } else if (-reply.least >= score.least) {
          return "failed";
        }
      }
      // Only a wrong bound gives a score that no move gets.
      return describe(new BestMove<>(score.least, moves.stream().findFirst()));
    }

    /** What the limit leaves open may fail, or else be the score that the game has with no limit. */
    String bruteFromAfar(Square start) {
      Range forced = range(start, 0, UNKNOWN, new HashMap<>());
      return forced.least == forced.most ? "" + forced.least : "failed|" + range(new Square(0, 0, null), 0, DRAW, new HashMap<>()).least;
    }

    Range range(Square square, int ply, Range beyond, Map<String, Range> known) {
      if (ply > 1000) {
        return beyond;
      }
      String key = square.id + " " + ply;
      if (!known.containsKey(key)) {
        int floor = atLeast(square);
        int ceiling = Math.max(floor, atMost(square));
        Range range = unbounded(square, ply, beyond, known);
        known.put(key, new Range(Math.clamp(range.least, floor, ceiling), Math.clamp(range.most, floor, ceiling)));
      }
      return known.get(key);
    }

    Range unbounded(Square square, int ply, Range beyond, Map<String, Range> known) {
      List<Square> moves;
      try {
        moves = moves(square);
      } catch (IllegalStateException e) {
        return UNKNOWN;
      }
      int least = moves.isEmpty() ? score(square) : -MAX_SCORE;
      int most = least;
      for (Square move : moves) {
        Range reply = range(move, ply + 1, beyond, known);
        least = Math.max(least, -reply.most);
        most = Math.max(most, -reply.least);
      }
      return new Range(least, most);
    }
  }

  /** Not shared itself. A long one takes more frames than a frontier holds. */
  record Corridor(Web end, int length) implements Task<Object> {
    @Override
    public Step<Object> run() {
      return Step.forward(length == 0 ? end : new Corridor(end, length - 1));
    }
  }

  /** Gives its array back, after it has handed out one of its own. */
  record Echo(int[] mark, int times) implements Task<int[]> {
    @Override
    public Step<int[]> run() {
      int[] own = {times};
      return times == 0 ? Step.done(mark) : Step.all(List.of(new Echo(own, 0), new Echo(mark, 0))).then(back -> Step.done(back.get(0) == own ? back.get(1) : own));
    }
  }

  /** A shared task that travels as bytes. */
  record Boxed(int[] id, long seed, int level) implements SharedTask<Object> {
    @Override
    public Step<Object> run() {
      return Step.forward(new Web(seed, id[0]++, level));
    }
  }

  /** Each is reached along many paths and at many depths. Its value is of any of several types. With a negative seed some are long. */
  record Web(long seed, int id, int level) implements SharedTask<Object> {
    int of(int salt, int bound) {
      return pick(seed * 1009 + id * 17L + level, salt, bound);
    }

    List<Web> parts() {
      if (seed % 3 == 0 && of(1, seed < 0 ? 8 : 30) == 0) {
        throw new IllegalStateException("failed");
      }
      List<Web> parts = new ArrayList<>();
      for (int i = level <= 0 ? 0 : of(2, 25) == 0 ? 34 : 2 + of(3, 2); i > 0; i--) {
        parts.add(new Web(seed, of(10 + i, 4), level - 1 - of(50 + i, 3)));
      }
      return parts;
    }

    @Override
    public Step<Object> run() {
      Arrays.fill(new long[seed < 0 && of(4, 3) == 0 ? 2_500_000 : of(4, 10) == 0 ? 100_000 : 10_000], 1);
      List<Task<Object>> tasks = new ArrayList<>();
      for (Web part : parts()) {
        int way = of(part.id + 5, 40);
        tasks.add(way < 25 ? part : way < 32 ? new Boxed(new int[] {part.id}, seed, part.level) : new Corridor(part, way == 39 ? 600 : 1));
      }
      if (isSearch()) {
        List<Step<Boolean>> odd = new ArrayList<>();
        tasks.forEach(task -> odd.add(Step.forward(task).then(value -> Step.done(isOdd(show(value))))));
        return Step.anyOf(odd).then(Step::done);
      }
      if (of(102, 3) == 0) {
        // Three tasks hold one array, which keeps a label from the depth at which it was made.
        int[] mark = {id};
        Step<List<int[]>> echoes = Step.all(List.of(new Echo(mark, 1), new Echo(mark, 0)));
        return Step.both(echoes, Step.all(tasks), (back, values) -> Step.done(back.get(0) == mark && back.get(1) == mark ? value(values.stream().map(Web::show).toList()) : "apart"));
      }
      return Step.all(tasks).then(values -> Step.done(value(values.stream().map(Web::show).toList())));
    }

    boolean isSearch() {
      return of(100, 5) == 0;
    }

    static boolean isOdd(String shown) {
      return shown.hashCode() % 2 != 0;
    }

    Object value(List<String> parts) {
      int hash = parts.hashCode() + id;
      return List.of(hash, 3L * hash, hash / 7.0, "text " + hash, new int[] {hash}).get(of(101, 5));
    }

    /** It changes an array, which no other taker may see. */
    static String show(Object value) {
      return value instanceof int[] array ? "array " + array[0]++ : String.valueOf(value);
    }

    String brute(Map<Web, String> known) {
      if (!known.containsKey(this)) {
        String shown;
        try {
          List<String> parts = new ArrayList<>();
          parts().forEach(part -> parts.add(part.brute(known)));
          boolean found = isSearch() && parts.stream().anyMatch(part -> !part.equals("failed") && isOdd(part));
          shown = found ? "true" : parts.contains("failed") ? "failed" : isSearch() ? "false" : show(value(parts));
        } catch (IllegalStateException e) {
          shown = "failed";
        }
        known.put(this, shown);
      }
      return known.get(this);
    }
  }

  /** An and/or graph in which any task may need any other. */
  record Knot(long seed, int id) implements SharedTask<Boolean> {
    static final int SIZE = 40;

    int of(int salt, int bound) {
      return pick(seed * 1009 + id, salt, bound);
    }

    boolean fails() {
      return seed % 3 == 0 && of(1, 8) == 0;
    }

    boolean isAny() {
      return of(2, 3) > 0;
    }

    List<Knot> parts() {
      List<Knot> parts = new ArrayList<>();
      for (int i = id > 0 && of(3, 4) == 0 ? 0 : 2 + of(4, 2); i > 0; i--) {
        parts.add(new Knot(seed, of(10 + i, SIZE)));
      }
      return parts;
    }

    @Override
    public Step<Boolean> run() {
      Arrays.fill(new long[of(5, 3) == 0 ? 100_000 : 1], 1);
      if (fails()) {
        throw new IllegalStateException("failed");
      }
      return isAny() ? Step.any(parts()) : Step.all(parts()).then(values -> Step.done(!values.contains(false)));
    }

    /** What the plain recursion gives with so many levels to spare, found for all tasks a level at a time. */
    static String brute(long seed, int levels) {
      String[] known = new String[SIZE];
      Arrays.fill(known, "endless");
      for (int level = 0; level <= levels; level++) {
        String[] below = known.clone();
        for (int id = 0; id < SIZE; id++) {
          Knot knot = new Knot(seed, id);
          List<String> parts = knot.parts().stream().map(part -> below[part.id]).toList();
          String any = List.of("true", "endless", "failed").stream().filter(parts::contains).findFirst().orElse("false");
          String all = parts.stream().filter(it -> it.equals("endless") || it.equals("failed")).findFirst().orElse("" + !parts.contains("false"));
          known[id] = knot.fails() ? "failed" : knot.isAny() ? any : level == 0 ? "endless" : all;
        }
      }
      return known[0];
    }
  }
}
