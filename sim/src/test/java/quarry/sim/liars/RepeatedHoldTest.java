package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.WorkMessages;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Fact;
import quarry.wire.SpecimenMessage;
import quarry.wire.StepReport;

/**
 * A job's result is held for a notice that nobody can see through, and is then repaired, since two
 * of its signers were caught in another job meanwhile. All times are simulated.
 */
class RepeatedHoldTest {
  private static final int PEERS = 16;
  private static final int LEAF_MS = 30_000;
  private static final long HOLD_MS = 8L * LEAF_MS;

  private final Grid grid = Grid.fast(1, Fleet.uniform(PEERS));
  private final List<Host> pair = List.copyOf(grid.hosts().subList(PEERS - 2, PEERS));
  private boolean isPairLying;

  @Test
  void aNoticeThatHasOutlastedOneHoldStartsNoOther() {
    pair.forEach(host -> Misconduct.changeReports(host, truth -> told(host, truth)));
    Researcher researcher = grid.start().newResearcher(0);
    Order order = submit(researcher);
    List<Fact> outcomes = watchOutcomes(order);
    leaveANoticeWithNoItem(order);
    await("the job has a result", () -> !outcomes.isEmpty());
    isPairLying = true;
    // A proof counts at first only in the jobs of its own researcher.
    researcher.submit(JobSpec.of(Shape.BINARY, 256, 1000), 1);
    await("the result is repaired", () -> outcomes.size() > 1);
    long repairedMs = grid.world().nowMs();
    await("the job ends", order::isClosed);

    assertThat(grid.world().nowMs() - repairedMs).isLessThan(HOLD_MS / 2);
  }

  private StepReport told(Host host, StepReport truth) {
    StepReport.Builder told = truth.toBuilder();
    if (isPairLying && truth.getOutcome().hasValue()) {
      told.getOutcomeBuilder()
          .setValue(Misconduct.falsify(truth.getOutcome().getValue(), 1 + pair.indexOf(host)));
    }
    return told.build();
  }

  /** Nobody else has cores at first, so the pair alone signs the first steps. */
  private Order submit(Researcher researcher) {
    Faults pauses = new Faults(grid);
    grid.hosts()
        .subList(0, PEERS - 2)
        .forEach(it -> pauses.withdrawCores(it, 0, Integer.MAX_VALUE));
    grid.world().runFor(2_000);
    Order order = researcher.submit(JobSpec.of(Shape.BINARY, 128, LEAF_MS), 1);
    grid.world().runFor(10L * LEAF_MS);
    pauses.heal();
    return order;
  }

  /** A newcomer tells of a run whose check is late, and is gone. No keeper can run it. */
  private void leaveANoticeWithNoItem(Order order) {
    Host host = grid.addHost(1);
    List<SpecimenMessage> told = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          SpecimenMessage news = message.getWork().getSpecimen();
          if (!from.equals(host.machine())) {
            return true;
          } else if (news.getDispute().hasItem()) {
            told.add(news);
            return false;
          }
          return !message.getWork().getCheck().hasRequest() && !news.hasDropped();
        });
    host.start();
    await("a check is late", () -> !told.isEmpty());
    SpecimenMessage.Builder notice = told.getFirst().toBuilder();
    notice.getDisputeBuilder().clearItem();
    order
        .chain()
        .committee()
        .peers()
        .forEach(it -> WorkMessages.send(host.machine().env(), it, notice));
    grid.world().runFor(500);
    new Faults(grid).destroy(host, true);
  }

  /** The certificates of the job's root that go to its keepers. */
  private List<Fact> watchOutcomes(Order order) {
    List<Fact> outcomes = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          Fact fact = message.getWork().getLoan().getResult().getCertified();
          if (fact.getTaskId().equals(order.chain().job().rootId().bytes())
              && !outcomes.contains(fact)) {
            outcomes.add(fact);
          }
          return true;
        });
    return outcomes;
  }

  /** A trigger that does not come is not the failure that is expected. */
  private void await(String what, BooleanSupplier condition) {
    if (!grid.world().runUntil(condition, 1_800_000)) {
      throw new IllegalStateException("It never came that " + what);
    }
  }
}
