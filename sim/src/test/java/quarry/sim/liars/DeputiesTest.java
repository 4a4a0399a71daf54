package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** Steady peers sign the warrants of a root's holder, in the place of the few keepers. */
class DeputiesTest {
  private static final int KEEPERS = 8;
  private static final long PASS = 7;
  private static final Hash ROOT = Hasher.of("root").hash();

  private final List<LoanMessage.Warrant> warrants = new ArrayList<>();
  private Grid grid;
  private int atKeepers;
  private int atDeputies;

  @Test
  void keepersGetFewOfAWideJobsDemands() {
    runWideJob(false);
    assertThat(atKeepers).isLessThan(atDeputies / 2);
    assertThat(count("loans_unwarranted")).isZero();
  }

  @Test
  void deputiesThatAllWithholdCostNoLoanItsWarrant() {
    runWideJob(true);
    assertThat(atDeputies).isPositive();
    assertThat(count("loans_unwarranted")).isZero();
  }

  @Test
  void aDeputySignsOnlyForAnotherMembersHolderAndForFewCopies() {
    List<Host> hosts = overhearWarrants();
    Host keeper = hosts.get(1);
    Host holder = hosts.get(2);

    give(holder, holder, PASS + 1, false);
    assertThat(demand(holder, PASS + 1, 0)).as("on its own word").isFalse();
    give(keeper, holder, PASS, false);
    assertThat(demand(hosts.get(3), PASS, 0)).as("for a stranger").isFalse();
    assertThat(List.of(0, 1, 2, 3)).map(it -> demand(holder, PASS, it)).containsExactly(true, true, true, false);

    give(holder, holder, PASS, true);
    assertThat(demand(holder, PASS, 0)).as("only its keeper ends a mandate").isTrue();
    give(keeper, holder, PASS, true);
    assertThat(demand(holder, PASS, 0)).isFalse();
  }

  @Test
  void aMandateRunsOutWhenItsKeeperFallsSilent() {
    List<Host> hosts = overhearWarrants();
    give(hosts.get(1), hosts.get(2), PASS, false);
    assertThat(demand(hosts.get(2), PASS, 0)).isTrue();
    grid.world().runFor(12_000);
    assertThat(demand(hosts.get(2), PASS, 0)).isFalse();
  }

  private void runWideJob(boolean deputiesWithhold) {
    grid = Grid.fast(1, Fleet.uniform(80), index -> index < KEEPERS).start();
    List<Host> keepers = grid.hosts().subList(0, KEEPERS);
    keepers.forEach(it -> it.peer().work().setSlots(0));
    Set<Long> passes = new HashSet<>();
    grid.world()
        .network()
        .filter((_, to, message) -> {
          LoanMessage loan = message.getWork().getLoan();
          if (loan.hasMandate()) {
            passes.add(loan.getMandate().getPass());
          }
          atKeepers += loan.hasDemand() && keepers.contains(grid.hostOf(to)) ? 1 : 0;
          atDeputies += passes.contains(loan.getDemand().getTicket()) ? 1 : 0;
          return !(deputiesWithhold && passes.contains(loan.getWarrant().getTicket()));
        });
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 2_000, 3_000), 1);
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(order.chain().outcome()).isEqualTo(order.answer().outcome());
    System.out.println("SEEN " + atKeepers + " " + atDeputies + " " + order.tookMs() + " " + count("loans_deputies"));
  }

  /** The first is the deputy. */
  private List<Host> overhearWarrants() {
    grid = new Grid(1, Fleet.uniform(4)).start();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          if (message.getWork().getLoan().hasWarrant()) {
            warrants.add(message.getWork().getLoan().getWarrant());
          }
          return true;
        });
    return grid.hosts();
  }

  private void give(Host keeper, Host holder, long pass, boolean isOver) {
    var mandate =
        LoanMessage.Mandate.newBuilder()
            .setPass(pass)
            .setJobId(ROOT.bytes())
            .setRootId(ROOT.bytes())
            .setHolder(holder.machine().id().bytes())
            .setIsOver(isOver);
    tellDeputy(keeper, LoanMessage.newBuilder().setMandate(mandate));
  }

  /** Says whether it is signed. All are for one task. */
  private boolean demand(Host from, long pass, int borrower) {
    PeerId peer = grid.hosts().get(borrower).machine().id();
    var demand =
        LoanMessage.Demand.newBuilder()
            .setTicket(pass)
            .setHops(1)
            .setTaskId(Hasher.of("task").hash().bytes())
            .setHolder(peer.bytes());
    warrants.clear();
    tellDeputy(from, LoanMessage.newBuilder().setDemand(demand));
    return !warrants.isEmpty();
  }

  private void tellDeputy(Host from, LoanMessage.Builder loan) {
    Message message = Liar.message(loan);
    from.machine().env().network().send(grid.hosts().getFirst().machine().id(), message);
    grid.world().runFor(50);
  }

  private long count(String counter) {
    return grid.world().log().count(counter);
  }
}
