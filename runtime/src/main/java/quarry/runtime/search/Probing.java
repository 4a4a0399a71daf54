package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.api.Minimax;
import quarry.model.Cuts;
import quarry.model.Join;
import quarry.model.Malformed;
import quarry.runtime.search.Fixpoint.Verdict;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Finds whether a position's score is above a number: alpha-beta with a null window. As under
 * {@code any}, it is true if one move makes it so, and otherwise {@link #UNKNOWN} if one move
 * fails. The table holds only what this worker has proved, so it changes no answer. Past the limit
 * on plies a line is {@link Join#ENDLESS}. Where lines repeat or come to that limit, a {@link
 * CyclicProbe} finds the answer.
 *
 * <p>A cut is a line of moves. Those to its left are searched, and the rest become tasks. The table
 * is not asked about positions on the line, so every worker leaves the same tasks.
 */
final class Probing {
  // What a search gives in place of a bound on the score.
  private static final int FAILED = Integer.MIN_VALUE;
  private static final int STOPPED = Integer.MIN_VALUE + 1;

  /** A position further up has its answer, in {@link #answer}. */
  private static final int OVERTAKEN = Integer.MIN_VALUE + 2;

  /** Moving a smaller task costs more than running it, since the table stays behind. */
  private static final long EAGER_MS = 100;

  private static final int MAX_CUT_PLIES = 64;

  /** What a trial gives in place of a truth, and its cut. */
  static final Integer TOO_LONG = 0;

  private static final ByteString GIVEN_UP = ByteString.copyFromUtf8("long");

  /** Any probe with no bias may give this, and {@link Narrowing} then asks with one. */
  static final Outcome UNKNOWN =
      Outcome.newBuilder()
          .setFailure(Failure.newBuilder().setKind("limit").setMessage("a probe is given up"))
          .build();

  /** The cut of a step that does so because of {@link #MAX_FAILURES}, or for being wary. */
  private static final ByteString FAILING = ByteString.copyFromUtf8("failing");

  /** An unknown move prunes nothing, so where there are many, a probe would walk the whole game. */
  private static final int MAX_FAILURES = 64;

  /** A team takes about this long to gather and to have its answer proved. */
  private static final long TRIAL_MS = 250;

  private final SearchStep step;
  private final Engine engine;
  private final Calls calls;
  private final StepOrder order;
  private final SearchTask.Probe probe;
  private final Visit visit;
  private final Timer timer;
  private final Scores scores;
  private final Ply[] frames = new Ply[Visit.MAX_PLIES + 2];
  private final Answers answers;
  private final CallStack trail = new CallStack();

  /** The given cut, or null if the clock is to choose one. */
  private int @Nullable [] line;

  /** That of the position at level 0. */
  private int firstPly;

  /** If it is not null, it alone says when to stop, and there is no cut. */
  private @Nullable BooleanSupplier limit;

  private long maxFailures = Long.MAX_VALUE;

  /** Once it has stopped: how many frames the cut has, or 0 if there is no result. */
  private int cutPlies;

  // Of the latest search: its failure, or how many plies below it its proof goes.
  private @Nullable Outcome failure;
  private int height;

  // What a circuit has found last, and for the position at which level.
  private int answer;
  private int answerLevel;

  /** What the entries that were used stand for. Each counts half, since their proofs overlap. */
  private long borrowedFuel;

  Probing(SearchStep step, Minimax<Object> game, StepOrder order) {
    this.step = step;
    this.order = order;
    engine = step.engine;
    calls = step.calls;
    probe = step.task.getProbe();
    firstPly = probe.getPly();
    visit = new Visit(game, step);
    timer = new Timer(step, order);
    scores = new Scores(step, probe.getBias());
    answers = new Answers(step.memory);
  }

  static StepReport.Builder negate(Engine engine) {
    if (!(engine.input() instanceof Boolean isAbove)) {
      throw new Malformed("a probe gave no truth");
    }
    return StepReport.newBuilder().setOutcome(engine.outcome(!isAbove));
  }

  static void validate(SearchTask.Probe probe) {
    Malformed.unless(
        Math.abs((long) probe.getAbove()) <= Visit.BEYOND + 1
            && Math.abs((long) probe.getBias()) <= 1
            && (probe.getBias() != 0 || !probe.getLight())
            && probe.getFrom() >= 0
            && probe.getTo() >= 0
            && probe.getPly() >= 0
            && probe.getPly() <= Visit.MAX_PLIES,
        "a probe is out of range");
  }

  StepReport.Builder run() {
    validate(probe);
    Object start = step.start();
    return calls.allowing(probe.getLight() ? Calls.LIGHT_FUEL : Calls.ANY_FUEL, () -> run(start));
  }

  private StepReport.Builder run(Object start) {
    StepReport.Builder report = null;
    if (probe.getTrial() && order.getCut().equals(GIVEN_UP)) {
      report = givenUp();
    } else if (probe.getBias() == 0 && (order.getCut().equals(FAILING) || order.getWary())) {
      report = unknown();
    } else if (order.hasMaxFuel() || !order.getCut().isEmpty()) {
      line = Paths.parse(order.getCut(), MAX_CUT_PLIES);
      report = attempt(start);
    }
    if (report == null && !order.hasMaxFuel()) {
      line = null;
      timer.restart();
      if (probe.getTrial() && !order.getHost().isEmpty()) {
        limit = () -> timer.ageNanos > TRIAL_MS * Timer.MS;
      }
      maxFailures = probe.getBias() == 0 ? MAX_FAILURES : Long.MAX_VALUE;
      report = attempt(start);
      report = report != null ? report : isFailing() ? unknown() : limit != null ? givenUp() : null;
    }
    if (report == null) {
      report = StepReport.newBuilder().setOutOfFuel(true);
    }
    return report
        .setTasks(calls.visits)
        .setFuel(
            Cuts.fuelWithTable(order.hasMaxFuel(), calls.fuel, step.memory.staked(timer.stake)));
  }

  private StepReport.Builder givenUp() {
    return StepReport.newBuilder().setOutcome(engine.outcome(TOO_LONG)).setCut(GIVEN_UP);
  }

  private static StepReport.Builder unknown() {
    return StepReport.newBuilder().setOutcome(UNKNOWN).setCut(FAILING);
  }

  private boolean isFailing() {
    return visit.failures > maxFailures;
  }

  /** Whether the score is above the number just as is expected. Null if it was stopped. */
  @Nullable Boolean finds(
      Object position,
      int ply,
      int above,
      boolean isAbove,
      @Nullable Advice advice,
      BooleanSupplier stops) {
    limit = stops;
    firstPly = ply;
    visit.stopsIfHeavy = true;
    int bound = search(position, above, 0, false, advice);
    return bound == STOPPED ? null : (Boolean) (bound != FAILED && (bound > above) == isAbove);
  }

  Adviser adviser() {
    return new Adviser(visit, calls, scores, probe.getPly());
  }

  private StepReport.@Nullable Builder attempt(Object start) {
    boolean onLine = line != null && line.length > 0;
    int above = probe.getAbove();
    Advice advice = Advice.parse(order.getAdvice());
    long fuelBefore = calls.fuel;
    int bound;
    if (probe.getTo() == 0) {
      bound = search(start, above, 0, onLine, advice);
    } else if (visit.moves(start)) {
      int end = Math.min(probe.getTo(), visit.moves.length);
      Ply frame = open(start, above, 0, probe.getFrom(), end, fuelBefore);
      frame.isWhole = false;
      bound = searchMoves(frame, 0, onLine, advice);
    } else {
      bound = failed(above);
    }
    if (bound == STOPPED && (cutPlies == 0 || isFailing())) {
      return null;
    }
    List<Ply> cut = List.of(Arrays.copyOf(frames, bound == STOPPED ? cutPlies : 0));
    StepReport.Builder report =
        bound == STOPPED
            ? Remainder.of(cut, step)
            : StepReport.newBuilder()
                .setOutcome(
                    bound == FAILED
                        ? Objects.requireNonNull(failure)
                        : engine.outcome(bound > above));
    if (order.hasMaxFuel() || engine.isInlined()) {
      return report;
    }
    Adviser adviser = adviser();
    if (bound == STOPPED) {
      adviser.beside(cut);
    } else if (probe.getTo() == 0) {
      adviser.at(start, above, 0);
    } else if (bound != FAILED) {
      adviser.below(ply(0));
    }
    return report.setAdvice(adviser.advice());
  }

  /**
   * Gives a number above {@code above} that the score reaches, or else one that it does not pass.
   */
  private int search(
      Object position, int above, int level, boolean onLine, @Nullable Advice advice) {
    int ply = firstPly + level;
    long lineFuel = calls.fuel;
    if (ply > Visit.MAX_PLIES) {
      return circuit(position, above, level, outermost(level), beginCircuit());
    } else if (!visit.bounds(position)) {
      return failed(above);
    }
    int least = visit.least;
    int most = visit.most;
    height = 0;
    if (least > above || most <= above) {
      return least > above ? least : most;
    }
    scores.name(position, above);
    long high = scores.high;
    long low = scores.low;
    int knownHeight = 0;
    int knownRefutation = Ply.NONE;
    boolean isLarge = scores.isLarge(ply);
    if (!onLine && scores.find(ply, isLarge)) {
      knownHeight = scores.height;
      knownRefutation = scores.refutation;
      least = scores.least;
      most = scores.most;
      if (least > above || most <= above) {
        height = knownHeight;
        borrowedFuel += scores.fuel / 2;
        return least > above ? least : most;
      }
    }
    if (!onLine && answers.find(high, low, above) && ply + answers.height <= Visit.MAX_PLIES) {
      height = answers.height;
      failure = answers.failure;
      visit.failures += UNKNOWN.equals(failure) ? 1 : 0;
      return failure != null ? FAILED : answers.isAbove ? above + 1 : above;
    } else if (!onLine && trail.has(high, Answers.asked(low, above))) {
      return circuit(position, above, level, level, beginCircuit());
    }
    long visitsBefore = calls.visits;
    long fuelBefore = calls.fuel;
    long borrowedBefore = borrowedFuel;
    int refutation = Ply.NONE;
    int bound;
    if (!visit.moves(position)) {
      bound = failed(above);
    } else if (visit.moves.length == 0) {
      bound = Math.clamp(visit.score, least, most);
      if (!Scores.isSlow(calls.fuel - fuelBefore)) {
        return bound;
      }
    } else {
      Ply frame = open(position, above, level, 0, visit.moves.length, lineFuel);
      frame.isWhole = !onLine;
      trail.push(high, Answers.asked(low, above));
      bound =
          !onLine && isLarge && hasKnownRefutation(frame, ply)
              ? -scores.most
              : searchMoves(frame, level, onLine, advice);
      trail.pop();
      refutation = frame.refutation;
    }
    if (bound == STOPPED || bound == OVERTAKEN) {
      return bound == OVERTAKEN && level == answerLevel ? answer : bound;
    }
    long fuel = calls.fuel - fuelBefore;
    if (bound != FAILED) {
      bound = Math.clamp(bound, least, most);
      height = Math.max(height, knownHeight);
      scores.least = bound > above ? bound : least;
      scores.most = bound > above ? most : bound;
      scores.refutation = bound > above ? refutation : knownRefutation;
      scores.height = height;
      scores.fuel = fuel + borrowedFuel - borrowedBefore;
      scores.put(high, low, ply, calls.visits - visitsBefore, fuel);
    } else if (!onLine) {
      // Only below a given line can a probe be endless for want of plies: see circuit.
      answers.put(high, low, above, Objects.requireNonNull(failure), height, fuel);
    }
    return bound;
  }

  /**
   * Has the position at the level {@code goal} answered whole. If the limit on plies has a say, it
   * takes the outermost position instead, whose answer then stands for the frames within it.
   */
  private int circuit(Object position, int above, int level, int goal, BooleanSupplier stops) {
    boolean isOutermost = goal == outermost(level);
    CyclicProbe circuit = new CyclicProbe(step, visit, probe.getBias(), stops);
    Verdict verdict =
        circuit.answer(
            goal == level ? position : frames[goal].position,
            goal == level ? above : frames[goal].above,
            firstPly + goal,
            isOutermost);
    if (verdict == Verdict.STOPPED) {
      cutPlies = line == null && limit == null ? Math.min(level, MAX_CUT_PLIES) : 0;
      return STOPPED;
    } else if (verdict == Verdict.UNSURE) {
      return circuit(position, above, level, outermost(level), stops);
    }
    failure = verdict == Verdict.RESOLVED ? circuit.root().failure : Join.ENDLESS;
    height = verdict == Verdict.RESOLVED ? circuit.root().plies() : 0;
    answer = failure == null ? circuit.root().bound : FAILED;
    answerLevel = goal;
    return goal == level ? answer : OVERTAKEN;
  }

  private BooleanSupplier beginCircuit() {
    BooleanSupplier isSpent = timer.beginCircuit();
    BooleanSupplier given = limit;
    return () ->
        isFailing()
            || (given == null ? isSpent.getAsBoolean() : timer.ticks() && given.getAsBoolean());
  }

  private int outermost(int level) {
    while (level > 0 && frames[level - 1].isWhole) {
      level--;
    }
    return level;
  }

  /** Whether the table has one of the moves as good enough. It then holds that. */
  private boolean hasKnownRefutation(Ply frame, int ply) {
    for (int move = 0; move < frame.end; move++) {
      scores.name(frame.moves[move], -frame.above - 1);
      if (scores.find(ply + 1, scores.isHuge(ply)) && -scores.most > frame.above) {
        height = scores.height + 1;
        borrowedFuel += scores.fuel / 2;
        frame.refutation = move;
        return true;
      }
    }
    return false;
  }

  /** The order of moves bears on no result, so one that is said to refute the rest goes first. */
  private int searchMoves(Ply frame, int level, boolean onLine, @Nullable Advice advice) {
    int advised = advice == null || onLine ? Ply.NONE : advice.refutation;
    boolean isAdvised = advised >= frame.first && advised < frame.end;
    int best = -Visit.BEYOND - 1;
    int highest = 0;
    for (int turn = isAdvised ? frame.first - 1 : frame.first; turn < frame.end; turn++) {
      if (isAdvised && turn == advised) {
        continue;
      }
      int move = turn < frame.first ? advised : turn;
      frame.move = move;
      boolean staysOnLine = onLine && Objects.requireNonNull(line)[level] == move;
      if (staysOnLine && level + 1 == Objects.requireNonNull(line).length) {
        cutPlies = level + 1;
        return STOPPED;
      } else if (timer.ticks() && stops(level)) {
        return STOPPED;
      }
      int reply =
          search(
              frame.moves[move],
              -frame.above - 1,
              level + 1,
              staysOnLine,
              advice == null ? null : advice.below(move));
      if (reply == STOPPED || reply == OVERTAKEN) {
        return reply;
      } else if (reply == FAILED) {
        frame.failure = Join.ENDLESS.equals(frame.failure) ? frame.failure : failure;
        highest = Math.max(highest, height);
      } else if (-reply > frame.above) {
        height++;
        frame.refutation = move;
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

  /** Takes the moves of the latest visit. */
  private Ply open(Object position, int above, int level, int first, int end, long fuelBefore) {
    Ply frame = ply(level);
    frame.open(position, above, visit.moves, first, end);
    frame.openedFuel = calls.fuel;
    frame.lineFuel = calls.fuel - fuelBefore + (level == 0 ? 0 : frames[level - 1].lineFuel);
    return frame;
  }

  private Ply ply(int level) {
    if (frames[level] == null) {
      frames[level] = new Ply();
    }
    return frames[level];
  }

  private int failed(int above) {
    int worth = scores.worthOfFailure(above);
    failure = UNKNOWN;
    height = 0;
    return worth == 0 ? FAILED : worth > 0 ? above + 1 : above;
  }

  /**
   * Whether to stop here. The cut is made at the deepest position that has taken much of the step,
   * so that the tasks beside the line are large. What was found below it stays in the table.
   */
  private boolean stops(int level) {
    cutPlies = 0;
    if (isFailing()) {
      return true;
    } else if (limit != null) {
      return limit.getAsBoolean();
    } else if (line != null) {
      return timer.givesUp(true);
    }
    long dueMs = timer.isEager() && !step.memory.hasSetbacks ? EAGER_MS : Cuts.LAST_TASK_MS;
    // Steps that kept little of their work would search a position once for each line to it.
    boolean keepsLittle = 2 * frames[level].lineFuel > calls.fuel && !timer.isSpent();
    if (timer.ageNanos < dueMs * Timer.MS || keepsLittle) {
      return false;
    }
    long halfFuel = (calls.fuel + frames[0].openedFuel) / 2;
    boolean advances = false;
    int plies = 0;
    while (plies <= level && plies < MAX_CUT_PLIES && frames[plies].openedFuel <= halfFuel) {
      Ply frame = frames[plies++];
      advances |= frame.end - frame.first > 1 || plies > 1;
    }
    cutPlies = advances ? plies : 0;
    return advances;
  }
}
