package quarry.core.work;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Lender;
import quarry.core.loans.Loan;
import quarry.core.loans.Mandates;
import quarry.core.members.Eligibility;
import quarry.core.members.Member;
import quarry.wire.LoanMessage;

/**
 * A keeper sponsors all that a root's holder lends, which in a wide job is every task. So one of the
 * few that keep all jobs passes that duty to a steady peer. A loan gets one deputy at most, and the
 * two do not sign side by side, so its holder gets no more copies past them than before.
 */
final class Deputies {
  /** From then on the holder asks the deputy, whose mandate has come by then. */
  static final long BEGINS_MS = 2_000;

  /** Until then demands may still be on their way to the keeper. */
  private static final long HANDED_OVER_MS = 2 * BEGINS_MS;

  /** Fewer warrants cost less than the deputy's two links. */
  private static final int WARRANTS_BEFORE = 16;

  /** In a smaller grid the keepers are a fair part of all peers. */
  private static final int SMALL_GRID = 64;

  private static final int REPEAT_TICKS = 4;

  private static final class Duty {
    final Loan loan;
    int signed;
    int ticks;
    @Nullable PeerId deputy;
    long sinceMs;

    Duty(Loan loan) {
      this.loan = loan;
    }
  }

  private final Env env;
  private final Lender lender;
  private final Eligibility standing;
  private final Map<Long, Duty> byTicket = new LinkedHashMap<>(0);
  private final Repeater ticks;

  Deputies(Env env, Lender lender, Eligibility standing) {
    this.env = env;
    this.lender = lender;
    this.standing = standing;
    ticks = Repeater.onBeat(env.clock(), Timings.TICK_MS, () -> !byTicket.isEmpty(), this::tick);
  }

  /** This keeper has signed for the holder of a root. Returns whom that should ask in future. */
  @Nullable PeerId signed(long ticket, Loan loan, Identity holder) {
    if (!env.self().credential().getMember().getBody().getAlwaysOn() || standing.members().size() <= SMALL_GRID) {
      return null;
    }
    Duty duty = byTicket.computeIfAbsent(ticket, _ -> new Duty(loan));
    ticks.keepGoing();
    if (++duty.signed == WARRANTS_BEFORE) {
      Job job = loan.task().job();
      for (Member deputy : standing.members().sampleListed(1, it -> suits(it, job, holder))) {
        env.monitor().count("loans_deputies", 1);
        duty.deputy = deputy.peer();
        duty.sinceMs = env.clock().nowMs();
        give(ticket, duty, false);
      }
    } else if (env.clock().nowMs() >= duty.sinceMs + HANDED_OVER_MS) {
      // The holder has given the deputy up, or would like to have both sign.
      dismiss(ticket, duty);
    }
    return duty.deputy;
  }

  private boolean suits(Member member, Job job, Identity holder) {
    return member.presence().steady()
        && !member.isAlwaysOn()
        && !member.person().equals(holder.person())
        && standing.reliesOn(job, member.identity());
  }

  private void tick() {
    byTicket.forEach((ticket, duty) -> {
      PeerId deputy = duty.deputy;
      if (lender.loanOf(ticket) == null
          || (deputy != null && standing.isGone(duty.loan.task().job(), deputy))) {
        dismiss(ticket, duty);
      } else if (++duty.ticks % REPEAT_TICKS == 0) {
        give(ticket, duty, false);
      }
    });
    byTicket.keySet().removeIf(ticket -> lender.loanOf(ticket) == null);
  }

  private void dismiss(long ticket, Duty duty) {
    give(ticket, duty, true);
    duty.deputy = null;
  }

  private void give(long ticket, Duty duty, boolean isOver) {
    PeerId deputy = duty.deputy;
    if (deputy == null) {
      return;
    }
    var mandate =
        LoanMessage.Mandate.newBuilder()
            .setPass(Mandates.passFor(ticket))
            .setJobId(duty.loan.task().job().id().bytes())
            .setRootId(duty.loan.task().taskId().bytes())
            .setHolder(duty.loan.holder().bytes())
            .setIsAdopted(duty.loan.isAdopted())
            .setIsOver(isOver);
    WorkMessages.send(env, deputy, LoanMessage.newBuilder().setMandate(mandate));
  }
}
