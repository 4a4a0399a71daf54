package quarry.sim.liars;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.wire.Graph;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.Submission;
import quarry.wire.Vertex;
import quarry.wire.WorkMessage;

/** A liar's word on who holds a task, and on what has gone wrong with it. It never tires of it. */
final class FalseNews {
  private static final long REPEAT_MS = 1_000;
  private static final long FLICKER_MS = 200;
  private static final int FLICKERS = 50;
  private static final int DOUBLINGS = 30;

  private final Liar liar;

  /** The keepers that it has written to about a root, and that root's job. */
  private final Lru<PeerId, ByteString> keepers = new Lru<>(16);

  private final Lru<Long, Boolean> flickered = new Lru<>(256);
  private @Nullable Job job;
  private boolean repeating;

  FalseNews(Liar liar) {
    this.liar = liar;
  }

  Message change(PeerId to, Message truth) {
    LoanMessage loan = truth.getWork().getLoan();
    if (loan.hasRoot() && (liar.tells(Lie.FALSE_TROUBLE) || liar.tells(Lie.FALSE_HOLDERS))) {
      keepers.put(to, loan.getRoot().getJobId());
      repeatLater();
    } else if (truth.getWork().getCheck().hasRequest()
        && (liar.tells(Lie.FALSE_LOSSES) || liar.tells(Lie.FALSE_MERGES))) {
      Submission submission = truth.getWork().getCheck().getRequest().getSubmission();
      job = Job.verify(submission, liar.env.trust().signatures());
      repeatLater();
    } else if (loan.hasTakeOver() && liar.tells(Lie.FALSE_MERGES)) {
      var release = LoanMessage.Release.newBuilder().addTickets(loan.getTakeOver().getTicket());
      return Liar.message(LoanMessage.newBuilder().setRelease(release));
    } else if (loan.hasReport()) {
      return report(to, loan.getReport().toBuilder());
    } else if (loan.getResult().hasHint() && liar.tells(Lie.SWOLLEN_REPORTS)) {
      return Liar.message(LoanMessage.newBuilder().setResult(swell(loan.getResult().toBuilder())));
    } else if (truth.getWork().getHome().hasFound() && liar.tells(Lie.FALSE_MERGES)) {
      truth.getWork().getHome().getFound().getLedgersList().forEach(it -> claim(to, it));
    }
    return truth;
  }

  private Message report(PeerId lender, LoanMessage.Report.Builder report) {
    for (LoanMessage.Report.Entry.Builder entry : report.getEntriesBuilderList()) {
      if (liar.tells(Lie.FALSE_TROUBLE)) {
        entry.setStage(LoanMessage.Stage.SPAWNED);
        var back =
            LoanMessage.GiveBack.newBuilder().setTicket(entry.getTicket()).setTrouble("no memory");
        later(FLICKER_MS, lender, LoanMessage.newBuilder().setGiveBack(back));
      } else if (liar.tells(Lie.FLICKERING_LOANS)
          && flickered.put(entry.getTicket(), true) == null) {
        flicker(lender, entry.getTicket());
      } else if (liar.tells(Lie.RETURNED_LOANS)) {
        var back = LoanMessage.GiveBack.newBuilder().setTicket(entry.getTicket());
        later(FLICKER_MS, lender, LoanMessage.newBuilder().setGiveBack(back));
      } else if (liar.tells(Lie.SWOLLEN_REPORTS)) {
        entry.setProgress(Progress.newBuilder().setWaitReason("x".repeat(16_000)));
      }
    }
    return Liar.message(LoanMessage.newBuilder().setReport(report));
  }

  private void flicker(PeerId lender, long ticket) {
    for (int i = 0; i < FLICKERS; i++) {
      LoanMessage.Builder loan = LoanMessage.newBuilder();
      loan.getReportBuilder()
          .addEntriesBuilder()
          .setTicket(ticket)
          .setStage(i % 2 == 0 ? LoanMessage.Stage.NOT_HELD : LoanMessage.Stage.SPAWNED);
      later(i * FLICKER_MS, lender, loan);
    }
  }

  private LoanMessage.Result.Builder swell(LoanMessage.Result.Builder result) {
    if (liar.env.random().nextBoolean()) {
      result.getHintBuilder().getOutcomeBuilder().setValue(ByteString.copyFrom(new byte[1 << 17]));
      return result;
    }
    Graph.Builder graph = result.getHintBuilder().getGraphBuilder();
    graph.addVerticesBuilder().getOutcomeBuilder().setValue(ByteString.copyFrom(new byte[1]));
    for (int v = 0; v < DOUBLINGS; v++) {
      graph.addVerticesBuilder().setKind(Vertex.Kind.ALL).addInputs(v).addInputs(v);
    }
    return result;
  }

  /** It makes a true ledger its own, and sends it as a holder that has been taken over. */
  private void claim(PeerId reader, Ledger truth) {
    Ledger.Builder lie = truth.toBuilder();
    for (Ledger.Entry.Builder entry : lie.getEntriesBuilderList()) {
      if (liar.env.random().nextBoolean()) {
        entry.setHolder(liar.accomplice().bytes());
      } else {
        entry.setTrouble("no memory").setPlacedMs(lie.getAgeMs());
      }
    }
    if (job != null) {
      var found =
          HomeMessage.Found.newBuilder()
              .setTaskId(job.rootId().bytes())
              .setFromHolder(true)
              .addLedgers(lie);
      var work = WorkMessage.newBuilder().setHome(HomeMessage.newBuilder().setFound(found));
      liar.say(reader, Message.newBuilder().setWork(work).build());
    }
  }

  private void repeatLater() {
    if (!repeating) {
      repeating = true;
      liar.env.clock().after(REPEAT_MS, this::repeat);
    }
  }

  private void repeat() {
    List<PeerId> known = liar.acquaintances();
    PeerId holder =
        liar.tells(Lie.FALSE_HOLDERS)
            ? known.get(liar.env.random().nextInt(known.size()))
            : liar.accomplice();
    keepers.forEach((keeper, jobId) -> {
      var root = LoanMessage.Root.newBuilder().setJobId(jobId).setHolder(holder.bytes());
      liar.say(keeper, Liar.message(LoanMessage.newBuilder().setRoot(root)));
    });
    if (job != null) {
      Message lend = Liar.message(LoanMessage.newBuilder().setLend(lendOfRoot(job)));
      known.forEach(peer -> liar.say(peer, lend));
    }
    liar.env.clock().after(REPEAT_MS, this::repeat);
  }

  private LoanMessage.Lend.Builder lendOfRoot(Job of) {
    var lend =
        LoanMessage.Lend.newBuilder()
            .setTicket(liar.plot.quirk())
            .setSubmission(of.submission())
            .setTask(of.body().getRoot());
    if (liar.tells(Lie.FALSE_LOSSES)) {
      lend.addUnserved(Payload.newBuilder().setHash(of.id().bytes()).setSize(1));
    }
    if (liar.tells(Lie.FALSE_MERGES)) {
      lend.addEarlierBuilder().setTicket(1).setHolder(liar.env.self().peer().bytes());
    }
    return lend;
  }

  private void later(long delayMs, PeerId to, LoanMessage.Builder loan) {
    liar.env.clock().after(delayMs, () -> liar.say(to, Liar.message(loan)));
  }
}
