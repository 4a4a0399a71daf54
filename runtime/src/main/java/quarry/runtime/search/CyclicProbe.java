package quarry.runtime.search;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.runtime.search.Fixpoint.Verdict;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;

/**
 * Answers a probe whose lines go round in circles or past the limit on plies, with {@link
 * Fixpoint}. All that it finds goes into the tables.
 */
final class CyclicProbe {
  private static final Object[] NONE = {};

  /** With no table, it keeps so many of the latest answers of each size that met no cycle. */
  private static final int KEPT_PER_TIER = 1 << 18;

  private record Key(long high, long low, int above) {}

  private final SearchStep step;
  private final Visit visit;
  private final Scores scores;
  private final Answers answers;
  private final BooleanSupplier stops;
  private final Map<Key, Question> questions = new HashMap<>();
  private @Nullable Question root;
  private boolean usesTables;

  /** Null unless it is retracing. */
  private @Nullable Eviction<Key> oblivion;

  /** The number nearest to 0 for which every question so far would have gone the same way. */
  private int nearestAlike;

  CyclicProbe(SearchStep step, Visit visit, int bias, BooleanSupplier stops) {
    this.step = step;
    this.visit = visit;
    this.stops = stops;
    scores = new Scores(step, bias);
    answers = new Answers(step.memory);
  }

  /** Unless it is {@code exact}, it may give {@link Verdict#UNSURE}. */
  Verdict answer(Object position, int above, int ply, boolean exact) {
    int plies = Visit.MAX_PLIES - ply;
    return exact
        ? Fixpoint.solve(mayUseTables -> begin(position, above, mayUseTables), plies, stops)
        : Fixpoint.attempt(begin(position, above, true), plies, stops);
  }

  /** For a probe of a game's first position. It uses no table, so all peers find the same. */
  Verdict retrace(Object start, SearchTask.Probe probe) {
    oblivion = new Eviction<>(KEPT_PER_TIER);
    nearestAlike = probe.getAbove() < 0 ? -1 : 0;
    root = begin(start, probe.getAbove(), false);
    if (probe.getTo() > 0) {
      root = new Question(null, start, probe.getAbove());
      root.first = probe.getFrom();
      root.end = probe.getTo();
    }
    return Fixpoint.explore(root, Visit.MAX_PLIES, stops);
  }

  /**
   * After a {@link #retrace} that has left its root open. Endless play is a draw, so only the
   * player who needs more than 0 has to force anything. This says whether that player could, were
   * all positions that lie too deep wins.
   */
  boolean dependsOnDepth() {
    // For each open question, how many more of its open inputs that player has to win.
    Map<Goal, Integer> missing = new HashMap<>(Map.of(root(), 0));
    ArrayDeque<Goal> won = new ArrayDeque<>();
    for (ArrayDeque<Goal> open = new ArrayDeque<>(List.of(root())); !open.isEmpty(); ) {
      Question question = (Question) open.pop();
      List<Goal> replies = question.inputs.stream().filter(it -> !it.isResolved).toList();
      replies.stream().filter(it -> missing.putIfAbsent(it, 0) == null).forEach(open::add);
      missing.put(question, !question.isOpen ? 0 : question.above >= 0 ? 1 : replies.size());
      if (!question.isOpen) {
        won.add(question);
      }
    }
    while (!won.isEmpty()) {
      for (Goal user : won.pop().users) {
        if (missing.containsKey(user) && missing.merge(user, -1, Integer::sum) == 0) {
          won.add(user);
        }
      }
    }
    return Objects.requireNonNull(missing.get(root())) <= 0;
  }

  /** After {@link #retrace}: it would have found the same for all numbers as far as this one. */
  int nearestAlike() {
    return nearestAlike;
  }

  /** The root, with its answer if it is resolved. */
  Question root() {
    return Objects.requireNonNull(root);
  }

  private Question begin(Object position, int above, boolean mayUseTables) {
    usesTables = mayUseTables;
    questions.clear();
    root = about(position, above);
    return root;
  }

  private Question about(Object position, int above) {
    scores.name(position, above);
    return questions.computeIfAbsent(
        new Key(scores.high, scores.low, above), key -> new Question(key, position, above));
  }

