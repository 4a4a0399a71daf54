package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.kernel.Network;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.BackupDeadline;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.AuditNotice;
import quarry.wire.CheckMessage;

/** At f = 0 a job's end waits for the audits under way, but not for ever. Times are simulated. */
class SlowAuditTest {
  /** The machine goes bad near the end, and audits miss it in some jobs. */
  @ParameterizedTest
  @CsvSource({"256, 600", "48, 10000"})
  void noJobEndsWithTheValueOfAMachineThatAnAuditConvicts(int leaves, int leafMs) {
    assertConvictedInTime(leaves, leafMs, 60, (_, _) -> {});
  }

  /** A backup does the audited work again meanwhile, so the job no longer needs the held batch. */
  @Test
  void norWhenABackupOvertakesTheAudit() {
    assertConvictedInTime(48, 10_000, 60, (grid, _) -> delayPanels(grid, 20_000));
  }

  @Test
  void aJobWaitsForAnAnnouncedAuditAndNoLonger() {
    long plainMs = endMs(0, 0);

    assertThat(plainMs).isLessThan(15_000);
    assertThat(endMs(0, 20)).as("the last lease lasts 3 s").isBetween(23_000L, 24_000L);
  }

  @Test
  void falseNoticesDelayAJobByAFewStepsAndOnlyAtFZero() {
    long mostMs = 4 * BackupDeadline.ofStep(2_000);

    assertThat(endMs(0, 600) - endMs(0, 0)).isBetween(mostMs - 3_000, mostMs + 3_000);
    assertThat(endMs(1, 600)).isLessThan(endMs(1, 0) + 3_000);
  }

  @Test
  void norWithThatOfACheatWhoChangesAuditors() {
    assertConvictedInTime(48, 10_000, 300, SlowAuditTest::leaveEachAuditor);
  }

  @Test
  void aWitnessWhoseAuditsNeverEndOnlyDelaysAJob() {
    Grid grid = new Grid(1, Fleet.uniform(4));
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    Set<Long> withheld = new HashSet<>();
    liar.machine()
        .wrap(env -> {
          Network network =
              (to, message) -> {
                CheckMessage check = message.getWork().getCheck();
                if (!check.hasVerdict()) {
                  env.network().send(to, message);
                  return;
                }
                withheld.add(check.getInquiry());
                var excuse = FalseFacts.message(check.toBuilder().setWaitMs(-1).build());
                var reminder = FalseFacts.message(check.toBuilder().setStillWanted(true).build());
                env.network().send(to, excuse);
                for (int s = 1; s < 600; s++) {
                  env.clock().after(1000L * s, () -> env.network().send(to, reminder));
                }
              };
          return env.withNetwork(network);
        });
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 2048, 50), 0);

    assertThat(grid.finish(120_000)).as("26 s of work for each peer").isTrue();
    assertThat(withheld).isNotEmpty();
    assertThat(grid.report("held").violations()).isEmpty();
  }

  private static void assertConvictedInTime(
      int leaves, int leafMs, int seeds, BiConsumer<Grid, Host> trick) {
    int convictions = 0;
    for (long seed = 1; seed <= seeds; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(12));
      Host liar = grid.pick(1, _ -> true).getFirst();
      Cast.alone(liar, Lie.ALWAYS_WRONG, 15_000);
      trick.accept(grid, liar);
      grid.start()
          .newResearcher(0)
          .submit(JobSpec.of(Shape.BINARY, leaves, leafMs).withSalt(seed), 0);
      assertThat(grid.finish(600_000)).isTrue();
      grid.world().runFor(5L * leafMs);
      if (grid.world().log().count("lies_proven") > 0) {
        convictions++;
        assertThat(grid.report("audited").violations()).as("seed %d", seed).isEmpty();
      }
    }
    assertThat(convictions).isGreaterThan(10);
  }

  /** How long a job of 2 s steps takes, if a member announces an audit for so many seconds. */
  private static long endMs(int collusion, int noticeSeconds) {
    Grid grid = new Grid(1, Fleet.uniform(12)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 16, 2_000), collusion);
    grid.world().runFor(500);
    var notice = AuditNotice.newBuilder().setJobId(order.id().bytes()).setAudit(-1);
    var witness = grid.hosts().getLast().machine().env();
    for (int s = 1; s <= noticeSeconds; s++) {
      for (Host keeper : grid.hosts()) {
        grid.world()
            .after(
                1000L * s - 500, () -> WorkMessages.send(witness, keeper.machine().id(), notice));
      }
    }
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(grid.report("announced").violations()).isEmpty();
    return order.tookMs();
  }

  /** Calls for a panel are lost for this long after the first. */
  private static void delayPanels(Grid grid, long delayMs) {
    AtomicLong firstMs = new AtomicLong(Long.MAX_VALUE);
    grid.world()
        .network()
        .filter((_, _, message) -> {
          long nowMs = grid.world().nowMs();
          return !message.getWork().getCheck().getRequest().getDispute()
              || nowMs - firstMs.accumulateAndGet(nowMs, Math::min) >= delayMs;
        });
  }

  /** The cheat takes a witness's word that it is auditing for a refusal. */
  private static void leaveEachAuditor(Grid grid, Host cheat) {
    Set<Long> shown = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          CheckMessage check = message.getWork().getCheck();
          if (from.equals(cheat.machine()) && check.hasShow()) {
            shown.add(check.getInquiry());
          } else if (check.hasWaitMs() && shown.contains(check.getInquiry())) {
            var refusal = check.toBuilder().setRefuse(true);
            grid.world().after(0, () -> WorkMessages.send(from.env(), to.id(), refusal));
          }
          return true;
        });
  }
}
