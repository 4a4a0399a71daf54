package quarry.core.loans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.Certified;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Task;

/** A {@link Lender} with one task, and its holders' answers by script. */
class LendingTest {
  private static final Task TASK = Script.task("lent", 1);

  private final Script script = new Script();
  private final List<String> heard = new ArrayList<>();
  private final Lender lender = new Lender(script.env, script.standing);
  private final TaskLoans lending = lender.lending(new Listener());
  private BackupDeadline.Due due = BackupDeadline.Due.NOTHING;

  @Test
  void aSilentHolderIsGivenUpAndTakenBackWhenItSpeaks() {
    long ticket = lend(1);
    IntStream.range(0, Timings.LOST_TICKS).forEach(_ -> tick());
    assertThat(sent()).containsExactly("RENEW 1", "RENEW 1", "RENEW 1");
    tick();
    assertThat(heard).containsExactly("lost");

    report(1, ticket, LoanMessage.Stage.SPAWNED);
    assertThat(lending.isHeldBy(script.id(1))).isTrue();
  }

  @Test
  void aHolderThatWakesAfterTheTaskHasEndedIsReleased() {
    long ticket = lend(1);
    lending.takeBack();
    lending.close(false);
    report(1, ticket, LoanMessage.Stage.FIRST_STEP);
    assertThat(sent()).containsExactly("RELEASE 1");
    assertThat(lender.isIdle()).isTrue();
  }

  @Test
  void aCertificateIsAcknowledgedOnlyAfterTheNextDeposit() {
    long ticket = lend(1);
    result(2, ticket, script.fact(TASK, Script.value("x"), 1, 2));
    assertThat(heard).as("a stranger with the ticket").isEmpty();
    result(1, ticket, script.fact(TASK, Script.value("x"), 1, 2));
    assertThat(heard).containsExactly("certified");
    assertThat(sent()).isEmpty();
    tick();
    assertThat(sent()).containsExactly("RELEASE 1");
  }

  @Test
  void tooFewVotesOrAnotherTasksCertificateEndTheLoanAndTheTrust() {
    List<Fact> forgeries =
        List.of(
            script.fact(TASK, Script.value("x"), 1, 1),
            script.fact(Script.task("other", 1), Script.value("x"), 1, 2));
    for (int host = 1; host <= forgeries.size(); host++) {
      int holder = host;
      long ticket = lend(holder);
      assertThatThrownBy(() -> result(holder, ticket, forgeries.get(holder - 1)))
          .isInstanceOf(Malformed.class);
      assertThat(script.standing.reliesOn(script.job, script.who(holder))).isFalse();
    }
    assertThat(heard).containsExactly("lost", "lost");
  }

  @Test
  void neitherReportsNorPassingTheTaskRoundPutABackupOff() {
    long ticket = lend(1);
    for (int second = 0; second < 15; second++) {
      int holder = 1 + second % 2;
      report(holder, ticket, LoanMessage.Stage.SPAWNED);
      var back = LoanMessage.GiveBack.newBuilder().setSuccessor(script.id(3 - holder).bytes());
      lender.givenBack(script.who(holder), back.setTicket(ticket).build());
      ticket = lending.loans().getFirst().ticket;
      tick();
    }
    assertThat(due).isEqualTo(BackupDeadline.Due.ANY_CORE);
  }

  @Test
  void aHolderThatKeepsGivingTheTaskBackWaitsItsTurn() {
    for (int time = 0; time < 3; time++) {
      assertThat(lending.isBouncing()).isFalse();
      var back = LoanMessage.GiveBack.newBuilder().setTicket(lend(1));
      script.pass(2 * Timings.LASTING_MS);
      lender.givenBack(script.who(1), back.build());
    }
    assertThat(lending.isBouncing()).isTrue();
    assertThat(IntStream.range(0, 100)).allMatch(_ -> lending.refuses(script.id(1)));
    assertThat(lending.refuses(script.id(2))).isFalse();

    for (long ms = 0; ms <= 2 * Timings.LASTING_MS; ms += Timings.TICK_MS) {
      script.pass(Timings.TICK_MS);
      lending.refuses(script.id(1));
    }
    assertThat(lending.refuses(script.id(1))).as("once nobody else has come").isFalse();
  }

