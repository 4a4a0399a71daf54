package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** While a parent has two holders, each may offer the other a backup of the same child. */
class RingTest {
  private record Loan(Machine lender, Machine holder, ByteString task) {}

  private final Map<Long, Loan> renewed = new HashMap<>();
  private final Map<Loan, Integer> lastReports = new HashMap<>();
  private final List<Loan> rings = new ArrayList<>();
  private int reports;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noTwoPeersEachWaitForTheOtherToDoOneTask(long seed) throws Exception {
    FutureTask<Boolean> ends = new FutureTask<>(() -> run(seed));
    // The oracle is a plain recursion.
    Thread.ofPlatform().stackSize(64 << 20).start(ends);
    assertThat(ends.get()).isTrue();
    assertThat(reports).isPositive();
    assertThat(rings).isEmpty();
  }

  private boolean run(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(4)).start();
    grid.world().network().filter(this::watch);
    grid.newResearcher(0).submit(new JobSpec(Shape.SPINE, 3000, 3000, 5000, 5000, 0), 1);
    return grid.finish(3_600_000);
  }

  /** A ring shows as a report one way between two reports the other way. */
  private boolean watch(Machine from, Machine to, Message message) {
    LoanMessage loans = message.getWork().getLoan();
    for (LoanMessage.Renew.Entry entry : loans.getRenew().getEntriesList()) {
      // The root's lenders are keepers, who hold no task.
      if (!entry.getTerms().getLenderTaskId().isEmpty()) {
        renewed.put(entry.getTicket(), new Loan(from, to, entry.getTaskId()));
      }
    }
    for (LoanMessage.Report.Entry entry : loans.getReport().getEntriesList()) {
      Loan loan = renewed.get(entry.getTicket());
      if (loan != null && entry.getStage() != LoanMessage.Stage.NOT_HELD) {
        Integer before = lastReports.put(loan, ++reports);
        if (before != null
            && lastReports.getOrDefault(new Loan(from, to, loan.task()), 0) > before) {
          rings.add(loan);
        }
      }
    }
    return true;
  }
}
