package quarry.lab.drills;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import quarry.core.identity.Identity;
import quarry.core.keepers.record.Chain;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.Researcher;
import quarry.lab.fleet.Roll;
import quarry.model.Hash;
import quarry.peer.client.Ticket;
import quarry.runtime.job.RefusedJob;
import quarry.sim.scenarios.Pairs.Moment;

/** Two machines vanish without a word, disks and all. They are chosen by their seats in a job. */
final class Pairs {
  private final Stage stage;
  private final Jobs.Solved job;
  private final Random random;

  Pairs(Stage stage) throws IOException, InterruptedException, RefusedJob {
    this.stage = stage;
    job = stage.solve(stage.setup().treeThatFills(stage.setup().durationMs()));
    random = new Random(stage.setup().seed());
    stage.scriptEnded().await();
  }

  /** A job's first keepers go, pair after pair, until none is left. */
  static void succession(Stage stage) throws IOException, InterruptedException, RefusedJob {
    new Pairs(stage).destroyFirstKeepers();
  }

  /** Every pair at every moment, each with a job of its own. */
  static void everyPair(Stage stage) throws IOException, InterruptedException, RefusedJob {
    Pairs pairs = new Pairs(stage);
    for (int first = 0; first < stage.setup().peers(); first++) {
      for (int second = first + 1; second < stage.setup().peers(); second++) {
        for (Moment moment : Moment.values()) {
          pairs.destroy(first, second, moment);
        }
      }
    }
  }

  private void destroyFirstKeepers() throws IOException, InterruptedException {
    Ticket ticket = stage.sign(job);
    List<Identity> first = stage.keepersOf(ticket);
    List<Integer> places = first.stream().map(Roll::peerOf).toList();
    long gapMs = stage.setup().durationMs() / (Math.ceilDiv(places.size(), 2) + 1);
    try (Researcher researcher = stage.firstThrough(places.getFirst())) {
      Hash id = stage.save(researcher, job, ticket);
      long savedMs = stage.time().nowMs();
      for (int seat = 0; seat < places.size(); seat += 2) {
        List<Integer> pair = places.subList(seat, Math.min(seat + 2, places.size()));
        stage.saboteur().vanish(pair);
        stage.log().accept("peers " + pair + " vanish");
        stage.time().sleepUntil(savedMs + (seat + 1) * gapMs / 2);
        stage.saboteur().replace(pair);
        stage.time().sleepUntil(savedMs + (seat + 2) * gapMs / 2);
      }
      Chain end = stage.follow(researcher, id);
      if (end != null) {
        long left = end.committee().keepers().stream().filter(first::contains).count();
        stage.findings().add("hand_overs", end.epoch());
        stage.findings().add("first_keepers_at_the_decision", left);
        stage.askEach(stage.peers(), List.of(id));
      }
    }
  }

  /** The keepers count by their seats, and the other peers follow. The first is the gateway. */
  void destroy(int first, int second, Moment moment) throws IOException, InterruptedException {
    Ticket ticket = stage.sign(job);
    List<Integer> keepers = stage.keepersOf(ticket).stream().map(Roll::peerOf).toList();
    if (moment == Moment.DECIDING && second >= keepers.size()) {
      // Only keepers take part in a decision.
      return;
    }
    List<Integer> ranked = new ArrayList<>(keepers);
    ranked.addAll(stage.peersBut(keepers));
    List<Integer> pair = List.of(ranked.get(first), ranked.get(second));
    try (Researcher researcher = stage.firstThrough(pair.getFirst())) {
      Hash id = stage.save(researcher, job, ticket);
      long savedMs = stage.time().nowMs();
      strike(pair, moment, keepers.size());
      boolean ended = stage.follow(researcher, id) != null;
      long tookMs = stage.time().nowMs() - savedMs;
      if (moment == Moment.DECIDING) {
        for (int peer : pair) {
          stage.findings().add("keepers_lost_while_voting", stage.saboteur().hangs(peer) ? 1 : 0);
        }
        stage.saboteur().vanish(pair);
      }
      String name = moment.name().toLowerCase(Locale.ROOT);
      stage.findings().add("pairs_" + name, 1);
      stage.findings().worst("slowest_job_" + name + "_s", tookMs);
      stage
          .log()
          .accept("%d and %d, %s: job %s took %d ms".formatted(first, second, name, id, tookMs));
      if (ended) {
        stage.askEach(stage.peersBut(pair), List.of(id));
      }
    }
    stage.saboteur().replace(pair);
  }

  private void strike(List<Integer> pair, Moment moment, int keepers)
      throws IOException, InterruptedException {
    if (moment == Moment.DECIDING) {
      for (int peer : pair) {
        // A keeper sends each of the others its prepare, and then its commit.
        stage.saboteur().hangWhileVoting(peer, 1 + random.nextInt(2 * (keepers - 1) - 1));
      }
    } else {
      Thread.sleep(moment == Moment.MID_RUN ? stage.setup().durationMs() / 2 : 0);
      stage.saboteur().vanish(pair);
    }
  }
}
