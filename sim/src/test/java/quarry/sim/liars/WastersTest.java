package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.facts.Facts;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.CheckMessage;

/** Liars who sign nothing false, and so are never convicted. All times are simulated. */
class WastersTest {
  /** Its items take five seconds and fail, and no panel ever hears of them. */
  @Test
  void checksThatKeepFailingGetFarLessThanTheirRation() {
    Grid grid = Grid.fast(1, Fleet.uniform(8));
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    Order sample = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1, 5000), 1);
    assertThat(grid.finish(60_000)).isTrue();
    liar.peer().work().setSlots(0);
    grid.world().network().filter((_, _, message) -> !message.getWork().getCheck().hasWithdraw());
    Job job = sample.chain().job();
    Env env = liar.machine().env();
    var request = EndlessChecksTest.request(job, env, false, 1).toBuilder().setDispute(true);
    for (int second = 0; second < 900; second += 2) {
      var check = CheckMessage.newBuilder().setInquiry(second).setRequest(request);
      // Each is another item, or its answer would be remembered.
      var entry = check.getRequestBuilder().getEntriesBuilder(0);
      entry.getItemBuilder().setDatedMs(job.body().getCreatedMs() + second);
      var claim =
          new Facts.Claim(job.rootId(), Facts.hash(Facts.basis(job, entry.getItem())), job.id());
      entry.setVote(Facts.sign(List.of(claim), env.signer()).getFirst());
      for (Host host : grid.hosts()) {
        grid.world()
            .after(1000L * second, () -> WorkMessages.send(env, host.machine().id(), check));
      }
    }
    grid.world().runFor(900_000);

    long secondsEach = grid.world().log().count("checks_cpu_micros") / 1_000_000 / 7;
    assertThat(secondsEach).as("of a ration of 450 s").isBetween(10L, 90L);
  }

  /** The liar sits on real tasks, and its needless ones leave no core idle for their backups. */
  @Test
  void needlessLoansDoNotKeepBackupsFromTheTasksThatTheirLenderSitsOn() {
    long leftMs = 800_000;
    for (long seed = 1; seed <= 4; seed++) {
      Grid grid = Grid.fast(seed, Fleet.uniform(8));
      Cast.bloc(List.of(grid.hosts().getLast()), Set.of(Lie.FALSE_HINTS, Lie.NEEDLESS_LOANS), 0);
      var order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.CHECKED, 128, 2000), 1);

      assertThat(grid.finish(leftMs)).as("jobs of 40 s end in five times that").isTrue();
      assertThat(grid.report("wasters").violations()).isEmpty();
      leftMs -= order.tookMs();
    }
  }
}
