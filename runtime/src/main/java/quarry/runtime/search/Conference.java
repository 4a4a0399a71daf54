package quarry.runtime.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.api.Minimax;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.ConferCut;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * The step between a game's teams and proofs. Its host's captain chooses how to go on, and names
 * that in the cut. Each choice leads to the outcome of a search on one thread: a proof shows that
 * none of that search's probes would fail, and what each would give.
 */
final class Conference {
  /** With the captain's. */
  static final int SEATS = 256;

  // A search goes on alone once its setbacks come to so much. A captain's lost worker counts 1.
  private static final int PATIENCE = 9;
  private static final int FAILED_PROOF = 3;

  /** A plan's leaves are dealt into so many parts for each side of the score, if they are many. */
  static final int PARTS = 32;

  private static final int LEAST_LEAVES_PER_PART = 100;

  private static final ConferCut ALONE = ConferCut.getDefaultInstance();

  /** That the start's score is above a number or is not, by one of its moves if that is given. */
  private record Thesis(int above, boolean isAbove, int move) {}

  private final SearchStep step;
  private final Engine engine;
  private final Minimax<Object> game;
  private final StepOrder order;
  private final Visit visit;
  private final Timer timer;
  private final SearchTask.Narrow round;

  /** What the next conference starts from. */
  private SearchTask.Confer next;

  Conference(SearchStep step, Minimax<Object> game, StepOrder order) {
    this.step = step;
    this.game = game;
    this.order = order;
    engine = step.engine;
    visit = new Visit(game, step);
    timer = new Timer(step, order);
    round = step.task.getConfer().getRound();
    next = step.task.getConfer().toBuilder().clearProven().clearIsAbove().build();
  }

  StepReport.Builder run() {
    SearchTask.Confer confer = step.task.getConfer();
    Malformed.unless(
        -Visit.BEYOND <= round.getLeast()
            && round.getLeast() <= round.getMost()
            && round.getMost() <= Visit.BEYOND,
        "a score is out of range");
    List<Integer> failed = new ArrayList<>();
    if (confer.hasProven() && !engine.hasInput()) {
      // The proof has run out of memory, perhaps at a position to which one thread never comes.
      next = next.toBuilder().setSetbacks(PATIENCE).build();
    } else if (confer.hasProven()) {
      if (!(engine.input() instanceof List<?> leaves)) {
        throw new Malformed("a proof gave no list");
      } else if (leaves.isEmpty()) {
        return goOn(confer.getProven(), engine.outcome(confer.getIsAbove()));
      }
      leaves.forEach(leaf -> failed.add(leaf instanceof Integer number ? number : -1));
      next = next.toBuilder().setSetbacks(next.getSetbacks() + FAILED_PROOF).build();
    }
    StepReport.Builder report = null;
    if (order.hasMaxFuel() || !order.getCut().isEmpty()) {
      report = step.unsigned(() -> follow(order.getCut()));
    }
    if (report == null && !order.hasMaxFuel()) {
      report = order.getWary() ? null : step.ahead(() -> choose(failed));
      report = report == null ? resultOf(ALONE) : report;
    }
    return report == null
        ? StepReport.newBuilder().setOutOfFuel(true).setFuel(step.calls.fuel)
        : report.setFuel(order.hasMaxFuel() ? 0 : step.calls.fuel);
  }