  @Test
  void aReportThatALongReasonFromBelowHasSwollenIsCutDownAndKeepsItsLoan() {
    var entry =
        LoanMessage.Report.Entry.newBuilder()
            .setTicket(lend(1))
            .setStage(LoanMessage.Stage.SPAWNED);
    entry.getProgressBuilder().setTasksDone(7).setWaitReason("x".repeat(20_000));
    lender.reported(script.who(1), LoanMessage.Report.newBuilder().addEntries(entry).build());

    Loan loan = lending.loans().getFirst();
    assertThat(loan.isConfirmed()).isTrue();
    assertThat(loan.progress().getTasksDone()).isEqualTo(7);
    assertThat(loan.progress().getSerializedSize()).isLessThan(1_000);
  }

  @Test
  void aBackupEndsWhenTheFirstRunIsPastItsStep() {
    long first = lend(1);
    lend(2);
    report(1, first, LoanMessage.Stage.CHECKING);
    assertThat(sent()).containsExactly("RELEASE 2");
  }

  @Test
  void theFirstRunStaysWhateverItsBackupClaims() {
    lend(1);
    report(2, lend(2), LoanMessage.Stage.CHECKING);
    assertThat(lending.loans()).hasSize(2);
  }

  @Test
  void aBackupThatHasBeenHandedTheTaskGetsAPartOfItsAgeToReadTheLedger() {
    long first = lend(1);
    report(1, first, LoanMessage.Stage.SPAWNED);
    script.pass(60_000);
    long second = lend(2);
    var back = LoanMessage.GiveBack.newBuilder().setSuccessor(script.id(2).bytes());
    lender.givenBack(script.who(1), back.setTicket(first).build());

    script.pass(10_000);
    report(2, second, LoanMessage.Stage.FIRST_STEP);
    assertThat(due).isEqualTo(BackupDeadline.Due.NOTHING);
    script.pass(20_000);
    report(2, second, LoanMessage.Stage.FIRST_STEP);
    assertThat(due).isEqualTo(BackupDeadline.Due.AN_IDLE_CORE);
  }

  private long lend(int host) {
    lending.lend(script.id(host), List.of());
    return script.takeSent().getLast().message().getWork().getLoan().getLend().getTicket();
  }

  private void tick() {
    script.pass(Timings.TICK_MS);
    lender.tick();
    lender.flush();
  }

  private void report(int host, long ticket, LoanMessage.Stage stage) {
    var entry = LoanMessage.Report.Entry.newBuilder().setTicket(ticket).setStage(stage);
    lender.reported(script.who(host), LoanMessage.Report.newBuilder().addEntries(entry).build());
  }

  private void result(int host, long ticket, Fact fact) {
    var result = LoanMessage.Result.newBuilder().setTicket(ticket).setCertified(fact);
    lender.returned(script.who(host), result.build());
  }

  private List<String> sent() {
    return script.takeSent().stream()
        .map(it ->
            it.message().getWork().getLoan().getKindCase()
                + " "
                + script.grid.world().find(it.to()).index())
        .toList();
  }

  private final class Listener implements LendableTask {
    @Override
    public Job job() {
      return script.job;
    }

    @Override
    public Hash taskId() {
      return script.job.taskId(TASK);
    }

    @Override
    public LoanMessage.Terms terms() {
      return LoanMessage.Terms.getDefaultInstance();
    }

    @Override
    public LoanMessage.Lend.Builder offer() {
      return LoanMessage.Lend.newBuilder();
    }

    @Override
    public void unserved() {}

    @Override
    public boolean isParked() {
      return false;
    }

    @Override
    public BackupDeadline.Pace pace() {
      return new BackupDeadline.Pace(100, 0, 0);
    }

    @Override
    public void due(BackupDeadline.Due now) {
      due = now;
    }

    @Override
    public void hinted(Loan loan, LoanMessage.Result result) {
      heard.add("hinted");
    }

    @Override
    public boolean certified(Loan loan, Certified fact, LoanMessage.Result result) {
      return heard.add("certified");
    }

    @Override
    public void vacated(Loan loan, LoanMessage.GiveBack back) {
      heard.add(back == null ? "lost" : "given back");
    }

    @Override
    public void misled(PeerId holder) {
      heard.add("misled");
    }
  }
}
