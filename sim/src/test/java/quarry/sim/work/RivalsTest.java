package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.job.Job;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.sim.world.Machine;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** A task that has had two holders soon has one again. */
class RivalsTest {
  private static final int PEERS = 16;
  private static final int SEEDS = 6;

  /** A holder that believed such an age would wait for days before it handed over to a rival. */
  @Test
  void aFalseAgeInALedgerIsNotPassedOn() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    Host liar = grid.hosts().getLast();
    Cast.alone(liar, Lie.FALSE_LEDGERS, 0);
    List<Long> agesMs = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (!from.equals(liar.machine()) && message.getWork().getHome().hasDeposit()) {
            agesMs.add(message.getWork().getHome().getDeposit().getChanges().getAgeMs());
          }
          return true;
        });
    submit(grid.start(), JobSpec.of(Shape.BINARY, 2048, 200));
    finish(grid);
    assertThat(grid.world().log().count("lies_told")).isPositive();
    assertThat(agesMs).isNotEmpty().allMatch(ms -> ms < grid.world().nowMs());
  }

  /** As a home, it hears of each new holder, and takes a loan there. */
  @Test
  void aLiarThatPosesAsALenderGetsNoTaskFromItsHolder() {
    Set<Long> falseTickets = new HashSet<>();
    List<Long> surrendered = new ArrayList<>();
    Set<Long> atChildren = new HashSet<>();
    Set<Long> justHandedOn = new HashSet<>();
    // One job gives it only about ten holders to try.
    for (int seed = 1; seed <= SEEDS + 2; seed++) {
      atChildren.addAll(hijack(seed, falseTickets, justHandedOn, surrendered));
    }
    assertThat(falseTickets).hasSizeGreaterThan(40 + atChildren.size() + justHandedOn.size());
    assertThat(atChildren).as("tries on holders that a ledger names").hasSizeGreaterThan(10);
    assertThat(surrendered)
        .as("only orphans can be taken: children, between a hand-over and their adoption")
        .allMatch(it -> atChildren.contains(it) || justHandedOn.contains(it))
        .hasSizeLessThan(atChildren.size() / 10);
  }

  /** Gives its tickets for tasks that nobody had asked the liar about. */
  private Set<Long> hijack(
      int seed, Set<Long> falseTickets, Set<Long> justHandedOn, List<Long> surrendered) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS));
    Host liar = grid.hosts().getLast();
    Cast.alone(liar, Lie.HIJACKED_LOANS, 0);
    Set<ByteString> asked = new HashSet<>();
    Set<Long> unasked = new HashSet<>();
    Map<Long, ByteString> lent = new HashMap<>();
    Set<ByteString> orphans = new HashSet<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (from.equals(liar.machine())) {
            asked.add(message.getWork().getHome().getFound().getTaskId());
          }
          LoanMessage loan = message.getWork().getLoan();
          if (loan.hasLend() && grid.orders().getFirst().isSaved()) {
            Job job = grid.orders().getFirst().chain().job();
            lent.put(loan.getLend().getTicket(), job.taskId(loan.getLend().getTask()).bytes());
          } else if (loan.getRelease().getHandedOn()) {
            loan.getRelease().getTicketsList().forEach(it -> orphans.add(lent.get(it)));
          }
          for (LoanMessage.Renew.Entry entry : loan.getRenew().getEntriesList()) {
            if (!from.equals(liar.machine())) {
              lent.put(entry.getTicket(), entry.getTaskId());
              orphans.remove(entry.getTaskId());
            }
            if (from.equals(liar.machine())
                && entry.getTerms().getLenderTaskId().isEmpty()
                && !entry.getTaskId().equals(rootId(grid))) {
              falseTickets.add(entry.getTicket());
              if (!asked.contains(entry.getTaskId())) {
                unasked.add(entry.getTicket());
              } else if (orphans.contains(entry.getTaskId())) {
                justHandedOn.add(entry.getTicket());
              }
            }
          }
          if (falseTickets.contains(loan.getGiveBack().getTicket())
              && loan.getGiveBack().getSuccessor().equals(liar.machine().id().bytes())) {
            surrendered.add(loan.getGiveBack().getTicket());
          }
          return true;
        });
    submit(grid.start(), JobSpec.of(Shape.BINARY, 2048, 200));
    finish(grid);
    return unasked;
  }

  /** Two holders of a chain would each run every round. */
  @ParameterizedTest
  @EnumSource(names = {"FALSE_LEDGERS", "HIJACKED_LOANS"})
  void aLiarDoesNotMakeAChainRunTwice(Lie lie) {
    long lies = 0;
    double runsPerStep = 0;
    double runsPerInnerTask = 0;
    for (long seed = 1; seed <= SEEDS; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(PEERS));
      Cast.alone(grid.hosts().getLast(), lie, 0);
      JobSpec chain = JobSpec.of(Shape.ROUNDS, 6400, 50).withDepth(800).withSalt(seed);
      Order order = submit(grid.start(), chain);
      finish(grid);
      lies += grid.world().log().count("lies_told");
      runsPerStep += order.books().totals().runsPerStep() / SEEDS;
      runsPerInnerTask += order.books().runsPerInnerTask() / SEEDS;
    }
    assertThat(lies).isPositive();
    assertThat(runsPerStep).isLessThan(2.15);
    assertThat(runsPerInnerTask).isLessThan(2.15);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 4, 5})
  void sleepersThatWakeAfterTheirJobSoonStop(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS));
    Order order = submit(grid.start(), JobSpec.of(Shape.BINARY, 2048, 200));
    grid.world().runFor(6_000);
    Faults faults = new Faults(grid);
    grid.pick(3, host -> !order.chain().committee().peers().contains(host.machine().id()))
        .forEach(host -> faults.pause(host, 90_000));
    grid.world().runFor(80_000);
    assertThat(order.isClosed()).isTrue();
    submit(grid, JobSpec.of(Shape.WIDE, 2048, 200));
    grid.world().runFor(15_000);
    long awakeForFiveSecondsUs = order.books().totals().allUs();
    grid.world().runFor(25_000);
    assertThat(order.books().totals().allUs() - awakeForFiveSecondsUs).isLessThan(3_000_000);
    finish(grid);
  }

  /** Each change of mind goes through the holder's whole tree, and on to all thieves below it. */
  @Test
  void aLenderThatKeepsChangingItsMindCannotSwampTheThievesBelowIt() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    List<Renewal> renewals = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          LoanMessage.Renew renew = message.getWork().getLoan().getRenew();
          renew.getEntriesList().forEach(entry -> renewals.add(new Renewal(from, to, entry)));
          return true;
        });
    submit(grid.start(), JobSpec.of(Shape.BINARY, 2048, 200));
    grid.world().runFor(4_000);
    renewals.clear();
    grid.world().runFor(1_000);
    int usual = renewals.size();
    Renewal lent =
        renewals.stream()
            .filter(
                it -> !it.entry.getTerms().getLenderTaskId().isEmpty() && !it.from.equals(it.to))
            .max(Comparator.comparingLong(it -> countBelow(it, renewals)))
            .orElseThrow();
    assertThat(countBelow(lent, renewals)).isPositive();

    Message.Builder lie = Message.newBuilder();
    LoanMessage.Renew.Builder renew = lie.getWorkBuilder().getLoanBuilder().getRenewBuilder();
    for (int i = 0; i < 1_000; i++) {
      renew.addEntries(
          lent.entry.toBuilder()
              .setTerms(lent.entry.getTerms().toBuilder().setResting(i % 2 == 0)));
    }
    lent.from.env().network().send(lent.to.id(), lie.build());
    renewals.clear();
    grid.world().runFor(1_000);
    renewals.removeIf(it -> it.from.equals(lent.from));
    assertThat(renewals.size()).isLessThan(5 * usual);
    finish(grid);
  }

  private record Renewal(Machine from, Machine to, LoanMessage.Renew.Entry entry) {}

  private static long countBelow(Renewal lent, List<Renewal> all) {
    return all.stream()
        .filter(it -> it.entry.getTerms().getLenderTaskId().equals(lent.entry.getTaskId()))
        .count();
  }

  private static Order submit(Grid grid, JobSpec spec) {
    return grid.newResearcher(0).submit(spec, 1);
  }

  private static void finish(Grid grid) {
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("rivals").violations()).isEmpty();
  }

  private static ByteString rootId(Grid grid) {
    return grid.orders().getFirst().chain().job().rootId().bytes();
  }
}
