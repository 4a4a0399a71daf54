package quarry.sim.liars;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.Task;

/** A liar as lender. Its loans bear a real job's submission, and the root at another depth. */
final class NeedlessLoans {
  private static final long RENEW_MS = 1_000;

  private record Lent(PeerId thief, LoanMessage.Renew.Entry renewal) {}

  private final Liar liar;
  private final Lru<Long, Lent> loans = new Lru<>(16);
  private @Nullable Job job;

  NeedlessLoans(Liar liar) {
    this.liar = liar;
  }

  Message change(PeerId to, Message truth) {
    if (truth.getWork().getCheck().hasRequest() && liar.tells(Lie.NEEDLESS_LOANS)) {
      var submission = truth.getWork().getCheck().getRequest().getSubmission();
      if (job == null) {
        liar.env.clock().after(RENEW_MS, this::renew);
      }
      job = Job.verify(submission, liar.env.trust().signatures());
    }
    return job != null && truth.getStealing().getShortfall().getParked() ? lend(job, to) : truth;
  }

  private Message lend(Job job, PeerId to) {
    long ticket = liar.env.random().nextLong();
    Task task =
        job.body().getRoot().toBuilder().setDepth(1 + liar.env.random().nextInt(1000)).build();
    var terms = LoanMessage.Terms.newBuilder().setCertify(true).build();
    var renewal =
        LoanMessage.Renew.Entry.newBuilder().setTicket(ticket).setJob(job.id().a()).setTerms(terms);
    loans.put(ticket, new Lent(to, renewal.setTaskId(job.taskId(task).bytes()).build()));
    LoanMessage.Builder lend = LoanMessage.newBuilder();
    lend.getLendBuilder()
        .setTicket(ticket)
        .setSubmission(job.submission())
        .setTask(task)
        .setTerms(terms);
    return Liar.message(lend);
  }

  /** It also presses a loan on someone who has not asked. */
  private void renew() {
    List<PeerId> known = liar.acquaintances();
    PeerId busy = known.get(liar.env.random().nextInt(known.size()));
    liar.say(busy, lend(Objects.requireNonNull(job), busy));
    for (Lent lent : List.copyOf(loans.values())) {
      LoanMessage.Builder renew = LoanMessage.newBuilder();
      renew.getRenewBuilder().addEntries(lent.renewal());
      liar.say(lent.thief(), Liar.message(renew));
    }
    liar.env.clock().after(RENEW_MS, this::renew);
  }
}
