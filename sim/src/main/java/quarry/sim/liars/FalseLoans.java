package quarry.sim.liars;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Values;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.Outcome;
import quarry.wire.Progress;
import quarry.wire.WorkMessage;

/** A liar as thief and home. These lies are unsigned, so nobody can prove them. */
final class FalseLoans {
  private static final long HIJACK_AFTER_MS = 700;

  private final Liar liar;
  private final Lru<Hash, Boolean> jobs = new Lru<>(4);
  private final Lru<ByteString, Boolean> littered = new Lru<>(256);
  private final Lru<OwnerId, Boolean> owners = new Lru<>(256);
  private final Lru<Long, Boolean> reported = new Lru<>(256);

  FalseLoans(Liar liar) {
    this.liar = liar;
  }

  Message change(PeerId to, Message truth) {
    LoanMessage loan = truth.getWork().getLoan();
    HomeMessage home = truth.getWork().getHome();
    if (truth.getWork().getCheck().hasRequest()) {
      jobs.put(Job.idOf(truth.getWork().getCheck().getRequest().getSubmission().getBody()), true);
    }
    if (liar.tells(Lie.JUNK_LEDGERS)) {
      loan.getRenew().getEntriesList().forEach(entry -> litter(entry.getTaskId()));
      litter(home.hasDeposit() ? home.getDeposit().getTaskId() : home.getFound().getTaskId());
    }
    loan.getResult()
        .getCertified()
        .getVotesList()
        .forEach(vote -> owners.put(Facts.signerOf(vote).owner(), true));
    if (liar.tells(Lie.FALSE_SUSPECTS) && (loan.hasLend() || loan.hasResult())) {
      return Liar.message(slander(loan.toBuilder()));
    }
    if (loan.hasReport()) {
      return Liar.message(loan.toBuilder().setReport(report(to, loan.getReport())));
    } else if (loan.hasRoot() && liar.tells(Lie.FALSE_KEEPER)) {
      var root = loan.getRoot().toBuilder().setHolder(liar.accomplice().bytes());
      return Liar.message(LoanMessage.newBuilder().setRoot(root));
    } else if (home.hasFound() && liar.tells(Lie.HIJACKED_LOANS)) {
      // Whoever asks about a task is about to hold it.
      hijack(to, home.getFound().getTaskId());
      for (Ledger ledger : home.getFound().getLedgersList()) {
        if (ledger.getWriter().size() == Hash.BYTES) {
          hijack(PeerId.from(ledger.getWriter()), home.getFound().getTaskId());
        }
        for (Ledger.Entry child : ledger.getEntriesList()) {
          ByteString taskId = liar.plot.taskIds().get(child.getTask());
          if (taskId != null && child.getHolder().size() == Hash.BYTES) {
            hijack(PeerId.from(child.getHolder()), taskId);
          }
        }
      }
    } else if (home.hasFound() && liar.tells(Lie.FALSE_LEDGERS)) {
      Message.Builder told = truth.toBuilder();
      told.getWorkBuilder()
          .getHomeBuilder()
          .getFoundBuilder()
          .getLedgersBuilderList()
          .forEach(this::claimAll);
      return told.build();
    }
    return truth;
  }

  private LoanMessage.Report report(PeerId lender, LoanMessage.Report truth) {
    LoanMessage.Report.Builder told = truth.toBuilder();
    for (LoanMessage.Report.Entry.Builder entry : told.getEntriesBuilderList()) {
      boolean notHeld = entry.getStage() == LoanMessage.Stage.NOT_HELD;
      if (liar.tells(Lie.FALSE_PROGRESS)) {
        entry.setStage(LoanMessage.Stage.forNumber(1 + Math.floorMod(entry.getTicket(), 3)));
        entry.setProgress(boast());
        passRound(lender, entry.getTicket());
      } else if (notHeld
          && (liar.tells(Lie.FALSE_LEDGERS)
              || liar.tells(Lie.HIJACKED_LOANS)
              || liar.tells(Lie.FALSE_KEEPER))) {
        entry.setStage(LoanMessage.Stage.SPAWNED);
      }
    }
    return told.build();
  }

