package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Values;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.SetUp;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** A member who is barred on hearsay may be honest, or may not. All times are simulated. */
class SlanderTest {
  private static final int LEAF_MS = 500;

  /** It ends before a keeper would back its root up, which bars do not stop. */
  private static final JobSpec JOB = JobSpec.of(Shape.WIDE, 48, LEAF_MS);

  @Test
  void aLiarCannotKeepAnHonestPeerFromTheOnlyJob() {
    assertThat(firstLoanInTime(true).getSuspectsList()).as("its lender's bars").hasSize(1);
  }

  @Test
  void thatPeerGetsAWholeTaskIfItIsNotNamed() {
    assertThat(firstLoanInTime(false).getOnTheSide()).isFalse();
  }

  /** The liar holds the root, and lends a part to the only lender that the idle peer can reach. */
  private static LoanMessage.Lend firstLoanInTime(boolean isSlandered) {
    Grid grid = new Grid(SetUp.SEED, Fleet.uniform(4));
    Host liar = grid.hosts().get(0);
    Host lender = grid.hosts().get(1);
    Host idle = grid.hosts().get(2);
    if (isSlandered) {
      slander(liar, idle);
    }
    List<LoanMessage.Lend> loans = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, it) -> {
          boolean isLoan = it.getWork().getLoan().hasLend();
          if (!to.equals(idle.machine())) {
            return !(isLoan && to.equals(lender.machine())) || from.equals(liar.machine());
          } else if (!from.equals(lender.machine())) {
            return !isLoan && !(from.equals(liar.machine()) && (it.hasWork() || it.hasStealing()));
          } else if (isLoan) {
            loans.add(it.getWork().getLoan().getLend());
          }
          return true;
        });
    grid.start().hosts().stream().skip(1).forEach(it -> it.peer().work().setSlots(0));
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 64, 60_000), 0);
    SetUp.require(
        grid.world().runUntil(() -> liar.machine().runningSteps() > 0, 10_000), "the liar hosts");
    lender.peer().work().setSlots(1);
    SetUp.require(
        grid.world().runUntil(() -> !lender.peer().work().workload().surplus().isEmpty(), 2_000),
        "the lender has tasks");
    idle.peer().work().setSlots(1);

    assertThat(grid.world().runUntil(() -> idle.machine().runningSteps() > 0, 2_000)).isTrue();
    return loans.getFirst();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void mostOfWhatItRunsCounts(int collusion) {
    Grid grid = play(collusion, true, Answer.TRUE);

    assertThat(count(grid, "loans_on_the_side_used"))
        .isGreaterThan(count(grid, "loans_on_the_side") / 2);
  }

  /** The bar may be just, so the loan must be worth nothing to a liar. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TRUE")
  void noOtherAnswerHoldsTheJobUp(Answer answer) {
    Grid refused = play(0, false, answer);
    Grid lent = play(0, true, answer);

    SetUp.require(count(refused, "loans_on_the_side") == 0, "it gets nothing unless it asks");
    assertThat(count(lent, "loans_on_the_side")).isPositive();
    assertThat(count(lent, "loans_on_the_side_used")).isZero();
    assertThat(lent.orders().getFirst().tookMs())
        .isLessThan(refused.orders().getFirst().tookMs() + LEAF_MS);
  }

  /** What the barred peer sends in place of a result. */
  enum Answer {
    TRUE,
    NOTHING,
    FALSE_HINT,
    SPAWNED,
    TROUBLE,
    SUCCESSOR;

    LoanMessage.Builder inPlaceOf(LoanMessage.Result truth, Host accomplice) {
      var told = LoanMessage.newBuilder();
      long ticket = truth.getTicket();
      switch (this) {
        case TRUE -> told.setResult(truth);
        case NOTHING -> told.getReportBuilder();
        case FALSE_HINT ->
            told.getResultBuilder()
                .setTicket(ticket)
                .getHintBuilder()
                .getOutcomeBuilder()
                .setValue(Values.TRUE);
        case SPAWNED ->
            told.getReportBuilder()
                .addEntriesBuilder()
                .setTicket(ticket)
                .setStage(LoanMessage.Stage.SPAWNED);
        case TROUBLE -> told.getGiveBackBuilder().setTicket(ticket).setTrouble("too hard");
        case SUCCESSOR ->
            told.getGiveBackBuilder()
                .setTicket(ticket)
                .setSuccessor(accomplice.machine().id().bytes());
      }
      return told;
    }
  }

  /** Every loan names the last of four peers, which has a core once the root is held. */
  private static Grid play(int collusion, boolean mayAsk, Answer answer) {
    Grid grid = Grid.fast(SetUp.SEED, Fleet.uniform(4), i -> i == 0);
    Host barred = grid.hosts().getLast();
    grid.hosts().forEach(it -> slander(it, barred));
    barred
        .machine()
        .wrap(env ->
            env.withNetwork((to, truth) -> {
              Message.Builder told = truth.toBuilder();
              LoanMessage loan = truth.getWork().getLoan();
              if (loan.hasResult()) {
                told.getWorkBuilder()
                    .setLoan(answer.inPlaceOf(loan.getResult(), grid.hosts().getFirst()));
              } else if (!mayAsk && truth.getStealing().hasAsk()) {
                told.getStealingBuilder().getAskBuilder().setBackups(false);
              }
              env.network().send(to, told.build());
            }));
    grid.start();
    barred.peer().work().setSlots(0);
    grid.newResearcher(0).submit(JOB, collusion);
    SetUp.require(
        grid.world()
            .runUntil(
                () -> grid.hosts().stream().anyMatch(it -> it.machine().runningSteps() > 0),
                10_000),
        "the job starts");
    barred.peer().work().setSlots(1);

    assertThat(grid.finish(300_000)).isTrue();
    assertThat(grid.report("test").violations()).isEmpty();
    return grid;
  }

  private static long count(Grid grid, String name) {
    return grid.hosts().stream().mapToLong(it -> it.machine().monitor().value(name)).sum();
  }

  private static void slander(Host teller, Host named) {
    var name =
        LoanMessage.Suspect.newBuilder()
            .setOwner(named.machine().identity().owner().key().a())
            .setLeftS(100)
            .setBarred(true);
    teller
        .machine()
        .wrap(env ->
            env.withNetwork((to, truth) -> {
              Message.Builder told = truth.toBuilder();
              if (truth.getWork().getLoan().hasLend()) {
                told.getWorkBuilder().getLoanBuilder().getLendBuilder().addSuspects(name);
              }
              env.network().send(to, told.build());
            }));
  }
}
