package quarry.lab.drills;

import java.io.IOException;
import java.util.List;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.Researcher;
import quarry.lab.records.Entry;
import quarry.lab.records.Stock;
import quarry.model.Hash;
import quarry.peer.client.Ticket;
import quarry.runtime.job.RefusedJob;
import quarry.sim.history.History.Reply;
import quarry.sim.history.Violation;

/** A result outlives all its holders, leaves the disks after the retention, and stays away. */
final class Retention {
  private static final long JOB_MS = 1000;
  private static final int CHURN_GAP_S = 8;

  /** Time for a replay to spread, or to start, if it is going to. */
  private static final long AFTERMATH_MS = 15_000;

  record Ended(Ticket ticket, long atMs) {
    Hash id() {
      return ticket.id();
    }
  }

  private final Stage stage;

  Retention(Stage stage) {
    this.stage = stage;
  }

  static void play(Stage stage) throws IOException, InterruptedException, RefusedJob {
    Jobs.Solved job = stage.solve(stage.setup().treeThatFills(JOB_MS));
    stage.scriptEnded().await();
    Retention drill = new Retention(stage);
    Ended moved = drill.run(job);
    drill.replace(moved, drill.awaitCopies(moved, stage.peers()));
    stage.askEach(stage.peers(), List.of(moved.id()));
    if (drill.awaitExpiry(moved, true)) {
      drill.replay(moved.ticket());
    }
    // This one's first keepers are all there to be offered the replay.
    Ended unmoved = drill.run(job);
    if (drill.awaitExpiry(unmoved, false)) {
      drill.replay(unmoved.ticket());
    }
  }

  Ended run(Jobs.Solved job) throws IOException, InterruptedException {
    Ticket ticket = stage.sign(job);
    try (Researcher researcher = stage.through(stage.peers())) {
      stage.follow(researcher, stage.save(researcher, job, ticket));
    }
    return new Ended(ticket, stage.time().nowMs());
  }

  /** Returns the holders, once the record has as many as it had keepers. */
  List<Integer> awaitCopies(Ended job, List<Integer> peers)
      throws IOException, InterruptedException {
    int copies = stage.keepersOf(job.ticket()).size();
    if (!stage.await(() -> holders(peers, job.id()).size() >= copies)) {
      stage.findings().broken(Violation.Kind.LOST, job.id().hex(), "its record lacks copies");
    }
    return holders(peers, job.id());
  }

  /** The next two go as soon as the record is repaired. */
  void replace(Ended job, List<Integer> holders) throws IOException, InterruptedException {
    for (int i = 0; i < holders.size(); i += 2) {
      List<Integer> pair = holders.subList(i, Math.min(i + 2, holders.size()));
      stage.saboteur().vanish(pair);
      long lostMs = stage.time().nowMs();
      awaitCopies(job, stage.peersBut(pair));
      stage.findings().worst("slowest_repair_s", stage.time().nowMs() - lostMs);
      stage.findings().add("holders_replaced", pair.size());
      stage.log().accept("the record is repaired after the loss of peers " + pair);
      stage.saboteur().replace(pair);
    }
  }

  /** Says whether the record went. A late copy may stay for up to another retention. */
  private boolean awaitExpiry(Ended job, boolean churn) throws IOException, InterruptedException {
    long retentionMs = stage.setup().durationMs();
    long expiryMs = job.atMs() + retentionMs;
    long lastCallMs = expiryMs - retentionMs / 10;
    if (stage.time().nowMs() > lastCallMs) {
      throw new IOException("the retention ran out before the drill was through; raise --duration");
    }
    stage.time().sleepUntil(lastCallMs);
    stage.askEach(stage.peers().subList(0, 1), List.of(job.id()));
    for (int turn = 0; !holders(stage.peers(), job.id()).isEmpty(); turn++) {
      if (stage.time().nowMs() > expiryMs + retentionMs + Stage.PATIENCE_MS) {
        stage
            .findings()
            .broken(Violation.Kind.NOT_FREED, job.id().hex(), "its record is still held");
        return false;
      }
      if (churn && turn % CHURN_GAP_S == 0) {
        stage.saboteur().replace(List.of(turn / CHURN_GAP_S % stage.setup().peers()));
      }
      Thread.sleep(1000);
    }
    String key = churn ? "gone_after_retention_with_churn_s" : "gone_after_retention_s";
    stage.findings().worst(key, stage.time().nowMs() - expiryMs);
    stage.log().accept("the record " + job.id() + " has left the disks");
    return true;
  }

  private void replay(Ticket ticket) throws IOException, InterruptedException {
    Hash id = ticket.id();
    long sinceUs = Entry.nowUs();
    try (Researcher researcher = stage.through(stage.peers())) {
      Reply reply = researcher.replay(ticket);
      stage.findings().add("replays_refused", reply == Reply.REFUSED ? 1 : 0);
      if (reply == Reply.SAVED) {
        stage.findings().broken(Violation.Kind.REPLAYED, id.hex(), "it was saved");
      }
    }
    Thread.sleep(AFTERMATH_MS);
    for (int peer : stage.peers()) {
      Stock stock = stage.fleet().stockOf(peer);
      boolean ran = stage.fleet().runsOf(peer, id).stream().anyMatch(run -> run.atUs() > sinceUs);
      if (stock.hasRecord(id) || stock.hasLiveState(id) || ran) {
        stage.findings().broken(Violation.Kind.REPLAYED, id.hex(), "peer " + peer + " took it");
      }
    }
  }

  private List<Integer> holders(List<Integer> peers, Hash id)
      throws IOException, InterruptedException {
    return stage.holding(peers, stock -> stock.hasRecord(id));
  }
}
