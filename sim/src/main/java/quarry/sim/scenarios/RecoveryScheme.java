package quarry.sim.scenarios;

import java.util.LinkedHashMap;
import java.util.Map;
import quarry.sim.grid.Grid;
import quarry.sim.world.Machine;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.WorkMessage;

/** Homes, and the two simpler designs, made from the real protocol by withholding its deposits. */
enum RecoveryScheme {
  HOMES,
  /** After Satin: orphans finish, and their results are found. What the dead host had is lost. */
  ORPHANS_ONLY,
  /** After Cilk-NOW: orphans are aborted, and the whole subtree runs again. */
  ABORT_AND_REDO;

  /** As long as a loan takes to run out. */
  private static final long ABORT_EVERY_MS = 3000;

  private record Loan(Machine lender, Machine holder) {}

  void install(Grid grid) {
    Map<Long, Loan> loans = new LinkedHashMap<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (this == ABORT_AND_REDO) {
            LoanMessage said = message.getWork().getLoan();
            said.getRenew()
                .getEntriesList()
                .forEach(e -> loans.put(e.getTicket(), new Loan(from, to)));
            if (said.hasLend()) {
              loans.put(said.getLend().getTicket(), new Loan(from, to));
            }
          }
          HomeMessage home = message.getWork().getHome();
          return !home.hasDeposit() || keeps(home.getDeposit());
        });
    if (this == ABORT_AND_REDO) {
      abortOrphans(grid, loans);
    }
  }

  private boolean keeps(HomeMessage.Deposit deposit) {
    return switch (this) {
      case HOMES -> true;
      case ORPHANS_ONLY -> deposit.getChanges().getAgeMs() == 0;
      case ABORT_AND_REDO -> false;
    };
  }

  /** Releases each dead lender's loans in its name, which ends the loans below them too. */
  private static void abortOrphans(Grid grid, Map<Long, Loan> loans) {
    for (var entry : new LinkedHashMap<>(loans).entrySet()) {
      Loan loan = entry.getValue();
      if (!loan.lender().isUp()) {
        loans.remove(entry.getKey());
        var release = LoanMessage.Release.newBuilder().addTickets(entry.getKey());
        var work = WorkMessage.newBuilder().setLoan(LoanMessage.newBuilder().setRelease(release));
        if (loan.holder().isUp()) {
          grid.hostOf(loan.holder())
              .peer()
              .receive(loan.lender().identity(), Message.newBuilder().setWork(work).build());
        }
      }
    }
    grid.world().after(ABORT_EVERY_MS, () -> abortOrphans(grid, loans));
  }
}
