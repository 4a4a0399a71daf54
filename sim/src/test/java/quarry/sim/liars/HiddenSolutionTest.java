package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Values;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Mix;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/**
 * A search of a day has its solution just past the middle, where its first thief begins. That thief
 * hints that its half has none, and is then destroyed.
 */
class HiddenSolutionTest {
  private static final int LEAVES = 1 << 18;

  private boolean lied;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void oneFalseHintDoesNotStandUntilAllElseIsSearched(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(8));
    grid.forEveryHost(host ->
        host.machine()
            .wrap(env ->
                env.withNetwork((to, truth) -> env.network().send(to, change(host, truth)))));
    long salt =
        LongStream.iterate(0, it -> it + 1)
            .filter(it -> Math.floorMod(Mix.of(it, -1), LEAVES) == LEAVES / 2)
            .findFirst()
            .orElseThrow();
    Order order =
        grid.start()
            .newResearcher(0)
            .submit(JobSpec.of(Shape.SEARCH, LEAVES, 500).withSalt(salt), 1);

    boolean ended = grid.finish(900_000);
    assertThat(lied).isTrue();
    assertThat(ended).as("a search of seconds ends within 15 minutes").isTrue();
    assertThat(order.chain().outcome().getValue()).isEqualTo(Values.TRUE);
  }

  private Message change(Host host, Message truth) {
    LoanMessage.Result result = truth.getWork().getLoan().getResult();
    boolean isFound = result.getHint().getOutcome().getValue().equals(Values.TRUE);
    if (!lied && isFound) {
      lied = true;
      host.markDishonest();
      host.machine().world().after(100, () -> host.destroy(false));
      var lie = LoanMessage.Result.newBuilder().setTicket(result.getTicket());
      lie.getHintBuilder().getOutcomeBuilder().setValue(Values.FALSE);
      lie.setProgress(result.getProgress());
      return Liar.message(LoanMessage.newBuilder().setResult(lie));
    }
    return host.isHonest() || !truth.hasWork() ? truth : Liar.silence();
  }
}
