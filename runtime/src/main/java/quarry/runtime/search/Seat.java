package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.api.Minimax;
import quarry.model.Hash;
import quarry.wire.Note;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.TeamNote;

/**
 * Lends a team one core for one step, and spawns the same task again. The cut of the captain's seat
 * may name a new captain, or have it give true instead. So a result owes nothing to hearsay, and a
 * check takes no time.
 */
final class Seat {
  private static final ByteString DONE = ByteString.copyFromUtf8("done");
  private static final long STEP_NANOS = 600 * Timer.MS;

  private final SearchStep step;
  private final Minimax<Object> game;
  private final StepOrder order;
  private final SearchTask.Seat seat;
  private @Nullable Captain led;

  Seat(SearchStep step, Minimax<Object> game, StepOrder order) {
    this.step = step;
    this.game = game;
    this.order = order;
    seat = step.task.getSeat();
  }

  StepReport.Builder run() {
    ByteString cut = order.getCut();
    if (cut.isEmpty() && !order.hasMaxFuel()) {
      boolean works = !order.getHost().isEmpty() && !(order.getWary() && seat.getNumber() == 0);
      cut = works ? step.ahead(() -> work(step.engine::post)) : null;
    }
    GraphWriter graph = new GraphWriter(step.engine);
    SearchTask.Builder next = step.task.toBuilder();
    StepReport.Builder report;
    if (seat.getNumber() != 0) {
      graph.seat(next);
      report = graph.report();
    } else if (cut != null && (cut.isEmpty() || cut.size() == Hash.BYTES)) {
      next.getSeatBuilder().setCaptain(cut.isEmpty() ? seat.getCaptain() : cut);
      graph.spawn(next, 1);
      report = graph.report().setCut(cut);
    } else {
      report = StepReport.newBuilder().setOutcome(step.engine.outcome(true)).setCut(DONE);
    }
    if (led != null) {
      Narrowing.showing(report, step, led.least, led.most);
    }
    return report.setTasks(step.calls.visits);
  }

  /** Gives the cut. The team ends if this peer has lost the worker that led it. */
  private ByteString work(Consumer<Note> post) {
    Team team = step.team();
    Timer timer = new Timer(step, order);
    Guessing guessing = new Guessing(step, game, team, timer);
    try {
      if (seat.getNumber() != 0) {
        team.follow(
            order.getServed().equals(order.getHost()) ? ByteString.EMPTY : order.getServed());
        serve(team, guessing, timer, post);
        return ByteString.EMPTY;
      } else if (mustSucceed(team.captain)) {
        Captain.succeeding(seat.getCaptain(), team, order)
            .callTeam(seat.getTeam(), seat.getRound());
        return order.getHost();
      } else if (!seat.getCaptain().equals(order.getHost())) {
        return order.getHost();
      }
      led = team.captain;
      Captain.Shift shift = new Captain.Shift(step, guessing, timer, post);
      return led == null || led.lead(seat.getTeam(), shift, STEP_NANOS) ? DONE : ByteString.EMPTY;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return DONE;
    }
  }

  /**
   * Each new holder begins with the first step, which has an input. So does one that had to drop
   * its steps. Either may have led before, and may be the peer that called the team.
   */
  private boolean mustSucceed(@Nullable Captain own) {
    boolean isNamed = seat.getCaptain().equals(order.getHost());
    if (isNamed && !step.engine.hasInput()) {
      return false;
    } else if (own != null && own.hasTeam(seat.getTeam(), seat.getRound())) {
      return own.isSucceeded();
    }
    return !isNamed || !order.getPredecessor().isEmpty();
  }

  private void serve(Team team, Guessing guessing, Timer timer, Consumer<Note> post)
      throws InterruptedException {
    team.seat(1);
    try {
      while (timer.age() < STEP_NANOS) {
        Team.Given given = team.nextErrand(post);
        if (given != null) {
          long startNanos = timer.age();
          TeamNote.Report.Builder report = step.unsigned(() -> run(given, team, guessing, timer));
          report = report == null ? TeamNote.Report.newBuilder().setIsStuck(true) : report;
          report.setErrand(given.errand().getId());
          team.report(
              given.term(), report.setMicros((int) ((timer.age() - startNanos) / 1000)), post);
        }
      }
    } finally {
      team.seat(-1);
    }
  }

  private TeamNote.Report.Builder run(Team.Given given, Team team, Guessing guessing, Timer timer) {
    TeamNote.Errand errand = given.errand();
    List<Object> positions = new ArrayList<>();
    for (ByteString bytes : errand.getPositionsList()) {
      step.calls.begin();
      positions.add(step.calls.hold(step.calls.open(bytes)));
    }
    long dueNanos = timer.age() + Math.clamp(errand.getMillis(), 1, Dealer.LONGEST_MS) * Timer.MS;
    guessing.begin(
        given.term(), Set.of(), () -> timer.ageNanos > dueNanos || team.isDropped(errand));
    int above = Math.clamp(errand.getAbove(), -Visit.BEYOND - 1, Visit.BEYOND);
    return guessing.run(positions, above, Math.clamp(errand.getPly(), 0, Guessing.MAX_PLIES));
  }
}
