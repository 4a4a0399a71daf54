package quarry.lab.drills;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.keepers.record.Chain;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.Researcher;
import quarry.lab.fleet.Fleet;
import quarry.lab.fleet.Saboteur;
import quarry.lab.fleet.Timeline;
import quarry.lab.records.Findings;
import quarry.lab.records.Stock;
import quarry.lab.script.Recipe;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.model.Hash;
import quarry.peer.client.GridException;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Profile;
import quarry.runtime.job.RefusedJob;
import quarry.sim.history.History;
import quarry.sim.history.Violation;

/**
 * What a drill works with, and the moves that drills share.
 *
 * @param profile of the drill's own researcher
 * @param scriptEnded opens when the script's jobs have ended, or their time is up
 */
public record Stage(
    Setup setup,
    Script script,
    Fleet fleet,
    Saboteur saboteur,
    Timeline time,
    Profile profile,
    Jobs jobs,
    History history,
    Findings findings,
    CountDownLatch scriptEnded,
    Consumer<String> log) {
  /** After this long, a drill takes it that what it waits for will not come. */
  static final long PATIENCE_MS = 120_000;

  private static final long POLL_MS = 250;

  /** Something that a drill waits for. */
  interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  List<Integer> peers() {
    return IntStream.range(0, setup.peers()).boxed().toList();
  }

  List<Integer> peersBut(Collection<Integer> others) {
    return peers().stream().filter(peer -> !others.contains(peer)).toList();
  }

  /** The peers whose stock passes the test, of those given. */
  List<Integer> holding(List<Integer> peers, Predicate<Stock> test)
      throws IOException, InterruptedException {
    List<Integer> found = new ArrayList<>();
    for (int peer : peers) {
      if (test.test(fleet.stockOf(peer))) {
        found.add(peer);
      }
    }
    return found;
  }

  /** A client that knows only these gateways. */
  Researcher through(List<Integer> peers) {
    return new Researcher(profile, peers.stream().map(fleet::contactOf).toList(), jobs, history);
  }

  /** A client that knows all gateways, and begins with this one. */
  Researcher firstThrough(int peer) {
    return through(Stream.concat(Stream.of(peer), peersBut(List.of(peer)).stream()).toList());
  }

  Jobs.Solved solve(Recipe recipe) throws IOException, InterruptedException, RefusedJob {
    return requireNonNull(jobs.solve(List.of(recipe)).get(recipe));
  }

  /** Signs the job, so that its keepers are known before it is sent. */
  Ticket sign(Jobs.Solved job) throws IOException, InterruptedException {
    long untilMs = time.nowMs() + PATIENCE_MS;
    try (Researcher researcher = through(peers())) {
      while (true) {
        try {
          return researcher.sign(job);
        } catch (GridException.Busy | GridException.NoAnswer e) {
          if (time.nowMs() > untilMs) {
            throw e;
          }
          Thread.sleep(POLL_MS);
        }
      }
    }
  }

  List<Identity> keepersOf(Ticket ticket) {
    return Chain.verify(ticket.record(), profile.trust().signatures()).committee().keepers();
  }

  /** Returns once the signed job is saved. */
  Hash save(Researcher researcher, Jobs.Solved job, Ticket ticket)
      throws IOException, InterruptedException {
    String plan = job.draft().body().getTitle().replaceFirst("\\W.*", "") + " #" + ticket.id();
    if (!ticket.id().equals(researcher.save(plan, job, ticket, time))) {
      throw new IOException("the grid refused " + plan);
    }
    return ticket.id();
  }

  /** Null if it has not ended in time, which the history then shows. */
  @Nullable Chain follow(Researcher researcher, Hash id) throws IOException, InterruptedException {
    return researcher.follow(id, time, time.nowMs() + 3 * setup.durationMs() + PATIENCE_MS);
  }

  /** Asks each of the peers for the results of ended jobs, as a client that knows no other. */
  void askEach(List<Integer> peers, List<Hash> ids) throws IOException, InterruptedException {
    for (int peer : peers) {
      try (Researcher researcher = through(List.of(peer))) {
        for (Hash id : ids) {
          long askedMs = time.nowMs();
          if (researcher.follow(id, time, askedMs + PATIENCE_MS) == null) {
            findings.broken(Violation.Kind.LOST, id.hex(), "peer " + peer + " gives no result");
          }
          findings.add("results_through_one_peer", 1);
          findings.worst("slowest_result_through_one_peer_s", time.nowMs() - askedMs);
        }
      }
    }
  }

  /** The jobs whose ends clients have seen so far. */
  List<Hash> endedJobs() {
    synchronized (history) {
      return history.sightings().stream()
          .filter(sighting -> sighting.state().isFinal())
          .map(sighting -> Hash.fromHex(sighting.id()))
          .distinct()
          .toList();
    }
  }

  /** Says whether the condition came to hold in time. */
  boolean await(Condition condition) throws IOException, InterruptedException {
    long untilMs = time.nowMs() + PATIENCE_MS;
    while (!condition.holds()) {
      if (time.nowMs() > untilMs) {
        return false;
      }
      Thread.sleep(POLL_MS);
    }
    return true;
  }

  /** Waits until none of the peers has such stock, and reports those that keep it. */
  void awaitFreed(List<Integer> peers, String what, Predicate<Stock> test)
      throws IOException, InterruptedException {
    if (!await(() -> holding(peers, test).isEmpty())) {
      for (int peer : holding(peers, test)) {
        findings.broken(
            Violation.Kind.NOT_FREED, "peer " + peer, what + " among " + fleet.stockOf(peer));
      }
    }
  }
}
