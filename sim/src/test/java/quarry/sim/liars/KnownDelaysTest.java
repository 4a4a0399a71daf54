package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.model.Values;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.SetUp;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Mix;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** One liar should add at most half a job's time, one step and 3 s. All times are simulated. */
class KnownDelaysTest {
  private static final int LEAVES = 1 << 18;
  private static final int LEAF_MS = 500;

  /** Ample to certify a solution that has been found. */
  private static final long CHECKS_MS = 5_000;

  private boolean lied;

  /** The solution is just past the middle, where the search's first thief begins. */
  @Test
  @ExpectedToFail(
      value = "a false hint stands until the job is 50 times as old",
      withExceptions = AssertionError.class)
  void aFalseHintOfNoSolutionStaysWithinThatBound() {

    Grid grid = new Grid(SetUp.SEED, Fleet.uniform(8));
    grid.forEveryHost(host ->
        host.machine()
            .wrap(
                env -> env.withNetwork((to, truth) -> env.network().send(to, told(host, truth)))));

    long salt =
        LongStream.iterate(0, it -> it + 1)
            .filter(it -> Math.floorMod(Mix.of(it, -1), LEAVES) == LEAVES / 2)
            .findFirst()
            .orElseThrow();
    Order order =
        grid.start()
            .newResearcher(0)
            .submit(JobSpec.of(Shape.SEARCH, LEAVES, LEAF_MS).withSalt(salt), 1);
    SetUp.require(grid.world().runUntil(() -> lied, 60_000), "the finder lies");
    long honestMs = order.tookMs() + CHECKS_MS;

    assertThat(grid.finish(CHECKS_MS + honestMs / 2 + LEAF_MS + 3_000))
        .as("an end within the bound")
        .isTrue();
  }

  /** The first to find the solution denies it, and then goes for good. */
  private Message told(Host host, Message truth) {
    LoanMessage.Result result = truth.getWork().getLoan().getResult();
    if (lied || !result.getHint().getOutcome().getValue().equals(Values.TRUE)) {
      return host.isHonest() || !truth.hasWork() ? truth : Liar.silence();
    }
    lied = true;
    host.markDishonest();
    host.machine().world().after(100, () -> host.destroy(false));
    var lie =
        LoanMessage.Result.newBuilder()
            .setTicket(result.getTicket())
            .setProgress(result.getProgress());
    lie.getHintBuilder().getOutcomeBuilder().setValue(Values.FALSE);
    return Liar.message(LoanMessage.newBuilder().setResult(lie));
  }
}
