package quarry.core.work;

import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.work.Borrowing.Lease;
import quarry.core.work.Node.State;
import quarry.wire.Snapshot;

/** Stores each holding at its homes, and looks after one whose lenders have vanished. */
final class Upkeep {
  /** Before a lender's own lender gives it up, so that the note is there for whoever comes. */
  private static final int SUSPECT_TICKS = 3;

  private static final int LEASE_TICKS = 5;
  private static final int PARKED_LEASE_TICKS = 4 * Lender.PARKED_RENEWAL_TICKS;
  private static final int ORPHAN_TICKS = 30;

  /**
   * Time for a long step and its check, or a liar that takes each new holder's task would undo
   * them.
   */
  private static final int LAST_STEP_TICKS = 120;

  private final Host host;

  Upkeep(Host host) {
    this.host = host;
  }

  /** A lender's death is often seen first as a broken link, by its own lender too. */
  void unreachable(PeerId peer) {
    for (Borrowing borrowing : host.thief.all()) {
      for (Lease lease : borrowing.leases.values()) {
        if (lease.lender.equals(peer) && !lease.parked && lease.silentTicks < SUSPECT_TICKS) {
          lease.silentTicks = SUSPECT_TICKS;
          leaveNote(borrowing);
        }
      }
    }
  }

  void tick() {
    for (Borrowing borrowing : host.thief.all()) {
      expireLeases(borrowing);
      borrowing.orphanTicks = borrowing.leases.isEmpty() ? borrowing.orphanTicks + 1 : 0;
      if (borrowing.leases.isEmpty() && borrowing.released) {
        host.thief.end(borrowing, true);
      } else {
        tend(borrowing);
      }
    }
  }

  /**
   * An orphan may be a copy of work that has gone on elsewhere, so it rests until it is adopted. It
   * goes to rest once a tick at most, since a lender's every change of mind reaches all below it.
   */
  void reviewDrift(Borrowing borrowing) {
    Holding holding = borrowing.holding;
    boolean adrift =
        borrowing.leases.values().stream().allMatch(lease -> lease.adrift || isSilent(lease));
    if (holding.adrift == adrift || (adrift && borrowing.driftedLately)) {
      return;
    }
    holding.adrift = adrift;
    borrowing.driftedLately |= adrift;
    for (Node node : holding.root.subtree(_ -> true)) {
      if (node.is(State.READY)) {
        host.runner.remove(node);
        host.runner.add(node);
      }
    }
    host.lender.renew(holding.loans.stream().filter(loan -> !loan.isParked()).toList());
  }

  /** How many ticks an orphan waits to be adopted. */
  private long graceTicks(Borrowing borrowing) {
    Node root = borrowing.root();
    // Nobody checks for a shunned peer, so its work is never nearly done.
    boolean nearlyDone =
        (root.is(State.RUNNING) || root.question != null)
            && borrowing.holding.job().reliesOn(host.env.self(), host.env.trust());
    return nearlyDone ? LAST_STEP_TICKS : ORPHAN_TICKS;
  }

  private void tend(Borrowing borrowing) {
    Holding holding = borrowing.holding;
    borrowing.driftedLately = false;
    // What has just stayed behind at a hand-over is about to be adopted.
    if (borrowing.orphanTicks != 1) {
      reviewDrift(borrowing);
    }
    holding.knowledge.tick();
    holding.updateShare();
    boolean abandoned = borrowing.orphanTicks > graceTicks(borrowing);
    // Only the successor at a hand-over ever knew of it, and the note has told that its result.
    boolean noted = borrowing.lapsed == null && holding.root.certificate != null;
    if (borrowing.tickToDeposit() || (abandoned && !noted)) {
      Snapshot snapshot = Snapshots.forHomes(host, holding);
      borrowing.deposited(snapshot.getSerializedSize());
      host.recovery.deposit(holding.root.id, holding, snapshot);
    }
    if (abandoned) {
      host.count("loans_orphans_abandoned");
      host.thief.end(borrowing, false);
      return;
    }
    if (holding.root.is(State.OPEN)) {
      Hints.review(host, holding);
      Shortcut.review(host, holding);
    }
    Lease lapsed = borrowing.lapsed;
    if (borrowing.leases.isEmpty() && lapsed != null) {
      host.thief.answer(lapsed.lender, List.of(host.thief.report(borrowing, lapsed.ticket)));
    }
  }

  private void expireLeases(Borrowing borrowing) {
    boolean allSilent = true;
    boolean newlySilent = false;
    for (Lease lease : List.copyOf(borrowing.leases.values())) {
      lease.silentTicks++;
      if (lease.silentTicks < SUSPECT_TICKS && host.isGone(lease.lender)) {
        lease.silentTicks = SUSPECT_TICKS;
      }
      allSilent &= isSilent(lease);
      newlySilent |= lease.silentTicks == SUSPECT_TICKS;
      if (lease.silentTicks > (lease.parked ? PARKED_LEASE_TICKS : LEASE_TICKS)) {
        host.thief.removeLease(borrowing, lease.ticket);
        borrowing.lapsed = lease;
      }
    }
    if (allSilent && newlySilent && !borrowing.released) {
      leaveNote(borrowing);
    }
  }

  private static boolean isSilent(Lease lease) {
    return !lease.parked && lease.silentTicks >= SUSPECT_TICKS;
  }

  /** Tells whoever takes the lender's task next that this part of it is done, or in hand. */
  void leaveNote(Borrowing borrowing) {
    if (borrowing.lenderTaskId != null) {
      host.count("loans_orphan_notes");
      Snapshot note = Snapshots.note(host, borrowing.holding);
      host.recovery.deposit(borrowing.lenderTaskId, borrowing.holding, note);
      borrowing.notedTaskId = borrowing.lenderTaskId;
    }
  }
}