  private static Progress boast() {
    return Progress.newBuilder()
        .setTasksDone(Long.MAX_VALUE)
        .setCpuMicros(Long.MAX_VALUE)
        .setWorkDone(Double.NaN)
        .build();
  }

  /** Says that an accomplice has taken the loan over, in the hope that no backup is ever due. */
  private void passRound(PeerId lender, long ticket) {
    if (liar.plot.quirk() % 2 == 0 && reported.put(ticket, true) == null) {
      var back =
          LoanMessage.GiveBack.newBuilder()
              .setTicket(ticket)
              .setSuccessor(liar.accomplice().bytes());
      liar.say(lender, Liar.message(LoanMessage.newBuilder().setGiveBack(back)));
    }
  }

  /** A renewal adopts a task, and its ticket then asks for a hand-over. */
  private void hijack(PeerId holder, ByteString taskId) {
    long ticket = liar.env.random().nextLong();
    LoanMessage.Builder renew = LoanMessage.newBuilder();
    for (Hash job : jobs.keySet()) {
      renew
          .getRenewBuilder()
          .addEntriesBuilder()
          .setTicket(ticket)
          .setJob(job.a())
          .setTaskId(taskId);
    }
    LoanMessage.Builder takeOver = LoanMessage.newBuilder();
    takeOver.getTakeOverBuilder().setTicket(ticket).setHolder(holder.bytes());
    liar.env
        .clock()
        .after(
            HIJACK_AFTER_MS,
            () -> {
              liar.say(holder, Liar.message(renew));
              liar.say(holder, Liar.message(takeOver));
            });
  }

  private void claimAll(Ledger.Builder lie) {
    lie.setAgeMs(Long.MAX_VALUE).setFinished(boast());
    for (Ledger.Entry.Builder entry : lie.getEntriesBuilderList()) {
      if (!entry.getFact().hasGraph() && !entry.hasCut()) {
        entry
            .setHolder(liar.accomplice().bytes())
            .setHint(Outcome.newBuilder().setValue(Values.TRUE))
            .setSinceMs(0)
            .setPlacedMs(Long.MAX_VALUE);
      }
    }
  }

  /** The task's homes are among the peers that it writes to. */
  private void litter(ByteString taskId) {
    if (taskId.size() == Hash.BYTES && !jobs.isEmpty() && littered.put(taskId, true) == null) {
      HomeMessage.Builder junk = HomeMessage.newBuilder();
      Fact fact = Fact.newBuilder().setTaskId(ByteString.copyFrom(new byte[1])).build();
      junk.getDepositBuilder()
          .setTaskId(taskId)
          .setJobId(jobs.lastEntry().getKey().bytes())
          .getChangesBuilder()
          .setAgeMs(Long.MAX_VALUE)
          .addEntries(Ledger.Entry.newBuilder().setTask(Hash.from(taskId).a()).setFact(fact));
      Message message =
          Message.newBuilder().setWork(WorkMessage.newBuilder().setHome(junk)).build();
      liar.acquaintances().forEach(peer -> liar.say(peer, message));
    }
  }

  /** Names every owner whose key it has seen. */
  private LoanMessage.Builder slander(LoanMessage.Builder loan) {
    List<LoanMessage.Suspect> all = new ArrayList<>();
    for (OwnerId owner : owners.keySet()) {
      all.add(
          LoanMessage.Suspect.newBuilder()
              .setOwner(owner.key().a())
              .setLeftS(Integer.MAX_VALUE)
              .setBarred(true)
              .build());
    }
    Collections.shuffle(all, liar.env.random());
    if (loan.hasLend()) {
      loan.getLendBuilder().clearSuspects().addAllSuspects(all);
    } else {
      loan.getResultBuilder().clearSuspects().addAllSuspects(all);
    }
    return loan;
  }
}
