package quarry.core.loans;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.LoanMessage;

/**
 * This peer as a keeper's deputy: it signs the warrants of a root's holder in that keeper's place.
 * Any member may give a mandate, since it could as well sign for that holder itself.
 */
public final class Mandates {
  /** A mandate that its keeper has not repeated for so long is over. */
  private static final long LEASE_MS = 12_000;

  private static final int MOST = 32;
  private static final int MOST_PER_OWNER = 8;

  private static final class Mandate {
    final Identity keeper;
    final Hash jobId;
    final Hash rootId;
    final PeerId holder;
    final boolean isAdopted;
    final Subloans subloans = new Subloans();
    long untilMs;

    Mandate(Identity keeper, LoanMessage.Mandate given) {
      this.keeper = keeper;
      jobId = Hash.from(given.getJobId());
      rootId = Hash.from(given.getRootId());
      holder = PeerId.from(given.getHolder());
      isAdopted = given.getIsAdopted();
    }
  }

  private final Env env;

  /** None is pushed out, or a holder could have its copies forgotten. */
  private final Map<Long, Mandate> byPass = new HashMap<>(0);

  private final Repeater sweeps;

  public Mandates(Env env) {
    this.env = env;
    sweeps =
        new Repeater(
            env.clock(),
            () -> LEASE_MS,
            () -> !byPass.isEmpty(),
            () -> byPass.values().removeIf(this::isOver));
  }

  /** What a deputy knows a loan by. The ticket itself would let it take the root over. */
  public static long passFor(long ticket) {
    return Hasher.of("mandate 1").add(ticket).hash().a();
  }

  public void receive(Identity keeper, LoanMessage.Mandate given) {
    Mandate mandate = byPass.get(given.getPass());
    if (mandate == null && !given.getIsOver() && hasRoomFor(keeper)) {
      mandate = new Mandate(keeper, given);
      byPass.put(given.getPass(), mandate);
      sweeps.keepGoing();
    }
    if (mandate != null && mandate.keeper.peer().equals(keeper.peer())) {
      mandate.untilMs = env.clock().nowMs() + (given.getIsOver() ? 0 : LEASE_MS);
    }
  }

  /** Null unless this peer has a mandate for the demand, and its task is lent to few. */
  public LoanMessage.Warrant.@Nullable Builder sign(Identity from, LoanMessage.Demand demand) {
    Mandate mandate = byPass.get(demand.getTicket());
    if (mandate == null
        || isOver(mandate)
        || !mandate.holder.equals(from.peer())
        || !env.trust().reliesOn(mandate.keeper)
        // No member is its own second word.
        || mandate.keeper.person().equals(from.person())
        || env.self().person().equals(from.person())) {
      return null;
    }
    Hash taskId = Hash.from(demand.getTaskId());
    PeerId borrower = PeerId.from(demand.getHolder());
    if ((taskId.equals(mandate.rootId) && !mandate.isAdopted)
        || !mandate.subloans.admit(taskId, borrower, env.clock().nowMs())) {
      env.monitor().count("loans_copies_refused", 1);
      return null;
    }
    env.monitor().count("loans_warrants_signed", 1);
    Hash digest =
        Warrants.digest(mandate.jobId, mandate.rootId, taskId, borrower, demand.getNonce());
    return LoanMessage.Warrant.newBuilder()
        .setTicket(demand.getTicket())
        .setNumber(demand.getNumber())
        .setTopId(mandate.rootId.bytes())
        .setSignature(env.signer().sign(digest));
  }

  private boolean isOver(Mandate mandate) {
    return env.clock().nowMs() >= mandate.untilMs;
  }

  private boolean hasRoomFor(Identity keeper) {
    return byPass.size() < MOST
        && byPass.values().stream().filter(it -> it.keeper.owner().equals(keeper.owner())).count()
            < MOST_PER_OWNER;
  }
}
