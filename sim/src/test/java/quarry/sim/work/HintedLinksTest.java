package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.kernel.Workers;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.Graph;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.StepOrder;
import quarry.wire.Task;

/**
 * After a hand-over, a loop goes on from the old holder's step while that is still a hint. Its
 * later links are found only by cutting that step as before.
 */
class HintedLinksTest {
  private final Map<Graph, Task> makers = new HashMap<>();
  private final Map<Task, ByteString> hintedCuts = new HashMap<>();
  private final List<StepOrder> runAgain = new ArrayList<>();
  private @Nullable Machine oldHolder;
  private @Nullable Machine newHolder;
  private boolean haveCrashed;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itsCutOutlastsBothHolders(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(6));
    grid.forEveryHost(host -> host.machine().wrap(env -> env.withWorkers(watched(env.workers()))));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.CHAIN, 4_000, 20), 1);
    grid.world().runFor(10_000);
    grid.world().network().filter((from, _, message) -> haveCrashed || passes(from, message));
    assertThat(grid.world().runUntil(() -> newHolder != null, 60_000)).isTrue();
    grid.world().runFor(50);

    grid.hosts().stream()
        .filter(host -> host.machine().equals(oldHolder) || host.machine().equals(newHolder))
        .forEach(host -> new Faults(grid).crash(host, false, 1_000));
    haveCrashed = true;
    assertThat(grid.finish(300_000)).isTrue();
    // An idle core may run it too, as a backup.
    assertThat(runAgain).anyMatch(it -> it.getCut().equals(hintedCuts.get(it.getTask())));
  }

  /** The step gets neither a check nor a backup. */
  private boolean passes(Machine from, Message message) {
    if (oldHolder == null && message.getWork().getHome().getFound().getFromHolder()) {
      oldHolder = from;
    } else if (!hintedCuts.isEmpty()
        && !from.equals(oldHolder)
        && message.getWork().getHome().hasDeposit()) {
      newHolder = from;
    }
    LoanMessage loan = message.getWork().getLoan();
    Task hinted = makers.get(loan.getResult().getHint().getGraph());
    if (hinted != null && loan.getResult().getHint().hasGraph()) {
      hintedCuts.put(hinted, loan.getResult().getCut());
    }
    return oldHolder == null
        || !(loan.hasLend() || (from.equals(oldHolder) && message.getWork().hasCheck()));
  }

  private Workers watched(Workers real) {
    return Misconduct.workers(
        real,
        (job, order, done) -> {
          if (haveCrashed && !order.hasMaxFuel() && hintedCuts.containsKey(order.getTask())) {
            runAgain.add(order);
          }
          return real.run(
              job,
              order,
              report -> {
                makers.put(report.getGraph(), order.getTask());
                done.accept(report);
              });
        });
  }
}