  /** Whether a position's score is above a number. */
  final class Question extends Goal {
    /** As {@link Probing} gives it, unless there is a failure. */
    int bound;

    @Nullable Outcome failure;

    final int above;

    /** Null if it asks about some of the moves only. */
    private final @Nullable Key key;

    private final Object position;
    private Object[] moves = NONE;
    private int first;
    private int end = Integer.MAX_VALUE;
    private int taken;
    private long fuelBefore;
    private long visitsBefore;
    private boolean isWorthKeeping;

    /** It has its answer, and met no cycle on the way. */
    private boolean isPlain;

    private Question(@Nullable Key key, Object position, int above) {
      this.key = key;
      this.position = position;
      this.above = above;
      bound = above;
    }

    int plies() {
      return height;
    }

    @Override
    protected boolean isCall() {
      return true;
    }

    @Override
    protected boolean open() {
      fuelBefore = step.calls.fuel;
      visitsBefore = step.calls.visits;
      if (!visit.bounds(position)) {
        return fail();
      } else if (key != null && decides(visit.least, visit.most)) {
        return true;
      } else if (key != null && usesTables) {
        if (answers.find(key.high, key.low, above)) {
          height = answers.height;
          failure = answers.failure;
          bound = answers.isAbove ? above + 1 : above;
          return !Join.ENDLESS.equals(failure);
        } else if (scores.find(key.high, key.low, 0, true) && decides(scores.least, scores.most)) {
          height = scores.height;
          return true;
        }
      }
      isWorthKeeping = true;
      if (!visit.moves(position)) {
        return fail();
      }
      moves = visit.moves;
      width = Math.max(0, Math.min(end, moves.length) - first);
      bound = above;
      if (moves.length == 0) {
        bound = Math.clamp(visit.score, visit.least, visit.most);
        compareWith(bound);
      }
      return width == 0;
    }

    /** Notes that the answer rests on whether this score is above the number. */
    private void compareWith(int score) {
      int asked = root().above;
      int own = above == asked ? score : -score;
      if (asked >= 0 && own <= asked) {
        nearestAlike = Math.max(nearestAlike, own);
      } else if (asked < 0 && own > asked) {
        nearestAlike = Math.min(nearestAlike, own - 1);
      }
    }

    private boolean decides(int least, int most) {
      compareWith(least);
      compareWith(most);
      bound = least > above ? least : most;
      return least > above || most <= above;
    }

    private boolean fail() {
      int worth = scores.worthOfFailure(above);
      failure = worth == 0 ? Probing.UNKNOWN : null;
      bound = worth > 0 ? above + 1 : above;
      return true;
    }

    @Override
    protected Goal input(int index) {
      return about(moves[first + index], -above - 1);
    }

    @Override
    protected boolean isAny() {
      return true;
    }

    @Override
    protected boolean isDecidedBy(Goal input) {
      Question reply = (Question) input;
      return reply.failure == null && -reply.bound > above;
    }

    @Override
    protected boolean take(Goal input) {
      if (isDecidedBy(input)) {
        bound = above + 1;
        return true;
      }
      failure = failure == null ? ((Question) input).failure : failure;
      return ++taken == width;
    }

    @Override
    protected void keep() {
      moves = NONE;
      if (key == null) {
        return;
      } else if (usesTables) {
        questions.remove(key);
      } else if (oblivion != null) {
        forgetIfPlain(key, oblivion);
      }
      long fuel = step.calls.fuel - fuelBefore;
      if (isWorthKeeping && failure != null) {
        answers.put(key.high, key.low, above, failure, height, fuel);
      } else if (isWorthKeeping) {
        answers.put(key.high, key.low, above, bound > above, height, fuel);
      }
    }

    /** What is forgotten follows from the walk alone, so all peers still find the same. */
    private void forgetIfPlain(Key own, Eviction<Key> oblivion) {
      isPlain = inputs.stream().allMatch(input -> ((Question) input).isPlain);
      Key old = isPlain ? oblivion.note(own, step.calls.visits - visitsBefore) : null;
      if (old != null) {
        questions.remove(old);
      }
    }

    @Override
    protected void keepEndless() {
      if (key != null && isWorthKeeping) {
        answers.put(key.high, key.low, above, Join.ENDLESS, 0, step.calls.fuel - fuelBefore);
      }
    }
  }
}