  private StepReport.@Nullable Builder follow(ByteString bytes) {
    try {
      return resultOf(ConferCut.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  private StepReport.@Nullable Builder choose(List<Integer> failed) {
    if (order.getHost().isEmpty() || isOver()) {
      return null;
    }
    Team team = step.team();
    ByteString host = order.getHost();
    boolean hasLed = next.getCaptain().equals(host);
    Captain own = team.captain;
    Captain known = own != null && own.hasTeam(next.getTeams(), round) ? own : null;
    Captain captain =
        known != null
            ? known
            : Captain.succeeding(hasLed ? ByteString.EMPTY : next.getCaptain(), team, order);
    if (captain.lock.tryLock()) {
      try {
        if (!failed.isEmpty()) {
          captain.blame(failed);
        }
        Integer guess = captain.guessFor(round);
        if (captain.isStuck) {
          return null;
        } else if (guess != null) {
          return plan(captain, new Guessing(step, game, team, timer), guess);
        }
        captain.callTeam(next.getTeams() + 1, round);
      } finally {
        captain.lock.unlock();
      }
    }
    return resultOf(
        ConferCut.newBuilder().setCaptain(host).setIsSetback(hasLed && known == null).build());
  }

  private boolean isOver() {
    return Integer.compareUnsigned(next.getSetbacks(), PATIENCE) >= 0;
  }

  /** A plan with too many choices is made again, with larger leaves. */
  private StepReport.@Nullable Builder plan(Captain captain, Guessing guessing, int guess) {
    for (int effort = captain.claims.effort(); effort <= Claim.MAX_EFFORT; effort++) {
      Plan plan = new Plan(step, visit, () -> timer.ticks() && timer.isSpent());
      Planner planner = new Planner(captain.claims, guessing, plan, effort);
      StepReport.Builder report = proof(plan, planner, guess, effort);
      if (report != null) {
        captain.sources = planner.sources;
        ConferCut.Plan.Builder told =
            ConferCut.Plan.newBuilder().setAnswer(guess).setEffort(effort);
        ConferCut cut = ConferCut.newBuilder().setPlan(told.addAllChoices(plan.choices)).build();
        return report.setCut(cut.toByteString());
      } else if (plan.choices.size() < Plan.MAX_CHOICES) {
        break;
      }
    }
    return null;
  }

  /** Null if the cut names no proof. */
  private StepReport.@Nullable Builder resultOf(ConferCut cut) {
    GraphWriter graph = new GraphWriter(engine);
    if (cut.hasPlan() && !isOver()) {
      ConferCut.Plan told = cut.getPlan();
      Iterator<Integer> choices = told.getChoicesList().iterator();
      Plan plan = new Plan(step, visit, () -> timer.ticks() && timer.givesUp(true));
      Plan.Chooser chooser = (_, _, _, _) -> choices.hasNext() ? choices.next() : Plan.LEAF;
      StepReport.Builder report = proof(plan, chooser, told.getAnswer(), told.getEffort());
      return report == null ? null : report.setCut(cut.toByteString());
    } else if (cut.getCaptain().size() == Hash.BYTES && !isOver()) {
      SearchTask.Confer.Builder after = next.toBuilder().setTeams(next.getTeams() + 1);
      after.setSetbacks(next.getSetbacks() + (cut.getIsSetback() ? 1 : 0));
      after.setCaptain(cut.getCaptain());
      SearchTask.Builder captains = seat(0, after);
      captains.getSeatBuilder().setCaptain(cut.getCaptain()).setRound(round);
      // A check is never lent, so the captain's seat stays with the peer that lends the others.
      int start = graph.done(engine.outcome(true));
      int captain = graph.waiting(Vertex.Kind.CHECK, start, captains);
      List<Integer> seats =
          IntStream.range(1, SEATS).mapToObj(n -> graph.seat(seat(n, after))).toList();
      // They never end, and go only to idle cores. A direct input would get turns on the captain's.
      int hands = graph.gate(Vertex.Kind.ALL, seats);
      int team = graph.gate(Vertex.Kind.ANY, List.of(captain, hands));
      graph.waiting(Vertex.Kind.THEN, team, step.task.toBuilder().setConfer(after));
    } else {
      SearchTask.Builder alone = step.task.toBuilder().setAlone(true).setNarrow(round);
      graph.afterAttempt(graph.done(engine.outcome(Probing.TOO_LONG)), alone);
    }
    return graph.report().setCut(cut.toByteString());
  }

  private SearchTask.Builder seat(int number, SearchTask.ConferOrBuilder of) {
    SearchTask.Seat.Builder seat = SearchTask.Seat.newBuilder().setNumber(number);
    return step.task.toBuilder().setSeat(seat.setTeam(of.getTeams()));
  }

  /** The tasks that prove the answer, and the round that then follows. */
  private StepReport.@Nullable Builder proof(
      Plan plan, Plan.Chooser chooser, int answer, int effort) {
    boolean isOfMove = round.getLeast() == round.getMost();
    List<Thesis> theses = new ArrayList<>();
    SearchTask.Confer.Builder after = next.toBuilder();
    if (isOfMove) {
      theses.add(new Thesis(round.getLeast() - 1, answer == 1, round.getMove()));
      after.setProven(round).setIsAbove(answer == 1);
    } else if (answer < round.getLeast() || answer > round.getMost()) {
      return null;
    } else {
      theses.add(new Thesis(answer - 1, true, Ply.NONE));
      theses.add(new Thesis(answer, false, Ply.NONE));
      theses.removeIf(it -> it.above < round.getLeast() || it.above >= round.getMost());
      after.setProven(round.toBuilder().setLeast(answer).setMost(answer + 1)).setIsAbove(false);
    }
    GraphWriter graph = new GraphWriter(engine);
    List<Integer> parts = new ArrayList<>();
    for (Thesis thesis : theses) {
      int first = plan.leaves.size();
      if (!proves(plan, thesis, chooser)) {
        return null;
      }
      SearchTask.Proof.Builder whole = SearchTask.Proof.newBuilder().setFirst(first);
      whole.setAbove(thesis.above).setIsAbove(thesis.isAbove);
      whole.setEffort(effort);
      List<int[]> leaves = plan.leaves.subList(first, plan.leaves.size());
      int count = Math.min(PARTS, Math.ceilDiv(leaves.size(), LEAST_LEAVES_PER_PART));
      parts.addAll(Proof.spawn(graph, step.task, whole.build(), leaves, count));
    }
    int failed = graph.gate(Vertex.Kind.CONCAT, parts);
    graph.afterAnything(failed, step.task.toBuilder().setConfer(after));
    return graph.report();
  }

  private boolean proves(Plan plan, Thesis thesis, Plan.Chooser chooser) {
    step.calls.begin();
    Object start = step.start();
    if (round.getLeast() < round.getMost()) {
      return plan.prove(start, new int[0], thesis.above, thesis.isAbove, chooser);
    }
    int[] line = {thesis.move};
    return visit.moves(start)
        && plan.prove(visit.moves[thesis.move], line, -thesis.above - 1, !thesis.isAbove, chooser);
  }

  private StepReport.Builder goOn(SearchTask.Narrow proven, Outcome answer) {
    GraphWriter graph = new GraphWriter(engine);
    graph.afterAttempt(graph.done(answer), step.task.toBuilder().setNarrow(proven));
    return graph.report();
  }
}
