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

  /** As long as a lease takes to run out. */
  private static final long ABORT_EVERY_MS = 3000;

  private record Lease(Machine lender, Machine thief) {}

  void install(Grid grid) {
    Map<Long, Lease> leases = new LinkedHashMap<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (this == ABORT_AND_REDO) {
            LoanMessage loan = message.getWork().getLoan();
            loan.getRenew()
                .getEntriesList()
                .forEach(e -> leases.put(e.getTicket(), new Lease(from, to)));
            if (loan.hasLend()) {
              leases.put(loan.getLend().getTicket(), new Lease(from, to));
            }
          }
          HomeMessage home = message.getWork().getHome();
          return !home.hasDeposit() || keeps(home.getDeposit());
        });
    if (this == ABORT_AND_REDO) {
      abortOrphans(grid, leases);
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
  private static void abortOrphans(Grid grid, Map<Long, Lease> leases) {
    for (var entry : new LinkedHashMap<>(leases).entrySet()) {
      Lease lease = entry.getValue();
      if (!lease.lender().isUp()) {
        leases.remove(entry.getKey());
        var release = LoanMessage.Release.newBuilder().addTickets(entry.getKey());
        var work = WorkMessage.newBuilder().setLoan(LoanMessage.newBuilder().setRelease(release));
        if (lease.thief().isUp()) {
          grid.hostOf(lease.thief())
              .peer()
              .receive(lease.lender().identity(), Message.newBuilder().setWork(work).build());
        }
      }
    }
    grid.world().after(ABORT_EVERY_MS, () -> abortOrphans(grid, leases));
  }
}
