package quarry.runtime.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.api.Minimax;
import quarry.model.Cuts;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.runtime.search.Setbacks.Question;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * Finds whether a position's score is above a number: alpha-beta with a null window. As under
 * {@code any}, it is true if one move makes it so, and otherwise fails if one move fails. The table
 * holds only what this worker has proved, so it changes no answer.
 *
 * <p>A cut is a line of moves. Those to its left are searched, and the rest become tasks. The table
 * is not asked about positions on the line, so every worker leaves the same tasks.
 */
final class Probing {
  // What a search gives in place of a bound on the score.
  private static final int FAILED = Integer.MIN_VALUE;
  private static final int STOPPED = Integer.MIN_VALUE + 1;

  /** Moving a smaller task costs more than running it, since the table stays behind. */
  private static final long EAGER_MS = 50;

  /** So many moves are tried one at a time where one is expected to make the others needless. */
  private static final int ELDERS = 3;

  private static final int MAX_TASKS_PER_PLY = 8;
  private static final int MAX_CUT_PLIES = 64;

  /** A position whose moves are being searched. */
  private static final class Frame {
    Object position = this;
    int above;
    int first;
    int move;
    int end;
    long openedFuel;

    /** The leftmost among the moves so far. */
    @Nullable Outcome failure;
  }

  private final SearchStep step;
  private final Engine engine;
  private final Calls calls;
  private final StepOrder order;
  private final SearchTask.Probe probe;
  private final Visit visit;
  private final Timer timer;
  private final Scores scores;
  private final Hash salt;
  private final Frame[] frames = new Frame[Visit.MAX_PLIES + 2];
  private final Setbacks setbacks;

  /** The given cut, or null if the clock is to choose one. */
  private int @Nullable [] line;

  /** Once it has stopped: how many frames the cut has, or 0 if there is no result. */
  private int cutPlies;

  // Of the latest search: its failure, or how many plies below it its proof goes.
  private @Nullable Outcome failure;
  private int height;

  Probing(SearchStep step, Minimax<Object> game, StepOrder order) {
    this.step = step;
    this.order = order;
    engine = step.engine;
    calls = step.calls;
    probe = step.task.getProbe();
    visit = new Visit(game, calls);
    timer = new Timer(engine, calls, order);
    scores = new Scores(step.memory.tables());
    setbacks = step.memory.tables().setbacks();
    salt = step.named().hash();
  }

  static StepReport.Builder negate(Engine engine) {
    if (!(engine.input() instanceof Boolean isAbove)) {
      throw new Malformed("a probe gave no truth");
    }
    return StepReport.newBuilder().setOutcome(engine.outcome(!isAbove));
  }

  StepReport.Builder run() {
    Malformed.unless(
        Math.abs((long) probe.getAbove()) <= Minimax.MAX_SCORE + 1, "a probe is out of range");
    Malformed.unless(probe.getFrom() >= 0 && probe.getPly() >= 0, "a probe is out of range");
    Object start = step.start();
    StepReport.Builder report = null;
    if (order.hasMaxFuel() || !order.getCut().isEmpty()) {
      line = Paths.parse(order.getCut(), MAX_CUT_PLIES);
      report = attempt(start);
    }
    if (report == null && !order.hasMaxFuel()) {
      line = null;
      timer.restart();
      report = attempt(start);
    }
    return (report == null ? StepReport.newBuilder().setOutOfFuel(true) : report)
        .setTasks(calls.visits)
        .setFuel(step.memory.fuelToReport(calls.fuel, order.hasMaxFuel()));
  }

  private StepReport.@Nullable Builder attempt(Object start) {
    boolean onLine = line != null && line.length > 0;
    int bound;
    if (probe.getTo() == 0) {
      bound = search(start, probe.getAbove(), 0, onLine);
    } else if (visit.moves(start)) {
      int end = Math.min(probe.getTo(), visit.moves.length);
      bound = searchMoves(start, probe.getAbove(), 0, onLine, probe.getFrom(), end);
    } else {
      bound = failed(start, probe.getAbove(), 0);
    }
    if (bound == STOPPED) {
      return cutPlies == 0 ? null : rest();
    }
    return StepReport.newBuilder()
        .setOutcome(
            bound == FAILED
                ? Objects.requireNonNull(failure)
                : engine.outcome(bound > probe.getAbove()));
  }

  /**
   * Gives a number above {@code above} that the score reaches, or else one that it does not pass.
   */
  private int search(Object position, int above, int level, boolean onLine) {
    int ply = probe.getPly() + level;
    if (!visit.bounds(position, ply)) {
      return failed(position, above, level);
    }
    int least = visit.least;
    int most = visit.most;
    height = 0;
    if (least > above || most <= above) {
      return least > above ? least : most;
    }
    calls.print.take(position, salt.a(), salt.b());
    long high = calls.print.high;
    long low = calls.print.low;
    int knownHeight = 0;
    if (!onLine && scores.find(high, low, ply, scores.isLarge(ply))) {
      knownHeight = scores.height;
      least = scores.least;
      most = scores.most;
      if (least > above || most <= above) {
        height = knownHeight;
        return least > above ? least : most;
      }
    }
    if (!onLine && step.memory.hasSetbacks) {
      failure = setbacks.get(new Question(high, low, above, ply));
      if (failure != null) {
        return FAILED;
      }
    }
    long visitsBefore = calls.visits;
    if (!visit.moves(position)) {
      return failed(position, above, level);
    } else if (visit.moves.length == 0) {
      return Math.clamp(visit.score, least, most);
    }
    int bound =
        !onLine && scores.isLarge(ply) && hasKnownRefutation(above, ply)
            ? -scores.most
            : searchMoves(position, above, level, onLine, 0, visit.moves.length);
    if (bound == FAILED) {
      step.memory.hasSetbacks = true;
      setbacks.put(new Question(high, low, above, ply), Objects.requireNonNull(failure));
    } else if (bound != STOPPED) {
      bound = Math.clamp(bound, least, most);
      height = Math.max(height, knownHeight);
      scores.least = bound > above ? bound : least;
      scores.most = bound > above ? most : bound;
      scores.height = height;
      scores.put(high, low, ply, calls.visits - visitsBefore);
    }
    return bound;
  }

