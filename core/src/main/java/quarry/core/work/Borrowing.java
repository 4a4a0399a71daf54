package quarry.core.work;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.wire.LoanMessage;

/** A holding as its thief sees it: who is waiting for it, and for how long nobody has been. */
final class Borrowing {
  /** Homes come and go, so a snapshot is stored again even if it has not changed. */
  private static final int REDEPOSIT_TICKS = 30;

  private static final int OWN_PART_OF_AGE = 4;

  /** Ticks and renewals come at the same rate, so one silent tick is usual. */
  private static final int MISSED_RENEWAL_TICKS = 2;

  /** A snapshot is worth sending to each home once it saves a second for every so many bytes. */
  private static final int BYTES_PER_SECOND = 16 << 10;

  /** One lender's claim on the result. */
  static final class Lease {
    final PeerId lender;
    final long ticket;
    int silentTicks;

    /** Renewals since the result was sent. It goes again at powers of two, as it may be large. */
    int renewalsSinceResult;

    /** The lender has the hint, and renews rarely. */
    boolean parked;

    /** The lender has handed over. */
    boolean resigned;

    /** The lender says that nobody waits for its own task. */
    boolean adrift;

    Lease(PeerId lender, long ticket) {
      this.lender = lender;
      this.ticket = ticket;
    }
  }

  final Holding holding;
  final Map<Long, Lease> leases = new LinkedHashMap<>();

  /** The task that the latest lender holds. Its homes hear of this one if the lender vanishes. */
  @Nullable Hash lenderTaskId;

  /** The task whose homes have this peer's note, if any have. */
  @Nullable Hash notedTaskId;

  /** The latest lease that ran out. Its lender may only have been asleep. */
  @Nullable Lease lapsed;

  /** A lender has said that the task is not needed, so nobody will come to adopt it. */
  boolean released;

  int orphanTicks;

  /** It has gone adrift since the last tick. */
  boolean driftedLately;

  private int ticksSinceDeposit;
  private int depositedBytes;
  private long depositedMicros;

  Borrowing(Holding holding) {
    this.holding = holding;
  }

  Node root() {
    return holding.root;
  }

  /** Counts a tick, and says whether its homes are due a snapshot. A short loan has none. */
  boolean tickToDeposit() {
    ticksSinceDeposit++;
    long unsavedS = (holding.finished.getCpuMicros() - depositedMicros) / 1_000_000;
    boolean worthIt =
        hasDeposited()
            ? Math.max(ticksSinceDeposit, unsavedS) >= depositedBytes / BYTES_PER_SECOND
            : ticksSinceDeposit > 1;
    return root().branches != null
        && ((holding.dirty && worthIt) || ticksSinceDeposit >= REDEPOSIT_TICKS);
  }

  void deposited(int bytes) {
    holding.dirty = false;
    ticksSinceDeposit = 0;
    depositedBytes = bytes;
    depositedMicros = holding.finished.getCpuMicros();
  }

  /**
   * Anyone can take a lease, so only the oldest may order a hand-over. A job's root has a lease for
   * each keeper, and obeys the others once this peer has worked for a part of the job's age: all of
   * it, if the successor is a suspect.
   */
  boolean mayHandOver(long ticket, PeerId successor, long nowMs) {
    Lease senior = seniorLease();
    long ownMs =
        holding.inheritedMs / (holding.share.suspects.include(successor) ? 1 : OWN_PART_OF_AGE);
    return senior == null
        || senior.ticket == ticket
        || (root().id.equals(holding.job().rootId()) && nowMs - root().bornMs >= ownMs);
  }

  /** The oldest lease whose lender is still there, and waits for work to be done. */
  private @Nullable Lease seniorLease() {
    return leases.values().stream()
        .filter(lease -> !lease.parked && !lease.resigned)
        .filter(lease -> lease.silentTicks < MISSED_RENEWAL_TICKS)
        .findFirst()
        .orElse(null);
  }

  boolean hasDeposited() {
    return depositedBytes > 0;
  }

  LoanMessage.Stage stage() {
    return switch (root().state()) {
      case DONE -> root().plan == null ? LoanMessage.Stage.SPAWNED : LoanMessage.Stage.CHECKING;
      case OPEN -> LoanMessage.Stage.SPAWNED;
      default -> LoanMessage.Stage.FIRST_STEP;
    };
  }
}
