package quarry.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.SpecimenMessage;
import quarry.wire.WorkMessage;

/** Which way word takes. All times are simulated. */
class OutboxTest {
  private static final int CLERKLESS_PEERS = 3000;

  private final Grid grid = Grid.fast(1, new Fleet(132, 3, 1, 1, 1), i -> i < 12).start();
  private final List<WorkMessage> sent = new ArrayList<>();
  private int gridSize;

  @Test
  void wordGoesByClerksOnlyInALargeGridAndIfTheKeepersWaitForIt() {
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 2, 100), 1);
    assertThat(grid.world().runUntil(order::isClosed, 60_000)).isTrue();
    Job job = order.chain().job();
    Outbox outbox = outboxOf(grid.hosts().getLast());
    var word = SpecimenMessage.newBuilder();

    gridSize = CLERKLESS_PEERS + 1;
    assertThat(goesStraight(() -> outbox.tellForNow(job, word))).isFalse();
    assertThat(goesStraight(() -> outbox.tellForNowUrgently(job, word))).isTrue();
    grid.world().runFor(30_000);
    assertThat(goesStraight(() -> outbox.tellForNowUrgently(job, word))).isFalse();
    assertThat(goesStraight(() -> outbox.tellUrgently(job, word))).isFalse();

    gridSize = CLERKLESS_PEERS;
    assertThat(goesStraight(() -> outbox.tellForNow(job, word))).isTrue();
    assertThat(goesStraight(() -> outbox.tellUrgently(job, word))).isTrue();
    assertThat(goesStraight(() -> outbox.tellSome(job, word))).isFalse();
    assertThat(outbox.graceMs(job, Long.MAX_VALUE)).as("for hosts that count more").isPositive();
  }

  private Outbox outboxOf(Host host) {
    Env env = host.machine().env().withNetwork((_, message) -> sent.add(message.getWork()));
    Members members = host.peer().membership().members();
    KeeperMail mail = new KeeperMail(env.clock(), members);
    return new Outbox(env, members, mail, _ -> Long.MAX_VALUE, () -> gridSize, CLERKLESS_PEERS);
  }

  private boolean goesStraight(Runnable telling) {
    sent.clear();
    telling.run();
    assertThat(sent).isNotEmpty();
    return sent.stream().allMatch(WorkMessage::hasSpecimen);
  }
}
