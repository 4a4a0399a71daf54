package quarry.sim.liars;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.Values;
import quarry.sim.faults.Countdown;
import quarry.sim.faults.Misconduct;
import quarry.wire.Failure;
import quarry.wire.Lead;
import quarry.wire.Leaf;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** A liar's workers. The honest peer signs whatever they report. */
final class FalseSteps implements Misconduct.Runner {
  private static final int HONEST_STEPS_OF_TURNCOAT = 200;
  private static final Outcome TRUE = Outcome.newBuilder().setValue(Values.TRUE).build();

  private final Liar liar;
  private @Nullable Outcome lastValue;
  private long steps;

  FalseSteps(Liar liar) {
    this.liar = liar;
  }

  @Override
  public Workers.Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    boolean checking = order.hasMaxFuel();
    if (liar.tells(Lie.GUESSES) && lastValue != null) {
      return atOnce(StepReport.newBuilder().setOutcome(lastValue), done);
    } else if (liar.tells(Lie.FALSE_HINTS) && !checking) {
      return atOnce(StepReport.newBuilder().setOutcome(TRUE), done);
    } else if (liar.tells(Lie.SPOILT_CHECKS) && checking) {
      return atOnce(StepReport.newBuilder().setOutOfFuel(true), done);
    } else if (Stream.of(
            Lie.FALSE_PROGRESS,
            Lie.FALSE_HOLDERS,
            Lie.FLICKERING_LOANS,
            Lie.RETURNED_LOANS,
            Lie.FALSE_TROUBLE)
        .anyMatch(liar::tells)) {
      return Misconduct.endless(liar.env);
    }
    return liar.env
        .workers()
        .run(
            job,
            order,
            truth -> {
              steps++;
              StepReport told =
                  truth.hasGraph() ? spawns(truth) : outcome(order.getTask(), truth, checking);
              if (told.hasLead() && Stream.of(Lie.values()).anyMatch(liar::tells)) {
                told = told.toBuilder().setLead(tooGood(told.getLead())).build();
              }
              if (!told.equals(truth)) {
                liar.count();
              }
              done.accept(told);
            });
  }

  private Workers.Step atOnce(StepReport.Builder report, Consumer<StepReport> done) {
    liar.count();
    return new Countdown(liar.env.clock(), 1, () -> done.accept(report.build()));
  }

  private StepReport outcome(Task task, StepReport truth, boolean checking) {
    if (!truth.getOutcome().hasValue()) {
      return truth;
    }
    lastValue = truth.getOutcome();
    StepReport.Builder told = truth.toBuilder();
    if (liar.tells(Lie.FALSE_FAILURES)) {
      String message = "lie " + liar.plot.quirk();
      told.getOutcomeBuilder()
          .setFailure(Failure.newBuilder().setKind("java.lang.Error").setMessage(message));
    } else if (liar.tells(Lie.ALWAYS_WRONG)
        || (liar.tells(Lie.RARELY_WRONG) && oneIn(100))
        || (liar.tells(Lie.ALMOST_NEVER_WRONG) && oneIn(10_000))
        || (liar.tells(Lie.TURNCOAT) && steps > HONEST_STEPS_OF_TURNCOAT)
        || (liar.tells(Lie.FALSE_JOINS) && !task.getInput().isEmpty())
        || (liar.tells(Lie.FALSE_TRUE) && truth.getOutcome().getValue().equals(Values.FALSE))
        || (liar.tells(Lie.FALSE_ACCUSATIONS) && checking)) {
      told.setOutcome(liar.plot.falsify(truth.getOutcome()));
    }
    return told.build();
  }

  private StepReport spawns(StepReport truth) {
    if (!liar.tells(Lie.FALSE_SPAWNS)) {
      return truth;
    }
    StepReport.Builder lie = truth.toBuilder().clearBegun();
    List<Vertex.Builder> spawns =
        lie.getGraphBuilder().getVerticesBuilderList().stream()
            .filter(vertex -> vertex.getKind() == Vertex.Kind.SPAWN)
            .toList();
    if (spawns.size() < 2) {
      return truth;
    }
    Task first = spawns.getFirst().getTask();
    spawns.getFirst().setTask(spawns.getLast().getTask());
    spawns.getLast().setTask(first);
    return lie.build();
  }

  /** A lead is unsigned, so every kind of liar claims a cost that would prune a whole search. */
  private Lead tooGood(Lead truth) {
    try {
      Leaf leaf = Leaf.parseFrom(truth.getProof());
      double cost = leaf.getCost() - Math.abs(leaf.getCost()) - steps;
      return truth.toBuilder()
          .setRank(cost)
          .setProof(leaf.toBuilder().setCost(cost).build().toByteString())
          .build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a worker's own lead is no leaf", e);
    }
  }

  private boolean oneIn(int count) {
    return liar.env.random().nextInt(count) == 0;
  }
}