  /** Whether the table has one of the latest visit's moves as good enough. It then holds that. */
  private boolean hasKnownRefutation(int above, int ply) {
    for (Object move : visit.moves) {
      calls.print.take(move, salt.a(), salt.b());
      if (scores.find(calls.print.high, calls.print.low, ply + 1, true) && -scores.most > above) {
        height = scores.height + 1;
        return true;
      }
    }
    return false;
  }

  /** Searches some of the moves of the latest visit. */
  private int searchMoves(
      Object position, int above, int level, boolean onLine, int first, int end) {
    Object[] moves = visit.moves;
    Frame frame = open(position, above, level, first, end);
    int best = -Minimax.MAX_SCORE - 1;
    int highest = 0;
    for (int move = first; move < end; move++) {
      frame.move = move;
      boolean staysOnLine = onLine && Objects.requireNonNull(line)[level] == move;
      if (staysOnLine && level + 1 == Objects.requireNonNull(line).length) {
        cutPlies = level + 1;
        return STOPPED;
      } else if (timer.ticks() && stops(level)) {
        return STOPPED;
      }
      int reply = search(moves[move], -above - 1, level + 1, staysOnLine);
      if (reply == STOPPED) {
        return STOPPED;
      } else if (reply == FAILED) {
        frame.failure = frame.failure == null ? failure : frame.failure;
      } else if (-reply > above) {
        height++;
        return -reply;
      } else {
        best = Math.max(best, -reply);
        highest = Math.max(highest, height);
      }
    }
    height = highest + 1;
    if (frame.failure != null) {
      failure = frame.failure;
      return FAILED;
    }
    return best;
  }

  private Frame open(Object position, int above, int level, int first, int end) {
    Frame frame = frames[level];
    if (frame == null) {
      frame = new Frame();
      frames[level] = frame;
    }
    frame.position = position;
    frame.above = above;
    frame.first = first;
    frame.end = end;
    frame.openedFuel = calls.fuel;
    frame.failure = null;
    return frame;
  }

  private int failed(Object position, int above, int level) {
    failure = visit.failure(engine, taskAt(position, above, level).build());
    return FAILED;
  }

  /**
   * Whether to stop here. The cut is made at the deepest position that has taken much of the step,
   * so that the tasks beside the line are large. What was found below it stays in the table.
   */
  private boolean stops(int level) {
    cutPlies = 0;
    if (line != null) {
      return timer.givesUp();
    }
    long dueMs = timer.isEager() && !step.memory.hasSetbacks ? EAGER_MS : Cuts.LAST_TASK_MS;
    if (timer.ageNanos < dueMs * Timer.MS) {
      return false;
    }
    long halfFuel = (calls.fuel + frames[0].openedFuel) / 2;
    boolean advances = false;
    int plies = 0;
    while (plies <= level && plies < MAX_CUT_PLIES && frames[plies].openedFuel <= halfFuel) {
      Frame frame = frames[plies++];
      advances |= frame.end - frame.first > 1 || plies > 1;
    }
    cutPlies = advances ? plies : 0;
    return advances;
  }

  /** The graph of what is left, from the bottom of the line to its top. */
  private StepReport.Builder rest() {
    Sketch graph = new Sketch(engine);
    int[] moves = new int[cutPlies];
    int below = -1;
    for (int level = cutPlies - 1; level >= 0; level--) {
      Frame frame = frames[level];
      moves[level] = frame.move;
      List<Integer> inputs = new ArrayList<>();
      int next = frame.move;
      if (below >= 0) {
        SearchTask.Builder negation = taskAt(frame.position, frame.above, level);
        inputs.add(graph.waiting(Vertex.Kind.THEN, below, negation.setNegate(negation.getProbe())));
        next++;
      }
      for (int tasks = MAX_TASKS_PER_PLY; next < frame.end; tasks--) {
        int end = next + (tasks > 2 ? 1 : Math.ceilDiv(frame.end - next, tasks));
        SearchTask.Builder part = taskAt(frame.position, frame.above, level);
        part.getProbeBuilder().setFrom(next).setTo(end);
        // A host runs its deepest task next, and lends its shallowest.
        inputs.add(graph.spawn(part, level + (below < 0 && next == frame.move ? 2 : 1)));
        next = end;
      }
      // If the first move has failed at the position above, the others there most likely will too.
      boolean expectsRefutation = level > 0 && frames[level - 1].move > 0;
      int elders = Math.clamp((expectsRefutation ? ELDERS : 1) - frame.move, 0, inputs.size());
      for (int i = elders - 1; i >= 0; i--) {
        List<Integer> younger = inputs.subList(i, inputs.size());
        int gate = graph.inTurn(younger);
        younger.clear();
        inputs.add(gate);
      }
      inputs.addFirst(graph.done(frame.failure == null ? engine.outcome(false) : frame.failure));
      below = graph.inTurn(inputs);
    }
    return graph.report().setCut(Paths.wire(moves).toByteString());
  }

  private SearchTask.Builder taskAt(Object position, int above, int level) {
    return SearchTask.newBuilder()
        .setStart(calls.bytesOf(position))
        .setProbe(SearchTask.Probe.newBuilder().setAbove(above).setPly(probe.getPly() + level));
  }
}
