package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.PeerId;
import quarry.core.kernel.WorkMessages;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.CheckMessage;

/** A shunning counts from the date that the host gave its check. */
class FalseDatesTest {
  private static final long EIGHT_DAYS_MS = Duration.ofDays(8).toMillis();

  /** Its clock stays where the job began, so it dates all its items then. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aHostThatBackdatesItsLiesInAnOldJobIsShunned(int collusion) {
    Grid grid = new Grid(1, Fleet.uniform(12));
    Host liar = grid.hosts().getLast();
    Cast.alone(liar, Lie.ALWAYS_WRONG, Grid.SETTLE_MS + 10_000);
    // It is drawn to check nothing, since another host's date would convict it.
    grid.world()
        .network()
        .filter((from, _, message) ->
            !from.equals(liar.machine()) || !message.getWork().getCheck().hasVerdict());
    Order order = age(grid, collusion, liar);

    assertThat(grid.finish(1_800_000)).isTrue();
    assertThat(order.isClosed()).isTrue();
    assertThat(grid.hosts().getFirst().peer().work().lies().convictions())
        .anyMatch(it -> it.liar().equals(liar.machine().identity()));
  }

  @Test
  void anHonestHostWithASlowClockStillGetsItsWorkCertified() {
    Grid grid = new Grid(1, Fleet.uniform(12));
    age(grid, 1, grid.hosts().getLast());
    assertThat(grid.finish(200_000)).isTrue();
    assertThat(grid.report("slow clock").violations()).isEmpty();
    assertThat(grid.world().log().count("checks_unproven")).isZero();
  }

  /** One member works, and the only other who answers calls every date too old. */
  @Test
  void oneCheckerCannotKeepAHostAskingAgain() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    grid.hosts().subList(1, 8).forEach(it -> it.peer().work().setSlots(0));
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    Set<Long> inquiries = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          CheckMessage check = message.getWork().getCheck();
          if (to.equals(liar.machine()) && check.hasRequest()) {
            inquiries.add(check.getInquiry());
            tooOld(liar, from.id(), check);
            return false;
          }
          return true;
        });
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1, 20), 1);
    grid.world().runFor(30_000);
    assertThat(inquiries).hasSizeBetween(1, 10);
  }

  /** A host keeps its witness, and one word is enough for a new date at f = 0. */
  @Test
  void aWitnessThatCallsEveryDateTooOldStopsNoJob() {
    Grid grid = new Grid(1, Fleet.uniform(4)).start();
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    Set<Long> inquiries = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          CheckMessage check = message.getWork().getCheck();
          if (to.equals(liar.machine()) && check.hasShow()) {
            inquiries.add(check.getInquiry());
            tooOld(liar, from.id(), check);
            return false;
          }
          return true;
        });
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 16_384, 50), 0);

    // Each peer has 205 s of work.
    grid.world().runUntil(() -> inquiries.size() > 1_000, 200_000);
    assertThat(inquiries.size()).isBetween(1, 1_000);
    assertThat(grid.finish(100_000)).isTrue();
    assertThat(grid.report("too old").violations()).isEmpty();
  }

  private static void tooOld(Host liar, PeerId host, CheckMessage asked) {
    CheckMessage.Request request = asked.hasShow() ? asked.getShow() : asked.getRequest();
    long laterMs = request.getEntries(0).getItem().getDatedMs() + EIGHT_DAYS_MS;
    var lie = CheckMessage.newBuilder().setInquiry(asked.getInquiry()).setTooOld(laterMs);
    liar.machine().world().after(1, () -> WorkMessages.send(liar.machine().env(), host, lie));
  }

  /** Starts a job, and moves every clock but one on by eight days. */
  private static Order age(Grid grid, int collusion, Host behind) {
    Order order =
        grid.start()
            .newResearcher(0)
            .submit(
                JobSpec.of(Shape.BINARY, 4096, 200), collusion, List.of(grid.hosts().getFirst()));
    grid.world().runFor(5_000);
    grid.hosts().stream()
        .filter(it -> !it.equals(behind))
        .forEach(it -> it.machine().shiftWallClock(EIGHT_DAYS_MS));
    return order;
  }
}
